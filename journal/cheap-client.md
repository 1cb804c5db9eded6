# What an append costs in the client

**The problem.** The Rust library took 90 to 100 µs an append in `weather-50k`, which was 70% of the lab. The aim was 35. **We missed it, and the lab is no cheaper.** The changes below gain 2 to 8% against mock replicas, which does not show in the lab. They do bound what an overload costs.

`cargo run --profile sim -p quorumline-client --example cost` runs many clients on one thread against mock replicas, and prints that thread's time. The host withheld a third to a half of the processor throughout, so we compare only binaries that ran at the same moment.

## Where the time goes

| share of the thread, in one profile each | before | after |
|---|--:|--:|
| Kernel | 26% | 29% |
| tokio: tasks, channels and timers | 17% | 12% |
| `memmove` | 13% | 7% |
| h2, hyper, tonic and their tracing | 9% | 14% |
| The router, and the rest of the library | 14% | 16% |
| Allocator | 7% | 6% |

**Our guess was wrong.** We had blamed the five tasks that a call passes through. But a switch of tasks costs a fraction of a microsecond. The cost is cold caches: each wake-up of the thread runs the kernel's TCP, h2, the router and the allocator once, from memory, for a handful of appends.

| the same binary, side by side | appends for each wake-up | µs an append |
|---|--:|--:|
| 48 clients, 6,000 appends a second | 6 | 56 |
| 100 clients, 12,500 a second | 12 | 38 |
| One client, 6,000 a second | 6, in one message | 20 |

So a process with one busy client, which is what users run, is near 20 µs already. The lab is the worst case, with 400 clients whose calls almost never share a message.

## The changes

| change | its gain |
|---|---|
| The task that reads a pipeline runs the router itself, with no channel between. It no longer polls its link's timers, nor the socket its credentials, for each message. A call's future leaves out its rare waits, and the router's map holds boxes. | Together, in three pairs of runs: 50.2, 58.9 and 61.3 µs became 49.0, 55.5 and 56.1. We did not measure them apart. |
| **Reviews of late calls pause.** Any change in a replica's standing made the router look at every open call, and in an overload that is thousands of calls, many times a second. The next review now waits 0.1 ms for each call that is older than 750 ms. | With 3,000 late calls and a replica that flaps every 20 ms, at most 10 reviews in 2 s, where each of the 100 flaps caused one. A call that is late already may wait up to 500 ms longer to move. One recording changed, and all three routers have the rule. |
| Python: callers resume before the tick, so one tick serves an answer and the next call. The timer moves only earlier, and an ID is built without `dataclasses`' copies. | The event loop's time for a put, in one pair of runs: 6% less with one caller, and 14% less with 64. |

One turn takes all the responses that have come. With a turn for each, the first response after a stall of the client would have made its replica seem silent.

## In the lab

The first 32 s of `weather-50k` on 32 quiet cores, with the same replicas. [The waits of these runs](calls-over-udp.md#the-result) are with the shortcut's.

| client | threads | the clients' µs an append | the lab's cores | p99, ms |
|---|--:|--:|--:|--:|
| Before, three runs | 8 | 96 to 102 | 6.6 to 7.0 | 414 to 520 |
| After | 8 | 109 | 7.5 | 343 |
| After | 6 | 95 | 6.8 | 327 |
| After | 4 | 78 | 5.8 | 504 |

At 8 threads the clients cost more than before. The shortcut sends more packets than TCP did during the pause, which may be why; we did not profile that run.
Fewer threads are cheaper, as the mocks predicted. But four were 97% busy, and added 160 ms to the p99, **while the lab reported only 6 ms of lateness**. That figure does not show a full client thread, so look at the clients' cores too. We kept eight, since six leave little room on a host that withholds processor time.

## Not built

| option | why not |
|---|---|
| Driving `h2` directly | It would save about a tenth, by the profile. `Client::channel` returns tonic's `Channel`, which owns its HTTP/2 connection, so that would need a bridge or a second connection. |
| Writing the pipeline's frames below `h2` | About a fifth, but both would share the connection's flow control. That is a second implementation of HTTP/2. (It [was built later](a-splice-below-http2.md).) |
| Holding a call for 2 ms, so that it shares a message | By the rates of `weather-50k`, a fifth fewer messages. It buys processor time with p99. |
| Huge pages | 48.7 µs became 47.1, with 92 MB of them granted. |
