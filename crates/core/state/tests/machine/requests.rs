use super::*;

fn request(id: RequestId) -> Request {
    Request::append(id, vec![put("k", "v")])
}

#[test]
fn a_retry_gets_the_first_outcome_and_other_content_an_error() {
    let mut log = Log::default();
    let failing = Request { operation: put_if("k", 1), ..request(id(0, 1, 1)) };
    let failed = Outcome::ConditionFailed { current: [0].into() };
    assert_eq!(log.apply(&failing), failed);
    assert_eq!(log.apply(&request(id(0, 1, 2))), written(1));

    assert_eq!(log.apply(&failing), failed, "though its condition holds now");
    assert_eq!(log.apply(&request(id(0, 1, 2))), written(1));
    assert_eq!(log.apply(&request(id(0, 1, 1))), Outcome::IdReused);
    assert_eq!(log.machine.position(), 1);
}

#[test]
fn one_client_may_have_a_hundred_thousand_requests_out_of_order() {
    let mut log = Log::default();
    for _copy in 0..2 {
        for (index, sequence) in (1..=100_000).rev().enumerate() {
            assert_eq!(log.apply(&request(id(0, 1, sequence))), written(index as u64 + 1));
        }
    }
}

#[test]
fn a_late_copy_of_a_forgotten_outcome_is_refused() {
    let mut log = Log::with(Limits { outcomes_max: 200, ..Limits::default() });
    assert_eq!(log.apply(&request(id(0, 1, 1))), written(1));
    for sequence in 1..=1000 {
        log.apply(&request(id(0, 2, sequence)));
    }
    assert_eq!(log.apply(&request(id(0, 1, 1))), Outcome::TooOld);
    let next = Request { after: Some(1), ..request(id(0, 1, 2)) };
    assert_eq!(log.apply(&next), written(1002), "the idle client itself carries on");
}

#[test]
fn a_late_copy_from_a_forgotten_client_is_refused() {
    let mut log = Log::with(Limits { clients_max: 3, ..Limits::default() });
    for position in 0..10 {
        assert_eq!(log.apply(&request(id(position, 7, 1))), written(position + 1));
    }
    assert_eq!(log.apply(&request(id(0, 7, 1))), Outcome::TooOld);
    assert_eq!(log.apply(&request(id(10, 8, 1))), written(11));
}

#[test]
fn no_identity_can_push_the_watermark_past_the_log() {
    // From version 3 on, one filler moves the log past the clients that were born at 0.
    for (version, position) in [(ClusterVersion::FIRST, 0), (ClusterVersion::V3, 1)] {
        let mut log = Log::at(version, Limits { clients_max: 3, ..Limits::default() });
        assert_eq!(log.apply(&request(id(u64::MAX, 1, 1))), Outcome::Early);
        for nonce in 0..10 {
            log.apply(&Request { operation: put_if("k", 9), ..request(id(0, nonce, 1)) });
        }
        assert_eq!(log.machine.position(), position);
        assert_eq!(log.apply(&request(id(position, 99, 1))), written(position + 1));
    }
}

#[test]
fn a_service_can_neither_take_nor_flush_the_ids_of_another() {
    let mut log = Log::with(Limits { outcomes_max: 200, clients_max: 10, ..Limits::default() });
    log.ask("root", append(put(".rights/flood", "write")));
    assert_eq!(log.apply(&request(id(1, 1, 1))), written(2));
    for position in 1..1000 {
        let flood = Request { service: name("flood"), ..request(id(position, 1, 1)) };
        assert_eq!(log.apply(&flood), written(position + 2));
    }
    assert_eq!(log.apply(&request(id(1, 1, 1))), written(2));
    assert_eq!(log.apply(&request(id(1, 2, 1))), written(1002));
}

/// A log with 2,000 writes through nine followers.
fn filled_through_followers(limits: Limits, id_of: impl Fn(u64) -> RequestId) -> Log {
    let mut log = Log::with(limits);
    log.ask("root", append(put(".rights/edge-*", "forward")));
    for number in 0..2000 {
        let forwarders = vec![name(&format!("edge-{}", number % 9))];
        assert_eq!(log.apply(&Request { forwarders, ..request(id_of(number)) }), written(number + 2));
    }
    log
}

#[test]
fn a_rush_at_one_source_evicts_the_idle_clients_of_the_others_and_not_its_own() {
    let limits = Limits { clients_max: 2100, ..Limits::default() };
    let mut log = filled_through_followers(limits, |number| id(1, number, 1));
    let born = log.machine.position();
    for nonce in (1..=1400).chain(1..=1400) {
        assert_eq!(log.apply(&request(id(born, nonce, 1))), written(born + nonce));
    }
}

