# The simulator had no operator for a disk that a twin had accused

**How it showed.** Seed 7088 stuck on one commit. Of three replicas, one started on a twin's snapshot, put a second in doubt, and stopped as forked. The third was no majority.

**Cause.** The simulator was wrong. The snapshot showed votes that the second disk lacked. Its log had forked, but it may have heard those votes before it did, so the second replica cannot know that they were made only in the twin.
[The guarantees](../../docs/guarantees.md#cloned-clusters) say that it then needs an operator if no majority works without it.

**Fix.** Once no majority has been able to work without the accused disks for 10 s, the simulator does [what the operator is told to](../../docs/operations.md#moving-a-replica): it stops the twin's disks and vouches for the accused.
Those must then keep their IDs and their votes. No other doubt gets any help.

**Test.** `an_operator_ends_the_doubt_of_a_replica_that_a_snapshot_has_accused_and_the_majority_needs` scripts the case, and sticks without the operator. The seed itself was not replayed, since its history has moved.

**Attacked.** [A second reader](../relaxed-tests.md#the-operator-the-witness-and-the-long-seeds) found no stall that it can hide from a majority which is not in doubt. The twins' seeds were among [the sweeps](chain-of-laggers.md).
