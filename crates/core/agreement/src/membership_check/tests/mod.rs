//! Member 0 calls the membership view. The other members only answer and relay.

mod guards;
mod lists;

use super::witnesses::OBJECTION_TIME;
use super::*;
use crate::keyring::SimulatedKeyring;
use crate::members::{Members, Signatures};
use crate::testing::{members, ms};

const ME: MemberId = MemberId(0);
const PEER: MemberId = MemberId(1);

/// A message's sender, its receiver, and itself.
type Letter = (MemberId, MemberId, Routed);

struct Network {
    now: Duration,
    replicas: Vec<(MembershipCheck, Checkpoint)>,
    /// The pairs that are linked, both ways.
    links: Vec<(u32, u32)>,
}

impl Network {
    fn new(size: u32, links: &[(u32, u32)]) -> Self {
        let replica = |id| {
            let membership_check =
                MembershipCheck::new(id, [id.0 as u8; 32], Some(Arc::new(SimulatedKeyring(id))));
            (membership_check, Checkpoint::genesis(members(0..size)))
        };
        Self { now: ms(0), replicas: (0..size).map(MemberId).map(replica).collect(), links: links.into() }
    }

    /// After this long, a process of [`PEER`] speaks to member 0. Returns the calls that this brings about.
    fn hear(&mut self, after: Duration, process: u64) -> Vec<Letter> {
        self.now += after;
        let peers = (1..self.replicas.len() as u32).map(MemberId);
        let (us, applied) = &mut self.replicas[0];
        us.handle_process(self.now, PEER, process);
        us.handle_contact(self.now, PEER);
        us.review(self.now, applied, peers);
        us.take_messages().into_iter().map(|(to, message)| (ME, to, message)).collect()
    }

    /// Carries these over one link each, and returns what their receivers send.
    fn hop(&mut self, letters: Vec<Letter>) -> Vec<Letter> {
        let mut next = Vec::new();
        for (from, to, message) in letters {
            if self.links.contains(&(from.0, to.0)) || self.links.contains(&(to.0, from.0)) {
                let (receiver, applied) = &mut self.replicas[to.0 as usize];
                assert!(message.is_in_range());
                receiver.handle_message(self.now, from, message, applied);
                next.extend(
                    receiver.take_messages().into_iter().map(|(onward, message)| (to, onward, message)),
                );
            }
        }
        next
    }

    fn deliver(&mut self, mut letters: Vec<Letter>, tamper: impl Fn(&mut Statement)) {
        while !letters.is_empty() {
            for (_, to, message) in &mut letters {
                if let (ME, Content::Answer { statement, .. }) = (*to, &mut message.content)
                    && !message.behind.is_empty()
                {
                    tamper(statement);
                }
            }
            letters = self.hop(letters);
        }
    }

    fn confirms(&mut self, after: Duration, process: u64) -> bool {
        let calls = self.hear(after, process);
        self.deliver(calls, |_| {});
        self.believes()
    }

    /// For how long [`PEER`] speaks until it is believed, if that is under 10 s.
    fn time_to_confirm(&mut self) -> Option<Duration> {
        let start = self.now;
        (0..100).any(|_| self.confirms(ms(100), 0)).then(|| self.now - start)
    }

    fn believes(&self) -> bool {
        self.replicas[0].0.believes(self.now, PEER)
    }

    fn apply_removal_at(&mut self, id: usize) {
        let applied = &mut self.replicas[id].1;
        let mut list = applied.members().list.clone();
        list.retain(|member| member.id != PEER);
        *applied = Checkpoint::genesis(Members { version: 1, list });
    }
}

const CHAIN: [(u32, u32); 3] = [(0, 1), (1, 2), (2, 3)];

#[test]
fn any_four_of_seven_that_are_connected_confirm_a_peer_with_no_time_passing() {
    for links in [CHAIN, [(1, 0), (1, 2), (1, 3)], [(0, 1), (0, 2), (0, 3)], [(1, 0), (0, 6), (6, 5)]] {
        assert!(Network::new(7, &links).confirms(ms(0), 0), "{links:?}");
        let mut three = Network::new(7, &links[..2]);
        assert!(!(0..100).any(|_| three.confirms(ms(1000), 0)), "{links:?}");
    }
}

#[test]
fn the_longest_chain_confirms_a_peer() {
    let links: Vec<_> = (0..MEMBERS_MAX as u32 / 2).map(|id| (id, id + 1)).collect();
    assert!(Network::new(MEMBERS_MAX as u32, &links).confirms(ms(0), 0));
}

#[test]
fn a_relay_cannot_hide_a_revoked_key_from_an_answer() {
    for (key, strips, is_believed) in [(8, false, true), (7, false, false), (7, true, false)] {
        let mut network = Network::new(5, &[(0, 1), (1, 2)]);
        network.replicas[2].1 = Checkpoint {
            revoked: RevokedKeys::latest(&[KeyId(7)]),
            ..Checkpoint::genesis(Members { version: 1, ..members(0..5) })
        };
        network.replicas[0].0.handle_sending_key(PEER, KeyId(key));
        for _ in 0..50 {
            let mut letters = network.hear(ms(100), 0);
            while !letters.is_empty() {
                for (.., message) in letters.iter_mut().filter(|(_, to, _)| strips && *to == ME) {
                    if let Content::AnswerWithKeys { statement, chain, .. } = message.content.clone() {
                        message.content = Content::Answer { statement, chain };
                    }
                }
                letters = network.hop(letters);
            }
        }
        assert_eq!(network.believes(), is_believed, "key {key}, stripped: {strips}");
    }
}

