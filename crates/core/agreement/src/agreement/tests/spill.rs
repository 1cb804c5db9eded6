//! A voter that is behind keeps in its WAL alone what it may not retire, and has it all back when that is needed.

use super::*;
use crate::DiskSpace;
use crate::limits::{BATCH_BYTES_MAX, USUAL_HISTORY_BYTES};
use crate::spans::Spans;

const HISTORY_BYTES: usize = 24 << 10;
/// Many times what fits in the history.
const LAST: u64 = 200;

/// One of seven voters whose store is at the start of the log, with the WAL that it has synced and not given up.
struct Copying {
    agreement: Agreement,
    genesis: Checkpoint,
    first_record: u64,
    wal: Vec<Bytes>,
}

impl Copying {
    /// It has backed each slot up to [`LAST`], of one batch each, and this many peers' stores have kept up.
    fn beside(stores: u32) -> Self {
        Self::beside_one_that(|this, slot| (1..=stores).for_each(|member| this.hear_of(member, slot)))
    }

    /// The same, where this `tells` it of each slot.
    fn beside_one_that(tells: impl Fn(&mut Self, u64)) -> Self {
        let mut agreement = voter(7, &[1]);
        let genesis = agreement.applied().clone();
        agreement.set_history_bytes(HISTORY_BYTES);
        let first_record = agreement.wal.end().number;
        agreement.write_base();
        let mut this = Self { agreement, genesis, first_record, wal: Vec::new() };
        // It has missed the first slot.
        for number in 2..=LAST {
            this.agreement.handle_message(NOW, LANE.member, &this.opening(number).encoded).unwrap();
            tells(&mut this, number - 1);
            this.turn();
            assert!(this.agreement.recorder.get(this.slot(number)).is_some_and(|slot| slot.synced.step > 0));
            assert!(this.agreement.lanes.bytes() < 100 * this.opening(number).memory_bytes());
        }
        this
    }

    fn slot(&self, number: u64) -> SlotId {
        self.genesis.era.slot(number)
    }

    fn after(&self, slot: u64) -> Checkpoint {
        Checkpoint { slot, cut: cut(LANE, slot), ..self.genesis.clone() }
    }

    fn opening(&self, number: u64) -> Arc<Batch> {
        let opens = Some((self.slot(number), value(LANE, number)));
        Batch::new(Header { opens, ..header(LANE, number - 1) }, &[&[0; 100]])
    }

    /// The peer has applied and synced this slot. It has no history, and remembers only the latest decisions.
    fn hear_of(&mut self, member: u32, slot: u64) {
        self.hear_with_history(member, slot, slot + 1);
    }

    fn hear_with_history(&mut self, member: u32, slot: u64, history_from: u64) {
        let mut decided = Spans::default();
        (slot.saturating_sub(60)..=slot).for_each(|number| decided.add(self.slot(number)));
        let lanes = vec![holding(LANE, slot, 0)];
        self.agreement.hear(Status { history_from, lanes, decided, ..status(member, slot) });
        let report = Report { durable: self.after(slot).point(), ..Report::default() };
        self.agreement.receive(member, &Message::Report(report));
    }

    /// One more slot, at six peers that keep a history and whose statuses say nothing of how the `untold` slot went.
    fn hear_next(&mut self, slot: u64, untold: u64) {
        for member in 1..=6 {
            let mut decided = Spans::default();
            let told = (slot - 60..=slot).filter(|number| *number != untold);
            told.for_each(|number| decided.add(self.slot(number)));
            let lanes = vec![holding(LANE, slot, 0)];
            self.agreement.hear(Status { history_from: LAST, lanes, decided, ..status(member, slot) });
            let report = Report { durable: self.after(slot).point(), ..Report::default() };
            self.agreement.receive(member, &Message::Report(report));
        }
        self.turn();
    }

    fn slots_in_a_spilled_range(&self) -> u64 {
        (HISTORY_BYTES / 6).div_ceil(self.opening(LAST).memory_bytes()) as u64
    }

    fn turn(&mut self) {
        self.agreement.play(|_| {});
        if let Some(write) = self.agreement.poll_write() {
            self.agreement.handle_synced(write.end);
            self.wal.extend(write.records);
            self.wal.drain(..write.keep_from.saturating_sub(self.first_record) as usize);
            self.first_record = self.first_record.max(write.keep_from);
        }
        while let Some(read) = self.agreement.poll_read() {
            let record = |number| self.wal[(number - self.first_record) as usize].clone();
            let records: Vec<_> = read.records.iter().cloned().flatten().map(record).collect();
            self.agreement.handle_read(&read, &records).unwrap();
        }
    }

