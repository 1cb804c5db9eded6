# One timeout for the whole order

**Problem.** [Timers that a minority cannot set](majority-timers.md) still added up. We drew 80 schedules from a narrow family, in which three replicas become thin, lossy, deaf or
slow for 5 s, and most have a fault of half a second at the other four. The longest wait at a sound site was 4.25 s in hedged mode and 4.26 s in symmetric mode. A further 30 with thin links reached 4.79 s.

## What the traces showed

| cause | change |
|---|---|
| Each bad heir had a turn, and the turns followed one another. | An overdue batch makes us hedge against every proposer that is left, and propose as equals. The clock belongs to the batch. |
| An opening that named batches which nobody sound could get counted as covering ours. | It covers nothing until we can vote for it, and we hedge in it once a batch is overdue. |
| A sound replica asked three thin neighbours in turn for one batch, and applied nothing for seconds. | Jitter counts in choosing whom to ask, and a replica that is stuck asks all peers for 16 batches of each lane. |
| Clients of sound sites moved to a replica with thin links, which expected 250 ms and took 2 s. | The expected wait includes how late our lane is in reaching a majority. |

| attack, longest wait in s | before | after |
|---|--:|--:|
| restart-with-delayed-three | 2.72 | 2.71 |
| deaf-three-then-power-loss | 2.33 | 2.33 |
| starved-three | 2.17 | 2.12 |
| deaf-neighbours | 1.47 | 1.71 |
| deaf-three | 1.21 | 1.42 |
| deaf-in-turn | 1.15 | 1.12 |
| thin-neighbours-hold-the-batches | 4.25 | 2.41 |

The change cuts the worst cases and not the mean, which went from 1.90 to 1.83 s over the 59 hardest schedules. A slot of equals takes one hop more than a sound heir would have.

## Rounds

Every recorder drew a new priority in every round. So a slow replica that only carried someone else's value could spoil a round in which all agreed. A proposal now keeps its priority until
round 3, from which the paper's argument for termination holds as before. A symmetric slot waits for further voters for `floor + slack`, where it used to wait a retry delay for those that were near.
Together these took the p99 of `weather` in symmetric mode from 917 to 537 ms in the simulator. Most of the old tail was the wait for one slow disk.

## Two later changes

- **A first proposer that says it hears nobody is passed over at once.** An heir that was deaf had never heard of its era, so it did not give way, and got the whole timeout. `deaf-three` went from 1.42 to 0.55 s.
- **An overdue batch makes us hedge in every known slot of the era.** A thin first proposer had opened twenty slots, whose batches then trickled in. Each slot won by a hair, after a round of its own, one after another.
  `thin-neighbours-hold-the-batches` went from 3.23 to 2.79 s. A replica that hedges alone now splits more slots, and `replaced-three` went from 0.64 to 0.99 s.
- **A late call goes home without waiting for the hedging budget.** In the same attack a client had spent its budget on the thin replicas, and then sat beside a sound one for three seconds.
  Over seven seeds, the longest wait was 2.3 to 4.7 s before. Now six are under 2.5 s and one has 3.35, in which the thin replicas had opened slots in three eras, and those are still settled one after another.

## What did not work

| tried | result |
|---|---|
| Starting the old disk's grace when a majority supports the handshake, so that a restart waits out one grace and not two | It took `restart-with-delayed-three` from 2.71 s to 2.34. But in a direct test an old disk voted, although a witness came in time for the second grace. We undid it. The figures over many schedules, here and below, were measured with it, so a restart can take one grace (0.4 s) longer than they say. |
| The same short wait when an opening is split | When the first's links lost half their packets, a handover became three more steps: 621 ms against a limit of 550. |
| Counting a batch's age from its arrival, with only one round trip since a majority held it | Good after restarts. But a replica that returned with a backlog hedged alone, and world 61001's p99 rose from 322 to 530 ms. |
| Joining a peer's hedge before our own time is up | A mean of 1.43 s against 1.42, over 100 schedules. |
| With a bare majority, hedging only once the peers nearer to the first suspect it too | On six networks, three that are cut off cost 582 ms instead of 626, and three that pause 581 instead of 531. |

## What is left

- **The bound of 3 s is not met if all four sound replicas restart.** They are down for 0.5 s, and then need a connection, a handshake, the grace and a commit, which makes 1.9 to 2.3 s between far sites. A minority
  can first hold a request for one timeout, which is about 1 s. We have seen 3.6 s. Only a weaker guard against old disks would shorten the restart by much.
- **Three starved replicas make every lane look as if it spread badly.** Each batch then waits a retry delay before it is named, and replicas hedge alone meanwhile. Counting a lane's owner among its holders at once
  took 37 schedules with thin links from a mean of 1.60 s to 1.45, and the first 40 s of world 61001 from a p99 of 444 ms to 342.
- **A client can wait for up to 4.8 s at a thin replica**, which holds the append in admission, while a sound replica with three thin links calls itself overloaded.
