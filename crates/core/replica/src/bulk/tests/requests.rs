//! How requests end.

use super::*;
use crate::limits::{BULK_KEPT_BYTES_MAX, BULK_RESPONSE_BYTES_MAX};

#[test]
fn many_requests_at_once_each_get_their_own_response() {
    let mut pair = Pair::new(Wire { packet_loss: 0.01, ..WIRE });
    let lengths = (0..200).map(|index| if index % 100 == 1 { 2 << 20 } else { index });
    let asked: BTreeMap<_, _> = lengths.map(|length| (pair.ask(length), Some(length))).collect();
    let responses = (0..200).map(|_| pair.response()).map(|(id, length, _)| (id, length));
    assert_eq!(responses.collect::<BTreeMap<_, _>>(), asked);
}

#[test]
fn a_retry_is_sent_after_a_pause() {
    let (mut pair, bytes) = (Pair::new(WIRE), Bytes::copy_from_slice(&7usize.to_be_bytes()));
    pair.ends[ASKER].bulk.asker.ask(pair.now, Request { id: 1, peer: SOURCE as u32, bytes, retry: true });
    assert!(matches!(pair.response(), (1, Some(7), waited) if (ms(140)..ms(160)).contains(&waited)));
}

#[test]
fn a_request_fails_at_once_if_its_response_is_too_large_or_its_asker_is_not_welcome() {
    let mut pair = Pair::new(WIRE);
    let fails_at_once = |pair: &mut Pair, length| {
        pair.ask(length);
        matches!(pair.response(), (_, None, waited) if waited < ms(200))
    };
    assert!(fails_at_once(&mut pair, BULK_RESPONSE_BYTES_MAX + 1) && !fails_at_once(&mut pair, 100));
    for end in [SOURCE, ASKER] {
        pair.ends[end].is_welcome = false;
        assert!(fails_at_once(&mut pair, 100));
        pair.ends[end].is_welcome = true;
    }
}

#[test]
fn a_peer_that_is_removed_gets_no_more_of_a_response_that_is_under_way() {
    let mut pair = Pair::new(WIRE);
    pair.ask(8 << 20);
    pair.run(ms(300));
    (pair.ends[SOURCE].is_welcome, pair.piece_bytes) = (false, 0);
    assert_eq!((pair.response().1, pair.piece_bytes), (None, 0));
}

#[test]
fn a_request_fails_when_the_peer_falls_silent_and_the_next_starts_afresh() {
    let mut pair = Pair::new(WIRE);
    let held = pair.ask_with("hold".into());
    pair.ask(100);
    assert_eq!(pair.response().1, Some(100));
    pair.wire.packet_loss = 1.0;
    assert!(matches!(pair.response(), (id, None, waited) if id == held && waited < ms(2500)));
    pair.ask(100);
    assert_eq!(pair.response().1, None);
    pair.wire.packet_loss = 0.0;
    pair.run(ms(200));
    pair.ask(100);
    assert!(matches!(pair.response(), (_, Some(100), waited) if waited < ms(200)));
}

#[test]
fn a_source_whose_disk_hangs_is_given_up_although_its_link_answers() {
    let mut pair = Pair::new(WIRE);
    pair.ask_with("hold".into());
    assert!(matches!(pair.response(), (_, None, waited) if (ms(10_000)..ms(10_100)).contains(&waited)));
}

/// The abandoned response would take the link 80 s.
#[test]
fn an_abandoned_response_does_not_hold_up_the_next() {
    let mut pair = Pair::new(Wire { bytes_per_s: 25e3, ..WIRE });
    pair.ask(2 << 20);
    pair.run(ms(5000));
    pair.ends[ASKER].bulk.asker.cancel();
    let id = pair.ask(100);
    assert!(matches!(pair.response(), (next, Some(100), waited) if next == id && waited < ms(5000)));
}

#[test]
fn a_response_is_never_put_together_from_the_answers_of_two_processes() {
    let mut pair = Pair::new(WIRE);
    pair.ask(4 << 20);
    pair.run(ms(400));
    pair.ends[SOURCE].bulk = Bulk::new(3);
    assert_eq!((pair.response().1, pair.answers), (Some(4 << 20), 2));
}

