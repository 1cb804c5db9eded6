//! Rebooted disks: in which quorums they count, and how they are proven.

use super::handshake::exchange_over;
use super::*;
use crate::Proof;
use crate::identity::LATER_MEMBERS_WAIT;
use crate::standing::DiskState;
use crate::standing::DiskState::{Proven, Rebooted};
use crate::wal::{Base, Record};

/// A replica, and all the records that its WAL has synced.
pub struct Machine {
    pub agreement: Agreement,
    pub wal: Vec<Bytes>,
}

/// Member `me` of this many founders, on an empty store. Its WAL has these records after the first.
pub fn boot(me: u32, voters: u32, records: &[Bytes], disk: DiskState, start_grace: Duration) -> Machine {
    let all = [&[genesis_record(DiskId(me.into()))], records].concat();
    let mut seed = [me as u8; 32];
    seed[..3].copy_from_slice(&[records.len() as u8, disk as u8, start_grace.as_secs() as u8]);
    let start = starting(Checkpoint::genesis(members(0..voters)), 0, all);
    let agreement =
        Agreement::start(Start { me: MemberId(me), seed, disk, start_grace, ..start }, NOW).unwrap();
    Machine { agreement, wal: records.to_vec() }
}

pub fn work(machines: &mut [Machine], time: Duration) {
    work_over(machines, time, |_, _| true);
}

/// Runs them with the plainest strategy, and gives each the batches of its neighbours. Tunnels carry all other messages.
fn work_over(machines: &mut [Machine], time: Duration, is_linked: impl Fn(u32, u32) -> bool + Copy) {
    play(machines, time, is_linked, |_, _| true);
}

/// The same while there are no tunnels yet.
pub fn work_directly(machines: &mut [Machine], time: Duration, is_linked: impl Fn(u32, u32) -> bool + Copy) {
    play(machines, time, is_linked, is_linked);
}

fn play(
    machines: &mut [Machine],
    time: Duration,
    is_linked: impl Fn(u32, u32) -> bool + Copy,
    reaches: impl Fn(u32, u32) -> bool + Copy,
) {
    for _ in 0..time.as_millis() / 50 {
        let mut batches = Vec::new();
        for Machine { agreement, wal } in machines.iter_mut() {
            agreement.play(|moves| {
                moves.ask_for_vote();
                moves.extend_lane(None);
                if moves.oldest_uncovered().is_some() {
                    moves.propose(None);
                }
                moves.tip().undecided.clone().into_iter().for_each(|slot| moves.retry_slot(slot));
            });
            wal.extend(agreement.sync());
            let from = agreement.me();
            for to in agreement.peers().filter(|to| agreement.speaks_to(*to) && is_linked(from.0, to.0)) {
                let held = agreement.lanes.iter().flat_map(|(_, lane)| lane.from(0));
                batches.extend(held.map(|(_, batch)| (from, to, batch.message().clone())));
            }
        }
        for Machine { agreement, .. } in machines.iter_mut() {
            let me = agreement.me();
            for (from, _, batch) in batches.iter().filter(|(_, to, _)| *to == me) {
                agreement.handle_message(agreement.now, *from, batch).unwrap();
            }
        }
        let mut agreements: Vec<_> = machines.iter_mut().map(|machine| &mut machine.agreement).collect();
        let synced = exchange_over(&mut agreements, 1, reaches);
        machines.iter_mut().zip(synced).for_each(|(machine, records)| machine.wal.extend(records));
    }
}

impl Machine {
    pub fn append(&mut self, command: &'static str) {
        self.agreement.submit(0, command.into()).unwrap();
    }

    /// The commands that it has applied.
    pub fn log(&self) -> Vec<Bytes> {
        let slots = (1..).map_while(|number| self.agreement.history.get(number));
        slots
            .flat_map(|slot| crate::batch::commands(&slot.batches))
            .map(|(_, command)| command.into())
            .collect()
    }
}

fn are_proven(machines: &[Machine]) -> bool {
    machines.iter().all(|machine| machine.agreement.proof() == Proof::Given)
}

fn have_decided_nothing(machines: &[Machine]) -> bool {
    machines.iter().all(|machine| machine.agreement.applied().slot == 0)
}

