//! Who may retain a prefix or purge a key, and what bounds that.

use std::time::Duration;

use super::*;
use quorumline_state::{AutoCompaction, Compactor};

const MB: u64 = 1_000_000;

fn retain(prefix: &str, bytes: u64) -> Operation {
    let retention = (bytes > 0).then_some(Retention { bytes, age_ms: Some(1000) });
    Operation::Retain { prefix: prefix.to_owned().into(), retention, seen: None }
}

fn is_done(outcome: Outcome) -> bool {
    matches!(outcome, Outcome::Transacted(_))
}

fn log() -> Log {
    let mut log = Log::default();
    let rights = [("owner", "write a/"), ("other", "write a/"), ("admin", "admin a/")];
    for (service, rights) in rights {
        log.ask("root", append(put(&format!(".rights/{service}"), rights)));
    }
    log.ask("root", append(put(".quotas/services/owner", "live_bytes 10000000")));
    log
}

#[test]
fn only_its_owner_or_an_admin_changes_a_stream_and_the_owner_pays() {
    let mut log = log();
    let used = |log: &Log| log.machine.usage(&Scope::Service(name("owner")))[Resource::LiveBytes];
    assert_eq!(log.ask("owner", retain("b/", MB)), Outcome::Denied);
    assert!(is_done(log.ask("owner", retain("a/b/", 6 * MB))));
    assert_eq!(
        [MB, 0].map(|bytes| log.ask("other", retain("a/b/", bytes))),
        [Outcome::Denied, Outcome::Denied]
    );
    for prefix in ["a/", "a/b/c"] {
        assert_eq!(log.ask("owner", retain(prefix, MB)), Outcome::StreamsOverlap);
    }
    assert!(matches!(log.ask("owner", retain("a/c/", 6 * MB)), Outcome::OverQuota { .. }));
    assert!(matches!(log.ask("root", retain("a/b/", 11 * MB)), Outcome::OverQuota { .. }));
    assert!(is_done(log.ask("root", retain("a/b/", 10 * MB))));
    assert!(is_done(log.ask("admin", retain("a/b/", 9 * MB))));
    assert_eq!((used(&log), log.machine.streams().get(b"a/b/").unwrap().owner()), (9 * MB, &name("owner")));
    assert!(is_done(log.ask("owner", retain("a/b/", 0))));
    assert_eq!(used(&log), 0);
}

#[test]
fn streams_are_bounded_for_each_service_and_for_the_cluster() {
    let mut log = log();
    for (service, count) in [("owner", 32), ("root", 992)] {
        let mut begin = |number| log.ask(service, retain(&format!("a/{service}/{number}/"), 64 << 10));
        assert!((0..count).map(&mut begin).all(is_done));
        assert_eq!(begin(count), Outcome::TooManyStreams);
    }
    for (prefix, bytes) in
        [("", MB), (".", MB), (".rights/a", MB), (&"a".repeat(257), MB), ("a", 1), ("a", u64::MAX)]
    {
        let request = Request { operation: retain(prefix, bytes), ..Request::append(id(0, 0, 1), vec![]) };
        assert!(request.validate().is_err() && Command::decode(&request.encode().1).is_err());
    }
}

#[test]
fn time_alone_trims_a_stream() {
    let mut log = log();
    log.ask("owner", retain("a/", MB));
    log.ask("other", append(put("a/1", "")));
    for (ms, entries) in [(999, 1), (1000, 0)] {
        log.run(&Command::Time { ms });
        assert_eq!(log.machine.streams().get(b"a/").unwrap().entries(), entries);
    }
}

#[test]
fn a_purge_takes_an_admin_and_is_remembered_for_an_hour_at_least() {
    let mut log = log();
    let purge = |number: usize| Operation::Purge { key: format!("a/{number}").into() };
    assert_eq!(log.ask("owner", purge(0)), Outcome::Denied);
    log.ask("root", append(put(".rights/admin", "admin")));
    assert!(
        (0..limits::PURGES_MAX)
            .all(|number| matches!(log.ask("admin", purge(number)), Outcome::Written { .. }))
    );
    assert_eq!(log.ask("admin", purge(9999)), Outcome::TooManyPurges);
    log.run(&Command::Time { ms: 3_600_000 });
    assert_eq!(log.ask("admin", purge(9999)), written(log.machine.position()));
    let loaded = Machine::load(log.machine.rows()).unwrap();
    assert_eq!(
        (loaded.purges().last(), loaded.purges().iter().count()),
        (loaded.position(), limits::PURGES_MAX)
    );
    assert_eq!(loaded.purges().iter().next().unwrap().0, "a/1");
}

