# The speed of 0.5.0

We set ten targets for the work on speed. **One is met, and nine are missed.** Most of the missed ones came nearer. The outage did not, and three times the load of `weather-50k` did worse than we had recorded, though better than the old code in short runs beside it.

## The targets

"Before" is the figure from which the target was set, mostly of one or two runs. Only `weather-50k` was played with the old and the new code in turn. "After" is a single run unless it gives a range.

| | before | target | after | |
|---|---|---|---|---|
| A majority's syncs take 500 ms, at 50,000 a second | no answer for 6 to 7 s; 11 to 13% unanswered | no gap over 2 s; all answered | a gap of 2.4 s; 2.8% unanswered. **The promise of progress is still broken.** | missed |
| `weather-50k` for 60 s, at twice and three times its load | p99 487 ms; 6.7 s, with refusals | 350; 450, all answered | 394 ms; **36% unanswered, and a p50 of 11.6 s** | missed |
| Three replicas go down and return, at 50,000 a second | waits of 5 and 8.5 s | no second's p99 over 1 s | the worst quarter of a second has a p99 of 1.14 s; the longest wait is 1.2 s | missed, or at least not shown |
| 45 s without a majority at that rate | on 16 cores, waits of 9 s, and normal after 8 s | normal after 2 s; none refused on 12 cores | waits of 4.4 s, and normal after 10 s; none refused on 12 cores once the majority was back | missed, but for the refusals |
| A replica is wiped at the highest rate | it returns only when the load ends | current within a minute, at two thirds of the load | current after 24 s, at 90% | **met** |
| The highest rate of 1 KB | 169,000 a second | 250,000 | 162,000 and 198,000; 234,000 with a wider window | missed |
| The same with 100 bytes, [on separate machines](rate-on-separate-machines.md#the-answers) | 245,000; under the same load as after, 291,000 to 306,000 | 500,000 | 361,000 to 392,000 | missed |
| A replica's cores in `weather-50k` | 1.37 to 1.54 | 1.0 | 1.22 to 1.29 | missed |
| The lab's clients in that run, in µs an append | 94 to 98 | 40 | 72 to 75 | missed |
| A lone caller's put in one room, over etcd's | 0.7 to 0.8 | 1 | [0.65 to 0.73](a-splice-below-http2.md), on a shared machine | missed |

Three things had to hold, and did:

| | before | after |
|---|---|---|
| `weather-50k` gets no slower: p99 in ms | 328 to 333 | 327 to 333 |
| Nor does `weather` | 311 to 321 | 314 |
| A replica's memory stays under 1 GiB | 844 to 890 MiB in `weather-50k` | 783 to 808 MiB there. The most in any run was 1,019, at three times the load. |

## The method

A quiet virtual machine with 32 cores (AMD EPYC) ran the lab and all seven replicas, with the data in memory. The builds are `--release`, as `cargo install` makes them, and each ran under the lab of its own commit:

    ulimit -n $(ulimit -Hn)
    target/release/quorumline-lab run scenarios/weather-50k.toml --binary $PWD/target/release/quorumline --disks /dev/shm

"Waited" is the core-seconds for which the machine waited for its host, over a run and its checking. No run is left out.
The highest rates are of the `sim` profile, and [have their own entry](where-the-time-goes-at-the-limit.md#after-the-work-on-speed), which also says what now stands in the way.

## `weather-50k`, old and new in turn

The old code is `8bd321c7`, and the new `52855c54`. Every append was answered, and every promise kept. Times are in ms.

| run | p50 | p99 | p99.9 | longest | the worst site's p99 | longest gap | a replica's cores | its MiB | the clients' µs | `sjc` is current after, in s | waited |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| old | 235.0 | 332.8 | 393 | 508 | 380 | 74 | 1.54 | 890 | 97.7 | 7.2 | 43.6 |
| new | 232.8 | 326.6 | 391 | 520 | 379 | 79 | 1.22 | 808 | 71.5 | 7.2 | 2.0 |
| old | 234.3 | 327.5 | 396 | 513 | 379 | 41 | 1.40 | 864 | 95.3 | 6.0 | 3.0 |
| new | 232.7 | 332.7 | **449** | 609 | 380 | **206** | 1.26 | 783 | 73.9 | 7.3 | 3.9 |
| old | 233.9 | 332.7 | 396 | 777 | 380 | 71 | 1.37 | 844 | 94.1 | 6.0 | 4.5 |
| new | 234.3 | 330.1 | 395 | 540 | 379 | 58 | 1.29 | 797 | 74.9 | **11.2** | 4.3 |

The worst site was always `lhr`. The first old run was short of processor time, so the gain in cores is that of the medians, a tenth.
`sjc` came back from its power loss no sooner than before, and once much later, when it copied 1.8 GB instead of 1.1.

| median µs an append | all | `core` | `door` | `apply` | `wal` | `maintain` | `service` | `checkpoint` | `streams` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| old | 27.9 | 8.1 | 6.3 | 4.5 | 2.1 | 2.0 | 1.9 | 1.6 | 1.0 |
| new | 25.2 | 7.8 | 6.3 | 3.4 | 1.6 | 1.7 | 1.8 | 1.2 | 1.0 |

## Faults and higher loads

These are single runs of `5bdb75ad`. The first five use `saturated`'s network and values. Those at 50,000 a second have 100 writers, and all five but *three down* retain 1 GB of log.

| run | what happens | p50; p99; longest, in ms | unanswered | promises | MiB | waited |
|---|---|--:|--:|---|--:|--:|
| Slow disks | At 50,000 a second for 80 s, the syncs of `iad`, `sjc`, `lhr` and `fra` take 500 ms from second 15 to 40. | 247; never; never | 113,864 of 3,999,634 | **progress broken** | 930 | 14.5, with `weather` |
| Three down | At that rate for 100 s, `iad`, `sjc` and `lhr` are down from second 15 to 40. | 245; 468; 1,202 | 0 | kept | 643 | 3.3 |
| Outage, 16 cores | At that rate for 110 s, those three and `fra` are paused from second 15 to 60. | 175; 832; 4,389 | 0 with a majority | kept | 793 | 0.5 |
| Outage, 12 cores | The same. | 206; 1,504; 4,822 | 0 with a majority | kept | 813 | 0.5 |
| Wipe | Under `saturated`'s callers for 70 s, `fra` is wiped at second 20 and restarts at 23. `syd` is paused from 20 to 35. | 260; 488; 1,898 | 0 | kept | 807 | 15.9 |
| `weather` | In full. | 222; 314; 479 | 0 | kept | 374 | |
| `weather-50k` | `--duration 60 --load 2` | 264; 394; 752 | 0 | kept | 744 | 35.3, with the next |
| `weather-50k` | `--duration 60 --load 3` | 11,577; never; never | 3,199,951 of 8,997,836 | kept, since overload excuses them | 1,019 | |

- **Slow disks.** The longest gap was 2.43 s. 113,018 of the unanswered were refused, and the first breach was a refusal of an append that was due at second 16.8. No other promise was broken.
- **Three down.** The report has a p99 for each quarter of a second, and the worst of four is an upper bound on their second's. It was 1,135 ms in second 40, 1,086 in 41 and 913 in 15. The three were current after 4.5, 6.2 and 10.6 s.
- **Outage.** The lab times appends again from 5 s after the pause, so the waits leave out those due sooner. All of those were answered. On 16 cores, the last quarter of a second with a p99 over 500 ms ended 10.25 s after the pause.
  On 12 cores the last over 1 s ended then too, and the last over 500 ms after 20 s, while the lab itself was 1.05 s late at p99.
  Of the 2.55 million appends without a majority, 1.76 and 1.77 million got no answer. The report does not say how many of those were refused.
- **Wipe.** `fra` was current 24.1 s after its restart, and `syd` 42.4 s after its pause. The rate was 198,000 a second before, 179,000 until `fra` was current, and 148,000 in the worst two seconds.
- **Three times the load.** 2,468,502 of the unanswered were refused, and some appends of every second went unanswered, from the first on. The lab itself was 6.8 s late at p99, and a replica took 2.2 cores.
  So the run does not show whether the lab's clients or the replicas gave way first.

### Three times the load, old and new in turn

That run was worse than the old code's record, so we played both, for 14 s each and with the `sim` profile. **The old code collapses too, and does worse.** Every promise was kept, since overload excuses the unanswered.

| build | answered a second | unanswered | p50, ms | a replica's cores; MiB | the lab's lateness at p99, ms | its clients are busy | waited |
|---|--:|--:|--:|--:|--:|--:|--:|
| `8bd321c7` | 129,000 | 293,647 | 10,020 | 2.18; 900 | 4,376 | 96% | 22.2 |
| `ec1f7d1b` | 141,000 | 129,005 | 2,083 | 2.15; 902 | 110 | 92% | 19.3 |
| `8bd321c7` | 134,000 | 224,998 | 3,147 | 2.13; 702 | 2,223 | 97% | 11.1 |
| `ec1f7d1b` | 138,000 | 169,984 | 2,635 | 2.16; 901 | 328 | 93% | 11.4 |
| `8bd321c7` | 134,000 | 221,283 | 2,796 | 2.17; 887 | 2,617 | 98% | 8.2 |
| `ec1f7d1b` | 141,000 | 121,550 | 2,008 | 2.19; 908 | 99 | 92% | 3.3 |

The lab's clients are full in all six, so the gain may be theirs. These runs are too short to compare the deeper collapse of the long one.