#[test]
fn a_majority_of_proven_disks_commits_at_once_and_proves_a_rebooted_one() {
    for voters in [1, 3, 5, 7, 9, 13] {
        let mut machines: Vec<_> =
            (0..=voters / 2).map(|id| boot(id, voters, &[], Proven, Duration::MAX)).collect();
        machines[0].append("x");
        work(&mut machines, ms(1_000));
        assert_eq!(machines[0].log(), ["x"], "{voters} voters");
        machines.extend((voters > 1).then(|| boot(voters - 1, voters, &[], Rebooted, Duration::MAX)));
        work(&mut machines, ms(6_000));
        assert!(are_proven(&machines), "{voters} voters");
    }
}

#[test]
fn without_a_proven_majority_a_step_needs_every_voter() {
    for voters in [3, 5, 7, 9, 13] {
        let state = |id| if id < voters / 2 { Proven } else { Rebooted };
        let mut machines: Vec<_> =
            (0..voters).map(|id| boot(id, voters, &[], state(id), Duration::MAX)).collect();
        work(&mut machines[..voters as usize - 1], ms(3_000));
        assert!(have_decided_nothing(&machines), "{voters} voters");
        work(&mut machines, ms(3_000));
        assert!(are_proven(&machines), "{voters} voters");
    }
}

#[test]
fn all_voters_are_enough_as_a_chain_and_one_that_says_that_it_is_old_is_not_waited_for() {
    let mut machines: Vec<_> = (0..5).map(|id| boot(id, 5, &[], Rebooted, Duration::MAX)).collect();
    work_over(&mut machines, ms(60_000), |from, to| from.abs_diff(to) == 1);
    assert!(are_proven(&machines));

    let state = |id| if id == 4 { DiskState::Old } else { Rebooted };
    let mut machines: Vec<_> = (0..5).map(|id| boot(id, 5, &[], state(id), Duration::MAX)).collect();
    work(&mut machines, ms(10_000));
    assert!(are_proven(&machines) && machines[4].agreement.is_voter());
}

#[test]
fn a_voter_that_has_lost_the_only_store_with_a_slot_that_it_has_retired_is_not_waited_for() {
    let mut machines = [0, 1, 2].map(|id| boot(id, 3, &[], Rebooted, Duration::MAX));
    let retired = crate::cut::LogPoint { slot: 1, ..Default::default() };
    machines[2].agreement.retirement = crate::retirement::Retirement::new(retired, 0);
    work(&mut machines, ms(10_000));
    assert!(are_proven(&machines[..2]));
}

/// That voter may have been repaired since, and be the only witness of the votes that a restored machine has lost.
#[test]
fn a_late_hello_from_a_disk_that_was_in_doubt_does_not_end_the_wait_for_its_voter() {
    let mut earlier = boot(2, 3, &[], DiskState::Old, Duration::MAX).agreement;
    earlier.play(|_| {});
    let mut machines = [0, 1].map(|id| boot(id, 3, &[], Rebooted, Duration::MAX));
    for (to, hello) in earlier.take_hellos() {
        machines[to.0 as usize].agreement.handle_message(NOW, MemberId(2), &hello).unwrap();
    }
    work(&mut machines, ms(10_000));
    assert!(have_decided_nothing(&machines));
}

#[test]
fn a_rebooted_majority_goes_on_after_the_grace_and_says_so() {
    for voters in [3, 5, 7, 9, 13] {
        let mut machines: Vec<_> =
            (0..=voters / 2).map(|id| boot(id, voters, &[], Rebooted, ms(2_000))).collect();
        work(&mut machines, ms(2_000));
        assert!(have_decided_nothing(&machines), "{voters} voters");
        let mut proofs = Vec::new();
        for _ in 0..30 {
            proofs.push(machines[0].agreement.proof());
            work(&mut machines, ms(50));
        }
        proofs.dedup();
        assert_eq!(proofs, [Proof::Awaited, Proof::Waived, Proof::Given], "{voters} voters");
    }
}

