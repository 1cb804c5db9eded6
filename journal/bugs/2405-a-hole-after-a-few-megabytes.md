# 2405: The archive has a hole after a few megabytes

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** The job was away for 34,000 writes of two bytes, and the manual promised 96 MiB.

**Cause.** The history also ends after 32,768 slots, and a quiet cluster takes one for each write.

**Fix.** A slot that leaves the history because of that count stays in one small record, without its checkpoint and batches, while all fit the history's bytes. Only a backup reads those. Raising the count would only have moved the limit, towards the 50,000 at which a replica counts as short of memory.

**Cost.** A quiet replica now comes to use all of `history_bytes`, as a busy one does, and copies each small slot once.

**Tests.** `a_backup_can_resume_after_any_number_of_slots_that_fit_the_historys_bytes`.
