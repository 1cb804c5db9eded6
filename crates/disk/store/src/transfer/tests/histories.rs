//! A running transfer whose sources change from a clone of the cluster to the original.

use quorumline_state::Epoch;

use super::*;

/// Writes each of these positions in a slot and an epoch of its own, as the cluster with this name would. Each
/// cluster runs in its own processes, so its epochs are of a series of their own.
fn go_on(store: &Store, name: u8, positions: Range<u64>) {
    for position in positions {
        let epoch = Epoch { first: position, name: u64::from(name + 1) << 32 | position };
        let entry = Entry { value: Some(vec![name; 40].into()), ..entry(position) };
        store.extend(&[epoch], &[entry], position, Bytes::new()).unwrap();
    }
    store.checkpoint().unwrap();
}

/// Both have the same first five entries.
fn two(limits: Limits, last: u64) -> [Store; 2] {
    [1, 2].map(|name| {
        let source = store_with(limits, 0);
        go_on(&source, 0, 1..6);
        go_on(&source, name, 6..last + 1);
        source
    })
}

/// It merges all but the latest four epochs.
fn forgetful() -> Limits {
    let mut limits = limits();
    limits.machine.outcomes_max = 64;
    limits
}

fn rows(store: &Store) -> Vec<(Bytes, Bytes)> {
    store.sync_rows(|_| ()).unwrap().0.live().collect()
}

fn assert_same(receiver: &Store, source: &Store) {
    let keys = |store: &Store| store.list(b"", None, None, usize::MAX, usize::MAX).unwrap().entries;
    assert!(keys(receiver) == keys(source), "it has keys of both histories");
    assert!(rows(receiver) == rows(source), "it has rows of both histories");
    for log in log_of(receiver) {
        let read = |store: &Store| store.read(log.start, log.clone().count(), usize::MAX).unwrap().entries;
        assert!(read(receiver) == read(source), "its log has entries of both histories");
    }
}

/// The copy gives the first replies, and the original the rest. `between` runs after the first of all. Either
/// may be copied whole, since only the consensus knows which is which.
fn change_after_every_reply(sources: impl Fn() -> [Store; 2], between: impl Fn(&[Store; 2]), tail_from: u64) {
    change_during(|catch_up| catch_up, &sources, &between, tail_from);
    change_during(CatchUp::copying_index, &sources, &between, tail_from);
}

fn change_during(
    kind: fn(CatchUp) -> CatchUp,
    sources: impl Fn() -> [Store; 2],
    between: impl Fn(&[Store; 2]),
    tail_from: u64,
) {
    for replies in 1.. {
        let (sources, receiver) = (sources(), store(0));
        let mut catch_up = kind(CatchUp::new(receiver.clone(), vec![0]));
        for count in 0..2000 {
            let Some(request) = catch_up.poll_request() else { break };
            let reply = sources[usize::from(count < replies)].serve(&request.bytes, tail_from - 1);
            catch_up.handle_response(request.id, Some(reply)).unwrap();
            if count == 0 {
                between(&sources);
            }
            if catch_up.is_done() && count < replies {
                return;
            }
        }
        assert!(catch_up.is_done(), "it does not end");
        assert_same(&receiver, &sources[usize::from(rows(&receiver) == rows(&sources[1]))]);
    }
}

#[test]
fn the_sound_files_of_a_copys_damaged_store_are_not_kept() {
    use quorumline_disk::Disk;
    for kind in ["log", "index", "rows"] {
        let ([original, _], disk) = (two(limits(), 60), SimDisk::new());
        let copy = Store::create(Arc::new(disk.clone()), limits(), 0, Bytes::new()).unwrap();
        [(0, 1..6), (2, 6..20), (2, 20..41)].into_iter().for_each(|(name, range)| go_on(&copy, name, range));
        let file = disk.list().unwrap().into_iter().find(|name| name.starts_with(kind)).unwrap();
        disk.remove(&file).unwrap();
        let damage = Store::open(Arc::new(disk.clone()), limits()).err().unwrap();
        let receiver = Store::replace_damaged(Arc::new(disk), limits(), &damage, 0, Bytes::new()).unwrap();
        assert!(receiver.files().unwrap().staged.is_some());
        finish(&mut CatchUp::new(receiver.clone(), vec![0]), &original);
        assert_same(&receiver, &original);
    }
}

