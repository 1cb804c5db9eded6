//! A replica that hears only peers that lag still votes, and carries the votes of those behind it.

use super::*;
use crate::limits::{LAG_SLOTS_MAX, MEMBERS_MAX, STATUS_LIFETIME};
use crate::message::Hearsay;

const FAR: u64 = 10 * LAG_SLOTS_MAX;

/// Member 1 has applied and synced this slot, and the peer that hears it must copy.
pub(super) fn word_of(slot: u64) -> Hearsay {
    let (applied, durable) = (after(slot).point(), after(slot).point());
    Hearsay { source: MemberId(1), hops: 0, applied, durable, is_out_of_reach: true }
}

impl Agreement {
    /// A peer that is at the start of the log passes this on.
    pub(super) fn hear_say(&mut self, from: u32, hearsay: Hearsay) {
        self.hear(status(from, 0));
        self.receive(from, &Message::Hearsay(hearsay));
    }
}

#[test]
fn it_passes_on_how_far_a_peer_is_only_while_it_lags() {
    for (applied, history_from, told) in
        [(LAG_SLOTS_MAX, 1, None), (FAR, 1, Some(false)), (LAG_SLOTS_MAX, 2, Some(true))]
    {
        let mut agreement = voter(7, &[1]);
        agreement.hear(Status { history_from, lanes: vec![holding(LANE, applied, 5)], ..status(1, applied) });
        let hearsay = agreement.hearsay_to_tell();
        assert!(hearsay.iter().all(|it| it.applied.slot == applied && it.applied.cut == cut(LANE, applied)));
        assert_eq!(hearsay.map(|it| it.is_out_of_reach), told);
        agreement.now += 2 * STATUS_LIFETIME;
        assert!(agreement.hearsay_to_tell().is_none(), "that peer has fallen silent");
    }
}

#[test]
fn it_votes_across_batches_that_a_peer_says_another_has_applied() {
    let mut agreement = voter(7, &[1]);
    let slot = agreement.applied().era.slot(FAR + 1);
    let opens = Some((slot, value(LANE, FAR + 1)));
    agreement.keep(&Batch::new(Header { opens, ..header(LANE, FAR) }, &[b"command"]), None);
    agreement.play(|_| {});
    assert_eq!(agreement.recorder.votes(), 0);
    agreement.hear_say(2, word_of(FAR));
    agreement.play(|_| {});
    assert!(agreement.recorder.get(slot).unwrap().register.backed().is_some());
    assert!(agreement.slot_by_hearsay() == FAR && !agreement.is_behind(), "there is nobody to copy yet");
    agreement.now += 2 * STATUS_LIFETIME;
    agreement.hear(status(2, 0));
    assert_eq!(agreement.slot_by_hearsay(), 0, "that peer no longer says so");
}

#[test]
fn it_takes_no_word_about_a_replica_that_it_knows_better() {
    let knowledge: [fn(&mut Agreement); 3] = [
        |agreement| agreement.hear(status(1, 0)),
        |agreement| agreement.hear(status(3, FAR)),
        |agreement| {
            agreement.handle_hello(MemberId(1), &founder(7).hello());
            agreement.handshakes.handle_difference(MemberId(1));
        },
    ];
    for know in knowledge {
        let mut agreement = voter(7, &[1]);
        know(&mut agreement);
        agreement.hear_say(2, word_of(FAR));
        assert_eq!((agreement.slot_by_hearsay(), agreement.lanes.applied_somewhere().count(LANE)), (0, 0));
    }
}

#[test]
fn word_of_a_dead_replica_does_not_go_round_for_ever() {
    let mut agreement = voter(7, &[1]);
    let rounds = std::iter::successors(Some(word_of(FAR)), |hearsay| {
        agreement.hear_say(2, hearsay.clone());
        agreement.hearsay_to_tell()
    });
    assert_eq!(rounds.take(100).count(), MEMBERS_MAX);
}

/// The chain is 1, we, 2 and 3. Member 1 has had the votes of all but 3, whose disk the log has named since we fell behind.
#[test]
fn it_asks_for_a_vote_through_a_voter_that_has_been_heard_and_hands_the_answer_back() {
    let mut agreement = voter(7, &[1]);
    agreement.hear(Status { history_from: FAR, ..status(1, FAR) });
    let slot = agreement.applied().era.slot(FAR + 1);
    let [theirs, last] = [1, 33].map(|disk| Vote { slot, disk: DiskId(disk), register: hedger() });
    let question = Message::Question { vote: theirs, unheard: (3..7).map(MemberId).collect() };
    agreement.receive(1, &question);
    assert_eq!(agreement.outbox(2), [encode(&question)]);
    let answer = Message::Register(last);
    for expected in [vec![encode(&answer)], Vec::new()] {
        agreement.receive(2, &answer);
        assert_eq!(agreement.outbox(1), expected);
    }
    agreement.play(|_| {});
    agreement.receive(1, &question);
    assert!(agreement.outbox(1).contains(&encode(&answer)) && agreement.outbox(2).is_empty());
}
