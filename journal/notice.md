# Notice of a handover

**Problem.** When the first proposer hands over by choice, as when a better one has returned, nobody opens a slot until the news has reached the new first. An append from Sydney that just missed
London's last slot waited 337 to 344 ms, where it usually waits about 285.

| option | longest wait at the return |
|---|--:|
| As it was | 341 ms |
| Send the first vote of a new era without waiting for the slot spacing | 344 ms, so the gain of 2 ms is lost in the jitter |
| **Give notice** | **316 ms** |

The old first names itself followed by the new order. That era's next slot ends in the new order whichever way it is decided, since its handover is the same order. So the new first starts at once on hearing the
notice, and the old one opens that last slot half of the way later. The gap is split into two halves. No message had to change.

Closing the gap altogether would need the new first to skip several slots of which it knows nothing. We did not build that.

**What went wrong.** If the new first is removed from the members during the notice, the old one is left as its own heir, and its strategy then looped for ever. Two of 2,000 seeds hung.

**What it costs.** If the old first stops during those milliseconds and every vote is needed, the new one votes in the last slot only after a retry delay.
