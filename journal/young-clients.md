# A young client's failover

**The problem.** Hedges come out of a budget, which a client saves up over about ten seconds of calls. When its four nearest replicas stopped together, a client that was 4 s old
ran out, and waited until they counted as gone: 872 ms, against 572 for a settled client and the test's bound of 635. The test had been [relaxed](relaxed-tests.md) to let that pass.

## Options, on a virtual clock

All at 200 calls a second. *Stutter* is 30 s in which whichever replica is the favourite stops for 290 ms, as on a starved machine. *Slow* is the existing test in which every replica
pulses and none answers, which allows fewer than 1,500 copies of 6,000 calls.

| | worst wait in ms, at an age of 20 s, 4 s, 1 s, 0.2 s, 0 | copies in *stutter*: settled, young | *slow* |
|---|---|---|---|
| As it was | 572, 872, 872, 872, 832 | 1,606, 1,272 | passes |
| Leaving a silent replica is free | 572, 572, 572, 572, 577 | 4,072, 4,043 | passes |
| Start with 420 hedges | 572, 572, 572, 572, 577 | 1,606, 1,571 | fails, with 1,540 |
| **Borrow what an old client would have saved** | 572, 572, 572, 572, 577 | 1,606, 1,579 | passes |

The second is the simplest, but sends two and a half times the copies just when the machines are starved. The third is right only at this one rate.

The last scales with the client's own rate. Savings are an exponentially weighted sum that starts at zero, so at age *t* they are short by the factor 1 − exp(−*t* / 10 s), and the client
may borrow the difference. The credit fades as real savings replace it, so an old client behaves as before. It pays only for calls whose replicas have all stopped serving. A cluster that is merely slow
gets no more copies than it did.

A client counts as young again after ten seconds without a call. One whose rate leaps from a steady trickle gets no credit, and can still wait until its replicas count as gone.
