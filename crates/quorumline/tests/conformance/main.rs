//! One suite for the Rust, Go and Python clients. The tests own the clusters, the faults and the assertions,
//! and reach each client through an [`adapter`]. Run `cargo xtask setup` once first, for Python's packages.

#[path = "../harness/mod.rs"]
mod harness;

#[allow(dead_code)]
#[path = "../followers/process.rs"]
mod follower;

#[allow(dead_code)]
#[path = "../full_disks/disk.rs"]
mod disk;

#[allow(dead_code)]
#[path = "../archives/archive.rs"]
mod archive;

#[allow(dead_code)]
#[path = "../archives/s3.rs"]
mod s3;

mod adapter;
mod balancers;
mod calm;
mod denials;
mod drill;
mod faults;
mod forgotten;
mod histories;
mod locks;
mod members;
mod mirrors;
mod model;
mod objects;
mod past;
mod remote;
mod renewals;
mod restores;
mod rust;
mod rust_model;
mod rust_past;
mod sessions;
mod silences;
mod sources;
mod successions;
mod thin;
mod waiters;

macro_rules! for_each_language {
    ($($(#[$mark:meta])? $file:ident::$test:ident,)*) => {
        for_each_language!(rust, Rust, $($(#[$mark])? $file::$test,)*);
        for_each_language!(go, Go, $($(#[$mark])? $file::$test,)*);
        for_each_language!(python, Python, $($(#[$mark])? $file::$test,)*);
    };
    ($module:ident, $language:ident, $($(#[$mark:meta])? $file:ident::$test:ident,)*) => {
        mod $module {
            $(#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            $(#[$mark])?
            async fn $test() {
                crate::$file::$test(crate::adapter::Language::$language).await
            })*
        }
    };
}

#[tokio::test]
async fn the_blocking_python_client() {
    let cluster = harness::Cluster::start_secure(3).await;
    cluster.shell(&format!(
        "{0}/target/python/bin/python {0}/clients/python/tests/blocking_check.py",
        adapter::ROOT
    ));
}

/// Python's gRPC owns its sockets, and so has no shortcut.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rust_calls_to_a_distant_replica_use_udp() {
    remote::calls_use_udp_while_it_gets_through_and_keep_their_rights(adapter::Language::Rust).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn go_calls_to_a_distant_replica_use_udp() {
    remote::calls_use_udp_while_it_gets_through_and_keep_their_rights(adapter::Language::Go).await
}

/// The other libraries begin when the first event is asked for.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_far_python_subscriber_gets_what_is_appended_once_it_has_subscribed() {
    use serde_json::json;

    let cluster = harness::Cluster::start(1).await;
    let proxy = harness::Proxy::delayed(cluster.address(0), std::time::Duration::from_millis(200)).await;
    let mut far = adapter::Language::Python.connect(json!({ "addresses": [proxy.address] })).await;
    let mut near = adapter::Language::Rust.client(&cluster).await;
    // The subscriber is not connected at first.
    for _ in 0..3 {
        far.ok("subscribe", json!({})).await;
        let first = near.put("k", "first").await;
        far.get("k").await;
        far.put("k", "second").await;
        assert_eq!(far.next().await["entries"][0][0], first);
    }
}

/// The follower starts after the call, and after an append that the subscriber must get.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_python_subscriber_begins_at_its_call_although_its_node_has_no_log_yet() {
    use serde_json::json;

    let cluster = harness::Cluster::start(1).await;
    let mut writer = adapter::Language::Rust.client(&cluster).await;
    writer.put("k", "old").await;
    // It may begin a second early.
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    let mut follower = follower::Follower::plan(&cluster, "edge", &cluster.addresses(), &[]);
    let mut subscriber = adapter::Language::Python.connect(json!({ "addresses": [follower.address] })).await;
    subscriber.ok("subscribe", json!({})).await;
    let new = writer.put("k", "new").await;
    follower.spawn();
    assert_eq!(subscriber.next().await["entries"], json!([[new, "k", "new"]]));
}

mod client {
    for_each_language! {
        balancers::a_client_leaves_a_replica_that_is_cut_off_behind_its_one_address,
        balancers::a_wait_for_an_object_leaves_a_cut_off_follower_behind_its_one_address,
        calm::batches_conditions_and_request_ids,
        calm::empty_keys_and_tokens_are_errors,
        calm::large_values_and_long_listings,
        calm::a_subscriber_that_rests_sees_its_lag_and_catches_up,
        calm::an_event_never_has_part_of_a_request,
        calm::leases_fence_and_end,
        calm::identity_and_rights,
        calm::a_used_up_quota_and_full_disks_have_their_own_errors,
        denials::what_a_follower_may_not_forward_goes_to_a_replica,
        denials::a_renewed_service_outlasts_the_immediate_revocation_of_its_old_key,
        denials::a_service_outlasts_the_revocation_of_its_followers_key,
        faults::every_promise_holds_while_replicas_pause_and_die,
        faults::an_idle_client_keeps_three_connections_and_outlives_those_replicas,
        faults::an_unknown_outcome_is_settled_by_its_id,
        faults::a_retry_that_reaches_nobody_does_not_deny_the_first_attempt,
        faults::a_session_never_goes_back_or_elsewhere,
        faults::a_subscriber_left_behind_is_told_or_starts_over,
        histories::a_session_and_a_subscription_refuse_a_copy_of_the_cluster,
        histories::a_copy_that_is_connected_already_is_refused_too,
        histories::a_copy_that_is_too_short_to_check_writes_nothing,
        histories::a_session_with_a_merged_epoch_is_at_home_only_in_its_series,
        members::a_client_outlives_every_member_that_it_was_given,
        members::a_client_returns_to_an_address_that_is_a_members_again,
        mirrors::a_watch_has_several_prefixes_in_one_order_and_needs_the_right_to_each,
        mirrors::a_mirror_changes_by_whole_requests_and_knows_its_staleness,
        mirrors::a_mirror_outlasts_a_restart_in_an_outage_and_a_trimmed_log,
        mirrors::a_mirror_follows_a_restore_but_not_a_new_cluster,
        mirrors::a_mirror_outlasts_a_refusal_that_ends_just_after_it_has_looked_for_a_restore,
        mirrors::a_mirror_leaves_a_follower_of_the_old_cluster_for_a_restore,
        mirrors::a_mirror_that_is_trimmed_past_takes_a_snapshot_beside_followers_that_cannot_help,
        mirrors::a_mirror_takes_a_snapshot_from_a_member_that_it_was_not_given,
        mirrors::a_mirror_gets_past_values_that_did_not_fit_its_disk,
        restores::a_quiet_consumer_saves_its_position_after_a_restore,
        mirrors::a_mirrors_file_forgets_a_purged_value_and_is_never_another_file,
        model::transactions_compare_branch_nest_and_read,
        model::ranges_take_any_bytes_and_see_the_past,
        model::a_compacted_revision_is_refused,
        model::results_come_whole_however_large,
        model::leases_end_and_a_watch_tells_how,
        restores::every_wait_ends_after_a_restore_that_lacks_what_the_session_has_seen,
        restores::every_wait_ends_after_a_restore_that_has_all_that_the_session_has_seen,
        restores::every_wait_ends_after_a_restore_with_a_new_authority,
        restores::every_wait_ends_after_a_move_that_has_lost_what_the_session_has_seen,
        restores::a_subscription_outlasts_an_outage_while_only_half_of_its_addresses_refuse,
        model::a_kept_lease_and_a_watch_outlast_any_one_replica,
        model::a_kept_lease_outlasts_a_clean_move,
        model::a_keep_alive_loop_ends_if_its_lease_has_lost_a_key,
        model::a_transaction_in_doubt_takes_effect_once_and_repeats_its_reads,
        model::a_delete_that_fails_half_way_does_not_say_that_it_wrote_nothing,
        objects::an_object_is_published_and_read_whole,
        objects::an_upload_and_a_wait_outlast_their_replica,
        objects::a_failed_upload_advances_the_session,
        objects::a_wait_for_an_object_leaves_a_follower_that_is_cut_off,
        objects::an_object_that_a_follower_lacks_is_read_from_a_replica,
        objects::the_claim_of_an_upload_that_was_given_up_never_follows_a_later_one,
        objects::a_claim_that_was_given_up_at_a_cut_off_node_spares_another_client,
        past::a_key_has_a_history_and_can_be_rolled_back,
        past::a_purged_value_reads_as_purged,
        past::a_stream_is_consumed_exactly_once,
        past::a_watch_ends_at_a_request_whose_previous_values_are_too_large,
        past::a_position_that_was_moved_on_fails_no_commit_and_repeats_none,
        past::a_consumer_of_a_quiet_prefix_can_restart_after_the_log_is_trimmed,
        renewals::a_running_client_follows_its_files_to_a_new_authority,
        renewals::a_running_client_and_its_replica_change_authority_at_once,
        renewals::a_running_client_leaves_a_node_whose_authority_it_no_longer_trusts,
        renewals::a_client_leaves_its_old_certificate_without_being_refused,
        renewals::a_client_takes_up_a_new_key_at_once_however_many_addresses_it_has,
        renewals::a_certificate_that_is_out_of_date_does_not_replace_a_valid_one,
        sessions::every_answer_and_error_advances_the_session,
        sessions::the_bounds_of_the_log_advance_the_session,
        sessions::a_stale_read_does_not_contradict_a_failed_condition,
        sources::a_busy_subscriber_is_told_how_old_its_lag_is,
        sources::a_first_response_that_was_held_up_is_as_old_as_it_is,
        sources::a_subscription_leaves_a_stand_in_that_is_cut_off,
        sources::a_quiet_subscription_makes_progress,
        sources::a_lag_that_nobody_knows_is_not_zero,
        sources::spaces_around_an_address_do_not_matter,
        sources::what_a_follower_lacks_is_read_from_a_replica,
        sources::a_subscription_leaves_a_source_that_has_trimmed_its_start,
        successions::a_client_that_has_seen_lost_entries_carries_on_and_each_wait_is_told,
        successions::a_new_snapshot_tells_a_session_that_it_has_seen_lost_entries,
        remote::a_heavy_subscription_uses_quic_while_udp_gets_through,
        remote::a_heavy_subscription_has_quic_ready_for_a_failover_and_comes_home_again,
        locks::a_holder_whose_connection_freezes_stops_before_another_leads,
        locks::a_lock_is_timed_from_the_first_sending_of_a_retried_request,
        locks::a_late_answer_to_a_renewal_gives_no_extra_time,
        locks::a_lock_is_never_handed_over_after_its_lease_has_run_out,
        locks::a_lock_that_was_granted_too_slowly_is_not_reported_as_unwritten,
        locks::a_lock_outlasts_its_time_to_live_and_a_dead_replica,
        locks::a_leader_that_updates_its_value_stays_the_leader,
        locks::a_lock_that_is_taken_away_passes_on_only_after_its_holder_has_stopped,
        locks::acquire_waits_while_a_restored_cluster_holds_leases_back,
        locks::candidates_take_turns_and_observers_follow,
        locks::waiters_are_served_in_order_of_arrival_and_a_dead_one_is_passed_over,
        silences::a_holder_does_not_swamp_a_paused_replica_with_handshakes,
        silences::a_holder_behind_a_proxy_is_told_to_stop_after_a_loss_of_all_packets,
        silences::a_lock_outlasts_a_loss_of_all_packets_for_half_of_its_time_to_live,
        silences::a_holder_on_a_long_link_is_told_to_stop_after_a_loss_of_all_packets,
        silences::a_holder_probes_a_paused_replica_with_a_bare_connection,
        silences::an_answer_that_takes_seconds_to_arrive_is_not_asked_for_without_end,
        waiters::a_waiter_that_gives_up_and_closes_its_client_leaves_the_queue,
        waiters::a_waiter_whose_client_is_closed_leaves_the_queue,
        waiters::a_claim_that_arrives_after_its_withdrawal_takes_no_lock,
        waiters::a_lock_whose_answer_came_too_late_is_released,
        waiters::a_waiter_that_gives_up_in_an_outage_withdraws_after_it,
        waiters::a_holder_that_leaves_a_revoked_lock_frees_its_key,
        thin::a_large_append_crosses_a_thin_link_once,
        thin::a_large_page_crosses_a_thin_link_once,
        thin::a_large_event_crosses_a_thin_link_once,
        thin::a_read_does_not_wait_for_the_only_thin_replica,
        thin::a_subscription_waits_for_a_large_event_on_the_only_thin_replica,
        thin::a_holder_is_told_to_stop_behind_a_large_page_on_its_only_connection,
    }
}
