# The second reading of 0.5.0's tests

The reader is a model that wrote none of it. It read each removed or changed line of the tests, oracles, checkers and manual from `8bd321c7` to `27f412f8` and `6b21fd09`.
**Nothing was built or run,** so every verdict is by reading. A test that is said to exist was not seen to fail without its fix. The audit, the scenarios, Python's tests and the
golden pages of released versions are unchanged, and Go's tests have only gained one.

## Weaker than the change justifies

| change | what is lost | what restores it |
|---|---|---|
| [2001](bugs/2001-a-lock-was-handed-to-a-revoked-key.md): the expected failure became a passing test that asserts the handover. | The bug is still among the known issues, and the old test shows just what is left of it. A rule that cannot change is no reason to drop that. | The old test, beside the new one |
| `roles.rs` and `tenants.rs` no longer count the rows of the latest changes of rights. | They subtract whatever that table holds, so it could grow without end. The new rule allows 8 and 4 rows. Only a test of the archive notices the table's limit. | Count all rows, against 208 and 54. |
| The archive's oracle skips every permit of a key that the restore calls open. | That includes a removal in the restored point's own history, which the archive has, and which the old oracle demanded. Nothing bounds what is called open beside a successor of 0.4.0. | Spare only other histories' removals, and rights that are gone. |

All three were then restored as this table says. The rests of 2905, 4232, 4240 and 4251 went back into the known issues, and the limit of 2905 left the guarantees.

## As strict, or justified

| change | verdict |
|---|---|
| The WAL's unknown version is 8, and was 5. | As strict. Versions 5 to 7 exist now, so 8 is the first unknown one. |
| The WAL's crash test takes a cluster version. | As strict. The old cases keep their seeds and draws, at version 4. Reused segments are a further case. |
| The rest of the archive's oracle | Stricter: more services and keys, no "same first letter", and the seeds that had been left out. A seed of 0.4.0 now runs at version 4, and with successors of both releases. |
| The archive's expiry, replay and unreadable restrictions | Stricter. Each keeps its old case. |
| The seeds of succession | Stricter. Each is played as before and with more kinds of request, and the check of late copies covers more. Objects' parts, which are spared, occur only in the new play and have their own check. |
| [553](bugs/553-a-log-grew-after-it-was-checked.md): "not verified" became "not readable". | Justified. The bug was serving a clone's entries, and the replica must go on voting. The test checks both sides. The simulator's followers go by the same condition as the product's. |
| [4150](bugs/4150-revoked-fingerprints-pushed-out-a-peers-key.md): the expected failure moved from the state to the command. | Justified. It has the same three keys, the cure is in the command, and what is left has a new expected failure. |
| Expected failures that now pass: 502, 518, 530, 922, 2405, 2600, 2602, 4043, 4110, 4132 | Each keeps its load and its tight bound. Only the looser guard before it is gone. 2405 and 4132 check more. |
| New expected failure: 2205 | It is a new test, of a known issue. |
| [512](bugs/512-catch-up-threw-its-work-away.md): the expected failure was removed, and put back. | Unchanged in the end. `27f412f8` has the test without its mark, and must not land without `6b21fd09`. |
| Retirement: a replica that is behind keeps several histories. | Justified by [603](bugs/603-catch-up-passes-the-disk-bound.md), by exactly the factor of the rule. The slots that are asserted are the same. |
| `a_catch_up_that_outlasts_the_log_many_times_converges_without_starting_again` may take several catch-ups. | Weaker, and justified by [518](bugs/518-a-catch-up-waits-for-a-hung-store.md). The bound on bytes holds for their sum, the end must be as fresh, and each state is checked. |
| The sleeper on small disks has peers with a history of 32 MiB. | A change of workload, accepted: the test waits for a catch-up, which the default did not ensure. The assertions and the sleeper's settings stay. A sleeper that fetches slots on such a disk is not played. |
| A follower's report without a seal may come through its own hub. | Justified by [4251](bugs/4251-a-rolled-back-follower-counts-as-silent.md). A reader's forgery is still refused. |
| Watches after a compaction, the list of followers, refusing addresses | Stricter: one wait fewer, and more assertions. |
| The order of restored rights, a removed file's count of links, golden pages of version 5 | The same values in a new order, a new field, and an unreleased version. |
| The lab's clients | No easier. The draws, due times, patience and checks are the same, waits still count from the due time, and each thread awaits all its requests. The lab uses less processor time, so a gain against an older lab is partly the lab's. |
| The simulator, the fuzzers and the tests of links | New types only. The simulator's stores now also reuse files. |

## Two claims that no fix is possible

| bug | verdict |
|---|---|
| The rest of [2905](bugs/2905-a-late-copy-replaced-its-writers-newer-write.md) | **Not shown.** The bytes are the same only for a request's *first* arrival. A successor can answer one that was sent before its client saw the jump with "send it again", and write only a request that says it has seen the jump. A client that still waits does so, and a proxy's old copy cannot. That costs a round trip and a field, and leaves the libraries of 0.4.0. The record itself rejects another cure only for its cost in availability. Neither was tried, and no test shows the bug. It belongs among the known issues, with an expected failure. |
| [551](bugs/551-a-restored-machine-took-its-witness-for-a-clone.md) | **Holds between the two replicas,** which must ignore each other. It does not follow that the *alert* must fire before a third replica has been heard. That is a choice. The bug rightly stays a known issue, with its expected failure. |

## The known issues and the manual

| lines | verdict |
|---|---|
| Removed: 518, 922, 2405, 2600, 2601, 2602, 4110, 4151, 4210, 4211, 4221, 4231, 4233, 4241, 4243, 4250, 4252 | Each record has a fix and a test, and every test that it names exists. The test of 2601 shows that no second table is built, and not that the limit holds: the real case has passed once. |
| Removed: 2905 | No fix and no test for its rest. See above. |
| Removed: 4232 | Fixed and tested for successors of this release. Beside one of 0.4.0, or after 4,096 changes without a job, a revoked right can still return, though its key is named. That is now an exception in the manual. Removing such rights was not weighed. |
| Removed: 4240 | Fixed, with a unit test and seeds that are told their lag. The manual now says that a restart can make a survivor forget it. |
| Removed: 4251 | Fixed and tested. Its limit, a follower that has changed hubs, is only in its record. |
| Narrowed: 553, 603, 1140, 2001, 2902, 4021, 4043, 4101, 4132 | What is left of these has **no expected failure**. 553, 2001, 4043 and 4132 had one before. The old tests of 4043 at version 4, and a write through `mmap` for 4132, would show them. |
| A mirror at a clone "may only wait", where it failed with `WrongCluster`. | **A weaker promise,** as the cost of [4447](bugs/4447-a-mirror-exited-after-a-glimpse-of-its-own-cluster.md). It still takes nothing from the clone. |
| The guarantees have the new limit of 2905. | **A weaker promise.** See above. |
| At version 4 the purge of a lock can wait 8 s and fail. A role's rule can go whole in a restore. | Recorded costs of 4252 and 4232, both on the safe side. |
