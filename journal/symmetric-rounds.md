# Symmetric rounds

**The problem.** With `mode = "symmetric"`, `weather` had a p99 of 1,577 ms in the lab and 1,442 in the simulator, where the median was 400. Slots are
applied in order and about 25 are open at once, so an append waits for the unluckiest of them. A round that fails costs three more trips to a majority.

**Why rounds failed.** A proposer left the first phase as soon as a majority had answered. If the highest priority had been drawn far away, some replicas
had seen it by then and others had not, which is the very case in which a round does not decide. The paper needs only that this happens at most half of the
time. We need it to be rare.

The first 70 s of `weather` in the simulator, one run each:

| option | load | p50 | p99 |
|---|--:|--:|--:|
| A slot every 16 ms, as before | a fifth | 396 | 1,056 |
| Every 32 ms | a fifth | 388 | 864 |
| Every 64 ms | a fifth | 397 | 1,222 |
| Every 128 ms | a fifth | 437 | 921 |
| **Every 16 ms, and the first phase waits for every timely voter** | a tenth | 374 | **518** |
| The same, every 32 ms | a tenth | 397 | 555 |
| The same, every 64 ms | a tenth | 411 | 577 |

Our guess was that fewer open slots would do it. Those four rows show only luck. Waiting works, and we expected it to cost the median the extra way to the
farthest replica, but it does not: the median append was paying for somebody's second round too.

**Why it is safe.** A proposer may always wait longer. It waits only for voters that are responsive and at most twice as far away as the median one, and
only for one retry delay, after which a majority is enough as before. Eras with a first proposer do not wait, since their rounds all carry one value.

The wait has since been cut to one round trip, for any responsive voter: see [one timeout](one-timeout.md#rounds).
