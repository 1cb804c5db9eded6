//! A service that has only a role counts as any other.

use super::*;

fn with_rights(limits: Limits, rights: &[(&str, &str)]) -> Log {
    let mut log = Log::with(limits);
    for (holder, rules) in rights {
        log.ask("root", append(put(&format!(".rights/{holder}"), rules)));
    }
    log
}

fn request(service: &str, id: RequestId) -> Request {
    Request { service: name(service), ..Request::append(id, vec![put("k", "")]) }
}

fn write_once(log: &mut Log, service: &str) -> (Request, Outcome) {
    let request = request(service, id(log.machine.position(), 1, 1));
    let outcome = log.apply(&request);
    assert_eq!(outcome, written(log.machine.position()), "{service}");
    (request, outcome)
}

#[test]
fn a_fleet_that_is_larger_than_the_table_of_rights_keeps_its_request_ids() {
    let mut log = with_rights(Limits::default(), &[("host-*", "write")]);
    let sent = Vec::from_iter((0..4700).map(|number| write_once(&mut log, &format!("host-{number}"))));
    assert!(sent.iter().all(|(request, outcome)| log.apply(request) == *outcome));
    for service in ["host-0", "host-late"] {
        assert_eq!(log.apply(&request(service, id(1, 2, 1))), written(log.machine.position()));
    }
}

#[test]
fn of_endless_holders_and_former_services_only_the_idlest_lose_their_ids() {
    let mut log = with_rights(Limits { services_max: 8, ..Limits::default() }, &[("host-*", "write")]);
    let mut sent = Vec::new();
    for number in 0..300 {
        let (busy, born) = (request("host-busy", id(1, 1, number)), log.machine.position());
        assert_eq!(log.apply(&busy), written(born + 1));
        let former = format!("former-{number}");
        log.ask("root", append(put(&format!(".rights/{former}"), "write")));
        write_once(&mut log, &former);
        log.ask("root", append(Write::delete(bytes(&format!(".rights/{former}")))));
        let first = request(&format!("host-{number}"), id(born, 1, 1));
        sent.push((log.apply(&first), first));
        assert_eq!(sent[number as usize].0, written(log.machine.position()));
        assert!(sent.iter().rev().take(31).all(|(outcome, request)| log.apply(request) == *outcome));
        log.machine = Machine::load(log.machine.rows()).unwrap();
    }
    assert_eq!(log.apply(&sent[0].1), Outcome::TooOld);
    assert!(log.machine.rows().count() < 200 + 8, "eight rows are changes of rights");
}

/// Returns the share that stops it.
fn fill(log: &mut Log, service: &str) -> Option<u64> {
    let more = |number| append(put(&format!("{service}/{number}"), &"v".repeat(900)));
    let refusal =
        (0..).map(|number| log.ask(service, more(number))).find(|it| !matches!(it, Outcome::Written { .. }));
    let Some(Outcome::OverShare { share, .. }) = refusal else { return None };
    Some(share)
}

#[test]
fn the_holders_of_a_role_have_shares_of_the_quota_even_before_they_write() {
    let mut log = with_rights(Limits::default(), &[("pop-*", "write"), ("billing", "write")]);
    log.ask("root", append(put(".quotas/cluster", "live_bytes 120000")));
    assert_eq!(fill(&mut log, "billing"), Some(20_000));
    let sites = ["pop-a", "pop-b", "pop-c", "pop-d"];
    sites.iter().for_each(|site| _ = write_once(&mut log, site));
    let restarted = Log { machine: Machine::load(log.machine.rows()).unwrap(), ..log.clone() };
    for mut log in [log, restarted] {
        assert_eq!(fill(&mut log, "pop-a"), Some(12_000));
        log.ask("root", append(put(".rights/pop-a", "write")));
        assert_eq!(fill(&mut log, "pop-b"), Some(12_000), "a service counts once");
        log.ask("root", append(Write::delete(bytes(".rights/pop-*"))));
        assert_eq!(fill(&mut log, "billing"), Some(30_000));
    }
}

#[test]
fn a_holder_of_a_role_leaves_the_others_some_uncompacted_history() {
    let mut log = with_rights(Limits::default(), &[("pop-*", "write")]);
    log.ask("root", append(put(".quotas/cluster", "uncompacted_bytes 100000")));
    let replace = || {
        let txn = Txn::of(vec![Op::put(put("k", &"v".repeat(900)))]);
        Operation::Txn { allowance: txn.first_allowance(), txn, holding: None, keeps_history: true }
    };
    let refusal =
        (0..1000).map(|_| log.ask("pop-a", replace())).find(|it| !matches!(it, Outcome::Transacted(_)));
    assert!(matches!(refusal, Some(Outcome::OverShare { .. })), "{refusal:?}");
    assert!(matches!(log.ask("pop-b", replace()), Outcome::Transacted(_)));
}

#[test]
fn admins_by_a_role_have_shares_of_the_purges() {
    let mut log = with_rights(Limits::default(), &[("team-*", "admin t/")]);
    let teams = ["team-a", "team-b", "team-c", "team-d"];
    teams.iter().for_each(|team| _ = log.ask(team, append(put("t/k", ""))));
    let purged = teams.map(|team| {
        let purge = |number| log.ask(team, Operation::Purge { key: bytes(&format!("t/{team}/{number}")) });
        (0..5000).map(purge).take_while(|outcome| matches!(outcome, Outcome::Written { .. })).count()
    });
    assert_eq!(purged, [2048, 128, 128, 128]);
}
