# 804: The checkers excused more than the documents do

**Found by** an independent reader (a model), who reviewed the tests of release 0.2.0.

| it excused | now | the record that it must refuse |
|---|---|---|
| Any stale read without a majority | The read is owed if its own site's replica runs, has answered since its start, and holds what the session has seen. | `a_stale_read_needs_no_majority_if_its_own_replica_serves_and_holds_what_the_session_has_seen` |
| 7 s after every reboot | Only while neither all voters nor a proven majority are in reach, and not once the replica has had time to prove itself. | `a_reboot_excuses_its_wait_only_without_all_voters_and_without_a_proven_majority`, `a_reboot_excuses_nothing_once_its_replica_has_had_time_to_prove_itself` |
| A wiped replica that never returns | It must rejoin within 30 s of having the chance, and before the run ends. | `a_replica_that_lost_its_data_must_rejoin_once_it_can` |
| Leases that are held back for any time | The documented wait, a quarter more, and 2 s to commit. | The forgery of the rule "leases are held back for no longer than is documented", which the world `short` tries |
| A panic of etcd's compactor | Nothing is recovered. A wiped replica is asked for its revision from its start on. | Real replicas before the fix of [138](138-an-empty-replica-showed-revision-1.md) |

**What that exposed.** One bug of the product, 138, and two faults of the tests:

- The player took a replica for current once it passed a barrier, though the server refuses its reads until it has its vote. In two of 40 worlds the checker so saw a stall of
  four voters where there were three. The player now waits for the repair, as the lab does, and both worlds keep every promise.
- The world `moves` failed 25 times on writes and renewals that named a lease from before a move. The manual says that those are held back, and the check did not know. It now allows
  them within the same limit. At first it allowed that for locks after any move. A second reader (a model) narrowed it to moves that accept a loss, as in the manual.

**What the checkers still cannot see.**

- A history does not say which replica answered, so the first rule needs an earlier answer that was too quick to be another site's. It does not judge a replica that has answered
  nothing since its start, one whose disk was corrupted, or a site whose follower is killed.
- The limit on held-back leases counts the longest time in which a site was sound without a break, since a restart repeats part of the wait.
- etcd's compactor also panics if a restarted replica is behind, which a stale answer may be. So the suite has a compactor of its own, with the same draws.
