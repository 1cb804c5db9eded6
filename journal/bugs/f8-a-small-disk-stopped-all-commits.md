# F8: A small disk kept an emptied replica from its vote, and nothing committed

**How it showed.** Two large replicas admitted more than the small disk holds, and one of them lost its disk before those appends were decided. It never got its vote back. Seeds 5008059 and 5028222 ended so, unless the simulator enlarged the disk.

**Cause.** The vote comes back by a slot that the other two decide. An open slot may have been decided with the lost disk's vote, so its batches cannot be left out, and a voter must hold what it votes for. The small disk could not.

**Fix.** A voter holds its batches so that a majority of the disks has them. The emptied replica cannot vote, but it can sync batches. So while a member waits for its vote, each replica says which batches it has synced
(`agreement/kept.rs`), and a replica that has reached [its last resort](../unequal-disks.md#the-last-resort) votes without those that a majority of the *other* members has named. They are then on as many disks as after any vote.

- A replica names only batches that follow its synced store without a gap. A restart finds those held, so it does not [drop them](f6-wal-filled-with-rewrites.md) for room.
- A word counts only from the disk that the peer runs on now, and only if the peer has the same voters as we do, and only in the era in which it was given. A full replica is often far behind.

**Tests.** `a_small_disk_gives_an_emptied_replica_its_vote_back_whatever_the_large_ones_have_admitted`, `as_a_last_resort_a_replica_votes_for_what_a_majority_of_the_others_has_synced` and
`a_replica_says_that_it_keeps_only_synced_batches_that_follow_its_store_without_a_gap`.

**Cost.** One more message, ten times a second while a member waits for its vote, and so a new wire version.

**What it does not do.** The appends must fit a majority of the disks that are up. The majority that admitted them had the room, so that fails only while one of those is down, or if it came back smaller. No rule can help then:
the slot may be decided, and cannot be put on a majority. It is [the same limit](f8-a-small-disk-that-is-needed.md) that stops deletes. The small disk also needs room for its votes, and [the open slots are bounded by that](undecided-slots-fill-every-wal.md).

**Attacked.** By reading each way in which a keeper lets go of a batch: a restart, dropping for room, retiring, shelving, discarding its store and taking a new disk ID. None loses a batch that it has named, unless its disk counts as lost.
Both unit tests fail when their rule is taken out.

One hole was found. A word never expired, and was checked against the members that the full replica had applied, though it votes in the slots of any era. So the word of two out of three could stand for a majority of five, and the word of
a disk that had since been lost and replaced could still count. An append would then have been acknowledged on fewer disks than a majority. A word now names its era, as a vote does: `a_word_counts_only_in_the_era_in_which_it_was_given`.
That shows the vote; no whole run was made to lose an append. It costs up to 100 ms at each change of era, and only at the last resort.
A second attack, by reading alone, found no way to count a word across eras, disks or sets of voters. One that was counted before its disk was lost stands for that slot, as a vote would.

A keeper whose volume is rolled back to before its word, but behind no vote, is not found out. As with a store's word that it has synced a slot, it is one of the minority of old disks until it has caught up.