#[test]
fn after_the_grace_it_holds_out_for_all_that_have_answered_but_not_for_ever() {
    let mut machines: Vec<_> = (0..6).map(|id| boot(id, 7, &[], Rebooted, ms(10_000))).collect();
    work(&mut machines, ms(1_000));
    // Two go on speaking, and hear nothing to vote on.
    work_directly(&mut machines, ms(11_000), |_, to| to < 4);
    assert!(have_decided_nothing(&machines));
    work_directly(&mut machines, ms(2_000), |_, to| to < 4);
    assert!(are_proven(&machines[..4]));
}

#[test]
fn voters_that_answer_and_then_die_do_not_lengthen_the_grace() {
    let mut machines: Vec<_> = (0..6).map(|id| boot(id, 7, &[], Rebooted, ms(10_000))).collect();
    work(&mut machines, ms(1_000));
    work(&mut machines[..4], ms(9_000));
    assert!(have_decided_nothing(&machines));
    work(&mut machines[..4], ms(1_000));
    assert!(are_proven(&machines[..4]));
}

#[test]
fn neither_a_restart_nor_the_trimming_of_the_wal_proves_a_disk_or_takes_its_proof() {
    let proofs_after_restarts = |machine: &mut Machine| {
        let whole = boot(0, 3, &machine.wal, Proven, GRACE).agreement.proof();
        machine.agreement.trim_wal();
        [whole, boot(0, 3, &machine.agreement.sync(), Proven, GRACE).agreement.proof()]
    };
    let mut machines = [0, 1, 2].map(|id| boot(id, 3, &[], Rebooted, Duration::MAX));
    work(&mut machines[..2], ms(1_000));
    assert_eq!(proofs_after_restarts(&mut machines[0]), [Proof::Awaited; 2]);
    work(&mut machines, ms(2_000));
    assert_eq!(proofs_after_restarts(&mut machines[0]), [Proof::Given; 2]);
}

/// A machine that was restored to before that change may have voted in the era after it.
#[test]
fn a_change_of_members_from_before_the_reboot_proves_nothing() {
    let mut rebooted = boot(0, 3, &[], Rebooted, GRACE).agreement;
    let change = crate::members::Change::new(0, members(0..3).list);
    let earlier = incarnation(0, 0);
    rebooted.keep(&Batch::new(Header { change: Some(change.into()), ..header(earlier, 0) }, &[]), None);
    rebooted.decide(first_slot(), value(earlier, 1));
    rebooted.run_pipeline();
    assert_eq!((rebooted.members().version, rebooted.proof()), (1, Proof::Awaited));
}

/// Of seven, members 0 to 3 acknowledge an append. The last `restored` of those are put back to before it, and work for 20 s
/// with the three that missed it. Then the rest return. Returns whether all have the append.
fn survives_restored_machines(restored: usize, grace: Duration) -> bool {
    let mut machines: Vec<_> = (0..7).map(|id| boot(id, 7, &[], Proven, grace)).collect();
    machines[0].append("acknowledged");
    work(&mut machines[..4], ms(1_000));
    assert_eq!(machines[0].log(), ["acknowledged"]);
    (4 - restored..4).for_each(|id| machines[id] = boot(id as u32, 7, &[], Rebooted, grace));
    machines[6].append("later");
    work(&mut machines[4 - restored..], ms(20_000));
    work(&mut machines, ms(10_000));
    machines.iter().all(|machine| machine.log() == ["acknowledged", "later"])
}

#[test]
fn the_endless_wait_is_safe_against_any_minority_of_restored_machines() {
    assert!((1..=3).all(|restored| survives_restored_machines(restored, Duration::MAX)));
}

#[test]
fn a_witness_that_answers_within_the_grace_puts_a_restored_machine_in_doubt() {
    for is_old in [false, true] {
        let state = |id| if id == 0 { Rebooted } else { Proven };
        let mut machines = [0, 1, 2, 3].map(|id| boot(id, 5, &[], state(id), ms(5_000)));
        let lost_votes = (DiskId(0), VoteCount::new(incarnation(0, 0), 0..9));
        machines[3].agreement.hear_vote_counts(is_old.then_some(lost_votes));
        work(&mut machines[..3], ms(4_500));
        work_over(&mut machines, ms(100), |from, to| from + to == 3 && from * to == 0);
        work(&mut machines[..3], ms(10_000));
        assert_eq!([machines[0].agreement.doubt().is_some(), have_decided_nothing(&machines)], [is_old; 2]);
    }
}

