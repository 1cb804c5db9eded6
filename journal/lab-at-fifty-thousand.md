# The lab at 50,000 appends a second

**The problem.** On `weather-50k` the lab took as many cores as the seven replicas, and three minutes to reach a verdict. On a new virtual machine with 32 cores it took 14.2 cores, fell 5.4 s behind, and left 3.8 million of 6 million
appends unanswered. That run measured the lab. The aim was 8 cores and a minute, with the same client library and the same checks.

All runs are of `sim` builds on that kind of machine, with nothing else running. Each figure is one run. "Withheld" is the core-seconds of steal time from second 0 to the end.

## The result

| all of `weather-50k` | the lab's cores | its lateness at p99 | unanswered | p99, ms | read-back + check | withheld |
|---|--:|--:|--:|--:|--:|--:|
| Before, unpinned, on memory that had never been touched | 14.2 | 5,417 ms | 3,849,615 | ∞ | about 90 + 105 s | 440 |
| Clients on their own threads, no FUSE for a slow disk, on 8 cores | 7.4 | 10,069 ms | 59,537 | 19,953 | | 112 |
| Also few threads for links and relays | 7.5 | 20 ms | 0 | 1,035 | 56 + 15 s | 82 |
| Also a read-back in parts; the replicas are 0.3.0's | 7.0 | 10 ms | 0 | 1,840 | 40 + 12 s | 109 |

So the lab fits 8 cores, and has its verdict 52 s after the load ends. **The p99 is still far from the target of 335 ms**, and was 446 ms even in the first 16 s on a quiet host.

The first row flatters the change, since a collapse makes more work and that host was the noisiest. The first 16 s, which have no FUSE in either lab, are the fairer comparison:

| first 16 s, µs an append | cores | clients | relays and their timers | links | p99, ms | withheld |
|---|--:|--:|--:|--:|--:|--:|
| Before, unpinned | 9.5 | 136, with the relays | 12 | 40 | 509 | 10 |
| Clients on their own threads, kernel timers, naps; unpinned | 7.5 | 105 | 13 | 30 | 415 | 4 |
| The same on 8 cores | 6.8 | 96 | 11 | 28 | 459 | 15 |
| … without naps | 7.1 | 94 | 11 | 35 | 462 | 16 |
| … with the allocator returning memory again | 6.9 | 98 | 11 | 28 | 403 | 3 |
| Also few threads for links and relays, on 8 cores, on another machine | 7.2 | 109 | 9 | 23 | 446 | 1 |

## Each change

| change | its own gain |
|---|---|
| Each client stays on one thread, which also paces its requests. Timers are `timerfd`s, not a thread of ours. | 148 to 118 µs for clients, relays and timers. The two were not measured apart. |
| Naps: a busy thread wakes at most every 0.45 ms | 7 µs in the links, and **nothing in the clients** |
| Three threads for the links, not seven, and three for the relays | 5 µs in the links. The relays fell from 30 to 17 µs over the whole run, partly because it no longer collapsed. |
| A slow disk needs only the seccomp gate | Six of seven disks leave FUSE. The FUSE threads fell from 0.84 cores, while the cluster carried a third of the load, to 0.21. The gate costs 0.16. |
| The allocator keeps freed memory | **Nothing in a calm run.** In the collapsed run, TLB shootdowns and a spin lock were 30% of the clients' time. We kept it for such runs, and have not shown that it helps them. |
| An append's future has 5.8 KB, not 10.9 | Lost in noise |
| The checker: an array by position, the retained bytes counted once, and parsing, sorting and promises in parallel | About 105 s to 15 s, on 8 cores |
| Each replica's log is read back in three parts, beside its keys | 56 s to 40 s, with other replicas on another machine |

## What did not work

- **Longer naps.** We had guessed that the clients' time went into wake-ups. On three sites, naps of 0, 0.5, 1 and 2 ms gave 87, 81, 86 and 71 µs. The last is not worth 2 ms of error.
- **Huge pages**, through mimalloc's `allow_thp`: 81 and 89 µs without, 83 and 83 with. We did not confirm that the kernel granted any.
- **A binary history** was planned, and is not needed. Writing JSON costs 0.9 µs an append, and parsing it in parallel a few seconds.
- **`perf report --comm X --sort sym`** misled us for one run. It merges a symbol's samples across threads before it filters. Sort by `comm,sym`.

## What is left, for the data path

- **The client library is 70% of the lab.** Its profile is flat: a quarter in the kernel, a twelfth in `memmove`, and no function of ours above 1.5%. Each append is one `writev`, 0.7 `recvfrom`s and two passes through five tasks.
  The same library takes **18 µs** an append when 28 callers batch. So the cost is about 55 µs for each message, and a cheaper path for messages is the only large gain left.
- **The router walks all its open calls** when calls are in trouble. In the collapsed run, `Call::next`, `Router::advance` and their iterators were a fifth of the clients' time. That feeds an overload.
- **Eight cores are 87 to 93% full**, so the lab is up to 40 ms late in the worst seconds. Give it 10, or leave it unpinned, when a p99 is to be quoted.
- **A replica takes 2.2 to 2.4 cores here, and `service` is the largest part**, at 16 of 45 µs. Under `saturated` it takes 21 µs, of which `service` has 1.9, and the cluster carries 138,000 appends a second.
- The slowest seconds of the third run were 90 to 115, during the slow disk and after the logs had begun to be trimmed. The lab was at its latest then too, so we cannot say which came first.
- A new virtual machine's memory is slow when it is first touched. We filled and freed 48 GB before every run but the first, and did not measure that step alone.

## The fixes of 0.4.0 against 0.3.0

`f901489a` and `62f034f6` in turn, on 32 cores that ran nothing else, with the `sim` profile and the data in memory. Both used the later commit's lab and Rust client. Each turn played the first 32 s of `weather`, and then of `weather-50k`.
Every append was answered, and every promise kept.

| release | `weather`, p99 ms | `weather-50k`, p99 | its p99.9 | a replica's cores there | core-seconds that the host withheld in that turn |
|---|--:|--:|--:|--:|--:|
| 0.3.0 | 294 | 1,615 | 3,509 | 2.27 | 70 |
| 0.4.0 | 298 | 867 | 1,583 | 2.06 | 188 |
| 0.3.0 | 294 | 430 | 732 | 2.20 | 13 |
| 0.4.0 | 294 | 537 | 705 | 2.22 | 2 |
| 0.3.0 | 294 | 401 | 719 | 2.20 | 3 |
| 0.4.0 | 294 | 429 | 1,039 | 2.23 | 38 |

`weather` is unchanged. At 50,000 a second three runs settle nothing, and the 537 came on the quietest host, so a regression is not excluded.
