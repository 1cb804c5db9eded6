# Subscribers over QUIC, and where they go when their replica fails

**The problem.** In `weather` an append was acknowledged in 0.31 s, and reached its subscribers with a p99 of 20 to 24 s. The player's timeline shows each subscriber's source and the worst lag in each second, and that
gave five causes. All figures here are from the player, on a virtual clock, unless they say otherwise.

| cause | how it showed | cure |
|---|---|---|
| TCP under loss | Away from home, a subscriber got about 4 of the log's 41 Mbit/s, so its lag grew by 4,500 entries a second for all 30 s of a pause. | QUIC |
| It followed the calls | One lost pulse changes the favourite. The subscriber moved about ten times in those 30 s, each time to a window of 12 kB. | A heavy subscription stays with a source that keeps up, as followers do. |
| The window took jitter for a queue | Over QUIC, it stuck at 80 kB where it needed 500. See below. | Slow start goes on up to 20 ms. |
| A cold start | A connection over QUIC takes four round trips to open, and a window of 12 kB another 13 to reach the log's rate. | Two connections are kept ready, and the window starts at 8 Mbit/s. |
| The way home | A replica that is catching up takes appends, so it is the favourite again at once. It then refused the subscriber, which went on detours of 5 s, or fed it old entries. | Pulses have `behind_at`. |

A slow disk was not a cause: the replica applies what the others' votes decide.

## Which transport

| option | verdict |
|---|---|
| Several TCP connections | It needs no library and no open UDP port. But by the usual formula 0.1% loss at 62 ms needs 6 connections before any catching up, and 0.5% at 150 ms needs over 30. Three clients would have to put the pieces in order, and the server would have to guess each connection's window. Not built. |
| BBR on the server's sockets | Every client would gain, HTTP too. But it needs a kernel module and a setting, ends at the first proxy, and does not yield to appends. The lab could not check it. Not built. |
| A follower at each site | It was the documented way round. A default that needs another process is no default. |
| **The followers' QUIC stream** | Chosen. The server, its limits and the lab's relay exist. Go uses `quic-go`. Python uses `qh3`, which has a native core and no dependencies, where `aioquic` parses packets in Python and needs several packages. |

gRPC for Python takes no socket, so a thread relays a loopback connection. The player got a packet-level model of the stream, with the shipped window, a lost packet's hold-up and the handshake's round trips.

**Only heavy subscriptions use it.** A connection over QUIC is charged 160 KiB, and its keep-alives wake the replica's one QUIC thread twice a second. Twenty thousand watchers of a few keys need none of that.

## What each step gained

The p99 in ms, one run each.

| | `weather`: subscribers | appends |
|---|---|---|
| Before | 23,162 | 312 |
| QUIC, standbys, staying, `behind_at`, and the larger first window | 1,721 | 313 |
| Also slow start through jitter, the nearest replica, and the check before going home | **348** | 312 |

**The jitter trap.** The lab's jitter keeps packets in order, so a packet in a busy stream waits for the unluckiest of those just before it. With 5 ms of jitter each way, an idle path's luckiest round trip was 96 ms and the busy
path's was a steady 103.5. That is above the 5 ms target, so slow start ended. It is under the 15 ms at which a lull would have been held, so nothing ever corrected it. The old first window hid this: its many thin steps taught the
estimate of the noise. A real queue grows by most of a round trip in each round trip of slow start, so waiting for 20 ms costs a thin link little. The feed's tests of queues pass unchanged.

**Wrong guesses.**

- We first kept the standbys at the two replicas with the cheapest appends. Sydney's subscriber then had them at 200 and 140 ms, and none at Singapore, 92 ms away. What a subscriber needs is a short round trip, since the window opens in round trips.
- We trusted a replica that said it was not behind. For 0.55 s after a pause it does not know, and the subscriber went home and came back. It now also wants a pulse whose position is one that it had itself a moment ago.
- We took the crowded host of `a_feed_that_begins_on_crowded_hosts_keeps_up` for a false queue. The trace showed a window that was still in slow start after 70 s. A process that runs an eighth of the time cannot fill
  half of its window, since the pacer saves up only 2 ms, and so the window took it for idle. While the delay is that noisy, an eighth now counts as use. It went from 7.9 to over 36 Mbit/s, on eight seeds of eight.

## Drawn worlds

The p99 in ms, on seeds that had not been played before, one run each. The first six have every kind of fault. We looked at the first three while tracing the jitter trap, and changed nothing after the rest.

| seed | subscribers: before, after | appends: before, after | with site caps: subscribers | appends |
|---|---|---|---|---|
| 1000101 | 4,554; 3,112 | 624; 633 | 5,450; 3,663 | 540; 478 |
| 1000102 | 2,868; 2,387 | 405; 402 | never; 18,816 | 619; 681 |
| 1000103 | 7,418; 6,344 | 294; 310 | 8,859; 9,700 | 785; 697 |
| 1000104 | 8,083; 8,247 | 308; 311 | 9,974; 9,722 | 736; 573 |
| 1000105 | 2,381; 1,675 | 1,638; 1,638 | 2,603; 2,553 | 1,641; 1,641 |
| 1000106 | 4,631; 1,821 | 1,324; 987 | 4,625; 2,793 | 1,236; 1,237 |

**Most of that tail is no client's to cure.** One subscriber of seven that is late for 4.2 s is already 1%, and these worlds isolate a site, throttle all its links to 3 Mbit/s or delay them by 1.5 s, for up to 8 s.
Without site caps, the timelines show such a fault at nearly every long lag. The exception is a world whose links carry 60 Mbit/s, where a subscriber keeps pace but cannot catch up.

With only pauses, kills, power losses and slow disks:

| seed | subscribers | appends | with site caps: subscribers | appends |
|---|---|---|---|---|
| 1000201 | 565 | 410 | 2,516 | 475 |
| 1000202 | 688 | 339 | 5,747 | 410 |
| 1000203 | 724 | 366 | 2,879 | 383 |
| 1000204 | 646 | 397 | 3,438 | 433 |

**With site caps the target of a second is missed.** The lag grows while a returning replica catches up. That fills its own downlink and its peers' uplinks, and a subscriber yields to it. We left that order: until the replica is back,
the cluster survives one failure less. A subscriber might try its second source when the first gives it too little. That was not built.

## Real processes

All on a busy machine.

- Go and Python, through a relay with a round trip of 62 ms and 0.5% loss, at 41 Mbit/s: a p99 of 0.12 and 0.19 s from append to delivery. Python took 0.18 of a core. Both began at that distant replica, on TCP, and with a load average of 150
  they were up to 6 s behind before their windows had opened.
- `qh3` could not read the replica's request for another key share, so it offers several at once.
- `scenarios/ci/followers.toml` kept every promise in four runs of four, with a load average of up to 210. So did the code from before, in three of three, so these runs show no cure.

## The uplink's scheduler

It was proposed that subscribers and followers draw their bytes from the scheduler of the site's uplink, and have no window of their own. We kept the window. The scheduler knows only its own uplink, while a subscriber's narrowest
point is as often one link or its own site's downlink. A follower that feeds others has no scheduler at all. And the server cannot tell which clients are beyond the uplink.
