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

## A site that never found its policer

**Fixed** in release 0.5.0. `appends_hardly_wait_behind_a_policer_of_packets` had passed in 0.4.0, and then failed with 1.2% of its appends over a second, against a limit of 1%. We had guessed at 8 more bytes in each batch.
Those only gave the run another history, in which an older defect showed. A log of each site's rates showed it on two seeds of four.

**Cause.** The detector fits the share that arrives against the site's rate. To tell a policer from the end of random loss, it fired only on a sample that was faster and lossier than the mean. But the policer drops reports too.
One site had too few of them while its rate rose. Its links then cut their own rates to 1.5 Mbit/s each, so no such sample came any more. It crawled with all its overhead for 4.9 s, where the others took 0.2 to 1.2 s.
A site that was late also began too low: its cut is at least 1.7 times its lane, and the loss had already halved the lane.

**Fix.** Once most links have cut their rates by half, the rate has fallen first, so the slope alone is evidence. And the cut leaves room for the lane's recent peak.

The worst site's p99 in ms, for the appends of the policer's second, third and fourth second:

| seed | before | with the links' cuts as evidence | and with the lane's peak |
|---|---|---|---|
| 1 | 3,426, 3,376, 1,798 | 2,097, 1,156, 355 | 1,747, 755, 358 |
| 2 | 1,426, 521, 350 | 1,203, 402, 379 | 1,298, 421, 350 |
| 3 | 1,445, 621, 361 | 1,300, 522, 377 | 1,227, 406, 352 |
| 4 | 3,130, 1,581, 603 | 1,552, 807, 360 | 1,473, 780, 355 |

Every site now finds the policer within about a second. Its first second still makes appends wait for up to 1.9 s, so that part stays open.

**The cost.** Random loss of over 60% also makes links cut, for a round trip or two in every 8 s. If it ends just then, the site may take it for a policer, and save for half a minute, which adds up to 70 ms to an append. Bursts of 70% loss at all seven sites, of 0.7, 1.2 and 2 s, did not show that.

**Not tried:** repairs that do not grow with loss. The site here sends 3,600 packets a second before any loss, against a limit of 1,500, so it would still need to find the policer and send in turns.

**Tests.** The player's test, with its limit, load and seed unchanged, and `a_policer_is_found_by_a_rate_that_the_links_have_cut_and_leaves_room_for_the_lane_of_before`.
