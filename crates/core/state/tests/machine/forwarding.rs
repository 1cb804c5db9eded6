//! What cluster version 3 adds to the judging of a request's way to the log.

use super::*;

const VERSIONS: [ClusterVersion; 2] = [ClusterVersion::FIRST, ClusterVersion::V3];

fn by_root(log: &mut Log, operation: Operation) -> Request {
    log.sequence += 1;
    Request { operation, ..Request::append(id(0, 0, log.sequence), Vec::new()) }
}

fn through_edge(log: &mut Log, operation: Operation) -> Outcome {
    let request = Request { forwarders: vec![name("edge")], ..by_root(log, operation) };
    log.apply(&request)
}

#[test]
fn a_request_is_denied_while_one_of_its_keys_is_revoked() {
    let stolen = "ab".repeat(32);
    let is_denied = |log: &mut Log, fingerprint: &str| {
        let key_prints = vec![KeyPrint(1), KeyPrint::of(fingerprint).unwrap()];
        let request = Request { key_prints, ..by_root(log, append(put("k", ""))) };
        log.apply(&request) == Outcome::Denied
    };
    for version in VERSIONS {
        let log = &mut Log::at(version, Limits::default());
        assert!(!is_denied(log, &stolen));
        log.ask("root", append(put(REVOKED_KEY, &format!("{stolen} a note"))));
        for _ in 0..2 {
            assert_eq!(is_denied(log, &stolen), version == ClusterVersion::V3);
            assert!(!is_denied(log, &"cd".repeat(32)));
            log.machine = Machine::load(log.machine.rows()).unwrap();
        }
        log.ask("root", append(Write::delete(bytes(REVOKED_KEY))));
        assert!(!is_denied(log, &stolen));
    }
}

#[test]
fn a_token_beyond_the_log_names_a_lease_that_has_ended() {
    for (version, outcome) in VERSIONS.into_iter().zip([Outcome::Denied, Outcome::LeaseGone]) {
        let log = &mut Log::at(version, Limits::default());
        log.ask("root", append(put(".rights/edge", "forward a/")));
        assert_eq!(through_edge(log, Operation::Renew { token: 100 }), outcome);
    }
}

#[test]
fn a_follower_needs_every_key_that_is_tied_to_a_lease() {
    for (version, outside) in VERSIONS.into_iter().flat_map(|it| ["a", "a0", "b/k", "d"].map(|key| (it, key)))
    {
        let log = &mut Log::at(version, Limits::default());
        log.ask(
            "root",
            Operation::Acquire { key: bytes("a/lock"), value: bytes(""), ttl_ms: 1000, guarded: false },
        );
        log.ask("root", Operation::Grant { id: Some(7), ttl_ms: 1000 });
        log.ask("root", append(put(".rights/edge", "forward a/\nforward a/1\nforward c/")));
        for (tie, renewal) in [
            (Tie::Token(1), Operation::Renew { token: 1 }),
            (Tie::Granted(7), Operation::KeepAlive { ids: vec![8, 7] }),
        ] {
            let tied = |key| append(Write { lease: Some(tie), ..put(key, "") });
            for key in ["a/1", "a/2", "c/1"] {
                assert!(matches!(through_edge(log, tied(key)), Outcome::Written { .. }));
            }
            assert_ne!(through_edge(log, renewal.clone()), Outcome::Denied);
            log.ask("root", tied(outside));
            for operation in [renewal, tied("a/3")] {
                assert_eq!(through_edge(log, operation) == Outcome::Denied, version == ClusterVersion::V3);
            }
        }
        assert_eq!(through_edge(log, Operation::Revoke { id: 7 }), Outcome::Denied);
    }
}
