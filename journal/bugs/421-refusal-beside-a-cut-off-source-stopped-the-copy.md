# 421: A refusal beside a cut-off source stopped a follower's copy

**Found by** an independent tester (a model), on real processes, while trying to break the fix of [409](409-follower-stayed-with-a-source-that-refused-it.md).

**How it showed.** A follower was given a prefix that it might not read yet, while one of its three sources was cut off. Its old prefixes stood still for the 60 s that were watched, where 0.2.0 went on. Also, a follower whose nearest source lacked a prefix stayed with a cut-off hub, beside a healthy replica.

**Cause.** After a refusal, the cursor took any connected source for one that could feed it. A cut-off replica cannot pass the barrier that a denial needs, so it never refused, and the follower never learned that it should postpone the new prefix.

**Fix.** A follower is told of a refusal once no other source serves. The stand-in for a source that has refused is one that serves, if there is any.

**Cost.** A follower whose favourite refuses it no longer fetches what only a cut-off source has.

**In Go and Python**, a subscription took any connected stand-in too, and so stayed at a follower that was cut off. They now prefer one that serves. `a_subscription_leaves_a_stand_in_that_is_cut_off` failed in both before.

**Tests.** `a_follower_is_told_of_a_refusal_once_every_source_that_serves_has_refused` and `a_follower_that_its_favourite_refuses_leaves_a_stand_in_that_is_cut_off` failed before the fix.
