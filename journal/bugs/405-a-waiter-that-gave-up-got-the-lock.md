# 405: A waiter that had given up got the lock

**Found by** an independent tester (a model), on release 0.2.0.

**How it showed.** A lock stayed taken for its time to live, an hour, with no holder. Nobody held it twice.

**Fixed first.**

- In Go and Python the withdrawal runs in the background, and closing the client ended it. Closing now waits for it, which
  costs up to 5 s if the cluster cannot be reached. `a_waiter_that_gives_up_and_closes_its_client_leaves_the_queue` failed in
  both before.
- Python's `with` blocks sent nothing for a lost lock, so a revoked lease went on reserving its key. Both kinds of block now
  end in one function, which unlocks it. `a_holder_that_leaves_a_revoked_lock_frees_its_key` failed in Python before.

**A claim could arrive after its withdrawal**, on another connection or from a replica that had been cut off.

| option | verdict |
|---|---|
| Remember withdrawn waiters in the state machine | Rejected on paper. It needs a new table with a bound, and cluster version 3. |
| Repeat the claim until it is settled, and then withdraw | Rejected on paper. It can take a lock that nobody wants, and a program may exit between the two commits. |
| **Withdraw under the claim's request ID** | Chosen. Only one of the two is applied. If that was the claim, the answer is `ID_REUSED`, and a second withdrawal follows. |

**The other ways to leave a claim behind**, all now closed:

- `quorumline lock` and `lease acquire --keep` died of a signal at once. They now withdraw first, and then die of the same signal.
- A Rust runtime that shut down dropped the withdrawal. The dropped task now finishes it with a new client on a thread of its
  own. A `close` method would have helped only programs that call it.
- Closing a Go or Python client while another thread waited sent nothing. Python's blocking client now also withdraws at the exit.
- A withdrawal gave up after 5 s. It now tries for the lock's time to live.
- `try_lock` left its lock behind if it was cancelled, or its outcome was unknown.

**Cost.** One more commit if the claim was under way. Up to 5 s at an exit, if the cluster does not answer. One more crate,
`signal-hook`, to die of a signal without unsafe code.

**Limits.** A program that exits while the cluster is out of reach, or a Go or asyncio program that never closes its client, is a
dead waiter.

**Tests**, in `conformance/waiters.rs`. These failed before the fix:

- `a_claim_that_arrives_after_its_withdrawal_takes_no_lock`, `a_waiter_whose_client_is_closed_leaves_the_queue` and
  `a_waiter_that_gives_up_in_an_outage_withdraws_after_it`, in Go and Python
- `a_lock_whose_answer_came_too_late_is_released`, in all three languages
- `a_lock_command_that_is_told_to_stop_leaves_the_queue` and `a_rust_program_that_ends_as_it_stops_waiting_leaves_the_queue`

`a_blocking_python_program_that_is_interrupted_leaves_the_queue` was not seen to fail. `lease acquire --keep` has no test of this.
