# A splice below HTTP/2, and why a client and the door stay dear

**The problem.** In `weather-50k` the lab's clients took 98 µs an append, four times what a replica does. The target was 40. **They now take 75, so it is missed.** The door and a lone put were
to get cheaper too, and did not.

## Where the time goes

Most runs here are *half* of `weather-50k`: 200 clients on four threads, 25,000 appends a second, no faults, data in memory, on 16 cores of a busy EPYC. One thread has the load that it has at full size.

| system calls for each append, traced | the clients | the door |
|---|--:|--:|
| Writes | 1.22 | 0.84 |
| Reads with data | 1.01, of which 0.17 are bare heartbeats | 0.93 |
| Sleeps | 0.25 | 0.14 |
| … after which the thread is on another core | 0.07 | 0.04 |
| Settings of the lab's timer | 0.61 | |

So an append is one message each way, and two turns of the router. Little can be merged without waiting.

**A miss of the second cache costs 170 to 390 ns here.** That is a chase of pointers through 4 to 256 MiB. Through 1 MiB, which is that cache's size, it is 17 ns. A client's state does not survive the 8 ms between two of
its calls. So 100 µs are 300 to 500 misses, and the instructions hardly count.

| share of the clients' threads, one profile each | before | with the splice alone |
|---|--:|--:|
| The profile's total, µs an append | 120 | 106 |
| Kernel | 26% | 32% |
| h2, hyper, tonic, their tracing and channels | 12% | 0.4% |
| tokio | 12% | 12% |
| The router | 10% | 11% |
| The rest of the library | 9% | 13% |
| Allocator and `memmove` | 12% | 13% |

**The roofline.** The kernel takes about 32 µs, of which half is `sendto`, which on loopback includes the delivery. The lab's own draws, values, digests, tasks and timeouts take an estimated 10. **So a library that cost nothing would
just miss 40.** One with a single object for a client and one for a call might add 10 to that.

## The splice

Three ways were open to take gRPC's libraries off a message's path.

| option | verdict |
|---|---|
| A second connection, or a second protocol | No. Subscriptions and `Client::channel` rely on the pipeline's connection to say which replica, cluster and history they have reached. |
| Driving `h2` ourselves | No. tonic's `Channel` is in the API, and must own its connection. And h2 was most of the cost. |
| **A layer between TLS and HTTP/2, which takes stream 1's data out and puts ours in** | Built: `client/src/net/splice`. |

tonic still opens the stream, reads its status and ends it, so the splice knows nothing of headers. The wire is unchanged. The driver writes a request straight to the socket, and the task that reads the socket runs the router. Both use a
buffer of the thread, which stays in the cache.

