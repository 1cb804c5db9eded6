//! Whom a replica believes after a start. The simulator's twins draw the rest.

use std::borrow::BorrowMut;

use super::*;
use crate::limits::{TIMELINE_CHANGES_MAX, VOTE_COUNTS_MAX};
use crate::members::Change;
use crate::message::{Finding, Hello};

/// One of five founders, just started on this store.
pub fn replica(me: u32, checkpoint: Checkpoint) -> Agreement {
    let start = starting(checkpoint, 0, vec![genesis_record(DiskId(me.into()))]);
    let start = Start { me: MemberId(me), seed: [me as u8; 32], ..start };
    let mut agreement = Agreement::start(start, NOW).unwrap();
    agreement.sync();
    agreement.play(|_| {});
    agreement
}

/// The log after each of these runs has asked for a change of members, as one does after a reboot.
pub fn written_by(incarnations: impl IntoIterator<Item = Incarnation>) -> Checkpoint {
    let mut checkpoint = Checkpoint::genesis(members(0..5));
    for (base_version, incarnation) in (0..).zip(incarnations) {
        checkpoint.advance(&value(incarnation, 1), [Change::new(base_version, members(0..5).list)].iter());
    }
    checkpoint
}

/// Delivers the messages among these replicas for a second.
pub fn talk(replicas: &mut [Agreement]) {
    exchange(replicas, 20);
}

fn exchange(replicas: &mut [Agreement], times: usize) {
    exchange_over(replicas, times, |_, _| true);
}

/// Returns the records that each replica has synced meanwhile.
pub fn exchange_over(
    replicas: &mut [impl BorrowMut<Agreement>],
    times: usize,
    is_linked: impl Fn(u32, u32) -> bool,
) -> Vec<Vec<Bytes>> {
    let mut replicas: Vec<&mut Agreement> = replicas.iter_mut().map(BorrowMut::borrow_mut).collect();
    let mut synced = vec![Vec::new(); replicas.len()];
    for _ in 0..times {
        for index in 0..replicas.len() {
            let sender = &mut replicas[index];
            sender.tick(sender.now + ms(50), |_| {});
            synced[index].extend(sender.sync());
            let (from, hellos) = (sender.me(), sender.take_hellos());
            let rest = sender.take_messages().into_iter();
            let rest = rest.flat_map(|(to, messages)| messages.into_iter().map(move |message| (to, message)));
            for (to, message) in hellos.into_iter().chain(rest).filter(|(to, _)| is_linked(from.0, to.0)) {
                if let Some(receiver) = replicas.iter_mut().find(|replica| replica.me() == to) {
                    receiver.handle_message(receiver.now, from, &message).unwrap();
                }
            }
        }
    }
    synced
}

/// Members 1 to 3, voting, after member 4 has rebooted and been proven more often than the timeline remembers.
fn majority_far_ahead() -> Vec<Agreement> {
    let log = written_by((1..2 * TIMELINE_CHANGES_MAX as u64).map(|generation| incarnation(4, generation)));
    let mut replicas: Vec<_> = (1..4).map(|id| replica(id, log.clone())).collect();
    talk(&mut replicas);
    talk(&mut replicas);
    assert!(replicas.iter().all(Agreement::is_voter));
    replicas
}

#[test]
fn a_minority_is_not_verified_and_sends_nothing_but_hellos() {
    let mut replicas = [0, 1].map(|id| replica(id, written_by([])));
    (0..5).for_each(|_| talk(&mut replicas));
    for replica in &mut replicas {
        assert!(!replica.is_verified() && replica.take_messages().is_empty());
        assert!(matches!(replica.receive(2, &Message::Status(status(2, 9))), Heard::Ignored));
    }
}

#[test]
fn a_replica_from_before_the_timeline_returns_and_keeps_its_data_unless_its_disk_has_forgotten_votes() {
    for has_forgotten in [false, true] {
        let mut replicas = majority_far_ahead();
        if has_forgotten {
            replicas[0].hear_vote_counts([(DiskId(0), VoteCount::new(incarnation(0, 0), 0..9))]);
            talk(&mut replicas);
        }
        replicas.push(replica(0, written_by([incarnation(4, 1)])));
        (0..3).for_each(|_| talk(&mut replicas));
        assert_eq!((replicas[3].is_verified(), replicas[3].is_unprovable()), (!has_forgotten, has_forgotten));
        assert!(replicas.iter().all(|replica| replica.diverged().next().is_none()));
    }
}

