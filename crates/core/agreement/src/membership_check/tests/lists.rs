//! Later lists of members: how their signatures are collected, and what member 0 accepts as proof of one.

use super::*;
use crate::limits::{CHAIN_BYTES_MAX, CHAIN_LISTS_MAX, SIGNATURE_BYTES_MAX};
use crate::members::Change;
use crate::testing::{incarnation, value};

fn view(version: u64, voters: &[u32]) -> MembershipView {
    MembershipView::new(&Members { version, ..members(voters.iter().copied()) }, MemberId(9))
}

fn signatures(view: &MembershipView, signers: &[u32]) -> Signatures {
    let sign = |id| (id, SimulatedKeyring(id).sign(&crate::signed_views::text(view)).unwrap().into());
    signers.iter().map(|id| sign(MemberId(*id))).collect()
}

/// Each list is a version, its voters and its signers.
fn chain_of(lists: &[(u64, &[u32], &[u32])]) -> Chain {
    let mut chain = Chain::default();
    for (version, voters, signers) in lists {
        let view = view(*version, voters);
        chain.push(view.clone(), signatures(&view, signers));
    }
    chain
}

/// The version to which a chain leads from version 1, of members 0 to 6.
fn end_of(chain: &Chain) -> Option<u64> {
    chain.follow(ME, &view(1, &[0, 1, 2, 3, 4, 5, 6]), &SimulatedKeyring(ME))?.version
}

#[test]
fn each_step_of_a_chain_takes_a_majority_of_the_list_before() {
    let first = (2, &[0, 1, 2, 7, 8][..], &[1, 2, 3][..]);
    assert_eq!(end_of(&chain_of(&[first])), Some(2));
    assert_eq!(end_of(&chain_of(&[first, (5, &[0, 7], &[7, 8])])), Some(5));
    assert_eq!(end_of(&chain_of(&[first, (5, &[0, 7], &[3, 4, 5, 7])])), Some(2));
    assert_eq!(end_of(&chain_of(&[(2, &[0, 1, 2], &[1, 2]), (3, &[0, 1], &[1, 2])])), None);
    assert_eq!(end_of(&chain_of(&[(2, &[0, 1, 2], &[1, 1, 1, 7, 8, 9])])), None);
}

/// Members that were removed long ago have signed an old list, and could go on from there.
#[test]
fn a_chain_does_not_lead_back_through_an_earlier_list() {
    assert_eq!(end_of(&chain_of(&[(1, &[0, 8, 9], &[1, 2, 3]), (7, &[0, 8], &[8, 9])])), None);
}

#[test]
fn a_signature_counts_only_for_its_own_list() {
    let mut chain = Chain::default();
    chain.push(view(2, &[0, 1]), signatures(&view(2, &[0, 1, 2]), &[1, 2, 3]));
    assert_eq!(end_of(&chain), None);
}

#[test]
fn a_chain_keeps_its_newest_lists_within_its_bounds() {
    for (bytes, kept) in [(1, CHAIN_LISTS_MAX as u64), (CHAIN_BYTES_MAX / 2, 2)] {
        let mut chain = Chain::default();
        (1..=100).for_each(|version| chain.push(view(version, &[0]), vec![(ME, vec![0; bytes].into())]));
        assert_eq!([100, 101].map(|end| chain.after(Some(end - kept)) == chain), [true, false]);
    }
}

impl Network {
    /// Has these members apply a list and keep this chain.
    fn install(&mut self, ids: &[usize], version: u64, voters: &[u32], chain: &Chain) {
        let genesis = Checkpoint::genesis(Members { version, ..members(voters.iter().copied()) });
        let applied = Checkpoint { last_id: MemberId(9), chain: chain.clone(), ..genesis };
        ids.iter().for_each(|id| self.replicas[*id].1 = applied.clone());
    }

    /// Lets each member believe its neighbours, but for these pairs of a member and a peer.
    fn introduce(&mut self, except: &[(u32, u32)]) {
        let pairs = self.links.iter().flat_map(|&(one, other)| [(one, other), (other, one)]);
        for (id, peer) in pairs.filter(|pair| !except.contains(pair)) {
            let membership_check = &mut self.replicas[id as usize].0;
            let process = Process { wait: None, ..membership_check.meet(self.now, None) };
            membership_check.processes.insert(MemberId(peer), process);
        }
    }

    /// Member 0 asks for its last peer to be removed, unless it has already, and sends what is due.
    fn endorsement(&mut self) -> Vec<Letter> {
        let size = self.replicas.len() as u32;
        let (us, applied) = &mut self.replicas[0];
        assert_eq!(us.endorsement(self.now, Change::new(0, members(0..size - 1).list), applied), None);
        assert_eq!(us.poll_signed_change(self.now, applied, (1..size).map(MemberId)), None);
        us.take_messages().into_iter().map(|(to, message)| (ME, to, message)).collect()
    }

