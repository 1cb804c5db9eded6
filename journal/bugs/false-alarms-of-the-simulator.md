# Two false alarms of the simulator's checks

Both were traced on the code that showed them. With only the check changed, each seed keeps every promise.

**"Replica 4 has forgotten its vote" (seed 1711).** The replica was moved, and its WAL then hung. It took a new disk ID, which gives up the old ID's votes
in memory at once. The record that voids them waited for the WAL. A second later the replica stowed a shelf over those slots. The check looks for a stowed
slot's votes in the WAL, found the old ID's, and credited them to the new one. When the WAL synced, they went. No vote of the new ID was lost.
The check now counts only the records that were written under the replica's present ID.

**"A log is trimmed too soon" (seed 420008622).** Both large disks were wiped, and the small ones had trimmed the entries up to 576. A request ran on to 586, so
one replica rightly began its log at 587. Another still held 577 to 586, which the check took for a longer log. It now asks whether another store has the whole request.
