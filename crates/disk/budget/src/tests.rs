use quorumline_disk::{Disk, RealDisk};

use super::*;

fn with_free(bytes: u64) -> Budget {
    let budget = Budget::default();
    budget.watch(Box::new(move || Some(bytes)), 0);
    budget
}

#[test]
fn a_write_counts_until_a_measurement_that_began_after_it_ended() {
    let budget = with_free(3200);
    let payment = budget.pay(Spender::Wal, 1000);
    budget.measure();
    assert_eq!(budget.balance().free_bytes, 2200);
    drop(payment);
    budget.measure();
    assert_eq!(budget.balance().free_bytes, 3200);
}

#[test]
fn only_a_checkpoint_spends_what_is_promised_and_a_transfer_leaves_the_workspace() {
    let most = |spender| {
        let pays = |bytes: &u64| {
            let budget = with_free(3200);
            budget.set_store_needs(StoreNeeds { promised: 1000, workspace: 500, ..StoreNeeds::default() });
            budget.pay(spender, *bytes).is_some()
        };
        (0..=3200).rfind(pays).unwrap()
    };
    assert_eq!([Spender::Checkpoint, Spender::Wal, Spender::Maintenance].map(most), [3200, 2194, 2194]);
    assert_eq!([Purpose::CatchUp, Purpose::Grow].map(Spender::Transfer).map(most), [1100, 100]);
}

#[test]
fn a_transfer_leaves_the_room_for_what_is_on_its_way_to_the_wal() {
    let budget = with_free(3200);
    budget.set_unsynced(1000);
    let pays = |bytes| budget.pay(Spender::Transfer(Purpose::CatchUp), bytes).is_some();
    assert_eq!([pays(1601), pays(1600)], [false, true]);
}

#[test]
fn a_budget_that_outlives_its_replica_keeps_no_folder_locked() {
    let (budget, folder) = (Budget::default(), tempfile::tempdir().unwrap());
    let disk: Arc<dyn Disk> = Arc::new(RealDisk::lock(folder.path()).unwrap());
    budget.unless_full::<()>(&disk, 1, Err(std::io::ErrorKind::StorageFull.into())).unwrap();
    drop(disk);
    RealDisk::lock(folder.path()).unwrap();
}

/// Deletes fill the log too, and nothing frees it below its retention. They would otherwise use up the reserve for good.
#[test]
fn keys_may_not_take_the_room_that_the_log_has_yet_to_grow_into() {
    const MB: u64 = 1_000_000;
    let is_low = |log_mb: u64, keys_mb: u64, foreign_mb: u64| {
        let budget = with_free((3800 - log_mb - keys_mb - foreign_mb) * MB);
        budget.set_retention(3800 * MB, 2000 * MB);
        let (file_bytes, log_bytes) = ((log_mb + keys_mb) * MB, log_mb * MB);
        budget.set_store_needs(StoreNeeds { file_bytes, log_bytes, ..StoreNeeds::default() });
        budget.balance().free_space.is_low()
    };
    assert_eq!([is_low(800, 1400, 0), is_low(800, 1500, 0)], [false, true]);
    assert_eq!([is_low(2000, 1100, 0), is_low(2000, 1200, 0)], [false, true]);
    assert!(!is_low(100, 100, 2500), "other programs' files count only once they leave too little");
}

/// For a low disk of 3,200 bytes that retains 600.
fn reserve_beside_log(log_bytes: u64) -> u64 {
    let budget = with_free(1000);
    budget.set_retention(3200, 600);
    budget.set_store_needs(StoreNeeds { file_bytes: 2200, log_bytes, ..StoreNeeds::default() });
    budget.measure();
    budget.balance().free_space.reserve
}

#[test]
fn a_low_disk_does_not_wait_for_space_that_only_appends_can_free() {
    assert_eq!([600, 625, 725, 825, 1200].map(reserve_beside_log), [1800, 1800, 1700, 1600, 1225]);
}

#[test]
fn a_large_oldest_request_counts_as_a_part_of_a_small_disks_reserve() {
    assert!((1225..1600).contains(&reserve_beside_log(1200)));
}

#[test]
fn a_large_table_of_request_ids_shrinks_a_small_disks_reserve_by_a_fifth_at_most() {
    let budget = with_free(3200 - 1060);
    budget.set_retention(3200, 600);
    let (file_bytes, log_bytes, request_bytes) = (1060, 600, 460);
    budget.set_store_needs(StoreNeeds { file_bytes, log_bytes, request_bytes, ..StoreNeeds::default() });
    let reserve = budget.balance().free_space.reserve;
    assert!((1280..1600).contains(&reserve), "{reserve}");
}

/// Deletes push the live entries out of the log, and those then need space beside it.
#[test]
#[should_panic(expected = "known issue: the deletes may not fit")]
fn live_entries_in_the_log_leave_room_for_a_retention_of_deletes() {
    const MB: u64 = 1_000_000;
    let is_low = |log_mb: u64, compacted_mb: u64, live_mb: u64| {
        let [log_bytes, compacted_bytes, live_bytes] = [log_mb, compacted_mb, live_mb].map(|it| it * MB);
        let file_bytes = log_bytes + compacted_bytes;
        let budget = with_free(3800 * MB - file_bytes);
        budget.set_retention(3800 * MB, 2000 * MB);
        budget.set_store_needs(StoreNeeds { file_bytes, log_bytes, live_bytes, ..StoreNeeds::default() });
        budget.balance().free_space.is_low()
    };
    assert_eq!([is_low(1400, 0, 1400), is_low(2000, 1200, 3200)], [false, true]);
    assert!(is_low(1500, 0, 1500) && is_low(2000, 1000, 1500), "known issue: the deletes may not fit");
}

#[test]
fn the_reserve_gives_way_only_to_what_no_delete_frees_and_only_in_part() {
    let reserve = |log_bytes: u64, trimmed_log_bytes, request_bytes| {
        let file_bytes = log_bytes + request_bytes;
        let store =
            StoreNeeds { file_bytes, log_bytes, trimmed_log_bytes, request_bytes, ..StoreNeeds::default() };
        let free = Some(3200 - file_bytes);
        let accounts = Accounts { size_bytes: 3200, retained_bytes: 600, free, store, ..Accounts::default() };
        accounts.balance().free_space.reserve
    };
    assert_eq!([0, 250, 460, 1000].map(|requests| reserve(600, 0, requests)), [1600, 1600, 1280, 800]);
    assert_eq!([599, 600].map(|trimmed| reserve(1500, trimmed, 0)), [1100, 1600]);
}
