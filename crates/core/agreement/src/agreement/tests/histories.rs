//! A majority of five is moved, and an operator vouches for it.

use super::reboots::{Machine, boot, work, work_directly};
use super::*;
use crate::standing::DiskState::{Moved, Proven};
use crate::wal::vouch_record;

fn founders() -> Vec<Machine> {
    let mut machines: Vec<_> = (0..5).map(|id| boot(id, 5, &[], Proven, GRACE)).collect();
    machines[0].append("shared");
    work(&mut machines, ms(1_000));
    machines
}

fn restarted(machine: &Machine) -> Machine {
    boot(machine.agreement.me().0, 5, &machine.wal, Proven, GRACE)
}

fn moved(machine: &Machine) -> Machine {
    boot(machine.agreement.me().0, 5, &machine.wal, Moved, GRACE)
}

fn vouched(machine: &Machine) -> Machine {
    boot(machine.agreement.me().0, 5, &[&machine.wal[..], &[vouch_record(77, false)]].concat(), Proven, GRACE)
}

/// Copies of the first three founders, which have appended something of their own.
fn staging(founders: &[Machine]) -> Vec<Machine> {
    let mut staging: Vec<_> = founders[..3].iter().map(vouched).collect();
    work(&mut staging, ms(2_000));
    staging[0].append("staging");
    work(&mut staging, ms(1_000));
    assert!(staging.iter().all(|machine| machine.log() == ["shared", "staging"]));
    staging
}

fn is_anyone_voting(machines: &mut [Machine]) -> bool {
    work(machines, ms(20_000));
    machines.iter().any(|machine| machine.agreement.may_vote())
}

#[test]
fn a_majority_that_is_vouched_for_begins_one_history_before_it_takes_an_append() {
    let founders = founders();
    let mut machines: Vec<_> =
        founders[..2].iter().map(vouched).chain(founders[2..].iter().map(moved)).collect();
    assert!(!is_anyone_voting(&mut machines));
    assert!(machines[0].agreement.submit(0, "early".into()).is_err());
    // A second word for one move counts no more than the first.
    [0, 2].into_iter().for_each(|index| machines[index] = vouched(&machines[index]));
    work(&mut machines, ms(20_000));
    for Machine { agreement, .. } in &mut machines {
        let moves: Vec<_> =
            std::iter::from_fn(|| agreement.poll_applied()).filter_map(|slot| slot.moved).collect();
        assert!(matches!(moves[..], [crate::Move { at_micros: 77, .. }]) && agreement.is_voter());
    }
}

/// Had it given up its ID, the three that were vouched for would be no majority.
#[test]
fn late_statuses_of_stopped_processes_do_not_make_a_vouched_disk_give_up() {
    let mut machines = founders();
    let stopped = Vec::from_iter(machines.drain(1..3));
    machines[0] = vouched(&machines[0]);
    for number in 1_000..1_030 {
        let late = Status { incarnation: stopped[0].agreement.incarnation(), number, ..status(1, 1) };
        machines[1..].iter_mut().for_each(|stayed| stayed.agreement.hear(late.clone()));
        work(&mut machines, ms(1_000));
        assert!(machines[0].agreement.is_moving() && !machines[0].agreement.is_unprovable());
    }
}

/// Member 4 runs on while the first three are moved, and their old processes' statuses are slow to reach it.
#[test]
fn a_replica_that_a_move_left_running_raises_no_alert_of_a_fork() {
    let mut founders = founders();
    let mut machines = staging(&founders);
    machines.push(founders.remove(4));
    for number in 1_000..1_005 {
        for (id, stopped) in (0..).zip(&founders[..3]).skip(1) {
            machines[3].agreement.hear(Status {
                incarnation: stopped.agreement.incarnation(),
                number,
                ..status(id, 1)
            });
        }
        work_directly(&mut machines, ms(1_000), |from, to| from.max(to) < 4 || from.min(to) == 0);
        assert!(machines.iter().all(|machine| machine.agreement.diverged().next().is_none()));
    }
    work(&mut machines, ms(2_000));
    assert!(machines[3].agreement.is_unprovable());
}

