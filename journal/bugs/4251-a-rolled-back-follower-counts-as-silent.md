# 4251: A follower behind a hub that is rolled back counts as silent

**Open**, and new in 0.5.0. **Found by** an independent tester (a model), who tried to break the fix of 2512. It was found too late for an expected failure.

A report without a seal replaces a sealed one only if it comes directly, which that fix needs. So `wait` fails for a follower behind a hub that went back to 0.4.0. `followers --forget` for it ends that.
