# 105: Lock calls that had timed out landed later

**Found by** an independent tester (a model), on real processes of 0.2.0. A `Campaign`, `Lock` or `Unlock` timed out at a replica that was cut off, and its caller went on elsewhere.
When the replica returned, the old write undid a `Proclaim`, evicted the retry from the queue, or gave the lock two holders.

**Cause.** A replica commits its lane however late, and these puts and deletes had no condition. By reading, `Resign` had the fault too: its condition on the create revision still holds after
a second `Campaign`. So had a `Campaign` that was still waiting, which wrote its old value again when its turn came.

**Fix.** Each call first reads its key linearizably, which a node that is cut off cannot do, and makes its write conditional on that mod revision. A waiter that must write again keeps the value.
These four methods also end at the call's gRPC deadline, in case the cancellation is lost.

| option, weighed on paper | verdict |
|---|---|
| Put only if the key is absent, as etcd does | The delete of a call that was given up then takes its retry's key. |
| Compare only the create revision | A retry keeps the key, so that revision does not change. |
| Always read again after a failed condition | A call whose caller has left unnoticed then does the old damage. |
| Never do so | A `Resign` beside a `Proclaim` of the same leader would fail. |
| **Read again only within a second of the first read** | Chosen. A later conflict is `request timed out`. |

**Cost.** One linearizable read more for each call, and two for a `Lock` whose key exists. It was not timed. A node that refuses linearizable reads now refuses these calls, and so does a follower that lacks the prefix.

**Limit.** A request that the network holds back, or whose caller leaves with neither a deadline nor a cancellation before the first read has ended, looks like a new call.

**Tests.** The first five of `crates/quorumline/tests/etcd/late_calls.rs`.

**Left in release 0.3.0.** `an_unlock_that_the_network_holds_back_leaves_the_next_holding_alone` was expected to fail. An `Unlock` names only its
key, and gRPC's deadline is relative. So a late one and a new one have the same bytes, and no node can tell them apart.

## What is left is a limit

A late `Unlock` and a new one by the same holder have equal bytes, since etcd names the key after the lease. No server can tell them apart, and etcd deletes unconditionally too. It is not fixed. `docs/etcd.md` states it, and
`an_unlock_that_the_network_holds_back_ends_the_next_holding_only_of_the_same_lease` asserts the limit, and that a new lease avoids it.
