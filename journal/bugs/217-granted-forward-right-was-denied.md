# 217: A right to forward was denied after its grant

**Found by** an independent tester (a model), on real processes of release 0.2.0.

**How it showed.** A replica that was a moment behind answered `DENIED`, which is final, to an append that was sent after
its follower's right had been acknowledged.

**Cause.** Followers were judged on arrival, by code of their own that passed no barrier.

**Fix.** That code is gone. `screen` asks the machine about followers as it does about authors, so a denial waits for a
barrier and is judged again. It asks before it recalls an outcome, so that a service which only claims to forward is not
told one.

**Cost.** A follower's denial takes a barrier.

**Test.** `a_right_to_forward_counts_once_its_grant_is_acknowledged` failed before the fix.
