# Many watchers: pages that are encoded once, and turns in place of evictions

**The problem.** One value of 1 MB, sent to 3,000 subscribers, took a replica to 2.8 GiB. With 400 subscribers, about 20 never got it. One Go client's subscriptions beyond 4,095 got neither entries nor an error.
A burst reached 1,000 watchers at 0.37 of etcd's rate. [The shared tail](shared-tail.md) had read the log once, but everything after that was done for each subscriber:

| cause | effect |
|---|---|
| Each subscriber cloned its entries, and tonic encoded them into a buffer of the stream's own. That buffer stays at its largest. | 1 MB for each subscriber, for as long as it lasted |
| The charge came after the response was built, and its only remedy was to close the largest connection. | 400 MB against a limit of 256. An evicted client started over, and evicted the next. |
| HTTP/2 allowed 4,096 streams. | A client library waits for a stream in silence. |
| The delay window began at 12 kB, also within one machine, and took a busy client for a queue. | Half a megabyte left in pieces of 3 to 12 kB, with an acknowledgement for each. |
| The tail slept 5 ms after each page. | 2.5 ms more for a lone watcher |

## The design

- **A page is encoded once**, as the repeated field of a response. Protobuf lets fields come in any order, so a response is its own small header and then slices of pages. Tonic still decodes the request and sends errors, but gets no messages to encode.
- **Memory is granted before it is used**, from plain semaphores: the owner's third, then the total. Pages and copies have separate totals, so that nobody who holds one kind waits for the same kind.
- **A selection holds its pages weakly while it waits.** Otherwise each waiter would keep a page alive that nothing had counted. If the page has gone, it selects again.
- **A paced subscriber's page is only a cache.** Its cursor is what has been sent, also within a snapshot, so the page is dropped after 250 ms without an acknowledgement.
- **Large responses take turns**, by connection, by owner and for the port. A turn lapses after 50 ms.
- **Eviction remains for clients that do not read**, and only while others wait for their memory.
- **The tail wakes subscribers in waves**, and a connection with many of them gathers its writes.
- **A client says that it is local**, and is then not paced.

| option | verdict |
|---|---|
| Charge every response in full, but wait and do not evict | It is the simplest. But 400 subscribers on slow links would get one value 64 at a time, where sharing needs no wait at all. |
| Charge a shared page to its first reader | If that reader leaves, the others hold it for nothing. So pages from the store are shared only within one owner, and the tail has a limit of its own. |
| Hand HTTP/2 small copies, and read a page again in mid-message if need be | Nothing is pinned, but 20,000 subscribers with two chunks of 16 KiB each are 640 MB. |
| A filtered copy of each page for each prefix | It is one more cache. Runs of 16 KiB or more are sent as slices, and shorter ones are cheap to copy. |
| Let the server decide who is local, from the acknowledgements | In a herd the first acknowledgements are all late. The kernel's round trip ends at the first proxy. The client has measured it already. |
| Previous values in a shared tail | It would look up every entry of the log for one narrow watcher. The tail only wakes such a watcher, which then reads the store in its owner's turn. |

These were compared by argument, and not built.

## Measurements

On a busy machine, with a load average of 70 to 160 on 32 cores, one run each. The clients are the Go library.

| | before | after |
|---|---|---|
| 1 MB to 3,000 subscribers: the replica's peak | 2.8 GiB | 151 to 296 MiB |
| 1 MB to 400 services | about 20 never got it | all within 1.6 s, with a peak of 65 MiB |
| 4,200 subscriptions on one connection | 105 got nothing | all got everything |
| 26,000 idle watchers: the replica's peak | | 274 MiB |
| 20,000 watchers on 100 connections: two values of 100 kB | | all within 2.4 s; 242 MiB |
| The same, when all start from a snapshot of 200 kB | | all ended, on their first connections; 452 MiB |

**3,000 Go clients in one process did not all get their megabyte within 6 s.** That process had under three cores. Its clients fell 4 s behind on their sockets, hung up, and then spent the time on handshakes. The replica closed only
connections that had yet to finish theirs. Turns for the whole port did not change that, and were kept for the other callers' sake.

Two more changes, measured together, with 20,000 watchers of two appends a second:

| | another client's appends, p99 | the watchers' p50 | the replica's CPU for a delivery, with 1,000 watchers |
|---|---|---|---|
| Wake all at once; a system call for each frame | 229 to 318 ms | 156 to 195 ms | 44 and 52 µs |
| Wake 64 at a time; gather a connection's writes | 13 to 15 ms | 96 to 98 ms | 35 and 39 µs |

An answer comes from another thread, and so joins the runtime's shared queue, behind every subscriber that was woken.

**The burst is not at twice etcd's rate.** With 1,000 watchers and 512 puts of 1 KiB, the ratio went from 0.37 to between 0.8 and 1.5, and the servers now use 0.4 to 0.5 of etcd's CPU. In a long burst the replicas' serving
threads took a seventh of the time that the clients of both systems did. Both Go clients allocate and copy each value, and took 1.7 and 1.8 s of CPU for one burst. So the client is the limit.

- gRPC for Go clears a buffer of 1 MiB for any message over 32 KiB. The library now joins a response's frames itself.
- A local window of 1 MiB let a thousand subscriptions hold a gigabyte in the client. It is 256 KiB, in responses of 64 KiB. Neither change could be told from the machine's noise.
- Values could be slices of the response, with no copy. But a cache that keeps one value would then keep 64 KiB. Not built.

## What remains

- A node takes 4,096 connections, so 20,000 watchers must share some.
- JSON is built for each subscriber, in its turn.
- A local subscriber on a link of under 100 Mbit/s can fill that link's queue while it catches up.
