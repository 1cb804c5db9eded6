# A removed member that kept reconnecting put padding on every link

**How it showed.** With four connections a second and an uplink of 60 Mbit/s, another peer's idle link carried 198 kB/s in place of 74.

**Cause.** A replica forgets a removed member's link when its connection ends. The first report on the next one counted as a new link's, and that started the probe again, which sends trains on all links at once.

**Fix.** The replica tells the links who the members are. Only a member's link starts a probe or gets a train. A peer that connects before we have applied the slot that adds it is probed when we do.

**Tests.** `a_removed_member_that_keeps_reconnecting_costs_the_other_links_nothing` drives the links as a replica does, and its helper now names the members with the new call.
`a_link_is_probed_once_its_peer_becomes_a_member` has the newcomer. Neither was played against processes.

**Cost.** Until a peer is a member, its link is paced as one that was never measured: at 100 Mbit/s, or less once its reports show a queue or loss.

**Attacked.** By reading, and no hole was found. A peer that is not a member is sent no train, so what it reports of one is ignored. A member's link is kept across its restarts, so only its first report ever starts a probe.
With the check of membership taken out again, the test fails. No test checks that the replica makes the call.
