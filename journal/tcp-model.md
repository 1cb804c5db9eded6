# Making calls suffer loss and back-off

**The problem.** The lab relayed TCP as a stream of bytes, with a link's delay and cap but without loss, slow start or back-off. Replicas' datagrams
met the real weather, while clients' calls, subscriptions and all of etcd's traffic did not. A connection also resumed at the instant that a cut ended,
where a real one waits for its next retransmission.

The options were compared by argument, and only the last was built.

| option | verdict |
|---|---|
| The kernel's TCP, over `netem` or a TUN device in network namespaces | It is the real thing. But it needs privileges or kernel modules that many containers lack, and the simulator could not use it. |
| Add a round trip to the stream for each packet that is lost | Simple, but it has no congestion window, so a flow could neither slow down nor compete for a link. |
| A TCP library in user space | It would not behave as Linux does either, and would copy every byte through the simulator. |
| **A model of Linux's TCP that moves counts of bytes, without I/O** | Chosen. The lab runs it on the real clock and the simulator on a virtual one. |

Its segments and acknowledgements cross the same links and queues as the replicas' packets. `testing/network/src/tcp/mod.rs` lists what it has and what it leaves out.

**Compared with the kernel.** We ran Linux 7.3 with Cubic and `TCP_NODELAY` through a TUN device, behind a relay that gave it a round trip
of 100 ms, random loss both ways, and the same queue of 100 ms. Each cell is the range of three runs or seeds. The relay ran on a busy
machine, which adds a few milliseconds to the kernel's times.

| | model | kernel |
|---|---|---|
| Connect and deliver 100 KB | 350 ms | 355 to 358 ms |
| Connect and deliver 1 MiB | 750 ms | 773 to 785 ms |
| One flow for 120 s on a link of 20 Mbit/s | 19.23 Mbit/s | 19.22 Mbit/s |
| One flow for 120 s, with 0.3% loss | 2.5 to 2.8 Mbit/s | 2.1 to 2.9 Mbit/s |
| The same with 1% | 1.3 to 1.4 Mbit/s | 1.1 to 1.2 Mbit/s |
| The same with 3% | 0.62 to 0.66 Mbit/s | 0.58 to 0.65 Mbit/s |
| Twenty small messages a second with 2% loss: p99 of the one-way time | 200 ms | 220 to 252 ms |
| The same with 10% loss: median, and p99 | 90 to 109 ms, and 1.0 to 4.4 s | 92 to 104 ms, and 0.8 to 4.6 s |
| A message sent as a cut of 2 s begins arrives after | 2.45 s | 2.57 to 2.59 s |
| The same with a cut of 10 s | 19.25 s | 10.2 to 10.4 s |

The model is close, and where it differs it is up to about 15% kinder. The last row looks like an exception, but is the same back-off:
retransmissions leave about 2, 4, 8, 16, 32 and 64 timeouts after the message. The model's timeout is exactly 300 ms, so its fifth leaves at 9.6 s, just inside
the cut. The kernel's is about 316 ms, so its fifth leaves just after. How soon a connection resumes after a cut is a matter of luck, by up to the length of the cut.

We did not compare flows that compete with each other, reordering, or bursts of loss.
