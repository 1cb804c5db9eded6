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