#[test]
fn a_relay_cannot_hide_a_removal_from_an_answer() {
    let tamperings: [fn(&mut Statement); 3] = [
        |_| {},
        |statement| statement.view.voters.push(PEER),
        |statement| (statement.view.last_id, statement.signature) = (ME, None),
    ];
    for tamper in tamperings {
        let mut network = Network::new(5, &CHAIN[..2]);
        network.apply_removal_at(2);
        for _ in 0..10 {
            let calls = network.hear(ms(1000), 0);
            network.deliver(calls, tamper);
            assert!(!network.believes());
        }
    }
}

#[test]
fn a_new_process_is_not_confirmed_by_answers_from_before_it_spoke() {
    let mut network = Network::new(5, &[(0, 1), (0, 2)]);
    assert!(network.confirms(ms(0), 0));
    let calls = network.hear(ms(1), 1);
    assert!(!network.believes());
    let answers = network.hop(calls);
    network.hear(ms(1), 2);
    network.hop(answers);
    assert!(!network.believes());
    assert!(network.confirms(CALL_INTERVAL_MIN, 2));
}

#[test]
fn an_answer_to_a_guess_at_a_later_call_does_not_count() {
    let mut network = Network::new(5, &[(0, 2)]);
    let challenge = Challenge { number: 1, nonce: [0; 16] };
    let content = Content::Call { challenge, version: None, wants_chain: false };
    let answers = network.hop(vec![(ME, MemberId(2), Routed { behind: vec![], ahead: vec![], content })]);
    network.hear(ms(1), 0);
    network.hop(answers);
    assert!(!network.believes());
}

#[test]
fn an_answer_counts_however_late_it_is_and_however_often_the_peer_was_absent_meanwhile() {
    let mut network = Network::new(5, &[(0, 1), (0, 2)]);
    let first = network.hear(ms(0), 0);
    (0..1000).for_each(|count| _ = network.hear(if count % 20 == 0 { 2 * ABSENCE } else { ms(500) }, 0));
    network.deliver(first, |_| {});
    assert!(network.believes());
}

#[test]
fn a_peer_is_called_once_while_it_stutters_and_again_after_it_has_been_steady() {
    let mut network = Network::new(7, &CHAIN);
    assert!(network.confirms(ms(0), 0));
    assert!(network.hear(ABSENCE, 0).is_empty() && network.believes(), "a short cut needs no call");
    let calls = network.hear(ABSENCE + ms(1), 0);
    assert!(!network.believes());
    network.deliver(calls, |_| {});
    for _ in 0..5 {
        assert!(network.hear(2 * ABSENCE, 0).is_empty() && network.believes());
    }
    (0..5).for_each(|_| _ = network.hear(STEADY_AFTER / 5, 0));
    assert!(!network.hear(2 * ABSENCE, 0).is_empty() && !network.believes());
}

#[test]
fn one_of_three_waits_a_little_for_the_third_and_for_as_long_as_that_objects() {
    assert!(Network::new(2, &[]).confirms(ms(0), 0) && Network::new(3, &CHAIN[..2]).confirms(ms(0), 0));
    let mut network = Network::new(3, &CHAIN[..2]);
    network.apply_removal_at(2);
    assert!(!(0..10).any(|_| network.confirms(ms(1000), 0)));
    network.links.pop();
    assert_eq!([OBJECTION_TIME - ms(1), ms(1)].map(|time| network.confirms(time, 0)), [false, true]);
}

#[test]
fn a_flood_of_calls_fills_no_more_than_the_outbox() {
    let mut network = Network::new(3, &CHAIN);
    let call = network.hear(ms(0), 0).swap_remove(0).2;
    let (receiver, applied) = &mut network.replicas[1];
    (0..2 * MEMBERSHIP_CHECK_MESSAGES_MAX)
        .for_each(|_| receiver.handle_message(ms(0), ME, call.clone(), applied));
    assert_eq!(receiver.take_messages().len(), MEMBERSHIP_CHECK_MESSAGES_MAX);
}

#[test]
fn a_bounded_amount_of_batches_waits_for_its_own_process_to_be_confirmed() {
    for (process, count) in [(0, 4), (1, 0)] {
        let mut network = Network::new(7, &CHAIN);
        network.hear(ms(0), 0);
        (0..9).for_each(|_| network.replicas[0].0.hold(PEER, &vec![0; UNCONFIRMED_BYTES_MAX / 4]));
        assert!(network.replicas[0].0.take_held().is_empty());
        assert!(network.confirms(CALL_INTERVAL_MIN, process));
        assert_eq!(network.replicas[0].0.take_held().len(), count);
    }
}

/// They may be alone in holding that slot, so a majority of those that stay must be able to get it from them.
#[test]
fn members_that_tell_of_their_own_removal_can_hand_it_over() {
    for staying in [&[0][..], &[0, 3, 4]] {
        let mut network = Network::new(staying.len() as u32 + 2, &[(0, 1), (0, 2), (0, 3)]);
        for (_, applied) in &mut network.replicas[1..=2] {
            let members = Members { version: 2, ..members(staying.iter().copied()) };
            *applied = Checkpoint { last_id: applied.last_id, ..Checkpoint::genesis(members) };
        }
        assert!(network.confirms(ms(0), 0) || network.confirms(OBJECTION_TIME, 0));
    }
}