#[test]
fn history_lasts_until_it_is_compacted_and_only_those_who_want_it_are_refused_for_it() {
    let mut log = Log::default();
    let keeping =
        |op| Operation::Txn { txn: Txn::of(vec![op]), holding: None, allowance: 0, keeps_history: true };
    let (write, delete) =
        (put("k", &"v".repeat(35)), Op::Delete { keys: Keys::One(bytes("k")), limit: None });
    let is_put = |log: &mut Log| match log.ask("root", keeping(Op::put(write.clone()))) {
        Outcome::Transacted(_) => true,
        Outcome::OverQuota { of_cluster: true, resource: Resource::UncompactedBytes, limit: 1000 } => false,
        outcome => panic!("{outcome:?}"),
    };
    let floor = |log: &Log| Machine::load(log.machine.rows()).unwrap().uncompacted().floor();
    log.ask("root", append(put(".quotas/cluster", "uncompacted_bytes 1000")));
    log.ask("root", append(write.clone()));
    assert_eq!(floor(&log), None);

    assert_eq!((0..20).filter(|_| is_put(&mut log)).count(), 10);
    assert!(matches!(log.ask("root", keeping(delete)), Outcome::Transacted(_)));
    assert_eq!((is_put(&mut log), floor(&log)), (false, Some((2, 2))));
    log.ask("root", Operation::Compact { revision: 5 });
    assert_eq!(
        (log.machine.usage(&Scope::Cluster)[Resource::UncompactedBytes], floor(&log)),
        (700, Some((4, 4)))
    );
    log.ask("root", Operation::Compact { revision: 13 });
    assert_eq!(log.machine.usage(&Scope::Cluster)[Resource::UncompactedBytes], 0);
    assert!(is_put(&mut log));

    for count in 1..=30 {
        assert!(matches!(log.ask("root", append(write.clone())), Outcome::Written { .. }));
        assert_eq!(floor(&log), (count <= 10).then_some((12, 12)));
    }
    log.ask("root", append(put(".quotas/cluster", "uncompacted_bytes 0")));
    assert_eq!((is_put(&mut log), is_put(&mut log), floor(&log)), (true, true, None));
}

#[test]
fn a_stream_ages_only_by_the_time_that_a_replica_has_measured() {
    const YEAR: u64 = 365 * 86_400_000;
    let mut log = log();
    log.ask("owner", retain("a/", MB));
    log.ask("other", append(put("a/1", "")));
    for (ms, measured_ms, entries) in
        [(400, 400, 1), (YEAR, 100, 2), (YEAR + 499, 9000, 3), (YEAR + 500, 1, 3), (YEAR + 1000, 500, 2)]
    {
        log.run(&Command::MeasuredTime { ms, measured_ms, is_behind: false });
        assert_eq!(log.machine.streams().get(b"a/").unwrap().entries(), entries, "at {ms}");
        log.ask("other", append(put("a/1", "")));
        log.machine = Machine::load(log.machine.rows()).unwrap();
    }
}

#[test]
fn streams_and_purges_age_while_the_time_stands_still_after_a_jump() {
    const HOUR: u64 = limits::PURGE_REMEMBERED_MS_MIN;
    let mut log = log();
    let retention = Some(Retention { bytes: MB, age_ms: Some(2 * HOUR) });
    log.ask("owner", Operation::Retain { prefix: bytes("a/"), retention, seen: None });
    let write_after = |log: &mut Log, stamp| {
        log.machine = Machine::load(log.machine.rows()).unwrap();
        log.run(&stamp);
        log.ask("other", append(put("a/1", "")));
        log.machine.streams().get(b"a/").unwrap().entries()
    };
    let stamp =
        |hours| Command::MeasuredTime { ms: hours * HOUR, measured_ms: hours * HOUR, is_behind: true };
    let jump = |hours| Command::MeasuredTime { ms: hours * HOUR, measured_ms: 0, is_behind: true };
    let delayed = [10, 1, 5, 9].map(|hours| write_after(&mut log, stamp(hours)));
    assert_eq!((delayed, write_after(&mut log, jump(9000))), ([1, 2, 3, 4], 5));

    let purge = |log: &mut Log, key: usize| log.ask("root", Operation::Purge { key: key.to_string().into() });
    let refused = (0..).find(|key| purge(&mut log, *key) == Outcome::TooManyPurges).unwrap();
    let corrected = [stamp(20), stamp(21), jump(500), stamp(501), stamp(502), stamp(503)];
    assert_eq!(corrected.map(|it| write_after(&mut log, it)), [6, 7, 8, 3, 2, 2]);
    assert!(matches!(purge(&mut log, refused), Outcome::Written { .. }));
}

