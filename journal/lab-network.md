# The lab's network

**The problem.** Delay, drop, cap and cut real packets without root, for about 300,000 packets a second, and
never make the system look better than it is. All figures here are from a 32-core machine that was busy with
other work (load average 60 to 160), so they show cost and shape, not precision.

**Relays on loopback.** Each replica is told a relay's address for each peer. One thread serves the links into a
site. It reads and writes bursts (GRO, GSO), and takes a packet's time from the kernel's stamp, so reading late
adds no delay unless the packet is by then overdue. We built no other design to compare. With synthetic senders:

| packets a second | a burst | relays' cores | dropped by the lab | lateness p50, p99 |
|---|---|---|---|---|
| 300,000 | 14 | 1.3 | 0 | 0.1 ms, 3.4 ms |
| 300,000 | 1 | 1.4 | 8% | 15 ms, 639 ms |
| 1,000,000 | 44 | 1.5 | 18,375 bursts | 2.7 ms, 465 ms |

The load average was 160, and the last two rows may show only that. In the calmest run of real replicas
(`chain`, a fifth of the load) echoes were off by 0.26 ms at p50 and 1.2 ms at p99.

**When a delay ends.** Jitter must keep a link's packets in order, which leaves three readings of the moment
at which a 3 s round trip goes back to 80 ms: packets in flight arrive at once; new packets overtake them; or new
packets wait behind them. The first two heal the link instantly. We chose the third, in which it stays slow for
up to 1.5 s after the floor has dropped, since that one cannot flatter us. Likewise a cut takes what is in flight.

**A bug that the lab's own counts showed.** On a starved machine, `steady` reported 85,404 packets dropped at a
full queue, on gigabit links that carried a few percent of that. Packets were stamped when sent, but streams on
the same link when read. A relay that read 100 ms late found the link "busy" until the stream's later time and
took the difference for a queue. A packet now enters no earlier than the link's last use, and the slip counts as
lateness. The link's tests had missed it because they only ever moved time forward.

**Addresses.** A restarted replica must find its port free, which an ephemeral port cannot promise. Each lab
claims a `127.x.y.0/24` by binding one socket in it, and uses low ports there.

**A site's downlink.** An uplink's queue can be computed when a packet is sent, because packets enter it in the order of
sending. A downlink's cannot: a packet from 150 ms away would book the wire ahead of one that is sent later from 10 ms away,
and that one would see a queue that does not exist. So whoever holds a packet offers it to the downlink when it reaches the
site (`Inbound`). The simulator does so at the exact time for datagrams and TCP segments, and up to 1 ms late for catch-up.
