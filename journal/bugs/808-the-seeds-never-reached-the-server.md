# 808: The seeds never reached the server or etcd's API

**Found by** an independent reader (a model), who compared the tests with where the bugs were.

**Cause.** The simulator runs the replica's logic. Most wrong answers were in the front ends, which only tests of single situations reached.

**Fix.** `every_node_and_interface_agrees_with_a_model_under_random_requests_and_faults` runs three replicas, a follower of the whole log and two tiers of followers of a prefix. One writer draws batches that span prefixes, etcd transactions, HTTP puts, leases, rollbacks, purges and retries. Each node is listed in all three interfaces, subscribed to and watched, while links are cut and nodes stay away until they need a snapshot. It plays two seeds, in about a minute.

**Against the binary of 0.2.0** it fails, at whichever bug it meets first. To see each bug, the other checks were switched off by hand:

| bug | what failed |
|---|---|
| [201](201-responses-ended-inside-a-request.md) | A watcher at the follower of a prefix lacked a revision's events. |
| [202](202-snapshot-under-a-later-revision.md) | A Range at the follower of the whole log lacked a write of the revision that it named, with one seed of two. |
| [206](206-a-retried-rollback-was-told-not-done.md) | The retry of a rollback was told "not rolled back" after a purge. |

**A wrong turn.** The first version wanted a retry's `as_of` to equal the first one's. The API promises only a position that includes the change.

**What it leaves out.** Writers that race each other, TLS and rights, objects, and leases that expire by themselves. A seed fixes the draws and not the timing, so a failure may need several runs to repeat.
