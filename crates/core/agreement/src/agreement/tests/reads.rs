//! Linearizable reads: which answers count, and when probes leave.

use super::*;
use crate::limits::{PROBE_DELAY_MAX, PROBES_MAX};
use crate::probes::{Frontier, Probe, Probing};

fn frontier(disk: u64, slot: u64) -> Frontier {
    Frontier { disk: DiskId(disk), slot, proven_from: 0 }
}

impl Agreement {
    fn probe(&self, number: u64) -> Probe {
        Probe { nonce: self.incarnation().nonce, number }
    }

    fn hear_answer(&mut self, from: u32, probe: Probe, frontier: Frontier) {
        self.receive(
            from,
            &Message::Probing(Probing { answer: Some((probe, frontier)), ..Probing::default() }),
        );
    }

    /// What leaves now without a status, and for whom.
    fn probings(&mut self) -> Vec<(u32, Probing)> {
        let decode = |(to, bytes): (MemberId, Bytes)| match Message::decode(&bytes) {
            Ok(Message::Probing(probing)) => (to.0, probing),
            other => panic!("{other:?}"),
        };
        self.take_probes().into_iter().map(decode).collect()
    }

    /// Begins a read, and sends its probe.
    fn ask(&mut self) -> Probe {
        let number = self.begin_read();
        self.take_messages();
        self.probe(number)
    }

    /// The slot that it would name in an answer.
    fn answer(&mut self) -> Option<u64> {
        let probe = Some(Probe { nonce: 7, number: 1 });
        self.receive(1, &Message::Probing(Probing { probe, answer: None, is_urgent: true }));
        Some(self.probings().pop()?.1.answer?.1.slot)
    }

    fn confirmed(&mut self) -> Option<(u64, u64)> {
        self.poll_confirmed_reads().map(|reads| (reads.number, reads.slot))
    }
}

#[test]
fn a_read_needs_a_majority_and_waits_for_the_slots_of_the_first_answers() {
    let mut agreement = voter(5, &[]);
    let probe = agreement.ask();
    agreement.hear_answer(1, probe, frontier(1, 0));
    agreement.hear_answer(1, probe, frontier(1, 0));
    assert_eq!(agreement.confirmed(), None);
    agreement.hear_answer(2, probe, frontier(2, 2));
    agreement.hear_answer(2, probe, frontier(2, 9));
    agreement.apply_through(1);
    assert_eq!(agreement.confirmed(), None);
    agreement.apply_through(2);
    assert_eq!(agreement.confirmed(), Some((probe.number, 2)));
}

#[test]
fn no_answer_counts_that_is_older_than_the_read_or_from_a_disk_that_may_have_forgotten() {
    let mut agreement = voter(3, &[]);
    let earlier = agreement.ask();
    agreement.hear_answer(1, earlier, frontier(1, 0));
    assert!(agreement.confirmed().is_some());
    type Spoil = fn(Probe, Frontier) -> (Probe, Frontier);
    let spoilers: [Spoil; 4] = [
        |probe, it| (Probe { number: probe.number - 1, ..probe }, it),
        |probe, it| (Probe { nonce: probe.nonce ^ 1, ..probe }, it),
        |probe, it| (probe, Frontier { disk: DiskId(9), ..it }),
        |probe, it| (probe, Frontier { proven_from: 2, ..it }),
    ];
    for spoil in spoilers {
        let probe = agreement.ask();
        let (spoilt_probe, spoilt) = spoil(probe, frontier(1, 0));
        agreement.hear_answer(1, spoilt_probe, spoilt);
        assert_eq!(agreement.confirmed(), None);
        agreement.hear_answer(2, probe, frontier(2, 0));
        assert_eq!(agreement.confirmed(), Some((probe.number, 0)));
    }
}

#[test]
fn after_a_change_of_members_a_read_needs_a_majority_of_the_new_voters() {
    let mut agreement = voter(3, &[]);
    let probe = agreement.ask();
    agreement.hear_answer(1, probe, frontier(1, 1));
    agreement.handle_restored(Checkpoint { slot: 1, ..Checkpoint::genesis(members(0..5)) });
    assert_eq!(agreement.confirmed(), None);
    agreement.hear_answer(4, probe, frontier(4, 1));
    assert_eq!(agreement.confirmed(), Some((probe.number, 1)));
}