    fn signed_change(&mut self) -> Option<Change> {
        let (us, applied) = &mut self.replicas[0];
        us.poll_signed_change(self.now, applied, std::iter::empty())
    }
}

#[test]
fn a_later_list_counts_only_with_its_signatures_and_a_short_one_waits_for_objections() {
    let time = |voters: &[u32], signers: &[u32]| {
        let mut network = Network::new(9, &CHAIN);
        network.install(&[1, 2, 3], 1, voters, &chain_of(&[(1, voters, signers)]));
        network.time_to_confirm()
    };
    assert_eq!(time(&[0, 1, 2, 3], &[1, 2, 3]), None);
    assert!(time(&[0, 1, 2, 3], &[1, 2, 3, 4]).unwrap() < OBJECTION_TIME);
    assert!(time(&[0, 1, 2], &[1, 2, 3, 4]).unwrap() >= OBJECTION_TIME);
    assert_eq!(time(&[0, 1, 2, 4, 5, 6], &[1, 2, 3, 4]), None, "too few of that list have answered");
}

/// The others have yet to apply the list, so they still speak for the peer.
#[test]
fn a_later_list_that_has_removed_the_peer_does_not_confirm_it() {
    let mut network = Network::new(9, &CHAIN);
    network.install(&[1], 1, &[0, 2, 3], &chain_of(&[(1, &[0, 2, 3], &[1, 2, 3, 4])]));
    assert_eq!(network.time_to_confirm(), None);
}

/// Whoever could sign for our old list may have no majority of the one that we have applied since.
#[test]
fn a_proof_is_kept_through_answers_without_one_but_not_through_a_change_of_our_own_list() {
    for our_list_changes in [false, true] {
        let mut network = Network::new(9, &CHAIN[..1]);
        network.install(&[1], 9, &[0, 1], &chain_of(&[(9, &[0, 1], &[1, 2, 3, 4])]));
        assert!(!(0..2).any(|_| network.confirms(ms(100), 0)));
        network.replicas[1].1.chain = Chain::default();
        if our_list_changes {
            network.install(&[0], 1, &[0, 1, 5, 6, 7, 8], &Chain::default());
        }
        assert_eq!(network.time_to_confirm().is_none(), our_list_changes);
    }
}

#[test]
fn an_empty_store_takes_an_unsigned_list_from_as_many_keys_as_a_majority_of_its_contacts() {
    let confirms = |contacts: &[u32], links: usize, voters: &[u32]| {
        let mut network = Network::new(4, &CHAIN[..links]);
        network.replicas[0].1 = Checkpoint::unknown(members(contacts.iter().copied()));
        network.install(&[1, 2, 3], 20, voters, &Chain::default());
        network.time_to_confirm().is_some()
    };
    let seven = [0, 4, 5, 6, 7, 8, 9];
    assert_eq!([2, 3].map(|links| confirms(&seven, links, &[0, 1, 2, 3])), [false, true]);
    assert_eq!([1, 2].map(|links| confirms(&[0, 8, 9], links, &[0, 1, 2])), [false, true]);
}

#[test]
fn any_four_of_seven_that_are_connected_sign_a_change_that_a_checkpoint_can_then_prove() {
    for links in [CHAIN, [(1, 0), (1, 2), (1, 3)], [(0, 1), (0, 2), (0, 3)]] {
        let [three, four] = [2, 3].map(|count| {
            let mut network = Network::new(7, &links[..count]);
            network.introduce(&[]);
            let requests = network.endorsement();
            network.deliver(requests, |_| {});
            network.signed_change()
        });
        assert_eq!(three, None);
        let mut applied = Checkpoint::genesis(members(0..7));
        let before = MembershipView::of(&applied);
        applied.advance(&value(incarnation(0, 1), 1), four.iter());
        let stored = Checkpoint::decode(&applied.encode()).unwrap();
        assert_eq!(
            stored.chain.follow(MemberId(5), &before, &SimulatedKeyring(ME)),
            Some(MembershipView::of(&applied))
        );
    }
}

#[test]
fn a_endorsement_is_neither_signed_nor_relayed_for_a_peer_that_is_not_believed() {
    let mut network = Network::new(5, &CHAIN);
    network.introduce(&[(1, 0)]);
    for ahead in [vec![], vec![MemberId(2)]] {
        let request = Routed { behind: vec![], ahead, content: Content::Endorsement(view(1, &[0])) };
        assert!(network.hop(vec![(ME, PEER, request)]).is_empty());
    }
}

#[test]
fn a_endorsement_is_repeated_and_keeps_its_signatures_meanwhile() {
    let mut network = Network::new(5, &[(0, 1), (0, 2)]);
    network.introduce(&[]);
    for signer in [1, 2] {
        let mut requests = network.endorsement();
        assert!(network.endorsement().is_empty());
        requests.retain(|(_, to, _)| to.0 == signer);
        network.deliver(requests, |_| {});
        network.now = network.replicas[0].0.next_tick(network.now).unwrap();
    }
    assert!(network.signed_change().is_some());
}

