//! Answers that must not count, and the bounds on what a peer can make member 0 keep or send.

use super::*;
use crate::limits::{PEERS_MAX, SIGNATURE_BYTES_MAX};

/// The answer of `author` to member 0's call of this number, which [`PEER`] relays after these others.
fn relayed(network: &Network, author: u32, number: u64, relays: usize) -> Vec<Letter> {
    let (us, applied) = &network.replicas[0];
    let statement =
        Statement { challenge: us.challenge(number), view: MembershipView::of(applied), signature: None };
    let statement = statement.signed(&applied.revoked, &SimulatedKeyring(MemberId(author)));
    let behind = [vec![MemberId(author)], vec![PEER; relays]].concat();
    vec![(
        PEER,
        ME,
        Routed { behind, ahead: vec![], content: Content::Answer { statement, chain: Chain::default() } },
    )]
}

#[test]
fn the_late_packets_of_a_dead_process_neither_begin_calls_nor_void_them() {
    let mut network = Network::new(7, &CHAIN);
    network.hear(ms(0), 0);
    let calls = network.hear(ms(0), 1);
    assert!((0..50).all(|count| network.hear(ms(1), count % 2).is_empty()));
    network.deliver(calls, |_| {});
    assert!(network.believes());
    assert!(network.hear(ms(1), 0).is_empty() && network.hear(ms(1), 1).is_empty() && network.believes());
}

#[test]
fn a_few_wrong_guesses_at_the_name_of_a_confirmed_process_make_it_worthless() {
    let mut network = Network::new(7, &CHAIN);
    assert!(network.confirms(ms(0), 0));
    (1..=EARLIER_PROCESSES_MAX as u64 + 1).chain([0]).for_each(|name| _ = network.hear(ms(1), name));
    assert!(!network.believes());
}

#[test]
fn a_late_answer_does_not_replace_a_newer_one() {
    let mut network = Network::new(3, &[(0, 1), (0, 2)]);
    let calls = network.hear(ms(0), 0);
    let late = network.hop(calls);
    network.apply_removal_at(2);
    assert!(!network.confirms(CALL_INTERVAL_MIN, 0));
    network.hop(late);
    assert!(!network.believes());
}

#[test]
fn an_answer_to_a_call_that_is_yet_to_be_made_does_not_count() {
    let mut network = Network::new(5, &CHAIN);
    network.hear(ms(0), 0);
    for (number, is_believed) in [(2, false), (1, true)] {
        network.hop(relayed(&network, 2, number, 0));
        assert_eq!(network.believes(), is_believed);
    }
}

#[test]
fn a_relay_cannot_make_us_our_own_witness() {
    let mut network = Network::new(5, &CHAIN);
    network.hear(ms(0), 0);
    assert!(network.hop(relayed(&network, 0, 1, 0)).is_empty());
}

#[test]
fn a_route_that_is_too_long_is_not_extended() {
    let mut network = Network::new(7, &CHAIN);
    network.hear(ms(0), 0);
    assert!(network.hop(relayed(&network, 2, 1, MEMBERS_MAX - 1)).is_empty());
}

#[test]
fn only_a_bounded_number_of_answers_is_kept() {
    let mut network = Network::new(7, &CHAIN);
    network.hear(ms(0), 0);
    (100..1000).for_each(|author| _ = network.hop(relayed(&network, author, 1, 0)));
    let witnesses = &network.replicas[0].0.witnesses;
    assert_eq!((100..1000).filter(|id| witnesses.has_answered(MemberId(*id), 1)).count(), PEERS_MAX);
}

#[test]
fn a_member_that_we_know_to_be_removed_speaks_for_nobody() {
    let (mut witnesses, own) = (Witnesses::default(), MembershipView::new(&members([0, 1, 4, 5, 6]), ME));
    let later = MembershipView::new(&Members { version: 2, ..members([0, 1]) }, MemberId(6));
    let proven = Some((later.clone(), own.version));
    witnesses.insert(
        MemberId(2),
        Witness { call: 1, view: later, revoked: Default::default(), proven, heard_at: ms(0) },
    );
    assert_eq!(
        witnesses.evidence(Subject { id: PEER, keys: &[] }, 1, ME, &own),
        witnesses::Evidence::Lacking
    );
}

#[test]
fn only_the_word_of_a_peer_that_we_believe_marks_a_member_as_removed() {
    let mut network = Network::new(5, &[(0, 1), (0, 2), (0, 3)]);
    network.replicas[1].1 = Checkpoint::genesis(Members { version: 1, ..members([0, 1, 2, 4]) });
    let mut calls = network.hear(ms(0), 0);
    for is_believed in [false, true] {
        let call = calls.remove(0);
        network.deliver(vec![call], |_| {});
        assert_eq!(
            network.replicas[0].0.is_said_to_be_removed(ms(0), MemberId(3), &network.replicas[0].1),
            is_believed
        );
    }
}

/// The objector may be alone in holding that slot, and the rest may need the peer to decide it again.
#[test]
fn a_peer_that_a_majority_has_confirmed_is_not_marked_as_removed_by_one_objection() {
    let mut network = Network::new(5, &[(0, 1), (0, 2), (0, 3)]);
    network.apply_removal_at(3);
    network.replicas[0].0.handle_contact(ms(0), MemberId(3));
    assert!(network.confirms(ms(0), 0));
    let us = &network.replicas[0].0;
    assert!(
        us.believes(ms(0), MemberId(3)) && !us.is_said_to_be_removed(ms(0), PEER, &network.replicas[0].1)
    );
}

#[test]
fn a_member_that_admits_its_own_removal_cannot_object_to_another() {
    let mut network = Network::new(3, &[(0, 1), (0, 2)]);
    let alone = Checkpoint::genesis(Members { version: 2, ..members([0]) });
    network.replicas[2].1 = Checkpoint { last_id: MemberId(2), ..alone };
    assert!(network.time_to_confirm().is_some());
}

#[test]
fn a_silent_peer_counts_as_once_confirmed_only_if_its_last_process_was() {
    let mut network = Network::new(7, &CHAIN);
    assert!(!network.replicas[0].0.was_confirmed(PEER));
    assert!(network.confirms(ms(0), 0) && network.replicas[0].0.was_confirmed(PEER));
    network.hear(ms(1), 1);
    assert!(!network.replicas[0].0.was_confirmed(PEER));
}

#[test]
fn a_message_with_an_oversized_route_list_or_signature_is_out_of_range() {
    let (us, applied) = Network::new(3, &[]).replicas.remove(0);
    let (many, long) = (vec![PEER; MEMBERS_MAX + 1], vec![0; SIGNATURE_BYTES_MAX + 1]);
    let (view, challenge) = (MembershipView::of(&applied), us.challenge(1));
    let large = MembershipView { voters: many.clone(), ..view.clone() };
    let answer = |view: &MembershipView, signature, chain| Content::Answer {
        statement: Statement { challenge, view: view.clone(), signature },
        chain,
    };
    // A chain that is built would drop such a list, so this one is decoded.
    let lists = vec![(large.clone(), Signatures::new())];
    let chain = crate::codec::decode(&crate::codec::encode(&lists)).unwrap();
    for (behind, content) in [
        (many, us.call(1, &view)),
        (vec![], answer(&large, None, Chain::default())),
        (vec![], answer(&view, Some(long.clone()), Chain::default())),
        (vec![], answer(&view, None, chain)),
        (vec![], Content::Endorsement(large.clone())),
        (vec![], Content::Signature(long.into())),
    ] {
        assert!(!Routed { behind, ahead: vec![], content }.is_in_range());
    }
}
