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

That left every holder that gives up when it is refused. etcd's Go client does so after one time to live. The keep-alive loops of our own three libraries did so at the first refusal, which nobody had noticed.

**The second fix** confirms a renewal wherever its lease cannot have run out in the old cluster. Taking a lock on a granted lease is a write, and still waits.

- The log shows that, if less than one time to live has passed since the last confirmed renewal. A holder that keeps a deadline always meets this after a move that lost nothing, whatever its client.
  A refused renewal erases the lease's date, so asking twice proves nothing. So does a raise during the wait, and a log's time that stands still.
- After a restore, the lease may also have been released or revoked in the lost appends. So the dates are erased then, but for granted leases of up to 30 s, whose holders cannot spare the next test.
- etcd's Go client resends an unanswered keep-alive every 500 ms, and by default gives up within 7 s if it has never had an answer. One that resends for longer is within the deadline of an earlier answer. It is told what is left.
- Our loops go on through the refusal. They never promised that the lease is held.

| option | verdict |
|---|---|
| Confirm every keep-alive of a granted lease | The fewest rules. But a holder that was paused, and renews by single calls, would take up a lock that had passed on. On paper only. |
| Believe a stream at its first resend, for leases of under 30 s | Built first. A test showed that a loop which has just begun is confirmed too, so the dates replaced it. |

**Cost.** The first test trusts the clocks: those of the new hosts must not be behind by about the age of the folders. After a restore, etcd's Go client needs 7 s of its lease beyond the outage,
a single keep-alive is refused up to 1 s later, and each held-back keep-alive on such a stream takes a read.

**What is left.** After a loss, a holder that sends single renewals and gives up at its deadline looks just like one that is back after it. No answer suits both, and the refusal is the safe one.
A lease that someone else revoked in the lost appends, and whose holder never heard of that, is confirmed by either test.

**Tests.** `a_renewal_that_is_held_back_still_keeps_its_lease_from_running_out` and `a_move_deletes_no_key_whose_holder_keeps_asking_for_a_renewal` were seen to fail without the first fix.
The second has `a_renewal_is_confirmed_while_its_lease_cannot_have_run_out_anywhere`, `a_lease_that_may_have_run_out_is_not_confirmed_however_often_it_is_renewed`,
`a_lease_in_doubt_is_confirmed_only_to_a_client_that_goes_on_resending` and `a_kept_lease_outlasts_the_wait_after_a_move`. `a_holder_that_waits_for_each_answer_keeps_its_lease_across_a_loss` is expected to fail.
`etcdctl lease keep-alive` was also run once each across a move with 10 s, and across restores with 10 s and 32 s. It lost its key in all three before the second fix, and in none after it.

**Half of the second fix is undone.** After a loss it gave an etcd mutex two holders: see [262](262-a-confirmed-lease-had-lost-its-key.md). Only the first test is left, and only after a move that
lost nothing. The test of the resending client is now `a_lease_that_may_have_lost_keys_is_confirmed_to_nobody`.

**Closed at cluster version 4.** Since then [a loss ends every lease](../a-loss-ends-every-lease.md), and a clean move touches none. A holder hears "ended" at once, or goes on. The expected failure became `a_holder_hears_at_once_that_a_loss_has_ended_its_lease`, beside `a_clean_move_touches_no_lease`.
