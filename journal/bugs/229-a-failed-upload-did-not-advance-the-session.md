# 229: Rust's failed `put_object` did not advance the session

**Found by** an independent tester (a model). At a follower whose feed had stalled, an upload failed its `if_at` and named the newer position. The
same client's next stale read gave the older version.

**The cause.** Objects have calls of their own, beside the pipeline, and their errors never reached the session. Go and Python passed them on.

**The fix.** The loop that repeats uploads and downloads notes every error. It costs nothing.

**Test.** `a_failed_upload_advances_the_session`, in all three languages. It was not run without the fix.
