# 317: Two services could take all of a node's subscriptions

**Found by** reading the fix of [734](734-second-service-refused-subscriptions.md). No release had it.

**How it showed.** That fix's own test had a third service get no subscription at all, although no caller is to lock out another. It was not run on real processes.

**Cause.** Both stated limits can be reached, and only `root` had a reserve.

**Fix.** At a full node, a service that has fewer than 64 gets the rest from a reserve of 8,192. That is more than an admin of a prefix and its 64 services can take.
Ending a subscription of the largest holder was rejected on paper: its library would ask again, be refused, and end with an error.

**Cost.** A node can have 8,192 more subscriptions, which are charged to the port's memory as all are. So the 32,769th is refused only to a service that has 64, or on a port without TLS.

**Test.** `a_second_service_gets_all_that_the_first_has_left_and_others_still_get_some`. Its earlier form asserted the bug.
