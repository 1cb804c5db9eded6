# 218: A lock had two holders after a restore or a move

**Found by** an independent tester (a model), in three ways: `etcdctl lock` got a lock at once, even with `--hold-leases 1h`. The first holder of a plain lease that the backup had
renewed it, although the old cluster had passed it on. And a plain lease of an hour waited for only 30 s.

**Cause.** [The wait](../leases-across-restores.md) was asked only when a key was acquired. Granting, renewing and naming a lease ignored it.

**Fix.** One rule, in `machine/holding_back.rs`: during the wait nobody is told that they hold a lease. Grants, renewals, keep-alives, writes that name a lease, and a waiter's claim of
a lock that was handed to it all get `HeldBack`. So does the keep-alive that a replica answers without a commit. No lease needs a mark: none of its kind is granted during its wait, so one that exists is from before.

| option | verdict |
|---|---|
| Hold back only grants | Misses a lock that is taken on a lease from the backup. |
| Hold back only conditional writes on a lease | etcd's older recipes put without a condition, and then read. Kubernetes' creates look just like Patroni's lock. |
| Let a lease be renewed if the log's time shows that it cannot have run out | It may have been released and passed on. And a slow clock would give two holders. |
| Revoke the backup's leases | Then `lease resume` could not save them, and their keys would go at once. |
| One longest time to live for all kinds | Kubernetes' events would delay native locks by an hour. Granted leases have their own figure, at the end of the clock's row. |

A guarded lock can still be renewed after a move, since its holder never renews after its own deadline. After a restore it cannot, which costs nothing: the old sessions are refused anyway.
A key's own time to live is not held back, because it excludes nobody.

**Cost.** Availability. After a restore or a move, etcd's clients get no lease for at least 30 s, and for an hour if Kubernetes' events have used the cluster. Their leases, and plain ones,
mostly ran out meanwhile, which became [bug 130](130-move-deleted-renewed-leases.md). A script that takes a plain lease of an hour waits for that hour, which an earlier commit had undone for that reason. `lease resume` ends all of it.
Other appends pay one lookup in the table of leases.

**That script cannot be served too.** A tester's older check makes a backup, takes a plain lease of an hour, kills the cluster, restores, and wants the same lease for another holder within two minutes.
Those are the very steps of the third way above, with the opposite verdict: the first holder was told that it has an hour, and nothing can reach it. Nor can the wait be kept for when such a holder exists,
since the backup is the same either way. So one of the two must fail, and one holder was chosen. An independent tester (a model) came to the same verdict. What that check is after, higher tokens and a fenced old holder, needs only `--hold-leases 0s` or `lease resume`.

**What is left.** At cluster version 2 the rules cannot change, so the replica refuses grants and renewals before it submits them, and writes that name an old lease still pass.
A granted lease of over a day waits only as long as the others do. A program that takes the mere presence of its key for its lock is not stopped until that key's lease runs out.

**Tests.** `histories.rs` in the machine's tests. Three of them were seen to fail under version 2's rules. Two older tests asserted the bug, and now assert the wait.

**Still open**, with no fix built:

- `a_granted_lease_of_two_days_waits_for_its_own_time_to_live`. The cure is to count such leases like any other. But etcd's users ask for years when they mean for ever, and one such lease would then
  stop all grants after every move until `lease resume`. Making only that lease wait is no cure, since a rival with a shorter lease would still get its lock.
- `a_key_whose_lock_may_have_passed_on_is_absent_after_a_restore`. A read cannot say that it is for a lock. So a cure must hide or delete all leased keys, which loses those of every live holder.

**Closed at cluster version 4.** Since then [a loss ends every lease](../a-loss-ends-every-lease.md) and deletes its keys, and the wait counts every time to live. The two expected failures became `a_loss_ends_every_lock_and_granted_lease_and_deletes_their_keys` and `a_new_lease_of_any_kind_waits_for_its_own_time_to_live`.
