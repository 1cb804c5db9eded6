# Against etcd: every row

Release builds, against etcd 3.7.4, on a virtual machine with 32 cores that ran nothing else. Its host was busy. [A lone put](a-lone-put.md), [the spares](one-sync.md), [reads](reads-in-one-room.md) and
[keep-alives](granted-leases.md#keep-alives-that-need-no-commit) have the designs that were tried.

## One room

`cargo xtask versus -duration 500ms`, with three replicas on one disk. A cell is our rate over etcd's: the median of three alternated rounds, and their range. For a paced watch it is etcd's wait over ours.
The first two columns set our Go client and our HTTP API against etcd's Go client and its gateway. In the other two, both systems are called alike.

| | our client | HTTP | etcd's client | gateway |
|---|--:|--:|--:|--:|
| Stale get, 1 caller | 1.40 (1.36–1.56) | 3.25 (3.06–3.26) | 1.24 (1.22–1.38) | 2.55 (2.46–2.65) |
| … 64 | 1.79 (1.66–1.80) | 2.82 (2.81–2.96) | 1.20 (1.14–1.20) | 2.68 (2.60–2.73) |
| … 1,000 | 4.32 (3.61–4.37) | 1.96 (1.96–2.09) | 1.60 (1.52–1.61) | 2.03 (2.01–2.08) |
| Linearizable get, 1 | 1.25 (1.21–1.28) | 2.14 (2.03–2.20) | 1.16 (1.13–1.22) | 1.77 (1.72–1.86) |
| … 64 | 2.06 (1.98–2.10) | 2.53 (2.50–2.78) | 1.61 (1.56–1.78) | 2.58 (2.44–2.67) |
| … 1,000 | 5.33 (4.98–5.65) | 2.03 (1.98–2.11) | 2.30 (2.16–2.34) | 2.00 (1.99–2.06) |
| List of 10,000 keys | **1.33** (1.14–1.43) | 2.40 (2.33–2.75) | 1.13 (1.08–1.29) | 1.59 (1.51–1.92) |
| Page of 500, with the count | | | 1.21 (1.19–1.30) | |
| Replay by watch | 24.8 (21.7–27.4) | 11.5 (10.4–12.2) | 27.2 (26.8–28.3) | 6.92 (6.68–8.60) |
| Paced watch, 1 | 1.09 (1.04–1.16) | 1.36 (1.27–1.43) | **0.99** (0.90–1.12) | 1.27 (1.26–1.38) |
| … 1,000 | **0.96** (0.90–1.00) | 1.60 (1.60–1.74) | 1.13 (1.11–1.16) | 1.41 (1.35–1.58) |
| Watch of a burst, 1,000 | 1.78 (1.36–2.14) | 5.44 (4.81–5.46) | 1.44 (1.29–2.01) | 3.97 (2.35–4.36) |
| Put, 1 | **1.01** (0.93–1.08) | 1.31 (1.21–1.40) | **0.92** (0.90–0.97) | 1.28 (1.20–1.29) |
| … 1, away from the leader | 1.14 (1.07–1.16) | | | |
| … 64 | **1.65** (1.59–1.65) | 1.76 (1.76–1.84) | 1.42 (1.37–1.45) | 1.75 (1.73–1.92) |
| … 1,000 | **2.46** (2.45–2.61) | 2.61 (2.51–2.82) | 2.15 (2.15–2.27) | 2.59 (2.37–2.63) |
| … 1,000, beside as many idle watchers | 2.53 (2.36–2.64) | | | |
| Compare-and-set, 1 | 1.02 (0.97–1.02) | 1.40 (1.39–1.45) | **0.92** (0.90–0.97) | 1.30 (1.26–1.42) |
| … 64 | 1.63 (1.61–1.77) | 1.91 (1.91–2.00) | 1.52 (1.46–1.53) | 1.77 (1.76–1.94) |

| | 1 caller | many |
|---|--:|--:|
| etcd's client: put and delete | **0.87** (0.82–0.94) | 64: 1.38 (1.38–1.41) |
| … grant and revoke | 1.25 (1.15–1.40) | 64: 9.36 (8.71–9.73) |
| … keep-alive | **0.40** (0.40–0.42) | 1,000: 14.3 (9.9–15.8) |
| … keep-alive away from the leader | **0.98** (0.94–1.02) | |
| … lock and unlock | **0.96** (0.95–1.00) | 8: 3.36 (3.26–3.58) |
| Python, against `aetcd`: put | **0.90** (0.85–0.93) | 64: 1.12 (0.97–1.17); 1,000: 1.05 (0.95–1.07) |
| … get | **0.92** (0.89–1.00) | 64: 1.28 (1.24–1.37); 1,000: 1.38 (1.21–1.40) |

The bold cells miss their targets.

| miss | target | what limits it |
|---|---|---|
| Lone writes | 1.5 with our client, and 1 with the others | [Four turns in a row](a-lone-put.md), each on cold caches. The sync is a quarter of the wait. |
| 64 puts: 18,200 a second | 3 | Three replicas share one disk, and a put may meet a sync that is under way at each step. Spinning threads gained 30%, for half as much processor time again. |
| 1,000 puts: 71,600 a second | 5 | Partly the shared disk: with the data in memory a busy machine gave 88,000, which is 2.6. The rest is not traced. |
| A listing | 2 | Its ten pages follow each other, so the replica's time and the client's add up. |
| A lone keep-alive at the leader | 1 | etcd answers from memory, and we ask a majority. |
| 1,000 watchers | 1 | Each of ours has a stream and three goroutines, where etcd's share a stream. |
| A lone call from Python | 1 | The client's own processor time, as below. |

**A lone get from Python** cost its process 850 to 880 µs through our library, and 560 to 590 through `aetcd` at the same replica. That is three alternated turns of 1,500 calls on a crowded host, so only the ratio counts.
By a profile, the router's one tick is about a third of the call, and no function of ours has over 2% by itself. That tick is what lets a call fail over. A shortcut around it for lone calls would be a
second set of rules beside [the recorded ones](recorded-routing.md), and was not built. With 64 callers a tick serves many calls, and we are ahead.

**The lone keep-alive stands at 0.40.** Away from the leader, where etcd too needs a second machine, it is 0.98. So the gap is that one round trip, and [skipping it](granted-leases.md#keep-alives-that-need-no-commit) would let a replica call a revoked
lease alive. The next worst, a lone put and delete at 0.87, is two lone writes. [A third of the table](against-etcd-0.4.0.md#in-one-room) was measured again for 0.4.0.

The keep-alive rows renew each lease as fast as they can. A client that renews after a third of the time to live pays a share of a commit.

The last changes together, with the old server, the new one and etcd side by side under the new Go client, as medians of five turns:

| calls a second | `a70d0df7` | `b94697c8` | etcd |
|---|--:|--:|--:|
| Our client: put, by 1, 64 and 1,000 | 678; 16,400; 75,800 | 742; 18,700; 72,000 | 757; 11,800; 29,400 |
| etcd's client: the same | 698; 14,500; 60,600 | 706; 15,900; 62,800 | 789; 11,500; 28,300 |
| … a lone lock and unlock | 300 | 326 | 366 |

So they gain a tenth with 64 callers, up to a tenth with one, and nothing with 1,000.

## A stock client across regions

`quorumline-lab run scenarios/NAME.toml --stock-client`, at 5,000 appends a second. Each cell is one run, and the two scenarios ran at the same time. The figures are p50 and p99, in ms.

| | `pause` | `weather` |
|---|--:|--:|
| Our own client | 239, 285 | 222, 317 |
| A stock client, through a follower | 242, 288 | 224, **567** |
| The same at 1,500 a second, with `a70d0df7` on a busy machine | 242, 332 | 238, 366 |
| A stock client against etcd, with its default timeouts | 489, and 16% unanswered | The run had not ended after 200 s, and was stopped |

Quorumline answered every append, and applied none twice. The aim is a p99 within a quarter of our own client's. `pause` meets it, and `weather` at full load does not.

That miss is not traced. We suspect the follower's one TCP connection. While its own site's replica is away, that carries the whole site's 5.7 Mbit/s to another region. With `weather`'s 0.1% loss and a round trip of 60 to 150 ms,
the usual estimate for TCP is 3 to 7.5 Mbit/s. Our own clients have a connection each. It fits that `pause` has no loss, and that no queue formed at three tenths of the load.
If so, the cure is to forward appends over several connections, or over QUIC as the feed already goes. We had tried only the lighter load first, and so learnt of this too late to build either.
