# The figures of release 0.2.0

These stood in the manual until release 0.4.0. [The runs behind them](runs-up-to-0.2.0.md#behind-the-figures-of-020) include the worse ones.

Unless a section says otherwise, the figures come from [the lab](../testing/lab/README.md): seven replicas on five continents, 400
writers, and 5,000 appends a second of about 1 KB, beside 2,500 reads a second. Times are in milliseconds. The *floor*
is the p99 of the round trip to a majority over direct links.

    cargo run --release -p quorumline-lab -- run scenarios/weather.toml --disks /dev/shm --out runs/weather

Add `--system etcd` to play the same scenario against etcd. [The method](#method) says how far to trust the figures.

## Across regions

| scenario | floor | p99 of an append, three runs | p99 until subscribers have it, worst run | etcd 3.7.4: p99 of a put, best run |
|---|--:|--:|--:|--:|
| `steady`: healthy | 200 | 272, 273, 273 | 277 | 356 |
| `pause`: the leader or first proposer is paused for 30 s | 250 | 288, 287, 287 | 347 | 3,904 |
| `three-down`: three replicas lose power | 400 | 421, 424, 422 | 499 | 7,293 |
| `weather`: loss, a link spiking to seconds every 4 s, a pause, a crash and a slow disk | 300 | 321, 319, 323 | 362 | did not finish |
| `shared-uplink`: each site has one capped uplink, and replicas pause | 262 | 506, 820, 492 | 6,749 | not run |

Quorumline answered every append and kept every promise in these runs. etcd's runs of `weather` were stopped after twice
the scenario's length. In [earlier runs](runs-up-to-0.2.0.md#p99-wait), on a lab that spared TCP all packet
loss and back-off, etcd had 1,894 in `pause` and 2,998 in `three-down`, and left 36% unanswered in `weather`.

![The p99 latency of etcd and of Quorumline while the leading replica is paused](images/pause-0.2.0.svg)

The plot shows one run of each, and for etcd the run on the quietest host.

**With etcd's own client behaviour** ([`--stock-client`](../testing/lab/README.md#stock-clients)), which never fails over, Quorumline's
p99 through a local follower was 288 in `pause` and 567 in `weather`. etcd left 16% unanswered in `pause`. Those are
single runs.

### Latency against load

![The p99 latency of etcd and of Quorumline against the rate of writes](images/load-0.2.0.svg)

| `steady`, with `--load`: writes a second | 1,000 | 2,500 | 7,500 | 10,000 | 15,000 |
|---|--:|--:|--:|--:|--:|
| Quorumline's p99, one run of 15 s | 271 | | | | 276 |
| etcd's p99, the best of three runs of 30 s | 321 | 323 | 395 | 2% unanswered | |

Higher rates need [a machine for each replica](#on-separate-machines).

### Disks and packet loss

Each row is one run of 15 s, without other faults.

| case | how to play it | p50 | p99 |
|---|---|--:|--:|
| All replicas on one real disk | `steady`, with `--disks` on that disk | 171 | 277 |
| Every sync takes 2 ms | `steady`, with a `slow_disk` fault at every site | 178 | 284 |
| Every sync takes 10 ms | The same | 209 | 315 |
| Packet loss on every link | `lossy` | 176 | 282 |

### Against release 0.1.0

The two ran alternately, three times each.

| | 0.1.0 | 0.2.0 |
|---|--:|--:|
| `weather`: p99 of an append | 334, 326, 325 | [as above](#across-regions) |
| `weather`: p99 until subscribers have it | 18,913 to 27,413 | as above |
| `weather`: p99 of a linearizable read | 336, 327, 326 | 305, 301, 306 |
| `weather`: cores for each replica | 1.18 | 1.03 |
| `weather`: a replica's peak memory, MiB | 454 | 414 |
| `trickle`, one append a second: cores for each replica | 0.26 | 0.15 |

## In one data centre

    cargo xtask versus -duration 500ms

This runs three replicas of each system on loopback and a real disk, alternately. Each cell has the median operations a
second, as Quorumline / etcd.

| operation | callers | each system's own Go client | etcd's Go client on both |
|---|--:|--:|--:|
| Put | 1 | 717 / 748 | 656 / 675 |
| | 64 | 18,217 / 11,437 | 16,043 / 11,312 |
| | 1,000 | 71,646 / 28,841 | 62,406 / 28,970 |
| Linearizable get | 1 | 1,409 / 1,160 | 1,376 / 1,175 |
| | 1,000 | 401,102 / 77,598 | 178,869 / 78,046 |
| Stale get | 1,000 | 545,767 / 133,845 | 212,465 / 139,515 |
| List 10,000 keys | 1 | 24 / 19 | 23 / 20 |
| Deliveries of a burst to watchers, millions | 1,000 | 2.3 / 1.2 | 2.2 / 1.4 |
| Keep-alive, at the leader | 1 | | 1,693 / 4,229 |

Over gRPC, a single writer gains little or nothing here, and is up to 13% slower than with etcd. [The
journal](against-etcd.md) has every row, with HTTP and Python.

## Distance from the hardware's limits

The limits are estimates, from the measured costs of encryption, UDP, checksums, copies and syncs on a similar machine.

| | limit | reached | where the rest goes |
|---|--:|--:|---|
| p99 in `weather`, over its floor | 1 | 1.07 | |
| p99 in `steady`, over its floor | 1 | 1.36 | The detour from distant sites through the first proposer |
| A single put in one data centre | 0.3 ms | 1.3 ms | [Hand-offs between threads, and cold caches](a-lone-put.md) |
| Cores for each replica in `steady` | 0.06 | 0.95 | [Waking threads for small batches](who-takes-a-turn.md) |
| Processor time for an append at each of three replicas, at full load | 1 µs | 21 µs | [Applying the log, gRPC and the links](fifty-thousand.md) |
| Bytes between replicas for each byte of a value, in `steady` | 6 | 8.8 | Error correction, votes and headers |

## Misses

| aim | result |
|---|---|
| 0.25 cores for each replica at 5,000 appends a second | About four times that |
| A p99 of 450 in `shared-uplink` | Missed in every run. Subscribers that fail over need more bandwidth than any uplink has to spare. |
| Steady latency on nearly full links | Missed after a cut, and in some random scenarios. [The journal](full-wires-measured.md) has the simulator's figures. |

## Method

- One virtual machine with 32 AMD EPYC cores ran the replicas, the clients and the network, two loaded scenarios at a
  time. The lab was at most 2.4 ms late at p99.
- The lab's builds had no link-time optimisation (`--profile sim`). Quorumline's `steady` ran for 30 s, and `trickle`
  for 60 s.
- The replicas' data was in memory unless a row says otherwise, so syncs cost neither system anything. Clients had no
  TLS.
- etcd ran separately, three scenarios at a time, and its host was noisy in most rounds. So its best run is shown, and
  [the journal](runs-up-to-0.2.0.md#behind-the-figures-of-020) has them all. Its clients were [the
  lab's](../testing/lab/README.md#etcd), which fail over better than etcd's own.
- The lab's figures are of commit `0276e646`. Those in one data centre and with stock clients are of `b94697c8`, which
  lacks 0.2.0's last change to the flow control.

## On separate machines

Seven replicas ran on virtual machines of 8 cores, with their data on the machines' disks, default settings and no TLS for clients. Each site had one more machine of 4 cores for its load.
The round trips were those of [`sustained`](../scenarios/sustained.toml), added by tunnels in user space, with no loss and no cap.
That scenario's 400 writers were played and checked with [`drive` and `merge`](../testing/lab/README.md#at-your-own-cluster), with `--load` for the rate and a clock tolerance of 50 ms.

**Each row is one run**, built without link-time optimisation, shortly before the last changes of release 0.2.0. The hosts were shared, and withheld up to a third of a replica's processor time.

| values | appends a second | seconds | fault | p50, ms | p99, ms | unanswered |
|---|--:|--:|---|--:|--:|--:|
| 1 KB on average | 30,000 | 16 | | 191 | 296 | none |
| | 40,000 | 50 | The first proposer is paused for 10 s. | 199 | 303 | none |
| | 60,000 | 12 | | 209 | 335 | none |
| | 100,000 | 12 | | 5,665 | | 2.4%, all refused |
| 100 bytes | 50,000 | 16 | | 182 | 296 | none |
| | 80,000 | 40 | The same pause | 215 | 427 | none |
| | 150,000 | 12 | | 308 | 3,780 | none |

Every answer was right in every run.

- **With 1 KB values the test's network gave way first.** Each machine's tunnel used nearly a whole core.
- **With small values the limit is the thread that applies the log**, at 5 to 6 µs an append. [The status](../docs/monitoring.md#why-appends-are-slow) says when it is.
- **These rates need steady processors.** On a second, noisier set of machines, 90,000 small appends a second gave a p99 of 0.5 s in one run and 11 s in another.

[The journal](rate-on-separate-machines.md) has the profiles.

Capped links, power losses, replaced hosts and an hour of random faults were played on separate machines only [before release 0.1.0](real-machines-runs.md).

## Many clients

**The figures in this table are of builds shortly before release 0.2.0.**

Each is from one run, on an idle machine of 32 cores unless it says otherwise. The last column is the other service's
p99 at the full size: alone, beside the load, and with replicas killed.

| | a tenth | the full size | another service's p99, ms |
|---|---|---|---|
| Loading keys | 105,000 a second, as limited; 270 MiB | At least 225,000 a second in each tenth, on a RAM disk; 830 MiB | Not measured |
| Refilling a replica | 7 s, or 231 MB/s, on a disk that writes 357 MB/s | 68 s, or 238 MB/s | Not measured |
| Repairing a damaged file | 0.9 s | 1.9 s | Not measured |
| A lock's handovers | 421 a second | 365 a second, or 1.4 commits each | 2.5, 3.4, 8.3 |
| Leases | 155 MiB; the last ends 0.2 s late | 342 MiB and 0.8 cores; 6.5 s late | 4.4, 6.0, 11.6 |
| Watchers | 87 MiB; a burst at 3.2 million entries a second; 1 MB reaches all in 1 s | 420 MiB; 2.1 million; 16 s | 2.5, 7, not measured |
| Writers, on 11 machines | p99 35 ms | p99 31 to 50 ms. A replica has 10,000 connections, and takes 1.2 cores and 1.2 GiB. A follower takes 64 KiB for each connection. | 15 to 24, 20 to 26, 32 to 56 |
| Followers, on 11 machines | | Append to watcher, p99: 46 to 72 ms, and at most 89 ms under faults. An idle follower takes 0.007 cores and 6 MiB, and a hub 0.2 cores. | 8 to 27, 9 to 15, 7 to 11 |
| Followers, on one machine and a RAM disk | | 404 ms, and at most 504 ms under faults | 3, 11, 12 |

The 11 machines had 8 cores each, and each range is over the eight that ran clients. They were virtual, with a tunnelled
network and processors of unequal speed.

A process grows by about 7 bytes for each key, of which [the store needs 2](../docs/architecture.md#storage). It grows by 1.6 KiB
for each lease and 19 KiB for each watcher. The time to fill a node, or to send all watchers a large value, grows with
the size or somewhat faster.

## What falls short

- **Another service's p99 should stay within a fifth of its usual one.** In one room it does not: most loads add 1 to 8
  ms, and 100,000 writers add about 20 ms while they connect or lose a replica. These loads have not been measured
  across regions, where the usual p99 is about 300 ms.
- **A follower fills at about 65 MB/s with small keys, and 155 MB/s with values of 1 KB,** where 250 is the aim. That is
  release 0.4.0, with 0.6 and 1.1 GB, on loopback and in memory. One thread at each end converts every entry.
- **An idle client keeps three connections,** and not one or two, so that two failures at once cost it no handshake.
- **One service's watchers get about 10 Gbit/s from a node,** since one service may use two threads. Spread large values
  over followers. The burst has been compared with etcd's only for [1,000 watchers](#in-one-data-centre).
- **Leases end at 7,000 to 8,000 a second.** If more run out together, the last are late.
- **`keys` and `retries` have not been run to their end at full size.** The figures for keys are from runs whose
  listings then failed. Listings have passed only at smaller sizes.
- **One machine is hardly enough for `writers` and `followers`.** The followers take 26 cores. The writers have passed
  only on several machines.

## Larger still, on paper

| | what it would need |
|---|---|
| 100 GB of state, as 650 million small keys | About 4.5 GiB of memory at the growth above, and 17 GB of page cache for the index. A larger quota, and 2,000 open files. A replica would fill in 7 minutes, and a follower in half an hour or more. |
| 10,000 followers | 250 hubs, or 50 cores in all. Each hub takes the whole log, 40 Mbit/s at 5,000 appends a second, so put ten more followers between them and the replicas. `quorumline followers` lists only 4,096. |
