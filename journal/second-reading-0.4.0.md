# The second reading of 0.4.0's tests

Release 0.4.0 changes promises on purpose, so many tests had to change. That is also the easiest way to hide a bug. A second reader (a model), who wrote none of
the changes, compared each test and checker with release 0.3.0's.

**Method.** The authors listed what they had replaced. Since a list can be short, a script also compared the body of every function and constant in test code,
by name and across moved files. The checkers of the simulator, the lab and the audit were read as diffs. The lists missed only renamed tests, and several changes
to the bodies of tests that kept their names.

## Rejected, and restored

| change | what was wrong | now |
|---|---|---|
| The seeds of mixed releases held back *both* raises until most hosts were upgraded. | Only the new first raise needs that. The careless operator could no longer ask for the second while most hosts were rolled back. | Only the first waits. The 150 seeds pass. |
| `a_waiter_whose_node_is_killed_stays_in_the_queue_until_its_lease_ends` | It lost its wait of 10 s, so it would pass even if the key left soon after the restart. | The wait is back. |
| `a_keep_alive_loop_ends_if_its_lease_has_lost_a_key` | Its lease went from 600 s to 300, to avoid a flag. | 600 s, with `--end-leases`. |
| The three tests of retried rollbacks (206, 251) | Their successors checked a predicate, and that `ID_REUSED` still comes. Nothing checked what the caller of such a retry is told. | `a_rollback_with_the_id_of_a_transaction_from_before_the_raise_has_an_unknown_outcome`, at a replica and a follower, before and after the raise. |
| The expected failures of revoked keys moved to cluster version 4. | The leak remains at version 3. The manual said so, and no test did. | `at_version_3_a_replica_that_has_missed_a_revocation_sends_values_until_its_store_has_applied_it`, with the old workload. |
| `of_two_crowded_replicas_with_the_longest_log_one_keeps_it` | At version 4 both may discard. At version 3 the old promise stands, and had no test with two such replicas. | `before_version_4_two_crowded_replicas_do_not_both_give_up_the_longest_log` |
| The audit gave every `vouch` `--source-lost --keep-leases`. | Its check of `retire` would pass even if a clean move needed those flags. | That world vouches without a flag. |

The journal's index also had 106 under "fixed", and 116, 601 and six older limits under "open". They are now under the stated limits.

## Confirmed: checkers and bounds

| change | verdict |
|---|---|
| `check_log_outlives_discard` | **Weaker, by exactly the changed promise.** At version 4 an entry must survive within the lesser of the retention and what a majority of the disks holds. The checker computes the latter from the plan's disks, and does not ask the product. Version 3's rule, and the rule that a majority has had each entry, are unchanged. |
| The search's excuse for a reboot | **Weaker, by exactly the documented cost.** It is 3.2 s, as in the product, and applies only without a proven majority. The player's test that [this wait broke](bugs/160-a-reboot-beside-thin-replicas-takes-longer.md) was not eased. |
| A store may read 128 more bytes for each file when it opens. | **Right.** The test ran on a store of version 2, which has no fingerprints. A fingerprint is 8 samples of 16 bytes, and 0.3.0 read the same at version 3. |
| The seeds of mixed releases begin at version 3. | **Needed.** The seeds, faults and required counts are the same. |
| Golden bytes of versions 2 and 3 | **No line of hex changed or went.** Samples of new variants were added, and each of those is sent or written only at version 4. Version 2's `store.txt` is gone with its writer, and the fixtures still open such stores. |
| The audit's A32 | **Stricter.** The excuses for two open bugs, for a follower of prefixes and for 0.2.0 are gone, and `INVALID` has a rule. |
| The audit's A21, A23, D9 and D23 | **They follow the new promise.** A lease may end early only if it began before a move that accepted a loss. A clean move must hold nothing back. |
| The lab's checker | **The same rules**, run in parallel. The new terms for a policer and a starved replica have no effect without those faults. |
| The simulator's reference | **Stricter.** It checks which leases and keys a loss ends, and each request's length. |
| The simulator's reference judges a command by the version at its position (340). | **Right.** The old model asserted the bug. It still asks for equality. |
| The simulator loses and repeats messages for each datagram, and no longer for each packet. | **The same odds for each message**, with losses that are less bunched. With the shared driver, a seed no longer plays the history that it did in 0.3.0. The player now also fails on a fork. |
| The audit's worlds `large-restore` and `torn-disks` | **They follow the new promises**, with the same faults. The first now checks the refusal, ended leases and kept leases. |
| The model check of etcd's API | **Stricter.** It has a further fault and readers of the past. It now collects failures, and asserts at the end of a seed. |

