# 2402: A guessed write was dated before it was sent

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** A read by time gave a value that was sent 6 s later, and a rollback to that time changed nothing.

**Cause.** The lanes' stamps ordered the guesses, and were then dropped.

**Fix.** Each guess is applied at its lane's stamp. If that is in a hole, it gets its batch's time, or at version 4 the lane's next stamp, or else the time of the restore. So a date can be late, and is never early by more than a stamp's 20 ms.

**Cost.** That time counts as unmeasured, so it ages no stream.

**Tests.** `a_successor_keeps_every_acknowledged_write_that_a_survivor_holds_in_order_or_names_it` and `a_guess_is_dated_when_it_was_sent_and_outlives_the_archives_earlier_purge`.
