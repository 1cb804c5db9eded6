# E3: A follower stayed with a source that always said BUSY (open)

**How it showed.** By reading. A follower or subscriber asked the same replica for ever, although it knew others.

**Cause.** Only `UNAVAILABLE` gives other replicas a turn.

**Test.** `a_follower_tries_another_source_if_its_own_is_always_busy` is expected to fail.

**A cure.** Treat `BUSY` alike.
