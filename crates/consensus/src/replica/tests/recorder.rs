use std::sync::Arc;

use super::*;
use crate::era::{EraId, SlotId, Value};
use crate::limits::SLOTS_MAX;
use crate::replica::recorder::Recorder;
use crate::slot::{Proposal, Register, Step};

const SLOT: SlotId = SlotId { number: 1, era: EraId(7) };

fn voter() -> Replica {
    let mut replica = founder(3);
    replica.identity.voting = true;
    replica
}

fn backer() -> Register<Arc<Value>> {
    Register::opened(Some(value(LANE, 1)))
}

fn at(step: Step) -> Register<Arc<Value>> {
    let mut register = Register::default();
    register.record(step, Proposal { priority: 1, value: value(LANE, 1) });
    register
}

fn vote(replica: &mut Replica) -> Register<Arc<Value>> {
    replica.deliver();
    replica.recorder.get(SLOT).unwrap().register.clone()
}

#[test]
fn a_vote_waits_both_for_its_batches_and_for_the_right_to_vote() {
    for (has_batch, voting) in [(false, true), (true, false)] {
        for (other, expected) in [(None, backer()), (Some(backer()), backer()), (Some(at(5)), at(5))] {
            let mut replica = founder(3);
            match other {
                Some(register) => replica.recorder.hear(NOW, SLOT, DiskId(1), register, false),
                None => replica.recorder.hear_opening(NOW, SLOT, value(LANE, 1)),
            }
            if has_batch {
                replica.keep(&batch(LANE, 0), None);
            }
            replica.identity.voting = voting;
            assert_eq!(vote(&mut replica), Register::default());
            replica.keep(&batch(LANE, 0), None);
            replica.identity.voting = true;
            assert_eq!(vote(&mut replica), expected);
        }
    }
}

#[test]
fn a_decided_or_settled_slot_gets_no_vote() {
    let (mut decided, mut settled) = (voter(), voter());
    decided.recorder.slot(NOW, SLOT).decided = Some(value(LANE, 1));
    settled.retired.slot = SLOT.number;
    for mut replica in [decided, settled] {
        replica.keep(&batch(LANE, 0), None);
        replica.recorder.hear_opening(NOW, SLOT, value(LANE, 1));
        assert_eq!(vote(&mut replica), Register::default());
    }
}

#[test]
fn only_a_hedger_that_asks_makes_us_hedge() {
    let hedger = || Register::opened(None);
    for (register, asking, hedges) in
        [(hedger(), true, true), (hedger(), false, false), (backer(), true, false)]
    {
        let mut replica = voter();
        replica.recorder.hear(NOW, SLOT, DiskId(1), register, asking);
        assert_eq!(vote(&mut replica) == hedger(), hedges);
    }
}

#[test]
fn a_backers_register_tells_us_the_opening() {
    let mut recorder = Recorder::default();
    recorder.hear(NOW, SLOT, DiskId(1), backer(), false);
    assert_eq!(recorder.get(SLOT).unwrap().opening, Some(value(LANE, 1)));
}

#[test]
fn a_late_copy_does_not_replace_a_disks_newer_register() {
    let mut recorder = Recorder::default();
    for step in [5, 6, 5] {
        recorder.hear(NOW, SLOT, DiskId(1), at(step), false);
    }
    assert!(recorder.get(SLOT).unwrap().heard.iter().map(|heard| heard.register.step).eq([6]));
}

#[test]
fn a_vote_is_written_once_shown_after_its_sync_and_remembered_after_a_restart() {
    let mut replica = voter();
    replica.keep(&batch(LANE, 0), None);
    replica.recorder.hear(NOW, SLOT, DiskId(1), backer(), false);
    replica.deliver();
    replica.recorder.hear_opening(NOW, SLOT, value(LANE, 1));
    replica.deliver();
    replica.recorder.vote(NOW, SLOT, &mut replica.wal, |register| register.open(None));
    replica.recorder.hear(NOW, SLOT, DiskId(2), Register::opened(None), true);
    replica.deliver();
    assert_eq!((replica.recorder.votes, replica.recorder.synced_votes()), (1, 0));
    assert!(!replica.recorder.backed.contains(SLOT));

    let restarted = start(after(0), 1, replica.sync());
    for Replica { recorder, .. } in [replica, restarted] {
        let slot = recorder.get(SLOT).unwrap();
        assert_eq!((&slot.synced, &slot.opening), (&backer(), &Some(value(LANE, 1))));
        assert!(recorder.backed.contains(SLOT) && recorder.synced_votes() == 1);
    }
}

#[test]
fn the_table_is_full_at_its_limit_until_slots_retire() {
    let mut recorder = Recorder::default();
    for number in 1..=SLOTS_MAX as u64 {
        assert!(!recorder.is_full());
        recorder.slot(NOW, SlotId { number, ..SLOT });
    }
    assert!(recorder.is_full());
    recorder.retire(1);
    assert!(!recorder.is_full() && recorder.get(SlotId { number: 2, ..SLOT }).is_some());
}

#[test]
fn a_sync_does_not_cover_the_record_just_after_it() {
    let mut replica = voter();
    let earlier = replica.poll_write().unwrap();
    replica.recorder.vote(NOW, SLOT, &mut replica.wal, |register| register.open(None));
    replica.handle_synced(NOW, earlier.end);
    assert_eq!(replica.recorder.get(SLOT).unwrap().synced, Register::default());
}

#[test]
fn a_hedge_backs_nothing_and_no_restart_counts_fewer_votes() {
    let (mut replica, slot) = (founder(3), after(0).next_slot());
    replica.recorder.vote(NOW, slot, &mut replica.wal, |register| register.open(None));
    replica.write_base();
    let records = replica.sync();
    assert!(!replica.recorder.backed.contains(slot) && replica.poll_write().is_none());
    assert_eq!(start(after(0), 3, records[2..].to_vec()).recorder.votes, 1);
}
