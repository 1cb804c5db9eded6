# 971: A continuous backup left a hole while its replicas were killed

**Found by** a tester (a model), who killed the replica that fed the backup every 2 s.

**How it showed.** The archive had a hole of 4 s, which the command reported.

**Cause.** There were two, both found by reading. A piece fell due 3 s after its call began, and a broken call's unfinished piece is dropped. So with a kill every 2 s the archive's end never moved, until every replica had restarted
and forgotten those slots. And one replica's "I lack them" was taken for all, even if another was only busy or slow to answer.

**Fix.** A call that resumes first gets what it has missed, as a piece of its own. Unless every endpoint lacks the slots, the command asks again, ten times.

**Tests.** `a_backup_that_resumes_first_gets_what_it_has_missed_as_a_piece_of_its_own` and `a_replica_that_lacks_the_slots_makes_no_hole_while_one_that_has_them_is_busy`. A first test restarted the feeding replicas in turn. It passed
without the fix, since on a busy host each restart took longer than a piece.
