# F7: The index outgrew the bound on disk use

**How it showed.** Deletes of absent keys of 1,000 bytes took 2,502 MiB against a bound of 971, and other appends got `DISK_FULL`.

**Cause.** The index keeps every version since the horizon, and a merge needs a copy of it. A busy listing held the horizon until the log was trimmed past it, so with long keys the index and its copy
were each larger than the log. Even without a listing, the horizon's steps of an eighth of the retention were too long for the bound.

**Fix.** The horizon also moves each time that the index has taken a sixteenth of the retention, or 16 MiB if that is more, to where the head stood one such step earlier. No listing holds that back.
The same load now peaks at 711 MiB.

**Test.** `the_index_of_deleted_keys_stays_within_the_bound_although_a_listing_is_open`. With 4 MB retained, the store peaked at 14.4 MB with a listing and 7.2 without. It is now 5.4 for both.

**Cost.** A listing can get `PAGE_EXPIRED` sooner. With the default retention, that takes 1.6 million writes of keys of 30 bytes, or 80,000 of keys of 1,000. With values of 1 KB and short keys, the log is trimmed past it at about the same time.

**Left open.** [Long keys that are live](long-keys-outgrow-the-bound.md) break the same bound.

**Attacked.** By reading only. The horizon never passes the head, and a listing or a catch-up that it overtakes starts again, so no answer is wrong. But that can come much sooner where values are small:
a listing then has a sixteenth to an eighth of the retention, or less, where it had all of it. One that always takes longer under such a load [never succeeds](slow-listing-expires.md).
