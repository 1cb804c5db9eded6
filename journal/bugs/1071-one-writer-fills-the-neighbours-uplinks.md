# 1071: One writer fills its neighbours' uplinks

**Open.** Found by our own runs and reviews. There is no test that is expected to fail.

One writer that offers more than its site's uplink carries fills the neighbours' uplinks too, which can double the
p99, and triple its own site's. Provide more bandwidth, or slow that writer.

**Partly fixed.** The first proposer passed most of that lane on, so every opening waited, and the writer kept its own lane's longest wait. [The journal](../one-tenant.md) has the
rules and the measurements. Their tests are `a_lane_that_takes_detours_does_not_fill_the_first_proposers_uplink` and
`a_writer_with_over_a_round_trip_under_way_stops_at_a_short_wait_while_others_go_on`.
