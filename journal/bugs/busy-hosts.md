# On a busy host, a flood holds up appends and a new feed stays slow (open)

Both were seen only on real processes that were short of cores. Models on a virtual clock now show them. No answer is wrong, and no cure was tried.

**A flood of conditions held up another service's append for 5 s,** where the aim is 2. A lane [holds about 9,000 lookups](work-outgrew-the-window.md) however slow the stores are, and every store applies all lanes in order.
`a_flood_of_conditions_holds_up_another_writer_for_under_two_seconds_on_a_busy_host` is expected to fail. It floods the real admission of three replicas, and gives each lookup five times the 37 µs that real processes took. The wait is 5.0 s.
At the usual speed the same test passes. A cure would make that bound follow the stores' speed.

**A follower's feed fell far below the log's rate.** `a_feed_that_begins_on_crowded_hosts_keeps_up` is expected to fail. In the packet model, source and follower each run an eighth of the time, and wait 25 ms in between. Over a round trip of 200 ms
the feed then carries 7 of the log's 40 Mbit/s in its first minute. The hosts could carry it: a feed whose window had opened before they became crowded kept up, in all twelve mixes of waits and round trips that we tried.
So it is a window that opens too slowly. Whether the real processes had that same cause is not known.

**The flood was cured later,** by [a window for work that follows the stores](../admission-by-decisions.md).
