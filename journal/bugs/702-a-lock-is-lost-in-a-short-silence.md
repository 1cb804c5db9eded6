# 702: A lock is lost in a short silence (open)

**Found by** an independent tester (a model), on release 0.2.0.

**How it showed.** All packets were dropped for 0.42 of a time to live of 5 s, where a holder is to survive 0.56. Pausing the
replicas for as long did no harm.

**Cause.** Not traced. Probably TCP, which doubles its pause before each resending, so that the renewal stays unsent after
the silence. The libraries replace a silent connection only after 4 s.

**No fix was tried.** A late renewal would have to dial a fresh connection, and often. That changes the router in three
languages, and there was no time for it.

**Test.** `a_lock_outlasts_a_loss_of_all_packets_for_half_of_its_time_to_live` is expected to fail in all three languages. A
socket filter drops the packets, which takes no privileges.