    /// The WAL is handed over a few records at a time.
    fn restart(&mut self) {
        let start = Start {
            history_bytes: HISTORY_BYTES,
            ..starting(self.genesis.clone(), self.first_record, Vec::new())
        };
        let read_from = |number: u64| {
            let rest = self.wal.iter().skip((number - self.first_record) as usize);
            Ok::<_, crate::Malformed>(rest.take(7).cloned().collect())
        };
        self.agreement = Agreement::start_in_parts(start, NOW, read_from).unwrap();
        self.agreement.handshakes.is_waived = true;
        self.agreement.review_peers();
    }

    /// The store arrives at this slot, and then takes and syncs all that it is given. Returns where it ends.
    fn go_on_from(&mut self, slot: u64) -> u64 {
        self.agreement.handle_restored(self.after(slot));
        for _ in 0..LAST {
            self.turn();
            self.agreement.deliver_all();
            self.agreement.handle_durable(self.agreement.applied().slot);
            assert!(self.agreement.is_getting_on(), "a second copy would begin");
        }
        self.agreement.applied().slot
    }
}

#[test]
fn what_a_restart_reads_back_from_the_wal_awaits_a_check() {
    let mut copying = Copying::beside(6);
    copying.restart();
    assert!(!copying.agreement.has_unchecked_replay());
    copying.go_on_from(1);
    assert!(copying.agreement.has_unchecked_replay());
}

#[test]
fn a_copy_that_is_many_histories_old_goes_on_with_the_slots_in_the_wal() {
    for (stores, restarts) in [(3, false), (3, true), (6, false), (6, true)] {
        let mut copying = Copying::beside(stores);
        if restarts {
            copying.restart();
            assert!(copying.agreement.lanes.bytes() < 100 * copying.opening(1).memory_bytes());
            (1..=stores).for_each(|member| copying.hear_of(member, LAST - 1));
        }
        assert_eq!(copying.go_on_from(10), LAST - 1, "{stores} stores, {restarts}");
    }
}

#[test]
fn the_spilled_ranges_are_bounded_while_a_majority_does_without_us() {
    let mut copying = Copying::beside(6);
    for number in LAST + 1..20 * LAST {
        copying.agreement.handle_message(NOW, LANE.member, &copying.opening(number).encoded).unwrap();
        (1..=6).for_each(|member| copying.hear_of(member, number - 1));
        copying.turn();
    }
    assert!(copying.wal.concat().len() < 40 * HISTORY_BYTES);
}

/// The size of the WAL after a long copy beside so many stores that keep up. Our store takes all of its part of the bound,
/// which leaves 128 MiB for spilled slots, or four thirds of the usual history.
fn histories_in_the_wal_beside(stores: u32) -> usize {
    let mut copying = Copying::beside(stores);
    copying
        .agreement
        .handle_disk_space(DiskSpace { slack_bytes: HISTORY_BYTES as u64 / 3 * 4, ..DiskSpace::default() });
    for number in LAST + 1..10 * LAST {
        copying.agreement.handle_message(NOW, LANE.member, &copying.opening(number).encoded).unwrap();
        (1..=stores).for_each(|member| copying.hear_of(member, number - 1));
        copying.turn();
    }
    copying.wal.concat().len() / HISTORY_BYTES
}

/// The bound leaves 256 MiB, which is less than three of the usual histories.
#[test]
fn the_wal_of_a_copying_voter_that_is_not_needed_stays_within_the_bound_on_disk_use() {
    let histories = histories_in_the_wal_beside(6);
    assert!(histories < 3, "the WAL of a copying voter holds {histories} histories");
}

#[test]
fn the_wal_of_a_copying_voter_that_is_needed_holds_what_is_written_meanwhile() {
    let histories = histories_in_the_wal_beside(3);
    assert!((3..25).contains(&histories), "{histories} histories");
}

#[test]
fn a_small_spilled_range_is_read_back_before_a_peer_comes_to_it() {
    let mut copying = Copying::beside(3);
    for applied in 20..100 {
        copying.agreement.hear(status(4, applied));
        copying.turn();
        assert!(!copying.agreement.is_slot_spilled(applied + 1 + copying.slots_in_a_spilled_range() / 2));
    }
}

