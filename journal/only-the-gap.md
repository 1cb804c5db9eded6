# A lagging replica fetches only its gap

**The problem.** When the log took half of a downlink, [replicas stayed behind for minutes](bugs/laggers-stay-behind.md) after faults of a few seconds.

**How we knew why.** Once a second, we printed each replica's received bytes by content, and which of its spilled ranges were complete. In world 88011 the log is 44 Mbit/s
and a downlink has 80. With votes, error correction and framing, live traffic takes 57, and the grants stop at 72. So about 15 are spare, and not 36 as we had supposed.
Old slots then come at a third of the log's rate, and peers keep 17 s of them. A gap of over 5 s therefore always ends in a catch-up, and every needless byte costs three times its time.

All figures are from the player, in virtual time, and one run each.

## What was wasted, and each cure

| what the trace showed | change | what it gave |
|---|---|---|
| A second absence cost a catch-up of everything written since, though the WAL held most of that. | The catch-up goes only to the end of the gap. | With two cuts of 4 s, the second is 12.6 MB and not 36. |
| A lagger that gave up on old slots dropped the 10 s of later slots that it held: 95 MB became 11. | It spills before it retires, also when memory is short. | mad's first catch-up in 88011 is 8.5 MB and not 23.8. |
| After a long cut it fetched the oldest missed batches, just as peers were dropping them. | It gives up the rest of a gap whose start is lost. | The 12.6 MB became 9.8, which is exactly the cut. |
| Between reading a range from the WAL and the next tick, it seemed stuck, and began a catch-up. | A read counts as progress. | Two needless catch-ups in that test became none. |
| The last replies of a round had 1 MB each, and came from one source. | Requests shrink towards the end. | About 0.6 s of 22. Splitting what is left in 16 and not 8 lost that again. |
| Laggers sent each other the slots that their catch-ups were about to skip, as up to 22 Mbit/s of second copies. A slot that arrived then ended the catch-up. | No old slot is fetched while a catch-up delivers. | In the seconds that we sampled, second copies were at most 4.2 Mbit/s. |

| | before | now |
|---|---|---|
| Two cuts of 4 s: the last second with a catch-up | after the load, which ends at 28 | 25 |
| World 52036, whose faults end by second 47 | current at second 200 | the last catch-up ends at 57, and every promise is kept |
| World 88011 without subscribers, before the last change | not played to its end | the last catch-up ends at 74, and every promise is kept |
| World 88011 | three not current at second 150, and 1,715 appends refused | two not current, and none refused |

The figures under "before" for the worlds are those of earlier entries, and other changes lie between. [88011 is not cured](bugs/stale-reads-behind-laggers.md).

The test with two cuts has no margin. The two gaps need 12 s of the spare rate, and 18 s are left for them. Each cut costs 1.5 s until the links are back at their rate, the pause between the catch-ups 1 s,
and replies that were half received or hedged 1.5 s.

## How a source serves an earlier slot

The keys were no problem, since a source can read them as of any position after its compaction point. But it had its rows, such as the request IDs, only as of now.

| option | verdict |
|---|---|
| Peers keep old slots in their WALs for laggers | On paper. Healthy replicas would pass their bound on disk use, and slots are not compacted: 17 s of this log are 90 MB, and their catch-up is 24. |
| Aim the running catch-up at a new head as soon as a gap appears | On paper. It fetches the slots between the two gaps again, and by arithmetic the test would end at second 27. |
| The receiver fetches the rows when a gap ends, and keeps them for later | On paper. A restart, which is a common cause of gaps, would lose them. |
| **Each store keeps an undo log of its rows** | Chosen. |

The undo log has each checkpoint's replaced rows, within 12 MiB of memory. A source answers with the earliest head that it can still serve, and at worst with its latest, as before.
To the receiver that is the same as a reply that was delayed in the network, so no check of safety changed. Whether a spilled range is complete is only a hint: a wrong one costs another small catch-up.

## When to do without old slots

Other laggers' slots are the only way forward if the current replicas cannot serve, so agreement's backstop must ask for them, and no strategy may switch that off.
Agreement therefore goes by evidence of its own: 256 KiB of the catch-up's responses within 4 s, and at least one byte for 64 bytes of batches. A source that stops or crawls loses that within 4 s.
A faulty source that keeps just above that rate can hold a replica to it.

## What failed

- **Keeping half-received responses through a cut**, when all sources fall silent together. We expected to gain 1 s. The test ended 1 s later, with more hedged replies. It was never committed.
- **Asking for the latest head after two refusals.** Two laggers among the sources were enough, and a catch-up then fetched 6.8 MB to gain 49 slots. Every source is now asked first.
- We wanted a design that removes rules, and this one adds four.

**Not tried.** With many overwrites, a catch-up at once would be quicker than 12 s of fetching slots first. But a replica does not know how much its gap overwrites, and each catch-up costs a backfill.

## On real processes

`long-cut` with a cut of 60 s, at `c3e1d9b8`, once, on a busy machine but with real-time priority: the replica returned 300,640 entries behind, was current after 3.4 s and whole after 11.6 s.
The others' p99 stretch meanwhile was 1.35, as before the cut, and every promise was kept.

**The full `long-cut` has no result for this code.** We stopped it after nine minutes, on a host with a load of 500 that gave each replica a tenth of a core. Two replicas that were never cut off had fallen behind by then,
and their catch-ups got only 0.1 to 0.2 MB/s. The worlds above were also played before the last changes to flow control.
