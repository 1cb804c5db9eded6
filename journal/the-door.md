# The door: an append's way from the socket to the lane, and back

**The problem.** In `weather-50k` the `service` threads were a replica's largest cost: 16 of 45 µs for each append of the cluster, and 74 of 177 µs
in `steady`. A seventh of the appends pass each replica's port, so that is over 100 µs for each of its own. With 400 clients nearly every message holds one
append, one answer or only a heartbeat. Each passed through h2, two tasks, a channel, tonic and a timer, and woke a thread, which often woke another.

The goal was 3 µs and 15 µs. **It was missed: the result is 11 and 67**, of which the door itself takes 8.5 and 41.

## The design

| part | before | now |
|---|---|---|
| Waiting callers, in `replica/src/waiters` | Three B-trees. Every replica searched one for every command of the log. | A table by ticket that is used like a ring, and a table by a seeded hash of the request. Another lane's command costs one probe. |
| Hand-over to the replica | A lock, a wake-up and five boxed callbacks for each append | A lock for each poll of a connection, and a wake-up for each round. A plain append's token is a number. |
| A pipeline | A task that read, a stream that wrote, and a timer | One future that its connection polls, straight on h2's two stream handles (`port/src/duplex.rs`) |
| Its rules | In that code, and copied in the simulator | `core/door`, without I/O. The player runs it. |
| Threads | Four, woken for each message | Across regions one, which rests up to 1 ms between rounds while it is busy (`port/src/door`) |
| Unary writes, such as etcd's puts | A task for each | The connection polls them itself, and hands in the appends of one read together |

**The door never waits.** An append is *plain* if it has a request ID, needs no audit line, and its answer needs no reads. The door checks it with `try_read` on the
state machine, or else against the rights in the store's summary. Everything else goes to a task on the caller's share of the threads: reads, denials,
retries that have an outcome, marks that are ahead of the store, and messages over 64 KiB. While that task starts calls, the pipeline reads no more, which keeps a client's
appends in order. The door only ever says "submit". Every refusal is the old code's.

Two things needed the store's lock where we had not expected it:

- Nearly every slot begins an epoch, so checking a session's mark took the lock for almost every message. A pipeline now remembers the last mark that it
  checked and the last that it sent. A follower does not, since it may replace its history.
- A retry of a written append must not be told `DISK_FULL`. If the door could not look its outcome up, such a refusal is looked at again in a task.

**The door has no fair shares, and no second thread.** The plan was several doors, each with a queue for each owner. That would have been a second copy of the port's
rules. Instead, a round that takes over 8 ms sends the connections that it has not served back to the runtime for about 2 s, where the shares apply. The first version judged a round by the wall clock. On a starved host it then sent
everyone away, to the dearer path, so it now counts the thread's processor time.

## What it gained

Builds with `--profile sim`, alternately on 32 cores, data in memory, no TLS for clients. The parent is "Keep a continuous backup, and restore it to a point". It already has the new tables of waiters, which were not timed alone. The host withheld
0.1 to 6.4 core-seconds in a run. Every append was answered.

| | before | with the door |
|---|---|---|
| `weather-50k`, 20 s: `service` + `door`, µs | 15.1, 16.6, 16.8 | 2.2 + 8.4, 2.5 + 8.5, 2.5 + 8.7 |
| … a replica's cores | 2.38, 2.27, 2.29 | 1.95, 1.99, 2.03 |
| … p50, ms | 256, 197, 196 | 191, 191, 190 |
| … p99, ms | 1,277, 371, 333 | 343, 354, 307 |
| `steady`, 15 s: `service` + `door`, µs | 74, 73, 77 | 27 + 41, 27 + 41, 25 + 39 |
| … a replica's cores | 0.89, 0.87, 0.93 | 0.89, 0.90, 0.83 |
| … p99, ms | 273, 273, 275 | 274, 274, 273 |

So a third of that cost is gone at 50,000 a second, and a tenth at 5,000, where the replica's total did not measurably move.

In one room, with three replicas on one disk, `testing/lab/versus` gave these in three rounds of 1 s. "Door" forces connections to the door, with no rest.

