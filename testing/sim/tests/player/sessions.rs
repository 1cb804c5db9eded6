//! A replica that lags answers appends with its peers' outcomes. Its writers' stale reads must not contradict those.

use crate::case::Case;

#[test]
fn a_writer_at_a_lagging_replica_never_reads_from_before_its_failed_condition() {
    let mut case = Case::at_rate(300.0).fault(
        0.0,
        4.0,
        "kind = 'throttle', links = [['*', 'syd']], one_way = true, mbit_s = 0.3",
    );
    let load = &mut case.scenario.load;
    (load.keys, load.conditional_percent, load.rereads) = (3, 30.0, true);
    // Playing a case checks its promises.
    let run = case.play(5.0);
    assert!(run.played.history.reads.iter().filter(|read| read.answer.is_some()).count() > 100);
}
