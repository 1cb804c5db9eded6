# 804: The checkers excuse more than the documents do (open)

**Found by** an independent reader (a model), who reviewed the tests of release 0.2.0.

| where | what it excuses |
|---|---|
| `testing/lab/src/check/progress.rs` | A stale read that gets no answer while no majority is in reach |
| `testing/lab/src/check/stalls.rs` | 7 s after every reboot, and a wiped replica that never returns |
| `audit/worlds/additions.go` | Leases that are held back after a move, for any length of time |
| `testing/etcd/robustness_test.go` | A panic of etcd's compactor. A wiped replica's revision of 1 caused it, which may be an answer from before it had caught up. |

**No fix was tried**, and no test shows it. So it is not known whether the product passes the stricter checks.
