# 340: Appends through an emptied replica were judged by the rules of version 3

**Found by** a tester (a model), on real processes, in [the independent check of 0.4.0](../independent-check-0.4.0.md). No release had it.

**How it showed.** A new rule demanded that each entry give its request's length. In a cluster that was founded at version 4, 42 of 5,662 entries gave none.
They were five requests in a row, committed while one replica was refilling an empty disk.

**Cause.** A replica encodes a request at its own store's cluster version, and a command was judged by the rules of the version that it was encoded at.
An empty store knows no version, so it used the oldest, 3. A replica that lags behind a raise does the same, for as long as it lags, and both take appends.
So their clients got back the bugs that version 4 fixes:

- A keep-alive gave another service's lease a time to live of 0, as if it had ended (267). The test below shows this.
- By the code, a range delete took an object's chunks (150), and the reserve of uncompacted history did not apply (306).
- The entries had no length, so a follower of prefixes had to ask its source where their requests end.

No replica computed anything different from another, so no log forked.

| option | verdict |
|---|---|
| Refuse appends while the store is empty | It leaves the replica that lags behind a raise, and refuses appends that work today. |
| Learn the version from peers | A request may wait in the queue from before any peer is heard. |
| **Judge a command by the cluster version at its position** | Chosen. That version is part of the replicated state, so every replica and every replay agrees. |

The old rule existed so that two releases never apply one command differently. That still holds: release 0.3.0 exits before it applies the raise to 4.
Commands from before version 3 keep their own rules, since 0.3.0 has applied them so at version 3.

**Fix.** `Machine::rules_for`.

**A sibling.** An emptied replica also validated a transaction at version 3, and so called an import's put that states `create_revision` invalid. A replica that is not current now answers `UNAVAILABLE`, and the client retries
(`an_emptied_replica_does_not_call_a_put_of_the_latest_cluster_version_invalid`).

**Test.** `a_request_encoded_at_version_3_is_judged_by_the_rules_of_its_position`.
