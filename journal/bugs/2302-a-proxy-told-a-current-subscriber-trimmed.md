# 2302: A proxy told a current subscriber `TRIMMED`

**Fixed.** Found by an independent tester (a model).

**How it showed.** A current subscriber with `with_previous` on a quiet prefix ended with `TRIMMED`, after a restart of the source
and much other traffic.

**Cause.** It kept its own subscription at the source, which was polled only when an entry was due, and so resumed from where its
stream had broken.

**Fix.** A current subscriber has no subscription of its own. It takes the shared feed, and its previous values come by a query.
See [the design](../a-proxy-without-a-past.md).

**Cost.** Its entries come one round trip later.

**Test.** `a_current_subscriber_with_previous_values_outlasts_a_restart_and_the_trimming_of_its_last_entry`.
