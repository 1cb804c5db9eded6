# 553: A clone's log could grow after a peer had checked it

**Open** for a moment at a cloned machine, and fixed for the rest. **Found by** the simulator, in seed 7278 of `no_disk_from_a_copy_stands_in_for_a_stalled_wal`, after an unrelated change had given it another history.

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

**A cloned machine** that no peer puts in doubt could be verified during its replay, and then serve the clone's entries. We did not build the case on real processes.

| option | verdict |
|---|---|
| Verify only on a hello at the present slot | A replay that pauses is verified, and then goes on. |
| Verify, or serve, only at the replay's end | A replay can wait for a catch-up or for space, and a bare majority may need that replica's vote, or its deletes. |
| Compare the peers' cuts with the end of the spilled ranges | It misses a peer that is behind, and has not restarted since the cloning. |
| **Stay verified, but serve nobody while replayed slots are unchecked** | Chosen, and the only one built. |

A replica that starts with spilled ranges goes on sending hellos while it replays them. Its store is readable whenever a peer that is ahead, or a majority, has answered one that showed all that it has replayed. It votes throughout.
So a restart during a catch-up sends that replica's clients elsewhere for as long as it replays, plus a round trip. No message changes.
The tests are `a_machine_is_not_read_with_slots_that_it_has_replayed_since_its_log_was_checked` and `what_a_restart_reads_back_from_the_wal_awaits_a_check`.

**What is left.** A read that was admitted during a pause, and is under way as the replay goes on, can see the next slots. That is a race between threads, and has no expected failure.

## A count that depended on the draw

In the same run, `no_disk_from_a_copy_of_the_cluster_passes_for_ours_or_costs_a_vote` kept every promise, but only 8 of its 200 seeds had a clone that was ahead, where it demands 10. There had been exactly 10 before.
It plays the same seeds and demands the same counts, and now goes on with further seeds until they are reached.
