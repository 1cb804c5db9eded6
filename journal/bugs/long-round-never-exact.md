# A copy whose round took over a minute never ended under load

**How it showed.** In the long case of [M3](m3-copying-voter.md), the first round of the copy took 73 s and was not installed. The second had a third more to fetch, and was not installed either. The store caught up only after the load had stopped.

**Cause.** A round is exact only if no source's horizon has passed its head. A horizon follows the head by 30 to 60 s. Listings hold it back, but a peer's catch-up did not. The test of M3 has a copy of 13 s, and the
tests of long rounds gave their source a horizon that never moves.

**Fix.** A request for the entries of a round holds the source's horizon back, as a page of a listing does.

**Test.** `a_round_that_outlasts_many_steps_of_its_sources_compaction_points_is_exact` failed before.

**Cost.** A source keeps old versions in its index for as long as it is being copied, within the bounds that hold for a listing. It pins no log. No format changes.

**What is left.** Those bounds still end a round: the source's log is trimmed past its head, its index has grown by a sixteenth of the retained log, or its disk is low. So does a source that is first asked more than 30 s into the round.

**Attacked.** By reading alone. A peer that names any old position holds a horizon back only as a listing can: the index's bound and a low disk override it, and it lapses one step after the last request. Nothing was found.
