# 302: A rollback just after a purge made the secret current again

**Found by** an independent tester (a model). This entry also has the design that cures [206](206-a-retried-rollback-was-told-not-done.md) and
[207](207-a-rollback-missed-a-write.md).

**How it showed.** A rollback in the first seconds after a purge put the value back, at a position that no purge erases.

**The cause.** A node planned a plain transaction. It knew of a purge only by `purged_by`, which the background pass sets.

**The fix.** The plan looks in the machine's table of purges. That leaves the time between the plan and its commit, in which a purge of an absent
key changes nothing that a comparison can see.

| option for that time | verdict |
|---|---|
| Look in the table of purges again when it is applied | Enough for 302, but not for 207. |
| Keep the latest deletes in the machine | Rejected on paper. Every delete would pay for a row, and many deletes would starve rollbacks. |
| Let the machine ask the store for deleted keys | Rejected. Stores drop those at different times, so replicas would disagree. |
| **Set a guard first** | Chosen. A request of its own notes the keys in the machine, and any entry of one of them ends the guard. A plan whose guard has ended has no outcome, and is made again. |

A rollback is now an operation of the log, from cluster version 3. Only replicas plan, since followers have neither leases nor outcomes.

**The cost.** One more commit and one more barrier for each rollback. While there are guards, 256 at most, each entry's key is compared with them.
Neither was timed. There is a new operation and a new row. A follower can no longer roll back by history that only it has.

**What is left.** The rules of cluster version 2 cannot change. There, a purge of an absent key during the rollback's own commit is still missed.

**Tests.** `a_value_that_was_purged_a_moment_ago_is_not_put_back`, and for the guard `state/tests/machine/rollbacks.rs`. The first fails against the binary of release 0.2.0.
