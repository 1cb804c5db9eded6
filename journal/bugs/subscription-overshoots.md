# A subscription that had just begun held up its site's appends

**How it showed.** `a_subscriber_away_from_home_lags_and_catches_up_and_its_sites_appends_barely_notice` began to fail after unrelated changes had shifted its history: a p99 of 303 ms against 272, where it allows a tenth more.

**Cause.** Slow start sees a queue a round trip late. The window was then 100 kB on a path that holds 72, and gave that back over another round trip. Appends waited in a queue of nearly 40 ms meanwhile.

**Fix.** A subscription's window gives up 35% as soon as slow start sees a queue. Over six seeds of that case, the p99 was 277 to 303 ms before, and is 278 to 288 now. At `f0e09e4` it was 276 to 286.

**Test.** That one, unchanged.

**What failed, and a doubt.** A slower start missed the log's rate on long links, and a cut to the measured rate did nothing. The share was picked from ten values. At 0.65 and 0.7 all tests of `crates/net/feed` pass; at 0.6, and from 0.75 to 0.92, some fail,
most often `it_does_not_keep_up_the_queue_of_a_flow_that_has_ended`. So this window's behaviour on shared links is sensitive to small changes, and those tests prove less than they seem to. One of the six seeds only just meets the bound.

**Attacked**, on a small model of a link. Nothing starved, but the cut repeats whenever jitter passes for a queue during slow start. Five of 40 settings lost 14 to 31% of their throughput, as at a round trip of 250 ms
with 20 ms of jitter, and the rest at most 4%. Cutting only once won most of it back there, so that is what it does now: `a_subscription_opens_although_jitter_keeps_passing_for_a_queue`.
