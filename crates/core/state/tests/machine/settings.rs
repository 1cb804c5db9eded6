//! Conditions on the count of changes of settings.

use super::*;

const KEY: &str = ".rights/web";

fn if_unchanged(write: Write, seen: u64) -> Operation {
    let conditions = vec![Condition { key: bytes(SETTINGS_KEY), position: seen }];
    Operation::Append(Batch { writes: vec![write], conditions, holding: None })
}

fn retain(megabytes: u64, seen: Option<u64>) -> Operation {
    let retention = Some(Retention { bytes: megabytes << 20, age_ms: None });
    Operation::Retain { prefix: bytes("a/"), retention, seen }
}

fn is_void(outcome: Outcome) -> bool {
    matches!(outcome, Outcome::ConditionFailed { .. })
}

impl Log {
    /// Also loads the machine again.
    fn count_of_changes(&mut self) -> u64 {
        self.machine = Machine::load(self.machine.rows()).unwrap();
        match self.ask("root", retain(1, Some(u64::MAX))) {
            Outcome::ConditionFailed { current } => current[0],
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn only_an_allowed_change_of_the_same_setting_voids_a_grant_even_by_an_admin_who_cannot_read_it() {
    let mut log = Log::default();
    log.ask("root", append(put(".rights/team", "admin a/")));
    log.ask("root", append(put(".rights/guest", "write b/")));
    let seen = log.count_of_changes();
    let (revoke, grant) = (append(Write::delete(bytes(KEY))), if_unchanged(put(KEY, "read a/"), seen));
    assert_eq!(log.ask("guest", revoke.clone()), Outcome::Denied);
    log.ask("root", append(put(".rights/other", "read")));
    assert!(matches!(log.clone().ask("team", grant.clone()), Outcome::Written { .. }));
    log.ask("root", revoke);
    assert_eq!(log.count_of_changes(), seen + 2);
    assert!(is_void(log.ask("team", grant)));
}

#[test]
fn a_later_setting_of_a_stream_voids_an_earlier_one_even_if_it_is_refused() {
    let mut log = Log::default();
    log.ask("root", append(put(".rights/web", "write a/")));
    log.ask("root", append(put(".quotas/services/web", "live_bytes 10000000")));
    let seen = log.count_of_changes();
    assert!(matches!(log.clone().ask("web", retain(1, Some(seen))), Outcome::Transacted(_)));
    assert!(matches!(log.ask("web", retain(100, Some(seen))), Outcome::OverQuota { .. }));
    assert!(is_void(log.ask("web", retain(1, Some(seen)))));
}

#[test]
fn a_setting_that_is_forgotten_still_voids_an_earlier_change_and_no_later_one() {
    let mut log = Log::default();
    let before = log.count_of_changes();
    log.ask("root", append(Write::delete(bytes(KEY))));
    for number in 0..2000 {
        log.ask("root", append(Write::delete(bytes(&format!(".rights/s{number}")))));
    }
    let after = log.count_of_changes();
    log.ask("root", append(Write::delete(bytes(".rights/last"))));
    assert!(is_void(log.ask("root", if_unchanged(put(KEY, "read"), before))));
    assert!(!is_void(log.ask("root", if_unchanged(put(KEY, "read"), after))));
}

#[test]
fn version_4_takes_the_count_for_an_absent_key() {
    let mut log = Log::at(ClusterVersion::V4, Limits::default());
    log.ask("root", append(Write::delete(bytes(KEY))));
    assert!(!is_void(log.ask("root", if_unchanged(put(KEY, "read"), 0))));
    assert!(retain(1, Some(0)).validate_at(ClusterVersion::V4).is_err());
}

#[test]
fn a_forgotten_change_voids_only_what_its_author_may_change() {
    let mut log = Log::default();
    log.ask("root", append(put(".rights/team", "admin a/")));
    let seen = log.count_of_changes();
    log.ask("team", append(Write::delete(bytes(KEY))));
    for number in 0..2000 {
        log.ask("team", append(Write::delete(bytes(&format!(".rights/s{number}")))));
    }
    log.count_of_changes();
    assert!(is_void(log.ask("root", if_unchanged(put(KEY, "read a/"), seen))));
    assert!(is_void(log.ask("root", retain(1, Some(seen)))));
    assert!(!is_void(log.ask("root", if_unchanged(put(".rights/new", "read b/"), seen))));
}
