# 202: A follower installed a snapshot under a later revision

**Found by** an independent tester (a model).

**How it showed.** Just after a snapshot, and again after a crash then, a Range at a follower named a revision whose writes it lacked. A client that listed and then watched never heard of them.

**Cause.** Only the first response of the tail shows that a snapshot has ended. The Rust client kept the revision of the last *response*, so the snapshot's end had the tail's. Any Rust watch that asked `revision()` then got the same. Go and Python were right.

**Fix.** The client keeps a position, its revisions and its time as one value for each event. The follower takes a snapshot's revisions with its parts, and ignores what is announced for its end.

**Folders of 0.2.0** may hold a revision that is too high, and revisions only ever rose. A snapshot at every upgrade would mend that, but would cost every follower its log. So after each start the first revision that a replica or a checked follower names also limits the follower's own. It is not done for every response, since an import raises the revision without a position, and a response may be older than a barrier.

**Cost.** None.

**Tests.** `the_end_of_a_snapshot_has_the_snapshots_revision`, `a_snapshot_has_the_revision_of_its_own_position` and `a_revision_that_is_too_high_is_taken_back_when_a_checked_source_names_the_true_one`. The tester's script fails on 0.2.0 and passes now.
