# One owner for each link

**The problem.** On links of 1 Gbit/s the p99 was within 7% of the floor. On worlds drawn at random it was often seconds, long after the fault had ended.
Once [the simulator](player.md) had links with a capacity, it showed why. A fault takes capacity away, and relays, repairs, catch-up, hedged calls and
subscribers all answer with more load. Nine controllers each limited a rate or a window, with four definitions of a queue, and each took the others' effects for the network's.

## The options

| | |
|---|---|
| Keep the nine, and add a budget for recovery | Not built. It would have been a tenth, and the last round had gone that way. |
| A congestion controller from QUIC's library | Not built again. [Its window holds votes back](peer-links.md) behind a spike, and loss-based control cannot carry the load at 1% loss. |
| **One estimate and one pulling scheduler for each link** | Built. Everything else reads one number from them: how long a batch would wait. |

[The page on flow control](../docs/architecture.md#flow-control) describes the result. Three decisions within it have entries of their own, each with its rivals:
[the estimate](estimating-a-link.md), [the routes](around-thin-links.md) and [outcomes ahead of values](outcomes-ahead-of-values.md).
[Subscriptions](paced-subscriptions.md) now take only what is spare.

## The count

| before | after |
|---|---|
| The throttle, the pacer, and the rate of supplies | The estimate, and the scheduler |
| The outbox, which held encoded messages that could go stale | A queue of batches' names, pulled when there is room |
| The watch for congestion, the lane's pace, and its pacing | Admission takes what the links to a majority would take in 100 ms |
| Flags for capacity, overload and crowding, passed between three crates | None |
| A size of flush that adapted | A constant |
| The lane's window | The same, for when disks or processors are the limit |
| The window of bulk transfers | The same window, which subscriptions now share |
| A client's cost included the replica's lag, and the age of its oldest command | Neither; a client discounts the replica at its own site |
| Relays, which the receiver asks for | The same, and routes, which the owner chooses |

Four things now limit a rate or a window, where there were nine, and none of them reads another's output as a signal of congestion.

**The constants did not become fewer, and the code grew.** Outside tests, `flow`, `strategy` and `replica` had 168 named constants and 4,432 lines of code at `5005cc1`.
They now have 181 and 5,245, and the new crate `feed` has 6 and 84. Admission lost 16 constants, and the estimate with its probe has 26 where the throttle had 15.
The count is of `git grep -E '^\s*(pub(\([a-z]+\))? )?const [A-Z_]+:'`, so it includes the sizes of the wire's fields.

## What it gained

In the simulator, one run each. "Before" is the flow control of `5005cc1`. Times are the p99 in ms.

| | before | after |
|---|---|---|
| `narrow` | 23,000 to 38,000 unanswered | 500 |
| `thin-inbound` | 1,659 | 316 |
| `thin-link` | 358 unanswered | 812; its own site 1,903 |
| `thin-minority` | 596 | 318† |
| `seesaw` | 2,439 | 702† |
| `weather` in the symmetric mode, its first 70 s | 1,442 | 524† |
| Worlds 9001 to 9040: the median p99 stretch, and the worst | 3.37; over 1% unanswered | about 2.15; 4.9†, for the first 38 |

† At earlier commits of the same work. We worked on those worlds, so they prove little: [the page on performance](runs-up-to-0.2.0.md) has fresh ones.

## What failed, and wrong guesses

- **"A paused peer costs nothing."** We went on sending it every batch, and its site's clients, which had moved to neighbours, needed those very links.
  A peer that a majority has stopped hearing now gets none.
- **"Tell clients how slow their replica is, and they will go somewhere better."** They went across the same thin links, and made them thinner.
- **Resending by the clock** took most of a thin link for copies of batches that were only queued. So did requests for such batches. Heartbeats now say what is still to be sent.
  That claim in turn went stale on a link with a delay of seconds, and `weather` rose to 399. It is now believed only while the owner's link has a wait.
- **Dropping a queued batch once any replica has applied it**, rather than once we have, stalled slots whose other recorders still needed it. It was undone.
- **"The tests of waits will not notice."** Three missed their bounds afterwards, and each had a cause of its own. A new first proposer waited out the slot spacing before its first opening.
  A small append waited for a large value *behind* it, because no cut could end within one flush. And a backlog could put three large values ahead of a fresh append,
  because it entered whenever the link had any spare room, where it now also waits until nothing of ours is queued.

## What is still wrong

- **A shared uplink that is nearly full breaks the promise of progress**, as it did before. In `shared-uplink`, a site's six links share 60 Mbit/s and its lane needs 36.
  Each link's estimate gives way to the queue that all six have made, the owner then routes around each through the others, and no rule sees that they are one wire.
  Up to 6,000 appends were refused in its first 30 s, depending on the commit, against 5,243 before; and 24,541 in the whole minute. The remedy should be one estimate for links whose queues move together (RFC 8382). It is not built.
- `thin-link`'s own site waits over 2 s when its links first shrink. What was in flight is lost, and is sent again at 2 Mbit/s.
- **On separate machines `narrow` has a p99 of 721 to 824 ms**, where 42% of its appends used never to be written, and the aim is 600. A replica that was paused stays behind for up to a minute, although links to it
  are idle. We suspect that it asks one peer at a time for each lane, and too little at once, but have not traced it. [The runs](real-machines-runs.md#capped-links-and-three-power-losses).
- On a host whose processors are oversubscribed, the estimate takes late turns for a queue. [The estimate's entry](estimating-a-link.md) has the figures.
