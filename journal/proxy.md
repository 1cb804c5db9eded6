# A proxy for clients that cannot fail over

**The problem.** A tester (a model) gave jetcd seven endpoints and paused one replica. Seven puts timed out at 2 s each. Through a
follower none did, but a follower needs a disk, and takes the whole log or a list of prefixes that is fixed at its start.

## Options

None of the losers was built: each failed on paper.

| design | verdict |
|---|---|
| A new server on the Rust client | It would repeat the three APIs, the checks of rights and revocations, the windows and the guards against clones. |
| A follower whose store is in memory | It holds every key of its prefixes, so it is not small. |
| **A follower whose mirror has only `.rights/`** | Chosen. Rights, revocations, epochs, revisions and forwarding are the follower's own code. Only the origin of reads and of watches' pages differs. |

For watches:

| design | verdict |
|---|---|
| One subscription for each watched prefix | One stream of etcd's watches must advance as a whole, so it would wait for its quietest prefix, which reports once a second. A thousand lock waiters would hold a thousand subscriptions. Each would also have to wait for the rights to catch up. |
| **The watched prefixes join the mirror's own feed** | Chosen. Rights and entries come in one order, and the existing tail fans them out. A new prefix reopens the feed at its position. |

What the feed carries is only advice. A watch takes a page from the tail only if the feed has carried all its prefixes since the watch's
position, and otherwise opens a subscription of its own. So a refused, widened or forgotten prefix costs time, and never an event.

For reads, the source could judge the caller, if each call named it. That needs a new field and a negotiation with 0.3.0. We kept the
follower's rule instead: show nothing from beyond the mirror's position. It costs up to 20 ms on a busy log, which is the spacing of the feed.

## Measured

- **Failover.** jetcd through a proxy, with a replica paused, had no failed put. That is the suite `Jetcd` of `cargo xtask etcd`.
- **`weather` with `--stock-client`** ran once, at a tenth of its load. All 59,612 appends were answered, and every promise was kept. Its p99 was 1,295 ms, but it had three cores of a host whose load was over 220, and the median was 624 where the paths
  need about 220. So **the target of 350 ms is not shown**, and the time that the proxy adds to a call is not known.

## Idle memory

The target was a resident set of 30 MiB. In the `sim` build it was 49: 21.5 of its own, and 27.7 of the program's file, which all processes share.

Its own part was mostly pages that the allocator had freed and kept. Page faults showed no large allocation, only small ones on ever new pages. Fewer threads did not help: 13.5 MiB on one core, against 14.3.

| its own MiB | idle from the start, after 30 to 50 s | 15 s after a load | processor for 30,000 calls of 1 kB | for 1,600 of 200 kB |
|---|--:|--:|--:|--:|
| As it was | 14 to 17 | | | |
| The allocator collects every 5 s (`0aecd14d`) | 10 to 11 | 19 | 5.3 s | 1.9 s |
| **It returns each page at once** | 5.3 | 8.5 | 4.8 s | 2.8 s |

The last two rows are one run of two proxies side by side, on an overloaded host. Large values are rare beside an application, so the last was chosen, and it needs no timer.

The rest is the program's file, and so depends on the build. These are one run each of `ac593acf`, with three sources and no TLS. The use was 50 puts and gets of `etcdctl`, a watch and the metrics.

| resident MiB | idle for 30 s | of that the file | 15 s after use |
|---|--:|--:|--:|
| `sim` | 34.0 | 28.6 | 35.4 |
| `--release` | 30.1 | 24.8 | 31.8 |
| **As packaged: static, and optimised by a profile** | **26.2** | 20.6 | 28.9 |

So **the packaged binary meets the target**, and a plain release build just misses it. Most of the file's part is not in use: in 10 idle seconds the packaged proxy touched 5.5 MiB in all.
Dropping the other pages from the mapping would lower the figure and save nothing.
