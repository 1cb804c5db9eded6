use std::sync::Arc;

use quorumline_budget::{FreeSpace, Purpose};
use quorumline_state::{ClientId, Request, RequestId, Write};

use super::logs::Log;
use super::reports::{Spending, Stance};
use super::*;
use crate::consensus::{
    Checkpoint, Consensus, DiskId, Member, Members, Settings, SimulatedKeyring, Start, genesis_record,
};
use crate::limits::{
    OPEN_MIN, RECOVERY_WAIT_MAX, SLOT_BYTES_PER_LANE, SPACE_REPORT_INTERVAL, SPACE_REPORT_LIFETIME,
};
use crate::screen::{Append, Price};

const UNIT: u64 = 1200;

/// The credit of one of three lanes, given each voter's space and what has been spent since, both in units.
fn credit(voters: &[(u64, u64)]) -> Credit {
    let free_space = |&(free_space, spent): &(u64, u64)| {
        (FreeSpace { bytes: free_space * UNIT, unit: UNIT, reserve: 16 * UNIT }, spent * UNIT)
    };
    let mut credit = Credit::default();
    credit.renew(|_| Terms::of(voters.iter().map(free_space), 2, 3, u64::MAX));
    credit
}

fn costing(price: Price) -> Append {
    let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence: 1 };
    Append { price, ..Append::of(&Request::append(id, vec![Write::delete("key".into())])) }
}

fn verdicts(voters: &[(u64, u64)]) -> [Verdict; 3] {
    let credit = credit(voters);
    [Purpose::Grow, Purpose::Administer, Purpose::Free]
        .map(|purpose| credit.judge(&costing(Price { bytes: 10, purpose })))
}

#[test]
fn each_purpose_stops_at_its_threshold_on_the_worst_disk_of_the_best_majority() {
    use Verdict::*;
    assert_eq!(verdicts(&[(99, 0), (17, 0), (0, 0)]), [Fits; 3]);
    assert_eq!(verdicts(&[(99, 0), (16, 0), (0, 0)]), [Full, Fits, Fits]);
    assert_eq!(verdicts(&[(99, 0), (16, 0)]), [Full, Fits, Fits]);
    assert_eq!(verdicts(&[(99, 0), (10, 0), (10, 0)]), [Full, Full, Fits]);
    assert_eq!(verdicts(&[(99, 0), (1, 0), (0, 0)]), [Full, Full, Wait]);
}

#[test]
fn growth_is_refused_only_when_the_majority_needs_a_low_disk() {
    // Each voter is well (w), low (l), or dead (d) and so without a current report.
    let refuses = |states: &str| {
        let free_space = |state| FreeSpace {
            bytes: if state == 'w' { 99 * UNIT } else { UNIT },
            unit: UNIT,
            reserve: 16 * UNIT,
        };
        let free_spaces = || states.chars().filter(|state| *state != 'd').map(|state| (free_space(state), 0));
        let mut credit = Credit::default();
        credit.renew(|_| Terms::of(free_spaces(), states.len() / 2 + 1, states.len() as u64, u64::MAX));
        credit.judge(&costing(Price { bytes: 10, purpose: Purpose::Grow })) == Verdict::Full
    };
    for states in ["w", "wwl", "wwd", "wwwwlll", "wwwwddl"] {
        assert!(!refuses(states), "{states}");
    }
    for states in ["l", "wll", "wld", "wwwllll", "wwwlddd"] {
        assert!(refuses(states), "{states}");
    }
}

#[test]
fn a_command_that_is_too_long_for_our_own_wal_is_final_only_if_the_majority_is_full_too() {
    let verdict = |voters| {
        let mut credit = credit(voters);
        let terms = credit.terms().within(0, 1);
        credit.renew(|_| terms);
        credit.judge(&costing(Price { bytes: 10, purpose: Purpose::Grow }))
    };
    assert_eq!(verdict(&[(0, 0), (99, 0), (99, 0)]), Verdict::Elsewhere);
    assert_eq!(verdict(&[(0, 0), (0, 0), (99, 0)]), Verdict::Full);
}

