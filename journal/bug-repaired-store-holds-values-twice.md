# A repaired replica has no room for the log that its peers hold (open)

**How it showed.** Three disks of 1,500 MB held 760 MB of live values, most of them within the retained log. One replica repaired its store. It then served and voted, with 770 MB free, but its disk was
low. It fetched none of the older log, and after 200 s `/readyz` still said "fetching the older log". This is the case of [S9](bug-s9-old-store-kept-open.md), whose own leak is gone.

**Cause.** A catch-up puts every live value in thinned segments, and the backfill adds the log beside them. A peer holds those values once. Also, since [L4](bug-l4-low-disk-trimmed-the-log.md) the reserve keeps room for the
log to grow into, and the backfill must leave that reserve free although it is that growth. Since [L7](bug-l7-ready-before-the-backfill.md), readiness waits for the backfill.

**Not tried, for lack of time.** Let backfilled segments replace the thinned ones that they cover, as the tail of a catch-up does, and let the backfill spend the log's part of the reserve.

**Test.** `a_disk_as_large_as_its_peers_gets_the_log_back_after_it_has_copied_the_keys`, which is expected to fail.
