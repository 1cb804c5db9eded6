# 312: A shared page gave a purged value to new subscribers

**Found by** an independent tester (a model).

**How it showed.** 25 s after a purge, when no file had the secret, new subscribers still got it.

**Cause.** A page of the store was shared for as long as any subscriber had it, and subscribers that overlap kept it for ever.

**Fix.** A page is used for 2 s, by new subscribers and by those that hold it, and is then read again. Dropping the pages when the purge is applied would not do: the store erases in the background, so the next read could cache the value again.

**Cost.** A page that is in use is read once more every 2 s.

**Also looked at.** The tail is dropped when it meets a purge, or a gap. Pages that a follower fetches from its source, and those with previous values, are in the same cache.

**Test.** `a_secret_leaves_the_page_that_subscribers_share` failed against the binary of 0.2.0.