/// Whether member 0 is verified on a copy's volume with this log. The volume is put into member 0's machine, or comes with the
/// machine on which it was vouched for.
fn passes_far_behind(log: Checkpoint) -> bool {
    let ways = [(DiskState::Moved, None), (DiskState::Proven, Some(crate::vouch_record(1, false)))];
    ways.into_iter().any(|(disk, word)| {
        let records = [genesis_record(DiskId(0))].into_iter().chain(word).collect();
        let mut replicas = majority_far_ahead();
        replicas.push(Agreement::start(Start { disk, ..starting(log.clone(), 0, records) }, NOW).unwrap());
        (0..10).for_each(|_| talk(&mut replicas));
        replicas[3].is_verified() || !(replicas[3].is_unprovable() || replicas[3].fork().is_some())
    })
}

#[test]
fn a_copy_from_before_the_runs_that_are_remembered_does_not_pass() {
    let parting_at = |last| {
        written_by(
            (1..last)
                .map(|generation| incarnation(4, generation))
                .chain([Incarnation { nonce: 7, ..incarnation(4, last) }]),
        )
    };
    assert!(!passes_far_behind(parting_at(TIMELINE_CHANGES_MAX as u64 + 2)));
    assert!(!passes_far_behind(parting_at(2)));
}

/// A start applies the slots of spilled ranges only as they are read back, and a copy's WAL has the copy's.
#[test]
fn a_machine_is_not_read_with_slots_that_it_has_replayed_since_its_log_was_checked() {
    for is_clone in [false, true] {
        let mut replicas = majority_far_ahead();
        let theirs = replicas[0].applied().clone();
        let last = 2 * TIMELINE_CHANGES_MAX as u64 - 1;
        let written = |last_writer| written_by((1..last).map(|it| incarnation(4, it)).chain(last_writer));
        replicas.push(replica(0, written(None)));
        replicas[3].handshakes.expect_replay(theirs.slot);
        exchange_over(&mut replicas, 1, |_, _| true);
        let exchange_hellos = |replicas: &mut Vec<Agreement>| {
            for _ in 0..20 {
                for from in 0..4 {
                    let now = replicas[from].now + ms(50);
                    replicas[from].tick(now, |_| {});
                    let me = replicas[from].me();
                    for (to, hello) in replicas[from].take_hellos() {
                        let receiver = replicas.iter_mut().find(|it| it.me() == to);
                        receiver.map(|it| it.handle_message(it.now, me, &hello).unwrap());
                    }
                }
            }
        };
        exchange_hellos(&mut replicas);
        assert!(replicas[3].is_readable(), "a replay that pauses keeps nobody waiting");

        replicas[3].history = History::new(if is_clone { written(Some(incarnation(2, 9))) } else { theirs });
        assert!(replicas[3].is_verified() && !replicas[3].is_readable());
        exchange_hellos(&mut replicas);
        assert_eq!(replicas[3].is_readable(), !is_clone);
    }
}

#[test]
fn a_disk_in_doubt_does_not_rejoin_with_slots_that_it_has_replayed_since_its_log_was_checked() {
    for has_replayed in [false, true] {
        let mut replicas = majority_far_ahead();
        let mut log = replicas[0].applied().clone();
        let start = starting(log.clone(), 0, vec![genesis_record(DiskId(0))]);
        replicas.push(Agreement::start(Start { disk: DiskState::Moved, ..start }, NOW).unwrap());
        exchange_over(&mut replicas, 20, |_, to| to != 0);
        if has_replayed {
            log.advance(&value(incarnation(2, 1), 1), [].iter());
            replicas[3].history = History::new(log);
        }
        exchange_over(&mut replicas, 20, |from, _| from != 0);
        talk(&mut replicas);
        assert_eq!(replicas[3].doubt().is_some(), has_replayed);
    }
}

/// The same incarnations have written to both logs, but the copy's last slot has one more batch.
#[test]
fn a_copy_that_only_settled_its_open_slots_does_not_pass_from_far_behind() {
    let ending_at = |last| {
        let mut log = written_by((1..last).map(|generation| incarnation(4, generation)));
        log.advance(&value(incarnation(4, last), 2), [].iter());
        log
    };
    let latest = 2 * TIMELINE_CHANGES_MAX as u64 - 1;
    assert!([latest, latest - 1, 2].into_iter().all(|last| !passes_far_behind(ending_at(last))));
}

