# 725: Reading an object failed if the nearest node was a follower of other keys

**Found by** an independent tester (a model), on real processes, before release 0.3.0.

**How it showed.** `get_object` and `next_object` failed with `INVALID`, although the client had the replicas' addresses too.

**Cause.** In all three libraries a transfer went only to the favourite, and took `not_kept` for final.

**Fix.** It goes on to the nearest other address, one that serves if there is any, until every address has refused. Each such download
asks the follower first, which costs a round trip.

**Test.** `an_object_that_a_follower_lacks_is_read_from_a_replica` failed in all three languages before the fix.
