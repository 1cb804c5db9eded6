# 553: A clone's log could grow after a peer had checked it

**Open** for a cloned machine, and fixed for a disk in doubt. **Found by** the simulator, in seed 7278 of `no_disk_from_a_copy_stands_in_for_a_stalled_wal`, after an unrelated change had given it another history.

**How it showed.** "Fork: slot 78 has two cuts". Replica 4 had started on a clone's volume at slot 66, which both clusters share. Over the next quarter of a second it read spilled ranges back from that volume's WAL, and so applied the clone's slot 78.

That report itself was the checker's fault. The replica was not verified, served nobody, and goes on to stop as forked. But the checker sorted a clone's disks by the slot at which they *start*, and so held this one to the original's log.

**The product made the same assumption.** A disk in doubt takes a new ID and keeps its store once a peer has checked its log, and any answer to any of its hellos counted. So a check at slot 66 could admit a log that had since reached 78.
The checksums in the heartbeats would then have stopped it, but only after it was verified. No seed has shown that, and a test of the handshake does.

| option | verdict |
|---|---|
| Read nothing back until verified | A lone survivor is never verified, and its backup needs those slots. It would lose acknowledged appends. Rejected on paper. |
| Send no hello until the replay ends | A replay can wait for the store, or for space, and the others count a disk as lost only once they hear of its doubt. Rejected on paper. |
| **Rejoin only on the answer to a hello that showed the present slot** | Chosen. Hellos are numbered and repeated already. A replay that pauses rejoins with what was checked, and the rest is discarded. |

**The checker** now holds such a disk to the clone's log until it is verified, and demands that its log is then the original's.

**Test.** `a_disk_in_doubt_does_not_rejoin_with_slots_that_it_has_replayed_since_its_log_was_checked` fails without the fix.

**What is left.** A cloned *machine* that no peer puts in doubt can be verified during its replay. That needs peers that remember none of its later votes, or a disk ID that only the clone has had. The checker would report it, and we did not build the case on real processes.
`a_machine_is_not_verified_with_slots_that_it_has_replayed_since_its_log_was_checked` shows it in the handshake, and is expected to fail.
Asking every verification for a hello at the present slot would not be enough, by reading: a replay that pauses is verified, and then goes on. Waiting for the replay's end can stall a bare majority. Neither was built.

## A count that depended on the draw

In the same run, `no_disk_from_a_copy_of_the_cluster_passes_for_ours_or_costs_a_vote` kept every promise, but only 8 of its 200 seeds had a clone that was ahead, where it demands 10. There had been exactly 10 before.
It plays the same seeds and demands the same counts, and now goes on with further seeds until they are reached.
