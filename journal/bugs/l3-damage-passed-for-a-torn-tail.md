# L3: Damage to the last synced group of the WAL passed for a torn tail

**How it showed.** Four of seven replicas acknowledged an append. One of them lost power, and one bit of its last group flipped. It cut the
group off, started as if it had never voted, and formed a majority with the three that had missed the append. The append was lost.

**Cause.** The [mark](../write-ahead-log.md) that says how far the WAL is synced was written after the sync, and reached the disk only with the next one.

**Fix.** The mark is synced before anyone hears of the group. A broken frame beyond the mark is then one that nobody relied on, so a power loss
of all seven still needs no operator. A broken frame before it is damage, and the replica takes a new identity. The format is unchanged.

The mark in a closed segment, which reveals the loss of the next segment, had the same hole. It is now synced too, and written again at each start.
Segments that are given up go one append sooner, since no mark is ever waiting for its sync.

**What was rejected.** One sync could carry the group and its mark together, and a mark without its group could count as doubt. But an honest
power loss leaves just that, on every replica that was writing, and the cluster would then wait for an operator.

**Tests.** `damage_to_the_last_group_after_a_power_loss_is_no_torn_tail` and `the_loss_of_a_segment_shows_after_a_crash_at_any_step_of_starting_it`,
which both failed without the fix. The simulator used to spare a corrupted WAL from power losses, and no longer does.

**Cost.** Two syncs in a row for each group, where there was one. The second writes one sector in place. On ext4 with a fast sync, an append's
median wait went [from 2.55 to 2.57 ms](../cost-of-the-fixes.md), which is within the noise. The lab's floor and the scenario player
still count one sync for each vote, so under `slow_disk` the lab's stretches are now higher, and the player's waits are too low.

**Attacked.** Seven processes lost just what they had not synced, as a preloaded library recorded it, and then one bit of the last group. That loses the append
at `4bda1e4`, and no longer does. The first reproduction takes back a mark that is now synced, so no power loss leaves its state. But a broken later mark, with the file cut
at the end of a frame, still passed for a whole log, and lost the append again. So **any broken mark in the newest segment is now damage**, which costs a new identity where it cost
nothing, and a `restore` if there is no other replica. `no_broken_mark_hides_the_loss_of_the_end_of_the_log` failed without that. It tries every cut, and the loss of the last segment.
WALs of `4bda1e4` opened after a kill of all seven under load.
The stricter rule was then attacked by reading alone. A segment is born with both marks, also at `4bda1e4`, and each is rewritten by one write within the first sector. So no kill or power loss breaks one on a disk that writes a sector whole.