| rate over etcd's | before | now | door |
|---|---|---|---|
| Our Go client: put, 1 caller | 0.73, 0.63, 0.71 | 0.63, 0.72, 0.78 | 0.58, 0.63, 0.60 |
| … 64 | 1.12, 1.12, 1.09 | 1.18, 1.15, 1.12 | 1.17, 1.17, 1.17 |
| … 1,000 | 2.08, 2.05, 2.06 | 2.09, 2.05, 2.12 | 2.11, 2.11, 2.07 |
| … stale get, 1 | 1.24, 1.24, 1.35 | 1.42, 1.45, 1.44 | 1.22, 1.38, 1.40 |
| … stale get, 64 | 1.84, 1.74, 1.87 | 1.79, 1.83, 1.83 | 1.53, 1.50, 1.55 |
| etcd's client: put, 1 | 0.64, 0.67, 0.59 | 0.58, 0.65, 0.56 | |
| … 64 | 1.04, 1.01, 1.04 | 1.12, 1.02, 1.02 | |
| … 1,000 | 1.92, 1.87, 1.93 | 1.96, 1.98, 1.88 | |
| … the servers' µs for each of those 1,000 | 156, 161, 161 | 129, 136, 127 | |

- The door's thread gains nothing in one room, and costs each read two hand-overs. So connections move to it only where a majority is over 5 ms away.
- Polling unary writes in place saves a fifth of the servers' processor time under load, and gains no rate. Lone puts through etcd's client were lower in all three pairs, by 0.02 to 0.06, which is within the spread.
- **The targets of 1.5, 4 and 6 are far off, and the port is not what holds them back.** A lone put takes 2.3 ms, 64 callers wait 5 ms and 1,000 wait 16 ms, while a whole stale get takes 0.3 ms.
  The rest is [turns and syncs](a-lone-put.md).
- A lone keep-alive was not changed. etcd's leader answers it from memory, and we ask a majority, which needs no clock.

## A second protocol, or h2

The commit "Try a second protocol for pipelines: gRPC's messages with no HTTP/2" has the same messages straight on TLS, and a load generator for both. One replica served 57 clients with TLS, one append of 1 KiB in each message, and heartbeats.
Both carriers ran at the same time, on a host that withheld nearly half of the processor, so only the ratio means anything.

| µs of `door` and `service` for each append | h2 | no h2 |
|---|--:|--:|
| 714 a second | 401, 419 | 374, 303 |
| 7,143 a second | 63, 77, 64 | 54, 68, 47 |

**h2 stays.** The second protocol saved 7 to 28% of those threads, and 15% at the median. That is an estimated 1.5 µs of a replica's 40 at 50,000 a second. It would need its own windows, pings and errors, in three libraries. Subscriptions and objects would need a second connection, which a
load balancer may send elsewhere. And etcd's clients would gain nothing.

## The roofline, and what is left

At 5,000 a second a replica's door handles about 700 appends, 700 answers and 2,000 heartbeats a second, in 0.2 cores. That is about 60 µs a message, where a write to a socket takes 4 µs in a hot loop. A profile of it has no peak: nearly half is the kernel's
sends, which on loopback include delivery, and the rest is spread over some hundred functions. The likely cause is that each connection's state has left the caches before its next message. No counters were read to confirm that.

We had guessed that the stack of libraries was half of the cost, and that gathering would remove most of the rest. At 5,000 a second a round has only three messages, so gathering saves few wake-ups.

| left | why |
|---|---|
| Heartbeats: three quarters of all writes at 5,000 a second | Only fewer of them can reach 15 µs. Their interval sets how soon a client leaves a paused replica, so it must be judged in the player. |
| `service`: 2.5 µs at 50,000 a second, and 26 in `steady` | Reads and subscriptions. Each read wakes the runtime from the door. A get that is in memory could be answered at the door. |
| About ten allocations for each append, in decoding and translating | Parsing in place would be a second decoder, whose fingerprints must never differ. The allocator has about a tenth of the door's profile. |
| Unary calls and HTTP do not gather across regions | Their handlers may wait for the store. Through a follower or a proxy they arrive on a pipeline, and do. |
| The player does not rest | It runs the sessions, but not the door's rounds, marks or rights. |

Transactions without reads became plain after these measurements, since followers and proxies forward every write of etcd's clients as one. That change was not timed.

## Tests

Clusters on loopback never use the door's thread. With the switch of the second protocol's commit forcing them to, the `service` suite, the Rust client's conformance tests and 13 of the 22 `fairness` tests passed once.
`a_pipelines_appends_are_written_in_order_whichever_way_each_takes` fails if a plain append may pass one that waits for a task. No test covers the second look at `DISK_FULL`, or the remembered marks.