#[test]
fn a_stream_ages_after_a_second_wrong_clock_and_no_time_counts_twice() {
    const HOUR: u64 = 3_600_000;
    let mut log = log();
    let retention = Some(Retention { bytes: MB, age_ms: Some(2 * HOUR) });
    log.ask("owner", Operation::Retain { prefix: bytes("a/"), retention, seen: None });
    let mut write_after = |stamp| {
        log.machine = Machine::load(log.machine.rows()).unwrap();
        log.run(&stamp);
        log.ask("other", append(put("a/1", "")));
        log.machine.streams().get(b"a/").unwrap().entries()
    };
    let stamp =
        |hours| Command::MeasuredTime { ms: hours * HOUR, measured_ms: hours * HOUR, is_behind: true };
    let jump = |hours| Command::MeasuredTime { ms: hours * HOUR, measured_ms: 0, is_behind: true };
    let wrong = [stamp(10), jump(9000), stamp(9005), jump(2400)];
    assert_eq!(wrong.map(&mut write_after), [1, 2, 1, 2]);
    let delayed = [11, 12, 13, 14].map(stamp);
    assert_eq!(delayed.map(&mut write_after), [3, 4, 5, 6]);
    let side_by_side = [jump(16), stamp(2401), stamp(17)];
    assert_eq!(side_by_side.map(&mut write_after), [7, 8, 9]);
    let right = [18, 19, 20].map(stamp);
    assert_eq!(right.map(&mut write_after), [10, 2, 2]);
}

/// One service has replaced as much history as it may, by the puts that this returns. Each replaces 72 bytes.
fn with_full_history() -> (Log, Operation) {
    let mut log = log();
    log.ask("root", append(put(".quotas/cluster", "uncompacted_bytes 72000")));
    let txn = Txn::of(vec![Op::put(put("a/1", "value"))]);
    let write = Operation::Txn { allowance: txn.first_allowance(), txn, holding: None, keeps_history: true };
    log.ask("other", write.clone());
    assert_eq!(puts_taken(&mut log, "other", &write), 876, "seven eighths of the quota");
    log.machine = Machine::load(log.machine.rows()).unwrap();
    (log, write)
}

fn puts_taken(log: &mut Log, service: &str, write: &Operation) -> usize {
    let is_refusal = |outcome| matches!(outcome, Outcome::OverQuota { .. } | Outcome::OverShare { .. });
    (0..2000).position(|_| is_refusal(log.ask(service, write.clone()))).unwrap()
}

#[test]
fn a_full_quota_of_history_refuses_every_service_so_that_their_puts_drop_none_of_it() {
    let (mut log, write) = with_full_history();
    let floor =
        |log: &Log| quorumline_state::Uncompacted::in_rows(&log.machine.rows().collect()).unwrap().floor();
    let first = floor(&log);
    log.ask("root", append(put(".quotas/cluster", &format!("uncompacted_bytes {}", 876 * 72))));
    (0..871).for_each(|_| _ = log.ask("other", append(put("a/1", "value"))));
    let outcomes =
        Vec::from_iter(["owner", "root"].repeat(5).into_iter().map(|it| log.ask(it, write.clone())));
    assert_eq!(floor(&log), first, "history that nobody has compacted is gone");
    assert!(outcomes.iter().all(|outcome| matches!(outcome, Outcome::OverQuota { .. })));
}

#[test]
fn one_service_cannot_use_up_the_quota_of_uncompacted_history() {
    let (mut log, write) = with_full_history();
    assert_eq!(puts_taken(&mut log, "other", &write), 0, "the counts outlast a restart");
    let taken = ["root", "owner", "admin"].map(|it| puts_taken(&mut log, it, &write));
    // Of 1,000 puts, the first has all up to fifteen sixteenths, and the others a quarter of the rest each.
    assert_eq!(taken, [62, 16, 16]);
    assert!(matches!(log.ask("other", append(put("a/1", "value"))), Outcome::Written { .. }));
    log.ask("root", Operation::Compact { revision: log.machine.revisions().current });
    assert_eq!(puts_taken(&mut log, "owner", &write), 876);
}

