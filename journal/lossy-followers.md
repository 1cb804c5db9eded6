# Followers across lossy links: QUIC in place of TCP, for the log alone

**The problem.** Followers were fed over TCP, which takes a lost packet for congestion. At 90 ms and one loss in a thousand, Cubic carries
[5.5 Mbit/s](paced-subscriptions.md), and the log is 40. `followers.toml` has no loss, so we saw this only when we wrote `lossy-followers.toml`.

## Options

| option | verdict |
|---|---|
| Several TCP connections | Eight would do at 90 ms and 0.1%. By the usual formula (1.22 × packet / round trip / √loss), 1% at 200 ms needs 57. They would also take that many shares of a thin link from the appends. Not built. |
| TCP with BBR | It needs a kernel module and a setting on every source, and ends at the first proxy. Not built. |
| The peers' datagram links, with error correction | They would save the round trip that a resend takes. But they may lose a message, so the log would need its own resending and ordering, and the port's rights and shares would need a second copy. Each link also begins with a probe of up to 550 KB, and does not yield. Not built. |
| The whole connection over QUIC | Calls and pulses would wait behind each lost packet of the log, and moving between TCP and QUIC would break open calls. Not built. |
| **A second connection over one QUIC stream, for the log alone** | Chosen. The TCP connection stays, so falling back is only a matter of where the subscription opens. |

**QUIC authenticates nobody here.** Its handshake uses a throwaway certificate, and the client port's TLS runs inside the stream. With QUIC's own
mutual TLS we would encrypt once and not twice, and save a round trip. But there would be a second path for identities and reloads to keep in step,
and open clusters, which have no such certificates, would need the unchecked handshake anyway.

## The window

QUIC resends, and `DelayWindow` sets the rate. We first gave it the subscription's tuning. On a busy host that made one follower or another fall 15 s behind in
each of four runs, because a wait for a core looks like a queue. The follower's tuning counts a delay only once it has lasted 25 ms, and allows for twice as much noise.

These figures are from a packet-level model with one seed, as the p99 in ms: `cargo test -p quorumline-feed --test followers -- --ignored --nocapture`.
Each follower wants 40 Mbit/s, and 8 Mbit/s of datagrams share the link, whose queue holds 100 ms.

| | catch-up's | subscription's | **follower's** |
|---|---|---|---|
| Lag at 200 ms, when both processes stall half of the time, for 4 ms on average | 2 | 15,215 | 0 |
| The same, for 25 ms | 7,928 | 29,708 | 80 |
| Queue: one follower on 20 Mbit/s, at 90 ms | 21 | 16 | 28 |
| Queue: four on 20 Mbit/s, at 20 ms | 90 | 12 | 21 |
| Queue: one on 10 Mbit/s, at 200 ms | 41 | 22 | 66 |
| Queue: ten on 100 Mbit/s, at 20 ms | 56 | 100 | 19 |
| Queue: one on 20 Mbit/s at 90 ms, with stalls of 4 ms | 80 | 25 | 75 |

So it pays for keeping up with a somewhat longer queue, and with a much longer one where the link is thin and the host is busy too. Waiting 50 ms in place of 25
added up to 18 ms to the queue without stalls.

## What remains

- One thread handles a port's QUIC, and takes connections in turn. A service that opens many can slow the followers, though not the appends.
- A path that drops without queueing is filled until it loses 20%.
- Nothing has run on separate machines.
