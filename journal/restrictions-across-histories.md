# Later restrictions, when an archive holds several histories

**The problem.** A restore to a point keeps what was purged or revoked later. It read that from the newest piece of restrictions, which is right while the log is one line. A successor gives up whatever followed its backup, and the job goes on in the same archive. So the log is a tree, and the newest piece both [lacked removals](bugs/3015-the-archive-forgot-a-purge-after-a-succession.md) and [showed some that nobody had made](bugs/3014-a-second-restore-erased-a-value.md).

## Rights

These were weighed on paper, and only the last was built.

| option | verdict |
|---|---|
| Only the last piece of the point's own history | It loses what the successor's operator revoked. |
| What the last pieces of all histories allow | It removes every right that a successor merely never had. |
| Each history's first piece against its last | It misses a right that a successor was given and lost again. |
| Every removal holds for good | A mistaken `rights revoke` that was undone would lock a fleet out in a recovery. |
| **Each piece against the last one that it descends from, with grants giving back** | In one history that equals the old rule: held both then and at the end. |

Positions rise from each history to the next, so a table of the jumps says which piece descends from which. A piece now carries its jumps, in a record that 0.4.0 skips. For a piece of 0.4.0 they come from the snapshot after the hole, which is read only if the names show that positions jumped there.

A history's first piece gives nothing back, since it may have inherited what another history removed. No rule can say "all but this", so a rule of which another history has removed a part shrinks to what that history still allows.

The archive does not have the rights at a successor's very start. That leaves [4110](bugs/4110-a-successors-start-is-not-in-the-archive.md).

## Purges

Every purge after the point holds, in any history, unless it is a restore's repeat of one that the archive has too. The first idea was to tell a repeat by its time, which is that of the restored point. That fails while the log's time stands still after a wrong clock, so it serves only for pieces from before version 5. A new row would have changed a format. Instead a repeat's payer is `(restore)`, which no service can be called.

## The price

A restore reads every piece of restrictions, and holds their differences in memory. It needs them all anyway, to learn of [revoked signers](bugs/2907-a-revoked-key-forged-an-archive.md). A cluster that purges every few seconds has as many of them as pieces of log, which was not measured.
