# No second copies for a replica that is catching up

**The problem.** On separate machines that were each capped at 70 Mbit/s in both directions, a replica that had been paused for 3 s never became current while the load lasted.
Its peers' history ran out after 15 s, with a quarter of the missed batches still to come. It then began to copy their state, for which its downlink had no room.
On `narrow`, syd was current after 9.1 to 10.0 s, against a target of 10.

We logged every link's rates and every request for batches, on the machines and in the simulator, with the same patch. The two agreed closely: given the same downlink, the simulator's
replica never became current either. The lanes take 49 of the 70 Mbit/s, and the missed batches arrived at about 7.5. Two rules that save time while a replica keeps up were spending the rest.

1. **Relays.** On a full link the lane is a few milliseconds late, so a neighbour's status shows batches before we have them, and we asked it to relay the lane. Those copies took
   up to 7 Mbit/s of the downlink, and up to 8.6 on `narrow`. They made the lanes later still.
2. **Deadlines.** A peer lost its request if the next batch was not there within a round trip and 24 ms. But a catch-up goes at the spare rate, which pauses for up to 250 ms, and six lanes'
   requests take turns at it. So requests kept expiring, most windows shrank to one or two batches, and what was in flight was asked for again elsewhere. Of 10 to 14 Mbit/s sent as catch-up, 7.5 were new.

## Options

Seconds until the replica is current, in the simulator at `f48be3e`, one run each. The second scenario is `shared-uplink` with 70 Mbit/s in both directions, where the load ends 42 s after iad's pause.

| | `narrow`: syd, paused for 6 s | gru, 4 s | 70 Mbit/s: iad, 3 s | its appends' p99 in ms |
|---|--:|--:|--:|--:|
| Before | 8.7 | 7.4 | 46.7 | 600 |
| No relay of a lane whose owner we hear | 7.9 | 7.4 | 11.3 | 504 |
| Only a deadline for the whole request, of two retry delays | 9.3 | 7.7 | 11.5 | 506 |
| **Both** | **7.8** | **6.7** | **9.6** | **476** |
| Both, and a first window of 16 batches instead of 64 | 7.9 | 6.7 | 10.0 | 506 |

Both apply only while a peer is more than 256 slots ahead, which is about a second. The usual test of being current, 64 slots, would also catch a replica whose link has just become slow, and that one needs its relay.
A peer that trickles still cannot hold a request for ever, and a batch that a vote waits for keeps the short deadline.

On the machines, syd was then current after 8.4 and 9.4 s, the second on a host that lost 38% of its time to other guests. With 70 Mbit/s, iad was current after 12.8 and 14.7 s.

## What the simulator could not show

The missed batches are the oldest, so the last of them releases all the slots since, and the store must apply seconds of log at once. Meanwhile the replica's own site waited up to 0.9 s.
The store applied only 19,000 entries a second, which was one slot for each turn of the replica loop: it took the replica's lock to report each slot, and a loop that is 80% busy gives that up once a turn.
It now applies for up to 2 ms before it reports. That gave over 33,000 a second, and syd was current after 7.5 and 7.9 s.

## What is left

- The replica's own site still waits up to 0.65 s, for about half a second, as it becomes current. Peers stop sending it outcomes once its consensus has applied a slot, though its store has not.
- After a pause of 6 s with 70 Mbit/s, the history still runs out first. That replica serves its site's appends, and becomes current only once the load falls.
