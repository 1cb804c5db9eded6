# Outcomes that a lagging replica missed were lost when its peers restarted

**How it showed.** Thirteen appends reached three replicas just before those were cut off. The other four committed them, and then all restarted. The appends had no answer for 43 to 51 s
after the majority was back, while later ones at the same replicas were answered. Nothing was lost, and no answer was wrong.

**Cause.** The outcomes that an owner can ask for since [M15](m15-missed-outcomes.md) are only in its peers' memory. A peer that has restarted has none, and says nothing. So the owner waited until its own store had those slots, or its copy ended.

**Fix.** Every store remembers the outcomes by request ID. So once three requests in a row have brought nothing for its oldest applied batch, the owner puts its overdue appends in its lane again. They are found to be repeats, and
their outcomes are forwarded as usual. That also covers outcomes that a peer has dropped for lack of room.

An outcome from the first place still answers the caller if it comes after all. A refusal from there does not, since the second copy may yet be written. If the ID has been forgotten by then, the second copy is too old. The owner learns that only
from its own store, which has by then either applied the first copy or skipped it, and after a skip it says that the outcome is unknown.

**Tests.** `a_replica_that_lags_answers_the_appends_whose_outcomes_its_peers_forgot`, in which the slowest append waited 14 s, and now waits about 6, of which the replica is deaf for 3.
And `a_command_whose_outcome_is_forgotten_enters_the_lane_again_and_its_ticket_comes_back_once`.

**Cost.** Such an append crosses the links twice. No format changed.

**Attacked.** With the fix taken out, the test of the player fails with a wait of 13.7 s. By reading, no way was found to write an append twice or to give a wrong outcome. The table of request IDs is asked before rights, conditions, leases and quotas, so a second copy of any operation gets the first outcome, or is too old. Only a refusal that is not
recorded lets the second copy be judged afresh, and the caller waits for that one. "Too old" is never taken from a peer, and after a skip it becomes "unknown". A replica that hears statuses and no outcomes sends its overdue appends again every few seconds, outside admission, for as long as it lags.