#[test]
fn pages_of_rows_are_of_one_history() {
    change_after_every_reply(|| two(Limits { reply_bytes: 32, ..limits() }, 40), |_| (), 41);
}

#[test]
fn the_tail_is_of_the_history_of_the_keys() {
    change_after_every_reply(|| two(limits(), 40), |_| (), 1);
}

/// The compaction points pass the first round's head, so a second round follows it.
#[test]
fn rounds_that_are_not_exact_are_of_one_history() {
    let pass_the_head = |sources: &[Store; 2]| {
        for (source, name) in sources.iter().zip(1..) {
            go_on(source, name, 41..51);
            source
                .edit_files(|files| {
                    (files.bounds.compaction_point < 45).then(|| files.bounds.compaction_point = 45)
                })
                .unwrap();
        }
    };
    for limits in [limits(), forgetful()] {
        change_after_every_reply(|| two(limits, 40), pass_the_head, 99);
    }
}

/// Slots without entries leave no epoch behind, but they do change rows.
#[test]
fn rows_are_of_one_history_though_the_logs_have_the_same_entries() {
    use quorumline_state::{Batch, ClientId, Condition, Operation, Request, RequestId, Write};
    let sources = || {
        [1, 2].map(|nonce| {
            let source = store_with(Limits { reply_bytes: 32, ..limits() }, 5);
            for sequence in 6..30 {
                let id = RequestId { client: ClientId { issued_at: 0, nonce }, sequence };
                let conditions = vec![Condition { key: "absent".into(), position: 1 }];
                let batch = Batch { writes: vec![Write::put(None, "".into())], conditions, holding: None };
                let request =
                    Request { operation: Operation::Append(batch), ..Request::append(id, Vec::new()) };
                source.apply(sequence, None, Bytes::new(), [&request.encode().1]).unwrap();
            }
            assert_eq!(source.head().position, 5);
            source
        })
    };
    change_after_every_reply(sources, |_| (), 99);
}

#[test]
fn a_store_takes_no_changes_from_a_source_that_has_other_entries_than_its_own() {
    let ([ours, theirs], [receiver, _]) = (two(limits(), 40), two(limits(), 10));
    let mut catch_up = CatchUp::new(receiver.clone(), vec![0]);
    for _ in 0..200 {
        step(&mut catch_up, &theirs);
        assert!(!catch_up.is_done(), "it has keys of both histories");
    }
    finish(&mut catch_up, &ours);
    assert_same(&receiver, &ours);
}

#[test]
fn a_backfill_takes_nothing_from_a_copy_that_is_behind_level_or_ahead() {
    for (limits, last) in
        [limits(), forgetful()].into_iter().flat_map(|it| [20, 40, 60].map(|last| (it, last)))
    {
        let ([ours, _], [_, theirs]) = (two(limits, 40), two(limits, last));
        let receiver = jumped(0, &ours);
        let mut backfill = Backfill::new(receiver.clone(), vec![0]);
        (0..3).for_each(|_| drop(step(&mut backfill, &theirs)));
        finish(&mut backfill, &ours);
        assert_same(&receiver, &ours);
    }
}

#[test]
fn a_backfill_gives_up_nothing_that_only_a_copy_has_trimmed() {
    let ([ours, _], [_, theirs]) = (two(limits(), 40), two(Limits::tiny(), 40));
    while theirs.maintain().unwrap() {}
    let receiver = jumped(0, &ours);
    step(&mut Backfill::new(receiver.clone(), vec![0]), &theirs);
    assert_eq!(receiver.status().first, 1);
}

