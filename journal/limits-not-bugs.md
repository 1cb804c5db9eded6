# Limits, not bugs

**The problem.** Release 0.3.0 had about 118 tests that were expected to fail. Some stood for bugs that somebody meant to fix. Many stood for a sentence of 0.2.0's manual that the design had outgrown on purpose, such as "a full node refuses every further subscription", after we had made room so that nobody is locked out. A reader could not tell the two kinds apart, and the list of known issues hid the losses among them.

**The rule.** An expected failure stands only for an open bug. What gives no wrong answer, and is either the price of a design or the same in etcd, is a limit: it is stated in the page that it concerns, and its test passes.

| form of the test | verdict |
|---|---|
| Delete it | Loses the ceiling, which is what notices a regression. |
| Keep only the ceiling | The manual could state a limit that is long gone, and nobody would know. |
| **Assert both sides: the limit shows, and is no worse than stated** | Chosen. The workload, the seed and the ceiling stay as they were, so the test passes exactly where the expected failure did. |

Two tests had no ceiling and got one: the queue behind sources whose clocks disagree, and the calls of a burst that a thin link refuses. The two tests of etcd's stranded lock keys now also show the remedy.

None of these is fixed. Several, such as a follower's window after a spike, may go with a redesign of flow control, and their tests will then fail and say so.