#[test]
fn a_nearly_full_history_refuses_only_the_heaviest_writer_although_another_is_above_its_share() {
    let (mut log, write) = with_full_history();
    log.ask("root", Operation::Compact { revision: log.machine.revisions().current });
    (0..200).for_each(|_| _ = log.ask("owner", write.clone()));
    assert_eq!(puts_taken(&mut log, "other", &write), 676);
    assert_eq!(puts_taken(&mut log, "owner", &write), 62);
}

#[test]
fn a_nearly_full_history_is_compacted_from_its_oldest_end_but_never_within_five_measured_minutes() {
    let (mut log, write) = with_full_history();
    let (mut compactor, on) =
        (Compactor::default(), AutoCompaction::parse(b"spare_ms 300000").unwrap().unwrap());
    let mut tick =
        |log: &Log, seconds, setting| compactor.tick(Duration::from_secs(seconds), &log.machine, setting);
    assert_eq!([0, 299].map(|seconds| tick(&log, seconds, on)), [None, None]);
    assert_eq!(tick(&log, 300, AutoCompaction::Off), None);
    let revision = tick(&log, 301, on).unwrap();
    log.ask("root", Operation::Compact { revision });
    assert_eq!(tick(&log, 302, on), None, "it has made room");
    let taken = puts_taken(&mut log, "other", &write);
    assert!((250..290).contains(&taken), "it keeps five eighths: {taken}");

    // Only what was there at the second 302 is old enough, however much is written later.
    let spared = log.machine.revisions().current - taken as u64;
    for seconds in 602..610 {
        let Some(revision) = tick(&log, seconds, on) else { continue };
        assert!(revision <= spared);
        log.ask("root", Operation::Compact { revision });
        puts_taken(&mut log, "other", &write);
    }
    assert_eq!(puts_taken(&mut log, "other", &write), 0);
}

#[test]
fn a_quota_of_zero_compacts_all_history_whatever_the_setting() {
    for setting in [AutoCompaction::Off, AutoCompaction::parse(b"spare_ms 300000").unwrap().unwrap()] {
        let ((mut log, write), mut compactor) = (with_full_history(), Compactor::default());
        log.ask("root", append(put(".quotas/cluster", "uncompacted_bytes 0")));
        let revision = compactor.tick(Duration::ZERO, &log.machine, setting).expect("it spares nothing");
        log.ask("root", Operation::Compact { revision });
        assert_eq!(compactor.tick(Duration::ZERO, &log.machine, setting), None);
        assert!(matches!(log.ask("other", write), Outcome::Transacted(_)));
    }
}

#[test]
fn a_quota_of_zero_refuses_no_put_even_before_that_compaction() {
    let (mut log, write) = with_full_history();
    log.ask("root", append(put(".quotas/cluster", "uncompacted_bytes 0")));
    assert!(matches!(log.ask("other", write), Outcome::Transacted(_)));
    assert_eq!(log.machine.uncompacted().floor(), None);
}

#[test]
fn history_is_compacted_by_age_and_by_default_only_in_a_log_that_began_at_version_4() {
    let (log, _) = with_full_history();
    let setting = AutoCompaction::parse(b"spare_ms 1000 age_ms 60000").unwrap().unwrap();
    let (mut compactor, current) = (Compactor::default(), log.machine.revisions().current);
    let [early, due] =
        [0, 60].map(|seconds| compactor.tick(Duration::from_secs(seconds), &log.machine, setting));
    assert_eq!((early, due), (None, Some(current)));
    assert!(
        ["spare_ms 0", "spare_ms 2000 age_ms 1000", "on"]
            .iter()
            .all(|it| AutoCompaction::parse(it.as_bytes()).is_err())
    );

    for (entries, is_on) in [(0, true), (1, false)] {
        let mut machine = Machine::default();
        machine.follow(&[], entries);
        machine.adopt_cluster_version(quorumline_state::ClusterVersion::V4).unwrap();
        assert_eq!(AutoCompaction::default_of(&machine) != AutoCompaction::Off, is_on);
    }
}

