# Six of the player's tests that a change of history failed

**The problem.** With [the new data path](data-path-measured.md), six tests failed that had passed before it. We suspected an incomplete revert, or a defect in [quiet turns](quiet-turns.md).

**It was neither.** With quiet turns switched off all six passed on their own seed. But with them on, each also passed on most other seeds, and with them off the test of large values failed on two.
So removing quiet turns would only have restored lucky histories. Each failure was a rare path of older rules, and we traced them instead.

The figures are the longest wait in ms, on seeds 0, 1, 2 and so on.

| test | limit | as found | without quiet turns | cause | with its fix |
|---|--:|---|---|---|---|
| Large values beside healed links | 235 | **297**, 214, 216, 216 | 214, 210, **340**, **250** | [536](bugs/536-large-values-filled-the-first-proposers-link.md) | 214, 214, 216, 216 |
| 1% of messages lost | 700 | **911**, 428, 484 | 521 | [534](bugs/534-a-request-waited-for-a-far-owner.md) | 447 |
| The first proposer's links at 5 Mbit/s | 750 | **969**, 582, 630 | 627 | 534, in part | 588 |
| A lagging majority beside a crawling peer | 6,000 | **6,041**, passes, passes | passes | [535](bugs/535-the-last-batches-went-to-the-worst-peer.md) | passes on three |
| Spikes on half-full wires | no stall | **a gap of 4.6 s**, then three pass | four pass | see below | four pass |
| A bare majority of laggers, expected to fail | | **passes twice**, then fails twice | fails four times | the test | fails three times |

All of `weather` in the player has a p99 of 306 ms, with and without these fixes. `weather-50k` was not played.

**What lost.** For 534 we first let a partial answer earn a small request no more time. Lost messages then gave 643, 377, 418 and 606, and the thin links still 970. Moving the request does better,
and makes that rule needless. A first version of the move also asked all holders at once, as after a deadline. It gave 434, 531 and 441, and 639, 641, 616 and 525 on thin links, so one peer is enough.

**The expected failure was wrong.** It needs c to be still copying the state when a dies, but that copy ended within a second of the death, on either side. When it ended first only one replica lagged, and the majority rightly
committed at once. c now misses a third more, and the test asserts that it is still copying. Its limit is the same.

## What is left

- **The spikes' gap is not cured.** The fixes above moved its history. In the failing one, the first proposer's lane had holes for over 2 s, since each resend met the next spike. A peer hedged, and the contested slot
  needed six steps of 0.4 to 0.8 s each. That was one of 32 cases played before the fixes, and none of 16 after.
- **With the larger state, the laggers' ceiling does not hold.** `a_bare_majority_of_laggers_commits_once_the_link_has_carried_the_missed_slots` keeps its workload and passes. With 2,000 appends a second in place of 1,500, nothing
  committed for the 28 s that the faults last, on three seeds of three. The link from c to b was full for the first 16 of them. It is not traced.
- When all of the first proposer's links turn thin together, they drop the same opening. Only its owner and a far peer may then have it, and the first rate cut comes 0.4 s after the fault, since reports queue too.
