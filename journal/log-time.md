# The time of an entry

**The problem.** Each entry needs a time that is the same at every replica and never falls. So one time from the far future would stay for good. A plain append may pay 5% for it at most.

| option | verdict |
|---|---|
| The first proposer's clock, in each slot | One wrong clock ruins it, and it changes what the consensus agrees on. |
| The same, but no more than a step ahead of the last time | The log cannot tell a wrong clock from an idle night. Times would lag for hours after each pause. |
| The median of the last time that each member has put in the log | Right only if all of them keep writing. An idle cluster would commit for ever, or the first entry after a pause would get the time of the last one before it. |
| A time in each request | Seven bytes on an append of 40. Admission also reorders requests, and may hold one for seconds. |
| A time in each batch's header | The cheapest, but it changes the consensus's messages and the WAL, and the machine would have to learn of batches. |
| **A command in the lane, checked before it is sent** | Below. |

Replicas are not assumed to lie, only to have wrong clocks. So the check can happen at the source, outside the log. Each replica tells its peers its wall clock twice a second, and keeps theirs as offsets from its own steady clock.
Before it puts a command in its lane it adds a `Time`, unless it has done so in the last 20 ms. That is its own clock if this is at most a second ahead of the median, and otherwise the median. The machine keeps the highest.

- A report arrives late, so a peer's clock always seems behind. We took that for the safe side, and thought that a second of slack covered it. [It did not](bugs/early-times.md), so reports now give an upper bound too.
- With two clocks the median is the earlier. A time that is too early is forgotten with the next right one.
- A replica that has heard no peer's clock holds its commands back, unless it is the only voter.
- Barriers get none, so reads cost what they did.

In the simulator's `steady` the bytes that a site sends did not change in the first four digits. In every seed one host's clock is three years ahead, and the checker fails if that reaches the log.

**What is left.** A single replica has nothing to compare with. If its clock was once far ahead, the log's time stands still until the real time has caught up.
