# A listing that is slower than the horizon never succeeds (open)

**How it shows.** Under writes with small values, a listing that is in constant use expires before half of the retention has been written. The client library tries a few times, and then returns `PAGE_EXPIRED`.
A subscription or follower that needs a snapshot starts it again for as long as the load lasts. No answer is wrong.

**Cause.** A listing is as of one position, so the index must keep every later version beside the one that it reads. [The bound on disk use](f7-index-outgrew-the-disk.md) leaves a sixteenth to an eighth of the retention for that.

**Fixed for new keys.** The index keeps a key's first version whatever the horizon, so that need not count. Once the next step would end a listing, each checkpoint looks up the keys that it writes, and counts only the versions that they hide, and deletes.
`a_listing_that_is_in_use_lasts_as_long_as_the_log_at_its_position` shows that, and `keys_that_come_and_go_stay_within_the_bound_although_a_listing_is_open` that the bound holds. It costs upkeep one lookup for each write while such a listing is open,
and under deletes of keys that exist the last step comes in half the time.

**Why it is open.** Overwrites and deletes still end it: `a_listing_outlasts_a_flood_of_small_overwrites` is expected to fail. With tiny values their versions are as large as the log, and a merge copies them, so the bound has no room for all.
Merges could keep only the versions at the positions that are being listed. That was not built. It cures a flood on a few keys, but not one on many, and the store would no longer be free of its readers' state.

**Attacked.** A listing stayed open through 24 drawn runs of new keys, overwrites and deletes, with keys of 30 to 1,000 bytes. All 8,915 pages matched a model of the keys at its position. With 1 MB retained, the disk's peak was
between 17% below and 10% above that of the same run without the fix. Runs with many live keys passed the proportional part of the bound with and without it, as [long keys do](long-keys-outgrow-the-bound.md). The lookups' time was not measured.