/// The word was for one move. The disks that it has moved do not start with one that was away, however often they restart.
#[test]
fn an_operators_word_lets_a_disk_start_with_any_peers_only_once() {
    let founders = founders();
    let mut machines = staging(&founders);
    machines[2] = restarted(&founders[3]);
    for _ in 0..3 {
        (0..2).for_each(|index| machines[index] = restarted(&machines[index]));
        assert!(!is_anyone_voting(&mut machines) && machines[2].log() == ["shared"]);
    }
    // Nor does a second word for them alone.
    (0..2).for_each(|index| machines[index] = vouched(&machines[index]));
    assert!(!is_anyone_voting(&mut machines) && machines[2].log() == ["shared"]);
}

#[test]
fn a_majority_that_is_vouched_for_meets_however_many_moves_each_has_missed() {
    let founders = founders();
    let mut moved = staging(&founders);
    for moves in 2..=3 {
        moved = Vec::from_iter(moved.iter().map(vouched));
        let mut machines = [&moved[0], &moved[1], &founders[4]].map(vouched);
        assert!(is_anyone_voting(&mut machines));
        machines[2].append("later");
        work(&mut machines, ms(2_000));
        for machine in &machines {
            assert_eq!(machine.log(), ["shared", "staging", "later"]);
            assert!(machine.agreement.is_voter() && machine.agreement.applied().timeline.moves() == moves);
        }
        work(&mut moved, ms(2_000));
    }
}

/// Moves these machines beside a majority that works, and stops the clock when they have given up their IDs.
fn move_in_vain(machines: &mut [Machine], moved: std::ops::Range<usize>) {
    moved.clone().for_each(|index| machines[index] = vouched(&machines[index]));
    for _ in 0..200 {
        if machines[moved.clone()].iter().any(|machine| machine.agreement.is_moving()) {
            work(machines, ms(50));
        }
    }
    assert!(machines[moved].iter().all(|it| !it.agreement.is_moving() && !it.agreement.is_voter()));
}

/// Starts those again that have joined a move, and gives their number.
fn restart_joiners(machines: &mut [Machine]) -> usize {
    work(machines, ms(5_000));
    let joiners = machines.iter_mut().filter(|machine| machine.agreement.has_joined_move());
    joiners.map(|machine| *machine = restarted(machine)).count()
}

#[test]
fn those_that_stayed_join_a_majority_that_was_vouched_for_one_after_another() {
    let mut machines = founders();
    move_in_vain(&mut machines, 0..2);
    machines[2] = vouched(&machines[2]);
    assert_eq!(restart_joiners(&mut machines), 2);
    work(&mut machines, ms(10_000));
    machines[3].append("later");
    work(&mut machines, ms(2_000));
    for machine in &mut machines[2..] {
        assert_eq!(machine.log(), ["shared", "later"]);
        let slots = std::iter::from_fn(|| machine.agreement.poll_applied());
        let moves = Vec::from_iter(slots.filter_map(|slot| slot.moved));
        assert!(matches!(moves[..], [crate::Move { at_micros: 77, .. }]));
    }
}

#[test]
fn nobody_joins_a_move_on_the_word_of_a_copy_whose_source_has_run_on() {
    let mut machines = founders();
    let copy = vouched(&machines[2]);
    machines[3].append("after the copy");
    work(&mut machines, ms(1_000));
    move_in_vain(&mut machines, 0..2);
    machines[2] = copy;
    assert_eq!(restart_joiners(&mut machines), 0);
}

#[test]
fn nor_on_the_word_of_a_copy_whose_source_has_come_back() {
    let mut machines = founders();
    let source = restarted(&machines[0]);
    move_in_vain(&mut machines, 0..2);
    let copy = std::mem::replace(&mut machines[0], source);
    // Without member 2 there is no majority that could give member 1 its vote back.
    machines.swap(2, 4);
    work(&mut machines[..4], ms(1_000));
    machines.swap(2, 4);
    machines[0] = restarted(&copy);
    machines[2] = vouched(&machines[2]);
    assert_eq!(restart_joiners(&mut machines), 0);
}