#[test]
fn a_twins_log_and_its_claims_about_other_disks_count_for_nothing() {
    let mut replicas = majority_far_ahead();
    let mut twin = replica(0, written_by([Incarnation { nonce: 7, ..incarnation(1, 2) }]));
    twin.hear_vote_counts((1..4).map(|id| (DiskId(id.into()), VoteCount::new(incarnation(id, 2), 0..9))));
    replicas.push(twin);
    talk(&mut replicas);
    let twin = replicas.pop().unwrap();
    assert!(twin.fork().is_some() && !twin.is_verified());
    assert!(replicas.iter().all(|replica| replica.is_voter() && replica.diverged().eq([MemberId(0)])));
}

#[test]
fn an_old_disk_drops_what_it_has_not_applied_and_a_restart_does_not_bring_that_back() {
    let mut agreement = founder(3);
    agreement.apply_through(1);
    agreement.keep(&batch(incarnation(2, 1), 0), None);
    agreement.hedge_in(after(1).next_slot());
    agreement.hear_vote_counts([(DiskId(2), VoteCount::new(incarnation(2, 1), 0..9))]);
    let mut records = agreement.sync();
    agreement.hear_vote_counts([(
        DiskId(0),
        VoteCount { forgot: true, ..VoteCount::new(incarnation(0, 0), 0..9) },
    )]);
    agreement.take_new_disk_id(0);
    assert!(agreement.lanes.holds(&cut(LANE, 1)));
    records.extend(agreement.sync());
    for agreement in [agreement, start(after(1), 0, records)] {
        assert!(agreement.identity.disk() != DiskId(0) && agreement.votes().steps.is_empty());
        assert!(
            !agreement.lanes.holds(&cut(incarnation(2, 1), 1))
                && agreement.vote_counts.get(DiskId(2)).is_none()
        );
    }
}

#[test]
fn a_log_that_only_fits_the_timeline_is_enough_only_for_a_known_disk_that_has_forgotten_nothing() {
    let latest = 2 * TIMELINE_CHANGES_MAX as u64 - 1;
    for (slot, has_forgotten, has_wal, is_unprovable) in [
        (latest - 1, false, true, false),
        (latest - 1, true, true, true),
        (latest - 1, false, false, true),
        (latest, true, true, false),
        (latest, false, false, false),
    ] {
        let mut replicas = majority_far_ahead();
        if has_forgotten {
            replicas[0].hear_vote_counts([(DiskId(0), VoteCount::new(incarnation(0, 0), 0..9))]);
            talk(&mut replicas);
        }
        let log = written_by((1..=slot).map(|generation| incarnation(4, generation)));
        let without_wal = Agreement::start(starting(log.clone(), 0, Vec::new()), NOW).unwrap();
        replicas.push(if has_wal { replica(0, log) } else { without_wal });
        (0..3).for_each(|_| talk(&mut replicas));
        assert_eq!((replicas[3].is_unprovable(), replicas[3].is_verified()), (is_unprovable, !is_unprovable));
    }
}

#[test]
fn a_hello_that_left_before_the_connection_is_sent_again_at_once() {
    let mut agreement = replica(0, written_by([]));
    assert_eq!([agreement.take_hellos().len(), agreement.take_hellos().len()], [4, 0]);
    agreement.handle_connected(MemberId(2));
    assert!(agreement.has_news());
    assert!(agreement.take_hellos().iter().map(|(to, _)| *to).eq([MemberId(2)]));
}

#[test]
fn a_voter_refuses_a_starting_peer_that_contradicts_its_proven_disk_and_keeps_its_vote() {
    let judge = &mut majority_far_ahead().remove(0);
    let mut clone = replica(0, written_by([]));
    clone.hear_vote_counts([(DiskId(1), VoteCount::new(incarnation(1, 9), 0..9))]);
    assert!(finding_on(judge, clone.hello()).differs && judge.is_voter());
}

/// The finding in the next hello that `judge` sends to member 0, after this one from it.
fn finding_on(judge: &mut Agreement, hello: Hello) -> Finding {
    judge.now += ms(200);
    judge.handle_hello(MemberId(0), &hello);
    let (_, answer) = judge.take_hellos().into_iter().find(|(to, _)| *to == MemberId(0)).unwrap();
    let Ok(Message::Hello(answer)) = Message::decode(&answer) else { panic!("it is no hello") };
    answer.answer.unwrap().finding
}

