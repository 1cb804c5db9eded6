# L8: Disks of a staging copy replaced the log

**How it showed.** Three disks of a staging copy, and one replica that had been away since the copy, made a majority while the three others were slow. The original's log was lost.

**Cause.** As in [L1](l1-old-copy.md): the replica that was away fits both histories, and a timer decided that nobody objected.

**Fix.** Files that are copied back are in doubt, and complete no majority. And a staging copy no longer runs unawares: its error says to use `restore`.

A follower that was started on a staging follower's folder served its values until it reached a source. Its folder now has a stamp too, and on a copy it answers nothing until a barrier has agreed.

**Tests.** `a_staging_copy_and_a_replica_that_was_away_do_not_replace_the_log`, `a_follower_on_a_copied_folder_answers_nothing_until_a_source_has_confirmed_it`.

**Cost.** A follower whose folder was moved by copying needs a source once, before it serves stale reads.

**What remains.** A staging copy that was vouched for [carries a mark](vouched-staging-volumes.md). One that was made of snapshots, and whose volumes come back whole, is a cluster that has moved, as far as the replica that was away can tell.
The rules of the handshake still decide those cases, so none was removed.

**Attacked.** Vouched volumes that were attached as they are [still replaced the log](vouched-staging-volumes.md), and a backup that spanned a restart [had no stamp](backup-across-a-restart.md), at a follower too. Both are fixed.
A follower's folder was otherwise only read for faults.
