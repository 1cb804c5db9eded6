# 135: One lease that a follower may not renew ended the client's others

**Found by** an independent tester (a model), on etcd's API and followers, with real processes. It came with [the fix of 316](316-leases-passed-rights-through-a-follower.md).

**How it showed.** A Go client renewed two leases through a follower. One got a key that the follower may not forward, and the other expired.

**Cause.** Keep-alives that arrive together share a command, which is denied as a whole, and the denial ended the stream. The client
then sent all leases that were due on a new stream, and the denied one always was.

**Fix.** After a denial each lease of the group is renewed alone. The stream takes requests for another 250 ms, answers all but the denied
ones, and only then ends with the denial.

**Rejected.** The answer 0 would say that the lease has ended. With no answer and no end, a client that waits for each answer would hang.

**Cost.** A denial comes 250 ms later, and its group takes a command for each lease.

**Test.** `a_lease_that_a_follower_may_not_renew_ends_the_stream_only_after_the_others_are_answered`.
