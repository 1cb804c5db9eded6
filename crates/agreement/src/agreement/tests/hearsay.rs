//! A replica that hears only peers that lag still votes, and carries the votes of those behind it.

use super::*;
use crate::cut::Prefix;
use crate::limits::{LAG_SLOTS_MAX, MEMBERS_MAX, STATUS_LIFETIME};
use crate::members::Members;
use crate::message::Hearsay;
use crate::rolls::{Roll, Rolls};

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

/// Member 2 has been cut off since the cluster was copied, and has verified member 6 on the copy's disk. We have gone on.
#[test]
fn it_takes_no_word_of_a_log_that_cannot_be_ours() {
    let in_the_copy =
        |run| [Prefix { run: LANE, count: 9 }, Prefix { run, count: FAR }].into_iter().collect();
    let other_start = Run { nonce: 7, ..LANE };
    for cut in [in_the_copy(run(0, 9)), in_the_copy(run(3, 2)), in_the_copy(other_start), cut(LANE, 4)] {
        let mut agreement = voter(7, &[1]);
        agreement.apply_through(5);
        [1, 3].into_iter().for_each(|member| agreement.hear(status(member, 5)));
        let applied = LogPoint { slot: FAR, cut };
        agreement.hear_say(2, Hearsay { source: MemberId(6), applied, ..word_of(FAR) });
        assert_eq!(agreement.proposable(), after(5).cut, "nobody has any other batch");
        assert!(agreement.slot_by_hearsay() == 0 && agreement.hearsay_to_tell().is_none());
    }
}

/// Member 6 was removed, and has told member 2 that some other replica has applied batches which do not exist.
#[test]
fn it_takes_no_second_hand_word_from_a_peer_that_has_missed_a_removal() {
    let members = Members { version: 1, ..members(0..6) };
    let applied = Checkpoint { slot: 5, last_id: MemberId(6), ..Checkpoint::genesis(members) };
    let knows_of_it = Rolls::default().address(NOW, MemberId(0), &applied);
    for (roll, hops, believed) in [(Roll::default(), 1, 0), (Roll::default(), 0, FAR), (knows_of_it, 1, FAR)]
    {
        let mut agreement = voter(7, &[1]);
        agreement.history = History::new(applied.clone());
        agreement.hear(Status { roll, ..status(2, 0) });
        agreement.receive(2, &Message::Hearsay(Hearsay { hops, ..word_of(FAR) }));
        assert_eq!((agreement.slot_by_hearsay(), agreement.proposable().count(LANE)), (believed, believed));
    }
}

/// Member 2 passes the removed member's word on as its links return, and applies the removal a moment later.
#[test]
fn word_from_a_peer_that_had_missed_a_removal_does_not_count_once_it_has_caught_up() {
    let members = Members { version: 1, ..members(0..6) };
    let applied = Checkpoint { slot: 5, last_id: MemberId(6), ..Checkpoint::genesis(members) };
    let roll = Rolls::default().address(NOW, MemberId(0), &applied);
    // We may have missed the removal too, when the word came.
    for had_applied_it in [true, false] {
        let mut agreement = voter(7, &[1]);
        if had_applied_it {
            agreement.history = History::new(applied.clone());
        }
        agreement.hear_say(2, Hearsay { hops: 1, ..word_of(FAR) });
        agreement.history = History::new(applied.clone());
        agreement.hear(Status { number: 1, roll: roll.clone(), ..status(2, 5) });
        assert!(agreement.hearsay_to_tell().is_none(), "every replica would believe us");
        assert_eq!(agreement.slot_by_hearsay(), 0);
    }
}

/// The same word is overtaken by the status in which member 2 shows that it has applied the removal.
#[test]
#[should_panic(expected = "known issue: it would propose a removed member's batches")]
fn word_from_a_peer_that_had_missed_a_removal_does_not_count_however_late_it_comes() {
    let members = Members { version: 1, ..members(0..6) };
    let applied = Checkpoint { slot: 5, last_id: MemberId(6), ..Checkpoint::genesis(members) };
    let mut agreement = voter(7, &[1]);
    agreement.history = History::new(applied.clone());
    agreement.hear(Status { roll: Rolls::default().address(NOW, MemberId(0), &applied), ..status(2, 5) });
    agreement.receive(2, &Message::Hearsay(Hearsay { hops: 1, ..word_of(FAR) }));
    assert_eq!(
        agreement.proposable().count(LANE),
        0,
        "known issue: it would propose a removed member's batches"
    );
}

/// Nothing has been written here since the copy was made, and there only member 6 has written. It reaches only member 2.
#[test]
#[should_panic(expected = "known issue: it would propose a copy's batches")]
fn a_replica_that_has_applied_nothing_since_a_copy_takes_no_word_of_the_copys_log() {
    let mut agreement = voter(7, &[1]);
    agreement.apply_through(5);
    [1, 3, 4, 5].into_iter().for_each(|member| agreement.hear(status(member, 5)));
    let cut = [Prefix { run: LANE, count: 5 }, Prefix { run: run(6, 2), count: FAR }].into_iter().collect();
    let applied = LogPoint { slot: FAR, cut };
    agreement.hear_say(2, Hearsay { source: MemberId(6), applied, ..word_of(FAR) });
    assert_eq!(agreement.proposable(), after(5).cut, "known issue: it would propose a copy's batches");
}

#[test]
fn it_passes_on_nothing_from_a_peer_once_another_says_that_it_is_removed() {
    let members = Members { version: 1, ..members(0..6) };
    let applied = Checkpoint { slot: 5, last_id: MemberId(6), ..Checkpoint::genesis(members) };
    let roll = Rolls::default().address(NOW, MemberId(0), &applied);
    let claims: [fn(&mut Agreement); 2] =
        [|agreement| agreement.hear(status(6, FAR)), |agreement| agreement.hear_say(6, word_of(FAR))];
    for claim in claims {
        let mut agreement = voter(7, &[1]);
        claim(&mut agreement);
        assert!(agreement.hearsay_to_tell().is_some());
        agreement.hear(Status { roll: roll.clone(), ..status(2, 5) });
        assert!(agreement.hearsay_to_tell().is_none());
    }
}

#[test]
fn it_takes_word_of_a_run_that_a_peer_may_have_lost_before_it_was_synced() {
    let mut agreement = voter(7, &[1]);
    let applied = LogPoint { slot: FAR, cut: cut(Run { nonce: 7, ..run(2, 1) }, 1) };
    agreement.hear_say(2, Hearsay { applied, ..word_of(FAR) });
    assert_eq!(agreement.slot_by_hearsay(), FAR);
}

#[test]
fn a_question_that_comes_round_again_is_passed_on_only_once_in_a_retry_delay() {
    let mut agreement = voter(7, &[1]);
    agreement.hear(Status { history_from: FAR, ..status(1, FAR) });
    let vote = Vote { slot: agreement.applied().era.slot(FAR + 1), disk: DiskId(1), register: hedger() };
    let question = Message::Question { vote, unheard: vec![MemberId(6)] };
    for _ in 0..3 {
        (0..100).for_each(|round| _ = agreement.receive(1 + round % 4, &question));
        assert_eq!(agreement.outbox(5), [encode(&question)]);
        agreement.now += agreement.backstop.retry_delay();
    }
}
