# Calls over UDP

**The problem.** When a replica stops, its clients call one at another site, over a link that loses one packet in a thousand. In the player's `weather-50k` those clients waited up to 951 ms where the path needs 280, and were 72% of the slowest 1% of appends.
Their mean wait had 186 ms on the way there and 47 on the way back, on a link of 31 ms each way.

TCP hurts twice. A lost packet holds up every call behind it for a round trip. And each loss shrinks Cubic's window, which caps one connection near 4 Mbit/s. The busiest of the 400 clients needs 33.

## The options

`cargo run --profile sim -p quorumline-shortcut --example options` plays one client's calls for 60 s on the model of a link with a round trip of 80 ms. Cells are the one-way time in ms at p99 / p99.9, and in brackets the bytes on the wire for a byte written. The link itself takes 42.
Times over 10 s mean that the carrier cannot keep up at all.

| loss | calls a second | TCP | four TCPs in turn | a copy on each of two TCPs | **shortcut** |
|---|--:|---|---|---|---|
| 0.1% | 12 | 42 / 43 (1.11) | 42 / 42 (1.31) | 42 / 42 (2.22) | 42 / 46 (1.91) |
| 0.1% | 125 | 62 / 124 (1.06) | 42 / 52 (1.07) | 42 / 58 (2.11) | 42 / 44 (1.55) |
| 0.1% | 500 | 3,430 / 3,458 (1.04) | 62 / 124 (1.06) | 269 / 300 (2.09) | 42 / 100 (1.31) |
| 0.1% | 4,000 | over 10 s | over 10 s | over 10 s | 43 / 110 (1.22) |
| 1% | 12 | 84 / 150 | 136 / 137 | 42 / 74 | 46 / 50 |
| 1% | 125 | 1,520 / 1,586 | 138 / 243 | 765 / 813 | 47 / 109 |
| 1% | 500 | over 10 s | 1,520 / 1,586 | over 10 s | 106 / 142 |
| 1% | 4,000 | over 10 s | over 10 s | over 10 s | 137 / 219 |
| 5% | 12 | 323 / 376 | 328 / 331 | 179 / 288 | 50 / 164 |
| 5% | 125 | over 10 s | 617 / 780 | over 10 s | 156 / 241 |
| 5% | 500 | over 10 s | over 10 s | over 10 s | 234 / 335 |
| 5% | 4,000 | over 10 s | over 10 s | over 10 s | over 10 s: the breaker trips |

More TCP connections only move the limit, and would break the order of a client's appends. These were compared by argument, and not built:

| option | why not |
|---|---|
| The QUIC stream that subscribers use | It lifts the cap, but a loss still holds up all calls for 1.25 round trips. It needs a second connection to every replica that a client may fail over to, at 160 KiB and three round trips each. |
| QUIC datagrams with `flow`'s links | The same second connection, and calls would need their own ordering, identity and revocation, since the client port's QUIC authenticates nobody. Go would need a port of `flow`. |
| Each call in its own datagram, sent twice | Twice the bytes at any rate, no congestion control, values over 1 KB need pieces, and it needs encryption of our own. |
| **The connection's own bytes, below TLS, over UDP with parity** | Chosen. |

## Why below TLS

TLS, HTTP/2, the pipeline and the port's fair shares see the same ordered stream as before, so no rule about rights, revocation, marks or order is written twice, and there is no new cryptography. A standby connection costs five small packets once, and a UDP socket at the client.
TCP is still there, so falling back needs no handshake and loses no call.

- **Parity is by offset, not by packet.** A packet carries a span of the stream, XORed in rows of 1,150 bytes. A span of one row is plain data. So there is one kind of packet, a quiet client's parity is a copy 8 ms later, and a busy one's costs an eighth.
- **TCP always resumes from the last acknowledged byte.** Our first sketch sent single gaps over TCP. A reader that had stopped reading could then deadlock, with the bytes that it needed behind bytes that it had no room for.
- **The switch to frames is agreed over UDP.** A preface before TLS would have been simpler, but old replicas and balancers that read the TLS hello refuse it. The price: if UDP dies for good within the one round trip of the switch, the connection is silent until the router replaces it. (That price was too high, and [the switch has changed](bugs/2204-calls-stopped-when-udp-failed-during-the-switch.md).)
- **Only connections with calls use UDP.** A probe would take six packets in place of two, and a client probes every replica.
- **A circuit breaker, and hardly a controller.** The feed's `DelayWindow` yields to any queue and halves itself now and then to probe, which suits a log and not calls. Here a queue stops parity and growth, and a loss in a queue halves the window. Silence, or more than one unrepaired loss in 16 packets, hands everything to TCP for a time that doubles.
  We first meant a queue to trip the breaker. A host that stalls for 20 ms looks like a queue, and a second on TCP costs a busy client more than the stall.