/// Voter 0. The others last reported that they were well (w) or low (l), or have never been heard (n). Those in capitals
/// were heard one interval later.
fn voter_among(others: &str) -> (Consensus, Space) {
    let member = |id: u32| Member {
        id: MemberId(id),
        name: id.to_string(),
        peer_address: String::new(),
        client_address: String::new(),
        disk: Some(DiskId(id.into())),
    };
    let members = Members { version: 0, list: (0..=others.len() as u32).map(member).collect() };
    let start = Start {
        me: MemberId(0),
        keyring: Arc::new(SimulatedKeyring(MemberId(0))),
        settings: Settings::default(),
        seed: [0; 32],
        checkpoint: Checkpoint::genesis(members),
        first_record: 0,
        disk: Default::default(),
        records: vec![genesis_record(DiskId(0))],
    };
    let (consensus, budget) = (Consensus::start(start, Duration::ZERO).unwrap(), Budget::default());
    budget.watch(Box::new(|| Some(1 << 40)), 0);
    let mut space = Space::new(budget, 0);
    for (id, state) in (0..).zip(format!("w{others}").chars()).filter(|(_, state)| *state != 'n') {
        let heard_at = if state.is_uppercase() { SPACE_REPORT_INTERVAL } else { Duration::ZERO };
        let bytes = if "wW".contains(state) { 99 * UNIT } else { UNIT };
        let free_space = FreeSpace { bytes, unit: UNIT, reserve: 16 * UNIT };
        let report = Report {
            member: MemberId(id),
            serial: (1, 0),
            slot: 0,
            free_space,
            state_bytes: None,
            unit_max: UNIT,
            log: Log::default(),
            stance: Stance::default(),
        };
        space.reports.keep(heard_at, report);
    }
    (consensus, space)
}

/// What it does with an append that stores a value, once it has heard nothing for `silence`.
fn verdict_after(silence: Duration, others: &str) -> Verdict {
    let ((consensus, mut space), mut credit) = (voter_among(others), Credit::default());
    space.review(silence, consensus.agreement(), &[], &mut credit);
    credit.judge(&costing(Price { bytes: 10, purpose: Purpose::Grow }))
}

#[test]
fn a_replica_without_a_live_majority_goes_by_the_last_reports_and_never_blames_the_disks() {
    use Verdict::*;
    let verdicts =
        |others| [Duration::ZERO, SPACE_REPORT_LIFETIME].map(|silence| verdict_after(silence, others));
    for others in ["ww", "wl", "wn", "wwwlll"] {
        assert_eq!(verdicts(others), [Fits, Fits], "{others}");
    }
    for others in ["ll", "ln", "wwllll", "wwlnnn"] {
        assert_eq!(verdicts(others), [Full, Wait], "{others}");
    }
    for others in ["nn", "wwnnnn", "llnnnn"] {
        assert_eq!(verdicts(others), [Wait, Wait], "{others}");
    }
}

#[test]
fn a_replica_that_is_cut_off_does_not_blame_the_low_disks_whose_reports_expire_last() {
    for others in ["WL", "wwWWWL", "wwWLLL"] {
        assert_eq!(verdict_after(SPACE_REPORT_LIFETIME, others), Verdict::Wait, "{others}");
    }
}

#[test]
fn a_report_is_spent_only_once_and_only_so_far_however_large_its_disk() {
    use Verdict::*;
    assert_eq!(verdicts(&[(99, 0), (18, 2), (0, 0)]), [Wait, Fits, Fits]);
    assert_eq!(verdicts(&[(99, 0), (9999, 3), (12, 0)]), [Fits; 3]);
    assert_eq!(verdicts(&[(99, 0), (9999, 4), (12, 0)]), [Wait, Fits, Fits]);
}

#[test]
fn lanes_that_hear_nothing_new_fill_at_most_half_of_the_reserve_together() {
    let (mut credit, price) = (credit(&[(9999, 0); 3]), Price { bytes: 100, purpose: Purpose::Grow });
    let mut tickets = 0;
    while credit.judge(&costing(price)) == Verdict::Fits {
        credit.enter_lane(tickets, price);
        credit.handle_decided(tickets / 2);
        tickets += 1;
    }
    assert_eq!(3 * tickets * price.bytes, 8 * UNIT);
    assert_eq!(credit.allowance_bytes(), 0);
}

