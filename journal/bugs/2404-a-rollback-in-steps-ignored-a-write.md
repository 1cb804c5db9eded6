# 2404: A rollback in steps ignored a write since it was seen

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** It exited with 0, though a key outside every step's range had been written.

**Cause.** Only the steps' ranges were guarded.

**Fix.** Any write in the scope stops it before the first step, and one to a key outside the plan makes it exit with 11 after the last. Ranges that tile the scope would have spanned the objects' parts that earlier steps write.

**Cost.** One more read of the log.

**Tests.** `a_write_outside_every_step_stops_a_rollback_in_steps`.
