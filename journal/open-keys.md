# What a successor keeps, and what it names

**The problem.** Testers (models) showed seven ways in which a successor lost an acknowledged write that a survivor held, or hid a loss: 1180 twice, 2909, 2903, 3006, 2402 and 250.
Three earlier fixes had each added a rule to the order. The code had I/O in it, so no seed played it, and the audit's rule had been eased when it failed.

**The decision.** Two questions are kept apart. *What is likeliest* may use clocks and heuristics. *What is open* may use neither. Both are in `quorumline-succession`, which works on any `Machine` and `Ledger`.

## What is open

Commands are exact while every decision and batch is known. From the first hole on, any write may be a hedged copy whose original is in the hole. So no slot and no clock proves that it came after another.

| a key is named if | verdict |
|---|---|
| Two guesses' intervals of slots or stamps overlap | Our first plan. Unsound, because of those copies. |
| Any guess writes it | Sound, and tells the operator nothing |
| **Two clients' guesses give it different values, or an outcome depends on something that a guess or a hole may have changed** | Chosen. A key with one writer is not named. |

One client's writes are ordered by their sequence numbers, and named only if the evidence has them the other way round. If it pipelined two writes of one key, they may have had the other order unseen. That is still a correct order for calls that overlapped.

With survivors, anything open needs `--accept-doubts`. Without, nothing can be stopped, so the command only says it. A last backup carries the notes and values after its origin, where 0.4.0 stops reading.

## The likeliest order

Commands are sorted by the first decided slot that covers them. One that may have been in an unknown slot then moves in front of the first that was certainly sent later, and no further. If the clocks agree, that keeps every write behind those that were acknowledged before it began.
Sorting everything by time would do that too, but would change the order of overlapping writes whose slots are known.

A stamp is up to 20 ms old, and may be in the hole. So from version 5 a batch carries its own time, with the bit that says where its first command begins.

## Conditions

Replaying at the old positions was [rejected before](succession.md#whole-wals). Instead each request is rewritten, and applied under its original fingerprint. Up to the first hole the numbers differ by a constant. Behind it, a number that the base lacks is taken for the key's present entry,
unless another request has used it up, or it is too low for an entry that has since been replaced. A token or lease is taken for the last that a guess of that client or service began.

## The seeds

Eight clients write through three lanes, with hedged copies, chains, locks, purges and changes of rights. The real lanes pack the batches and the real machine applies them. Slots are drawn at random, so no vote is played. One or two survivors lose random spans of records,
and an archive may be ahead with its restrictions. Each seed has three successions, and a third of them begin at version 4. The oracle knows only what clients were told, and also demands the likeliest order, so that naming a key cannot hide a wrong one.

They found three mistakes in this design before it landed:

- A second succession wrote a late copy that the first successor had refused (91 of 400 seeds failed, most of them of this).
- Putting one client's writes in sequence changed a key that was not named.
- The lower bound on an entry's old position is too high if guesses were moved, which broke a chain in 2 of 1,500 seeds. It is now used only for entries that no request has named.

With the fixes, 1,000 seeds pass, and CI plays 200. We then took each fix out again:

| taken out | seeds that fail | they say |
|---|---|---|
| 1180: a write behind a hole has no time, and goes last | 76 of 200 | A call is ahead of one that was acknowledged before it began |
| 1180: a stamp outranks the slot | 9 of 1,000, and 1 of the first 200 | The same |
| 2909: a batch's start is ignored, and an unproven request dropped | 45 of 1,000 | A call is not written |
| 2903: holes are not counted | 119 of 200 | A hole is not reported |
| 2402: stamps are not applied | 200 of 200 | A call is dated before it was sent |
| 250: numbers behind a hole are not renumbered | 138 of 200 | A chain ends early |
| 3006: the archive's purge spares no key | 4 of 200 | A key has no value, and is not named |
| 2905: late copies are taken | 44 of 200 | A late copy replaces a later write |
| Keys of two writers are not named | 7 of 1,000, and none of the first 200 | A key has another value, and is not named |

The last is rare because the likeliest order is nearly always right. A test on real processes covers it in CI.

Testers then found three more, so each seed is now played a second time with more kinds of request: uploads, deletes in transactions, and deletes and purges of another client's keys. Its survivors also know how far they lag. The oracle demands a whole object, before and after the upload's retry, and no longer asks which entry a late copy replaces.

| taken out | seeds of 200 that fail |
|---|--:|
| 4243: a guess may break an object | 14 |
| 4243: only the manifest is checked, and not the seal | 5 |
| 4240: the lag is not counted | 42 |
| 4241: a transaction's deletes are not noted | 2 |
| 4241: puts are not noted | 3 |

**Not played:** handovers, changes of members, an archive whose log is ahead of the survivors, and the choice among the inputs. Tests of single cases cover those.