#[test]
fn a_busy_source_has_the_room_for_outcomes_that_idle_ones_once_used() {
    let limits = Limits { outcomes_max: 2400, ..Limits::default() };
    let mut log = filled_through_followers(limits, |number| id(1, number % 9, number / 9));
    let born = log.machine.position();
    for sequence in (1..=1400).chain(1..=1400) {
        assert_eq!(log.apply(&request(id(born, 1, sequence))), written(born + sequence));
    }
}

#[test]
fn an_ordered_request_waits_for_its_predecessor() {
    let mut log = Log::default();
    let second = Request { after: Some(1), ..request(id(0, 1, 2)) };
    assert_eq!(log.apply(&second), Outcome::Early);
    assert_eq!(log.apply(&request(id(0, 1, 1))), written(1));
    assert_eq!(log.apply(&second), written(2));
    assert_eq!(log.apply(&Request { after: None, ..second }), written(2), "`after` is not content");
}

#[test]
fn an_operator_can_have_more_ids_remembered() {
    let mut log = Log::with(Limits { outcomes_max: 60, clients_max: 4, ..Limits::default() });
    let raise = |text| vec![put(REQUEST_IDS_KEY, text)];
    assert!(Request::append(id(0, 0, 1), raise("outcomes 5 clients 50000")).validate().is_err());
    log.ask("root", append(put(".rights/app", "write")));
    let raise = Operation::Append(batch(raise("outcomes 2000000 clients 60000")));
    assert_eq!([log.ask("app", raise.clone()), log.ask("root", raise)], [Outcome::Denied, written(2)]);
    log.machine = Machine::load(log.machine.rows()).unwrap();
    for client in (1..=55_000).chain([1]) {
        assert_eq!(log.apply(&Request::append(id(1, client, 1), vec![put("k", "")])), written(2 + client));
    }
    log.ask("root", append(Write::delete(bytes(REQUEST_IDS_KEY))));
    assert_eq!(log.apply(&Request::append(id(1, 1, 1), vec![put("k", "")])), Outcome::TooOld);
}

/// Each identity is used a little after it was given out, as by clients that run side by side.
#[test]
fn a_quiet_log_takes_any_number_of_clients_that_write_nothing() {
    let mut log = Log::with(Limits { clients_max: 20, ..Limits::default() });
    log.ask("root", Operation::Acquire { key: bytes("k"), value: bytes(""), ttl_ms: 1000, guarded: false });
    let renew = |id| Request { operation: Operation::Renew { token: 1 }, ..request(id) };
    let (revision, mut given_out) = (log.machine.revisions().current, std::collections::VecDeque::new());
    for nonce in 1..=1000 {
        given_out.push_back(id(log.machine.position(), nonce, 1));
        if given_out.len() > 3 {
            assert_eq!(log.apply(&renew(given_out.pop_front().unwrap())), held(1), "client {nonce}");
            log.machine = Machine::load(log.machine.rows()).unwrap();
        }
    }
    assert_eq!(log.apply(&renew(id(1, 1, 1))), Outcome::TooOld);
    assert_eq!((log.keys(), log.machine.revisions().current), (vec!["k"], revision));
    assert!(log.machine.position() <= 100 && log.machine.rows().count() < 60);
}

#[test]
fn a_small_outcome_of_any_kind_counts_once_even_if_it_is_from_before_the_raise() {
    for operation in [
        transact(Txn::of(vec![Op::put(put("k", ""))])),
        put_if("k", 9999),
        Operation::KeepAlive { ids: vec![7] },
    ] {
        let mut log = Log::at(ClusterVersion::FIRST, Limits { outcomes_max: 1000, ..Limits::default() });
        let first = Request::append(id(0, 1, 1), vec![put("order", "paid")]);
        log.apply(&first);
        (0..250).for_each(|_| _ = log.ask("root", operation.clone()));
        log.run(&Command::Version(VersionCommand::Advertise {
            member: 1,
            release: Release { supports: quorumline_version::readable(), ..Release::running() },
            members: vec![1],
        }));
        log.run(&Command::Version(VersionCommand::Raise { to: ClusterVersion::V3, members: vec![1] }));
        let restarted = Log { machine: Machine::load(log.machine.rows()).unwrap(), ..log.clone() };
        let [kept, kept_after_restart] = [log, restarted].map(|mut log| {
            (250..).find(|_| (log.ask("root", operation.clone()), log.apply(&first)).1 != written(1)).unwrap()
        });
        assert!(kept > 975 && kept == kept_after_restart, "{kept} and {kept_after_restart} of {operation:?}");
    }
}

#[test]
fn large_outcomes_shorten_the_memory_of_request_ids() {
    let mut log = Log::with(Limits { outcomes_max: 1000, ..Limits::default() });
    let first = Request::append(id(0, 1, 1), vec![put("order", "paid")]);
    log.apply(&first);
    (0..500).for_each(|_| _ = log.ask("root", Operation::KeepAlive { ids: (1..=100).collect() }));
    let retried = log.apply(&first);
    assert_eq!(retried, Outcome::TooOld);
}
