# Peer links: QUIC without its opinions

**The problem.** The consensus has no timeouts, but a transport brings its own. A congestion window closes during a delay
spike or a cut and reopens on backed-off timers; an idle timeout ends the connection; a limit on a handshake never
connects over a slow enough path. Yet a link that really is thin must not be flooded, and a catch-up must fill a long
link without queueing in front of live messages.

The figures are single runs of `cargo run --release -p quorumline-transport --example weather -- CASE`, with real sockets
through a relay, on a machine busy with other builds. `spike`, `blackout`, `very-slow` and `very-lossy` were run before
the fixes that are told below.

## Live messages have no window

They travel as QUIC datagrams under a controller that never says no. I considered sealing our own UDP packets with keys
exported from the handshake, which would save the acknowledgements; that is home-made cryptography for about 1% of the
bytes, and was not built.

| case | result |
|---|---|
| `spike`: 80 ms to 3 s and back | nothing shed, no new connection; every message takes the path's delay |
| `blackout`: 15 minutes at 8 MB/s | the first message arrives 94 ms after the cut ends (40 of them on the path), on the same connection; 29 MiB at most for both ends |
| `very-slow`: a round trip of 30 s | connected after one round trip |

Without a window, QUIC remembers every unacknowledged packet: 5.5 million in that blackout. So after 32,768 unanswered
symbols the sender drops to one small message every 50 ms. This also happens when only the way *back* is cut: after
about 45 s at peak load such a link carries statuses but no batches, and lanes must go around it.

Redialling alone would have been simpler than keeping a silent connection, but costs a handshake just when the path is
back. We do both: the old connection stays in use while overlapping attempts look for a new one.

## A thin link is found by experiment

Delay cannot tell a thin link from a slow one, nor loss from a lossy one. After 600 ms of more than 15% loss, the sender
caps itself below what was arriving and looks whether the loss falls.

| case, offering 0.8 MB/s | result |
|---|---|
| `thin`: 2 Mbit/s | floods for about 1 s, then sends 0.20 to 0.29 MB/s; 97% of statuses arrive; full load 2 s after the cap ends |
| `very-lossy`: 30% random loss | sheds 70 messages in the first 2 s, then none |

Two bugs:
- The cap first counted message bytes. Loss from the full link raised the rate of repairs, which filled it again, so the
  experiment concluded "random loss" and lifted the cap: 1.29 MB/s into a link of 0.25. Now whole packets are charged,
  and a capped link does not repair its own overflow. The socket test asked only that something be shed; the one on a
  virtual clock now bounds the bytes.
- A 16 KiB batch is longer than the queue of a 0.5 Mbit/s link, so none ever arrived whole. A capped link is now paced.
  My first test of this passed without the fix, because it counted batches that were in flight before the link got thin.

The cap probes upward until the queue overflows, so a thin link's delay is a sawtooth: 45 to 140 ms in `thin`.

## Bulk steers by delay

At 1% loss and 200 ms, a window that halves on loss carries under 1 Mbit/s (by the usual formula; not run). Ours aims at
5 ms of queue and ignores loss below 20%. It compares means over an eighth of a round trip, since with jitter the least
single delay is never seen again on a busy link.

| case: 200 ms, 5 ms of jitter, 1% loss, beside 0.8 MB/s of live messages | result |
|---|---|
| `bulk`: 200 Mbit/s | about 180 Mbit/s from the sixth second; live messages wait 4 ms more at the median, 5 to 12 at p99 |
| `bulk-thin`: 20 Mbit/s | takes all that is left; 4 ms more at the median |
| `bulk-rerouted`: the round trip grows by 40 ms | mistakes it for a queue, and is back at full speed after 10 s |

The ramp overshoots once, by 50 to 80 ms at p99 for a second or two. A gentler ramp would trade that for more seconds at
the start of every transfer; I did not try others.

One bug: sixteen responses all finished together, after 14 s on the thin link. Among streams of equal priority quinn
puts a stream's lost bytes behind all the others, even with fairness off. Older streams now have higher priority.

A worse one: in the lab on an overloaded machine, a catch-up got 2 to 4 MB/s from three gigabit links. Every test had
used 5 ms of jitter, and with more noise than that a fixed target reads the noise as a queue. On a fluid model, 5 ms of
exponential noise left the link 1% used; with real sockets and 50 ms of jitter (`bulk-jittery`) it carried about
1 Mbit/s. The target now widens with the noise:

| target, with n the mean turn of the delay | `bulk-jittery`, Mbit/s | model with 20 ms of noise: queue | with 50 ms: link used |
|---|---|---|---|
| 5 ms | 1 | none, and no throughput | none |
| 6 n | 2 | 16 ms | all |
| 16 n | 70 to 150 | 108 ms | all |
| the lesser of 16 n and 20 ms + 4 n | about 100 | 17 ms | 4% |
| **the lesser of 16 n and 15 ms + 6 n** | about 140 | under 40 ms | over 90% |

So "a few milliseconds of queue" holds only on a quiet path. After this change, at a load average near 100, `bulk` still
added 4 ms at the median, but 5 to 35 at p99.

A third, found by the independent check: on links whose jitter lets packets overtake each other, a 3 MB catch-up took
19 s. QUIC calls a packet lost once three later ones are acknowledged, so reordering looked like heavy loss, and the
window stayed at its least. Neither the lab nor our own relay had ever reordered. Bulk connections now judge loss by time
alone: `bulk-reordered` went from about 6 Mbit/s to 184.

## One thread is enough

`--example cpu` gives one transport six peers through relays. Single runs of 10 s at a load average near 100 on 32 cores;
a starved thread batches more, so a quiet machine may show more CPU.

| each link, each way | cores | sent, as packets |
|---|---|---|
| 0.8 MB/s, 1% loss | 0.19 | 6.0 MB/s for 4.8 |
| 8 MB/s, no loss | 0.39 | 51.9 for 48 |
| 8 MB/s, 1% loss | 0.46 | 55.1 for 48 |

Ten times the bytes cost about twice the CPU: much of it follows the number of calls and wake-ups, not their size.
