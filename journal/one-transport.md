# One transport: copies of the state are a class on the links

**Problem.** Copies of the state and backfills had QUIC connections of their own, with a window that steered by delay. So two controllers shared each wire, and each took the other's queue for something else.
Three rounds of rules had tried to keep the peace: [lulls](bugs/drifting-delay.md) that needed the machines' clocks to agree, a flag that made the window [give way to waiting batches](bugs/copy-leaves-gaps.md), and a target that widened with noise.
A copy still [crawled under deep jitter](bugs/streams-under-deep-jitter.md), and for minutes [after a path had grown longer](bugs/longer-path-reopens-slowly.md). The links had solved both long before.

**Decision.** A response is cut into pieces, which the link pulls as its lowest class, at its spare rate and with its sixteenth. Transfers have no window and no rate of their own.
[Flow control](../docs/architecture.md#catch-up-and-backfill) describes it, and the code is `crates/core/replica/src/bulk`.

That code does no I/O, so the server and both simulators now run the same requests, deadlines and rights. Each had had its own copy of those: the player modelled QUIC's streams, and the seeds delivered a response whole.

## What it gave

On a model of one wire (`crates/core/replica/src/bulk/tests/speed.rs`):

| | before | after |
|---|---|---|
| 8 MiB under 300 ms of jitter | over 15 s | under 2 s |
| Share of the wire in use, 15 to 45 s after the round trip has grown by 1 s | under the test's 80% | 81%, as before the change; the same after 3 s |
| The wait of a batch beside a copy, with a lane of half the wire | not measured | 3 ms at the p99 |

**It was slower on loopback.** A replica that had missed 600 MB was current after 6.8 s, against 4.5 s before, in one run each on a busy machine. The link's spare rate held it to about 110 MB/s, and two sources sent much of it twice.
Both have been changed since, and it has not been measured again. Nor have `weather`, `lossy` and `long-cut` been played with this change alone. [One world with full downlinks](bugs/stale-reads-behind-laggers.md) did worse than it had.

## How a lost piece is found

The link repairs random loss, but gives up a long run of lost packets, and the seeds lose messages above it. So the pieces need a recovery of their own.

| option | why not |
|---|---|
| Tell the link that all pieces are needed, so that it resends them without limit | It knows only *since when* messages are needed. It would then also resend every stale batch of that time, and all of it ahead of the lane. |
| Ask for the whole response again | With a fifth of all messages lost, no response of 50 pieces would ever be whole. |
| The source says when it has finished, and the asker then lists its gaps | Two more round trips for each loss, and two more kinds of message to repeat. |
| **The asker repeats all that it wants and lacks** | chosen |

That one message asks, acknowledges and cancels, and each makes up for those before it. The source sends a piece again only when the link has settled everything from that time, and a round trip has passed.
With 20% of the messages lost it sent 1.25 times the responses' bytes, which is the least possible. With 30% of the packets lost it sent 1.00 times, since the link repaired those.

Each response has a random name, which is in every piece. A source that has restarted answers the same request with other bytes, and the two must not be mixed.

**A piece is what its link carries in 2 ms,** from 1 to 32 KiB. Control messages wait behind it, and 16 KiB would hold them up for 130 ms on a link of 1 Mbit/s.

## Deleted

The bulk connections, their handshake, keep-alives and window (`transport/src/bulk`, `flow/src/bulk`), the flag for waiting batches, and the player's model of all that. Subscribers and followers keep a window of their own in `crates/net/feed`.
The tests of the old path have successors in `crates/core/replica/src/bulk/tests`, with the same limits, but over real links and not a fluid model.

## What it made worse

We first left out some cases that sat among the feeds' tests. A second reader found that, and once they were ported, these failed. The old window passed them all. Each is a known issue.

| case | wanted | now |
|---|---|---|
| Noise of 20 ms on a round trip of 20, or of 50 ms on 20 or 200 | 90% of the wire | 51 to 72% |
| The delay swings by up to 60 ms, at 2 ms in every 4, on a round trip of up to 90 ms | 50%, or 25% from a cold start | 5 to 22% |
| Another flow queues 50 ms for a fifth of every second, on a round trip of 100 ms | 60% | 14% |
| 3, 6 and 8 copies share 20 Mbit/s: the p99 of the queue | under 60, 40 and 40 ms | 61 ms, and then the whole queue of 200 |

A copy has no rate of its own, so these lie in the link's estimate, which was built for a lane that leaves the wire idle. We have not traced them.

## Wrong guesses

- A request that waited for its pause was put off again in each tick, so no retry was ever sent. Only the test with more requests than places showed it.
- We expected the links' spare rate to take all that is idle. It stopped at 0.9 of an estimate that was itself 0.9 of the probe, and so could never prove the link faster: a copy used 81% of an idle wire.