#[test]
fn only_a_batch_stops_waiting_for_maintenance_and_only_once_it_has_long_had_no_room() {
    use Verdict::*;
    let period = RECOVERY_WAIT_MAX.as_secs();
    // For a batch and a single write that each need three units of space. `None` is a second without current reports.
    let verdicts_after = |seconds: u64, free_space_at: &dyn Fn(u64) -> Option<u64>| {
        let mut ours = Credit::default();
        for second in 0..=seconds {
            let terms = *credit(&[(free_space_at(second).unwrap_or(2), 0); 3]).terms();
            ours.renew(|_| if free_space_at(second).is_some() { terms } else { terms.unconfirmed() });
            ours.note_free_space(Duration::from_secs(second));
        }
        let single = costing(Price { bytes: UNIT / 3, purpose: Purpose::Free });
        [ours.judge(&Append { is_divisible: true, ..single.clone() }), ours.judge(&single)]
    };
    assert_eq!(verdicts_after(9 * period, &|_| Some(1)), [Wait, Wait], "no smaller batch would pass");
    for last in 0..2 * period {
        for event in [Some(3), None] {
            let free_space_at = |second| if second == last { event } else { Some(2) };
            assert_eq!(verdicts_after(last + period, &free_space_at), [Wait, Wait], "{last}");
            assert_eq!(verdicts_after(last + 2 * period, &free_space_at), [Full, Wait], "{last}");
        }
        let end = 2 * period + last;
        assert_eq!(verdicts_after(end, &|second| Some(if second < end { 2 } else { 3 })), [Fits, Fits]);
    }
}

#[test]
fn an_old_report_delays_an_append_and_refuses_none() {
    let mut credit = credit(&[(0, 0); 3]);
    let (terms, price) = (*credit.terms(), Price { bytes: 10, purpose: Purpose::Grow });
    credit.renew(|_| terms.unconfirmed());
    assert_eq!(credit.judge(&costing(price)), Verdict::Wait);
}

#[test]
fn spending_is_never_understated_while_a_report_could_give_credit() {
    let mut spending = Spending::default();
    (1..=100_000).for_each(|slot| spending.add(slot, 1, UNIT));
    for later in [0, 1, 1000, 4 * UNIT] {
        assert!((later..later + UNIT / 32).contains(&spending.after(100_000 - later)));
    }
    assert!(spending.after(0) > 4 * UNIT);
}

#[test]
fn a_store_that_is_behind_gives_credit_for_values_only_if_the_keys_would_leave_it_room() {
    let verdicts = |state_units: u64| {
        let start = Start {
            me: MemberId(0),
            keyring: Arc::new(SimulatedKeyring(MemberId(0))),
            settings: Settings::default(),
            seed: [0; 32],
            checkpoint: Checkpoint::unknown(Members { version: 0, list: Vec::new() }),
            first_record: 0,
            disk: Default::default(),
            records: Vec::new(),
        };
        let (consensus, budget) = (Consensus::start(start, Duration::ZERO).unwrap(), Budget::default());
        budget.watch(Box::new(|| Some(32 * UNIT)), 0);
        let mut space = Space::new(budget, 0);
        let (free_space, state_bytes) = (space.balance.free_space, Some(state_units * UNIT));
        space.reports.keep(
            Duration::ZERO,
            Report {
                member: MemberId(1),
                serial: (1, 0),
                slot: 9,
                free_space,
                state_bytes,
                unit_max: UNIT,
                log: Log::default(),
                stance: Stance::default(),
            },
        );
        let mut credit = Credit::default();
        credit.renew(|_| {
            Terms::of(
                [(space.own_report(Duration::ZERO, consensus.agreement()).free_space, 0)],
                1,
                3,
                u64::MAX,
            )
        });
        [Purpose::Grow, Purpose::Administer, Purpose::Free]
            .map(|purpose| credit.judge(&costing(Price { bytes: 10, purpose })))
    };
    use Verdict::*;
    assert_eq!(
        [15, 16, 22, 99].map(verdicts),
        [[Fits; 3], [Full, Fits, Fits], [Full, Full, Fits], [Full, Full, Fits]]
    );
}

/// Member 0 after the loss of its disk. Its incarnation is of the first generation every time.
fn emptied(seed: u8) -> (Consensus, Space) {
    let start = Start {
        me: MemberId(0),
        keyring: Arc::new(SimulatedKeyring(MemberId(0))),
        settings: Settings::default(),
        seed: [seed; 32],
        checkpoint: Checkpoint::unknown(Members { version: 0, list: Vec::new() }),
        first_record: 0,
        disk: Default::default(),
        records: Vec::new(),
    };
    let budget = Budget::default();
    budget.watch(Box::new(|| Some(32 * UNIT)), 0);
    (Consensus::start(start, Duration::ZERO).unwrap(), Space::new(budget, 0))
}

