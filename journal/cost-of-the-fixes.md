# What the fixes after 4bda1e4 cost together

Each `bug-*.md` says what its own fix costs in availability and formats. This entry has the timings. Old and new builds ran alternately, on a
machine with 32 cores that ran nothing else.

| | before | after |
|---|---|---|
| `weather`, p99 in ms | 323, 322, 321 at `4bda1e4` | 320, 323, 323 at `ed5c479` |
| `weather`, processor seconds, with the lab's own | 2,205, 2,083, 2,031 | 2,083, 2,270, 2,150 |
| `weather` again, p99 in ms | 323, 323, 321 at `4bda1e4` | 323, 320, 321 at `9ee8435` |
| The same, processor seconds | 1,909, 1,875, 1,871 | 1,959, 1,919, 1,962 |
| `weather` once more, p99 in ms | 324, 320, 320 at `4bda1e4` | 323, 321, 324 at `62e82c2` |
| The same, processor seconds | 2,009, 1,844, 1,839 | 2,043, 2,022, 1,970 |
| `steady`, `pause`, `three-down` and `weather`, the worst p99 of three runs in ms | 273, 284, 421, 321 at `4bda1e4` | 273, 285, 424, 321 at `f468917` |
| The same four together, processor seconds | 5,006, 4,996, 4,939 | 5,366, 5,341, 5,266 |
| 15 s of `tenfold`, p99 in ms | 13,870, 1,165, 368 at `4bda1e4` | 499, 998, 317 at `fb9d546` |
| [The WAL's second sync](bugs/l3-damage-passed-for-a-torn-tail.md) alone: p50 of one append in ms | 2.14 to 2.61, median 2.55, at `a98f8eb` | 2.52 to 3.05, median 2.57, at `5ab3b76` |
| The same: appends a second from one writer | 75,755 to 82,211 | 74,795 to 82,291 |

`weather`'s waits have not moved, though its median processor time was 4.5% higher at `9ee8435` and 10% at `62e82c2`, and every run of it kept every promise. `tenfold` followed the host's noise in both builds, and its first old run broke Progress. So it
shows only that the new QUIC driver still carries 50,000 appends a second.

The last two rows are five runs each of three replicas on loopback, with ext4 on a virtual disk whose sync is fast. There the second sync is within the noise, or at most
half a millisecond. On a disk whose sync takes 5 ms, expect it to add 5 ms; no such disk was measured.

`weather` does not reach the faults that most later fixes concern. Their own entries have figures from the simulator and from models. The largest costs are those of [the drift](bugs/drifting-delay.md),
[deep jitter](bugs/m5-deep-jitter.md), [long copies](bugs/m3-copying-voter.md) and [forged slots](bugs/m16-members-and-slow-sources.md). Together they have also made [tight uplinks collapse sooner](bugs/uplinks-stay-overloaded.md).

## The fixes after 0.2.0

This compares `e449c11d`, which is release 0.2.0, with `a62ebd6a`. So it measures all the fixes up to there together, and none alone. Among them are [the anchor's
sync](bugs/106-anchor-was-not-synced.md) and [the keys in each command](bugs/301-revoked-key-read-through-a-follower.md).

The two builds ran alternately, three times each, on an idle machine with 32 cores. They had the profile `sim`. Three replicas ran with TLS on loopback, with their data and
anchors on one disk, and curl put values of 256 bytes.

| | `e449c11d` | `a62ebd6a` |
|---|---|---|
| 3,000 puts, one at a time: p50 in ms | 1.82, 1.64, 1.70 | 2.17, 1.86, 2.00 |
| The same: p99 in ms | 2.70, 2.29, 2.34 | 3.08, 2.60, 2.82 |
| 30,000 puts, 100 at once: puts a second | 10,313, 11,697, 10,399 | 11,864, 10,526, 11,972 |

A lone put takes about 0.3 ms longer. The ranges of the throughput overlap, and curl may be its limit. `weather` was not measured.

The same runs with `7068fe08`, whose port [drives HTTP/2 itself](bugs/402-one-unread-stream-freezes-its-connection.md), and whose replicas [probe their disks](bugs/412-hung-disks.md):

| | `e449c11d` | `7068fe08` |
|---|---|---|
| One at a time: p50 in ms | 1.66, 1.68, 1.67 | 1.98, 1.70, 1.79 |
| The same: p99 in ms | 2.37, 2.52, 2.43 | 2.75, 2.49, 2.55 |
| 100 at once: puts a second | 12,477, 10,752, 11,614 | 10,906, 10,756, 11,434 |

The player's `weather`, for 40 s with seeds 1 to 3, has a p50 of 242 ms and a p99 of 289 at both `f339e5a5` and `d41f27fe`. The fixes of 502, 510, 514 and 601 to 605 lie between those.
The later ones, of 503, 505 and 506 among them, were not measured.

The same runs with `42216f9d`, on a machine whose host was so busy that both builds were five times slower:

| | `e449c11d` | `42216f9d` |
|---|---|---|
| One at a time: p50 in ms | 9.04, 8.70, 7.25 | 10.30, 10.39, 8.95 |
| The same: p99 in ms | 20.2, 20.3, 18.7 | 24.8, 25.1, 19.7 |
| 100 at once: puts a second | 3,060, 2,776, 3,085 | 2,607, 2,769, 2,825 |

That is 18% more for a lone put, as with `a62ebd6a`. It cannot tell what the check for [revoked peers](bugs/320-a-lagging-replica-fed-a-revoked-peer.md) adds.

With `bdf540a6`, and without TLS:

| | `e449c11d` | `bdf540a6` |
|---|---|---|
| One at a time: p50 in ms | 2.36, 1.81, 1.86 | 2.21, 1.82, 1.90 |
| The same: p99 in ms | 3.47, 2.87, 2.92 | 3.19, 2.59, 2.72 |

That shows no difference. The same runs were to measure a follower and the player's `weather`, but our script lacked a flag for the first and ran out of time in the second.
