# E3: A follower stayed with a source that always said BUSY

**How it showed.** By reading. A follower or subscriber asked the same replica for ever, although it knew others.

**Cause.** Only `UNAVAILABLE` gives other replicas a turn.

**Fix.** From the third refusal in a row, `BUSY` does so too, in all three clients.

**Test.** `a_follower_tries_another_source_if_its_own_is_always_busy`. The same line in Go and Python has no test of its own.

**Cost.** A subscriber returns to a busy favourite after 5 s, and is refused three times before it leaves again. A follower stays where it keeps up.

**Attacked.** By reading only: the three clients make the same change. Nothing broke.
