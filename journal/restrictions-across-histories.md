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

No rule can say "all but this", so a rule of which another history has removed a part shrinks to what that history still allows. Nor can a role say "all but this holder". The services that have keys of their own then get the rule there.

### The log remembers its changes

Differences between pieces miss what a successor [did before its first](bugs/4110-a-successors-start-is-not-in-the-archive.md), and what it [granted and revoked between two](bugs/4232-a-revoked-right-returns-beside-a-successor.md). Only the last of these options was built.

| option | verdict |
|---|---|
| Replay each successor's log | It takes a whole restore for each history, and the log before the job's first piece, or in a hole, is not there. |
| The replica reads the changes from its retained log | No format changes. But it scans gigabytes at each start of the job, and trimming takes the values that were replaced. |
| Remember the union and the intersection of all that a history has had | Small, but roles make the intersection inexact, and the order between histories is lost. |
| **A table of the last 4,096 requests that changed rights, each with what undoes it** | A piece's rights and that table give the state after each request, back across the successor's start. |

An undo is the part of the old value that differs, since the lists of revoked keys and of identities are long and change by a line. Every piece has the whole table, so a missing piece costs nothing. A successor's table can show more of the old history than the archive had, so the states are kept in order of position, and not of pieces.

Where a step is still inferred, the restore also follows two bounds: one in which that history has removed all that it lacks, and one in which it has granted all that it has. It names the keys in which they differ.

**Our first table had a fixed size of 512 KiB.** The simulator's disks of that size then never took a write again after a flood of rights. It now follows the limit on services, as the table of rights does, which the simulator makes tiny.

## Purges

Every purge after the point holds, in any history, unless it is a restore's repeat of one that the archive has too. The first idea was to tell a repeat by its time, which is that of the restored point. That fails while the log's time stands still after a wrong clock, so it serves only for pieces from before version 5. A new row would have changed a format. Instead a repeat's payer is `(restore)`, which no service can be called.

## The price

A restore reads every piece of restrictions, and holds their differences in memory. It needs them all anyway, to learn of [revoked signers](bugs/2907-a-revoked-key-forged-an-archive.md). A cluster that purges every few seconds has as many of them as pieces of log, which was not measured.