#[test]
fn a_batch_that_was_missed_is_wanted_and_taken_for_five_spilled_ranges_while_peers_have_it() {
    let mut copying = Copying::beside(6);
    let missed = LAST + 5;
    let last = missed + 5 * copying.slots_in_a_spilled_range();
    for number in (LAST + 1..=last).filter(|number| *number != missed) {
        copying.agreement.handle_message(NOW, LANE.member, &copying.opening(number).encoded).unwrap();
        copying.hear_next(number, 0);
    }
    assert!(copying.agreement.first_recent_batch(LANE) < missed, "it is no longer asked for");
    copying.agreement.handle_message(NOW, LANE.member, &copying.opening(missed).encoded).unwrap();
    copying
        .agreement
        .receive(1, &Message::Decided { slot: copying.slot(missed), value: value(LANE, missed) });
    (1..=6).for_each(|member| copying.hear_of(member, last));
    assert_eq!(copying.go_on_from(10), last);
}

#[test]
fn a_decision_that_no_status_tells_is_asked_for_during_the_copy() {
    let mut copying = Copying::beside(6);
    let untold = LAST + 5;
    let (last, request) = (untold + 100, encode(&Message::WantDecided { from: untold }));
    for number in LAST + 1..=last {
        copying.agreement.handle_message(NOW, LANE.member, &copying.opening(number).encoded).unwrap();
        copying.hear_next(number, untold);
        if (1..=6).any(|to| copying.agreement.outbox(to).contains(&request)) {
            let decided = Message::Decided { slot: copying.slot(untold), value: value(LANE, untold) };
            copying.agreement.receive(1, &decided);
        }
    }
    (1..=6).for_each(|member| copying.hear_of(member, last));
    assert_eq!(copying.go_on_from(10), last);
}

#[test]
fn spilled_ranges_that_were_read_for_a_peer_leave_memory_again_although_the_wal_is_full() {
    let mut copying = Copying::beside(3);
    copying.agreement.disk_space = DiskSpace { wal_bytes: 0, vote_bytes: 0, ..DiskSpace::default() };
    copying.agreement.now += crate::limits::STATUS_LIFETIME * 2;
    let end = copying.agreement.wal.end().number;
    for number in 2..=LAST {
        copying.agreement.hear(status(4, number - 1));
        copying.turn();
        assert!(copying.agreement.lanes.get(LANE).unwrap().get(number - 1).is_some());
        assert!(copying.agreement.lanes.bytes() < 100 * copying.opening(number).memory_bytes());
    }
    assert_eq!(copying.agreement.wal.end().number, end);
}

/// The three stores that had these slots are gone, so the peer can have them from nobody else.
#[test]
fn a_peer_that_comes_to_a_spilled_slot_gets_our_vote_and_its_batches_even_after_a_restart() {
    for restarts in [false, true] {
        let mut copying = Copying::beside(3);
        // Trimming the WAL must spare the spilled ranges.
        copying.agreement.trim_wal();
        copying.turn();
        if restarts {
            copying.restart();
        }
        copying.agreement.now += crate::limits::STATUS_LIFETIME * 2;
        assert!(copying.agreement.is_slot_spilled(100) && copying.agreement.is_batch_spilled(LANE, 99));
        for number in 2..=LAST {
            copying.agreement.hear(status(4, number - 1));
            copying.turn();
            let (agreement, opening) = (&copying.agreement, copying.opening(number));
            let synced = &agreement.recorder.get(copying.slot(number)).unwrap().synced;
            assert_eq!(synced.backed(), Some(&value(LANE, number)));
            assert_eq!(
                agreement.lanes.get(LANE).unwrap().get(number - 1).unwrap().message(),
                &opening.encoded
            );
            assert!(agreement.lanes.bytes() < 100 * opening.memory_bytes());
        }
    }
}

#[test]
fn no_vote_is_cast_in_a_slot_whose_register_is_spilled() {
    let mut copying = Copying::beside(3);
    let (slot, votes) = (copying.slot(100), copying.agreement.recorder.votes());
    let vote = Vote { slot, ..vote(4, hedger()) };
    copying.agreement.receive(4, &Message::Register(vote.clone()));
    copying.agreement.receive(4, &Message::Question(vote));
    copying.agreement.handle_restored(copying.after(99));
    copying.agreement.play(|moves| moves.hedge());
    assert!(copying.agreement.recorder.votes() == votes && !copying.agreement.tip.is_open);
}

#[test]
fn a_first_proposer_opens_no_slot_of_a_spilled_range() {
    let mut agreement = voter(3, &[0]);
    assert!(agreement.may_open());
    agreement.spilled_ranges.push(after(0).point(), after(5).point(), &agreement.lanes);
    assert!(!agreement.may_open());
}

