# 252: Python's subscription from now replayed the whole log

**Found by** an independent tester (a model), on real processes, before release 0.3.0.

**How it showed.** A program started together with a new follower, and called `subscribe()`. It began at position 1, or ended with
`Trimmed`. Go and Rust began at the present.

**Cause.** The fix of [221](221-subscribe-missed-an-append.md) begins where the node stood at the time of the call. That was 0.

| option | verdict |
|---|---|
| Begin at the node's first position that is not 0 | Rejected. It misses the appends between the call and the first copy, which was what was left of 221. |
| Begin at the call's time by the client's clock | Rejected. A client's clock may be far off. |
| **Begin at that time by the node's clock, less a second** | Chosen, only for a node that had no log at the call, and a client that had heard of none. |

**Cost.** Each recent position in a query's answer has a time too. Such a subscription can begin a second early, and relies on the
cluster's clocks to agree within a second. A node that had a log but lagged still gives the entries by which it lagged.

**Test.** `a_python_subscriber_begins_at_its_call_although_its_node_has_no_log_yet` failed before the fix.
