# A vouched folder that had never run joined staging's volumes to a replica that was away

**How it showed.** Suspected by reading, and then shown in a unit test. Of five, a volume that had run as staging, one that was vouched for with it and never started, and a replica that had been away since the copy all came to vote.

**Cause.** [The mark](vouched-staging-volumes.md) kept the replica that was away from supporting staging's volume, but not the reverse, and a freshly vouched folder fits both. It was verified by the two together, and then spoke for each.

**Fix.** Between two replicas that are starting, support counts in neither direction if one has missed a move after which the other has run. A fresh folder that hears such a disk shows that disk's mark until it is verified.
One `vouch` still suffices beside folders that never moved.

**Test.** `a_vouched_folder_that_never_ran_does_not_join_staging_to_a_replica_that_was_away` failed before.

**Cost.** If a restart needs two replicas that missed a move, both must be vouched for, where one was enough. No format changes.

**What remains.** By reading: a replica that has been *running*, cut off since before the copy, can verify the fresh folder before that hears the rest. `docs/guarantees.md` states that for any disk of a copy.

**Attacked.** Of seven, a chain of staging's volume, two fresh folders and the replica that was away still came to be verified. The first folder took up staging's mark, and counted the supporters in a hello that the second had sent
before it heard of that mark. Such a hello now counts for its sender alone. `nor_does_a_hello_that_a_second_such_folder_sent_before_it_heard_of_staging` failed before. It costs such a chain one more round trip at its start.
