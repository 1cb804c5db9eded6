# F7: The index outgrows the bound on disk use (open)

**How it showed.** Deletes of absent keys of 1,000 bytes took 2,502 MiB against a bound of 971, and other appends got `DISK_FULL`.

**Cause.** The index keeps every version since the horizon, and a listing holds the horizon until the log is trimmed past it.

**Test.** `the_index_of_deleted_keys_stays_within_the_bound_although_a_listing_is_open`, expected to fail.
