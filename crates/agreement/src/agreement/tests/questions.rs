//! A replica that lags carries the questions and votes of those behind it.

use super::*;
use crate::limits::LAG_SLOTS_MAX;

const FAR: u64 = 10 * LAG_SLOTS_MAX;

/// The chain is 1, we, 2 and 3. Member 1 has had the votes of all but 3, whose disk the log has named since we fell behind.
#[test]
fn it_asks_for_a_vote_through_a_voter_that_has_been_heard_and_hands_the_answer_back() {
    let mut agreement = voter(7, &[1]);
    agreement.hear(Status { history_from: FAR, ..status(1, FAR) });
    let slot = agreement.applied().era.slot(FAR + 1);
    let [theirs, last] = [1, 33].map(|disk| Vote { slot, ..vote(disk, hedger()) });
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

#[test]
fn a_question_that_comes_round_again_is_passed_on_only_once_in_a_retry_delay() {
    let mut agreement = voter(7, &[1]);
    agreement.hear(Status { history_from: FAR, ..status(1, FAR) });
    let vote = Vote { slot: agreement.applied().era.slot(FAR + 1), ..vote(1, hedger()) };
    let question = Message::Question { vote, unheard: vec![MemberId(6)] };
    for _ in 0..3 {
        (0..100).for_each(|round| _ = agreement.receive(1 + round % 4, &question));
        assert_eq!(agreement.outbox(5), [encode(&question)]);
        agreement.now += agreement.backstop.retry_delay();
    }
}
