# 405: A waiter that had given up got the lock (partly open)

**Found by** an independent tester (a model), on release 0.2.0.

**How it showed.** A lock stayed taken for its time to live, an hour, with no holder. Nobody held it twice.

**Fixed.**

- In Go and Python the withdrawal runs in the background, and closing the client ended it. Closing now waits for it, which
  costs up to 5 s if the cluster cannot be reached. `a_waiter_that_gives_up_and_closes_its_client_leaves_the_queue` failed in
  both before.
- Python's `with` blocks sent nothing for a lost lock, so a revoked lease went on reserving its key. Both kinds of block now
  end in one function, which unlocks it. `a_holder_that_leaves_a_revoked_lock_frees_its_key` failed in Python before.

**Open, and no fix was tried.**

- `quorumline lock` dies of a signal while it waits, and any Rust program's withdrawal ends with its runtime. The library
  needs a way to stop a wait and await the withdrawal. `a_lock_command_that_is_told_to_stop_leaves_the_queue` is expected to
  fail.
- Go and Python drop a claim that is under way, so the withdrawal can overtake it on another connection. They would have to
  settle the claim first. `a_claim_that_arrives_after_its_withdrawal_takes_no_lock_in_go` and its twin for Python are
  expected to fail. Rust passes that test, since it goes on sending a call whose caller has left. By reading, nothing there
  guarantees the order either.
