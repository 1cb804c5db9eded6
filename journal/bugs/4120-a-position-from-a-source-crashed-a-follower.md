# 4120: A position from a source could crash a follower

**Fixed.** Found by a reviewer of the design (a model).

**How it showed.** By reading: an entry at a position from 2^56 passed the follower's checks and met an assertion in the store.

**Cause.** The follower had its own limit, of 2^64.

**Fix.** It uses the store's.

**Cost.** None.

**Test.** `a_position_that_no_store_can_hold_is_refused`.
