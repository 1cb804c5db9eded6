# 3006: A succession purged a value that was put after the purge

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** The archive had the news of a purge and not its piece of log. The survivor held the purge and a later put, and both were listed as written. The successor had no value. A grant after a revocation went the same way.

**Cause.** The archive's restrictions were repeated after all guesses, as if those were older.

**Fix.** The replay is given those restrictions. A purge takes effect in front of the first write of its key that is known to be later, by its position or its time, unless the survivor's own copy has just done that. A right stays if it is known to be later, or follows a guess with the archive's value. The restore then spares these keys. Unless the write's place is exact, the key is named.

Enforcing first, as the tester proposed, was rejected on paper: a guessed put from before the purge would bring the secret back, and a service's acknowledged writes from before its revocation would be denied.

**Cost.** None.

**Tests.** `a_successor_keeps_every_acknowledged_write_that_a_survivor_holds_in_order_or_names_it` and `a_guess_is_dated_when_it_was_sent_and_outlives_the_archives_earlier_purge`.
