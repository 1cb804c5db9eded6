use super::*;

fn ids<const N: usize>(ids: [u32; N]) -> Vec<MemberId> {
    ids.map(MemberId).into()
}

fn empty_store() -> Checkpoint {
    Checkpoint::unknown(members(0..3))
}

#[test]
fn it_is_behind_only_once_every_peer_that_is_ahead_has_dropped_its_next_slot() {
    let mut replica = founder(3);
    replica.hear(status(2, 0));
    assert_eq!(replica.behind(), None);
    replica.hear(Status { history_from: 2, ..status(1, 9) });
    assert_eq!(replica.behind(), Some(ids([1, 2])));
    replica.hear(status(2, 9));
    assert_eq!(replica.behind(), None);
    replica.retired.slot = 1;
    assert!(replica.behind().is_some(), "it takes no more news of a retired slot");
}

#[test]
fn the_store_takes_the_slots_at_hand_before_it_copies() {
    let mut replica = founder(3);
    replica.apply_through(1);
    replica.hear(Status { history_from: 9, ..status(1, 9) });
    assert!(replica.behind().is_none() && replica.should_abandon_catch_up(&ids([1])));
    assert_eq!(replica.deliver_all(), 1);
    assert!(replica.behind().is_some() && !replica.should_abandon_catch_up(&ids([1])));
}

#[test]
fn it_copies_from_anyone_who_is_ahead_and_then_from_members() {
    let mut replica = founder(3);
    // Strangers are heard only by a replica that has stalled.
    replica.now = ms(10_000);
    replica.hear(status(1, 0));
    replica.hear(status(8, 0));
    assert!(!replica.should_abandon_catch_up(&ids([1])), "there is nobody better to ask");
    replica.hear(Status { history_from: 9, ..status(9, 9) });
    assert_eq!(replica.behind(), Some(ids([9, 1, 2])));
    assert!(replica.should_abandon_catch_up(&ids([1, 2])));
}

#[test]
fn an_emptied_store_gets_no_slot_and_is_synced_nowhere_until_it_is_restored() {
    let mut replica = founder(3);
    replica.apply_through(2);
    replica.handle_durable(2);
    replica.handle_durable(1);
    assert_eq!(replica.durable.slot, 2);
    replica.hear(status(2, 0));
    replica.restore(NOW, empty_store());
    assert_eq!((replica.deliver_all(), replica.durable.slot, replica.view.current), (0, 0, false));
    assert_eq!(replica.behind(), Some(ids([2, 1])));
    assert!(replica.should_abandon_catch_up(&ids([1])), "even a peer at the first slot can fill it");
    replica.restore(NOW, after(1));
    assert_eq!(replica.deliver_all(), 1, "the history outlives a store");
    replica.handle_durable(2);
    replica.restore(NOW, after(2));
    assert_eq!((replica.durable.slot, replica.history.len()), (2, 2));
}

#[test]
fn a_restored_store_counts_as_synced_only_once_it_is() {
    let mut replica = founder(3);
    replica.restore(NOW, after(5));
    assert!(replica.lanes.holds(&cut(LANE, 5)));
    replica.handle_durable(4);
    assert_eq!(replica.durable.slot, 0);
    replica.handle_durable(5);
    assert_eq!(replica.durable.slot, 5);
}

#[test]
fn an_empty_store_may_be_restored_to_the_start_of_the_log() {
    let mut replica = start(empty_store(), 0, Vec::new());
    replica.restore(NOW, after(0));
    assert!(replica.history.applied.is_known());
}

#[test]
fn a_store_is_behind_if_the_history_starts_after_its_next_slot() {
    let mut replica = start(after(5), 0, Vec::new());
    assert_eq!(replica.behind(), None);
    replica.restore(NOW, after(4));
    assert!(replica.behind().is_some());
}

#[test]
fn an_applied_slot_is_news_for_peers_and_is_replayed_after_a_restart() {
    let (mut replica, slot) = (founder(3), after(0).next_slot());
    replica.recorder.hear_opening(NOW, slot, value(LANE, 1));
    replica.recorder.backed.add(slot);
    replica.backers.advance(slot);
    replica.backers.add(slot.era, MemberId(1), 1..2);
    replica.sending.has_news = false;
    replica.apply_through(1);
    assert!(replica.decided.contains(slot) && replica.sending.has_news);
    assert!(!replica.recorder.backed.contains(slot) && replica.backers.len() == 0);
    assert!(replica.lanes.holds(&cut(run(1, 0), 9)), "a sealed lane holds up no vote");
    assert_eq!(start(after(0), 1, replica.sync()).deliver_all(), 1);
}

#[test]
fn an_empty_store_turns_from_the_peers_in_its_configuration_to_one_that_is_further() {
    for (stale, further) in [(0, 0), (0, 9), (5, 9)] {
        let mut replica = start(Checkpoint::unknown(members(0..2)), 0, Vec::new());
        replica.hear(Status { current: stale > 0, ..status(1, stale) });
        let asked = replica.behind().unwrap();
        assert!(!replica.should_abandon_catch_up(&asked));
        replica.hear(status(7, further));
        assert!(replica.should_abandon_catch_up(&asked));
        assert!(!replica.should_abandon_catch_up(&replica.behind().unwrap()));
    }
}

#[test]
fn a_jump_sends_again_just_the_commands_whose_outcomes_it_skipped() {
    let mut replica = founder(3);
    for ticket in 0..2 {
        replica.own.submit(ticket, Bytes::new());
        replica.own.flush(|_| None);
    }
    replica.restore(NOW, Checkpoint { cut: cut(replica.own.end.run, 1), ..after(1) });
    replica.own.flush(|_| None);
    assert_eq!([2, 2, 3].map(|count| replica.own.deliver(count)), [Some(1), None, Some(0)]);
}

#[test]
fn the_status_tells_of_a_decision_only_if_it_was_for_the_opening() {
    for (opening, is_told) in [(1, true), (2, false)] {
        let mut replica = founder(3);
        replica.recorder.hear_opening(NOW, after(0).next_slot(), value(LANE, opening));
        replica.apply_through(1);
        assert_eq!(replica.decided.contains(after(0).next_slot()), is_told);
    }
}
