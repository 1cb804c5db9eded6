# A replica that fetches old slots loses ground while a fifth of all messages are lost (open)

**How it showed.** Seed 97016710 was "stuck before everyone is current under load": three replicas, a round trip of 30 ms, 30% loss. Replica 1 came back about 20,000 slots behind. It applied about 115 slots a second
while the others decided about 180, and 130 s later it was 28,000 behind. It voted, and commits went on, but it answered no linearizable read.

**Cause.** Its peers still held every slot that it lacked, so it fetched those and never copied the state. Nothing makes a replica copy because its fetching is slower than the log. What limits the fetching was not traced.

**How likely.** The seeds lose datagrams, and then [lose messages again](../../docs/simulator.md#what-runs) after the links' repair, here about a fifth of them. With 15% loss or less, the test's replica caught up within its 30 s.
The player ran a like world once with 30% loss on the wire alone, and the replica was current 8 s after its return. So it has been seen only with that second loss.

**Test.** `a_replica_that_returns_under_heavy_loss_gains_on_the_others` is expected to fail. After 15 s away the replica is 3,000 slots behind, and 30 s later 7,000.

**Toward a cure.** None was tried. A replica whose lag keeps growing could copy the state instead.
