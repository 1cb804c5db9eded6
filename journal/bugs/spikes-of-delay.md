# Spikes of delay stall a cluster whose wires are half full

**How it showed.** [The check of the promises](../independent-check-runs.md) saw nothing commit for 35 and for 30 s in `shared-wires`, both times while its relay stuttered by a third to half a second.
[A later run](../independent-check-runs.md#d4c6884) committed almost nothing for six minutes, until its load ended. Its relay shared a process with the retrying clients, so the stall may have kept the spikes going.
The player does the same when every link holds its packets for 0.4 s once a second. Seven sites, with the log at about half of each wire, answered nothing for 26 s.

These runs have three sites, each of which needs 4.4 Mbit/s each way:

| wires | spikes | what came of it |
|---|---|---|
| 10 Mbit/s | none | Every promise was kept. |
| 10 Mbit/s | each second | No answer for 10.7 s, and appends were refused. |
| 10 Mbit/s | every 0.83, 1.37 or 3 s | No answer for 4.8, 2.1 and 2.7 s. |
| 20 Mbit/s | each second | Every promise was kept. Appends waited for up to 3 s. |
| 1,000 Mbit/s | each second | Every promise was kept. Appends waited for under a second. |

**Causes.** What a spike has held arrives at once, and overflows the downlink's queue of 100 ms. The senders did not slow down, so each spike tore a hole in every lane. A request for the missing batches takes one to two
seconds there, and its answers fell into the next spike. Holes stayed for 8 s, and every step of a slot waited for the batches behind them. Also, the report that spanned the start of a spike showed almost nothing delivered, and could cut a rate of 730 kB/s to 16.

**Tests.** `a_majority_commits_through_spikes_of_delay_on_wires_that_are_half_full` passes since each batch has [one supplier](../one-supplier.md), which has the later figures. `commits_go_on_through_spikes_of_delay_on_wires_that_are_half_full` is still expected to fail.

**We took it for cured, wrongly.** That second test also passed with one supplier, and lost its mark in `2e97685a`. It failed again once [the roll call](../roll-call.md) was added, so we suspected the roll call.
Then we played its four patterns on the test's seed and the next eleven, with both builds. A seed fails if a majority of sites goes without an answer for longer than the checker allows.

| spikes | seeds of 12 that fail before the roll call | their gaps in s | seeds that fail with it | their gaps in s |
|---|--:|--:|--:|--:|
| every 1 s, for 0.3 s | 0 | | 0 | |
| every 0.83 s, for 0.3 s | 11 | 4.7 to 6.7 | 10 | 4.7 to 8.8 |
| every 1.37 s, for 0.3 s | 0 | | 0 | |
| every 1 s, for 0.02 s | 0 | | 1 | 7.3 |

The only seed that passed before the roll call was the test's own. So the pass was luck, and the mark is back, with the same patterns, seed and check.
The checker also reported single requests as breaches of progress, which this test allows, in two of the 48 runs before and in one after. The cause of the remaining gaps is not traced.
Before taking the mark off again, play the second pattern on many seeds: about one in eight passes by chance.

**A fix that was undone.** In `7f459f1`, a link that had lost such a burst sent no batches while its reports were 90 ms overdue, until it had had no spike for 10 s. A report that spanned the start of a spike was no sample.
In four patterns of 20 s, the longest gaps fell from 4 to 8 s to 1.4 to 3.3. But of 2,131 appends, 272 to 396 went unanswered, against 9 to 68: a link that holds back is idle for up to two thirds of the time, so admission refuses.

**Attacked.** A second developer played 34 new variants, once each, with and without the holding. Unless it says otherwise, a row has three sites, wires of 10 Mbit/s and 30 s of spikes.

| variant | appends | unanswered, with | without | longest gap in s, with | without |
|---|--:|--:|--:|--:|--:|
| 0.4 s every 1.1 s | 3,392 | 432 | 683 | 2.2 | 12.3 |
| the same for 90 s | 9,163 | 2,104 | 4,626 | 10.8 | 14.2 |
| the same with seven sites, 14 Mbit/s | 6,915 | 2,143 | 4,617 | 3.6 | 14.0 |
| 0.4 s every 2.3 s | 3,371 | 224 | 92 | 1.3 | 3.6 |
| 1.5 s every 4.3 s | 3,438 | 479 | 117 | 4.5 | 5.6 |
| 0.4 s every 1.1 s, 13 Mbit/s | 3,446 | 62 | 0 | 1.2 | 4.5 |
| 0.8 s every 1.9 s, 13 Mbit/s | 3,523 | 469 | 0 | 2.4 | 5.9 |
| the same, and clients that wait twice as long (answers after 20 s do not count) | 3,523 | 323 | 0 | 4.2 | 5.9 |
| 0.8 s every 1.9 s, 20 Mbit/s | 3,426 | 0 | 0 | 1.0 | 2.3 |
| three spikes, and then a round trip of 1 s for good | 2,975 | 88 | 0 | 3.2 | 2.0 |
| the same with 3 s | 3,043 | 255 | 3 | 8.1 | 5.6 |
| three spikes, and then two links cut one way | 2,175 | 30 | 0 | 1.1 | 1.3 |
| three spikes, and then 60% of one site's reports lost, 20 Mbit/s | 3,043 | 0 | 0 | 0.4 | 0.4 |

The holding cannot tell a spike from a longer path, or from a cut of the way back, so it silenced links that worked. It got appends refused in nine variants that had answered all of them, and cured one.
In all, 18 variants left appends unanswered with it, and 10 without. In its favour, it shortened most gaps, and halved the loss in the worst patterns, so that the sum over all variants was 8,665 against 12,179. But those patterns broke the promise either way.

So it is undone: the promise is that appends complete, and a pause after which they all do is the smaller harm. A limit on the time of a hold would not help the rows with 13 Mbit/s, whose spikes are short, and was not tried.
The rule about samples went too. It was on in both columns, and against `9ee8435` it helped in some variants and hurt in others.
`a_link_that_has_had_spikes_goes_on_sending_while_its_reports_are_overdue` fails with the holding.

**What else failed.** Each was judged on seven patterns, by the mean of their longest gaps, which was 7.3 s.

- Having the link resend a lost burst: 5 s. The protocol asked for the same batches, so most came twice. With those requests held back it was 3.9 to 5.8 s, with fewer refusals than holding back has, but stalls of 7 s remained.
- Larger requests, no error correction, or no cut of the rate, each without holding back: 5.1 to 9 s.
- Holding back only after 200 or 280 ms refused fewer, and left longer gaps.

On wires that are 80% full, spikes [still break Progress](../one-supplier.md#what-it-gave). No test shows that yet.

**Cured later for wires that are half full,** by [one rate](../one-rate.md) and [patience in storms](../storms.md). At 80%, `wires_that_are_four_fifths_full_keep_committing_through_spikes` is still expected to fail.

**That test passes too** since [the queue that a spike leaves](../hidden-queues.md) is seen, and [old calls are promoted](../promoted-calls.md).
