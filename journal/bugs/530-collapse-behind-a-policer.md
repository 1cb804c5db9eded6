# 530: Appends wait for seconds behind a policer

**Open.** Partly fixed. **Found by** a tester (a model), on real processes behind a rate limit on UDP.

**How it showed.** Each site could send 14.7 Mbit/s, and its values needed 7.5. A site's sending rose from 19 to 41 Mbit/s, goodput fell to 42%, and the p99 was 13 s. A limit of 1,500 packets
a second left appends unanswered. In the player, `policed-bytes` has a p99 of 4.2 s, and `policed-packets` of about 14 s. Nothing was lost or repeated.

**Cause.** Statuses and error correction more than double a lightly loaded site's traffic, which overflows the policer. It drops without a queue, so the links take that for random loss. They answer with
up to two repairs for each packet and five copies of each resent one (`link/sender.rs`), which causes more loss. The uplink's estimate never sees the loss: it is blamed only while the site sends
at over half of the rate that the probe measured (`is_to_blame` in `site/uplink.rs`).

**Fix.** When the share that arrives on most links falls as the site's rate rises, the uplink is cut to what gets through, and the links send in turns and in full packets.
[The journal](../policers.md) has the figures.

**Tests.** `appends_hardly_wait_behind_a_policer_of_bytes` and `appends_hardly_wait_behind_a_policer_of_packets`. Without the fix, over nine tenths of their appends wait for over a second.

**Still open.** Appends wait 1 to 5 s in a policer's first seconds. `appends_hardly_wait_when_a_policer_sets_in` is expected to fail, with 3.5 s.

## What a user still meets in 0.4.0

- **When a policer sets in** (530), which drops UDP over a rate and queues nothing, appends wait 1 to 5 s until the site
  has [found that rate](../../docs/architecture.md#flow-control). The wait is longest if the limit is on packets, or the load is light.
  Unless it is on all of a site's links, a policer still passes for random loss.

**In release 0.5.0** `appends_hardly_wait_behind_a_policer_of_packets` fails too: 1.2% of the appends still wait over a second after three seconds, against a limit of 1%. It passed in 0.4.0. No rule of flow control has changed, but each batch has 8 more bytes and calls over UDP have a new header, so the run has another history. That is not traced. The test keeps its limit, load and seed, and is expected to fail.
