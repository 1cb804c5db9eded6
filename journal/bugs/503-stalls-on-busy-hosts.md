# Appends stall on hosts that are short of processors (open)

**Found by** the independent check, and by [our runs at 50,000 appends a second](../fifty-thousand.md#it-collapses-when-the-host-is-short).

**How it showed.** In `peak`, with seed 60412, the p99 during a catch-up was 62 s at 5,000 appends a second. The check's own relay was 361 ms late. `shared-wires` once never recovered. At 50,000 a second most appends were refused while the load lasted.
On quiet cores, an independent tester (a model) measured 0.6 s at 5,000 a second, with three replicas catching up and a fourth killed.

**Cause.** Not traced. We suspect that the links take the host's delay for a queue. No fix was tried.

**No test shows it.** The player does not model processors, and a test that starves real processes would pass or fail by the machine's other load. We played delays in place of a late host: seven sites at 1,000 appends of 1 KiB a second,
one replica down for 6 s, and a round trip of 700 ms for 0.3 s of every second.

| each site's wires | result |
|---|---|
| 15 Mbit/s | Every promise was kept, and the longest wait was 5.4 s. |
| 11 Mbit/s | Appends waited 17 s, and some were refused. |

The second resembles [505](505-thin-links-and-spikes.md), where spikes on nearly full wires do that with no catch-up. So we do not count it as showing this bug.