#[test]
fn a_source_that_is_behind_still_gives_the_tail_and_the_backfill_what_it_has() {
    let ([ours, _], [lagging, _]) = (two(limits(), 40), two(limits(), 20));
    let receiver = store(0);
    let mut catch_up = CatchUp::new(receiver.clone(), vec![0]);
    let request = catch_up.poll_request().unwrap();
    catch_up.handle_response(request.id, Some(ours.serve(&request.bytes, 10))).unwrap();
    while positions_of(&step_at(&mut catch_up, &ours, 10)).end < 41 {}
    let before = catch_up.progress().positions_done;
    step_at(&mut catch_up, &lagging, 10);
    assert!(catch_up.progress().positions_done > before);
    while !catch_up.is_done() {
        step_at(&mut catch_up, &ours, 10);
    }
    finish(&mut Backfill::new(receiver.clone(), vec![0]), &lagging);
    assert_same(&receiver, &ours);
}

#[test]
fn a_source_that_is_behind_by_more_epochs_than_are_remembered_gives_the_backfill_what_it_has() {
    let ([ours, _], [lagging, _]) = (two(forgetful(), 40), two(forgetful(), 20));
    let receiver = jumped(0, &ours);
    let (missing, mut backfill) = (receiver.status().missing, Backfill::new(receiver.clone(), vec![0]));
    let mut replies = 0;
    while receiver.status().missing == missing {
        step(&mut backfill, &lagging);
        replies += 1;
        assert!(replies < 200, "the backfill takes nothing");
    }
}

#[test]
fn a_round_outlasts_its_sources_memory_of_epochs() {
    let ([ours, _], receiver) = (two(forgetful(), 40), store(0));
    let mut catch_up = CatchUp::new(receiver.clone(), vec![0]);
    while !catch_up.is_done() {
        assert!(step(&mut catch_up, &ours).id < 20, "it has begun again");
        let next = ours.head().position + 1;
        go_on(&ours, 1, next..next + 10);
    }
    assert_eq!(receiver.head().position, 40);
}

/// Runs a catch-up that must not finish, and gives its error unless it is still waiting.
fn refused(mut catch_up: CatchUp, sources: &[&Store]) -> Option<crate::Error> {
    (0..500).find_map(|_| {
        let request = catch_up.poll_request().expect("a store of another history was added to");
        let reply = sources.get(request.peer as usize).map(|source| source.serve(&request.bytes, u64::MAX));
        catch_up.handle_response(request.id, reply).err()
    })
}

/// Both clusters have had the same first five entries, and only the copy has written the key `staging`. The handshake has let its store pass.
#[test]
fn a_copys_store_from_before_the_epochs_that_are_remembered_keeps_no_key_of_its_own() {
    let ([ours, _], [receiver, _]) = (two(forgetful(), 40), two(forgetful(), 5));
    let own = Entry { key: Some("staging".into()), ..entry(6) };
    receiver.extend(&[Epoch { first: 6, name: 2 }], &[own], 6, Bytes::new()).unwrap();
    receiver.checkpoint().unwrap();
    let catch_up = || CatchUp::new(receiver.clone(), vec![0, 1]).yielding_to(2);
    // One source may itself be the copy.
    assert!(refused(catch_up(), &[&ours]).is_none() && !receiver.is_accepted());

    let failure = refused(catch_up(), &[&ours, &ours]);
    assert!(matches!(failure, Some(crate::Error::OtherHistory { position: 6 })), "{failure:?}");
    assert!(!receiver.is_accepted(), "a copy's key would be shown");
    assert_eq!(receiver.export(&mut Vec::new()).unwrap().position, 6);
}

#[test]
fn a_store_that_is_longer_than_the_logs_of_sources_at_later_slots_is_of_another_history() {
    let ([ours, _], [_, receiver]) = (two(limits(), 8), two(limits(), 10));
    (0..5).for_each(|_| ours.extend(&[], &[], 8, Bytes::new()).unwrap());
    let failure = refused(CatchUp::new(receiver, vec![0]).yielding_to(1), &[&ours]);
    assert!(matches!(failure, Some(crate::Error::OtherHistory { position: 10 })), "{failure:?}");
}