/// Member 0 votes and restarts. Member 3 alone remembers that another process has made the first of those votes.
fn restart_and_meet_a_second_life(first_start: DiskState, restart: DiskState) -> [Machine; 2] {
    let state = |id| if id == 0 { first_start } else { Rebooted };
    let mut machines = [0, 1, 2].map(|id| boot(id, 5, &[], state(id), Duration::MAX));
    machines[0].append("x");
    work(&mut machines, ms(5_000));
    assert!(have_decided_nothing(&machines) && machines[0].agreement.recorder.votes() > 0);
    let [first, ..] = machines;
    let mut pair = [boot(0, 5, &first.wal, restart, Duration::MAX), boot(3, 5, &[], Rebooted, Duration::MAX)];
    pair[1].agreement.hear_vote_counts([(DiskId(0), VoteCount::new(incarnation(0, 0), 0..1))]);
    work(&mut pair, ms(1_000));
    pair
}

#[test]
fn a_restored_machine_that_has_voted_past_its_lost_votes_and_restarted_is_old_and_no_fork() {
    for restart in [Proven, Rebooted] {
        let pair = restart_and_meet_a_second_life(Rebooted, restart);
        assert!(pair.iter().all(|machine| machine.agreement.diverged().next().is_none()), "{restart:?}");
        assert!(pair[0].agreement.doubt().is_some(), "{restart:?}");
    }
}

#[test]
#[should_panic(expected = "known issue: the witness is taken for a clone")]
fn a_restored_machine_that_the_others_have_proven_is_no_fork_to_a_starting_witness() {
    let mut machines =
        [0, 1, 2].map(|id| boot(id, 5, &[], if id == 0 { Rebooted } else { Proven }, ms(1_000)));
    machines[0].append("x");
    work(&mut machines, ms(10_000));
    assert!(are_proven(&machines));
    let [first, ..] = machines;
    let mut pair = [boot(0, 5, &first.wal, Proven, ms(1_000)), boot(3, 5, &[], Rebooted, Duration::MAX)];
    pair[1].agreement.hear_vote_counts([(DiskId(0), VoteCount::new(incarnation(0, 0), 0..1))]);
    work(&mut pair, ms(1_000));
    let has_no_alert = pair.iter().all(|machine| machine.agreement.diverged().next().is_none());
    assert!(has_no_alert, "known issue: the witness is taken for a clone");
}

/// The other life is then a clone's.
#[test]
fn a_rebooted_disk_stands_by_the_votes_that_it_made_while_it_was_proven() {
    let [original, _] = restart_and_meet_a_second_life(Proven, Rebooted);
    assert!(original.agreement.doubt().is_none() && original.agreement.diverged().eq([MemberId(3)]));
}

/// The limit of the fault model. The three that missed the append hold the same bytes, and hear the same messages, as if member 3
/// had lost power before it voted and the others were dead. They must then commit.
#[test]
fn a_restored_machine_can_lose_an_append_if_every_witness_stays_away_for_the_whole_grace() {
    assert_eq!([ms(10_000), ms(30_000)].map(|grace| survives_restored_machines(1, grace)), [false, true]);
}

fn wait_for_later_members(voters: u32, grace: Duration) -> bool {
    let reboot = |id: u32| {
        let base = Base { disk: DiskId(id.into()), generation: 1, votes: 1, retired: LogPoint::default() };
        boot(id, voters, &[encode(&Record::Base(base))], Rebooted, grace)
    };
    let mut machines = Vec::from_iter((0..voters).map(reboot));
    work(&mut machines, LATER_MEMBERS_WAIT);
    let has_waited = have_decided_nothing(&machines);
    work(&mut machines, ms(1_500));
    assert!(are_proven(&machines));
    has_waited
}

/// Even five founders that are restored together are a minority of eleven.
#[test]
fn any_number_of_voters_that_have_all_rebooted_give_later_members_time_to_dial_them() {
    assert!([1, 2, 3, 4, 5, 7, 13].into_iter().all(|voters| wait_for_later_members(voters, ms(7_000))));
    assert!(wait_for_later_members(5, Duration::MAX));
}
