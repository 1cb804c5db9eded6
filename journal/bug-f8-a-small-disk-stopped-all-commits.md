# F8: A small disk kept an emptied replica from its vote, and nothing committed

**How it showed.** Two large replicas admitted more than the small disk holds, and one of them lost its disk before those appends were decided. It never got its vote back. Seeds 5008059 and 5028222 ended so, unless the simulator enlarged the disk.

**Cause.** The vote comes back by a slot that the other two decide. An open slot may have been decided with the lost disk's vote, so its batches cannot be left out, and a voter must hold what it votes for. The small disk could not.

**Fix.** A voter holds its batches so that a majority of the disks has them. The emptied replica cannot vote, but it can sync batches. So while a member waits for its vote, each replica says which batches it has synced
(`agreement/kept.rs`), and a replica that has reached [its last resort](unequal-disks.md#the-last-resort) votes without those that a majority of the *other* members has named. They are then on as many disks as after any vote.

- A replica names only batches that follow its synced store without a gap. A restart finds those held, so it does not [drop them](bug-f6-wal-filled-with-rewrites.md) for room.
- A word counts only from the disk that the peer runs on now, and only if the peer has the same voters as we do. A full replica is often far behind.

**Tests.** `a_small_disk_gives_an_emptied_replica_its_vote_back_whatever_the_large_ones_have_admitted`, `as_a_last_resort_a_replica_votes_for_what_a_majority_of_the_others_has_synced` and
`a_replica_says_that_it_keeps_only_synced_batches_that_follow_its_store_without_a_gap`.

**Cost.** One more message, ten times a second while a member waits for its vote, and so a new wire version.

**What it does not do.** The appends must fit a majority of the disks that are up. The majority that admitted them had the room, so that fails only while one of those is down, or if it came back smaller. No rule can help then:
the slot may be decided, and cannot be put on a majority. It is [the same limit](bug-f8-a-small-disk-that-is-needed.md) that stops deletes. The small disk also needs room for its votes, and [one seed used that up](bug-f8-a-small-disk-that-is-needed.md#votes-use-up-the-last-room).