#[test]
fn a_suspicion_ends_once_others_have_verified_the_process_and_a_proven_difference_never_does() {
    let mut other_life = replica(0, written_by([]));
    other_life
        .hear_vote_counts((1..4).map(|id| (DiskId(id.into()), VoteCount::new(incarnation(id, 9), 0..9))));
    let foreign = replica(0, written_by([Incarnation { nonce: 7, ..incarnation(1, 2) }]));
    for (suspect, is_proven) in [(other_life, false), (foreign, true)] {
        let judge = &mut majority_far_ahead().remove(0);
        let first = Hello { number: 1, ..suspect.hello() };
        assert!(finding_on(judge, first.clone()).differs);
        // Others verify it, and it copies their state.
        let verified =
            Hello { number: 3, is_verified: true, log: judge.hello().log, vote_counts: Vec::new(), ..first };
        assert_eq!(finding_on(judge, verified).differs, is_proven);
        assert_eq!(judge.listens_to(MemberId(0)), !is_proven);
    }
}

#[test]
fn the_timeline_is_enough_for_a_disk_that_awaits_its_vote_and_not_for_one_that_was_replaced() {
    for was_voter in [false, true] {
        let (judge, disk) = (&mut majority_far_ahead()[0], DiskId(77));
        judge.hear_vote_counts([(disk, VoteCount::new(incarnation(0, 0), 0..9))]);
        let hello = Hello { number: 1, disk, ..replica(0, written_by([incarnation(4, 1)])).hello() };
        let finding = finding_on(judge, Hello { voters: Vec::from_iter(was_voter.then_some(disk)), ..hello });
        assert_eq!((finding.supports, finding.is_unknown), (!was_voter, was_voter));
    }
}

#[test]
fn a_disk_that_has_voted_is_given_up_as_unknown_only_on_the_word_of_a_majority() {
    for (has_voted, heard, is_given_up) in
        [(false, 1, true), (true, 1, false), (true, 2, false), (true, 3, true)]
    {
        let mut replicas = majority_far_ahead();
        replicas.truncate(heard);
        let log =
            written_by((1..2 * TIMELINE_CHANGES_MAX as u64 - 1).map(|generation| incarnation(4, generation)));
        let mut joiner = Agreement::start(starting(log, 0, Vec::new()), NOW).unwrap();
        if has_voted {
            joiner.hedge_in(joiner.applied().next_slot());
        }
        replicas.push(joiner);
        talk(&mut replicas);
        assert_eq!(replicas[heard].is_unprovable(), is_given_up, "{heard} peers, has voted: {has_voted}");
    }
}

#[test]
fn a_new_disk_is_confirmed_however_many_disks_the_cluster_has_had() {
    let mut replicas = majority_far_ahead();
    let replaced = (0..VOTE_COUNTS_MAX as u64)
        .map(|age| (DiskId(100 + age), VoteCount::new(incarnation(0, 5 + age), 0..9)));
    replicas[0].hear_vote_counts(replaced);
    replicas.push(Agreement::start(starting(replicas[0].applied().clone(), 0, Vec::new()), NOW).unwrap());
    (0..5).for_each(|_| talk(&mut replicas));
    assert!(replicas[3].lacks_vote());
}

#[test]
fn a_star_starts_though_its_centre_has_missed_the_new_disks_of_the_others() {
    let mut rejoined = members(0..5);
    [1, 2].into_iter().for_each(|id| rejoined.list[id].disk = Some(DiskId(10 + id as u64)));
    let log = Checkpoint { slot: 1, era: Era::new(rejoined.into(), 2, Vec::new()), ..written_by([]) };
    let leaf = |id: u32| {
        let start = starting(log.clone(), 0, vec![genesis_record(DiskId(10 + u64::from(id)))]);
        Agreement::start(Start { me: MemberId(id), seed: [id as u8; 32], ..start }, NOW).unwrap()
    };
    let mut replicas = [replica(0, written_by([])), leaf(1), leaf(2)];
    exchange_over(&mut replicas, 200, |from, to| from == 0 || to == 0);
    assert!(replicas.iter().all(Agreement::is_voter));
}
