# 2207: An outage was called a restore after an old refusal

**Fixed.**

**Found by** an independent tester (a model).

**How it showed.** A client's authority was wrong for 2 s. Much later its network was silent, and `watch` and `lock` ended with `WrongCluster`.

**Cause.** An address's refusal was forgotten at another kind of failure, but not when it served. Go and Python forgot it a moment after the hang-up, which left a race.

**Fix.** All three forget it when they accept a connection.

**Cost.** None.

**Test.** `a_refusal_that_has_passed_does_not_make_an_outage_a_restore`.
