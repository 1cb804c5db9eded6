//! Founders that have gone on without a proven majority, and the strangers that reach them.

use quorumline_version::ClusterVersion;

use super::reboots::{Machine, boot, work};
use super::*;
use crate::forks::Witnesses;
use crate::keyring::{Keyring, SimulatedKeyring};
use crate::limits::TIMELINE_CHANGES_MAX;
use crate::members::{Change, Move};
use crate::membership_check::MembershipCheck;
use crate::membership_view::MembershipView;
use crate::signed_views;
use crate::standing::DiskState::{Proven, Rebooted};

const STRANGER: u32 = 3;

fn founder(id: u32, wal: &[Bytes], disk: DiskState) -> Machine {
    let mut machine = boot(id, 3, wal, disk, GRACE);
    machine.agreement.handle_cluster_version(ClusterVersion::V4);
    machine
}

/// Three founders that have started on such disks, and worked until all are proven.
fn founders(disks: [DiskState; 3]) -> [Machine; 3] {
    let mut machines = [0, 1, 2].map(|id| founder(id, &[], disks[id as usize]));
    work(&mut machines, ms(3_000));
    assert!(machines.iter().all(|it| it.agreement.proof() == crate::Proof::Given));
    machines
}

fn genesis() -> Checkpoint {
    Checkpoint::genesis(members(0..3))
}

fn apply_change(log: &mut Checkpoint, change: Change) {
    log.advance(&value(incarnation(1, 100 + log.slot), 1), [change].iter());
}

/// That log, after these founders have signed the admission of the stranger.
fn grown(mut log: Checkpoint, signers: &[u32]) -> Checkpoint {
    let change = Change::new(log.members().version, members(0..=STRANGER).list);
    let next = log.members().after(&change, log.last_id).unwrap();
    let text = signed_views::text(&MembershipView::new(&next, log.last_id));
    let sign = |id: &u32| (MemberId(*id), SimulatedKeyring(MemberId(*id)).sign(&text).unwrap().into());
    apply_change(&mut log, Change { signatures: signers.iter().map(sign).collect(), ..change });
    log
}

/// That log, after more reboots than its timeline remembers.
fn aged(mut log: Checkpoint) -> Checkpoint {
    for _ in 0..=TIMELINE_CHANGES_MAX {
        let change = Change::new(log.members().version, log.members().list.clone());
        apply_change(&mut log, change);
    }
    log
}

/// Member `id`, which has this log, sends the founder something, and answers whatever it is asked.
fn reach(founder: &mut Agreement, id: u32, log: Checkpoint) {
    let (me, keyring) = (founder.me(), Arc::new(SimulatedKeyring(founder.me())));
    let unchecked =
        std::mem::replace(&mut founder.membership_check, MembershipCheck::new(me, [0; 32], Some(keyring)));
    let mut stranger = super::handshake::replica(id, log);
    stranger.handle_cluster_version(ClusterVersion::V4);
    founder.receive(id, &Message::WantDecided { from: 1 });
    for (_, question) in founder.take_inquiries() {
        stranger.handle_message(NOW, me, &question).unwrap();
    }
    for (_, answer) in stranger.take_inquiries() {
        founder.handle_message(founder.now, MemberId(id), &answer).unwrap();
    }
    founder.membership_check = unchecked;
}

fn is_stopped_by(founder: &mut Machine, log: Checkpoint) -> bool {
    reach(&mut founder.agreement, STRANGER, log);
    founder.agreement.fork().is_some_and(|fork| fork.witnesses == Witnesses::LaterMember(MemberId(STRANGER)))
}

#[test]
fn each_restored_founder_stops_on_the_word_of_one_later_member() {
    for disks in [[Rebooted; 3], [Proven, Rebooted, Rebooted]] {
        assert!(
            founders(disks).iter_mut().all(|it| is_stopped_by(it, grown(genesis(), &[0, 1]))),
            "{disks:?}"
        );
    }
}

#[test]
fn a_cluster_that_has_kept_a_proven_majority_is_not_stopped_by_a_clone() {
    let mut machines = founders([Proven, Proven, Rebooted]);
    assert!(!machines.iter_mut().any(|it| is_stopped_by(it, grown(genesis(), &[0, 1]))));
}

/// This is also what a founder hears that has merely missed the admission.
#[test]
fn a_log_that_has_the_unproven_start_stops_nobody() {
    let mut machines = founders([Rebooted; 3]);
    let log = grown(machines[0].agreement.applied().clone(), &[0, 1]);
    assert!(!machines.iter_mut().any(|it| is_stopped_by(it, log.clone())));
}

#[test]
fn a_founder_does_not_count_as_a_signer_and_a_list_speaks_only_for_those_that_it_names() {
    let [mut first, mut second, _] = founders([Rebooted; 3]);
    assert!(!is_stopped_by(&mut first, grown(genesis(), &[1])));
    reach(&mut second.agreement, STRANGER + 1, grown(genesis(), &[0, 1]));
    assert_eq!(second.agreement.fork(), None);
}

#[test]
fn the_unproven_start_outlasts_a_restart_and_the_trimming_of_the_wal() {
    let [mut machine, ..] = founders([Rebooted; 3]);
    let start = machine.agreement.later_members.unproven_start;
    machine.agreement.trim_wal();
    for wal in [machine.agreement.sync(), machine.wal] {
        assert!(start.is_some() && founder(0, &wal, Proven).agreement.later_members.unproven_start == start);
    }
}

#[test]
fn a_log_too_far_ahead_to_compare_stops_a_founder_only_once_its_majority_has_confirmed_a_read() {
    let mut machines = founders([Rebooted; 3]);
    assert!(!is_stopped_by(&mut machines[0], aged(grown(genesis(), &[0, 1]))));
    for (heard, has_stopped) in [(1, false), (2, true)] {
        work(&mut machines[..heard], ms(1_000));
        machines[0].agreement.poll_confirmed_reads();
        assert_eq!(machines[0].agreement.fork().is_some(), has_stopped);
    }
}

#[test]
fn a_vouched_copy_that_is_too_far_ahead_to_compare_stops_nobody() {
    let mut machines = founders([Rebooted; 3]);
    let mut copy = machines[0].agreement.applied().clone();
    let change = Change::new(copy.members().version, copy.members().list.clone());
    apply_change(&mut copy, Change { moved: Some(Move { id: 7, at_micros: 1 }), ..change });
    reach(&mut machines[0].agreement, STRANGER, aged(grown(copy, &[0, 1])));
    work(&mut machines, ms(1_000));
    machines[0].agreement.poll_confirmed_reads();
    assert_eq!(machines[0].agreement.fork(), None);
}

/// The limit: the founders hold the same bytes, and hear the same, as if they had been restored and the clone were their cluster.
#[test]
fn a_clone_from_before_a_power_loss_of_the_majority_stops_its_original_once_it_has_grown() {
    let before = founders([Proven; 3]);
    let clone = grown(before[0].agreement.applied().clone(), &[0, 1]);
    let mut machines = [0, 1, 2].map(|id| founder(id, &before[id as usize].wal, Rebooted));
    work(&mut machines, ms(3_000));
    assert!(is_stopped_by(&mut machines[0], clone));
}
