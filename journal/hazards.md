# Hazards and their guards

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
| A limit on a handshake over a slow path | attempts of growing lifetime (5 s instead) | `a_handshake_and_a_request_finish_on_a_very_slow_path` |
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
| A manifest that names unsynced files | each in turn: the files' sync, the folder's, and the one on opening | `a_failure_at_any_step_of_upkeep_loses_no_checkpoint` |
| A failed sync of the store that is tried again | failing for good | `a_failure_at_any_step_of_upkeep_loses_no_checkpoint` |
| A flipped bit in the store | the checksum | `a_flipped_bit_in_any_byte_is_found_and_never_believed` |
| Another member's or cluster's data folder | the comparison of identities | `wrong_files_are_refused` |
| A lone replica that discards its only copy | the check for other members | `a_cluster_of_one_keeps_its_damaged_data_and_says_to_restore` |
| Damage to a WAL mark and to the group that it covers | the check of both marks | `a_cluster_of_one_keeps_its_damaged_data_and_says_to_restore` |
| A change of members that counts on a dead replica | counting only prompt peers | `unwise_changes_are_refused` |
| A transfer's timeout on a merely slow network | the doubling | `patience_outgrows_any_slow_network_and_shrinks_again` |
| Full links that stay full | relays and repairs yielding, and asking the holder first (all at once) | `a_burst_that_overflows_every_link_is_soon_forgotten` |