## Confirmed: expected failures that became tests of limits

Each keeps its workload, seed and ceiling, apart from the one restored above. Each limit is in the manual, and the changelog calls none of them fixed.
Where a bug has a curable part too (109, 123, 124, 201, 222, 320, 601), the changelog names only that part.

| limit | page | remark |
|---|---|---|
| 101 | `objects.md` | Also shows the remedy. |
| 105 | `etcd.md` | Also shows the remedy. |
| 106, 123, 124, a restored machine, a clone | `guarantees.md` | |
| 109, 264 | `data-model.md`, `subscriptions.md` | 264's tests are stricter: nothing is written, and each piece is marked. |
| 116 | `guarantees.md` | Also checks `/readyz`. |
| 117, 250 | `backups.md` | Also checks the list of guesses. |
| 201, 222, 736 | `followers.md` | |
| 216, 220 | `history.md`, `storage.md` | The real 0.3.0 now writes 216's data. |
| 219, a wrong result | `guarantees.md` | Asserts both sides of the wait. |
| 320, stolen keys | `certificates.md`, `guarantees.md` | |
| A lease that the backup lacks, two running restores, old hosts after a move | `guarantees.md` | |
| A log that a majority of the disks cannot hold | `operations.md` | Also checks that the promised part stays. |
| [The 40 smaller limits](limits-not-bugs.md) | Several | None is on the list of those that stay bugs. |

## Confirmed: successors of testers' scripts that no longer apply

| bug | verdict |
|---|---|
| 107, 409, 118, 313 | The project's tests are as strict. The testers' own scripts also pass once they get the one thing that changed: `--cluster-id`, `--id`, or Python's setting for trusting an intermediate. |
| 203 (both), 208, 209 | As strict, on folders that the real 0.1.0 and 0.2.0 wrote. They ask for the very refusal, where the scripts took any. |

The other replaced tests either assert the same or more, or tested code that went with cluster version 2 or with the ranking of retentions.

## What is still thin

- The audit's moves under load all pass `--source-lost --keep-leases`. Its only clean move has no load, so the seeds alone check a clean move's leases amid faults.
- No rule of the audit demands that a move with a loss *does* end the leases. The simulator's reference does.
- `one_of_several_slow_readers_of_the_largest_sorted_ranges_loses_its_connection` takes any error, as its expected failure did.
- The golden tests set the codec's version themselves, so they cannot show a sender that forgets to. Only the upgrade from the real 0.3.0 can.

## The last changes

Another second reader (a model) read these, and ran nothing.

| change | verdict |
|---|---|
| `keys_can_be_deleted_after_the_table_has_grown_to_a_fifth_of_a_low_disk` (606) | **Rejected, and not yet mended.** Ten histories and a median are a gain. But the one history that had to take 4,050 deletes now passes with 3,948, and the floor of 3,900 is below 0.3.0's worst, 4,029. That 0.3.0 also misses once shows an older shortfall, and not a wrong test: 4,050 outcomes take 9% of the disk, and the bug is said to begin at a ninth. To be as strict, all ten must reach 4,050. Until the product does that, this demand needs an expected failure of its own, and a known issue. |
| The ALPN names in `links/trust.rs` | **As strict.** Nodes no longer offer version 2, and now offer 4, so the old names tested the wrong refusals. The cases and their reasons are the same. |
| The counts of memory left the player's samples (`11829e91`). | **As strict as 0.3.0.** The test of replays is untouched, and also compares the new counts of work. Nobody has traced why the copied bytes differ between two plays. |
| The lab's 17 kinds of fault, and `short_values_do_not_repeat` | **Stricter.** More kinds, and JSON values too. |
| `together/skipped.rs` drives the shared driver. | **The same assertions.** |
| The quick tier gives a test of processes one core. | **No limit changed**, and the other tiers are as they were. |
| A node without a transaction's later entries answers a query that lacks `is_next_page` (`c9698fd8`). | **Right for the position that it names.** The keys are read at that point, which is the request's end, or the later point that the manual describes if no node knows the end. They equal those at the position asked for if the node's history of them reaches back to it. |

**One doubt, from reading alone.** `locate_position` does not compare the position with the keys' floor if the request's end is known. Say that the floor is that
end, and the transaction's later entries were deletes that have been trimmed. Then `is_within_transaction` finds none, and a next page without the flag would lack
the deleted keys, where it should be refused. `check_unambiguous` could refuse a position that is before both the end and the floor. No test plays this.

**What came of those.** 606's old ceiling is an expected failure of its own. A query without `is_next_page` is now refused at a position within a request that lies below its keys' floor, as the reader proposed. That case was found by reading, and has no test.
