# Links of under 0.5 Mbit/s carry far less of the log than their rate

**How it showed.** We played the limits in [flow control](../../docs/architecture.md#limits-of-flow-control) in the simulator, with writers that never retry or move. All the links in one direction of one replica of seven are thinned for good.

| links | load | result |
|---|---|---|
| Inbound at 0.2 Mbit/s, and three other replicas are cut off | 20 appends of 1 KiB a second, about a quarter of what its three links carry | Appends at the sound sites wait up to 15 s, and many are refused. Two other seeds had 13 and 8 s, and fewer refusals. |
| The same at 0.4 and 0.8 Mbit/s | the same | All are written, within 3.3 and 0.5 s. |
| The same at 0.05 Mbit/s | 4 a second | Appends wait for about 20 s, and some calls then give up. |
| Outbound at 0.4 Mbit/s | its own 140 a second, half of what its six links carry | Three quarters of its appends are refused, and the rest wait up to 13 s, until the links are widened. With the client library, some are still refused after 10 s. |

**Cause.** It is not traced. In one slow append of the first row, the thin replica got a slot's opening after a second, and a batch that the cut named after nearly ten. We suspect that votes, statuses and second copies take the room of the lanes.
No fix was tried.

**Tests.** `a_majority_commits_a_light_load_although_it_needs_a_replica_with_very_thin_links` passes since [the estimate sees such a link's queue](../estimates-on-full-wires.md). So does `a_lane_flows_again_after_all_its_links_have_become_very_thin`. The first has a twin at 0.8 Mbit/s, which passes.

**What is fixed.** A replica with such inbound links that the majority does *not* need once answered nothing until it had caught up. Since [it asks for its outcomes](m15-missed-outcomes.md), it answers all appends:
within 6 s at 0.1 Mbit/s, and within 12 s at 0.02. `a_replica_whose_inbound_links_are_too_thin_for_the_votes_answers_its_appends` fails without those questions. This was not played again on real processes.
