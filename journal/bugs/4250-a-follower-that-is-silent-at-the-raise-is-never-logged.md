# 4250: A follower that is silent at the raise never gets into the log

**Open.** It is what remains of 2305. **Found by** an independent tester (a model), who tried to break that fix. It was found too late for an expected failure.

A follower was cut off, the version was raised to 5, and its replica then lost its disk. `wait` said that all followers had applied. `inventory::publish` names only followers that are not silent. An untried cure is to publish the silent ones once, at the raise.
