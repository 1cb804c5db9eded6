# Returning at peak

**The problem.** `long-cut` was current after 25.6 s of the 30 allowed, and once after 217 s. [We had blamed](catch-up.md) a bulk
window that takes noise for a queue, and proposed a floor under it. Logging each round, each reply and each step of the
window showed three causes, and noise was none of them. All figures are single lab runs on a busy machine, with data in memory.

## A finished copy was thrown away

With three replicas and 1% loss, six catch-ups in a row *finished*, each followed by another within a millisecond. A replica
that is behind retired its registers up to the slot that a majority had synced, about a second ago. It never goes back behind
that, so a copy was of use only if its last round took under a second. A shorter round trip or a lucky checkpoint hid this, and
the simulator asks only that a replica get there in the end.

It could have learnt retired slots again from its peers, but that weakens "a retired slot never gets a register".
Instead it now retires only what memory demands, and so keeps the last `history_bytes` of the slots that it hears and votes in
anyway. A copy may be 17 s old at peak, and nothing is fetched twice. That run went from 34.7 s to 16.2.

## The window gave way to a subscriber

The delay did not wander: it stepped up by exactly 50 ms, for half a second at a time, on one link or another. That is the queue
of a TCP stream that fills the link. The returning site's own clients and subscriber catch up over the same links.
Each step cost the window a third or more, and it then grew from 1% a round trip, so it sank to its minimum: the first 4 MB of
request IDs took 8.5 s on a 200 Mbit/s link. No test had put another flow beside a transfer.

| option | why not |
|---|---|
| A floor on the rate, or on our bytes in the queue | Any floor that helps at 200 Mbit/s floods a link of 20. |
| Take a delay for the path's as soon as shrinking does not cut it | Three sources that share the receiver's link would take each other's queues for the path's, and ratchet them up. |
| **Give back twice what would drain the queue were it all ours, and no more; return quickly once it is gone** | chosen |

| share of a 200 ms link used, on the fluid model, with a foreign queue for | before | after |
|---|---|---|
| 0.5 s of every 2 | 0.85 | 0.91 |
| 1 s of every 2 | 0.01 | 0.76 |
| 2.5 s of every 5 | 0.04 | 0.80 |
| 0.2 s of every 1 | 0.08 | 0.96 |

The limit on the retreat alone left the second and fourth rows at 0.02 and 0.08; it also took a pace that restarts higher after a
longer retreat. The price: having taken another flow's queue for the path's, a transfer can keep some of it standing after that
flow has gone (26 ms on average in the third row). With real sockets, `bulk`, `bulk-thin` and `bulk-reordered` carry and queue
about what they did, `bulk-rerouted` recovers in 3 s instead of 10, and `bulk-jittery` carried 80 Mbit/s where we once saw 140.

## The others noticed the return

A quicker catch-up made their p99 *worse*, since the same bad second was now a larger share of it. A cut-off replica gathers
5 MB in its lane. The first proposer named that as soon as it had it, and every slot then waited, up to 0.8 s, for the recorders to
fetch it too. Lanes that spread badly were already named late, but only once peers had been seen to trail. The lane of a replica that
is far behind now gets that treatment from the start. Over two 25 s cuts the others' stretch went from 2.67 and 1.99 to 1.37 and 1.74.
On the virtual clock the same return cost only 100 ms, so it had never shown there.

## Where that leaves it

Seven replicas at peak. The stretch is the other sites' p99 until the replica is whole, against theirs before the cut.

| | current after, s | whole after, s | stretch |
|---|---|---|---|
| `long-cut` with a 170 s cut and 800 MB retained: the first fix only | 19.1 | 42 | 5.63 against 1.70 |
| … and the window | 11.4 | 30 | 1.72 against 1.35 |
| … and the lane, and [the tail](skipped-entries.md) | 15.1 | 33 | 1.43 against 1.42 |
| `lossy-cut` with 100 MB retained: the first fix only | 19.9 | 27 | 1.99 against 1.55 |
| … and the window | 13.6 | 20 | 1.60 against 1.51 |
| … everything | 15.2 | 21 | 1.89 against 1.48 |
| The same loss, a 30 s cut, no subscribers, and its links at 30 Mbit/s: the transfer got 3.1 MB/s | 35.9 | 81 | 1.66 against 1.47 |
| At 20 Mbit/s, with 100 MB retained: 1.4 MB/s | **not until the load stopped** | | 1.73 against 1.46 |

So over a window of 20 s the first second after a return can still cost the others more than a fifth. And a transfer at a quarter of
the write rate does not end. It would if the replica applied the live log while old keys were still arriving, but conditions need
those keys, and we did not build it.

## 8 GB on whole replicas

`scenarios/large-state.toml` writes 8.4 GB of live keys to three replicas, and goes on at the bytes of the peak until there are 10.

| | |
|---|---|
| Memory, at most | 532 MiB |
| Disk, at most | 12.4 GiB, of 22 allowed |
| A restart | serves 1.3 s after its start |
| An empty disk, over 200 Mbit/s with 1% loss | current after 526 s, where the log lasts 375; whole after 620 s |
| The longest wait in those 13 minutes of trimming, rewriting and copying | 252 ms; the longest gap was 55 ms |
| While filling, at eight times those bytes | the longest gap was 86 ms, but twice a backlog made waits of 3 to 6 s |

The first run peaked at 864 MiB. An empty replica has no members by which to judge a majority, so it never retired anything: it
kept the *first* 384 MiB of batches that it heard, and went on asking for more. It now stops at `history_bytes`.
That run also called the replica whole 15 s early, since `status` showed a backfill only while one was running, and an operator
is told to wait for that line to go. It now shows one that is due.

With a full 2 GB log on a real disk and nothing of it in the page cache, three replicas that were killed together had each taken an
append 0.4 s after their start, three times of three.

## The runbooks, and a test that failed once

Each runbook of `docs/operations.md` was followed again as written, on loopback and with TLS; a limit on file sizes stood in for the
full disk. The page was wrong that a replica votes while it replaces a damaged store, and `status | grep -q` panicked.

`a_dead_member_is_replaced_and_answers_nothing_if_it_returns` had failed once, at a load average of 300, and left no output. It passed
210 times on one core shared with up to 50 spinners, and over 470 times with its processes frozen at random for up to several
seconds; the one failure was a SIGHUP that the freezing script caused. **The cause is still unknown.** Its logs did show that the removed
replica hears of its removal within 200 ms, though the test said that it never does. Another test now leaves it nobody to hear from.