#[test]
fn nor_if_the_sources_of_the_copies_could_form_a_majority_without_it() {
    let mut machines = founders();
    move_in_vain(&mut machines, 0..1);
    (1..3).for_each(|index| machines[index] = vouched(&machines[index]));
    assert_eq!(restart_joiners(&mut machines), 0);
    assert!(machines[3..].iter().all(|machine| machine.agreement.has_missed_a_move()));
}

#[test]
fn nor_on_the_word_of_replicas_that_may_have_got_their_votes_back_since() {
    let mut machines = founders();
    move_in_vain(&mut machines, 0..2);
    machines[2] = vouched(&machines[2]);
    assert_eq!(restart_joiners(&mut machines[2..]), 0);
}

/// Members 0 and 1 are moved, and 4 is down.
fn minority_moved_one_after_another() -> Vec<Machine> {
    let mut machines = founders();
    machines.pop();
    move_in_vain(&mut machines, 0..1);
    machines[1] = vouched(&machines[1]);
    assert_eq!(restart_joiners(&mut machines), 0);
    machines
}

#[test]
fn those_that_a_moved_minority_needs_know_of_the_move_and_commit_once_they_are_vouched_for() {
    let mut machines = minority_moved_one_after_another();
    for machine in &mut machines[2..] {
        assert!(machine.agreement.has_missed_a_move());
        *machine = vouched(machine);
    }
    work(&mut machines, ms(10_000));
    machines[2].append("later");
    work(&mut machines, ms(2_000));
    assert_eq!(machines[2].log(), ["shared", "later"]);
}

/// Had 0 and 1 been copied for staging, and their originals been committing with 4, these would hold the same bytes and hear the same.
#[test]
#[should_panic(expected = "known issue: overlapping moves wait for an operator")]
fn a_second_move_may_begin_before_the_first_replica_has_its_vote_back() {
    let mut machines = minority_moved_one_after_another();
    work(&mut machines, ms(20_000));
    machines[2].append("later");
    work(&mut machines, ms(20_000));
    assert_ne!(machines[2].log().len(), 1, "known issue: overlapping moves wait for an operator");
    assert_eq!(machines[2].log().len(), 2);
}

/// Of seven, a chain: staging's volume, two folders that never ran, and a replica that was away. The volume starts last, and
/// its neighbour's next hellos are slow.
#[test]
fn nor_does_a_hello_that_a_second_such_folder_sent_before_it_heard_of_staging() {
    let start = |me, records: &[Bytes]| boot(me, 7, records, Proven, GRACE);
    let vouched = |me| start(me, &[vouch_record(77, false)]);
    let mut staging = [0, 4, 5, 6].map(vouched);
    work(&mut staging, ms(2_000));
    assert!(!staging[0].agreement.is_moving());
    let mut machines = [start(0, &staging[0].wal), vouched(1), vouched(2), start(3, &[])];
    let is_chained = |from: u32, to| from.abs_diff(to) == 1;
    work_directly(&mut machines, ms(3_000), |from, to| is_chained(from, to) && from.min(to) > 0);
    work_directly(&mut machines, ms(1_000), |from, to| is_chained(from, to) && (from, to) != (1, 2));
    work_directly(&mut machines, ms(5_000), is_chained);
    assert!(!machines.iter().any(|machine| machine.agreement.is_verified()));
    machines[3] = vouched(3);
    work_directly(&mut machines, ms(10_000), is_chained);
    assert!(machines.iter().all(|machine| machine.agreement.is_verified()));
}

#[test]
fn a_minority_that_is_vouched_for_only_rejoins() {
    let mut machines = founders();
    machines[0] = vouched(&machines[0]);
    work(&mut machines, ms(10_000));
    assert!(machines[0].agreement.is_voter() && machines[0].agreement.disk() != DiskId(0));
    assert!(machines.iter().all(|machine| machine.agreement.moves_vouched() == 0));
}

/// Member 4 has been away since the copy. The volumes come with their machines, or are put into the original's.
#[test]
fn volumes_from_staging_make_no_majority_with_a_replica_that_was_away() {
    for attach in [restarted, moved] {
        let founders = founders();
        let staging = staging(&founders);
        let mut machines = [attach(&staging[0]), attach(&staging[1]), restarted(&founders[4])];
        assert!(!is_anyone_voting(&mut machines) && machines[2].log() == ["shared"]);
    }
}

