# A listing that is slower than the horizon never succeeds (open)

**How it shows.** Under writes with small values, a listing that is in constant use expires before half of the retention has been written. The client library tries a few times, and then returns `PAGE_EXPIRED`.
A subscription or follower that needs a snapshot starts it again for as long as the load lasts. No answer is wrong.

**Cause.** A listing is as of one position, so the index must keep every later version beside the one that it reads. [The bound on disk use](bug-f7-index-outgrew-the-disk.md) leaves a sixteenth to an eighth of the retention for that.

**Why it is open.** Some listing is always too slow, since nobody may pin the log. The limit could be later only by taking disk that the bound does not allow for, or with a smaller index. Neither was tried.

**Test.** `a_listing_that_is_in_use_lasts_as_long_as_the_log_at_its_position` is expected to fail.