#[test]
fn the_only_service_has_the_whole_quota_of_uncompacted_history() {
    let (mut log, write) = (Log::default(), with_full_history().1);
    log.ask("root", append(put(".quotas/cluster", "uncompacted_bytes 7200")));
    assert_eq!(puts_taken(&mut log, "root", &write), 101);
}

#[test]
fn what_its_services_add_counts_for_an_admin_of_a_prefix() {
    let mut log = log();
    let adds = |log: &mut Log, admin: &str, service: &str| {
        let outcome = log.ask(admin, append(put(&format!(".rights/{service}"), "admin a/")));
        assert!(matches!(outcome, Outcome::Written { .. } | Outcome::OverQuota { limit: 64, .. }));
        matches!(outcome, Outcome::Written { .. })
    };
    let mut last = "admin".to_owned();
    for number in 0..64 {
        let next = format!("puppet{number}");
        assert!(adds(&mut log, &last, &next) && adds(&mut log, &next, &next));
        last = next;
    }
    log.machine = Machine::load(log.machine.rows()).unwrap();
    assert!(!adds(&mut log, &last, "more") && !adds(&mut log, "admin", "more"));

    let exchange = batch([Write::delete(bytes(".rights/puppet0")), put(".rights/more", "read a/")]);
    assert!(matches!(log.ask(&last, Operation::Append(exchange)), Outcome::Written { .. }));
    assert!(adds(&mut log, "root", "puppet1") && adds(&mut log, "puppet1", "of-an-adopted-one"));
    assert!(adds(&mut log, &last, "in-its-place") && !adds(&mut log, &last, "too-many"));
    log.ask("root", append(put(&format!(".quotas/services/{last}"), "services 10")));
    assert!(adds(&mut log, &last, "too-many"), "a quota of its own holds");
}

#[test]
fn an_admin_of_a_prefix_that_enlarges_anothers_stream_pays_for_it() {
    for owner in ["owner", "root"] {
        let mut log = log();
        let used =
            |log: &Log, service| log.machine.usage(&Scope::Service(name(service)))[Resource::LiveBytes];
        let before = used(&log, owner);
        log.ask(owner, retain("a/", MB));
        assert!(matches!(log.ask("admin", retain("a/", 15_000 * MB)), Outcome::OverQuota { .. }));
        assert!(is_done(log.ask("admin", retain("a/", 10 * MB))));
        assert_eq!([owner, "admin"].map(|service| used(&log, service)), [before, 10 * MB]);
    }
}

/// The admin takes all that it can, itself and through one new service after another.
#[test]
fn an_admin_of_a_prefix_leaves_purges_and_streams_for_the_others() {
    let operations: [fn(String) -> Operation; 2] =
        [|key| Operation::Purge { key: key.into() }, |key| retain(&key, 64 << 10)];
    for operation in operations {
        let mut log = log();
        log.ask("root", append(put(".rights/other", "admin a/")));
        let take_all = |log: &mut Log, service: &str| {
            let outcomes = (0..).map(|number| log.ask(service, operation(format!("a/{service}/{number}/"))));
            outcomes.take_while(|it| matches!(it, Outcome::Written { .. } | Outcome::Transacted(_))).count()
        };
        assert!(take_all(&mut log, "admin") >= 32);
        for number in 0..40 {
            let key = format!(".rights/puppet{number}");
            log.ask("admin", append(put(&key, "admin a/")));
            take_all(&mut log, &format!("puppet{number}"));
            log.ask("admin", append(Write::delete(bytes(&key))));
        }
        log.machine = Machine::load(log.machine.rows()).unwrap();
        assert!(take_all(&mut log, "other") >= 32 && take_all(&mut log, "root") >= 200);
    }
}

/// The others restart after an idle day, and a replica that has been cut off meanwhile returns with its lane.
#[test]
fn stamps_that_were_delayed_across_an_unmeasured_time_age_no_stream() {
    const HOUR: u64 = 3_600_000;
    let mut log = log();
    let retention = Some(Retention { bytes: MB, age_ms: Some(2 * HOUR) });
    log.ask("owner", Operation::Retain { prefix: bytes("a/"), retention, seen: None });
    log.run(&Command::Time { ms: HOUR });
    log.run(&Command::MeasuredTime { ms: 25 * HOUR, measured_ms: 0, is_behind: false });
    log.ask("other", append(put("a/1", "")));
    (2..24).for_each(|hours| log.run(&Command::Time { ms: hours * HOUR }));
    assert_eq!(log.machine.streams().get(b"a/").unwrap().entries(), 1);
}
