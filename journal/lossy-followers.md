# Followers across lossy links: QUIC in place of TCP, for the log alone

**The problem.** Followers were fed over TCP, which takes a lost packet for congestion. At 90 ms and one loss in a thousand, Cubic carries
[5.5 Mbit/s](paced-subscriptions.md), and the log is 40. `followers.toml` has no loss, so we saw this only when we wrote `lossy-followers.toml`.

## Options

| option | verdict |
|---|---|
| Several TCP connections | Eight would do at 90 ms and 0.1%. By the usual formula (1.22 × packet / round trip / √loss), 1% at 200 ms needs 57. They would also take that many shares of a thin link from the appends. Not built. |
| TCP with BBR | It needs a kernel module and a setting on every source, and ends at the first proxy. The lab models TCP itself, so we tried quinn's BBR in its place, below. |
| The peers' datagram links, with error correction | They would save the round trip that a resend takes. But they may lose a message, so the log would need its own resending and ordering, and the port's rights and shares would need a second copy. Each link also begins with a probe of up to 550 KB, and does not yield. Not built. |
| The whole connection over QUIC | Calls and pulses would wait behind each lost packet of the log, and moving between TCP and QUIC would break open calls. Not built. |
| **A second connection over one QUIC stream, for the log alone** | Chosen. The TCP connection stays, so falling back is only a matter of where the subscription opens. |

**QUIC authenticates nobody here.** Its handshake uses a throwaway certificate, and the client port's TLS runs inside the stream. With QUIC's own
mutual TLS we would encrypt once and not twice, and save a round trip. But there would be a second path for identities and reloads to keep in step,
and open clusters, which have no such certificates, would need the unchecked handshake anyway.

## The rivals, in the lab

The host was shared and oversubscribed throughout, with a load average of 50 to 90 on 32 cores. So these runs are small: three sites 62 to 175 ms apart, 500 appends of 10 kB a second,
a follower of the whole log at each, and 15 s. Each is one run, at 1% loss and with our second window (below).

| the log travels over | entries delivered, of 23,022 | p99 from append to visible |
|---|---|---|
| TCP | none | |
| QUIC with Cubic | none | |
| QUIC, and `SubscribePaced` on top of it | 1,004 | |
| QUIC with quinn's BBR | all | 1,040 ms |
| QUIC with our window, moving whenever the calls do | all | 1,018 ms |
| **QUIC with our window** | all | 620 ms |

`SubscribePaced` times its acknowledgements end to end, so every resend looks like a queue. BBR keeps up, but does not yield: on an uplink of 70 Mbit/s it lost 127,158 packets to a
full queue, and 1,776 appends went unanswered. A lost pulse changes the client's favourite replica, and the subscription used to follow it to a cold connection. A follower
now keeps a source that is less than half a second late: it opened 8 subscriptions in place of 23.

## The window

QUIC resends, and `DelayWindow` sets the rate. It took three tries.

1. **The subscription's tuning.** On the busy host one follower or another fell 15 s behind in each of four runs, because a wait for a core looks like a queue.
2. **Count a delay only once it has lasted 25 ms, and allow for twice the noise.** It kept up, and in the model its queue of 20 to 35 ms seemed a fair price. That was a
   wrong guess. The replicas' own links give way to a queue of 15 ms, so on a thin uplink the appends yielded to the followers.
3. **The subscription's tuning, and three rules.** Chosen.
   - The window holds still while single packets get through undelayed. A queue delays every packet, and a wait for a core only some.
   - The target allows for the noise of those least delays, which is the path's jitter.
   - All followers of a source halve their windows together every 5 s, and never contest a queue. Otherwise each takes the others' queue for a longer path, and so they fill it.

The same three sites without loss, on uplinks of 70 Mbit/s, which cannot carry two followers. Each row's runs were made at the same time. The appends' p50 and p99 in ms:

| TCP | first | second | third |
|---|---|---|---|
| 157; 351 | 159; 339 | 303; 8,745 | |
| 160; 333 | 151; 354 | 248; 10,495 | |
| 116; 349 | | | 134; 323 |

A packet-level model shows each rule, with one seed for 100 s: `cargo test -p quorumline-feed --test followers -- --ignored --nocapture`. Each follower
wants 40 Mbit/s, and 8 Mbit/s of datagrams share the link, whose queue holds 100 ms. The figures are the p99 in ms.

| | catch-up's window | subscription's | **follower's** |
|---|---|---|---|
| Lag at 200 ms, when both processes stall half of the time, for 4 ms on average | 2 | 15,134 | 2 |
| The same at 20 ms, for 25 ms on average | 120 | 2,296 | 256 |
| Lag at 200 ms, with 10 ms of jitter | 0 | 74,668 | 0 |
| Queue: one follower on 20 Mbit/s, at 90 ms | 19 | 17 | 18 |
| Queue: four on 20 Mbit/s, at 20 ms | 99 | 12 | 13 |
| Queue: ten on 100 Mbit/s, at 90 ms | 10 | 100 | 13 |
| Queue: four on 100 Mbit/s, at 200 ms | 9 | 9 | 45 |
| Queue: one on 20 Mbit/s at 200 ms, with stalls of 4 ms | 100 | 35 | 93 |

The last two rows are the price. The middle column suggests that subscribers suffer from jitter and from each other too; we have not tried that over TCP.

## The whole scenario

These are all the runs of `lossy-followers.toml` with the final window, on the same shared host. Every entry arrived and every promise was kept. The figures are the p99 in ms.
The light runs carry the same bytes in a tenth as many appends, with fewer clients and reads, for 20 s.

| loss | run | the lab's own lateness | appends | visible at the hubs | at the edges |
|---|---|---|---|---|---|
| 0.1% | whole | 19 | 2,091 | 6,917 | 5,226 |
| 0.1% | whole | 6 | 360 | 486 | 516 |
| 1% | whole | 2 | 279 | 546 | 571 |
| 0.1% | light | 1 | 291 | 500 | 531 |
| 1% | light | 3 | 355 | 590 | 635 |
| 1% | light, beside the next | 3 | 467 | 2,711 | 778 |
| 1% | light, with no followers | 1 | 454 | | |

Without loss, on the three sites and with the second window, visibility was 288 ms over QUIC and 281 over TCP. The QUIC thread took about 2% of a core for each follower of the whole log.

**`followers.toml` has no valid run with QUIC.** We tried it at a fifth of its load, with the host's load average near 190. All 264 followers connected over QUIC, but the lab ran 209 ms late and most
entries had not arrived by the end. Over TCP the lab ran 39 ms late, and all arrived, with a p99 of 21 s. With 60 followers, side by side, both took over 20 s. We do not know whether QUIC, or its relay in the lab, made the first worse.

## What remains

- One thread handles a port's QUIC, and takes connections in turn. A service that opens many can slow the followers, though not the appends. [Services now take turns](quic-turns.md).
- A path that drops without queueing is filled until it loses 20%.
- Beside a long TCP flow that keeps the queue full, a follower does not fight for a share. We have not measured how little it gets.
- Nothing has run on separate machines.
