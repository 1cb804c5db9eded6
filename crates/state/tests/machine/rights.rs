use super::*;

#[test]
fn a_write_is_judged_by_the_rights_at_its_position() {
    let mut log = Log::default();
    assert_eq!(log.ask("flags", append(put("flags/a", ""))), Outcome::Denied);
    log.ask("root", append(put(".rights/flags", "write flags/\nread routes/")));
    assert_eq!(log.ask("flags", append(put("flags/a", ""))), written(2));
    assert_eq!(log.ask("flags", append(put("routes/a", ""))), Outcome::Denied);
    assert_eq!(log.ask("flags", append(Write::put(None, bytes("no key")))), Outcome::Denied);
    log.ask("root", append(Write::delete(bytes(".rights/flags"))));
    assert_eq!(log.ask("flags", append(put("flags/a", ""))), Outcome::Denied);
}

#[test]
fn a_condition_does_not_reveal_a_hidden_key() {
    let mut log = Log::default();
    log.ask("root", append(put(".rights/flags", "write flags/")));
    let conditions = vec![Condition { key: bytes("certs/a"), position: 7 }];
    let probe = Operation::Append(Batch { conditions, ..batch([put("flags/a", "")]) });
    assert_eq!(log.ask("flags", probe), Outcome::Denied);
}

#[test]
fn only_an_admin_of_a_prefix_changes_rights_under_it() {
    let mut log = Log::default();
    for (service, rules) in
        [("writer", "write"), ("team", "admin flags/\nread .rights/"), ("app", "read certs/")]
    {
        log.ask("root", append(put(&format!(".rights/{service}"), rules)));
    }
    let mut grant = |by, rules| log.ask(by, append(put(".rights/app", rules)));
    assert_eq!(grant("writer", "read certs/\nread flags/"), Outcome::Denied);
    assert_eq!(grant("team", "read certs/\nread"), Outcome::Denied);
    assert_eq!(grant("team", "read flags/"), Outcome::Denied, "that would revoke another's rule");
    assert_eq!(grant("team", "read certs/\nwrite flags/app/"), written(4));
}

#[test]
fn a_lease_belongs_to_those_who_may_write_its_key() {
    let mut log = Log::default();
    log.ask("root", Operation::Acquire { key: bytes("locks/a"), value: bytes(""), ttl_ms: 1000 });
    log.ask("root", append(put(".rights/flags", "write flags/")));
    assert_eq!(log.ask("flags", Operation::Release { token: 1 }), Outcome::Denied);
}