[We had thought](cheap-client.md#not-built) that sharing flow control would take a second HTTP/2. It takes one rule: the connection's updates first repay what the pipeline has used, and the library hears of the rest. Two things were not obvious:

- A new stream window counts only from the library's acknowledgement, since `h2` as a server goes by the old one until then.
- The library may believe in more window than there is, so the splice cuts its frames to what is left.

The cost is one more copy and one more task for whatever else crosses that connection, such as a subscription within a site. QUIC has no splice. In one pair of runs of `steady`, which has seven subscribers, the clients
went from 405 to 343 µs an append, and the subscribers' p99 from 277 to 276 ms. We did not time a subscription at its highest rate.

The tests put the splice between two ends of `h2`, with small windows that keep changing. They failed when we removed either of those two rules, or the one that keeps a block of headers whole.

## Each change by itself

Runs differ by a tenth, so the last column divides by the lab's `links` threads in the same run, which none of these changes touch. Each row is one run, and only the first change is clearly beyond the noise.

| half, each on top of the last | µs an append | over `links` | gain |
|---|--:|--:|--:|
| Before, two runs | 112, 108 | 3.30, 3.52 | |
| **Library:** the splice | 96 | 2.98 | 10 to 15% |
| **Library:** the router's vectors lie within it, and a call's attempts within the call. About seven allocations fewer. | 88 | 2.99 | none that shows |
| **Lab:** each thread's clients are made together, and its requests counted apart. A drawn append allocates nothing. | 90 | 2.93 | 2% |

The lab also sets its timer once for each ring, and not once for each task that the ring woke. That was timed only in the whole, below. So of the 23% there, 10 to 15 points are shown to be the library's. The rest may all be the lab's
own, and no user gets that. The clients share nothing that they did not share before, but for the two buffers of a thread.

## At full size

`8bd321c7` and `0ee7d169` in turn, `sim` builds, on a quiet machine with 32 cores. Each run played 8 s of `saturated`, and then the first 28 s of `weather-50k`. Every append was answered and every promise kept.

| | before | after |
|---|---|---|
| Core-seconds withheld | 17.6, 3.9, 0.8 | 1.8, 1.2, 0.6 |
| `weather-50k`: **the clients' µs an append** | 107.6, 98.0, 98.7 | **76.0, 75.5, 74.0** |
| … the lab's cores | 7.2, 6.6, 6.6 | 5.4, 5.4, 5.3 |
| … p99, ms | 351, 338, 335 | 324, 336, 334 |
| … `door` + `service` + `streams`, µs | 10.3, 9.2, 9.3 | 8.9, 8.8, 8.7 |
| … a replica's cores | 1.50, 1.26, 1.27 | 1.24, 1.22, 1.20 |
| `saturated`: the clients' µs | 17.0, 15.8, 13.9 | 13.4, 12.9, 12.9 |
| … thousands a second | 128, 194, 206 | 197, 186, 202 |
| … p99, ms | 1,325, 363, 349 | 358, 607, 350 |

A replica's 4% is not a gain of its code: `core`, which was not touched, fell as much. The only change there is one look at the replica's status for each append, in place of three, which was 2.4% of `service` with callers that batch.

## Wrong guesses

| guess | test | result |
|---|---|---|
| The splice saves a quarter | Above | Half of that. The first to touch a line pays for it, and the router and the kernel took over part of the bill. |
| Neighbours that share a line of the cache are much of the lab's cost | Above | 2% at most |
| A core that halts comes back cold | An idle spinner on every core | 2.91 over `links`, against 2.93 |
| Misses of the TLB | Huge pages for all processes | 2.90. Everything was 6% cheaper in that one run, which is within the noise, and a replica took 66 MiB more. |
| The allocator, which is 8 to 19% of these threads, hands out cold blocks | A stack of recently freed blocks for each thread, in front of mimalloc (`ee45a288`). Three of seven replicas had it, and then three others. | A replica took 2.6 and 2.3% less. The clients gained nothing, or 4 to 12% with callers that batch, in one run. **Reverted:** that does not pay for an allocator of our own, in `unsafe` code, that must also be emptied when a thread ends. |

## What stands in the way of a cheaper door

`door`, `service` and `streams` take 8.8 of a replica's 24.5 µs. A replica at 1.0 cores needs 4.5 less.

| part | the measurement | what would cut it |
|---|---|---|
| The door's kernel, 2 µs | 32% of the thread: 0.9 reads and 0.8 writes for each append | Fewer messages, which costs waiting time |
| Its h2 and the port's layers, about 1.8 µs | 28% | A splice. By the client's result it would gain 0.8 µs, or 3% of a replica. It would face hostile peers without h2's guards, beside a second path for pipelines that are not stream 1. Not built. |
| Its decoding, checks and allocations | The rest. No function has 4%. | About 2% of the door for each copy or clone that is removed |
| `service`, 1.5 µs | Three sleeps for each read or probe that arrives | Rounds, for which [a reader must not wait](the-door-in-step.md#what-changed) |
| `streams`, 0.9 µs | Without faults it serves only the 1.4% of calls that go to a distant replica. Each takes about 15 datagrams from the replica: heartbeats, and a parity for each. | A heartbeat that carries the last one's bytes, in place of that parity. A loss would then wait 20 ms and not 8. Not tried. |

## A lone put

On this machine our rate is 0.65 to 0.73 of etcd's on a disk, and 0.54 to 0.59 with the data in memory. The target of 1 is missed. This is one traced put of 2.2 ms, in memory:

| step | µs |
|---|--:|
| `service` reads the call, and `core` wakes | 240 |
| Four turns and their wake-ups, and the WAL's writes | 780 |
| **The anchor's sync, which is on the disk even then** | 270 |
| `apply`, and `service` until it has written | 280 |
| The Go client, until its next call has woken `service` | 680 |

etcd's whole put takes 1.0 to 1.3 ms, with a client on the same gRPC. The replicas' part of ours is 1.6 ms, so no client could reach it, and the port has about 0.4 of that.

In the Go library, we woke the driver's goroutine before a caller's and not after it, so that the caller would run next. In three alternated runs each, the ratio was 0.55 to 0.63 before and 0.41 to 0.66 after. That one line was not kept.

## Between releases, calls stay on TCP

[The fixes of 2204 and 2210](bugs/2204-calls-stopped-when-udp-failed-during-the-switch.md) changed the shortcut's format. This is what that costs in half, with the first proposer paused for 9 of 12 s. One run each, on a busy host.

| library | replicas | p99, ms | the worst site's | core-seconds withheld |
|---|---|--:|--:|--:|
| This release | This release | 316 | 383 | 14 |
| This release | 0.4.0 | 354 | 516 | 5 |
| 0.4.0 | This release | 379 | 487 | 21 |

**We found no cure that keeps both fixes.** An end of 0.4.0 proves nothing of its stream, so one that accepts its datagrams has 2210 again. And once it has heard an offset it takes all later bytes for frames, so its peer cannot give the switch
up, which is 2204. It costs nothing while each client's own replica serves it, and ends when both sides are upgraded.
