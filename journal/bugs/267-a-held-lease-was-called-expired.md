# 267: A lease that was held was called expired, and a lease's keys were filtered

**Found by** an independent tester (a model), on certificates, rights and packages, on real processes and beside a real etcd.

**How it showed.** `etcdctl lease timetolive` said "already expired" to a service that could read all of the lease's keys. So a client for service discovery took a live instance for dead.
With `--keys`, the owner silently got only the keys that it could read.

**Cause.** The filter that is right for a list of leases was applied to a lease that was asked for by its ID, and to its keys.

**Fix.** Both are `DENIED` now. That reveals no more than `revoke` and `grant` always have. etcd shows the time left to anyone. We kept the documented rule on who sees a lease, and changed only the false answer.

**Cost.** A program that took `None` for "not mine" now gets an error. The changelog says so.

**Tests.** `a_lease_that_is_asked_for_is_shown_whole_or_denied` failed before. Two tests asserted the false answer, and now assert the denial.
