# Spikes of delay stalled a cluster whose wires are half full, and still get appends refused (open)

**How it showed.** [The check of the promises](../audit/promises/RESULTS.md) saw nothing commit for 35 and for 30 s in `shared-wires`, both times while its relay stuttered by a third to half a second.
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

**Fix.** A link that has lost such a burst sends no batches while its reports are overdue (`link/spikes.rs`), so the next burst does not grow with the spike. A report that spans the start of a spike is not a sample.

**Tests.** `commits_go_on_through_spikes_of_delay_on_wires_that_are_half_full` plays four patterns, and failed before. `no_append_is_refused_through_spikes_of_delay_on_wires_that_are_half_full` is the first test under a new name, and is still expected to fail.

**Cost, and what is left.** The stall has become an overload. A link that holds back is idle for up to two thirds of these patterns, so the wires carry less than the log. Admission now sees that and refuses, where it used to fill the lanes
until the spikes ended. These are single runs of 20 s, with 2,131 appends:

| spikes of 0.4 s | longest gap before | after | unanswered before | after |
|---|--:|--:|--:|--:|
| each second | 6.5 s | 1.7 s | 19 | 336 |
| every 0.83 s | 8.4 s | 1.4 s | 68 | 396 |
| every 1.37 s | 4.1 s | 3.3 s | 9 | 272 |
| each second, as a plain hold | 5.8 s | 1.6 s | 55 | 361 |

The first spike or two still overflow, since a link holds back only once it has been hurt. With a round trip of 3 s for nine tenths of the time, gaps stay at 10 s or more. Nothing was tried on real processes.

**What failed.** Each was judged on seven patterns, by the mean of their longest gaps, which was 7.3 s.

- Having the link resend a lost burst: 5 s. The protocol asked for the same batches, so most came twice. With those requests held back it was 3.9 to 5.8 s, with fewer refusals than the fix has, but stalls of 7 s remained.
- Larger requests, no error correction, or no cut of the rate, each without holding back: 5.1 to 9 s.
- Holding back only after 200 or 280 ms refused fewer, and left longer gaps.