#[test]
fn a_source_reads_little_ahead_of_its_link_and_keeps_nothing_for_an_asker_that_is_gone() {
    let mut pair = Pair::new(Wire { bytes_per_s: 250e3, ..WIRE });
    (0..60).for_each(|_| _ = pair.ask(1 << 20));
    pair.run(ms(2000));
    assert!(pair.answers <= 3, "it has read {} responses", pair.answers);

    let mut pair = Pair::new(Wire { bytes_per_s: 1e8, ..WIRE });
    (0..60).for_each(|_| _ = pair.ask(4 << 20));
    pair.run(ms(30));
    pair.wire.packet_loss = 1.0;
    pair.run(ms(11_000));
    assert!(
        usize::from(pair.answers) * (4 << 20) <= BULK_KEPT_BYTES_MAX
            && pair.ends[SOURCE].bulk.source.is_idle()
    );
}

#[test]
fn a_request_finishes_on_a_very_slow_path() {
    let mut pair = Pair::new(Wire { round_trip: ms(6000), ..WIRE });
    pair.ask(3);
    assert_eq!(pair.response().1, Some(3));

    let mut pair = Pair::new(Wire { round_trip: ms(30_000), ..WIRE });
    let is_answered = |_| (pair.ask(100_000), pair.response().1 == Some(100_000)).1;
    assert!((0..3).any(is_answered));
}

/// The response takes the link 16 s. Another peer answers ten requests a second, as one that lacks the log does.
#[test]
fn a_slow_source_gets_its_time_however_promptly_another_answers() {
    let (mut asker, slow, prompt) = (Asker::new(1), MemberId(1), MemberId(2));
    let request =
        |peer: MemberId| Request { id: peer.0.into(), peer: peer.0, bytes: Bytes::new(), retry: true };
    let capacity = |_| Some(Capacity { round_trip: Some(ms(40)), silence: ms(0), ..Capacity::default() });
    [slow, prompt].into_iter().for_each(|peer| asker.ask(ms(0), request(peer)));
    let mut asked_at = BTreeMap::new();
    for now in (0..30_000).step_by(10).map(ms) {
        for (peer, wants) in asker.tick(now, VERSION, capacity) {
            let Ok(Message::Wants(wants)) = Message::decode(&wants) else { panic!("an asker only asks") };
            for id in wants.requests.iter().map(|want| want.id) {
                if peer == prompt || now >= *asked_at.entry(id).or_insert(now) + ms(16_000) {
                    let piece =
                        message::Piece { asker: 1, id, response: 0, length: 0, offset: 0, bytes: &[] };
                    asker.handle_piece(now, peer, &piece, Bytes::new());
                }
            }
        }
        while let Some(response) = asker.poll_response() {
            let peer = MemberId(response.id as u32);
            if peer == slow && response.into_body().is_some() {
                return;
            }
            asker.ask(now, request(peer));
        }
    }
    panic!("every request to the slow source has expired");
}

/// A member with a bug may send anything. The responses are then wrong, which the store finds out.
#[test]
fn damaged_messages_cause_no_panic() {
    let mut pair = Pair::new(WIRE);
    let (now, mut control, mut accepted) = (pair.now, BTreeMap::new(), 0);
    for round in 0..2000 {
        let now = now + ms(20 * round);
        pair.ask(0);
        let [asker, source] = &mut pair.ends;
        // A damaged number can make the source ignore its asker for seconds.
        if round % 20 == 0 {
            source.bulk = Bulk::new(round as u32);
        }
        asker.bulk.tick(now, VERSION, &View(pair.now, &asker.links, true), &mut control);
        while let Some(Question { ticket, .. }) = source.bulk.source.poll_question(now) {
            source.bulk.source.handle_answer(ticket, pattern(5000, 0));
        }
        source.bulk.tick(now, VERSION, &View(pair.now, &source.links, true), &mut control);
        let mut messages = Vec::new();
        for (to, control) in std::mem::take(&mut control) {
            messages.extend(control.messages.into_iter().map(|message| (to.0 as usize, message)));
        }
        while let Some(piece) = source.bulk.source.poll_piece(now, VERSION, MemberId(ASKER as u32)) {
            messages.push((ASKER, piece));
        }
        for (to, message) in messages {
            let mut message = message.to_vec();
            if pair.random.random_bool(0.3) {
                let at = pair.random.random_range(0..message.len().min(32));
                message[at] = pair.random.random();
            }
            let End { bulk, links, .. } = &mut pair.ends[to];
            let (from, view) = (MemberId(1 - to as u32), View(pair.now, links, true));
            accepted += usize::from(bulk.handle_message(now, from, &message.into(), &view).is_ok());
        }
        while pair.ends[ASKER].bulk.asker.poll_response().map(Response::into_body).is_some() {}
    }
    assert!(accepted > 2000, "only {accepted} messages were taken");
}
