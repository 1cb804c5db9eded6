# Appends and stale reads wait on links that turn thin, and under spikes on full wires (partly fixed)

**Open.** Partly fixed. **Found by** our own runs of [`thin-link`](../full-wires-measured.md#what-is-still-broken) and of [storms](../storms.md). Each figure below is one run of the player. The variants are in the commit "Try cures for thin links and stalled hosts behind switches".

## Stale reads (fixed)

**How it showed.** At a site whose links turned thin, 129 of 2,091 stale reads had no answer in 20 s. Its replica falls behind, so its sessions read from other sites, over TCP.

**Causes and fixes.**

1. Answers that had piled up left in one response, of up to 1 MiB (without limit in the player). A client hears a heartbeat only with a whole response, so it hung up after 4 s and asked for everything again. A response now gathers 16 KiB.
2. The site's subscriber took the full queue for a longer path, as in [506](506-reads-behind-laggers.md).
3. So did the replicas' links. A burst of TCP raised the delay by 70 ms at once, which was left out as a leap. The drops then passed for random loss of up to 38%, and the link sent through them. A short leap that comes with loss now counts as a queue.

| fixes | unanswered | longest wait, s |
|---|--:|--:|
| none | 129 | |
| 1 | 13 | |
| 1, and the subscriber gives way at any loss over 5% (rejected) | 109 | |
| 1 and 2 | 0 | 19.9 |
| **all three** | **0** | **6.1** |

**What it costs.** Many large answers take more messages. We did not measure that. One answer that itself takes over 4 s to arrive should still make a client hang up, by our reading.

**Tests.** `stale_reads_are_answered_when_the_links_of_their_site_turn_thin` and `answers_that_have_piled_up_leave_in_small_responses`.

## Appends on thin links (open)

`appends_hardly_wait_when_the_links_of_their_site_turn_thin` is expected to fail: appends wait 11 s, against a limit of 5. After statuses and framing, the six links carry about 200 kB/s of a lane of 175, so any waste is paid back slowly. We traced these steps:

1. The reports are lost too, and the first that arrives is discarded as an outage's. The link then resends 300 kB at its old rate.
2. The first cut includes what the wire carried before, so it is too high. The loss that remains passes for random.
3. Each link resends the same batches, and each peer asks the owner for the same ones.
4. Admission sizes its queue by one link's rate, and what it has refused gets only a fifth of the lane.
5. After 4 s the clients go to other sites, and their calls take half of the links.

| built | median, s | longest, s |
|---|--:|--:|
| nothing | 4.8 | 11.0 |
| a first cut by the lossy report alone | 5.1 | unanswered |
| and batches taken back from the links, and routed afresh | 2.4 | 11.7 |
| and the first report used, a further cut while loss lasts beside a queue, and no answer to requests for what is on a detour | 2.0 | 11.3 |
| and a queue for all links' rates | 2.0 | 7.3 |
| and twice that queue, and half of the lane for the backlog | 1.2 | 4.3 |
| the same, on later code with the three fixes above | 2.5 | 10.1 |

So eight more rules halved the median, and met the limit only by chance. We kept none. While the backlog lasts about as long as the clients' patience, step 5 decides the result.

## Spikes (open)

`appends_keep_flowing_through_spikes_of_delay_on_wires_that_are_nearly_full` is expected to fail. Nothing reaches a downlink for 0.4 s of each second, and its queue holds 0.1 s. So it carries at most 7 of its 10 Mbit/s, while the values alone need 7.9. It carried 6.6, of which 6.0 was first copies.
That is an overload, and no flow control can remove it. It does not prove that some append must wait 10 s: in strict order of arrival, the longest wait might be just under that. Giving the backlog all of the lane that it wants left 403 appends over 10 s, against 433.

## What a user still meets in 0.4.0

- **If all of a site's links turn thin** (505), its appends wait about 10 s. The other sites go on.
  `appends_hardly_wait_when_the_links_of_their_site_turn_thin`
- **Spikes of delay each second, on wires that are half full,** make appends wait for seconds. In about one simulated run of
  30, a majority answered nothing for over 4 s.
- **Spikes of delay on wires that are 80% full** (505) make appends wait over 10 s, and some are refused. A downlink
  idles during a spike, so it then carries less than the load.
  `appends_keep_flowing_through_spikes_of_delay_on_wires_that_are_nearly_full`
