# Suites written for etcd

## The problem

Our own tests of the etcd API share our reading of it. Software that was written for etcd does not. But it expects etcd's processes, its WAL and an idle machine, and none of it may be copied here.
[`testing/etcd`](../testing/etcd/README.md) lists the suites. Each but the import's passed against etcd 3.7.4 before it was run against Quorumline.

## Putting our server under their tests

| Kubernetes' store tests | |
|---|---|
| Overlay their `test_server.go` | Not tried. It would mean rewriting one of their files, and keeping it in step. |
| Replace the module `go.etcd.io/etcd/server/v3` with 80 lines that start a cluster | **Chosen.** Every file of theirs is compiled as it is. All 509 tests and subtests pass, as with etcd. |

etcd's validator checks watches and old revisions against the requests in etcd's WAL, and skips both checks in silence if it is given none.

| the persisted requests come from | |
|---|---|
| A watch | Rejected. The watch would be checked against itself, and it cannot tell a delete from a revoke. |
| Our log, by our own API, at every replica | **Chosen.** It marks the end of a lease, and a compaction does not trim it. |

## A verdict that does not depend on the machine's speed

- **The validator's search** doubles with each write whose outcome is unknown, and etcd's own patching settles only those with a unique value. We replay the log through etcd's model, and give each revision
  to the one call that explains it. A revision without a call fails the test, which is how a write that took effect twice would show. Failed writes without a revision are dropped.
  3,500 operations and 16,000 events then validate in 3 s on a busy machine.
- **Faults last for a number of revisions**, not for a time. etcd's demand for 100 requests a second is left out, and its 200 ms for a request became 1 s.
- **etcd's compactor panics** if the member that it asks is behind its last compaction. A wiped replica that reported revision 1 showed that in the second run. The test restarts it.
- **Seven of Kubernetes' tests** allow between 100 ms and 3 s. They pass, and `cargo xtask test` leaves them out: 418 of 509 remain.
- **Other tests of Kubernetes count the client's reads**, to which a background task adds one after exactly a second. Reading them for deadlines had missed that, and an overloaded machine showed it. Its feature gate is off for them.
- **Patroni** divides `retry_timeout` among its hosts, and tries each paused one in turn. With 22 s and three of seven paused, it wrote again after 3.6 to 13.3 s on etcd (3 times), and after 3.5 to 19.5 s on Quorumline (27 times).
  The worst order meets all three twice, once for the call and once for the list of members, which takes 6/7 of the timeout. That wait is the client's, with either server.
- **A watch is compared up to a write** that the test makes to its key, so no wait for silence is needed.

With all that, a run with every test passed at a load average of 250 on 32 cores, in 340 s in place of 105. Three runs passed on four shared cores.
At a load average of 300 to 600, waits of three minutes ran out in three suites, and Patroni demoted its primary. So `cargo xtask test` runs them after everything else.

## Testing the test

| planted in one call of fifty | both traffic mixes then fail with |
|---|---|
| A linearizable read is answered from the local store | "linearization: illegal" |
| A write is appended twice | "no call accounts for revision …" |

## What they found

In the API, no lost write and no wrong answer. The random sequences found the differences that the README lists, each in a request that is malformed twice or that etcd answers against its own documentation.
The first of them made the two stores diverge after 58 revisions, since etcd refused a transaction that we carried out. Matching them would have changed the outcomes of logged commands, or copied a bug, so they stay.
One difference was a plain bug: the gateway refused a request of over 2 MiB with the wrong error. In the import they found [a lease ID that is used again](etcd-import.md).

Tried once, and not kept as suites: Python's `etcd3gw`, and Node's `etcd3` (watches, leases, locks, STM and an election) printed the same against both servers. Of the 80 tests of Python's `etcd3` 0.12.0,
64 passed on each. Only `test_hash` failed on Quorumline alone, since `Hash` is not served. Patroni and kube-apiserver also ran with certificates.

A later run of both clients against `dev` found one more difference. Node's watchers always ask for progress, and emit each notification as a `data` event without entries: every second here, and every ten minutes with etcd's default.
It stays, since Kubernetes' watch cache needs the short interval. Two of Python's tests raise an alarm, which is not served.
