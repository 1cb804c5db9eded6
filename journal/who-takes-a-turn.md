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

**What it gains.** Not measured one by one: on a busy machine the differences between runs were larger than any of them. In one room, two alternated pairs on a busy machine could not tell these changes from the cadence alone.
