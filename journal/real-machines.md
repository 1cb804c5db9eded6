# Leaving the lab

**The problem.** The lab's clients have no TLS, its TCP is a relay that loses nothing, and all of its processes share one
clock. We wanted the same load and the same checker on separate machines. [The figures](../docs/real-machines.md).

## One load from seven processes

| option | |
|---|---|
| A coordinator that starts agents at the sites | Another protocol and another port, across the very links that are being cut. |
| Each site draws its own share from its own seed | Simple, but request numbers and values must be kept apart, and it is no longer the lab's load. |
| **Each site draws the whole load, and sends its share** | Chosen. Six of seven draws are thrown away, but a draw is cheap: values are made only when sent. |

Seven `drive` processes against `play` sent 149,983 timed appends in 30 s, and `run` sent the same number. Since the sites
never talk, none knows when the others are done, so each waits out a client's whole patience before it reads back.

**Clocks.** Only two checks compare times across sites: real-time order, and the freshness of linearizable answers. Both
now take every answer to have come a stated tolerance later. Sessions stay on one machine and need none. We expected to
need tens of milliseconds, and needed zero. Our explanation is that a request takes a good part of a round trip to be
ordered, so a small error of the clocks cannot put it before an answer that seemed earlier.

## What differed from the lab

The first healthy run had a p99 of 318 ms, against about 280 in the lab. Six sites had a p99 within 7 to 18 ms of their
median; syd's was 363 against a median of 286. Its machine, which also ran its load, was losing 45% of its time to other
guests. Since syd is the farthest site, the slowest 1% of all appends are simply syd's slowest 7%. In the next run it lost
0 to 3% for the first 35 s, and p99 was 272 and 271; later it lost 32 to 45% again, and p99 went back over 310.

With 1% loss, p99 was 409 ms against about 280 in the lab. We first suspected clients' TCP, which the lab spares. But six
sites looked as they do without loss, and nearly every wait over 330 ms was at sin, from second 84 to 92: the very seconds
in which sin's machine lost 10 to 16% of its time. A later 109 s with the same loss had 288. Both explanations rest on
timing alone, since we had no quiet machines to repeat them on. Nor do we know why so modest a shortage cost sin over
100 ms. If its clients moved to another replica, then TCP's loss did play a part.

The catch-up after the 15-minute cut took 14 s, where a starved lab had needed 217 s. The links here had no cap and the
code was newer, so this does not show that the lab's case is cured.

## A cut-off replica's memory

It grew by 0.4 MiB a second with nothing to apply, and we feared a leak. Our first guess was QUIC's record of unacknowledged
packets, and the growth did halve at about the time when the links fell back to a trickle. The other half never stopped.
In the lab, we cut off one of three replicas for 155 s. With no reads it went from 19 to 38 MiB. With 1,000 linearizable
reads a second it grew by 3.5 MiB a second, and stopped at 260 MiB after 65 s, which is `WAITING_READS_MAX`.

So a read on a pipeline waits on after its client has given up, and costs 3.5 KiB. At a site's 71 reads a second the limit
takes 15 minutes to reach, which is why no test had shown the plateau. At the limit, stale reads were refused too, since they shared it.
[Both are fixed](reads-are-barriers.md#reads-that-nobody-waits-for).

## What we got wrong

- We planned for three clusters side by side and got eleven machines, late. The hour of random faults was the casualty.
- `operations.md` did not mention the socket buffers; only `transport.md` did. These machines already allowed 4 MiB, so we
  did not see the harm.
- Two runs were void through our own scripts: replicas started before the last ones had let go of their ports, and a start
  time passed while programs were being copied. Both times the programs refused, and said why.
- After the power loss on all seven, the load itself ran up to 0.8 s late (p99): clients that resend five seconds' worth of
  requests at once filled their two cores.
