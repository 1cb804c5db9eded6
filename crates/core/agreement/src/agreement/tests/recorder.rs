//! When our registers change, and when anyone sees that (hazards 3 and 4).

use super::*;
use crate::limits::SLOTS_MAX;
use crate::recorder::Recorder;

fn own_register(agreement: &mut Agreement) -> ValueRegister {
    agreement.deliver();
    agreement.recorder.get(first_slot()).unwrap().register.clone()
}

#[test]
fn a_vote_waits_both_for_its_batches_and_for_the_right_to_vote() {
    for has_batch in [false, true] {
        for (other, expected) in
            [(None, backer()), (Some(backer()), backer()), (Some(at_step(5)), at_step(5))]
        {
            let mut agreement = founder(3);
            match other {
                Some(register) => agreement.hear_register(1, register),
                None => agreement.recorder.hear_opening(NOW, first_slot(), value(LANE, 1)),
            }
            match has_batch {
                true => agreement.keep(&batch(LANE, 0), None),
                false => agreement.confirm_disk(),
            }
            assert_eq!(own_register(&mut agreement), Register::default());
            agreement.keep(&batch(LANE, 0), None);
            agreement.confirm_disk();
            assert_eq!(own_register(&mut agreement), expected);
        }
    }
}

#[test]
fn a_decided_or_settled_slot_gets_no_vote() {
    let (mut decided, mut settled) = (voter(3, &[]), voter(3, &[]));
    decided.decide(first_slot(), value(LANE, 1));
    settled.set_retired(1);
    for mut agreement in [decided, settled] {
        agreement.keep(&batch(LANE, 0), None);
        agreement.recorder.hear_opening(NOW, first_slot(), value(LANE, 1));
        assert_eq!(own_register(&mut agreement), Register::default());
    }
}

#[test]
fn only_a_hedger_that_asks_makes_us_hedge() {
    for (register, asks, hedges) in
        [(hedger(), true, true), (hedger(), false, false), (backer(), true, false)]
    {
        let mut agreement = voter(3, &[]);
        agreement.recorder.hear(NOW, vote(1, register), asks);
        assert_eq!(own_register(&mut agreement) == hedger(), hedges);
    }
}

#[test]
fn a_backers_register_tells_us_the_opening() {
    let mut recorder = Recorder::default();
    recorder.hear(NOW, vote(1, backer()), false);
    assert_eq!(recorder.get(first_slot()).unwrap().opening, Some(value(LANE, 1)));
}

#[test]
fn a_late_copy_does_not_replace_a_disks_newer_register() {
    let mut agreement = founder(3);
    agreement.keep(&batch(LANE, 0), None);
    [5, 6, 5].into_iter().for_each(|step| agreement.hear_register(1, at_step(step)));
    agreement.deliver();
    assert_eq!(
        agreement.recorder.get(first_slot()).unwrap().delivered(DiskId(1)),
        Some((&at_step(6), Quorum::MAJORITY))
    );
}

#[test]
fn a_vote_is_written_once_shown_after_its_sync_and_remembered_after_a_restart() {
    let (mut agreement, slot) = (voter(3, &[]), first_slot());
    agreement.keep(&batch(LANE, 0), None);
    agreement.hear_register(1, backer());
    agreement.deliver();
    agreement.recorder.hear_opening(NOW, slot, value(LANE, 1));
    agreement.deliver();
    agreement.hedge_in(slot);
    agreement.recorder.hear(NOW, vote(2, hedger()), true);
    agreement.deliver();
    assert_eq!((agreement.recorder.votes(), agreement.recorder.synced_votes()), (1, 0));
    assert!(!agreement.recorder.backed().contains(slot) && agreement.votes().steps.is_empty());

    let restarted = start(after(0), 1, agreement.sync());
    for agreement in [agreement, restarted] {
        let Agreement { recorder, .. } = &agreement;
        let known = recorder.get(slot).unwrap();
        assert_eq!((&known.synced, &known.opening), (&backer(), &Some(value(LANE, 1))));
        assert!(recorder.backed().contains(slot) && recorder.synced_votes() == 1);
        assert_eq!(agreement.votes().steps.len(), 1);
    }
}

/// A sync that failed leaves its bytes readable, so a start cannot tell that what it reads is on the disk.
#[test]
fn a_vote_that_a_start_has_found_is_neither_shown_nor_counted_until_that_start_has_synced() {
    let (mut agreement, slot) = (voter(3, &[]), first_slot());
    agreement.keep(&batch(LANE, 0), None);
    agreement.hear_register(1, backer());
    agreement.deliver();
    let records = [vec![genesis_record(DiskId(0))], agreement.sync()].concat();
    let mut restarted = start(after(0), 0, records.clone());
    restarted.hear(status(2, 0));
    for is_synced in [false, true] {
        restarted.receive(2, &Message::Question(vote(2, hedger())));
        let (_, sent) = restarted.take_messages().into_iter().find(|(to, _)| to.0 == 2).unwrap();
        let shows_vote = |bytes: &&Bytes| match Message::decode(bytes).unwrap() {
            Message::Status(status) => status.backed.contains(slot),
            message => matches!(message, Message::Register(_)),
        };
        assert_eq!(sent.iter().filter(shows_vote).count(), if is_synced { 2 } else { 0 });
        restarted.sync();
    }

    let mut restarted = start(after(0), 0, records);
    restarted.hear_register(1, backer());
    for applied in [0, 1] {
        restarted.advance(NOW);
        assert_eq!(restarted.applied().slot, applied);
        restarted.sync();
    }
}

#[test]
fn all_four_fields_of_a_register_come_back_after_a_restart() {
    let mut agreement = voter(3, &[]);
    for (step, priority) in [(5, 1), (6, 2), (6, 3)] {
        let proposal = Proposal { priority, value: value(LANE, 1) };
        agreement.recorder.vote(NOW, first_slot(), &mut agreement.wal, |own| own.record(step, proposal));
    }
    let register = own_register(&mut start(after(0), 1, agreement.sync()));
    let priorities = [register.prior, register.first, register.best].map(|field| field.unwrap().priority);
    assert_eq!((register.step, priorities), (6, [1, 2, 3]));
}

#[test]
fn the_table_is_full_at_its_limit_until_slots_retire() {
    let mut recorder = Recorder::default();
    for number in 1..=SLOTS_MAX as u64 {
        assert!(!recorder.is_full());
        recorder.hear_opening(NOW, SlotId { number, ..first_slot() }, value(LANE, 1));
    }
    assert!(recorder.is_full());
    recorder.retire(1);
    assert!(!recorder.is_full() && recorder.get(SlotId { number: 2, ..first_slot() }).is_some());
}

#[test]
fn a_sync_does_not_cover_the_record_just_after_it() {
    let mut agreement = founder(3);
    let earlier = agreement.poll_write().unwrap();
    agreement.hedge_in(first_slot());
    agreement.handle_synced(earlier.end);
    assert_eq!(agreement.recorder.get(first_slot()).unwrap().synced, Register::default());
}

#[test]
fn a_hedge_backs_nothing_and_no_restart_counts_fewer_votes() {
    let mut agreement = founder(3);
    agreement.hedge_in(first_slot());
    agreement.write_base();
    let records = agreement.sync();
    assert!(!agreement.recorder.backed().contains(first_slot()) && agreement.poll_write().is_none());
    assert_eq!(start(after(0), 3, records[2..].to_vec()).recorder.votes(), 1);
}
