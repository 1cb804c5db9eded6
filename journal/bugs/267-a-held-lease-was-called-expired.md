# 267: A lease that was held was called expired, and a lease's keys were filtered

**Found by** an independent tester (a model), on certificates, rights and packages, on real processes and beside a real etcd.

**How it showed.** `etcdctl lease timetolive` said "already expired" to a service that could read all of the lease's keys. So a client for service discovery took a live instance for dead.
With `--keys`, the owner silently got only the keys that it could read.

**Cause.** The filter that is right for a list of leases was applied to a lease that was asked for by its ID, and to its keys.

**Fix.** Both are `DENIED` now. That reveals no more than `revoke` and `grant` always have. etcd shows the time left to anyone. We kept the documented rule on who sees a lease, and changed only the false answer.

**Cost.** A program that took `None` for "not mine" now gets an error. The changelog says so.

**Tests.** `a_lease_that_is_asked_for_is_shown_whole_or_denied` failed before. Two tests asserted the false answer, and now assert the denial.

**A keep-alive** of such a lease still said that it had ended. The log gives 0 for both, so that no lease spoils a joined command. Now the replica denies a call that got only zeros, if its store
shows that other services hold all of those leases. That changes no rule of the log, and costs one look at the machine for a call that renewed nothing. An etcd stream ends with that denial, after
it has answered its other leases. `a_keep_alive_of_another_services_lease_is_denied_while_that_is_held` failed before, and a third test asserted the false answer.

**What is left.** A call that also names a lease of its own, or one that has ended, still gets 0. So can calls that a follower or an etcd stream has joined, and one at a replica that has yet to apply it.
Denying any command with such a lease was rejected on paper: a service that renews a thousand leases in one call would lose them all once another took one of their IDs.
`a_keep_alive_of_several_leases_tells_another_services_from_one_that_has_ended` is expected to fail.

## Fixed, at cluster version 4

The log's outcome now marks each lease that is held and that the caller may not renew, with a time to live that no lease can have. So no format of an outcome changed, and the hash of results covers the mark. The API turns it into `denied`, a list beside `ttls_ms`.
Whoever joins calls splits that list with the other, and a call whose own part is all denied fails with `DENIED`, as before. An etcd stream leaves the denied leases unanswered, answers the rest, and ends with the denial.
A lease with a key that its owner may no longer write gets the mark too, since it has not ended either.

We meant to delete the look at the store. It stays for cluster version 3 alone, where the log still gives 0: without it, the time between the upgrade and the raise would bring back an answer that 0.3.0 gets right.

The libraries' existing calls keep their types, and give "none" for both reasons, as Rust's documented. `keep_each_alive` gives the reason.

**Test.** `a_keep_alive_of_several_leases_tells_another_services_from_one_that_has_ended` was the expected failure, and now runs through two followers too.
