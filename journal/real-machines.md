# Leaving the lab

**The problem.** The lab's clients have no TLS, its TCP is a relay that loses nothing, and all of its processes share one
clock. We wanted the same load and the same checker on separate machines. [The figures](real-machines-runs.md).

## One load from seven processes

| option | |
|---|---|
| A coordinator that starts agents at the sites | Another protocol and another port, across the very links that are being cut. |
| Each site draws its own share from its own seed | Simple, but request numbers and values must be kept apart, and it is no longer the lab's load. |
| **Each site draws the whole load, and sends its share** | Chosen. Six of seven draws are thrown away, but a draw is cheap: values are made only when sent. |

Seven `drive` processes against `play` sent 149,983 timed appends in 30 s, and `run` sent the same number. Since the sites
never talk, none knows when the others are done, so each waits out a client's whole patience before it reads back.

**Clocks.** Only two checks compare times across sites: real-time order, and the freshness of linearizable answers. Both
take every answer to have come a stated tolerance later. Sessions stay on one machine and need none. Early runs passed with
zero, and we took the clocks to be good. They were not: with nothing to discipline them they drifted apart by up to 22 parts
in a million, some 190 ms by the end of the hour, and so wide a tolerance would hide a stale read. Echoes between the machines
fitted a straight line to within 1.5 ms at p99, so we took that line out of each history and checked to 5 ms. For the final runs we
steered each machine's clock towards a fifteenth instead. They stayed within 0.6 ms of it, over round trips of 1.5 ms, so the
histories needed no editing and were checked to 3 ms.

**An hour's history** is 8 GB, and the checker holds all of it.

| on 2.5 million appends | peak MiB | |
|---|--:|---|
| As it was | 1,905 | Some 12 GiB for the hour, on a machine of 16. |
| **No spare room in parsed vectors; check and measure in turn** | 1,382 | Chosen. The report is the same to the byte, and the hour took 8.4 GiB. |
| A streaming checker | not built | It would have to forget old positions, and a new checker is a poor judge of a final run. |

## What differed from the lab

**The first runs blamed the system for the machines.** Their p99 was 409 ms under 1% loss and 349 just after a pause, against
about 280 in the lab. Three sites' load then shared a machine with their replica. With a load machine at every site, the
same cases gave 280 and 286, though single machines still lost up to 44% of their time to other guests. In a later run syd's lost
54% and the healthy p99 was 326. The other sites were within 18 ms of before, and syd's own p99 followed its machine second by
second: 285, 287, 299, 328 and 341 ms as the loss went from under 20% to over 55%. The slowest 1% of all appends are syd's slowest 7%.

**etcd's healthy p99 was 535 ms, against 354 in the lab.** We had blamed a starved machine. But the leader's connections had
resent nothing, and each site stalled by itself for some 300 ms, about every ten seconds. That is how often BBR, these
kernels' default, shrinks a connection's window to measure its round trip. With CUBIC it was 361. Quorumline's replicas
talk UDP, and had 274 under BBR. All final runs use CUBIC, which is Linux's usual default and the fairer to etcd.

**The 498 ms after three replicas returned was real.** For a second every site waited up to 880 ms, while echoes and
processors were calm. The lab shows it too (747), but `three-down`'s p99 over the whole run had hidden it.
[A returning replica's backlog](returning-at-peak.md) had a like effect after a cut; we did not trace this one.

**A real power loss is silent**, where the lab's closes sockets. With iad, sjc and lhr gone without a word, the worst wait was
1.3 to 2.2 s in five tries. Cutting or pausing those three in the lab gave 0.6 to 1.3 s in eight. With exactly four left, a
slot that was half decided needs whole rounds between the farthest sites; we believe that this is the cost, but did not trace it.
At `88b654b`, after the [work on sudden faults](sudden-loss.md), it was 1.0 and 1.3 s.

## A cut-off replica's memory

It grew by 0.4 MiB a second with nothing to apply, and we feared a leak. Our first guess was QUIC's record of unacknowledged
packets, and the growth did halve at about the time when the links fell back to a trickle. The other half never stopped.
In the lab, we cut off one of three replicas for 155 s. With no reads it went from 19 to 38 MiB. With 1,000 linearizable
reads a second it grew by 3.5 MiB a second, and stopped at 260 MiB after 65 s, which was the limit on waiting reads (now `OPEN_READS_MAX`).

So a read on a pipeline waits on after its client has given up, and costs 3.5 KiB. At a site's 71 reads a second the limit
takes 15 minutes to reach, which is why no test had shown the plateau. At the limit, stale reads were refused too, since they shared it.
[Both are fixed](quorum-reads.md#reads-that-nobody-waits-for).

## A load machine vanished

In minute 40 of the first hour (`631c94a`), sin's load machine was lost with its history, and there was no time for another hour. The other
six histories alone would not do: a seventh of the log would come from nobody. But every site draws the whole load, so sin's
appends could be drawn again and entered with their outcome unknown. That keeps every check of the other sites' answers, and
of those entries all but their conditions and fences. A new machine sent sin's share from minute 47. Both took a patched
`drive`, which we did not keep; the checker was the shipped one. Copy histories off their machines as they grow.

## The second hour

The first hour was not on the final code, and had three more holes. We ran it again at `88b654b`, with new machines.

| hole | what we did | what it showed |
|---|---|---|
| A lost history | Twice the memory for the load, and a copy of each history on another machine, a second behind. | Nothing was lost. `drive` peaked at 194 MiB, so memory had probably not been the cause. |
| No clean catch-up | One schedule for all faults, and none from a minute before the cut's end until the replica was whole. Faults were declared as the machines saw them, not as planned: the schedule slipped by up to 8 s. | 10 s to serve and 47 to be whole. It was 3.8 million entries behind, not the lab's 4.5: the cut took its site's writers too. |
| No old process | Two replicas were only paused and cut off. | They hold 100 to 200 MiB more than those that restart, and crept up by 1 to 1.6 MiB a minute at the median, and by less at their lows. Open files stayed at about 510. We guess that it is the allocator keeping what backlogs took, and did not check. |

It found no wrong answer. Three things are slow, and stay so:

- **A site whose cut has just ended** waits 2 to 5 s, and once waited 9.7 s: some 40 appends at gru, in the tenth of a second after a one-way
  cut of three sites. Its clients have up to 20 s of calls in doubt, and its replica is behind. We did not trace it.
- **An outage can refuse appends that would have been written.** After 11 s with no majority, replicas said `BUSY` to the backlog, and
  clients ended 14,470 calls at half their patience, which is [the margin's](backlog.md#the-margin) cap. The answers were true.
- **Two or three faults together** gave waits of 1 to 1.4 s about ten times, each for a second or two.

The hour's p99 stretch was 2.25, against the first hour's 2.00. The faults were drawn anew, with three times as many appends cut off, so the two do not compare.

## What we got wrong

- **`drive` could not play a scenario with leases.** Rivals wrote as soon as their site was ready, so the other sites found
  the log in use and refused to start. Its test had no leases; now it has, and demands silence before the warm-up.
- The first hour's kills ran on the machines' clocks and its partitions on ours, which ran half a minute late. So sin was killed
  12 s after the long cut ended, and that hour has no clean figure for that catch-up.
- `operations.md` did not mention the socket buffers; only `transport.md` did. These machines already allowed 4 MiB, so we
  did not see the harm.
- Several runs were void through our own scripts: replicas started before the last ones had let go of their ports, or a start
  time passed while programs were being copied. Each time the programs refused, and said why. The first of those voided
  one more run of etcd, before the second hour.
