//! Whom we listen to (hazard 12).

use super::*;
use crate::limits::PEERS_MAX;

/// Two seconds, and the least retry delay.
const STALL: Duration = ms(2250);

fn listens_to(agreement: &mut Agreement, sender: u32, now: Duration) -> bool {
    let message = encode(&Message::WantDecided { from: 99 });
    !matches!(agreement.handle_message(now, MemberId(sender), &message).unwrap(), Heard::Ignored)
}

#[test]
fn a_member_is_heard_from_the_start_and_a_stranger_from_a_stall_until_it_falls_silent() {
    let mut agreement = Agreement::start(starting(after(0), 0, Vec::new()), NOW).unwrap();
    agreement.handshakes.is_waived = true;
    assert!(listens_to(&mut agreement, 1, NOW));
    assert_eq!([STALL, STALL + ms(1)].map(|now| listens_to(&mut agreement, 9, now)), [false, true]);
    agreement.apply_through(1);
    agreement.review_peers();
    assert_eq!([8, 9].map(|id| listens_to(&mut agreement, id, STALL + ms(2))), [false, true]);
}

#[test]
fn only_a_majority_of_voters_that_is_idle_at_our_slot_shows_that_we_have_not_stalled() {
    let has_stalled = |peer: Status, spoil: fn(&mut Agreement)| {
        let mut agreement = voter(3, &[]);
        agreement.now = 2 * STALL;
        spoil(&mut agreement);
        agreement.hear(peer);
        listens_to(&mut agreement, 8, 2 * STALL)
    };
    let idle = |member, applied| Status { is_idle: true, ..status(member, applied) };
    assert!(!has_stalled(idle(1, 0), |_| {}));
    for peer in [status(1, 0), idle(1, 1), idle(9, 0), Status { voting: false, ..idle(1, 0) }] {
        assert!(has_stalled(peer, |_| {}));
    }
    assert!(has_stalled(idle(1, 0), |agreement| agreement.identity.replace_disk(DiskId(0))));
    assert!(has_stalled(idle(1, 0), |agreement| agreement.play(|moves| moves.propose(None))));
}

#[test]
fn removed_members_are_not_heard_even_in_a_stall_and_few_are_told_at_once() {
    let mut agreement = start(Checkpoint { last_id: MemberId(999), ..after(0) }, 0, Vec::new());
    assert!((3..999).all(|id| !listens_to(&mut agreement, id, 2 * STALL)));
    let notices =
        agreement.take_messages().into_iter().filter(|(_, told)| *told == [encode(&Message::Removed)]);
    assert_eq!(notices.count(), PEERS_MAX);
}

#[test]
fn an_empty_store_listens_to_anyone_until_its_table_of_peers_is_full() {
    let mut agreement = start(empty_store(), 0, Vec::new());
    assert_eq!((1..999).filter(|id| listens_to(&mut agreement, *id, NOW)).count(), PEERS_MAX);
    assert_eq!(agreement.peers().count(), PEERS_MAX);
}

#[test]
fn a_message_in_our_own_name_is_an_error_even_if_we_are_no_member() {
    let mut agreement = start(Checkpoint::genesis(members(1..4)), 0, Vec::new());
    assert!(agreement.handle_message(NOW, MemberId(0), &encode(&Message::Removed)).is_err());
}

/// A later member's first packet may come late in the wait, and its hello takes another round trip.
#[test]
fn a_lone_rebooted_voter_is_not_counted_while_a_stranger_has_yet_to_say_what_it_knows() {
    let mut lone = super::reboots::boot(0, 1, &[], DiskState::Rebooted, Duration::MAX).agreement;
    for now in (0..10_000).step_by(100).map(ms) {
        (ms(3_000)..ms(6_000)).contains(&now).then(|| listens_to(&mut lone, 1, now));
        lone.tick(now, |moves| moves.set_retry_delay(Duration::MAX));
        lone.sync();
        assert!(now > ms(6_000) || !lone.identity.has_waited(), "it is counted after {now:?}");
    }
    assert!(lone.identity.has_waited());
}
