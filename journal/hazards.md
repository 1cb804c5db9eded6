# Hazards and their guards

## The thirteen that the design names

A seed's history changes with every commit, so each hazard also has tests that need no luck. For those in agreement,
[the mutants](mutants.md#after-the-split-of-the-consensus) show that they fail without their guard.

| hazard | tests |
|---|---|
| 1. Two reserved-priority proposals in one slot | `only_the_run_that_the_era_names_opens_a_slot_and_only_once` |
| 2. Equal priorities with different values | `a_hedged_slot_agrees_and_never_sticks`, `a_symmetric_slot_agrees_and_never_sticks` |
| 3. A register shown before it is synced, or synced in part | `our_own_vote_counts_only_once_it_is_synced`, `a_vote_is_written_once_shown_after_its_sync_and_remembered_after_a_restart`, `all_four_fields_of_a_register_come_back_after_a_restart`, `a_failed_sync_is_never_retried` |
| 4. A recorder counted twice, or a trimmed slot that acts as a fresh register | `a_backer_is_heard_of_through_a_third_replica_and_counted_once`, `a_decided_or_settled_slot_gets_no_vote`, `a_restart_takes_up_no_slot_that_was_retired` |
| 5. A lane that forks | `each_start_opens_a_lane_of_its_own_even_if_the_disk_has_lost_the_generation`, `a_later_incarnation_seals_a_lane_only_with_a_batch_of_its_own` |
| 6. A very late retry | `no_id_takes_effect_twice`, `a_stranded_append_does_not_reappear_after_its_retry_was_trimmed` |
| 7. A disk that has forgotten | `a_register_counts_only_from_a_disk_that_the_era_names`, `a_status_backs_a_slot_only_with_the_disk_that_the_era_names`, `a_disk_that_forgot_takes_a_new_id_and_run_and_keeps_them_over_a_restart`, `a_rebooted_disk_that_remembers_no_other_voter_still_waits_for_objections`, `no_flipped_bit_shortens_or_changes_the_log` |
| 8. Snapshots that loop | `a_catch_up_that_outlasts_the_log_many_times_converges_without_starting_again`, `a_copy_that_is_old_when_it_arrives_goes_on_with_the_slots_heard_meanwhile` |
| 9. An idle cluster | `a_retried_slot_gets_our_vote_and_once_that_is_synced_our_question`, `a_quiet_replica_asks_everyone_for_a_slot_that_it_knows_only_from_a_status`, `a_status_is_due_at_intervals_whatever_the_strategy_thinks` |
| 10. The transport's own timeouts | `a_connection_outlives_a_long_blackout`, `a_handshake_finishes_on_a_very_slow_path` |
| 11. A minority that misbehaves for ever | `a_majority_finds_again_the_decision_that_only_a_deaf_peer_knows`, `a_deaf_peer_that_still_has_the_next_slot_does_not_block_a_catch_up`, `a_slot_that_one_peer_claims_to_have_applied_is_still_retried_with_all_the_others`, `memory_is_bounded_as_soon_as_one_peer_has_dropped_our_next_slot` |
| 12. A certificate that outlives its welcome | `removed_members_are_not_heard_even_in_a_stall_and_few_are_told_at_once`, `a_removed_member_cannot_forge_a_slot`, `a_removed_member_cannot_forge_a_slot_for_a_replica_that_hears_nobody_else`, `a_revoked_subscriber_sees_nothing_written_after_its_revocation`, `a_follower_that_loses_its_right_gets_nothing_more_over_quic` |
| 13. One tenant that exhausts something for all | `a_tenant_that_fills_small_disks_stops_no_replica_and_its_deletes_free_space`, `one_service_cannot_take_all_the_leased_keys`, `denied_appends_in_invented_names_cost_honest_services_no_ids`, `readers_that_never_read_hold_bounded_memory` |
| 15. Freeing space takes space | `no_tenant_overfills_a_small_disk_and_deletes_bring_writes_back`, `long_keys_that_fill_the_disks_can_be_deleted_after_a_restart`, `deletes_of_absent_keys_take_no_more_than_maintenance_gives_back`, `a_replica_that_slept_while_its_peers_filled_up_takes_no_more_than_they_have_room_for` |
| 17. A read that skips the log | `a_read_needs_a_majority_and_waits_for_the_slots_of_the_first_answers`, `after_a_change_of_members_a_read_needs_a_majority_of_the_new_voters`, `no_answer_counts_that_is_older_than_the_read_or_from_a_disk_that_may_have_forgotten`. [The seeds catch eight broken versions](quorum-reads.md#what-the-simulator-catches). |

## Each guard

Each guard was removed, and its tests were seen to fail.

| hazard | guard removed | tests that failed |
|---|---|---|
| A late retry, after its outcome was forgotten | the client's floor | `a_late_copy_of_a_forgotten_outcome_is_refused`, `no_id_takes_effect_twice` |
| A late retry, after its client was forgotten | the service's horizon | `a_late_copy_from_a_forgotten_client_is_refused`, `no_id_takes_effect_twice` |
| A linearizable read at a replica that is behind | the barrier | `a_read_sees_what_was_acknowledged_while_its_replica_slept` |
| An expiry that crosses a renewal | the count of renewals | `a_renewal_voids_an_expiry_proposed_before_it` |
| An outage that expires every lease | the cap on one step's time | `a_lease_and_its_keys_outlast_an_outage_longer_than_its_time` |
| A subscriber that outlives its rights | the check on each response | `a_revoked_subscriber_sees_nothing_written_after_its_revocation` |
| A congestion window that holds live messages | the windowless controller (Cubic instead) | `megabytes_flow_while_no_acknowledgement_comes_back` |
| An idle timeout during a cut | the long timeout (30 s instead) | `a_connection_outlives_a_long_blackout` |
| A limit on a handshake over a slow path | attempts of growing lifetime (5 s instead) | `a_handshake_finishes_on_a_very_slow_path` |
| Unacknowledged packets that pile up during a cut | the trickle | `a_long_blackout_leaves_few_packets_to_remember_and_ends_in_a_round_trip` |
| A message longer than a thin link's queue | the pacer | `a_message_longer_than_a_thin_links_queue_gets_through` |
| A client's limit on a handshake over a slow path | its doubling | `a_handshake_slower_than_the_first_limit_still_succeeds` |
| A client's connection that dies without a word | hanging up on silence | `a_backlog_beyond_the_budget_still_leaves_a_dead_replica` |
| A new client taken for a forgotten one | the position in its identity | `an_identity_carries_a_reached_position_and_is_replaced_once_forgotten` |
| Hedges that feed an overload | the budget | `hedges_stay_within_their_budget_when_nothing_is_answered` |
| Retries that feed an overload | taking turns | `retries_do_not_multiply_an_overload_and_its_backlog_drains_afterwards` |
| A catch-up that outlasts the log | serving from thinned segments | `a_catch_up_that_outlasts_the_log_many_times_converges_without_starting_again` |
| Old data removed before the new is synced | removing files only after the manifest | `a_failure_at_any_step_of_a_catch_up_leaves_the_old_state_or_the_new` |
| A source that trims during a round | comparing its horizon with the round's head | `stores_that_catch_up_from_each_other_agree_with_the_twin` |
| A delete that every peer has forgotten | starting from nothing | `a_key_whose_delete_every_peer_has_forgotten_does_not_come_back` |
| A source that lags behind the round's head | its refusal | `a_lagging_source_cannot_bring_back_a_key_whose_delete_another_has_forgotten` |
| A manifest that names unsynced files | each in turn: the files' sync, the folder's, and the one on opening | `a_failure_at_any_step_of_maintenance_loses_no_checkpoint` |
| A failed sync of the store that is tried again | failing for good | `a_failure_at_any_step_of_maintenance_loses_no_checkpoint` |
| A flipped bit in the store | the checksum | `a_flipped_bit_in_any_byte_is_found_and_never_believed` |
| Another member's or cluster's data folder | the comparison of identities | `wrong_files_are_refused` |
| A lone replica that discards its only copy | the check for other members | `a_cluster_of_one_keeps_its_damaged_data_and_says_to_restore` |
| Damage to a WAL mark and to the group that it covers | the check of both marks | `a_cluster_of_one_keeps_its_damaged_data_and_says_to_restore` |
| A change of members that counts on a dead replica | counting only prompt peers | `unwise_changes_are_refused` |
| A transfer's timeout on a merely slow network | the doubling | `patience_outgrows_any_slow_network_and_shrinks_again` |
| Full links that stay full | one supplier for each batch, and a budget for hedges | `wires_that_are_four_fifths_full_carry_every_append_through_a_pause`, `a_burst_that_overflows_every_link_is_soon_forgotten` |
| Two reserved-priority values in one slot | the first place belongs to a run, not a member | `two_thousand_seeds_keep_every_promise` (forks, 4 of the first 80 seeds) |
| Equal priorities with different values | breaking ties by the value | `a_hedged_slot_agrees_and_never_sticks`, `a_symmetric_slot_agrees_and_never_sticks` |
| A register shown before it is synced | waiting for the sync | `two_thousand_seeds_keep_every_promise` (stuck, 7 of 59) |
| A register synced in part | writing `best` and `prior` | `two_thousand_seeds_keep_every_promise` (stuck, 5 of 784) |
| A failed sync of the WAL that is tried again | failing for good | `a_failed_sync_is_never_retried` |
| Records that read back after a failed sync | moving them to a new segment on opening | `synced_records_survive_any_crash_and_no_crash_looks_like_damage`, `what_is_appended_after_a_failed_sync_and_a_restart_survives_a_reboot` |
| A checkpoint written over a failed sync | truncating first | `a_failure_at_any_step_of_maintenance_loses_no_checkpoint` |
| A broadcast that does not answer the request | comparing its best with our proposal | `two_thousand_seeds_keep_every_promise` (forks, 6 of 36) |
| A recorder counted twice | the check between its status and its register | `two_thousand_seeds_keep_every_promise` (forks, 2 of 2,000) |
| A prior from a step that was skipped | keeping it only from the step just before | `larger_clusters_agree_on_random_schedules` |
| A trimmed slot that acts as a fresh register | refusing news of settled slots | `two_thousand_seeds_keep_every_promise` (forks, 4 of 704) |
| A vote for a cut whose batches we lack | holding the cut first | `two_thousand_seeds_keep_every_promise` (stuck, 5 of 170) |
| Registers dropped before a synced store has passed them | waiting for the checkpoint | `two_thousand_seeds_keep_every_promise` (stuck, 8 of 119) |
| A lane that forks after a crash | a new run at each start | `two_thousand_seeds_keep_every_promise` (forks, 11 of 11) |
| A late retry from a stranded lane | the service's horizon | `two_thousand_seeds_keep_every_promise` (5 of 19) |
| An empty disk that votes as its old self | the new disk ID, with the peers' marks | `two_thousand_seeds_keep_every_promise` (forks, 4 of 911) |
| An old disk that looks healthy | each in turn: heeding the marks, waiting to be vouched for, reading marks back after a restart | `two_thousand_seeds_keep_every_promise` (it votes again: 5 of 29, 5 of 30, 4 of 388) |
| Synced records cut off as a torn tail | the WAL's mark | `no_flipped_bit_shortens_or_changes_the_log`, `a_missing_or_shortened_segment_is_damage` |
| A catch-up to a head that its source has not synced | the source's checkpoint | `a_source_cannot_crash_back_behind_a_head_that_it_gave_away` |
| A catch-up that loops on a stopped source | passing it over | `a_source_that_has_stopped_does_not_name_every_head` |
| A catch-up that has no source left | abandoning it | `two_thousand_seeds_keep_every_promise` (stuck, 5 of 1,578) |
| A WAL that is never trimmed | raising `keep_from` | `the_wal_stays_small_however_much_passes_through_it` |
| Open slots of a dead proposer | asking about a stuck slot | `two_thousand_seeds_keep_every_promise` (stuck, 11 of 23) |
| A quiet replica that is behind | each in turn: the idle heartbeat, asking for decisions | `two_thousand_seeds_keep_every_promise` (stuck) |
| A majority in which nobody hears a majority | passing on registers | `four_of_seven_commit_as_a_star_or_a_chain` |
| A removed member in the hedging order | filtering the order | `a_ranking_from_before_a_removal_gives_the_removed_member_no_place` |
| A follower lends its rights | the append is its author's | `forwarding_lends_no_rights_and_mixes_no_request_ids` |
| A follower forwards beyond its rights | the check of the path | `forwarding_lends_no_rights_and_mixes_no_request_ids` |
| A linearizable read at a follower that lags | the wait for the barrier's position | `a_chain_of_followers_narrows_the_log_and_forwards_all_the_way` |
| A follower calls a key that it does not keep absent | the check of its prefixes | `a_chain_of_followers_narrows_the_log_and_forwards_all_the_way` |
| A new follower answers from an empty copy | the wait for its first barrier | `a_follower_that_has_never_caught_up_answers_nothing` |
| A follower is staler than it says | the copy must reach the barrier's position | `two_thousand_seeds_keep_every_promise` |
| A follower's snapshot loses the rights | rights are rebuilt from its entries | `two_thousand_seeds_keep_every_promise` |
| An oversized key from a source crashes a follower | the check of each entry | `a_source_that_talks_nonsense_leaves_a_copy_that_opens` |
| A Go or Python client that retries without its ID, or resumes a subscription early | each, in each port | `every_promise_holds_while_replicas_pause_and_die` |
| A Go or Python session at a replica that is behind, or of another cluster | `min_position`; the check of the cluster | `a_session_never_goes_back_or_elsewhere` |
| A Go or Python append in doubt, reported as not written | the record of unanswered attempts | `an_unknown_outcome_is_settled_by_its_id` |
| A catch-up from nothing, at the only replica that has some entries | keeping its own log | `a_catch_up_that_starts_from_nothing_keeps_our_own_log` |
| A catch-up aimed at the head of a peer that has died | giving up the aim | `a_catch_up_settles_for_less_when_the_only_peer_at_its_aim_dies` |
| A catch-up over entries that a majority lacks | fetching the tail | `two_thousand_seeds_keep_every_promise` (the third seed) |
| An old disk of a lone voter, which nobody has dialled yet | its wait after a reboot | `a_disk_from_when_it_was_the_only_voter_hears_from_the_later_ones_before_it_votes` (7 of 10) |
| A catch-up whose entries came from a dead peer's later horizon | refusing a head below it | `a_catch_up_settles_for_less_when_the_peer_that_left_out_entries_dies` |
