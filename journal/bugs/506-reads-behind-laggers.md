# Stale reads get no answer behind lagging replicas (partly fixed)

**Open.** Partly fixed. **Found by** our own runs of the simulated worlds 88011 and 6200017.

**How it shows.** Several replicas catch up on downlinks that the log half fills. Stale reads at their sites get no answer in 20 s, and their subscribers could keep them behind for minutes.

**Cause.** A session that has read at a current replica cannot return to its own, so its answers share a full downlink. [The earlier entry](stale-reads-behind-laggers.md) has the first trace. Two things made that worse:

- The site's subscriber did not give way. A queue that several flows keep full does not go during an RTT probe, so its window took that for a longer path, and grew until a fifth was lost. It offered up to 17 Mbit/s to a downlink of 30, which left the replicas less than the log's rate.
- Clients hung up on replicas whose answers were arriving: see [505](505-thin-links-and-spikes.md).

**Fix.** A window compares its loss with and without a long delay. If the delay brings clearly more, it is a queue that overflows, and the window shrinks without a floor. That subscriber now mostly takes under 1 Mbit/s.

**What it costs.** Such a subscriber hardly moves while the downlink overflows. A path that becomes both 40 ms longer and much lossier at one time looks the same.

**Test.** `it_gives_way_to_a_full_queue_that_drops_packets_but_not_to_a_longer_path`.

**What is left open.** `stale_reads_are_answered_while_four_replicas_catch_up` passes on eight seeds of eight since [534 to 536](../marginal-tests.md), and now plays the first of them. Which fix did that is not traced, and the waits were not measured again. Before, each row is one run, with 2,580 reads. The variants are in the commit "Try cures for thin links and stalled hosts behind switches". The last three rows are of later code.

| | unanswered |
|---|--:|
| before | 56 |
| small responses | 52 |
| and a subscriber that gives way | 0, but the longest took 20.6 s |
| **and the fixes of the links, of 503 and 505** | **4** |
| giving way at 0.5% of loss in place of 2%, and for twice as long | 15 |
| the same, from a delay of 20 ms in place of 40 | 44 |

A fifth of those reads return up to 320 kB, over TCP on a long and lossy path, and the replicas' own traffic still overflows the downlink in most seconds. The trace showed one more cause, whose cure we did not try. Large answers delay the current replicas' heartbeats, so the client takes them for silent.
A read then goes round the laggers, which refuse it, for up to 10 s. It should wait at a replica that has not refused it. That rule is in all three libraries.

We did not play world 88011 to its end with these fixes.

## The state in 0.4.0

`stale_reads_are_answered_while_four_replicas_catch_up` demands an answer to each of its 2,000 reads, and is no expected failure. It bounds no wait below the call's 20 s, and the waits have not been measured since the table above.

The rule that a read waits at a replica that has not refused it is not built. With no attempt open, a call still goes to any replica once all that seem to serve have refused it (`routing/call.rs`).
It would have to be built alike in three libraries, and it removes only the detours. The answers would still share a downlink that the catch-up fills.

## What a user still meets in 0.4.0

- **Stale reads of large values can be very slow while several replicas catch up** (506), if the log takes over
  half of each downlink. A session that has seen a later position than its own replica's must read from another site,
  over the downlink that the catch-up fills. Provide more bandwidth.

No test is expected to fail: the one case that showed it passes, and we had no time to find another.
