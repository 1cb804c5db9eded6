# A repaired replica had no room for the log that its peers hold

**How it showed.** Three disks of 1,500 MB held 760 MB of live values, most of them within the retained log. One replica repaired its store. It then served and voted, with 770 MB free, but its disk was
low. It fetched none of the older log, and after 200 s `/readyz` still said "fetching the older log". This is the case of [S9](s9-old-store-kept-open.md), whose own leak is gone.

**Cause.** A catch-up puts every live value in thinned segments, and the backfill added the log beside them. A peer holds those values once. Also, since [L4](l4-low-disk-trimmed-the-log.md) the reserve keeps room for the
log to grow into, and the backfill had to leave that free although it is that growth. Since [L7](l7-ready-before-the-backfill.md), readiness waits for the backfill.

**Fix.** The backfill cuts its segments where the thinned ones end, and upkeep removes a thinned segment that the log covers exactly. The backfill may use the room that is kept for the log, and 4 of the reserve's
16 units, since peers whose disks are just low hold their log too.

**Tests.** `a_disk_as_large_as_its_peers_gets_the_log_back_after_it_has_copied_the_keys` and `a_disk_as_large_as_a_peers_that_is_just_low_gets_the_log_back_and_keeps_its_keys_when_that_is_trimmed`. Both failed before.

**Cost.** A backfill can make a disk low. Trimming a backfilled segment now copies its live values, as it does at every other replica.

**Attacked.** A second reader found no hole. In `keys_and_whole_requests_outlast_any_order_of_transfers_restores_and_power_losses`, three stores catch up and backfill from each other, and are wiped, restored from backups and cut off from power in
mid-write. Every key is compared with the twin after each step. It ran 1,200 seeds, and fails if upkeep removes a segment that is only mostly covered. Its disks are never low. The case of 1,500 MB was not run again.
