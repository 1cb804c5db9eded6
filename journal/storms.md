# Storms: spikes of delay on busy wires

**The problem.** With a spike of 0.3 s on every link each 0.83 s, and wires that are half full, [no majority answered for 5 to 9 s](bugs/spikes-of-delay.md) in ten seeds of twelve.

**Causes.** A [better estimate](one-rate.md) was not enough: even with the true rate, six seeds of eight stalled. The traces showed two loops.

1. A spike ends, what it held overflows the downlink, and the report of that loss arrives a fixed time later. With periodic spikes the resent packets fell into the same overflow each time.
2. A batch that is late everywhere looks like the first proposer's fault. Each handover voided the open slots, and its own messages met the next spike. Clients fled too, and their calls took 4 Mbit/s of the 10.

**Options.** Three sites in the player, with the true rate and eight seeds:

| | p99, ms | seeds that stall |
|---|--:|--:|
| nothing else | 13,373 | 6 |
| patience with the first proposer, and clients that stay | 11,827 | 3 |
| patience, and nothing is sent while losses wait for a spike to pass | 7,916 | 1 |
| only resends wait | 8,336 | 3 |
| resends wait, and clients stay | 6,839 | 0 |
| **the same, and three times the patience** | **6,846** | **0** |

We kept the last. Its patience gains nothing in this table, and is there for seven sites, where a handover has more to void.
The receiver's own delays say when a spike ends, so the wait needs no report and cannot silence a link that works, as [the earlier holding](bugs/spikes-of-delay.md) did.

**What failed.** The variants are behind switches in `48b80278` and `f1dfab19`.

- Holding all batches during a spike halved the p99 at one spike a second. At one each 0.83 s the wire then carried 3.5 to 3.9 of the 4.4 Mbit/s that were needed, and appends were refused.
- A hundred times the patience left the backstop to hedge, with gaps of 7 to 8 s.
- Charging each helper for the detours that it already carries raised the p99 after a pause at 65% from 663 to 1,076 ms.

**Cost.** A first proposer that is up but useless is passed over three times later if the fault follows a loss of the majority within 3 s. On busy links, a replica that is cut off keeps its clients for 1 s and not 120 ms, unless their own timers move them.

**What is left.** Appends still wait for seconds in such a storm. On wires that are 80% full the spikes take more than the room that is left, and a few appends go unanswered.
