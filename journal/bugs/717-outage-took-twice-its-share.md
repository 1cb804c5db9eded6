# 717: An outage took twice its share of a lease

**Found by** an independent tester (a model), on real processes. It happened when a replica heard of its last commit only during the outage.

**Cause.** The outage then fell into two steps, and each took up to a second.

**Fix.** That of [716](716-leases-ended-late-over-long-links.md): a barrier earns one step however late it is heard of, and at most a lease's share can be saved. It has no further cost.

**Test.** `an_outage_takes_no_more_than_its_share_of_a_lease`, which replaces a looser one.
