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

/// syd's downlink carries a fraction of the log.
#[test]
fn a_replica_that_lags_far_behind_takes_appends_and_refuses_linearizable_reads() {
    let thin = "kind = 'throttle', links = [['*', 'syd']], one_way = true, mbit_s = 0.7";
    let mut case = Case::at_rate(1000.0).direct().fault(0.0, crate::case::FOR_GOOD, thin);
    case.scenario.load.linearizable_reads_per_s = 100.0;
    let syd = case.scenario.network.sites.iter().position(|site| site == "syd").unwrap();
    let run = case.play_unchecked(5.0);
    run.expect_within("it lags", run.due_in(1.0..3.0).filter(|append| append.site == syd), 4000);
    let violations = run.violations();
    assert!(
        violations.iter().all(|it| it.starts_with("Progress: a linearizable read, due at syd")),
        "{violations:?}"
    );
    assert!(!violations.is_empty());
}