## The result

One run each, of the same code but for the shortcut.

| | p99, ms | p99.9 | longest | worst site's p99 |
|---|--:|--:|--:|--:|
| The player, the first 32 s of `weather-50k`, on TCP | 329 | 626 | 951 | 567 |
| … with the shortcut | **293** | **367** | **486** | **333** |
| The player, `weather`, on TCP | 310 | 372 | 552 | 362 |
| … with the shortcut | **308** | 371 | 499 | 362 |
| The lab on a busy host: three sites 80 ms apart, 1% loss, 600 appends a second, one replica paused for 9 of 14 s. Replicas without the shortcut, so the clients fall back | 426 | 521 | 552 | 494 |
| … with it | **214** | 292 | 308 | 238 |

During the pause of `weather-50k`, the paused site's p99 in each second was 353 to 918 ms. It is now 381 in the first second, and then 280 to 295, which is what the path takes.

**In the lab, on 32 quiet cores.** The first 32 s of `weather-50k`, with `sim` builds and the same replicas throughout. The lab and client from before the shortcut alternated with the new ones, which also have credit and [the client's other changes](cheap-client.md). Every append was answered, and every promise kept.

| client | its threads in the lab | p99, ms | p99.9 | worst site's p99 | its longest gap | core-seconds withheld |
|---|--:|--:|--:|--:|--:|--:|
| Before | 8 | 435 | 549 | 522 | 251 | 2.8 |
| **After** | 8, the default | **343** | **427** | **372** | 159 | 1.6 |
| Before | 8 | 520 | 698 | 609 | 451 | 0.7 |
| After | 6 | 327 | 423 | 382 | 181 | 0.6 |
| Before | 8 | 414 | 637 | 540 | 331 | 6.3 |
| After | 4 | 504 | 715 | 599 | 483 | 0.3 |

So only one run is of the default setting, and it misses the target of 335 ms by 8. The shortcuts cost a replica 1 µs an append on average, on its `streams` thread, and the lab's relays 3 to 4.

**What is left in `weather` is not the client's.** Of the slowest 1%, 60% never left their site. A third are San Jose's clients in the four seconds in which their replica is down and the first proposer is in London. They wait 320 ms through Ashburn, of which the links take 68, and no other replica would be faster.
The slowest 1% spend under 1 ms on average waiting in the client.

## What it does not do

- **Python has no shortcut.** Its gRPC owns the socket. Go has a port of the client's end, `clients/go/internal/shortcut`, which the conformance suite runs against real replicas.
- **Parity repairs one gap in eight packets.** From about 1% loss on, a busy client's p99 has a resend in it. A code that repairs two would help there, at twice the cost.
- **Parity is not paid from the site's budget**, which a client does not know. Behind a policer a site's clients take up to twice their calls' bytes from its replica's allowance, until their breakers trip.
- **One thread reads the port's UDP**, and also feeds followers over QUIC. We did not measure calls beside hundreds of feeds.
- We did not measure many shortcuts beside TCP flows on one full link.

## The tests

Each of these was removed in turn, and a test of `crates/net/shortcut` then failed: parity, its pause in a queue, the halving of the window, either trigger of the breaker, the check of the address, and the bound on unread bytes.
The test of silence at first passed without its guard, since it judged only the calls that had arrived.

## In the lab

The relays already carried UDP to a client port, with a socket and a timer for each sender. For 2,500 shortcuts that passed the limit of 20,000 open files, so all the shortcuts of one route share a flow, and their tokens tell them apart. They cross the same links as every other packet.
