# 4242: After a clean move, open writes got `ID_TOO_OLD`

**Fixed** for moves at version 5, before any release had it. **Found by** an independent tester (a model), who tried to break the fix of 2905.

**How it showed.** Two programs with 40 threads each wrote two keys during a clean move, and dozens of their puts were refused. Release 0.4.0 refused none.

**Cause.** The rule against late copies counted every jump. A library's open writes share one identity, and arrive in any order after an outage.

**Fix.** The machine notes a clean move in two rows, and the rule counts only the other jumps. A move from before the raise still counts. After a real loss such writes are still refused, also if the key's later write was another client's, which is more than 2905's record says.

**Test.** `a_clean_move_refuses_no_open_write_and_forgets_no_earlier_loss`
