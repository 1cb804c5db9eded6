# A majority that was moved to new addresses never committed

**Found by** an independent tester (a model), on real processes of release 0.2.0. Only a one-line account of it was kept.

**Cause.** Replicas dialled the addresses in the log, and ignored those that the operator had written under `[[members]]`. Only `[routes]` helped, and the steps for a move named neither.

**Fix.** A member that the configuration lists is dialled at that address. The log never changes a member's address, so a difference can only be the operator's.

**What is left.** The log keeps the old addresses until the members are replaced. Having each member write its own there was rejected: a peer could then not tell whether its configuration or the log is newer.

**Test.** `a_cluster_that_is_moved_to_other_addresses_finds_them_in_its_configurations` failed before.
