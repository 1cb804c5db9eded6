# 4220: After a passing refusal, a mirror took its own cluster for another

**Fixed**, before any release had it. **Found by** an independent tester (a model), who tried to break the fix of 2202.

**How it showed.** A follower ran for 12 s with a certificate of the wrong authority. As it returned, up to half of its mirrors exited, and advised a new copy.

**Cause.** The scouts that look for a restore raced the mirror's own link. One that won saw our own cluster, which has no jump, while the link still counted as refused.

**Fix.** In all three libraries, the verdict stands only if the link is still refused 5 s later. So another cluster is reported that much later.

**Test.** `a_mirror_outlasts_a_refusal_that_ends_just_after_it_has_looked_for_a_restore`, in all three languages. It needs no race: the address leads to a stranger until a scout has subscribed there, and then back.
