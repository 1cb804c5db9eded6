# Stalls around moves

**Open.** Partly fixed. **Found by** an independent tester (a model), among the known issues. One of the four is fixed. A cure for any of the other three would weaken the guards that keep a clone of the cluster apart from its original.

## `mv` after a reboot counted as a move (fixed)

**Cause.** An anchor was found by its folder's path, or by device and inode. `mv` changes the path, and a reboot may change the device's number.

**Fix.** Each start notes the boot and the path beside the anchor. The inode alone now suffices if the host has rebooted since, and nothing is left at that path. Going by the inode in all cases was rejected: a snapshot that is mounted beside its original has that inode too.

**Why nothing is lost.** Finding an anchor proves nothing. The folder is still compared with it, so one that lacks a synced record is old, and one that matches counts as rebooted. The anchor is renamed and not copied, so two folders cannot both match it.

**What it costs.** One small file. It is not synced, and without it the rename counts as a move, as it does after a last run under release 0.2.0. If the original's volume is not mounted after a reboot, a snapshot at another path now takes its anchor, as one at the same path always did. That [lost an append](137-a-snapshot-took-its-own-anchor.md), so the fix now holds only for an anchor on another device.

**A link at the old path defeated it, until release 0.5.0.** The world `reboots` leaves one after each `mv`. With the seed 14821 on `09335ee9`, all seven rebooted, were killed in their next start, and six were renamed. Four were then in doubt, and
nothing committed until the run ended. Nothing was lost. By reading, `is_gone_since_reboot` follows the link, and so finds something at the old path. The devices' numbers were not recorded. A path that leads to this very folder now counts as gone, which costs nothing. A tester's script with a really renumbered loop device then passed. `a_renamed_folder_keeps_its_anchor_if_the_old_path_is_a_link_to_it_and_not_to_another_folder` shows it.

**Test.** `a_renamed_folder_keeps_its_anchor_although_a_reboot_has_numbered_the_devices_anew` was an expected failure about two names. It now uses real folders, and also checks both guards. No real device was renumbered.

## Three that stay

In each, the node holds the same bytes and hears the same messages in two worlds. In one it should go on, and in the other that loses acknowledged appends. No wait helps, since the absent nodes may be slow for any time.

**A replica that was away during a `vouch`** completes no majority. [The two worlds](away-during-a-vouch.md) are a move and a staging copy. `a_replica_that_was_away_during_a_move_completes_a_majority`

**A follower that was away during a move** has two sources. The first shows a move, and the second is silent. In one world the cluster has moved. In the other, the folders were copied and vouched for as staging, which answers at the first address,
while the original runs on behind the second. A copy does not change when its source runs on, so the first source says the same in both. A follower that goes along shows its readers a log that the cluster does not have, and acknowledges appends that the cluster never gets.
Half of the sources cannot be enough, since the other half would then be enough for the other log. `a_follower_that_was_away_during_a_move_goes_on_with_half_of_its_sources`

**A follower that starts behind, and reaches one of two sources,** forwards nothing until it has caught up. In the second world that source is a clone of whole machines, which has settled an open slot otherwise than the original. That begins no epoch, so nothing that it says shows a clone.
[A real attempt](slow-feed-stopped-appends.md) to trust one source lost an append in just this way, and was undone. The present rule does not close that hole either: a follower that catches up from the clone before it hears the original goes with the clone.
What the wait buys is that the original is heard in time whenever it answers within the catch-up, and forwarding sooner gives up exactly that. `a_follower_that_reaches_one_of_two_sources_forwards_before_it_has_caught_up`

These three tests are still expected to fail. The operator's word ends each stall: `vouch` for the replica, or `--sources` without the absent ones.

## A cure for a move that is known to be one

The four expected failures stand in 0.4.0. For the first two there is a narrower cure, which was not built. If a majority's old folders were given `retire`, the old cluster can never commit again, so the second world does not exist.
The move could record that, and absent replicas and followers could then join on its word.

It does nothing for a move after a loss, where nobody can retire the sources, and which is when replicas are most likely away. It adds a field to the log and to the hellos. And the last rule that let a replica join by itself
[lost an append](136-a-replica-joined-a-staging-minority.md), so the seeds would first have to draw moves that overlap. What it saves is one `vouch`, which `status` asks for by name.

## What a user still meets in 0.4.0

- **A replica that was away during a `vouch`** (508) cannot complete a majority with the moved replicas. Vouch for it too, or
  start another moved one. A cure could lose data, since the moved replicas might be a clone.
  `a_replica_that_was_away_during_a_move_completes_a_majority`
- **`mv` of a data folder after a reboot** (508) can count as [a move](../../docs/operations.md#moving-a-replica), if its anchor is on
  the same device. Nothing is lost. A cure lost data, since an old snapshot at another path looks the same (137).
  `a_folder_that_is_renamed_after_a_reboot_keeps_an_anchor_on_its_own_device`
- **After a majority of the replicas has moved, a follower** (508) stays behind and forwards nothing while half of its sources
  are down. Take those out of `--sources`. A cure could lose data, since the remaining sources might be a clone.
  `a_follower_that_was_away_during_a_move_goes_on_with_half_of_its_sources`
- **A follower that starts and reaches at most half of its sources** (508) forwards nothing until it has caught up. Give it
  three sources or more, and clients several addresses.
  `a_follower_that_reaches_one_of_two_sources_forwards_before_it_has_caught_up`
