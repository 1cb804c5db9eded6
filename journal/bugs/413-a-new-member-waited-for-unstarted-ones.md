# A new member waited for others that had never started

**Found by** an independent tester (a model), on real processes.

**How it showed.** Three members were added to three, of which one was down. The last was started first, and never caught up.

**Cause.** An empty store makes its membership check among the members in its configuration, and needs half of them. `member add` listed those without a vote there too.

**Fix.** It lists only the voters and the newcomer. The others dial the newcomer once they run. Easing the check was rejected, since that is what keeps stolen keys out. A folder that 0.2.0 wrote keeps its list.

**Test.** `a_new_member_does_not_wait_for_others_that_have_never_started` failed before.
