# A catch-up under load passes the bound on disk use (open)

**Found by** us, as the price of [the fix for a voter that copies](m3-copying-voter.md).

**How it shows.** The replica uses 3 GiB or more beyond the bound. Without that room, a catch-up that is slower than the writes may never end.

**Cause.** A voter that copies the state keeps every slot since the copy began in its WAL.

**Why it is open.** With a limit that fits the bound, [the copy did not end under load](copying-voter-outgrows-the-bound.md). No further fix was tried.

**Test.** `the_wal_of_a_copying_voter_that_is_not_needed_stays_within_the_bound_on_disk_use` is expected to fail.
