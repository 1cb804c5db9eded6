use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use quorumline_state::{ClientId, Request, RequestId, Write};
use quorumline_version::{ClusterVersion, VersionRange, readable};

use super::message::{Half, Scattered, encode_receipt};
use super::{Incoming, Outgoing, handle_message};
use crate::consensus::MemberId;
use crate::consensus::limits::BATCH_BYTES_MAX;
use crate::envelope::{PIECE, STUB};
use crate::limits::{AHEAD_HALF_LIFETIME, AHEAD_HALVES_MAX, AHEAD_PATIENCE};
use crate::screen::Append;

const US: MemberId = MemberId(9);
const PEERS: [MemberId; 4] = [MemberId(1), MemberId(2), MemberId(3), MemberId(4)];
const V4: ClusterVersion = ClusterVersion::V4;

fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

fn append(client: u64, after: Option<u64>, value_bytes: usize) -> Append {
    let id = RequestId { client: ClientId { issued_at: 0, nonce: client }, sequence: 5 };
    let value: Vec<u8> = (0..value_bytes).map(|index| (index / 251 + index) as u8).collect();
    Append::of(&Request { after, ..Request::append(id, vec![Write::put(None, value.into())]) })
}

/// One of five replicas, with a command of so many pieces and a little more that has waited since time 0. Each of its links
/// carries a piece in 10 ms.
fn waiting_with(pieces: usize) -> (Outgoing, Append) {
    let (mut outgoing, large) = (Outgoing::new(u64::MAX), append(1, None, pieces * BATCH_BYTES_MAX));
    outgoing.set_peers(PEERS.to_vec(), 3);
    outgoing.set_rate(100.0 * BATCH_BYTES_MAX as f64);
    assert!(outgoing.must_wait(&large));
    outgoing.push(ms(0), 7, large.key.id.client, large.command.clone());
    (outgoing, large)
}

fn waiting() -> (Outgoing, Append) {
    waiting_with(3)
}

/// The next piece, when no peer can pass one on.
fn poll_direct(outgoing: &mut Outgoing, to: MemberId) -> Option<Bytes> {
    outgoing.poll_piece(ms(0), (US, V4), to, |_| None)
}

fn send_all(outgoing: &mut Outgoing, to: MemberId) -> Vec<Bytes> {
    std::iter::from_fn(|| poll_direct(outgoing, to)).collect()
}

/// Stands in for the message of the batch that carries this piece.
fn batch(large: &Append, index: usize) -> Bytes {
    [&[1, 2, index as u8][..], &large.command[index * BATCH_BYTES_MAX..][..BATCH_BYTES_MAX]].concat().into()
}

fn incoming() -> Incoming {
    let mut incoming = Incoming::default();
    incoming.review(ms(0), PEERS.into_iter().chain([US]));
    incoming
}

fn receive(incoming: &mut Incoming, from: MemberId, message: &Bytes) -> Option<Bytes> {
    handle_message(ms(0), (from, true), message, (incoming, &mut Outgoing::default())).unwrap()
}

/// The origin and its peers, with a command of 40 pieces.
struct Cluster {
    origin: Outgoing,
    large: Append,
    peers: BTreeMap<MemberId, Incoming>,
}

impl Cluster {
    fn new() -> Self {
        let (origin, large) = waiting_with(40);
        Self { origin, large, peers: PEERS.map(|id| (id, incoming())).into() }
    }

    /// The links take turns until the origin has nothing left to send. Returns how many pieces it sent.
    fn send(&mut self, now: Duration, receipt_time: Duration) -> usize {
        let mut sent = 0;
        loop {
            let before = sent;
            for (id, peer) in &mut self.peers {
                let piece = self.origin.poll_piece(now, (US, V4), *id, |_| Some(receipt_time));
                sent += piece.inspect(|piece| assert_eq!(receive(peer, US, piece), None)).iter().count();
            }
            if sent == before {
                return sent;
            }
        }
    }

    /// These peers pass their pieces on, and all send receipts.
    fn pass_on(&mut self, helpers: &[MemberId]) {
        for (helper, to) in helpers.iter().flat_map(|helper| PEERS.map(|to| (*helper, to))) {
            while let Some(piece) = self.peers.get_mut(&helper).unwrap().poll_piece(V4, to) {
                assert_eq!(receive(self.peers.get_mut(&to).unwrap(), helper, &piece), None);
            }
        }
        for (id, receipt) in
            self.peers.iter_mut().filter_map(|(id, it)| Some((*id, it.poll_receipt(V4, US)?)))
        {
            handle_message(ms(0), (id, true), &receipt, (&mut incoming(), &mut self.origin)).unwrap();
        }
    }

    fn assert_stubs_suffice(&mut self, now: Duration) {
        assert!(self.origin.poll_due(now, false).is_some());
        for (id, peer) in &mut self.peers {
            for batch in (0..40).map(|index| batch(&self.large, index)) {
                let stub = self.origin.shorten(*id, batch.clone());
                assert!(stub.len() < 20);
                assert_eq!(receive(peer, US, &stub), Some(batch));
            }
        }
    }
}

