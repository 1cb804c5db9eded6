use std::time::Duration;

use bytes::Bytes;
use quorumline_state::{ClientId, Request, RequestId, Write};

use super::{Half, Incoming, Outgoing};
use crate::consensus::MemberId;
use crate::consensus::limits::BATCH_BYTES_MAX;
use crate::envelope::STUB;
use crate::limits::{AHEAD_HALVES_MAX, AHEAD_WAIT_MAX};
use crate::screen::Append;

const US: MemberId = MemberId(9);
const PEERS: [MemberId; 4] = [MemberId(1), MemberId(2), MemberId(3), MemberId(4)];

fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

fn append(client: u64, after: Option<u64>, value_bytes: usize) -> Append {
    let id = RequestId { client: ClientId { issued_at: 0, nonce: client }, sequence: 5 };
    let value: Vec<u8> = (0..value_bytes).map(|index| (index / 251 + index) as u8).collect();
    Append::of(&Request { after, ..Request::append(id, vec![Write::put(None, value.into())]) })
}

/// One of five replicas, with a command of three pieces and a little more that has waited since time 0.
fn waiting() -> (Outgoing, Append) {
    let (mut outgoing, large) = (Outgoing::new(u64::MAX), append(1, None, 3 * BATCH_BYTES_MAX));
    outgoing.set_peers(PEERS.to_vec(), 3);
    assert!(outgoing.must_wait(&large));
    outgoing.push(ms(0), 7, large.key.id.client, large.command.clone());
    (outgoing, large)
}

fn send_all(outgoing: &mut Outgoing, to: MemberId) -> Vec<Bytes> {
    std::iter::from_fn(|| outgoing.poll_piece(to)).collect()
}

/// Stands in for the message of the batch that carries this piece.
fn batch(large: &Append, index: usize) -> Bytes {
    [&[1, 2, index as u8][..], &large.command[index * BATCH_BYTES_MAX..][..BATCH_BYTES_MAX]].concat().into()
}

#[test]
fn a_batch_is_put_together_again_whichever_half_comes_first() {
    let (mut outgoing, large) = waiting();
    let [pieces, ..] = PEERS.map(|peer| send_all(&mut outgoing, peer));
    assert_eq!(outgoing.poll_due(ms(0), false), Some((7, large.command.clone())));
    assert_eq!(outgoing.prepaid_bytes(PEERS[0]), 3 * BATCH_BYTES_MAX);

    let mut incoming = Incoming::default();
    for (index, piece) in pieces.into_iter().enumerate() {
        let stub = outgoing.shorten(PEERS[0], batch(&large, index));
        assert!(stub.len() < 20);
        let [first, second] = if index % 2 == 0 { [piece, stub] } else { [stub, piece] };
        assert_eq!(incoming.handle_message(US, first, true), None);
        assert_eq!(incoming.handle_message(US, second, true), Some(batch(&large, index)));
    }
    assert_eq!(outgoing.prepaid_bytes(PEERS[0]), 0);
}

#[test]
fn a_batch_goes_whole_if_its_piece_was_not_sent_or_has_been_used_or_differs() {
    let (mut outgoing, large) = waiting();
    (0..2).for_each(|_| drop(outgoing.poll_piece(PEERS[0])));
    assert!(outgoing.poll_due(AHEAD_WAIT_MAX, true).is_some());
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

#[test]
fn a_command_that_the_links_do_not_take_enters_the_lane_in_time_once_that_has_room() {
    let (mut outgoing, _) = waiting();
    assert_eq!(outgoing.poll_due(AHEAD_WAIT_MAX - ms(1), true), None);
    assert_eq!(outgoing.poll_due(AHEAD_WAIT_MAX, false), None);
    assert!(outgoing.poll_due(AHEAD_WAIT_MAX, true).is_some() && outgoing.is_empty());
}

#[test]
fn of_the_small_appends_only_those_in_the_same_ordered_stream_wait_behind_a_large_one() {
    let (outgoing, _) = waiting();
    let waits = |client, after| outgoing.must_wait(&append(client, after, 100));
    assert_eq!([waits(1, Some(4)), waits(1, None), waits(2, Some(4))], [true, false, false]);
}

#[test]
fn halves_are_kept_for_members_only_apart_for_each_and_up_to_a_bound() {
    let (mut outgoing, _) = waiting();
    let piece = outgoing.poll_piece(PEERS[0]).unwrap();
    let stub = |id| Half { tag: STUB, id, bytes: Bytes::new() }.encode();
    let mut incoming = Incoming::default();
    let mut completes = |from, message: &Bytes, is_member| {
        incoming.handle_message(from, message.clone(), is_member).is_some()
    };

    assert!(!completes(US, &piece, false) && !completes(US, &stub(u64::MAX), true));
    assert!(!completes(PEERS[1], &piece, true));
    assert!((0..AHEAD_HALVES_MAX as u64).all(|id| !completes(US, &stub(id), true)));
    assert!(!completes(US, &piece, true), "the oldest stub has been forgotten");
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
