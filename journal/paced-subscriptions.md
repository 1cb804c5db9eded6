# A subscriber gets what is spare: acknowledgements and a delay-based window

**The problem.** When a replica pauses, its site's subscriber moves to another, and TCP fills that link's queue and then the
socket's buffer. The site's appends cross the same link, and the subscriber's own pulses cross the same socket. We played `narrow`
at 2,500 appends a second, with Sydney paused for 12 s. Its subscriber's pulses came so late that it changed source in almost every
second, among six replicas, and filled each link in turn. Sydney's p99, second by second from 5 to 14, was 348 to 658 ms, against
339 to 349 with no subscribers.

## Options

- **A fixed rate for remote subscribers.** No number suits both 20 Mbit/s and 1 Gbit/s, and users should configure nothing. Not built.
- **Ask the kernel** (`TCP_INFO`, `TCP_NOTSENT_LOWAT`, BBR or LEDBAT). It sees only as far as the nearest proxy, and the lab is one.
  `TCP_NOTSENT_LOWAT` would also leave the link's queue full. Not built.
- **HTTP/2 pings as acknowledgements.** Clients would need no change, but hyper does not let a server send its own. Not built.
- **Let the client steer** with HTTP/2's flow control. That is one controller in each of three languages. Not built.
- **Acknowledgements in the API, and the catch-up's window on the server.** Chosen. The server marks the responses that it wants
  acknowledged, so the clients hold no policy.

## Measurements

`crates/net/feed/tests/paths` runs the shipped window over the model of TCP, on one link with a queue of 100 ms. The log is 40 Mbit/s,
and 8 Mbit/s of datagrams share the link. "Queue" is what those datagrams wait, and "socket" is what a pulse on the subscriber's
connection waits, both as the p99 of 30 s with the start included. The rate is from second 5 on. Each row is one run with one seed:
`cargo run --release -p quorumline-feed --example paths`.

| link, Mbit/s | round trip, ms | | Mbit/s: TCP alone, paced | queue, ms | socket, ms |
|---|---|---|---|---|---|
| 20 | 20 | | 11.6, 11.3 | 99, 15 | 437, 16 |
| 20 | 90 | | 11.6, 11.2 | 99, 20 | 839, 22 |
| 20 | 300 | | 11.6, 10.7 | 99, 45 | 1,349, 56 |
| 60 | 90 | | 40.0, 40.3 | 98, 10 | 348, 11 |
| 60 | 90 | 10 s behind | 50.2, 43.3 | 99, 8 | 650, 10 |
| 20 | 90 | eight subscribers | 11.6, 10.9 | 100, 26 | 3,061, 32 |
| 20 | 90 | the datagrams double for 10 s | 7.9, 7.8 | 100, 69 | 2,520, 66 |
| 20 | 200 | the same | 7.8, 7.6 | 100, 99 | 3,997, 347 |
| 60 | 20 | beside a long TCP flow | 12.6, 10.3 | 99, 99 | 1,012, 128 |
| 60 | 90 | the same | 10.7, 4.2 | 99, 99 | 1,755, 236 |
| 60 | 200 | the same | 8.2, 2.1 | 99, 99 | 1,399, 336 |
| 1,000 | 90 | 0.1% loss | 5.5, 5.1 | 0, 0 | 7,435, 110 |
| 60 | 90 | values of 1 MiB | 40.3, 36.2 | 97, 83 | 444, 474 |

On a link of 1 Gbit/s, a new subscriber passes the log's rate in its second second at 90 ms, its third at 200 ms and its fourth
at 300 ms. TCP alone is about a second sooner. Once it has caught up, entries are at most 1 ms later than over TCP alone.

**The catch-up's window would not do as it was.** Each row takes one change away again.

| without | what gets worse |
|---|---|
| any change to the window | The queue is full with eight subscribers, on a link of 2 Mbit/s, and on one with 2 Mbit/s spare. |
| pacing | The window's own bursts look like a queue: 1.5 Mbit/s in place of 11.2, and 3.5 in place of 40. |
| slow start | 10 Mbit/s in the third second at 200 ms, in place of 55. But the worst queue on a thin link is 20 ms, not 34. |
| a least window of 3 kB, in place of 16 | With 2 Mbit/s spare, the queue is 99 ms in place of 26. |
| a second's patience before blaming another flow | The same link: 98 ms. A nearly full link drains too slowly for two round trips to show it. |
| the wider target after that | 1.1 Mbit/s beside a TCP flow, in place of 4.2. |
| half the allowance for noise | A queue of 28 ms in place of 20. |
| a retreat to a quarter, in place of a half | When the datagrams double, the queue is still 37 ms three to ten seconds later (p90), where it is now under 25. |

**In the whole system**, on the virtual clock, the subscriber of the first paragraph now stays with one replica, and Sydney's p99 in those seconds
is 339 to 388 ms. In `a_subscriber_away_from_home_lags_and_catches_up_and_its_sites_appends_barely_notice`, the paused site's p99 is 264 ms with no
subscriber, 431 with TCP alone and 280 paced. But pacing alone did not mend `narrow` at full load, or worlds 9004 and 9017: with
the flow control of 1cef501, where all the above was measured, they were as slow with no subscribers at all. With that of a78a0ec,
the appends' p99 in ms is, in one run each:

| | no subscribers | TCP alone | paced |
|---|---|---|---|
| `narrow` | 368 | 436 | 369 |
| world 9004 | 413 | 426 | 401 |
| world 9017 | 492 | 480 | 483 |

**Within one machine**, with real sockets, on a busy host, `Subscribe` and `SubscribePaced` in turn, three runs each:

| | `Subscribe` | paced |
|---|---|---|
| One subscriber reads 500 MB | 615 to 742 MB/s | 580 to 649 MB/s |
| The same, with a user that takes 10 ms for each event | 23 MB/s | 89 MB/s |
| 20 subscribers at 5,000 entries a second: p50 from append to delivery | 6.8 to 7.8 ms | 6.8 to 8.9 ms |
| … the replica's CPU in 6 s | 3.2 to 3.4 s | 3.2 to 3.7 s |
| … the CPU of the writer and the subscribers | 1.8 to 1.9 s | 1.8 to 2.4 s |

With ten subscribers on two cores that four busy loops shared, pacing added 0.1 to 0.6 ms to the p50 and 1 to 3 ms to the p99, in five runs.
The cost to 264 followers (`scenarios/followers.toml`) was not measured.

## Wrong guesses

- Slow start first ended at the first sign of a queue. That sign was a short wait for TCP's own window, so on long paths it gained nothing.
  It now ends only when a queue has lasted for a round trip.
- Pacing first charged a large entry in full. A value of 1 MiB at the first window's rate then stopped the subscription for the rest of the run.
- Retreating all the way to the least window, and waiting a second there, kept queues as short but left 0.3 to 1.2 Mbit/s beside a TCP flow.
