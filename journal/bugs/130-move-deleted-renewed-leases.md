# 130: A move deleted the keys of leases whose holders kept renewing

**Found by** an independent tester (a model), on real processes, while trying to break the fix of [218](218-two-holders-after-a-restore.md). After a move that lost nothing, an etcd lease and a plain lease of 20 s
ran out, although their holders asked for a renewal every second. Release 0.2.0 kept them.

**Cause.** That fix refused renewals for at least the longest time to live, while the replicas went on timing the leases.

**Fix.** A renewal that is held back is carried out, and only its answer is the refusal. At cluster version 2 it goes into the log, and the replica
[changes the answer](242-leases-passed-as-a-moved-cluster-started.md).

| option, weighed on paper | verdict |
|---|---|
| Stop the leases' time during the wait | A dead holder's keys would stay for the whole wait, which can be a day. |
| Confirm renewals unless `vouch` accepted a loss | Best for holders, but it would bring 218 back. The log hears only [the first folder's flag](243-dead-holder-wrote-after-a-lossy-vouch.md), none at version 2, and a new host cannot tell that a folder is old. |

**What is left.** No renewal is confirmed during the wait. A holder that gives up for that reason still loses its lease, one time to live after its last try, unless `lease resume` comes first.
etcd's Go client is expected to give up so, which was not run. The runbook now names that command.

**Tests.** `a_renewal_that_is_held_back_still_keeps_its_lease_from_running_out`, and `a_move_deletes_no_key_whose_holder_keeps_asking_for_a_renewal` on processes. Both were seen to fail without the fix.
