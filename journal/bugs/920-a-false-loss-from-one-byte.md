# 920: The lab's checker took a trimmed log for a loss

**Found by** [the runs of the new data path](../data-path-measured.md). One overloaded run of `weather-50k` in three broke `NothingLost`, and its details were not kept. The bug is the checker's. We found no loss.

**The ways to that verdict.** We read each, since the run could not be repeated.

| suspect | what the lab does |
|---|---|
| A replica that has exited, lags, or cannot be read in time | It has no read-back, which breaks `Progress`. A log with a gap that awaits its backfill gives an error, and not a shorter log. |
| Trimming during the read-back | The read gets `TRIMMED`, and begins again. |
| The lab's own limits | A full queue of events ends the run. Too few files failed a replica's disk: see [921](921-the-lab-ran-out-of-files.md). |
| Appends of unknown outcome | They are traced by their digests. Those that were trimmed unseen leave holes, which can make the count below too low by some tens of KB. |
| An altered entry | That breaks `OneOrder` too, which this run did not. |
| A log that ends early or skips, or a wrong key | These would be the product's. |
| **A log that holds less than its retention** | The checker works out each entry's size for itself. **That was one byte short.** |

**Cause.** From cluster version 4 on, an entry records its request's length, which takes one byte for a lone entry. The checker did not know. A log of 2 GB has 1.9 million such entries, and exceeds its retention by anything up to a
segment of 32 MiB. So each replica had about one chance in 17 to seem short, and a run of seven up to one in three. Overload has nothing to do with it, though we looked there first.

This is [the second time](../lab-checker.md) that the count fell behind the store. The test that was to prevent it retains 1 MiB, where a segment is a quarter of the log, and so hides an error of 2%.

**How it shows.** Three replicas, no fault, 10,000 values of 4 bytes a second for 40 s, and 8 MiB to retain. Three seeds of three broke `NothingLost`, with logs that seemed 54 to 67 KB short. The same three histories keep every promise under the
corrected checker. That the lost run had this cause is an inference from the odds. Four runs of seven replicas at twice what a limit of 0.15 cores carries, with a pause, a power loss and trimming, broke only `Progress`, on a host with ten times more work than cores.
Five full runs of `weather-50k`, two of them overloaded, lost nothing either.

**Fix.** A history names the cluster versions that may have been in force, and the checker counts the length from version 4 on. It also works out the most that the log can hold, given its holes and an unknown version.
A log that is short even then breaks `NothingLost`. One that is in doubt breaks `Conclusive`, which fails the run too. The summary line now has the first breach of each broken promise.

**Tests.** The player's `the_checker_counts_a_logs_bytes_exactly_as_the_store_does` compares the two counts to the byte, so it needs no trimming and no luck. Two doctored histories in `check/tests/appends.rs` hold the borders between the three verdicts.

**What is left.** `drive` does not ask for the cluster version, so a run on real machines that trims is inconclusive about as often as it used to fail.
