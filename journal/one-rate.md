# One rate for each wire

**The problem.** An estimate had four controllers: a capacity, a spare rate, a plateau for uplinks, and an experiment for policers. Each had been added for one case, and together they misread ordinary ones.
On a wire of 10 Mbit/s without a fault, the uplink's estimate stood at 5.6 to 7.3. Under spikes of delay it fell to 1. Heavy random loss cut good links to the floor of 1 Mbit/s.
All figures here are the player's or the packet model's, in virtual time.

**The cause** was the same each time. One report decided a cut, and nothing checked afterwards whether the cut had helped. The policer's experiment did check, but for one case, and took seconds.

**The decision.** Every cut is that experiment (`crates/core/flow/src/rate/estimate.rs`). Reports revise it for a round trip. It is undone if the trouble ends too early to be ours, or outlasts the cut.
The plateau becomes the limit that the last cut measured, and the spare rate a fixed share. The policer, the floor and its rule about eight reports are gone, and their tests pass unchanged.

| | before | after |
|---|---|---|
| An uplink's estimate, as a share of its wire | 56 to 73% of 10 Mbit/s | 93 to 105% of 44 Mbit/s, in another scenario |
| A majority that needs a replica just after 70% of loss | stalls for 3 s | passes its test |
| The share of a quiet link that a copy uses | 80% | 97% |
| Its queue on a link that got thinner | 30 ms | 4 to 8 ms |
| The share that it uses while the delay wanders by 20 ms | 94% | **58%** |

The last row is a loss. The old spare rate ignored more of that noise, at the price of the two rows above it.

Seven sites whose uplinks are 80% full, for 32 s, with this, [the storms' rules](storms.md) and all other changes up to `06b05808`. Each figure is one seed's p99 in ms:

| fault | at `dedae7dd` | after | aim |
|---|---|---|--:|
| none | 455, 667, 471 | 408, 459, 394 | 400 |
| a pause | 849, 1,540, 878 | 778, 1,210, 1,764 | 1,500 |
| a cut | 1,268, 1,999, 1,673 | 1,144, 2,250, not run | 1,500 |

So a calm network gained, and recovery from a fault did not. Neither fresh worlds nor the lab were run with the final code, since the machine was overloaded.
Against its parent, `flow` went from 154 constants to 147, and `strategy` from 63 to 67.

**The measurements were wrong too.**

- The receiver took the leap at a spike's start for a longer path, and kept that base. The queue after the spike was then invisible, its drops passed for random loss, and error correction took 5 to 9 Mbit/s of the 10. A leap of over 150 ms is now taken back when the delay falls.
- The base crept up by 5 ms a second, which hid a rate that was 0.5% too high, so the queue ratcheted up. It now creeps by 1 ms.
- Loss was counted in symbols, and a link with small statuses and large batches misjudged its bytes.
- Links took turns by visits, so one with large batches got more of a full uplink. They now take them by bytes.

**What failed.** The variants are behind switches in `48b80278` and `f1dfab19`.

- Taking back every leap, however short, made noise look like a queue. A copy then used 6 to 15% of its link.
- Undoing a cut to the rate before the *first* of several cuts looped on deep queues.
- Pausing everything for a short queue made appends wait for it twice, once in the network and once at the sender.

**A test without margin.** `error_correction_does_not_keep_a_downlink_overflowing` passes, but failed with several near variants, once with 9% dropped against its bound of 1%. The cause is not traced.

**An operator's hint of the bandwidth** was planned, and is not built. We gave the estimate the true rate, which is the best that a hint could do. Under spikes the p99 was then 6.8 s, and without it 6.3 to 8.0 s.
So it would be a setting that can be wrong, for no gain that we could measure.
