//! Handing slots to the store, and knowing when it must copy a peer instead.

use super::*;
use crate::limits::STATUS_LIFETIME;

#[test]
fn it_is_behind_only_once_every_peer_that_is_ahead_has_dropped_its_next_slot() {
    let mut agreement = founder(3);
    agreement.hear(status(2, 0));
    assert!(!agreement.is_behind());
    agreement.hear(Status { history_from: 2, ..status(1, 9) });
    assert!(agreement.is_behind());
    agreement.hear(status(2, 9));
    assert!(!agreement.is_behind());
    agreement.set_retired(1);
    assert!(agreement.is_behind(), "it takes no more news of a retired slot");
}

/// Hazard 11. Member 2 may be unable to hear our requests.
#[test]
fn a_peer_that_has_our_next_slot_and_withholds_it_does_not_block_a_catch_up() {
    let mut agreement = founder(3);
    agreement.hear(status(2, 9));
    agreement.play(|moves| moves.give_up_on_claims());
    assert!(!agreement.is_behind(), "nobody has dropped the slot");
    agreement.hear(Status { history_from: 2, ..status(1, 9) });
    assert!(agreement.is_behind());
    agreement.apply_through(1);
    agreement.hear(Status { history_from: 3, ..status(1, 9) });
    assert!(!agreement.is_behind(), "each slot gets its own time");
}

#[test]
fn a_claim_counts_only_while_its_sender_is_heard() {
    let mut agreement = founder(3);
    agreement.hear(Status { history_from: 2, ..status(1, 9) });
    for (now, is_behind) in [(STATUS_LIFETIME, true), (STATUS_LIFETIME + ms(1), false)] {
        agreement.tick(now, |_| {});
        assert_eq!(agreement.is_behind(), is_behind);
    }
}

#[test]
fn the_slots_at_hand_are_ready_for_the_store_though_it_is_behind() {
    let mut agreement = founder(3);
    agreement.apply_through(1);
    agreement.hear(Status { history_from: 9, ..status(1, 9) });
    assert!(agreement.is_behind() && agreement.has_slot_for_store());
    assert_eq!(agreement.deliver_all(), 1);
    assert!(agreement.is_behind() && !agreement.has_slot_for_store());
}

#[test]
fn an_emptied_store_gets_no_slot_and_is_synced_nowhere_until_it_is_restored() {
    let mut agreement = founder(3);
    agreement.apply_through(2);
    agreement.handle_durable(2);
    agreement.handle_durable(1);
    assert_eq!(agreement.store.durable().slot, 2);
    agreement.handle_restored(empty_store());
    assert_eq!((agreement.deliver_all(), agreement.store.durable().slot), (0, 0));
    assert!(agreement.is_behind() && agreement.delivered().is_none());
    agreement.handle_restored(after(1));
    assert_eq!(agreement.deliver_all(), 1, "the history outlives a store");
    agreement.handle_durable(2);
    agreement.handle_restored(after(2));
    assert_eq!((agreement.store.durable().slot, agreement.history.len()), (2, 2));
}

#[test]
fn a_restored_store_counts_as_synced_only_once_it_is() {
    let mut agreement = founder(3);
    agreement.handle_restored(after(5));
    assert!(agreement.lanes.holds(&cut(LANE, 5)));
    agreement.handle_durable(4);
    assert_eq!(agreement.store.durable().slot, 0);
    agreement.handle_durable(5);
    assert_eq!(agreement.store.durable().slot, 5);
}

#[test]
fn an_empty_store_may_be_restored_to_the_start_of_the_log() {
    let mut agreement = start(empty_store(), 0, Vec::new());
    agreement.handle_restored(after(0));
    assert!(agreement.applied().is_known());
}

#[test]
fn a_store_is_behind_if_the_history_starts_after_its_next_slot() {
    let mut agreement = start(after(5), 0, Vec::new());
    assert!(!agreement.is_behind());
    agreement.handle_restored(after(4));
    assert!(agreement.is_behind());
}

#[test]
fn an_applied_slot_is_news_for_peers_and_is_replayed_after_a_restart() {
    let (mut agreement, slot) = (voter(5, &[]), first_slot());
    agreement.keep(&batch(LANE, 0), None);
    agreement.recorder.hear_opening(NOW, slot, value(LANE, 1));
    agreement.deliver();
    let mut records = agreement.sync();
    agreement.hear(Status { backed: agreement.recorder.backed().clone(), ..status(1, 0) });
    agreement.take_messages();
    assert!(agreement.recorder.backed().contains(slot) && agreement.tally.backers().len() == 1);
    assert!(!agreement.has_news());

    agreement.apply_through(1);
    assert!(agreement.tally.decided().contains(slot) && agreement.has_news());
    assert!(!agreement.recorder.backed().contains(slot) && agreement.tally.backers().len() == 0);
    assert!(agreement.lanes.holds(&cut(incarnation(1, 0), 9)), "a sealed lane holds up no vote");
    agreement.write_base();
    records.extend(agreement.sync());
    assert_eq!(start(after(0), 1, records).deliver_all(), 1);
}

#[test]
fn a_jump_sends_again_just_the_commands_whose_outcomes_it_skipped() {
    let mut agreement = founder(3);
    for ticket in 0..2 {
        agreement.own.submit(ticket, Bytes::new());
        agreement.own.flush(crate::testing::AT_START, |_| None);
    }
    agreement.handle_restored(Checkpoint { cut: cut(agreement.incarnation(), 1), ..after(1) });
    agreement.own.flush(crate::testing::AT_START, |_| None);
    assert_eq!([2, 2, 3].map(|count| agreement.own.deliver(count)), [Some(1), None, Some(0)]);
}

#[test]
fn the_status_tells_of_a_decision_only_if_it_was_for_the_opening() {
    for (opening, is_told) in [(1, true), (2, false)] {
        let mut agreement = founder(3);
        agreement.recorder.hear_opening(NOW, first_slot(), value(LANE, opening));
        agreement.apply_through(1);
        assert_eq!(agreement.tally.decided().contains(first_slot()), is_told);
    }
}

#[test]
fn a_store_that_is_behind_but_not_empty_holds_more_than_a_history_of_batches() {
    let mut agreement = founder(3);
    agreement.set_history_bytes(0);
    agreement.hear(Status { history_from: 9, ..status(1, 9) });
    assert!(agreement.is_behind() && agreement.has_room_for_batches());
}

#[test]
fn it_does_not_copy_the_state_while_the_batches_that_it_lacks_keep_coming() {
    let mut agreement = founder(3);
    agreement.hear(Status { lanes: vec![holding(LANE, 9, 0)], knows_receiver: true, ..status(2, 9) });
    agreement.hear(Status { history_from: 2, ..status(1, 9) });
    agreement.play(|moves| moves.give_up_on_claims());
    agreement.keep(&batch(LANE, 5), None);
    agreement.now += 2 * agreement.backstop.retry_delay();
    assert!(!agreement.is_behind());
    agreement.now += Duration::from_millis(1);
    assert!(agreement.is_behind());
}
