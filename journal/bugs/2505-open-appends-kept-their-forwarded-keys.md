# 2505: Open appends kept all their forwarded keys, unpaid

**Fixed.** Found by an independent tester (a model), on release 0.4.0.

**How it showed.** With a majority paused, 262 appends of one byte took a replica to 2 GiB. Each call had a million `forwarded_keys`.

**Cause.** Only eight count, but an open append kept a copy of the whole list. Neither the port nor the lane counted it.

**Fix.** It keeps the eight. Refusing more would have changed the error that a chain of too many followers gets.

**Cost.** None.

**Test.** `a_waiting_append_keeps_only_the_forwarded_keys_that_count`. The tester's script now peaks at 94 MiB. [The survey](../bounded-turns.md) lists what other calls hold.
