use quorumline_flow::limits::MESSAGE_BYTES_MAX;
use quorumline_state::{Answer, ClientId, RequestId, RequestKey, ServiceName};

use super::*;

const NOW: Duration = Duration::ZERO;
const OWNER: MemberId = MemberId(1);
const PEER: MemberId = MemberId(2);
const INCARNATION: Incarnation = Incarnation { member: OWNER, generation: 1, nonce: 7 };

fn part(incarnation: Incarnation, commands: usize) -> LanePart {
    LanePart { incarnation, batches: 3..5, commands }
}

fn written(first: usize) -> Option<Outcome> {
    Some(Outcome::Written { first: first as u64 })
}

fn failed(conditions: usize) -> Option<Outcome> {
    Some(Outcome::ConditionFailed { current: vec![u64::MAX; conditions].into() })
}

/// What the owner is sent of a slot with one command of another lane, and then these of its own.
fn messages(outcomes: &[Option<Outcome>]) -> Vec<Bytes> {
    let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence: 0 };
    let request = RequestKey { service: ServiceName::root(), id, fingerprint: 0 };
    let answer =
        |outcome: &Option<Outcome>| Some(Answer { request: request.clone(), outcome: outcome.clone()? });
    let answers = [written(0)].iter().chain(outcomes).map(answer).collect();
    let parts =
        vec![part(Incarnation { member: MemberId(0), ..INCARNATION }, 1), part(INCARNATION, outcomes.len())];
    let mut sender = Outcomes::default();
    sender.handle_applied(
        &SlotAnswers {
            slot: 1,
            position: 1,
            tickets: Vec::new(),
            answers,
            parts,
            cost: 0,
            results_hash: 0,
            time_ms: 0,
        },
        |id| id == OWNER,
    );
    assert!(sender.take_messages(MemberId(0)).is_empty());
    sender.take_messages(OWNER)
}

fn received(messages: &[Bytes], own_incarnation: Incarnation, delivered: u64) -> Vec<Option<Outcome>> {
    let (mut owner, mut outcomes) = (Outcomes::default(), Vec::new());
    messages
        .iter()
        .for_each(|message| owner.handle_message(NOW, PEER, message, own_incarnation, delivered).unwrap());
    assert!(owner.poll_due(NOW).is_none(), "our own store gets its chance first");
    while let Some((from, forwarded)) = owner.poll_due(NOW + OUTCOMES_GRACE) {
        assert_eq!((from, forwarded.skipped), (PEER, outcomes.len()));
        outcomes.extend(forwarded.outcomes);
    }
    assert_eq!(owner.incoming_bytes, 0);
    outcomes
}

#[test]
fn the_owner_gets_its_own_outcomes_in_order_unless_it_has_applied_them_or_begun_another_incarnation() {
    let outcomes: Vec<_> = (1..1000).map(written).collect();
    let messages = messages(&outcomes);
    assert_eq!(received(&messages, INCARNATION, 3), outcomes);
    assert_eq!(received(&messages, INCARNATION, 5), []);
    assert_eq!(received(&messages, Incarnation { nonce: 8, ..INCARNATION }, 0), []);
}

#[test]
fn refusals_and_large_outcomes_are_sent_too() {
    let mut outcomes = vec![None, Some(Outcome::TooOld), Some(Outcome::Early), Some(Outcome::Denied)];
    outcomes.extend(vec![failed(1000); 9]);
    assert_eq!(received(&messages(&outcomes), INCARNATION, 0), outcomes);
}

#[test]
fn each_message_fits_a_link_and_few_wait_for_one_peer() {
    let messages = messages(&vec![failed(OUTCOME_WORDS_MAX / OUTCOMES_PER_MESSAGE_MAX); 100_000]);
    assert!(messages.iter().all(|message| message.len() <= MESSAGE_BYTES_MAX));
    assert!(messages.concat().len() <= OUTCOMES_UNSENT_BYTES_MAX + MESSAGE_BYTES_MAX);
}

#[test]
fn a_flood_of_messages_takes_bounded_memory() {
    let (mut owner, message) =
        (Outcomes::default(), messages(&vec![None; OUTCOMES_PER_MESSAGE_MAX]).remove(0));
    (0..10_000).for_each(|_| owner.handle_message(NOW, PEER, &message, INCARNATION, 0).unwrap());
    let outcomes: usize = owner.incoming.iter().map(|(.., forwarded)| forwarded.outcomes.capacity()).sum();
    assert!(outcomes * size_of::<Option<Outcome>>() <= OUTCOMES_KEPT_BYTES_MAX + MESSAGE_BYTES_MAX);
}

