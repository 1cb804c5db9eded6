# A new member waited for one that had never started

**How it showed.** `a_cluster_grows_and_shrinks_under_load` failed now and then after the fixes of [L5](l5-short-log-spread.md) and [L7](l7-ready-before-the-backfill.md). Two members were added, and the
first to be started never became ready.

**Cause.** It retained more log than the voters, who had trimmed. It gives a hole up only once every other member has said that it lacks it too,
and the second newcomer was not running yet.

**Fix.** The backfill asks, and waits for, voters only. A member without a vote has only what it has just copied from them.

**Test.** `a_newcomer_that_retains_more_than_the_voters_does_not_wait_for_a_member_that_never_started`.

**Cost.** None.

**Attacked.** By reading only. A member that has rejoined keeps a disk in the list, so it is still asked. Only one that has never voted is passed over, and it is asked once it votes if the hole is still open. Nothing broke.