#[test]
fn a_vouched_folder_that_never_ran_does_not_join_staging_to_a_replica_that_was_away() {
    let founders = founders();
    let mut machines = [restarted(&staging(&founders)[0]), vouched(&founders[3]), restarted(&founders[4])];
    assert!(!is_anyone_voting(&mut machines) && machines[2].agreement.has_missed_a_move());
    machines[2] = vouched(&machines[2]);
    assert!(is_anyone_voting(&mut machines) && machines[2].log() == ["shared", "staging"]);
    assert!(machines.iter().all(|it| it.agreement.moves_vouched() == 1 && !it.agreement.is_moving()));
}

/// If the copy was a staging cluster and the original went on, these three hold the same bytes and hear the same messages.
/// There they must not commit.
#[test]
#[should_panic(expected = "known issue: a connected majority waits for an operator")]
fn a_replica_that_was_away_during_a_move_completes_a_majority() {
    let founders = founders();
    let moved = staging(&founders);
    let mut machines = [&moved[0], &moved[1], &founders[4]].map(restarted);
    assert!(is_anyone_voting(&mut machines), "known issue: a connected majority waits for an operator");
}

#[test]
fn a_replica_that_missed_a_move_joins_a_majority_that_works_without_it_under_a_new_id() {
    let mut founders = founders();
    let mut machines = staging(&founders);
    machines.push(restarted(&founders[3]));
    work(&mut machines, ms(20_000));
    assert!(machines[3].agreement.is_voter() && machines[3].agreement.disk() != DiskId(3));
    // This process has been working in the old history, so it must start again.
    machines.push(founders.remove(4));
    work(&mut machines, ms(5_000));
    assert!(machines[4].agreement.is_unprovable() && machines[4].log() == ["shared"]);
}

#[test]
fn a_majority_that_was_never_moved_stops_a_machine_from_staging_and_keeps_its_votes() {
    let mut machines = founders();
    machines[0] = restarted(&staging(&machines)[0]);
    work(&mut machines, ms(5_000));
    assert!(machines[0].agreement.fork().is_some_and(|fork| fork.moves == [1, 0]));
    assert!(machines[1..].iter().all(|it| it.agreement.is_voter() && it.log() == ["shared"]));
}

#[test]
fn two_copies_that_were_both_vouched_for_do_not_mix() {
    let founders = founders();
    let mut other: Vec<_> = founders[2..].iter().map(vouched).collect();
    other[0] = vouched(&other[0]);
    work(&mut other, ms(2_000));
    let staging = staging(&founders);
    assert!(!is_anyone_voting(&mut [&staging[0], &staging[1], &other[2]].map(restarted)));
}

/// A disk that asked for its move before it had met a majority would keep that request across the second `vouch`.
#[test]
fn a_move_waits_until_a_majority_agrees_on_whether_it_is_a_loss() {
    let vouch = |machine: &Machine, is_lossy| {
        let wal = [&machine.wal[..], &[vouch_record(77, is_lossy)]].concat();
        boot(machine.agreement.me().0, 5, &wal, Proven, GRACE)
    };
    let mut machines =
        Vec::from_iter(founders().iter().zip([false, false, true]).map(|(it, is_lossy)| vouch(it, is_lossy)));
    machines
        .iter_mut()
        .for_each(|machine| machine.agreement.wal.cluster_version = quorumline_version::ClusterVersion::V4);
    assert!(!is_anyone_voting(&mut machines));
    for Machine { agreement, .. } in &machines {
        assert_eq!(agreement.oldest_uncovered(), None, "it has asked for its move");
    }

    let mut machines = Vec::from_iter(machines.iter().map(|machine| vouch(machine, true)));
    work(&mut machines, ms(2_000));
    for Machine { agreement, .. } in &mut machines {
        let moves =
            Vec::from_iter(std::iter::from_fn(|| agreement.poll_applied()).filter_map(|slot| slot.moved));
        assert!(matches!(moves[..], [moved] if moved.is_lossy() && moved.at_micros() == 77), "{moves:?}");
    }
}
