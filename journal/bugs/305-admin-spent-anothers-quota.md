# 305: An admin of a prefix spent another's quota

**Found by** an independent tester (a model), on real processes. It enlarged a stream of `root` to the cluster's whole quota, and no service could write.

**Cause.** A stream's owner paid, whoever changed it.

**Fix.** From cluster version 3 on, whoever enlarges a stream becomes its owner, unless it is an admin of the whole log. A denial would have broken the documented right of an admin to change a stream.
Charging only the growth would have needed several payers for one stream.

**Cost.** The earlier owner can then no longer change the stream, unless it is an admin too.

**Test.** `an_admin_of_a_prefix_that_enlarges_anothers_stream_pays_for_it`. An older test asserted the bug, and now has `root` enlarge the stream.
