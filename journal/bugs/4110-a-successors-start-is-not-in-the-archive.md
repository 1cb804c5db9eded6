# 4110: A restore can misjudge what a successor has changed before its first piece

**Open.** **Found by** the archive's seeds.

**How it showed.** A restore to a point that a successor had given up lacked a right, or kept one that was removed at the successor before the job reached it.

**Cause.** The archive has the rights only at its pieces. If a right changed between the last piece and the successor's backup, that change counts as the successor's. If the backup is older than the archive, the oldest piece stands in for it.

**What would fix it.** Replay the archive to the successor's start where it can, or have a restore record the rights that it began with. Until then, check the keys that `restore` prints, and repeat the successor's first removals.

**Tests.** `a_successor_that_begins_between_two_pieces_takes_away_nothing`.
