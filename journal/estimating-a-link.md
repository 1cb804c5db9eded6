# Estimating a link

**The problem.** The old throttle acted on loss, so it learned a link's rate only by overflowing it, and a deep queue had by then delayed votes by seconds. An estimate from
delay must pass three tests: random loss is not congestion, a longer path is not a queue, and a TCP flow that keeps a queue full must not starve us.

The controllers for real-time media (SCReAM, and Google's) have the same aims, and we took the idea of least one-way delay from them. But they assume a source that
can send less. Ours cannot: what is not sent waits, so the rate must be right at once, and a link that is idle must be known before it is needed.

## The options

All four are in commit `352fd66`, chosen by the variable `RIVAL`. They differ only in the rule, so the rivals were not tuned on their own.

| | |
|---|---|
| `loss` | Heeds only loss, as before. |
| `target` | Cuts whenever the queue is above a fixed target, as LEDBAT does. |
| `unprobed` | Pays once, but starts from an optimistic rate and waits for the first overload. |
| **kept** | Measures a new link with a train of padding. Then it *pays once*: after a cut the new delay counts as normal, so a queue that is not ours is not paid for again. |

In the simulator, one run each; the p99 in ms.

| | `narrow` | `thin-inbound` | `thin-link` | `competing-flow` | worlds 9101 to 9106: median and worst stretch |
|---|---|---|---|---|---|
| `loss` | 1,315 | 366 | 10,538, 1,597 unanswered | 282 | 2.59, 13.07 |
| `target` | 383 | 345 | 771 | 348 | 2.49, 5.95 |
| `unprobed` | 582 | 326 | 945 | 284 | 2.24, 6.00 |
| **kept** | 500 | 316 | 812 | 285 | 2.41, 5.39 |

Delay matters: by loss alone, `thin-link` breaks the promise of progress. The other two choices matter less than we thought. A fixed target is better on `narrow` and about as good on the
rest, and we keep paying once because the target gives way to a TCP flow. The probe, which the first version could not do without, now gains only a little.

## What failed, and wrong guesses

- **"The first overload will find the rate."** In the first version, without a probe, `narrow` left 82,597 appends unanswered. All links met their limit at the same moment, which was the worst one.
- **Loss from an overflow raised the error correction**, which made the overflow worse. Loss while the link is full no longer counts towards the code's strength.
- **Growth in proportion to the rate, once each round trip**, gave a shared uplink to the nearest peer. It now goes with the square root of the rate, and by time.
- **One batch of 16 KiB is a queue of 65 ms at 2 Mbit/s.** So datagrams are paced, and not batches.
- **A busy processor looks like a thin link.** The simulator has no processors, so only the lab showed it. A replica that resumed from a pause reported old heartbeats as delayed,
  its peers cut their links to 0.3 Mbit/s, and `weather` had a p99 of 1,258 ms. Now an idle link is not cut, a cut is undone if its queue goes away before the cut can have helped, and a slow
  probe is repeated. Before those three changes, on a host that was oversubscribed, `narrow` had 1,745 ms and `tenfold` 9,126. That has not been measured again.
- **Reordering was taken for loss.** An independent check gave each packet up to 10 ms of its own jitter, and appends took up to 15 s. The receiver named every overtaken symbol as missing, the error
  correction rose to match a loss of 38%, and a link sent three times its load; six times, with 60 ms of jitter. A gap now counts only once it is older than those that late originals have filled, and the link sends a twentieth more.
- **"A train that is too quick to time means 2 Gbit/s."** On links of 1 Gbit/s a backlog then entered at twice the link's rate, in bursts too short for a report to show. It now means 1 Gbit/s,
  and the rate grows from there when it is used.
