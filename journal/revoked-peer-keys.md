# Revoked peer keys

**The problem.** A revocation was an entry, and a replica refused the key only once its store had applied that entry. A replica that had missed it sent the thief later values:
2 to 11 acknowledged ones in 7 restarts of 13, and 156 in a run with two honest replicas down ([320](bugs/320-a-lagging-replica-fed-a-revoked-peer.md)).
Four fixes inferred a revocation from heartbeats: "a majority does not hear this peer". An honest peer behind a broken link looks the same, so each fix needed a timer to give up, and each leaked or stalled.

**The decision.** [The membership check](roll-call.md) already asks half of the voters whether a peer's process is still a member, and completes in any connected majority without a timer.
Its answers now list the revoked peer keys, and an answer that lists a process's key does not count for that process. The list is part of agreement's checkpoint, and a change of members sets it.

## Where the list lives

None of the losers was built.

| option | verdict |
|---|---|
| Answer from the store's list, with no change of members | It needs no new record and no copy. But a replica whose store hangs never learns, which was one of the three leaks. |
| A list in each `Member` | `certificate revoke` takes a bare fingerprint, whose member nobody knows. A removed member's keys would also be forgotten. |
| The caller names the keys that it sees, and the answer says which are good | The list could have any length. But an empty store, or one that missed the raise, believes that it is at version 3, and would not ask. |
| **One list in the checkpoint, sent in every answer while it has keys** | Chosen. The answerer decides the format, so it also protects a caller that has missed the raise. An empty list writes the bytes of version 3, so no encoder looks at the version. It is bounded at 256 keys, or 2 KB. |

## Who writes it

The first plan had `certificate revoke` commit the change, and the raise copy old revocations. But operators may edit the list by hand, an older CLI only writes the entry, and a restore begins with a fresh checkpoint.
So the entry stays the truth, and each replica proposes a change whenever the copy differs (`revoked_peers.rs`). That one rule covers all five. A replica with a lagging store could propose an older list,
so it first makes a linearizable read, and the change is conditional on the version of the members from before that read.

## What the first design missed

**A process that was confirmed earlier.** The check ran only for new processes. A thief that stays linked to a cut-off replica is never new, so when the honest links returned, the replica would have relayed their batches until it had applied the change.
Now a confirmed peer's report of a later version of the members stops our batches to the others, until a new call clears them or we have applied that version. Removals had the same gap, and get the same cure.
Only confirmed peers count, or a thief could restart the wait for ever by claiming ever later versions.

**Two keys under one name.** The honest member with its new key and the thief with the old one can both have a connection, and the transport writes to whichever answered last. The thief need send nothing.
We first meant to write only to the key that we last heard. That deadlocks when both ends change keys at once, as in a move to a new authority. So the transport reports the keys of all open connections, and each must be cleared before a batch leaves.
A thief with an open connection can therefore keep batches from that member at one lagging replica, until that replica's store has closed it.

**The honest member's own old connections.** A lagger keeps a connection that the member opened with its old key, and would never believe the member on it. If that member is its only way to the rest, it would never catch up.
So a replica closes the connections that it opened with a key that is now revoked.

**A majority is not always enough.** A removal waits for a majority of those who stay. A revocation keeps the member, which counts towards the majority that stores it, while its old key counts towards the majority that has not.
Among five, {holder, A, B} store it, and {old key, C, D} are a majority that knows nothing. Waiting for more would refuse a revocation that a bare majority can commit. So the command waits up to 3 s for the others, and then names them.

## Checks

The earlier attempts failed in the simulator's seeds 6500 to 6799. All 300 pass, and so do the same 300 with `--mixed-releases`. So do 150 fresh seeds, and 100 fresh ones with that flag. The seeds revoke no key, so they show only that the new waits stall nothing.

**One wrong guess.** We counted an answer's revoked keys only if its log was ahead of ours, and left the rest to the gate. But once our own log had the change, a pending check found no objection and confirmed the thief.
Its packets were dropped, so it passed for a silent member, and got batches. The old tests had cut the thief off at that very moment. Without that cut, four of them failed. A replica now also refuses to confirm a key that its own log lists.

## What stays

`shunned.rs` runs only at cluster version 3, where a peer may be release 0.3.0 and cannot name keys. Deleting it now would protect such a cluster less than 0.3.0 did. It goes with that version.

By reading, datagrams that a link has already taken for an honest member, at most a window's worth, can be resent on a thief's new connection at a replica that has missed the revocation. That takes 200 ms of silence on the member's own connection. We did not reproduce it. [It has since been fixed.](bugs/4151-a-link-resent-values-to-a-new-key.md)
