# 4110: A restore can misjudge what a successor has changed before its first piece

**Fixed**, with [4232](4232-a-revoked-right-returns-beside-a-successor.md). **Found by** the archive's seeds.

**How it showed.** A restore to a point that a successor had given up lacked a right, or kept one that was removed at the successor before the job reached it.

**Cause.** The archive had the rights only at its pieces. If a right changed between the last piece and the successor's backup, that change counted as the successor's.

**Fix.** Undoing the changes that a piece carries gives the rights at the successor's start, even if the old cluster ran at version 4. Replaying the archive to that start was rejected on paper: it may lie in a hole, or before the archive.

**Tests.** `a_successor_that_begins_between_two_pieces_takes_away_nothing`, and seeds 196, 480, 1203 and 1204, which the suite now plays.