/// Here it is only the store that has fallen behind. The slots that we apply stay in memory.
#[test]
fn a_voter_leaves_slots_unapplied_once_too_many_wait_for_its_store_to_copy() {
    let (mut agreement, command) = (founder(3), vec![0; BATCH_BYTES_MAX]);
    agreement.history = History::new(after(1));
    let slots = (2 * USUAL_HISTORY_BYTES / BATCH_BYTES_MAX) as u64;
    for number in 2..slots {
        agreement.keep(&Batch::new(header(LANE, number - 1), &[&command]), None);
        agreement.decide(SlotId { number, ..first_slot() }, value(LANE, number));
        if number % 512 == 0 {
            agreement.run_pipeline();
            agreement.sync();
        }
    }
    assert!((USUAL_HISTORY_BYTES..USUAL_HISTORY_BYTES / 5 * 8).contains(&agreement.history.bytes()));
}

#[test]
fn a_decision_whose_record_has_been_trimmed_is_written_again_when_it_is_spilled() {
    let slot = after(6).next_slot();
    let decided = encode(&crate::wal::Record::Decided { slot, value: value(LANE, 7) });
    let mut agreement = start(after(0), 0, vec![genesis_record(DiskId(0)), decided]);
    agreement.trim_wal();
    agreement.spilled_ranges.push(after(5).point(), after(9).point(), &agreement.lanes);
    agreement.stow_all_but(&[], true);
    let write = agreement.poll_write().unwrap();
    agreement.handle_synced(write.end);
    agreement.hear(status(1, 6));
    assert!(agreement.poll_read().unwrap().records[0].start >= write.keep_from);
}

impl Copying {
    /// It backs these slots, beside six peers that keep no history.
    fn vote_in(&mut self, slots: std::ops::RangeInclusive<u64>) {
        for number in slots {
            self.agreement.handle_message(NOW, LANE.member, &self.opening(number).encoded).unwrap();
            (1..=6).for_each(|member| self.hear_of(member, number));
            self.turn();
        }
    }

    /// The store arrives at this slot, and takes what follows as far as the next gap.
    fn reach_gap_from(&mut self, slot: u64) -> u64 {
        self.agreement.handle_restored(self.after(slot));
        for _ in 0..LAST {
            self.turn();
            self.agreement.deliver_all();
            self.agreement.handle_durable(self.agreement.applied().slot);
        }
        self.agreement.applied().slot
    }
}

#[test]
fn after_an_absence_during_a_catch_up_the_next_need_only_bridge_that_gap() {
    for restarts in [false, true] {
        let (mut copying, back) = (Copying::beside(6), LAST + 100);
        copying.vote_in(back..=back + 100);
        if restarts {
            copying.restart();
            (1..=6).for_each(|member| copying.hear_of(member, back + 100));
        }
        assert!(copying.reach_gap_from(10) <= LAST);
        let end = copying.agreement.end_of_gap().unwrap();
        assert!((back - 1..=back).contains(&end), "the gap is said to end at {end}");
        assert_eq!(copying.reach_gap_from(end), back + 100);
    }
}

#[test]
fn a_lagger_whose_next_slot_the_peers_drop_keeps_the_slots_after_its_gap() {
    let mut copying = Copying::beside_one_that(|this, slot| {
        // The peers keep their whole history at first.
        let history_from = if slot < 60 { 1 } else { slot + 1 };
        (1..=6).for_each(|member| this.hear_with_history(member, slot, history_from));
    });
    assert_eq!(copying.go_on_from(10), LAST - 1);
}

#[test]
fn no_catch_up_begins_between_the_read_of_a_spilled_range_and_the_next_tick() {
    let mut copying = Copying::beside(6);
    copying.agreement.handle_restored(copying.after(10));
    copying.agreement.now += std::time::Duration::from_secs(1);
    copying.turn();
    assert!(!copying.agreement.is_slot_spilled(11) && copying.agreement.is_getting_on());
}

#[test]
fn another_laggers_slots_are_not_asked_for_while_a_catch_up_delivers() {
    let mut copying = Copying::beside(3);
    let wants_first_batch = |copying: &mut Copying| {
        copying.hear_of(1, LAST - 1);
        copying.agreement.hear(Status { history_from: 1, ..status(6, 20) });
        let is_awaited =
            copying.agreement.awaited_items().contains(&crate::backstop::Awaited::Missing(LANE, 0));
        assert_eq!(copying.agreement.is_behind(), !is_awaited);
        is_awaited
    };
    assert!(wants_first_batch(&mut copying));
    copying.agreement.handle_catch_up_bytes(1 << 20);
    assert!(!wants_first_batch(&mut copying));
    copying.agreement.now += std::time::Duration::from_secs(5);
    assert!(wants_first_batch(&mut copying), "its sources have stopped");
}
