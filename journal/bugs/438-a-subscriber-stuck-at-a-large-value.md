# 438: A subscriber with several addresses stuck at one large value

**Found by** an independent tester (a model), on three real replicas behind a link of 4 or 8 Mbit/s and 40 ms.

**How it showed.** A value of 1 MB had not come after 40 s, and 19 to 36 MB had crossed the link. With one address it took 1.1 MB.

**Cause.** The subscription heard nothing while the response arrived, and probed. The probe's answer waited behind the value, so the favourite changed. The subscription followed it,
and dropped what it had of the response. The same happened there.

**Fix**, in all three libraries. A subscription stays on its connection while [fragments](437-a-large-value-never-crossed-a-thin-link.md) keep coming. For nodes that send none, a light
subscription that moves twice without catching up now gets the doubling stay of a heavy one.

| one run each, at 4 Mbit/s | Go | CLI | Python |
|---|--:|--:|--:|
| staying with the replica, but free to change to QUIC | 5.3 s, 2.5 MB | 4.4 s, 2.1 MB | 7.4 s, 3.3 MB |
| **staying on the connection** | 2.4 s, 1.1 MB | 2.3 s, 1.1 MB | 2.9 s, 1.1 MB |
| nodes without fragments | 5.1 s, 2.4 MB | 4.9 s, 2.5 MB | 11.3 s, 5.3 MB; in another run 15.8 s, 7.6 MB |

With fragments it took 1.1 to 1.7 MB at 1 and 8 Mbit/s. The doubling stay alone is not enough: against nodes without fragments, Python was still stuck after 240 s
in the test below, whose relay of 1 Mbit/s buffers every abandoned copy.

**Cost.** A source that stops in the middle of a response of over 24 KiB is left after 250 ms and a round trip, or up to 2 s more if the response was slow.
A large response that has begun over TCP ends there, even if QUIC would be faster.

**Tests.** `a_large_event_crosses_a_thin_link_once` in all three libraries, `it_stays_while_fragments_come_but_not_once_they_stop_or_a_response_is_whole` and
`a_light_subscription_that_makes_each_source_silent_comes_to_rest`.

**A false warning** was left: after 5 s without a whole event, `tail -f` and `watch` said that no replica was sending the log. They now count from the latest fragment or piece, which
`Subscription::since_last_part` gives. `tail_reports_no_outage_while_a_large_value_is_arriving` failed before. A node of release 0.2.0 sends no fragments, so it still causes the warning.
