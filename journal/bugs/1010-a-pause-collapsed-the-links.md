# 1010: A long pause collapsed every link to the replica

**Found in** [the longest waits of `weather`](../the-longest-waits.md), which had risen from 0.56 s to 1.3 s since release 0.3.0.

**How it showed.** When a replica resumed after 30 s, its peers' rates to it fell from 122 MB/s to between 16 KB/s and 1 MB/s, and grew back over about 4 s. Meanwhile they shed control messages,
and with them the outcomes that answer a lagging replica's clients. Those are repeated after 1 s, so its clients waited up to 1.3 s. Its catch-up began 2 s late.

**Cause.** A link's gauge remembered its last 4,096 transmits, which is 16 s at light load and as little as 4 s under load. A replica that resumes first reports on what its socket has held, which is older than that.
All that was sent from then to the oldest known transmit seemed lost: 2 MB of 2.1, within 12 ms. The rate was cut. The next report spanned the pause, and would have been left out as an outage, but only the first report
with heavy loss is. No loss followed, so the cut seemed to have helped.

Release 0.3.0 has the same gauge. But it timed packets when it read them, so the held ones looked like a stall, and that undoes a cut. [The kernel's arrival times](../one-core-thread.md) took that luck away.

**Why no test showed it.** The player, and the links' own test network, still timed held packets as 0.3.0 did. Both now do as the kernel does.

**Fix.** A full list joins its transmits in pairs, and forgets none. Loss within a joined pair is counted with the next report, as loss within one transmit was already.

| other option | why not |
|---|---|
| Ignore a report that is older than the list | On a network with round trips of over 4 s, a busy link would hear no report at all. |
| A longer list | It only moves the length of the pause. |
| Repeat outcomes sooner | It hides the wait, and leaves the catch-up slow. |

**Test.** `a_link_keeps_its_rate_over_a_pause_of_the_receiver`. Without the fix the rate falls to 174 KB/s after 30 s.