/// The reports of two such incarnations, in their sort order. The first had been up for a month, and the second for a second.
fn reports_of_two_incarnations() -> [Report; 2] {
    let mut incarnations = [1, 2].map(emptied);
    incarnations.sort_by_key(|(consensus, _)| consensus.agreement().incarnation());
    [(&incarnations[0], 30 * 86_400), (&incarnations[1], 1)].map(|((consensus, space), uptime)| {
        space.own_report(Duration::from_secs(uptime), consensus.agreement())
    })
}

/// Sends `report` to a peer, and returns whether the peer then goes by it.
fn is_taken(peer: &mut Reports, now: Duration, report: Report) -> bool {
    let mut sender = Reports::default();
    sender.keep(now, report);
    let message = sender.poll_message(now, 0, report.free_space).unwrap();
    peer.handle_message(now, &message, MemberId(1), |_| true).unwrap();
    peer.get(now, report.member)
        .is_some_and(|(known, is_current)| is_current && known.serial == report.serial)
}

#[test]
fn the_reports_of_a_rejoined_replica_count_at_once_however_long_its_last_process_ran() {
    let ([old, new], mut peer) = (reports_of_two_incarnations(), Reports::default());
    let taken = [old, new, old].map(|report| is_taken(&mut peer, Duration::ZERO, report));
    assert_eq!(taken, [true, true, false]);
}

#[test]
fn an_expired_report_gives_way_to_any_other_incarnation_and_its_own_copies_do_not_renew_it() {
    let ([earlier, later], mut peer) = (reports_of_two_incarnations(), Reports::default());
    assert!(is_taken(&mut peer, Duration::ZERO, later));
    assert!(!is_taken(&mut peer, SPACE_REPORT_LIFETIME, later));
    let earlier = Report { serial: (earlier.serial.0, 0), ..earlier };
    assert!(is_taken(&mut peer, SPACE_REPORT_LIFETIME, earlier));
}

#[test]
fn a_store_that_copies_a_peer_gives_credit_from_that_peers_slot_if_the_keys_leave_it_room() {
    let verdict = |state_units: u64| {
        let (consensus, mut space) = emptied(0);
        let (free_space, state_bytes) = (space.balance.free_space, Some(state_units * UNIT));
        let peer = Report {
            member: MemberId(1),
            serial: (1, 0),
            slot: 9,
            free_space,
            state_bytes,
            unit_max: UNIT,
            log: Log::default(),
            stance: Stance::default(),
        };
        space.reports.keep(Duration::ZERO, peer);
        // The peer's slots have cost more than any one report gives credit for.
        let mut spending = Spending::default();
        (1..=9).for_each(|slot| spending.add(slot, UNIT, UNIT));
        let (own, mut credit) = (space.own_report(Duration::ZERO, consensus.agreement()), Credit::default());
        credit.renew(|_| Terms::of([(own.free_space, spending.after(own.slot))], 1, 3, u64::MAX));
        (own.slot, credit.judge(&costing(Price { bytes: 10, purpose: Purpose::Grow })))
    };
    assert_eq!([15, 16].map(verdict), [(9, Verdict::Fits), (0, Verdict::Full)]);
}

#[test]
fn a_needed_store_that_fetches_its_missed_slots_gives_credit_from_its_peers_slot_if_its_disk_is_roomy() {
    let verdict = |is_needed, free_units: u64| {
        let (consensus, mut space) = voter_among("wn");
        assert!(!consensus.agreement().is_behind());
        (space.lags, space.is_needed) = (true, is_needed);
        space.balance.free_space = FreeSpace { bytes: free_units * UNIT, unit: UNIT, reserve: 16 * UNIT };
        let peer = *space.reports.get(Duration::ZERO, MemberId(1)).unwrap().0;
        space.reports.keep(Duration::ZERO, Report { slot: 9, state_bytes: Some(9 * UNIT), ..peer });
        let mut spending = Spending::default();
        (1..=9).for_each(|slot| spending.add(slot, UNIT, UNIT));
        let (own, mut credit) = (space.own_report(Duration::ZERO, consensus.agreement()), Credit::default());
        credit.renew(|_| Terms::of([(own.free_space, spending.after(own.slot))], 1, 3, u64::MAX));
        (own.slot, credit.judge(&costing(Price { bytes: 10, purpose: Purpose::Grow })))
    };
    assert_eq!(verdict(true, 30), (9, Verdict::Fits));
    assert_eq!([verdict(true, 29), verdict(false, 30)], [(0, Verdict::Wait); 2]);
}

