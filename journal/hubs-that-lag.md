# Why followers of the whole log fell half a minute behind

**The problem.** In [one run](rebuilding.md#240-followers-in-weather) of `weather` with 24 hubs and 240 followers, the last follower got an append after 17 s at p99, where the aim is 1 s.
That run used 25 of 32 cores. So it could have been the host, or the feed over links that lose and spike.

## Separating the two

We kept `weather`'s network, faults and bytes, in a tenth as many appends, so that six cores carry it. Temporary lines logged each change of source, and each window four times a second. One run each, of 60 s.

| hubs and followers | the six cores | p99 to each hub | to the last follower |
|---|---|--:|--:|
| 7 and 14 | about half busy | 1.3 s | 1.3 s |
| 24 and 24 | full | 63 s | 46 s |

So loss and spikes alone cost a second, and not seventeen. The traces showed two bugs, and one cost that stays.

### An empty follower dropped its best connection

In both runs, hubs in London and Frankfurt took the log from each other's replica over TCP for 50 s, and had QUIC to every other source. An empty follower waits until most of its sources have named the cluster. A source that is 20 ms away
has opened TCP *and* QUIC before one at 76 ms has answered at all. The driver threw that news away, since it did not use the source yet, and the link reports a connection only once. The connection now waits with the source.

On a calm host TCP kept up at that distance, so no earlier run had complained. On the full one, that hub fell 50 s behind. It also hit the very followers that have a replica nearby.

### The pacer kept the window shut

On the full host, a typical window was 900 kB, of which under 200 were in flight, for tens of seconds. That is 12 Mbit/s of 40, with no queue and no loss to speak of. QUIC's pacer saves up only 2 ms, so a thread that
waits 8 ms for a core sends a quarter of its window. The window grows only while half of it is used. [An earlier fix](subscribers-over-quic.md#what-each-step-gained) lets an eighth count, but only once the noise has widened the target beyond 30 ms. These
targets were 20 to 30 ms. **A host that was a little crowded did worse than one that was very crowded.**

| option | verdict |
|---|---|
| Let the pacer save up more | It is a constant inside quinn, and larger bursts are what thin links must be spared. |
| Let an eighth always count | Every idle window would be four times larger, and so would its first burst. |
| Let an eighth count while the sender has had a backlog for a round trip | It failed `on_a_thin_link_followers_take_what_is_spare_and_keep_its_queue_short`, with a queue of 45 ms. A window that an RTT probe has shrunk has a backlog too. |
| **The same, but only while less than half of the present window is in flight** | Chosen. That is the pacer's doing and nobody else's. QUIC says whether it holds bytes back. |

The model in `crates/net/feed/tests`, with hosts that run an eighth of the time. The p99 of the lag at the source, in ms, from second 10 on:

| mean wait for a core | at 90 ms: before | after | at 200 ms: before | after |
|--:|--:|--:|--:|--:|
| 6 ms | 5,162 | 85 | 14,253 | 5,703 |
| 8 ms | 4,614 | 60 | 9,308 | 6,120 |
| 12 ms | 5,435 | 80 | 5,026 | 5,323 |
| 25 ms | 1,928 | 140 | 7,063 | 7,063 |

At 200 ms the lag is what gathers while the window first opens. The earlier rule stays beside the new one, since the player's model of QUIC does not report a backlog.

### What a spike costs

When the link to its source spikes, a follower notices within about half a second, asks another source, and gets the first entry a round trip later. A hub's new window then opens from 128 kB. In the trace that made 1.1 to 2 s for a hub and 0.8 to 1.4 s for a
follower of a prefix, counted from the append, whose commit is 0.25 to 0.4 s of it. `weather` has a spike every 4 s, and with followers on every link, the *last* of them meets most spikes. That is far more than 1% of the time.

Only a second feed at all times would hide it. That doubles the bytes, which [cost more than anything else here](compression.md), so we did not build it. [That was only half right.](leaving-a-late-source.md)

## Both fixes together

14 hubs and 21 followers on the six cores, for 45 s, old and new in turn. The p99 in s:

| | hubs on TCP | each hub | the last hub | the last follower |
|---|--:|--:|--:|--:|
| Before | 2, 4 | 2.26, 1.94 | 3.47, 2.68 | 1.09, 1.06 |
| After | 0, 0 | 1.74, 1.51 | 3.06, 1.93 | 1.25, 1.20 |

The appends' own median was 26 to 32 ms higher in the new runs, in which another replica was first for longer.

## At full size

`weather.toml --followers 240 --duration 60`, alone on 32 cores, of which it used about 29. Every follower got every entry, and no hub was on TCP. The first row is the old run, on another machine.

| build | each hub: p50, p99 | each follower | the last follower | the lab's lateness at p99 |
|---|--:|--:|--:|--:|
| Before | 0.48, 29.9 s | 0.46, 7.1 s | 1.1, **16.9 s** | |
| `aedd358a` | 0.40, 2.6 s | 0.43, 1.4 s | 0.75, **2.1 s** | 14 ms |
| `d0449176` | 0.36, 1.9 s | 0.39, 1.0 s | 0.66, **2.3 s** | 9 ms |

**The aim of 1 s is still missed,** by the spikes and by a host that is nearly full. We did not run the old build on this machine, nor either fix alone at this size. A third run, just after the test of 100,000 writers, ended within seconds and without a report. We did not keep its error.

Each follower still takes a copy of its own, so a byte enters a site once only if that site has one hub.
