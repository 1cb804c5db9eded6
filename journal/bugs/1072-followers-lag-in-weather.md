# 1072: Followers of the whole log fell half a minute behind in `weather`

- **Found by** a run of `weather` with 240 followers, in which the last got an append after 17 s at p99.
- **Causes.** An empty follower dropped a connection over QUIC that opened before most of its sources had answered, so its nearest source fed it over TCP. And on
  a host where threads wait some milliseconds for a core, QUIC's pacer never let a window fill, so it never grew.
- **Fix.** The connection waits with its source. A window also grows when the pacer alone has held the sender back for a round trip.
  [The trace](../hubs-that-lag.md) has the measurements, and what a spike of delay still costs.
- **Tests.** `an_empty_follower_uses_a_connection_over_quic_that_opened_before_most_sources_had_answered`, and
  `a_feed_keeps_up_on_hosts_that_wait_for_a_core_too_briefly_to_widen_the_target`.