#[test]
fn peers_do_not_keep_a_dead_runs_report_alive_by_passing_it_back_and_forth() {
    let [mut live, dead] = reports_of_two_incarnations();
    let mut peers = [(); 2].map(|()| Reports::default());
    for second in 0..30 {
        let now = Duration::from_secs(second);
        // The dead incarnation's last report reaches them at different times, so one still passes it on when the other's has expired.
        if let 0 | 2 = second {
            peers[second as usize / 2].keep(now, dead);
        }
        live.serial.1 += 1000;
        peers.iter_mut().for_each(|peer| _ = is_taken(peer, now, live));
        for from in (0..2).filter(|_| second >= 2) {
            let message = peers[from].poll_message(now, 0, live.free_space).unwrap();
            peers[1 - from].handle_message(now, &message, MemberId(1), |_| true).unwrap();
        }
        let serials = peers.each_ref().map(|peer| peer.get(now, live.member).unwrap().0.serial);
        assert!(now < 3 * SPACE_REPORT_LIFETIME || serials == [live.serial; 2], "after {now:?}");
    }
}

#[test]
fn a_dead_peers_last_report_is_no_reason_to_discard_a_store() {
    let (consensus, space) = voter_among("wn");
    let helps = [Duration::ZERO, SPACE_REPORT_LIFETIME]
        .map(|now| space.could_discard_help(now, consensus.agreement()));
    assert_eq!(helps, [true, false]);
}

#[test]
fn only_small_file_systems_or_a_crowded_majority_shorten_the_pipeline() {
    const LARGE: u64 = 16 << 20;
    let slots = |units: [(u64, u64); 3]| OpenMax::of(units.into_iter(), LARGE, 2, 3).slots;
    let (well, crowded, small) = ((LARGE, LARGE), (UNIT, LARGE), (UNIT, UNIT));
    assert!(slots([well, well, crowded]) >= crate::consensus::limits::OPEN_SLOTS_MAX);
    assert_eq!([slots([well, crowded, crowded]), slots([well, well, small])], [OPEN_MIN; 2]);
}

/// On such a disk a quarter of a unit is less than two slots of seven lanes take.
#[test]
fn the_last_resort_leaves_room_to_vote_in_the_open_slots_and_to_name_the_emptied_disk() {
    let members = voter_among("wwwwww").0.members().clone();
    let start = |id: u32| {
        let (checkpoint, records) = match id {
            6 => (Checkpoint::unknown(members.clone()), Vec::new()),
            _ => (Checkpoint::genesis(members.clone()), vec![genesis_record(DiskId(id.into()))]),
        };
        let (me, settings, seed) = (MemberId(id), Settings::default(), [id as u8; 32]);
        Consensus::start(
            Start {
                me,
                keyring: Arc::new(SimulatedKeyring(me)),
                settings,
                seed,
                checkpoint,
                first_record: 0,
                disk: Default::default(),
                records,
            },
            Duration::ZERO,
        )
    };
    let (mut all, mut now) = (Vec::from_iter((0..7).map(|id| start(id).unwrap())), Duration::ZERO);
    while !all[0].agreement().is_peer_waiting_for_vote() {
        now += Duration::from_millis(10);
        assert!(now < Duration::from_secs(10), "the emptied replica is never heard");
        for from in 0..7 {
            all[from].tick(now);
            if let Some(write) = all[from].poll_write() {
                all[from].handle_synced(now, write.end);
            }
            for transmit in all[from].take_transmits() {
                for message in transmit.messages {
                    all[transmit.to.0 as usize].handle_message(now, MemberId(from as u32), message).unwrap();
                }
            }
        }
    }
    let budget = Budget::default();
    budget.watch(Box::new(|| Some(512 << 10)), 0);
    let mut space = Space { is_last_resort: true, ..Space::new(budget, 0) };
    let free_space = space.disk_space(now, all[0].agreement(), &[], 0);
    assert!(free_space.is_last_resort && free_space.wal_bytes > 0);
    let slots = (free_space.vote_bytes - free_space.wal_bytes) / (7 * SLOT_BYTES_PER_LANE);
    assert!(slots >= 2 * OPEN_MIN, "batches leave room for the votes of {slots} slots");
}

