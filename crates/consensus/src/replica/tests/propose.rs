use super::*;
use crate::cut::Prefix;
use crate::era::Era;
use crate::message::Holding;

#[test]
fn no_slot_is_opened_for_a_batch_that_it_would_leave_out() {
    let mut replica = founder(4);
    replica.history.applied.era = Era::new(members(0..4).into(), 1, vec![replica.own.end.run]);
    replica.keep(&batch(LANE, 0), None);
    replica.set_clock(Duration::from_secs(5));
    let mut opens_if_others_hold = |more| {
        let lanes = vec![Holding { applied: Prefix { run: LANE, count: 0 }, more }];
        replica.hear(Status { current: false, ..status(1, 0) });
        replica.hear(Status { lanes: lanes.clone(), ..status(2, 0) });
        replica.hear(Status { lanes, ..status(3, 0) });
        replica.spread.tick(replica.now, &replica.lanes, &replica.peers);
        let tip = replica.walk_and_apply();
        assert_eq!(replica.opening(&tip).cut.count(LANE), more);
        replica.should_open(&tip)
    };
    assert!(!opens_if_others_hold(0));
    assert!(opens_if_others_hold(1));
}

#[test]
fn the_lane_of_one_that_was_long_away_is_named_only_once_it_has_spread() {
    let named = |owner_applied| {
        let mut replica = founder(4);
        replica.keep(&batch(LANE, 0), None);
        for (member, applied) in [(1, owner_applied), (2, 5000), (3, 5000)] {
            replica.hear(status(member, applied));
        }
        replica.spread.tick(replica.now, &replica.lanes, &replica.peers);
        replica.spread.limit(cut(LANE, 1), &replica.peers).count(LANE)
    };
    assert_eq!((named(4900), named(100)), (1, 0));
}
