# A replica that fetched old slots lost ground while a fifth of all messages were lost

**How it showed.** Seed 97016710 was "stuck before everyone is current under load": three replicas, a round trip of 30 ms, 30% loss. Replica 1 came back about 20,000 slots behind. It applied about 115 slots a second
while the others decided about 180, and 130 s later it was 28,000 behind. It voted, and commits went on, but it answered no linearizable read.

**How likely.** The seeds lose datagrams, and then lose messages again after the links' repair, here about a fifth of them. With 15% loss or less, the test's replica caught up within its 30 s.
The player ran a like world once with 30% loss on the wire alone, and the replica was current 8 s after its return. So it has been seen only with that second loss.

**Cause.** We first suspected the decisions, but a trace showed that those were always 1,024 slots ahead. The batches were the limit. One lost batch made a request wait for its deadline, and count as a failure of a slow peer.
That halved the peer's window each time, so the windows stayed at a few batches.

**Fix.** A peer sends a request's batches in order. So once the last has come, and at least half of all, the request has been served and the rest was lost. The link gets one round trip to resend that.
The window then follows the time of the last batch, and the next request includes the holes.

**Test.** In `a_replica_that_returns_under_heavy_loss_gains_on_the_others` the replica is 2,850 slots behind. Before, it was 3,700 behind 30 s later. Now it is current after 6 s.
