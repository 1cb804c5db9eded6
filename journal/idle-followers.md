# What an idle follower costs

**The problem.** We wanted 1,000 followers of prefixes. One whose prefix got no entry still took 0.018 to 0.021 cores and 230 to 270 wake-ups a second, while another service appended 200 times a second
(busy machine, three runs). It had 10 threads and 5 MiB of its own. Its source told it every 20 ms that the log had moved, and it synced its disk every second to record that.

Those empty responses matter only to a call that waits for a position: a linearizable read, a forwarded append, or a stale read from a session that is ahead.

| option | verdict |
|---|---|
| Send empty responses less often to every follower | Each linearizable read at a follower of prefixes would wait up to 200 ms more. |
| The follower asks for progress by a call of its own | The feed is on QUIC and the calls are on TCP, so the source would need a table that joins them. |
| **The follower opens its subscription again, and says whether it is idle** | Chosen. A quiet feed has nothing in flight, and the new stream opens while the read's barrier is under way. |
| One worker thread | Idle threads cost nothing, and an edge may have thousands of watchers. |

A hub would seldom be idle, since the barriers of the followers below it wait for positions.

**The gain,** with 100 followers on a busy machine, in one run each. It includes three smaller changes: no sync for positions alone, a slower health report, and no timer while no response is unsent.

| | before | after |
|---|--:|--:|
| An idle follower, cores | 0.019 | 0.007 |
| Its wake-ups a second | 255 | 87 |
| With 100 watchers of an entry a second, cores | 0.028 | 0.016 |

Holding each follower to one core, and so to one worker thread, saved another quarter on an idle machine: 11.7 cores for 1,000, against 14.8. [The runs at full size](full-size.md) came after what follows.

**What we could not judge at first.** With 20 followers at a load average of 130, the p99 from append to watcher was 57 to 165 ms in every phase. With 100 it was 0.1 to 10 s from run to run, and worst in two runs
of three while a hub was frozen. A follower that moves without catching up doubles the time that it gives the next source, which may be why. That needs an idle machine.

**On paper, 10,000 followers** need 250 hubs, or a third tier of ten. Each hub takes the whole log, 40 Mbit/s at 5,000 appends a second, so without that tier each of seven replicas would send 1.4 Gbit/s.
Barriers are shared at each hop, and so do not grow with the number of edges.
