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
