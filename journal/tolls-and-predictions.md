# A toll for the uplink, and a prediction for the proposer

**The problem.** `shared-uplink` had a p99 of about 800 ms against an aim of 450, and [tuning the estimate](hidden-queues.md#why-shared-uplink-is-slow) had not moved it.
The wire allows much less. While iad is paused, sjc needs 68 Mbit/s of its 60, but each other site has 26 to spare, and the detour to Frankfurt through London costs 3 ms.

So we stopped tuning. We printed every queue and estimate ten times a second, and read the stories of the slowest appends. All figures are the player's, one run each unless several are given.
The rivals and that trace are behind the variable `K` in `ec2d7e00`. An *excerpt* is a few seconds around one fault, so its p99 is higher than the whole run's.

## Where 838 ms went

| ms | where | why |
|--:|---|---|
| 65 | between the client and sjc | distance |
| 107 | admission | The lane's slowest link had a long wait. |
| 228 | from sjc to the first proposer, which is 68 ms away | **the first cause** |
| 212 | at the first proposer, which held the batch | **the second cause** |
| 225 | the slot | distance, and the same queues |

**The uplink starved the one link that every append needs.** Links take equal turns, so each got 7 Mbit/s of a lane of 12. Four links shed their excess by detours, and stayed at a wait of 45 ms. The first proposer's copy
always goes directly, and its queue grew to 600 ms. Each link had asked only whether a detour was quicker for itself.

Now a direct copy pays a *toll* for the wait of the whole uplink, so the cheapest detours begin first, until the rest fits. That needs no state, so the timers that declared an uplink crowded or a link thin are gone.

**The proposer waited for word.** Once it distrusted a lane, it named a batch only after a majority had said that they held it. That costs a round trip, however small the lag.
It also hit every site that returned from a fault, and those sites make up most of a drawn world's slowest 1%. Now the proposer measures each peer's lag, and delays the lane by twice that.

| each on top of those before | iad's pause, p99 in ms | syd's | p99 stretch of five excerpts of worlds |
|---|--:|--:|---|
| before | 800 | 763 | 3.77, 3.62, 5.05, 2.42, 9.98 |
| toll and prediction | 505 | 493 | 3.12, 3.12, 3.52, 2.22, 8.11 |
| instead, name every batch at once | 416 | 523 | 3.33, 2.99, 3.72, 2.13, 8.08 |

We did not play the toll alone on these. With one site's links throttled, the prediction alone left the stretch at 6.8, the toll alone made it 7.3, and both 12.2: a peer that was stuck got a round trip's credit for ever.
Hence the factor of two, which gave 5.9. A sixth excerpt, in which three sites return at once, got worse, from 13.5 to between 15 and 23. Its whole world went from 11 to 64 in one variant, which led to the second of the unmeasured changes below. Neither was played on the final code.

## Smaller causes

| change | before | after |
|---|---|---|
| A replica that is cut off queues only 10 ms of its links' rate for the lane, and not 256 KiB. Fresh appends can pass the rest. | stretch 10.1 after a cut of 5 s | 2.5, in a variant that also had a shorter lane |
| The uplink forgets growth that no traffic has tested. It had stood at 71 Mbit/s on a wire of 60. | p99 614, 450 and 625 ms in three excerpts | 463, 480, 495, with the rejected early end of claims |
| A lagger on a thin downlink keeps its subscribers. They had fetched the log a second time over that downlink, and lagged all the same. | 5,178 appends with a stretch over 2.5, subscribers 9.7 s | 4,235, and 8.7 s |
| Grants reach 95% of a downlink without a queue, not 90%. | A copy ended at second 26, 27, 26 and 26, in four seeds. | 25, 25, 25, 26 |

Three more follow from traces, and were not measured alone:

- On busy links nobody pushed a lost first proposer's last openings. One slot was then split, and stopped all sites for 450 ms. The last eight batches are now pushed.
- With four peers catching up, their links had no spare rate, so a site's backlog waited 9 s beside an idle uplink. Those links now count with the least spare rate of the others.
- An owner went on owing a batch through a helper that had fallen silent. We blamed this for a stall of 800 ms, wrongly: that run did not change.

## What lost

- **The toll on wires that are all full.** Its first version lowered their useful rate from 39.1 to 37.4 Mbit/s, which was enough to get appends refused after spikes. Now the median peer's wait is taken off ours first, and the rate is 39.1 again.
  Taking off the downlinks' queues too made a pause at 80% cost 2,608 ms, against 907.
- **Exact waits under equal turns.** A link's wait is overstated while other links are idle. The true figure gained about 30 ms in `shared-uplink`, but the test with spikes at 80% failed with it in every variant that also had the toll.
- **A floor under the lane's rate**, which only loss or a long queue could lower. A subscriber's slow start had cut an uplink from 54 to 33 Mbit/s for 2 s. But with the toll such a cut costs little: 508, 473, 458 and 521 ms without the floor, and 512, 474, 459 and 526 with it.
- **A gentler slow start for subscribers:** 467, 468 and 502 ms, against 480, 463 and 495.
- **Ending a claim on a lagger after 300 ms**, so that six backlogs do not overflow its downlink. It took the sixth excerpt from 15.6 to 10.8, but a majority of laggers then waited 6 s for a peer that crawled.
- **Promoting the appends of a cut's last 250 ms.** Beside other changes, it removed stretches over 8, and gave half again as many over 4.
- **Letting links see their own queues while the uplink is being cut** changed nothing.

## What could not be deleted

| without | what happened |
|---|---|
| the detection of noise | Three tests of copies failed. |
| the deeper second cut | An uplink of 20 Mbit/s overflowed. |
| the slow growth near a limit (2 in place of 8) | Three tests of copies kept longer queues. |
| the proposer's push of a thin lane | The other sites waited 339 ms beside it, against a bound of 310. Other rules were out too. |
| fifteen small rules at once | 409 ms against 390 on calm wires at 80%, and 2,669 against 1,245 with a cut. |

## The price

A site that returns from a cut on wires that are 80% full drains its backlog more slowly, since its peers wait a little too and so it takes fewer detours. Beside 100 flooding writers, a light one waits 575 ms and not 465.
[The whole table](full-wires-measured.md) has the final figures.