#[test]
fn a_removed_member_confirms_no_read() {
    let mut agreement = voter(3, &[]);
    let probe = agreement.ask();
    (1..3).for_each(|id| agreement.hear_answer(id, probe, frontier(id.into(), 1)));
    agreement.handle_restored(Checkpoint { slot: 1, ..Checkpoint::genesis(members(1..3)) });
    assert_eq!(agreement.confirmed(), None);
}

#[test]
fn an_answer_names_every_synced_vote_even_after_a_restart_and_only_a_sound_disk_gives_one() {
    let mut agreement = voter(3, &[]);
    agreement.hedge_in(SlotId { number: 5, era: Default::default() });
    assert_eq!(agreement.answer(), Some(0));
    let records = [vec![genesis_record(DiskId(0))], agreement.sync()].concat();
    assert_eq!(agreement.answer(), Some(5));

    let mut restarted = start(after(0), 0, records);
    assert_eq!(restarted.answer(), None, "its peers have yet to compare its count of votes");
    restarted.sync();
    restarted.confirm_disk();
    assert_eq!(restarted.answer(), Some(5));
    restarted.set_retired(8);
    assert_eq!(restarted.answer(), Some(8));
    let sound = restarted.identity.standing;
    for standing in
        [sound.after_start(DiskState::Rebooted), sound.after_start(DiskState::Old), sound.after_vouch(1)]
    {
        restarted.identity.standing = standing;
        assert_eq!(restarted.answer(), None);
    }
}

#[test]
fn a_later_batch_of_ours_confirms_a_read_without_any_answer_and_an_earlier_one_does_not() {
    let mut agreement = voter(3, &[]);
    let extend = |agreement: &mut Agreement| {
        agreement.submit(0, Bytes::new()).unwrap();
        agreement.play(|moves| moves.extend_lane(None));
    };
    extend(&mut agreement);
    let probe = agreement.ask();
    extend(&mut agreement);
    for (count, expected) in [(1, None), (2, Some((probe.number, 2)))] {
        agreement.decide(agreement.applied().next_slot(), value(agreement.incarnation(), count));
        agreement.run_pipeline();
        assert_eq!(agreement.confirmed(), expected);
    }
}

#[test]
fn one_probe_leaves_at_once_and_the_next_waits_for_its_answer_or_a_status_or_a_short_while() {
    let mut agreement = voter(3, &[]);
    let sent = |agreement: &mut Agreement| {
        Vec::from_iter(
            agreement.probings().into_iter().map(|(_, it)| (it.probe.unwrap().number, it.is_urgent)),
        )
    };
    agreement.begin_read();
    assert_eq!(sent(&mut agreement), [(1, true); 2]);
    assert_eq!([agreement.begin_read(), agreement.begin_read()], [2, 3]);
    assert_eq!(sent(&mut agreement), []);
    agreement.hear_answer(1, agreement.probe(1), frontier(1, 0));
    assert_eq!(sent(&mut agreement), [(3, true); 2]);
    agreement.ask();
    agreement.handle_time(PROBE_DELAY_MAX);
    assert_eq!(sent(&mut agreement), [], "a status has taken it");
    agreement.begin_read();
    agreement.handle_time(2 * PROBE_DELAY_MAX);
    assert_eq!(sent(&mut agreement), [(5, false); 2]);
}

#[test]
fn a_replica_that_is_cut_off_keeps_few_probes_and_confirms_all_reads_on_its_return() {
    let mut agreement = voter(3, &[]);
    let last = (0..2 * PROBES_MAX).map(|_| agreement.ask()).last().unwrap();
    agreement.hear_answer(1, last, frontier(1, 0));
    let confirmed = Vec::from_iter(std::iter::from_fn(|| agreement.confirmed()));
    assert_eq!((confirmed.len(), confirmed.last()), (PROBES_MAX, Some(&(last.number, 0))));
}
