# Spikes of delay stall a cluster whose wires are half full (open)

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

**Cause, in part.** What a spike has held arrives at once, and overflows the downlink's queue of 100 ms. The senders went on offering up to three times what the log needs, and lost about a third of it.
The gauge ignores what is lost when a long delay ends, rightly if that happens once. Why the packets that do arrive complete no slot for so long is not traced.

**Test.** `a_majority_commits_through_spikes_of_delay_on_wires_that_are_half_full` is expected to fail. No cure has been tried.
