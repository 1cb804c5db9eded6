# L10: A restart on a full WAL dropped batches that a vote rested on

**How it showed.** In unit tests, with intact disks. One such voter stalled four connected replicas for good. With four, after a power loss
of all seven, an acknowledged append was on no disk.

**Cause.** A replica may vote across a gap in a lane if a peer has applied the gap. A restart forgets that, so the batches behind the gap
looked like those of a dead lane, which a WAL without room may drop.

**Fix.** Whatever a register names counts as held when the WAL is trimmed. Doing that only for replayed registers was not enough for the simulator's
check: a running replica also dropped named batches, of a lane that a peer had sealed.

**Tests.** `a_bare_majority_goes_on_after_a_restart_with_a_full_wal` and `an_acknowledged_append_survives_a_power_loss_with_full_wals`, which
both failed without the fix.

Every seed of the simulator now checks, at each checkpoint, stop and start, that a synced batch stays for as long as a synced register names it.
The draws seldom restart such a voter on a full disk. So each start is also played aside with no room in the WAL, and checked in the same way.
Without the fix, 7 of seeds 0 to 399 failed: six in the start played aside, and one in the run itself.

**Cost.** Those batches pin the WAL after a restart, as they did before it.

**Attacked.** In 1,500 draws of who misses which batch, who restarts on a full WAL and how often, and which four survive, every append came back. Without the fix the fifth draw is stuck.
A hundred are kept, as `any_majority_has_every_acknowledged_append_whoever_missed_which_batch_and_restarts_with_a_full_wal`. With the fix taken out, the seeds' check failed 3 of 384 fresh seeds.
Reading the other places that drop a batch found no sibling.
