//! Comparing logs with peers, and messages that contradict what we hold.

use super::*;
use crate::checksum::{Checksum, Comparison};
use crate::codec::Malformed;
use crate::message::{Answer, Hello, LogEnd};

/// The status of a peer whose checksum at slot 5 is not ours.
fn differing(member: u32, since: u64) -> Status {
    let comparison = Comparison { slot: 5, checksum: Checksum { since, sum: 7 } };
    Status { comparison: Some(comparison), ..status(member, 5) }
}

/// The same in a hello to `agreement`, from member 1 or 2, which agree with each other.
fn differing_hello(agreement: &Agreement, has_noticed: bool) -> Message<'static> {
    let process = xxhash_rust::xxh3::xxh3_64(&[0; 32]);
    Message::Hello(Box::new(Hello {
        log: agreement.hello().log.map(|log| LogEnd { checksum: Checksum { since: 0, sum: 7 }, ..log }),
        allies: vec![MemberId(1), MemberId(2)],
        answer: Some(Answer { process, finding: Default::default(), has_diverged: has_noticed }),
        ..agreement.hello()
    }))
}

#[test]
fn a_peer_whose_checksum_of_the_same_slots_differs_is_ignored_until_it_is_removed() {
    let mut agreement = start(after(5), 0, Vec::new());
    agreement.hear(differing(1, 3));
    agreement.hear(differing(2, 0));
    assert!(agreement.diverged().eq([MemberId(2)]));
    let era = Era::new(members(0..2).into(), 6, Vec::new());
    agreement.handle_restored(Checkpoint { era, ..after(6) });
    agreement.review_peers();
    assert_eq!(agreement.diverged().count(), 0);
}

#[test]
fn we_stop_only_once_the_majority_that_differs_from_us_has_noticed_too() {
    for has_noticed in [false, true] {
        let mut agreement = start(after(5), 0, Vec::new());
        agreement.receive(1, &differing_hello(&agreement, true));
        agreement.receive(2, &differing_hello(&agreement, has_noticed));
        assert_eq!(agreement.diverged().count(), 2);
        assert_eq!(agreement.fork().is_some(), has_noticed);
    }
}

#[test]
fn a_peer_is_offered_our_checksum_at_the_last_slot_that_both_have_applied() {
    let offered =
        |agreement: &Agreement, applied| agreement.history.comparison_for(applied).map(|offer| offer.slot);
    let mut agreement = founder(3);
    agreement.apply_through(3);
    assert_eq!([2, 9].map(|applied| offered(&agreement, applied)), [Some(2), Some(3)]);
    assert_eq!(offered(&start(empty_store(), 0, Vec::new()), 0), None);
}

#[test]
fn a_decision_contradicts_an_applied_slot_only_in_that_slots_own_era() {
    let mut agreement = founder(3);
    agreement.apply_through(1);
    agreement.handle_durable(1);
    agreement.retire();
    let void = after(0).era.after(0, &Value { cut: Cut::default(), next: Some(vec![LANE]) }).slot(1);
    let errors = [first_slot(), void].map(|slot| {
        let decided = encode(&Message::Decided { slot, value: value(LANE, 2) });
        agreement.handle_message(NOW, MemberId(1), &decided).err()
    });
    assert_eq!(errors, [Some(Malformed::Conflict), None]);
}

#[test]
fn a_batch_whose_opening_is_refused_is_kept_because_a_decided_cut_may_name_it() {
    let mut agreement = founder(3);
    agreement.recorder.hear_opening(NOW, first_slot(), value(LANE, 9));
    let second = Batch::new(Header { opens: Some((first_slot(), value(LANE, 1))), ..header(LANE, 0) }, &[]);
    assert!(agreement.handle_message(NOW, MemberId(1), &second.encoded).is_err());
    assert!(agreement.lanes.holds(&cut(LANE, 1)));
    assert_eq!(agreement.recorder.get(first_slot()).unwrap().opening, Some(value(LANE, 9)));
}

#[test]
fn a_forked_peers_position_is_not_reported() {
    let mut agreement = start(after(5), 0, Vec::new());
    for (member, whole_to) in [(1, 50), (2, 90)] {
        let coverage = crate::message::Coverage { whole_to, is_whole: true };
        agreement.receive(member, &Message::Report(Report { coverage, ..Report::default() }));
    }
    agreement.hear(differing(2, 0));
    assert_eq!(agreement.reported_position(), 50);
}
