# Turns on the QUIC thread

**The problem.** One thread sends for all of a client port's QUIC connections, and its runtime serves their tasks in turn. So a service with many connections should get as many turns.
That was [listed as a bug](bugs/308-a-removed-members-key.md), and never measured.

**The measurement.** `cargo run --release -p quorumline-transport --example turns` has one owner read endless streams on many connections, beside one connection of another owner, on loopback and four cores.
It runs the transport alone, without the client port's TLS, HTTP/2 and limits. Real followers on those cores would run out of processor before the sending thread does, so we did not try them.
Each cell has two runs, built with the `sim` profile. Alone, the feed gets 353 and 363 MB/s.

| the other owner's connections | the feed, MB/s, by connection | by owner | its median round trip, ms, by connection | by owner |
|--:|--:|--:|--:|--:|
| 8 | 46, 47 | 333, 286 | 7.9, 6.4 | 2.9, 3.9 |
| 64 | 6.5, 7.2 | 251, 250 | 11, 18 | 4.0, 4.4 |
| 256 | 1.8, 0.6 | 249, 324 | 21, 23 | 4.3, 3.6 |

The bug is real: the whole log is 5 MB/s at the customer's peak, so a follower beside 256 busy connections would never catch up.

| option | verdict |
|---|---|
| Limit a service's QUIC connections | Hundreds of followers may share one service's name. Not built. |
| More threads | It moves the point of saturation, and gives strangers' packets more cores. Not built. |
| A scheduler of our own in place of one task for each connection | The peer port shares this code, and needs none. Not built. |
| **A connection sends only while it holds its service's fair mutex** | Chosen. At most one task of each service is then in the runtime's queue. It is asked for anew at each turn, since the service is known only after the TLS inside the stream. Peer links have no group, and are unchanged. |

The holder must keep the mutex while it goes to the back of the queue. Tasks on one thread never overlap, so a mutex that was released before that would never be contended.

**A second cause.** The round trip stayed at 4 ms, and the first run of the test gave the lone connection only 7% of the crowd's bytes. Tokio looks at its sockets only after 61 tasks while any is ready, so acknowledgements waited, and the feed's window took that for a queue.
With `event_interval(8)`, the test's lone connection gets three times the crowd's bytes. Without the groups it got none while the crowd got 10 MB.

The first table is from before that change. With it, in two more runs, a feed that gets 534 and 455 MB/s alone has:

| the other owner's connections | the feed, MB/s, by connection | by owner | its median round trip, ms, by connection | by owner |
|--:|--:|--:|--:|--:|
| 8 | 71, 56 | 359, 347 | 1.4, 1.5 | 0.4, 0.5 |
| 64 | 7.4, 6.0 | 378, 305 | 8.3, 7.2 | 0.6, 0.5 |
| 256 | 1.9, 0.7 | 305, 317 | 21, 20 | 0.8, 0.5 |

**One run is not explained.** Three others were on a host with a load of over 100 on 32 cores. In eight of their nine cells the feed had 130 to 276 MB/s by owner.
In the ninth, beside 256 connections, it had 4.5 MB/s although its round trip was 0.1 ms. We did not trace that.

**Cost.** A service with several busy connections gets a turn in every other round, since passing the mutex on takes one. So it gets about a third of the thread beside a lone feed, and not half.
With no feed beside it, it loses nothing: 436 to 650 MB/s, against 320 to 581 without groups.

**Test.** `a_lone_connection_gets_a_groups_share_of_the_thread_however_many_connections_another_group_has` makes each turn take a millisecond, so that the host's speed does not decide it.