#[test]
fn on_slow_links_one_copy_leaves_the_origin_and_the_command_waits_for_the_receipts() {
    let mut cluster = Cluster::new();
    assert_eq!(cluster.send(ms(0), ms(1)), 40);
    assert_eq!(cluster.origin.poll_due(ms(5), true), None);
    cluster.pass_on(&PEERS);
    cluster.assert_stubs_suffice(ms(5));
}

#[test]
fn pieces_go_directly_once_that_is_quicker_than_a_receipt() {
    for (receipt_ms, sent) in [(105, 30 + 4 * 10), (1000, 160)] {
        let mut cluster = Cluster::new();
        assert_eq!(cluster.send(ms(0), ms(receipt_ms)), sent);
        cluster.pass_on(&PEERS);
        cluster.assert_stubs_suffice(ms(0));
    }
}

#[test]
fn the_origin_itself_sends_what_a_peer_has_failed_to_pass_on() {
    let mut cluster = Cluster::new();
    cluster.send(ms(0), ms(1));
    cluster.pass_on(&PEERS[1..]);
    assert_eq!(cluster.send(AHEAD_PATIENCE, ms(1)), 0);
    assert_eq!(cluster.send(AHEAD_PATIENCE + ms(1), ms(1)), 3 * 10);
    cluster.assert_stubs_suffice(AHEAD_PATIENCE + ms(1));
}

#[test]
fn only_a_believed_member_may_send_another_origins_piece_and_only_its_origin_may_have_it_passed_on() {
    let piece =
        Scattered { origin: US, id: 3, onward: vec![PEERS[2]], piece: &[7; BATCH_BYTES_MAX] }.encode(V4);
    let stub = Half { tag: STUB, id: 3, bytes: Bytes::new() }.encode();
    let effects = |sender| {
        let mut incoming = incoming();
        handle_message(ms(0), sender, &piece, (&mut incoming, &mut Outgoing::default())).unwrap();
        (receive(&mut incoming, US, &stub).is_some(), incoming.poll_piece(V4, PEERS[2]).is_some())
    };
    let senders = [(US, true), (PEERS[0], true), (PEERS[0], false), (US, false)];
    assert_eq!(senders.map(effects), [(true, true), (true, false), (false, false), (false, false)]);
}

#[test]
fn a_scattered_piece_of_the_wrong_size_and_a_receipt_that_is_too_long_are_refused() {
    let short = Scattered { origin: US, id: 3, onward: Vec::new(), piece: b"short" }.encode(V4);
    for message in [short, encode_receipt(V4, &[1; AHEAD_HALVES_MAX + 1])] {
        assert!(handle_message(ms(0), (US, true), &message, (&mut incoming(), &mut waiting().0)).is_err());
    }
}

#[test]
fn a_batch_is_put_together_again_whichever_half_comes_first() {
    let (mut outgoing, large) = waiting();
    let [pieces, ..] = PEERS.map(|peer| send_all(&mut outgoing, peer));
    assert_eq!(outgoing.poll_due(ms(0), false), Some((7, large.command.clone())));
    assert_eq!(outgoing.prepaid_bytes(PEERS[0]), 3 * BATCH_BYTES_MAX);

    let mut incoming = incoming();
    for (index, piece) in pieces.into_iter().enumerate() {
        let stub = outgoing.shorten(PEERS[0], batch(&large, index));
        assert!(stub.len() < 20);
        let [first, second] = if index % 2 == 0 { [piece, stub] } else { [stub, piece] };
        assert_eq!([(); 2].map(|()| receive(&mut incoming, US, &first)), [None, None]);
        assert_eq!(receive(&mut incoming, US, &second), Some(batch(&large, index)));
    }
    assert_eq!(outgoing.prepaid_bytes(PEERS[0]), 0);
}

#[test]
fn a_batch_goes_whole_if_its_piece_was_not_sent_or_has_been_used_or_differs() {
    let (mut outgoing, large) = waiting();
    (0..2).for_each(|_| drop(poll_direct(&mut outgoing, PEERS[0])));
    PEERS[2..].iter().for_each(|peer| drop(send_all(&mut outgoing, *peer)));
    assert!(outgoing.poll_due(ms(0), true).is_some());
    let mut is_whole = |to, message: Bytes| outgoing.shorten(to, message.clone()) == message;
    let mut altered = batch(&large, 0).to_vec();
    altered[BATCH_BYTES_MAX] ^= 1;
    assert!(is_whole(PEERS[0], altered.into()));
    assert!(is_whole(PEERS[1], batch(&large, 0)) && is_whole(PEERS[0], batch(&large, 2)));
    assert!(!is_whole(PEERS[0], batch(&large, 1)) && is_whole(PEERS[0], batch(&large, 1)));
}

#[test]
fn a_minority_that_takes_no_pieces_adds_only_half_of_the_majoritys_time() {
    let (mut outgoing, _) = waiting();
    send_all(&mut outgoing, PEERS[0]);
    assert_eq!(outgoing.poll_due(ms(50), true), None);
    send_all(&mut outgoing, PEERS[1]);
    assert_eq!([100, 149].map(|at| outgoing.poll_due(ms(at), true)), [None, None]);
    assert!(outgoing.poll_due(ms(150), true).is_some());
}

