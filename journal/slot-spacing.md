# Slot spacing against CPU

**Problem.** A replica sends to its peers at most once a spacing, and an append waits for that three times: to
enter the lane, to be proposed, and for the votes. Each send costs a status, packet headers and a few wake-ups.

`steady` for 20 s with `--set consensus.slot_spacing_ms=N`, one run each, on a busy machine:

| spacing, ms | p50 ms | p99 ms | cores a replica | peer bytes a payload byte |
|---|---|---|---|---|
| 1 | 163 | 269 | 0.79 | 9.6 |
| 2 | 165 | 271 | 0.66 | 8.7 |
| **4** | **167** | **272** | **0.59** | **8.2** |
| 8 | 174 | 281 | 0.49 | 7.8 |

We expected 1 ms to save about 8 ms at p99. It saves 3, for a third more CPU and more bytes than `lossy` allows.
Probably the 5 ms of jitter on links that keep their order eats the rest: closer packets queue behind each other's
delays. 4 ms stays.

The spacing is a limit, not a clock. At one append a second nothing waits for it.