fn report_of(member: u32) -> Report {
    Report { member: MemberId(member), serial: (1, 0), ..reports_of_two_incarnations()[0] }
}

#[test]
fn a_claim_is_granted_only_by_every_peers_consent_to_its_present_size() {
    let (mut claims, claimant) = (Claims::default(), report_of(0));
    let consenting_at = |millis| {
        let mut theirs = Claims::default();
        theirs.consent(Some(&Report { serial: (1, millis), ..claimant }), 7);
        Report { stance: theirs.stance(), ..report_of(1) }
    };
    claims.claim((1, 10), 100);
    let kept =
        |claims: &Claims, other: Report| claims.kept_by(claimant.member, [consenting_at(30), other].iter());
    assert_eq!(
        [consenting_at(10), consenting_at(9), report_of(2)].map(|it| kept(&claims, it)),
        [Some(14), None, None]
    );
    claims.claim((1, 20), 101);
    assert_eq!([10, 20].map(|millis| kept(&claims, consenting_at(millis))), [None, Some(14)]);
}

/// The verdict on a batch of deletes of twice its lane's share, which two of three disks have space for.
fn verdict_on_a_large_batch(tightest: u64, earlier_attempts: u32) -> Verdict {
    let mut ours = credit(&[(99, 0), (99, 0), (tightest, 0)]);
    let terms = ours.terms().beside_claim(0, None, 3, tightest * UNIT);
    ours.renew(|_| terms);
    let price = Price { bytes: 33 * UNIT, purpose: Purpose::Free };
    (0..earlier_attempts).for_each(|_| ours.claim(Duration::ZERO, price));
    ours.judge(&Append { is_divisible: true, ..costing(price) })
}

#[test]
fn a_large_batch_of_deletes_must_fit_the_voter_with_the_least_space() {
    assert_eq!(verdict_on_a_large_batch(33, 0), Verdict::Wait);
    assert_eq!(verdict_on_a_large_batch(15, 0), Verdict::Full);
}

#[test]
fn a_large_batch_of_deletes_waits_behind_up_to_127_others() {
    assert_eq!(verdict_on_a_large_batch(99, 127), Verdict::Wait);
    assert_eq!(verdict_on_a_large_batch(99, 128), Verdict::Full);
}

#[test]
fn changes_of_rights_never_pass_their_threshold() {
    let (mut credit, price) =
        (credit(&[(11, 0); 3]), Price { bytes: UNIT * 3 / 4, purpose: Purpose::Administer });
    assert_eq!(credit.judge(&costing(price)), Verdict::Fits);
    credit.enter_lane(1, Price { purpose: Purpose::Free, ..price });
    assert_eq!(credit.judge(&costing(price)), Verdict::Fits, "a flood of deletes locks the admin out");
    credit.enter_lane(2, price);
    assert_eq!(credit.judge(&costing(price)), Verdict::Wait);
}

/// Agreement's test of the bound on disk use takes this figure as given.
#[test]
fn a_store_that_takes_all_of_its_bound_leaves_spilled_slots_four_thirds_of_a_history() {
    let (consensus, mut space) = voter_among("ww");
    space.balance.installed_bytes = u64::MAX;
    let slack_bytes = space.disk_space(Duration::ZERO, consensus.agreement(), &[], 0).slack_bytes;
    assert_eq!(slack_bytes, Settings::default().history_bytes as u64 / 3 * 4);
}

#[test]
fn a_copy_of_history_outlasts_late_heartbeats_but_not_its_peers_reports() {
    let (_, mut space) = voter_among("nn");
    let peers = [1, 2].map(|id| {
        let free_space = space.balance.free_space;
        space.reports.keep(Duration::ZERO, Report { free_space, state_bytes: Some(0), ..report_of(id) });
        PeerStatus {
            id: MemberId(id),
            round_trip: None,
            late: true,
            tunnelled: false,
            current: true,
            voting: true,
            applied_slot: 0,
            round_trips: Vec::new(),
            sync: Duration::ZERO,
        }
    });
    let keepers = [Duration::ZERO, SPACE_REPORT_LIFETIME].map(|now| space.keepers(now, 9, &peers).len());
    assert_eq!(keepers, [2, 0]);
}