/// Bug 536.
#[test]
fn a_command_waits_for_the_first_proposers_link_too_but_not_for_ever() {
    let (mut outgoing, _) = waiting();
    outgoing.first_proposer = Some(PEERS[3]);
    PEERS[..3].iter().for_each(|peer| drop(send_all(&mut outgoing, *peer)));
    assert_eq!([ms(0), AHEAD_PATIENCE - ms(1)].map(|at| outgoing.poll_due(at, true)), [None, None]);
    assert!(outgoing.poll_due(AHEAD_PATIENCE, true).is_some());
}

#[test]
fn a_command_that_only_one_link_takes_enters_the_lane_in_time_once_that_has_room() {
    let (mut outgoing, _) = waiting();
    send_all(&mut outgoing, PEERS[0]);
    assert_eq!([ms(0), AHEAD_PATIENCE - ms(1)].map(|at| outgoing.poll_due(at, true)), [None, None]);
    assert_eq!(outgoing.poll_due(AHEAD_PATIENCE, false), None);
    assert!(outgoing.poll_due(AHEAD_PATIENCE, true).is_some() && outgoing.is_empty());
}

#[test]
fn of_the_small_appends_only_those_in_the_same_ordered_stream_wait_behind_a_large_one() {
    let (outgoing, _) = waiting();
    let waits = |client, after| outgoing.must_wait(&append(client, after, 100));
    assert_eq!([waits(1, Some(4)), waits(1, None), waits(2, Some(4))], [true, false, false]);
}

#[test]
fn the_last_piece_that_the_last_link_takes_is_told_of_once() {
    let (mut outgoing, _) = waiting();
    let told = PEERS.map(|peer| {
        send_all(&mut outgoing, peer);
        outgoing.take_has_sent_last_piece()
    });
    assert_eq!(told, [false, false, false, true]);
    assert!(!outgoing.take_has_sent_last_piece() && outgoing.poll_due(ms(0), true).is_some());
}

#[test]
fn a_smaller_value_passes_another_clients_flood_but_not_its_own_clients() {
    let (mut outgoing, _) = waiting();
    for (ticket, client, bytes) in [(8, 1, 100), (9, 2, BATCH_BYTES_MAX)] {
        let append = append(client, None, bytes);
        outgoing.push(ms(0), ticket, append.key.id.client, append.command);
    }
    let mut due_after = |pieces| {
        PEERS.repeat(pieces).into_iter().for_each(|peer| drop(poll_direct(&mut outgoing, peer)));
        Vec::from_iter(std::iter::from_fn(|| outgoing.poll_due(ms(0), true)).map(|(ticket, _)| ticket))
    };
    assert_eq!([1, 3].map(&mut due_after), [vec![9], vec![7, 8]]);
}

#[test]
fn halves_are_kept_for_members_only_apart_for_each_and_up_to_a_bound_in_number_and_age() {
    let half = |tag, id| Half { tag, id, bytes: Bytes::new() }.encode();
    let mut incoming = incoming();
    let mut completes = |from, tag, id| receive(&mut incoming, from, &half(tag, id)).is_some();

    assert!(!completes(MemberId(20), PIECE, 0) && !completes(MemberId(20), STUB, 0));
    assert!(!completes(US, STUB, u64::MAX) && !completes(PEERS[1], PIECE, u64::MAX));
    assert!((0..AHEAD_HALVES_MAX as u64).all(|id| !completes(US, STUB, id)));
    assert!(!completes(US, PIECE, u64::MAX), "the oldest stub has been forgotten");
    assert!(completes(US, PIECE, 5));
    incoming.review(AHEAD_HALF_LIFETIME + ms(1), [US].into_iter());
    assert_eq!(receive(&mut incoming, US, &half(PIECE, 6)), None);
}

/// The majority takes every piece at once, and the others take none.
#[test]
fn the_waits_for_a_minority_do_not_add_up_along_the_queue() {
    let (mut outgoing, large) = waiting();
    (8..20).for_each(|ticket| outgoing.push(ms(0), ticket, large.key.id.client, large.command.clone()));
    PEERS[..2].iter().for_each(|peer| drop(send_all(&mut outgoing, *peer)));
    assert_eq!([10, 14].map(|at| outgoing.poll_due(ms(at), true)), [None, None]);
    assert_eq!(std::iter::from_fn(|| outgoing.poll_due(ms(15), true)).count(), 13);
}

#[test]
fn golden_messages() {
    quorumline_golden::check_at(VersionRange { oldest: V4, ..readable() }, "ahead", |page, version| {
        let scattered = Scattered { origin: US, id: 300, onward: PEERS[..2].to_vec(), piece: b"piece" };
        page.add(&scattered, scattered.encode(version));
        page.add([300, 302], encode_receipt(version, &[300, 302]));
    });
}
