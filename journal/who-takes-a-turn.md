# Who takes a turn

**Problem.** At 5,000 appends a second a replica took 0.71 cores, and its profile was flat: no function had 4%. The cost is in waking threads, and in running a turn on a cold cache, which takes 90 to 220 µs. A trace of one put in one room showed eleven
wake-ups in a row.

| option | verdict |
|---|---|
| Run the protocol on the transport's thread | The fewest wake-ups. But at the highest rate the two need 4.7 and 4.2 µs an append, so one thread would end at 110,000 a second, and a long turn would leave the socket unread. Not built. |
| Whoever has an input takes the turn, always | Turns move between cores, and each finds a cold cache. Not built. |
| Let the service's threads take turns too | A turn gives answers, whose callbacks take the locks that a caller may hold. Not built. |
| Spin before sleeping | Burns the processor time that we want to save. Not built. |
| Read the socket only every millisecond | The links' estimates need true arrival times, and quinn-udp 0.5 does not pass on the kernel's. Not built. |
| **Choose by the round trip** | In one room the transport's and the WAL's threads take short turns themselves. Across regions the replica's thread rests for up to 1 ms after a turn, while inputs are dense. |

Three smaller changes came from the same trace:

- **Up to ten datagrams leave from the thread that made them.** Larger bursts still go to the transport's thread, which then shares the work.
- **The socket is watched only for reading.** Tokio's socket is always watched for writing too, and Linux then woke the transport's thread each time that a packet had left.
- **Repairs and reports that fall due by the clock wait up to 5 ms for the next message.** By our count they were 950 of a replica's 2,450 sends a second.

The most that one system call sends also rose from 10 packets to 40.

**What it gains.** The changes were not measured one by one. In one room, two alternated pairs on a busy machine could not tell them from the cadence alone, so borrowing turns has yet to show that it pays.
Across regions, `steady` on an idle machine gave these medians of three alternated runs, without link-time optimisation. The other changes of those days are in them too.

| cores a replica, and wake-ups a second | transport | replica | WAL | apply | service | all |
|---|--:|--:|--:|--:|--:|--:|
| `dedae7dd` | 0.30, 3,315 | 0.45, 3,153 | 0.11 | 0.10 | 0.58, 9,139 | 1.56 |
| `92a13f1e` | 0.16, 2,938 | 0.35, 1,949 | 0.09 | 0.11 | 0.58, 9,275 | 1.31 |

The p99 was 273 ms in five of the six runs, and 274 in one of the old code. The figures are too high by some fixed share, since reading the threads' counters lengthened the window that we divided by, so only compare them with each other.
We had expected the rests to leave under 1,000 turns a second. Each rest is a wake-up of its own, which the count includes.

At 50,000 appends a second, in 16 s of `sustained`, the p99 was 1,594, 338 and 320 before, and 330, 778 and 296 after. The lab was itself 5 to 6 ms late in the two bad runs. No thread used more than 0.75 cores.

## What is left

- **The service's threads** are now the largest part at the brief's load.
- **A turn is still about as dear.** Each runs all of the strategy, and looks at every open slot.
- **In one room, 64 callers wait for the disk.** Their groups are over 8 KB, and so take two syncs of a growing file. [Larger spares](one-sync.md#larger-spares-where-a-majority-is-near) have since cured that.
- **Payloads are still copied as often, and written twice.**
