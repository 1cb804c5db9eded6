# 317: Two services could take all of a node's subscriptions

**Found by** reading the fix of [734](734-second-service-refused-subscriptions.md). No release had it.

**How it showed.** That fix's own test had a third service get no subscription at all, although no caller is to lock out another. It was not run on real processes.

**Cause.** Both stated limits can be reached, and only `root` had a reserve.

**Fix.** At a full node, a service that has fewer than 64 gets the rest from a reserve of 8,192. That is more than an admin of a prefix and its 64 services can take.
Ending a subscription of the largest holder was rejected on paper: its library would ask again, be refused, and end with an error.

**Cost.** A node can have 8,192 more subscriptions, which are charged to the port's memory as all are. So the 32,769th is refused only to a service that has 64, or on a port without TLS.

**Test.** `a_second_service_gets_all_that_the_first_has_left_and_others_still_get_some`. Its earlier form asserted the bug.

## Still open: a full node takes more

**Found by** a second reader (a model). Release 0.2.0 promises the 32,769th subscription a refusal (S8).

**Both cannot hold.** One service takes 26,214 and a second 6,554, as S8 allows. A third, or `root`, then asks for one.

| answer | breaks |
|---|---|
| Refuse it. | R4. That was this bug. |
| Have kept room within the limit, by refusing the second earlier. | S8. That is what 0.2.0 did, and was [734](734-second-service-refused-subscriptions.md). |
| End a subscription of another service. | S1 and S8 |
| **Take it.** | S8's refusal |

The last is the only one that fails no caller, and the port's memory still bounds it. So the fix stays. `a_full_node_refuses_every_services_next_subscription` is expected to fail.

**What is left is now a stated limit**, and is not fixed. Its tests [assert the limit](../limits-not-bugs.md).
