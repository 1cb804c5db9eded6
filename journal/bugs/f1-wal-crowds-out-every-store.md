# F1: Every WAL filled with slots that no store had room to apply

**How it showed.** Seed 5058019, with seven disks of 512 KiB and only partitions, stuck for good, deletes included. The drawn seeds never gave seven replicas small disks.

**Cause.** A WAL is freed only by a store that has moved on. While no peer's store was ahead, the WAL took all but half a unit, and kept nothing for applying what it held. Credit counts only
appends, so barriers, votes and decisions filled it. Votes were written whatever the room, and the record that would have freed the WAL stood behind them.

**Fix.** The WAL leaves the store what it needs to sync every decided slot (`space/replay.rs`): the most that the slots still to be applied may cost, or [the replay after a crash](f2-replay-does-not-fit.md) if that is more.

- Batches stop half a unit above that, and votes and decisions a little later. While the store needs nothing, votes may still use the workspace, but never the last quarter of a unit, which is for the records that free the WAL.
- Undecided batches are not counted. Credit has covered them, and while the store has synced all that is decided, refusing a batch would free nothing. A small replica must also be able to vote for what only its peers can apply.
- For the same reason a store that waits for room keeps nothing once a peer's store is ahead. It will copy that peer.

**Siblings.** Each filled the room that had just been kept.

| what happened | the cure |
|---|---|
| A store that is behind frees its WAL by a copy. If the majority needed its votes and the copy stalled, the WAL took the copy's room. | The copy keeps half of what it shares with the WAL, until it has failed twice. We first kept the size of the keys, but a copy takes more than it ends with. |
| A start wrote the decision of every replayed slot again. | It does not. |
| The count of bytes on their way to the WAL left out the 8 that frame each record. With barriers that is a tenth, so a queue that seemed to fit never did. | They count. |

**Tests.** `seven_equal_disks_go_on_after_all_stores_have_stalled`, `full_wals_are_applied_after_a_crash_of_all`, `a_needed_voter_whose_copy_stalls_leaves_room_for_that_copy`,
`a_wal_without_space_for_votes_takes_none_and_no_decision` and `a_restart_does_not_write_the_decisions_that_it_replays_again`.

**What went wrong.** The strategy hedged in a loop until the tip moved, so a replica without room for a vote spun for ever. About one fresh seed in twenty showed it. The loop now ends when a move does nothing:
`a_replica_without_space_for_a_hedge_makes_it_once_there_is_space`.

**Cost.** A replica whose store has stalled stops voting sooner, by the room that it keeps. On a disk that is nearly full, each slot's commands are decoded once more. A cluster that an earlier
release has left in this state still needs larger disks.

**Attacked.** By reading every limit that the WAL is given, and with a script. [The last resort](../unequal-disks.md#the-last-resort) ignored the room that was kept. So with three equal disks, one of them emptied, and the other two stores stalled,
both WALs took that room after 6 s, and nothing committed again. It now takes only the room of a copy, and borrows the workspace only while the store has synced all that it can: `the_last_resort_leaves_stalled_stores_the_room_to_go_on`.
Fresh seeds showed that slots which are *not yet* decided could still fill every WAL, until [those were bounded](undecided-slots-fill-every-wal.md).
A second reading of that change found no way back to the old deadlock: a store that waits for room, and that a peer has passed, keeps none for its next slots.
No way was found in which a disk with room stops voting: what is kept is the cost of the slots in hand, and half of the shared room only while the store is behind.
