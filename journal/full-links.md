# When the links are full

**The problem.** In the lab's `overload` scenario (links of 20 Mbit/s) the cluster did not slow down, it stopped: a few
seconds of twice what the links carry, and nothing was acknowledged until the caps were lifted. Admission's own tests had
passed, because their link queues without limit. A real one drops, and every dropped batch stalls every replica. The
simulator's links have no capacity at all.

Real processes on a busy machine gave nothing repeatable, so we put the real consensus, the transport's sender and
receiver, and admission together on a virtual clock, with links that queue 100 ms. That rig was thrown away, and its
clients neither retry nor hedge. Each figure is one seed, over the last 11 s of a 15 s overload; waits are those of
admitted appends, leaving out the flood's.

| | before | after |
|---|---|---|
| 16,000 a second on 20 Mbit/s (just over capacity) | 3.6 MB/s, p50 7,439 ms | 14.3 MB/s, p50 231 ms, p99 551 ms |
| 30,000 a second on 20 Mbit/s | 2.5 MB/s, p50 10,232 ms | 13.5 MB/s, p50 359 ms, p99 688 ms |
| The same, from 2 s after the load drops | p50 4,040 ms, 68% refused | p50 168 ms, p99 273 ms, none refused |
| One writer offers 30 MB/s of 1 KiB values on 200 Mbit/s | 11.0 MB/s, p99 1,323 ms | 25.7 MB/s, p99 266 ms |
| One writer offers 40 values of 1 MiB a second on 200 Mbit/s | 12.3 MB/s, p99 1,205 ms | 25.3 MB/s, p99 285 ms |

There were four causes.

1. **Nothing slowed the lane until waits rose**, and by then the queue had overflowed. Now, when the round trips to most
   peers rise together, admission cuts a pace and lets it creep back. Until that sign there is no pace, and a lane under
   1.5 MB/s is not blamed unless links are dropping, so ordinary traffic never meets it.
2. **Relays fed on themselves.** A lane with gaps looks like a lane on a slow link, so neighbours relayed it, which filled
   their links and put gaps in their lanes. Relays now wait while their link, or lately most links, are full.
3. **The one peer that had the batch was asked last.** When a lane overflows, every receiver misses the same batches, and
   its owner looks late because its heartbeats are dropped too. A trace showed seven requests and 1.3 s before the owner's
   turn. Peers that say they have the batch now come first. That cut the p99 of a flood's first four seconds from
   1,196 ms to 410 ms (measured together with the next change).
4. **Repairs started at the speed of all lanes together**, overflowed the link again, and then crawled at 100 KB/s. On
   crowded links they now start at 2 MB/s, and never go under 500 KB/s unless the transport says that the link does.

What failed:

- *Rationing each link by the transport's cap*, with our own lane held back for each peer. It ended the standstill
  (5.9 MB/s) but waits stayed at 3 s. The cap comes a second late, grows past the link within two, and is lifted during
  the very stall that it should prevent. A flood at 1.25 times capacity never triggered it.
- *A pace that grows ever faster after a cut.* It overflowed the queue every four seconds. A steady 12% a second does not.
- *One cut a round trip, sized by the queue when it first shows.* That is always a small queue, so a doubled load was cut
  by 15% and overflowed for another round trip (7.9 to 10.5 MB/s over three seeds). A cut now deepens with the queue
  (11.2 to 13.5 MB/s).
- *Believing the sign only after 40 ms*, to tell it from a stall of our own. Large values fill a queue in bursts, so their
  flood fell back to 15.6 MB/s. We now ignore the sign just after a stall that we have measured.
- *Cutting the pace while any one link is capped.* No clear gain over three seeds.

What is left: a load that jumps to twice the capacity still overflows the links before any sign can return, and costs about
two seconds; in one seed of three a site fell so far behind that it had to catch up. And
after all links have been very thin (4 Mbit/s), the pace takes more than five seconds to climb back.

With later changes to how the lane is flushed, the same seed gave 11.7 MB/s and a p99 of 3,965 ms at 30,000 a second, and
15.3 MB/s and 469 ms for the large values; the other rows held. A network that freezes for 300 ms of every second on
20 Mbit/s links still degrades to waits of 5 s and more, and had not recovered five seconds after it stopped.

None of the "after" figures has been confirmed with real processes. Three tries in the lab, on a machine at three times
its cores or more, were all bad: a flood gave the other writers a p99 of 4.7 s and then 14.6 s, and an overload stopped
for good. In the last two the waits had already collapsed before the extra load began, so they say little either way.

## With real processes, and what the pace cost

One run each, at raised priority, with the lab under 5 ms late. Other writers' p99 was 398 ms beside the large values and 451
beside the flood, against 272 without. `overload` kept committing, but a third of its appends went unanswered, and waits were
still seconds long 30 s after the load dropped: clients retry for 20 s, and their retries queue with new appends as equals.
Letting a retry use only spare room would be the next thing to try.

The pace hurt `tenfold`. On a machine with little to spare, a hiccup raises every round trip, the lane is cut to under its load,
and one or two appends in a hundred then wait ten seconds in their clients. Two of three full runs went that way (stretch 19
and 37). Trimming, which starts at 2 GB and takes 0.3 of a core, may be the hiccup. Now a speed that the links have carried for a
whole second without a sign is not cut unless they drop. That **did not cure it**: two more runs there gave 1.67 and 11.6. On a quiet machine both builds pass
(stretch 1.54 before; 1.53 and 1.52 after), and on a contended one both failed. The three scenarios above ran before this change.