| the expected failure was | the test is |
|---|---|
| `transfers_from_machines_whose_clocks_disagree_keep_the_queue_short` | `transfers_from_machines_whose_clocks_disagree_keep_a_longer_queue` |
| `a_full_node_refuses_every_services_next_subscription` | `a_full_node_takes_64_subscriptions_of_a_service_that_has_none` |
| `large_reads_hold_up_no_other_service_behind_a_second_follower` | `behind_a_second_follower_a_small_read_waits_for_large_ones` |
| `a_burst_within_a_callers_share_is_not_refused_however_thin_the_link` | `a_burst_within_a_callers_share_is_refused_only_where_it_waits_too_long_for_the_link` |
| `a_flood_delays_other_services_by_less_than_one_of_its_calls` | `a_flood_delays_other_services_by_one_or_two_of_its_calls` |
| `five_owners_listings_outlast_any_growth_of_the_store` | `only_four_owners_listings_outlast_any_growth_of_the_store` |
| `a_waiter_whose_node_is_killed_leaves_the_queue` | `a_waiter_whose_node_is_killed_stays_in_the_queue_until_its_lease_ends` |
| `a_waiter_that_is_revoked_while_its_write_is_in_doubt_leaves_the_queue` | `a_waiter_that_is_revoked_while_its_write_is_in_doubt_stays_until_its_lease_ends` |
| `a_call_in_transit_gets_its_hedge_although_the_fast_links_jitter` | `a_call_waits_for_a_value_in_transit_if_the_fast_links_jitter` |
| `a_call_in_transit_is_not_copied_onto_a_shared_link_that_shows_no_queue` | `a_call_in_transit_is_copied_once_onto_a_shared_link_that_shows_no_queue` |
| `a_forwarded_backlog_crosses_a_full_uplink_once_with_several_sources` | `a_forwarded_backlog_is_copied_onto_a_full_uplink_only_with_several_sources` |
| `a_spike_of_seconds_costs_no_call_of_the_heaviest_writer` | `a_spike_of_seconds_gets_some_calls_of_the_heaviest_writer_refused` |
| `an_ordered_burst_crosses_a_thin_uplink_once_with_several_addresses` | `an_ordered_burst_crosses_a_thin_uplink_up_to_three_times_with_several_addresses` |
| `a_replica_that_can_retire_nothing_takes_batches_after_any_number_of_restarts_of_a_peer` | `a_replica_that_can_retire_nothing_takes_batches_until_its_table_of_lanes_is_full` |
| `a_replica_whose_disk_holds_either_state_but_not_both_never_refuses_a_stale_read` | `a_replica_whose_disk_holds_either_state_but_not_both_refuses_stale_reads_during_its_catch_up` |
| `a_bare_majority_with_one_disk_that_is_too_small_for_the_keys_can_delete_them` | `a_bare_majority_with_one_disk_that_is_too_small_for_the_keys_deletes_only_as_many_as_fit` |
| `the_wal_of_a_copying_voter_that_is_needed_stays_within_the_bound_on_disk_use` | `the_wal_of_a_copying_voter_that_is_needed_holds_what_is_written_meanwhile` |
| `a_catch_up_during_an_attack_on_the_peer_port_fits_the_default_limit_too` | `the_bounds_of_a_catch_up_during_an_attack_on_the_peer_port_add_up_to_1184_mib` |
| `half_of_a_small_disk_is_reserved_however_large_its_oldest_request_is` | `a_large_oldest_request_counts_as_a_part_of_a_small_disks_reserve` |
| `half_of_a_small_disk_is_reserved_however_large_its_table_of_request_ids_is` | `a_large_table_of_request_ids_shrinks_a_small_disks_reserve_by_a_fifth_at_most` |
| `a_disk_below_its_reserve_is_low_although_its_oldest_request_is_large` | `a_disk_whose_oldest_request_is_large_takes_values_below_its_reserve` |
| `a_large_batch_of_deletes_need_fit_only_a_majority` | `a_large_batch_of_deletes_must_fit_the_voter_with_the_least_space` |
| `a_large_batch_of_deletes_waits_behind_any_number_of_others` | `a_large_batch_of_deletes_waits_behind_up_to_127_others` |
| `a_lowered_age_drops_the_older_entries_at_once` | `a_lowered_age_drops_the_older_entries_within_the_new_age` |
| `slow_readers_of_the_largest_sorted_ranges_keep_their_connections` | `one_of_several_slow_readers_of_the_largest_sorted_ranges_loses_its_connection` |
| `a_transaction_may_keep_any_number_of_large_values` | `a_transaction_that_keeps_over_6_mib_of_values_is_refused` |
| `a_subscription_gets_a_response_every_second_while_others_hold_its_memory` | `a_subscription_is_silent_for_under_40_seconds_while_others_hold_its_memory` |
| `a_linearizable_read_succeeds_at_a_lagging_replica_that_takes_appends` | `a_replica_that_lags_far_behind_takes_appends_and_refuses_linearizable_reads` |
| `a_voter_returns_however_many_changes_of_members_it_has_missed` | `a_voter_returns_by_itself_after_at_most_16_changes_of_members` |
| `a_large_outcome_counts_once` | `large_outcomes_shorten_the_memory_of_request_ids` |
| `a_peers_listings_are_kept_however_much_earlier_ones_have_grown_the_store` | `only_a_few_of_a_peers_listings_are_kept_once_earlier_ones_have_grown_the_store` |
| `a_listing_that_began_at_a_follower_goes_on_at_a_replica` | `a_listing_that_began_at_a_follower_expires_at_a_replica_that_has_trimmed_its_position` |
| `a_lease_ends_on_time_after_a_hundred_restarts` | `a_lease_ends_late_by_up_to_300_ms_for_each_restart` |
| `a_lease_ends_on_time_where_a_commit_takes_seconds` | `a_lease_ends_late_by_two_commits_where_those_take_seconds` |
| `a_follower_that_starts_while_its_only_source_lags_forwards` | `a_follower_that_starts_while_its_only_source_lags_forwards_nothing` |
| `a_holder_leaves_a_paused_replica_no_bare_connection` | `a_holder_probes_a_paused_replica_with_a_bare_connection` |
| `a_lock_outlasts_a_loss_of_all_packets_behind_a_proxy` | `a_holder_behind_a_proxy_is_told_to_stop_after_a_loss_of_all_packets` |
| `a_lock_outlasts_a_loss_of_all_packets_on_a_long_link` | `a_holder_on_a_long_link_is_told_to_stop_after_a_loss_of_all_packets` |
| `a_lock_outlasts_a_large_page_on_its_only_connection` | `a_holder_is_told_to_stop_behind_a_large_page_on_its_only_connection` |
| `a_subscription_does_not_wait_for_the_only_thin_replica` | `a_subscription_waits_for_a_large_event_on_the_only_thin_replica` |
