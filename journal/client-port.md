# Bounding what clients can make a replica hold

**The problem.** A replica must stay under 1 GiB whatever its clients do. Limits for each request multiply: 4,096
connections, times 4,096 streams, times 8 MiB. Deadlines would bound that only in time, and would fail honest clients on
a network that is merely slow. (Whose connection is closed [has since changed](fair-port.md).)

**What we do.** Each request is charged its largest message each way, against one budget of 256 MiB. When that is spent,
the connection that holds the most is closed. Closing is always safe, because clients retry under the same IDs. Response
bytes stay charged until the socket has taken them, since a response ends long before a slow reader has it.

Peak resident memory of one replica in `tests/service/abuse.rs` (a debug build, one run each):

| attack | peak |
|---|---|
| 300 requests that stop after 7 of 8 MiB | 394 MiB (2,409 MiB without the budget) |
| 2,000 subscriptions to 1 MiB values that are never read | 470 MiB |
| 5,000 connections that never finish a request | 168 MiB |
| Four at a time of 8 MB messages made of empty writes or calls | 102 MiB |

**A bug.** The last row was 5,760 MiB at first. An empty write is two bytes of protobuf, or three of JSON, and about a
hundred in memory; an empty call also earns an error message. Every limit that we had was checked after decoding, and
the other tests sent only requests that are large on the wire. Large requests are now counted first, by decoding them
into parts of zero size.

**Subscribers.** Letting each read the Store whenever a slot is applied would be 10,000 reads every few milliseconds.
One task reads the tail and hands each watched prefix its latest step; a subscriber that misses a step reads the Store
until it has caught up. So the only state of a subscriber is a position.
