# 1150: A restart gave the same disk space away again, and no store could apply a slot

**Found by** seed 730418608952 of release 0.3.0, one of [the seeds that stalled](507-seeds-that-stalled.md#the-three-seeds-of-release-030).

**How it showed.** Three replicas on disks of 512 KiB restarted 34 times while nothing committed. No store could then pay for slot 3, so nothing more was applied, and deletes were refused for good.

**Trace,** at `f901489a`, with each admission, each record of a WAL and each payment printed.

| | bytes |
|---|--:|
| What the disks had to spare for deletes, at the last admission | 313,888 |
| That admission: one batch of deletes, by a claim that all had consented to | 168,566 |
| The price of slots 1 and 2, all admitted by earlier processes and still undecided | 126,281 |
| The price of slot 3, with that batch | 192,663 |
| What a store had to spare after slot 2 | 180,000 |

**Cause.** A process counts only its own lane against its credit. The lanes of its earlier processes may still be decided, but nobody counted their price, and the disks' reports show only their bytes in the WAL, which for long keys are a fifth of it.
So our guess, that each restart gave new credit, was half right. A slot holds one lane of each member, and most old lanes are sealed unapplied, so restarts seldom add up. But one is enough, if a claim then takes all that seems to be left.

| option | verdict |
|---|---|
| Admit nothing until the earlier lanes are settled | Simplest, but every disk would pay a commit's wait for what only small ones need. Rejected on paper. |
| The WAL keeps room for the price of all undecided batches | It would refuse batches that are already in a lane, and that the next slot needs. Rejected on paper. |
| **A replica charges its earlier lanes to its own credit** | Chosen (`space/inherited.rs`). Windows, claims and consents then count them with no further rule. |

The charge ends when a lane is applied or sealed, and then counts as spent until the next reports. It also ends when no slot is open or due, since nobody proposes a lane whose successor has begun.

**Cost.** A start decodes its earlier lanes once. On a small disk, the first appends may wait for one commit.

**Test.** `what_was_admitted_before_a_restart_is_not_granted_again`, with one restart of all three. We played batches of 200, 210, ... 270 deletes. Without the fix, the five from 230 on stop the stores for good. With it none does: up to 240 commit, and the larger ones are not admitted.
Two earlier scripts passed without the fix. In one, the slots were decided before the restart, so the new process applied them at once. In the other the old lanes held large values, which free in the WAL what they take in the store.

**What it rests on.** A batch that a power loss took from its owner's WAL, and that a peer has, counts only once the owner has fetched it.
