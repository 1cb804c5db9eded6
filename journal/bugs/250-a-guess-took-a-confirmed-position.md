# 250: A survivor's last backup gave a confirmed position to another entry

**Fixed.** **Found by** an independent tester (a model), trying to break [the fix of 117](117-the-last-backup-lacked-acknowledged-appends.md) on real processes. No release had this bug.

**How it showed.** A replica that was cut off took a put that never committed. The others confirmed another value at position 2, and were lost. After `backup --unverified` and `restore`, the first put had position 2.
A consumer that had seen the confirmed entry resumed without an error, and a condition on its position held.

**Cause.** The backup applied its guess at the next positions, as if that were the old history.

**Fix.** The copy of the store begins a history of its own, with a jump, between the decided slots and the guessed ones. Every position that the lost majority may have used then lies in a gap.
Carrying the commands in the backup, for the restore to apply after its own jump, would need a new format. That was not built.

**Cost.** An acknowledged append whose decision the survivor had not recorded keeps its content, but not its position. Such a backup needs a plausible clock, and a restore is refused while its own clock is behind that one.

**What was left.** By reading, a guessed append failed if its condition or token names the old position of another guessed one, even if it was acknowledged.

**Tests.** `a_guess_in_the_last_backup_takes_no_position_that_the_lost_majority_has_used` failed before. The test of 117 demanded the old position for a guessed entry, which is this bug. It now demands that only of a decided one, and otherwise a position after the jump.

## The chain that was left

We called that remainder a limit. A tester (a model) then showed five acknowledged steps of compare-and-set, all in the survivor's WAL, of which the successor kept one. The list had no values, and the survivor was stopped.

**Fix.** The numbers that a guess names are [renumbered](../open-keys.md#conditions): exactly up to the first hole, and behind it by taking an unknown number for the key's present entry. The request keeps its fingerprint, so its client's retry gets the outcome.
Such a key is named, and its values are saved.

**Tests.** `a_successor_keeps_every_acknowledged_write_that_a_survivor_holds_in_order_or_names_it`, which demands every chain whole, and `a_guessed_request_that_names_the_old_position_of_another_is_written`, which asserted the limit before.
