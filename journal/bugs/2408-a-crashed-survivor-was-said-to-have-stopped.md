# 2408: A survivor that had crashed was said to have stopped for good

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** It went down while the archive was replayed. `restore` said that it would not start again, and it did.

**Cause.** A closed port was taken for proof. And a replica wrote its mark only after it had shut down, so even one that had answered could crash without it.

**Fix.** A replica syncs the mark before it answers, and refuses the call if it cannot. `restore` counts a survivor only if it has answered and then closed its port, and warns of the others.

**Cost.** If the answer is lost, the warning is needless.

**Tests.** `a_survivor_that_crashes_during_the_restore_is_not_said_to_have_stopped`.
