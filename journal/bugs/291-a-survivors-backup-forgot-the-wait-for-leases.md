# 291: A survivor's backup forgot a wait for leases that was under way

**Found by** a tester (a model), by reading, and then on real processes.

**How it showed.** A cluster was restored with `--hold-leases 1h`, and lost its majority within that hour. A restore of the survivor's `--unverified` backup granted a lock
after 30 s, while the first cluster's holder could still act. A restore of an ordinary backup still refused after 50 s, and so did a clean and a lossy move.

**Cause.** A survivor's guesses come after a jump in positions. Since [a loss ends every lease](../a-loss-ends-every-lease.md), that jump was a restore that *keeps* the leases, so that guesses can still name
them. But keeping them also means that the old holders have stopped, so it lifted the wait.

**Fix.** The jump has a cause of its own, `Cause::Guess`, which touches neither the leases nor the wait. So a guessed request for a lease is also refused during the wait, as the lost majority would have refused it.

**Test.** `a_survivors_backup_keeps_a_wait_that_is_under_way`.
