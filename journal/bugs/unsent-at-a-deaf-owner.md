# A majority waited for batches that a deaf peer would never send

**How it showed.** Once [one supplier for each batch](../one-supplier.md) and [the roll call](../roll-call.md) were both in, the player's two tests of a majority that lags waited 9 s, against a limit of 6 s.
They had passed with the first change alone.

**Wrong guesses.** We suspected that messages from an unconfirmed peer were dropped and never resent, and that the budget for hedges starved the replicas that lagged. A trace of each replica's fetcher showed neither.
The returning replica had confirmed the other three within a quarter of a second, and all four had caught up after 5 s. One slot then stayed undecided for 4 s more.

**Cause.** A heartbeat names the first batch of the sender's lane that still waits for the link, and the receiver asks nobody for that batch or any later one, since that would double it on a full link.
The first proposer had gone deaf. Its links got no reports and stopped taking batches, but its heartbeats went on naming them as waiting. Two of the four held 3,021 of its batches, and the others 3,018 and 3,019.
Those two could not vote for a value that named the rest, and asked for them only when their backstops fired. The roll call had only changed the timing: the fault needs the links to stop at different batches.

**Fix.** A replica ignores that part of a heartbeat once its sender has been unable to hear it for a retry delay and a round trip. It already ignored such a peer's claim to owe batches.

| the longest wait in the player, in ms | before | after |
|---|--:|--:|
| `a_majority_that_lags_catches_up_by_itself_when_its_current_peers_are_gone` | 9,160 | 3,857 |
| `a_majority_that_lags_does_not_wait_for_a_current_peer_that_crawls` | 9,055 | 5,097 |

Each is one run of the test's own seed. The strategy's test is `a_batch_that_waits_at_an_owner_which_cannot_hear_us_is_asked_of_a_peer_that_has_it`.

**Not built.** Asking as soon as any other peer holds the batch would also cover an owner that hears us and crawls. But it would double batches on full links, which is what the rule is there to prevent.

**Seen and not explained.** In the same trace, the replica that had been cut off for 7 s went on telling two peers that it owed them a batch which they had long held, for at least 7 s. No batch of that lane was missing during the stall.
A stale claim of that kind makes a request for a lost batch count as a hedge.
