# 2509: The right `backup` allowed other calls

**Fixed.** **Found by** an independent tester (a model), on real processes of release 0.4.0.

**How it showed.** A service with only that right could read the quotas, the empty lists of leases and streams, and the log's position.

**Cause.** Calls that name no key asked whether the service had any rule, and `backup` is one.

**Fix.** They ask for a rule on keys.

**Cost.** None.

**Test.** `the_right_to_take_backups_allows_no_other_call`.
