# 2405: The archive has a hole after a few megabytes

**Open.** **Found by** an independent tester (a model).

**How it showed.** The job was away for 34,000 writes of two bytes, and the manual promised 96 MiB.

**Cause.** The history also ends after 32,768 slots, and a quiet cluster takes one for each write.

**What would fix it.** Keep the slots beyond that count without their checkpoints, within the history's bytes. It was designed, and there was no time to measure its memory. Raising the count would only move the limit, towards the 50,000 at which a replica counts as short of memory. A second job covers the first one's absence.

**Tests.** `a_backup_can_resume_after_any_number_of_slots_that_fit_the_historys_bytes`.
