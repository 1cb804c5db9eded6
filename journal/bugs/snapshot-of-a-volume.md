# A volume that was rolled back to a snapshot lost acknowledged appends

**Fixed** by [the anchor](../anchor.md). The argument below was made for release 0.1.0. It still holds for [a whole machine](../rebooted-voters.md) that is restored.

A snapshot keeps [the stamp](l1-old-copy.md), so only a witness can show that it is old.

**Why there is no cure.** Let d vote with a, b and c, be rolled back, and meet only e, f and g. Those four hold the same bytes and hear the same messages as if d had crashed before
voting and a, b and c were dead. There, any four connected replicas must commit. Recovering from five would close the window, and would break that promise.

So the guard stays as it was: a majority compares the disk's count of votes, and the rest get `start_grace_ms` to object. An objection [now lasts](l2-forgotten-accuser.md).

The same holds for [the volumes of a staging copy](l8-staging-disks.md) that ran on snapshots, beside a replica that was away: had the copy been the only cluster, those four would have to commit.

**Checked again.** Let a, b and c come from staging, and d have been away since the snapshots. Now take a world with one cluster, which was stopped at the time of the snapshots, and then ran just as staging did, while d stayed down.
Then e, f and g die. The four hold the same bytes in both worlds, and hear only each other for as long as the original's replicas are slow. In the second world they must commit, and no time may be assumed, so they commit in the first.
A mark at every start does not help, since d could not tell whose start it was, and refusing all such marks would keep any replica that was away from completing a majority.

Only evidence from outside the volume's bytes could differ. A host's identity does not serve, since a volume may honestly be attached to another host. A block device's serial number would show a snapshot that becomes a new volume,
but not one that is rolled back in place or attached under the old serial. That would narrow the window and not close it, and it was not tried.

**What the argument covers.** A longer grace, or witnesses that sync what they hear, would only narrow the window, since a, b and c may be slower than any wait. It covers copied files only where they leave no evidence: on a file system
without birth times, or from a folder that this release has never started, which is byte for byte one that was moved and then upgraded. It does not cover a copy that leaves out the stamps. Backups that skip empty files did that
unawares, so the stamp that stays now holds a byte (one in each stamp went past the budget of a full disk): `a_copy_shows_though_it_leaves_out_empty_files` failed before. A copy without any `born-*` [now shows too](copy-without-stamps.md).

**Attacked.** For the stamp's byte, real folders of `4bda1e4` and `9ee8435` were upgraded on ext4 and tmpfs, with room and with none. Each was killed nine times between 5 and 300 ms into a start. All then served, took appends once there was room,
logged no doubt, and had one stamp with a byte. By reading, a file system that reports a full disk only in a sync would fail that start, as it would any other write. That was not tried.

**The simulator can draw it by mistake.** Seed 97019568 at `f468917` fails with "replica 3 votes with a disk that has forgotten". It is this issue: the only witness had just woken from a pause of 2.6 s, was
out of touch, and so dropped the statuses that showed 29 and 31 votes. It remembered 23, and the snapshot held 27. The simulator took it for a witness because `unpack` in `process/packets.rs` asks `listens_to` *before*
the message that makes the replica notice its pause. Asking after each message draws no rollback there, and seeds 97019400 to 97019699 then pass. That shifts other seeds' histories, and was not kept for want of time to run them all.

By reading only, `Replica::handle_message` asks as early for outcomes and marks, and `Consensus::handle_message` for a strategy's messages. So just after a pause, until the next tick or message of the agreement, those are
believed even from [a member whose removal was missed](m16-members-and-slow-sources.md). That was not played.

**Tests.** `a_snapshot_that_meets_no_witness_does_not_vote` and `volumes_from_staging_make_no_majority_with_a_replica_that_was_away`, both expected to fail.