#[test]
fn a_endorsement_takes_no_false_signature_and_ends_when_the_members_change() {
    let mut network = Network::new(3, &CHAIN[..2]);
    network.introduce(&[]);
    let requests = network.endorsement();
    let content = Content::Signature(signatures(&view(1, &[0]), &[1]).remove(0).1);
    network.hop(vec![(PEER, ME, Routed { behind: vec![], ahead: vec![], content })]);
    assert_eq!(network.signed_change(), None);
    network.apply_removal_at(0);
    network.deliver(requests, |_| {});
    assert_eq!((network.signed_change(), network.replicas[0].0.next_tick(network.now)), (None, None));
}

#[test]
fn a_change_that_keeps_the_voters_needs_no_signatures() {
    let (mut us, applied) = Network::new(3, &[]).replicas.remove(0);
    let change = Change::new(0, members(0..3).list);
    assert_eq!(us.endorsement(ms(0), change.clone(), &applied), Some(change));
}

#[derive(Debug)]
struct LongCertificates;

impl Keyring for LongCertificates {
    fn sign(&self, _: &[u8]) -> Option<Vec<u8>> {
        Some(vec![0; SIGNATURE_BYTES_MAX])
    }

    fn verify(&self, _: MemberId, _: &[u8], _: &[u8]) -> bool {
        true
    }
}

#[test]
fn a_change_carries_a_bare_majority_of_signatures_or_none_if_those_would_not_fit_in_a_message() {
    for (size, count) in [(7, 4), (9, 0)] {
        let mut network = Network::new(size, &Vec::from_iter((1..size).map(|id| (0, id))));
        network.replicas.iter_mut().for_each(|(it, _)| it.keyring = Some(Arc::new(LongCertificates)));
        network.introduce(&[]);
        let requests = network.endorsement();
        network.deliver(requests, |_| {});
        assert_eq!(network.signed_change().unwrap().signatures.len(), count);
    }
}

#[test]
fn a_replica_with_a_list_of_its_own_takes_no_unsigned_one_from_any_number_of_keys() {
    let mut network = Network::new(9, &[(0, 1), (0, 5), (0, 6), (0, 7)]);
    network.replicas[0].1 = Checkpoint::genesis(members(0..5));
    network.install(&[1, 5, 6, 7], 1, &[0, 1, 5, 6, 7], &Chain::default());
    assert_eq!(network.time_to_confirm(), None);
}

#[test]
fn the_contacts_of_another_empty_store_are_no_later_list() {
    let mut network = Network::new(3, &CHAIN[..2]);
    network.replicas.iter_mut().for_each(|(_, applied)| *applied = Checkpoint::unknown(members(0..3)));
    network.replicas[0].1 = Checkpoint::unknown(members([0, 8, 9]));
    assert_eq!(network.time_to_confirm(), None);
}

#[test]
fn a_member_without_a_vote_relays_a_endorsement_but_takes_no_place_among_its_signers() {
    let mut network = Network::new(5, &CHAIN);
    let mut joining = members(0..5);
    joining.list[1].disk = None;
    network.replicas[0].1 = Checkpoint::genesis(joining);
    network.introduce(&[]);
    let requests = network.endorsement();
    network.deliver(requests, |_| {});
    assert!(network.signed_change().unwrap().signatures.iter().map(|(id, _)| id.0).eq([0, 2, 3]));
}

#[test]
fn a_endorsement_for_another_list_takes_the_place_of_the_first_and_none_of_its_signatures() {
    let mut network = Network::new(3, &CHAIN[..2]);
    network.introduce(&[]);
    let requests = network.endorsement();
    network.deliver(requests, |_| {});
    let (us, applied) = &mut network.replicas[0];
    assert_eq!(us.endorsement(ms(0), Change::new(0, members([0, 2]).list), applied), None);
    assert_eq!(network.signed_change(), None);
}

#[test]
fn a_signature_extends_its_route_once_and_only_if_that_is_not_too_long() {
    let mut network = Network::new(7, &CHAIN);
    network.endorsement();
    let next = MembershipView::new(&Members { version: 1, ..members(0..6) }, MemberId(6));
    let extends = [(2, 0), (2, 0), (3, MEMBERS_MAX - 1)].map(|(author, relays)| {
        let (author, signature) = signatures(&next, &[author]).remove(0);
        let (behind, content) = ([vec![author], vec![PEER; relays]].concat(), Content::Signature(signature));
        !network.hop(vec![(PEER, ME, Routed { behind, ahead: vec![], content })]).is_empty()
    });
    assert_eq!(extends, [true, false, false]);
}
