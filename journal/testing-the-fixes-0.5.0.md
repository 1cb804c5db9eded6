# Testing release 0.4.0 again, and the first fixes of 0.5.0

All testers were models that had written none of the code. They used the real programs on one busy machine, so no run here says anything of speed, except the last table.

## Release 0.4.0

| part | played | found |
|---|---|---|
| Every promise | 18 records with TLS and rights: 1.1 million operations and about 790 faults, with hung disks and etcd's locks. The checker caught 25 of 25 planted lies. | 4000 to 4004 |
| The core | About 30 runs with changes of members, power losses, and hung, full, old and damaged disks | 4020 to 4024, all without a fault |
| The operator's tools | Runbooks, 1,200 rollbacks, imports, upgrades with followers, and SeaweedFS with object lock | 4040 to 4045 |

No record lost an acknowledged write, forked the log, or gave a lock to two holders.

## The fixes

Six more testers each had up to half an hour to break one or two groups of fixes. **Every one found something, and several finds were regressions.**

| fixes | found | of those, fixed or a limit |
|---|---|---|
| Late commands, upgrades, objects | 4200 to 4204 | All |
| Trimming and the proxy | 4210, 4211 | None |
| Mirrors and libraries | 4220, 4221 | 4220 |
| Archives | 4230 to 4233 | 4230 |
| Successors | 4240 to 4243 | 4242 |
| Revocations, roles and `wait` | 4250 to 4252 | None |

A cluster at version 4 with both releases did not fork under 58,000 new clients, 4,500 holders of roles, handovers and purges, and was then raised under load. No tester has read the fixes of these finds.

## Tests that they found to be weaker

- The archive's seeds have an oracle that spares [4232](bugs/4232-a-revoked-right-returns-beside-a-successor.md), and they stop at 194, before four that fail by 4110. The catalog's test no longer checks that idle time leaves earlier pieces alone.
- The tests of `store_reader` do not cover a wait for applying.
- `salvage.rs` no longer demands voted batches first. A shuffled listing may make 184 reads, where it made 2.
- No test shows that a `retained_bytes` which is lowered just after a migration trims nothing. The manual warns of it.

The two tests of a crowded disk before version 4 went with that version. A backup is now always packed, so one test of sizes spares it, and another lets the store move further between its few writes.

`service/watches.rs` and the followers' `listing.rs` were weaker too, and are as strict as before again.

## The 27 test names that have gone

A second reader compared the `#[test]` functions of `31283371` with those of `8bd321c7`.

| tests of 0.4.0 | verdict |
|---|---|
| `at_cluster_version_3_a_doubt_names_no_accuser`, `version_3_is_sent_no_more_pieces…`, two of `shunned.rs`, `a_log_is_kept_only_by_a_peer…`, two `before_version_4_…` | Their code went with version 3. |
| Two `a_raise_needs_confirming…`, `the_raise_must_be_confirmed…`, `a_line_that_is_lowered_right_after_the_raise…` | They went with the raise from version 3, which release 0.4.0 now does. |
| `the_raise_takes_the_largest_retention` | `a_migration_takes_the_largest_retention…` is as strict for the way that is left. |
| `pieces_go_directly…and_always_at_version_3` | Renamed, less its row for version 3. |
| `a_lone_rebooted_voter_does_not_vote…` | It ran at version 3. From version 4 on such a voter votes uncounted, as it did in 0.4.0, and the successor demands that at the same times. |
| `an_upload_that_the_last_release_published…`, `a_cluster_that_is_still_at_version_2…`, `a_move_beside_the_last_release…` | Each has moved on by one release, and is as strict. The move now expects the rules of version 4. |
| `a_read_that_hangs_is_an_obstacle…` | Its successor demands the same of a call to the disk, and also that a long read is none. |
| `a_guessed_request_that_names_the_old_position…fails…` | It asserted a bug. Its successor demands the write. |
| `an_authority_loses_whole_certificates…` | The tests of `kept_rights.rs` have its cases, and more. One result differs on purpose: an authority keeps the certificate that replaced a withdrawn one. |
| `requests_that_must_follow_each_other…` | The same case is in the succession's `cases.rs`. |
| `a_thousand_followers_cost_a_hundred_bytes…` | 110 bytes, for a seal of 9. |
| `voted_slots_come_first…` | A survivor's own vote no longer orders anything, since another value may have won. The successor has the rest of it. |
| `most_addresses_must_have_refused…` | **Weaker:** "most" had moved into the driver, where no unit test reached it. Restored. |
| `requests_whose_slots_are_unknown…`, `behind_a_gap_a_late_copy…`, `a_request_is_taken_if_it_is_new…` | **Weaker:** the seeds' oracle accepts any order that the command names as open. Restored in `order.rs`, with the same cases and results. |

## What the fixes cost

`weather-50k` for 120 s, alternately, with `sim` builds and the data in memory, on a quiet machine of 32 cores. Every run answered all 5,998,664 appends, and broke no promise.

| build | p99, ms | p99.9 | longest | the replicas' CPU, s | peak memory, MiB | waited for the host, s |
|---|---|---|---|---|---|---|
| `b9a01306` | 330, 335, 331 | 424, 413, 392 | 570, 585, 498 | 1,224, 1,248, 1,189 | 844, 837, 848 | 1.6, 2.8, 6.4 |
| `31283371` | 393, 377, 381 | 913, 775, 923 | 2,039, 2,410, 1,539 | 1,329, 1,235, 1,217 | 865, 845, 854 | 3.3, 2.0, 2.4 |

**The difference is no gain.** Both ran under the new lab and library, whose calls over UDP have a new format, so they probably went by TCP to the old replicas. Under its own library 0.4.0 had 334 to 344 ms. So the second row is rather what clients pay while the releases are mixed.