#[test]
fn what_no_honest_peer_sends_is_refused() {
    let mut owner = Outcomes::default();
    let lies = [
        (60_000, 0, vec![None; 60_000]),
        (1, 0, vec![written(1); 2]),
        (1, usize::MAX, vec![written(1)]),
        (5, 0, vec![failed(1000); 5]),
    ];
    for (commands, skipped, outcomes) in lies {
        let lie = Forwarded { part: part(INCARNATION, commands), skipped, outcomes, position: 1 };
        let message = postcard::to_extend(&lie, vec![TAG]).unwrap();
        assert_eq!(owner.handle_message(NOW, PEER, &message, INCARNATION, 0), Err(Malformed::OutOfRange));
    }
    let whole = messages(&[written(1)]).remove(0);
    assert!(
        (1..whole.len()).all(|end| owner.handle_message(NOW, PEER, &whole[..end], INCARNATION, 0).is_err())
    );
    assert!(owner.next_due().is_none());
}

#[test]
fn outcomes_are_sent_once_more_to_an_owner_that_still_lacks_their_slot() {
    for (applied_slot, copies) in [(0, 1), (1, 0)] {
        let (mut sender, lacks) = (Outcomes::default(), |_, slot| applied_slot < slot);
        let (answers, parts) = (vec![None], vec![part(INCARNATION, 1)]);
        let slot = SlotAnswers {
            slot: 1,
            position: 1,
            tickets: Vec::new(),
            answers,
            parts,
            cost: 0,
            results_hash: 0,
            time_ms: 0,
        };
        sender.handle_applied(&slot, |_| true);
        let sent = [0, 1, 2].map(|repeats| {
            sender.repeat(NOW + OUTCOMES_REPEAT * repeats, lacks);
            sender.take_messages(OWNER).len()
        });
        assert_eq!((sent, sender.kept_bytes), ([1, copies, 0], 0));
    }
}

#[test]
fn an_owner_asks_for_what_is_overdue_and_gets_a_bounded_answer_from_a_bounded_store() {
    let (mut sender, mut owner) = (Outcomes::default(), Outcomes::default());
    for slot in 0..50_000 {
        let parts = vec![LanePart { incarnation: INCARNATION, batches: slot..slot + 1, commands: 1 }];
        let answers = SlotAnswers {
            slot,
            position: 1,
            tickets: Vec::new(),
            answers: vec![None],
            parts,
            cost: 0,
            results_hash: 0,
            time_ms: 0,
        };
        sender.handle_applied(&answers, |_| true);
        sender.repeat(OUTCOMES_REPEAT * slot as u32, |_, _| true);
        sender.take_messages(OWNER);
    }
    assert!(sender.spare[&OWNER].1 <= OUTCOMES_SPARE_BYTES_MAX);
    let mut looks = 0..;
    let mut answer_to = |unanswered: &[u64]| {
        let now = OUTCOMES_ASK_INTERVAL * looks.next().unwrap();
        owner.ask_for_overdue(
            now,
            (INCARNATION, 50_000, 50_000),
            unanswered.iter().copied(),
            [PEER].into_iter(),
        );
        owner
            .take_messages(PEER)
            .iter()
            .for_each(|ask| sender.handle_message(now, OWNER, ask, INCARNATION, 0).unwrap());
        sender.take_messages(OWNER)
    };
    let first_batch =
        |message: &Bytes| postcard::from_bytes::<Forwarded>(&message[1..]).unwrap().part.batches.start;
    let answers =
        [(); 3].map(|()| Vec::from_iter(answer_to(&[7, 49_000, 49_000, 49_002]).iter().map(first_batch)));
    assert_eq!(answers, [vec![], vec![], vec![49_000, 49_002]]);
    let bytes = answer_to(&Vec::from_iter(0..50_000)).concat().len();
    assert!((OUTCOMES_ANSWER_BYTES_MAX..OUTCOMES_ANSWER_BYTES_MAX + 100).contains(&bytes));
    sender.repeat(Duration::MAX / 2, |_, _| false);
    assert!(sender.spare.is_empty());
}

#[test]
fn golden_outcomes() {
    quorumline_golden::check("outcomes", |page, _| {
        page.add_samples(|it: &Forwarded| postcard::to_stdvec(&(TAG, it)).unwrap());
        page.add_samples(|it: &Ask| postcard::to_stdvec(&(ASK_TAG, it)).unwrap());
    });
}
