# 215: Progress named a revision from before a watch began

**Found by** an independent tester (a model), on real processes of 0.2.0. A stream asked for progress, and then created a watch from now. The answer could name an earlier revision than
the watch's, and etcd's client would resume from there.

**Cause.** The answer waited only for the revision at which the request had come, and for the events that had been sent.

**Fix.** It also waits for the revision after which the latest watch from now began. That costs the time in which the cursor gets there.

**Test.** `progress_is_never_from_before_a_watch_that_began_after_the_request`.