#[test]
fn a_store_from_before_all_that_its_source_remembers_must_be_replaced() {
    let ([ours, _], [receiver, _]) = (two(forgetful(), 40), two(forgetful(), 10));
    let last = 50 + quorumline_state::limits::OLD_EPOCHS_MAX as u64;
    let restarts = Vec::from_iter((41..=last).map(|first| Epoch { first, name: first << 32 | 1 }));
    ours.extend(&restarts, &[], last, Bytes::new()).unwrap();
    let failure = refused(CatchUp::new(receiver, vec![0]).yielding_to(1), &[&ours]);
    assert!(matches!(failure, Some(crate::Error::TooOldToCheck { position: 10 })), "{failure:?}");
}

/// The source has skipped the log that the receiver holds, and the only other store that had it is lost.
#[test]
fn a_store_from_before_the_epochs_that_are_remembered_keeps_the_entries_that_only_it_has() {
    let ([lost, _], [receiver, _]) = (two(forgetful(), 40), two(forgetful(), 10));
    let source = store_with(forgetful(), 0);
    finish(&mut CatchUp::new(source.clone(), vec![0]), &lost);
    finish(&mut CatchUp::new(receiver.clone(), vec![0]), &source);
    let read = |store: &Store| store.read(1, 10, usize::MAX).ok().map(|read| read.entries);
    assert!(read(&source).is_none());
    assert!(read(&receiver) == read(&lost), "acknowledged entries are on no disk");
}

/// The source's bounds rise between any two replies, and several requests are under way. A pause makes it give up the head.
#[test]
fn a_round_goes_on_after_its_source_has_trimmed_past_its_head() {
    for pause in [0, 30] {
        let received_bytes = received_beside_overwrites(pause, false);
        assert!(received_bytes < 2 * 1000 * 64, "{received_bytes} after a pause of {pause}");
    }
}

#[test]
#[should_panic(expected = "known issue: a low disk keeps no head readable")]
fn a_round_wastes_little_although_its_sources_disk_is_low() {
    let received_bytes = received_beside_overwrites(0, true);
    assert!(received_bytes < 12 * 1000 * 64, "{received_bytes}");
    assert!(received_bytes < 2 * 1000 * 64, "known issue: a low disk keeps no head readable");
}

/// What a catch-up receives until it has 1,000 keys.
fn received_beside_overwrites(pause: u64, is_source_low: bool) -> u64 {
    let source =
        store_with(Limits { compaction_point_checkpoints: 20, segment_bytes: 1, ..Limits::tiny() }, 0);
    go_on(&source, 0, 1..1001);
    if is_source_low {
        source.budget().watch(Box::new(|| Some(20 << 20)), 20 << 20);
    }
    let overwrite = || {
        let position = source.head().position + 1;
        let epoch = Epoch { first: position, name: 1 << 32 | position };
        source.extend(&[epoch], &[Entry { position, ..entry(1) }], position, Bytes::new()).unwrap();
        source.checkpoint().unwrap();
        while source.maintain().unwrap() {}
    };
    let mut catch_up = CatchUp::new(store(0), vec![0]);
    step(&mut catch_up, &source);
    (0..pause).for_each(|_| overwrite());
    let mut open = std::collections::VecDeque::new();
    while catch_up.progress().positions_done < 1000 {
        open.extend(std::iter::from_fn(|| catch_up.poll_request()));
        let request = open.pop_front().unwrap();
        catch_up.handle_response(request.id, Some(source.serve(&request.bytes, u64::MAX))).unwrap();
        overwrite();
    }
    catch_up.progress().received_bytes
}

#[test]
fn a_catch_up_keeps_what_it_has_while_its_new_source_gains_on_its_head() {
    let [ahead, behind] = [(); 2].map(|()| store(0));
    go_on(&ahead, 0, 1..201);
    go_on(&behind, 0, 1..181);
    let receiver = store(0);
    let mut catch_up = CatchUp::new(receiver.clone(), vec![0]);
    while catch_up.progress().positions_done < 100 {
        step(&mut catch_up, &ahead);
    }
    for position in 181..201 {
        (0..20).for_each(|_| drop(step(&mut catch_up, &behind)));
        assert!(!catch_up.is_done() && catch_up.progress().positions_done >= 100);
        go_on(&behind, 0, position..position + 1);
    }
    finish(&mut catch_up, &behind);
    assert_same(&receiver, &ahead);
}
