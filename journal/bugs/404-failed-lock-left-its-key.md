# 404: A failed `Lock` left its key in the queue

**Found by** an independent tester (a model), on real processes of 0.2.0. The caller then held the lock unawares, for as long as its lease lived.

| cause | fix |
|---|---|
| The put's transaction also read, and reads end with the connection. So the node never learned what to delete. | The put reads nothing. It runs detached from the call, and is resent under its request ID until its outcome is known. |
| The delete was tried for 7 s. | It is tried for a day. A node that is cut off gains no more of them, since a new call fails at its first read. |
| A node that stopped neither answered waiters nor waited for deletes. | It fails the waiters, and waits for their deletes as for open calls. |

**Cost.** One task for each waiter, and a read of the node's own store after the put.

**Limits.** The key stays if the node is killed, or stops while it is cut off. It also stays if a call is given up whose key was first already, since an earlier call may have told the caller that it holds the lock.

**Tests.** Three, from `a_node_that_stops_answers_its_waiters_and_deletes_their_keys` on, in `crates/quorumline/tests/etcd/late_calls.rs`.

**Still open.** `a_waiter_whose_node_is_killed_leaves_the_queue` is expected to fail. No fix was built. The log would have to record
which node waits for each key, and whether it has answered its caller. A node that is killed between that record and its answer
would still leave the key, and without the record a delete could take the lock from its holder.

**What is left is now a stated limit**, and is not fixed. Its tests [assert the limit](../limits-not-bugs.md).
