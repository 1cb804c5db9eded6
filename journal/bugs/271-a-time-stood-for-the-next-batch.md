# 271: At a follower of prefixes, a time or a revision stood for the next batch

**Found by** a tester (a model), on real processes of 0.3.0, with no fault. Release 0.2.0 was right.

**How it showed.** `get flags/dark --at TIME` gave a value that was written 3 s after that time. A listing at a revision showed its first page before a batch and its later pages after it.

**Cause.** The search for a time or a revision answered with the position before the next entry that the store held. If that entry's batch began with another prefix's key, the position lay within the batch.
The keys there were right. But the command line reads again at the position that it is told, and since the fix of [224](224-half-of-a-batch.md) a position within a batch stands for its end.

**Fix.** [The redesign](../points-between-requests.md): a search ends in a `Point`, which is a recorded end of a request.

**Tests.** `a_cut_off_follower_of_prefixes_reads_a_time_or_a_revision_before_the_next_batch`, the store's tests in `points.rs`, and the readers of the past in
`every_node_and_interface_agrees_with_a_model_under_random_requests_and_faults`.
