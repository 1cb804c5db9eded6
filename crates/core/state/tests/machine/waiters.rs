//! The queue for a lock.

use super::*;

fn claim(waiter: u64) -> Operation {
    let value = bytes(&waiter.to_string());
    Operation::Claim(Claim { key: bytes("lock"), value, ttl_ms: 60_000, waiter, place_ttl_ms: 5000 })
}

fn withdraw(waiter: u64) -> Operation {
    Operation::Withdraw { key: bytes("lock"), waiter }
}

impl Log {
    /// Waiter 1 holds the lock, and 2, 3 and 4 wait in that order.
    fn contended() -> Self {
        let mut log = Self::default();
        log.ask("root", append(put(".rights/app", "write lock")));
        assert_eq!(log.ask("app", claim(1)), held(2));
        (2..=4).for_each(|waiter| _ = log.ticket(waiter));
        log
    }

    fn ticket(&mut self, waiter: u64) -> u64 {
        match self.ask("app", claim(waiter)) {
            Outcome::Waiting { ticket } => ticket,
            other => panic!("waiter {waiter}: {other:?}"),
        }
    }

    fn holder(&self) -> Option<&str> {
        self.ledger.keys.get(&b"lock"[..]).map(|entry| str::from_utf8(entry.value.as_ref().unwrap()).unwrap())
    }

    fn unlock(&mut self) {
        let token = self.machine.timed_leases().last().unwrap().0;
        self.ask("root", Operation::Release { token, force: true });
    }

    fn obey(&mut self, command: Command) {
        self.run(&command);
    }

    fn called(&self) -> Vec<u64> {
        self.machine.turns().map(|turn| turn.waiter).collect()
    }
}

#[test]
fn a_release_hands_the_lock_to_the_first_waiter_and_wakes_only_two() {
    let mut log = Log::contended();
    let tickets = [4, 3, 2].map(|waiter| log.ticket(waiter));
    assert_eq!(log.called(), []);
    log.unlock();
    let fence = Some(Fence { began_at_micros: 0, token: 4 });
    let turns =
        [Turn { waiter: 2, ticket: tickets[2], fence }, Turn { waiter: 3, ticket: tickets[1], fence: None }];
    assert!(log.machine.turns().eq(turns));
    let [delete, put] = &log.ledger.log[2..] else { panic!() };
    assert!(!delete.continued && put.metadata().revision == delete.metadata().revision + 1);
    assert_eq!(put.metadata().author, "app");

    assert_eq!((log.ask("app", claim(2)), log.called()), (held(4), vec![3]));
    for next in [Some("3"), Some("4"), None] {
        log.unlock();
        assert_eq!(log.holder(), next);
    }
    assert_eq!((log.machine.waiters(), log.machine.usage(&Scope::Service(name("app")))), Default::default());
}

#[test]
fn a_waiter_that_may_be_dead_is_not_handed_the_lock_and_keeps_its_turn_only_until_its_place_runs_out() {
    for ageing in
        [vec![Command::Time { ms: 1001 }], vec![Command::Tick { ticks: 0 }, Command::Tick { ticks: 1 }]]
    {
        let mut log = Log::contended();
        let ticket = log.ticket(2);
        ageing.into_iter().for_each(|command| log.obey(command));
        log.unlock();
        assert_eq!((log.holder(), log.called()), (None, vec![2]));
        let barging =
            Operation::Acquire { key: bytes("lock"), value: bytes(""), ttl_ms: 1000, guarded: true };
        assert_eq!(log.ask("root", barging), Outcome::ConditionFailed { current: [0].into() });
        log.ticket(3);
        log.obey(Command::ExpireGranted { id: 2, renewals: ticket });
        assert_eq!((log.called(), log.ask("app", claim(3))), (vec![3], held(4)));
    }
}

#[test]
fn no_waiter_follows_a_holder_that_may_still_be_acting() {
    for taking_away in [append(Write::delete(bytes("lock"))), Operation::Release { token: 2, force: false }] {
        let mut log = Log::contended();
        log.ask("app", taking_away);
        log.ticket(2);
        log.obey(Command::Expire { token: 2, renewals: 0 });
        assert_eq!((log.called(), log.ask("app", claim(2))), (vec![2], held(4)));
    }
    let mut restored = Log::contended().restored(1000);
    assert_eq!(restored.ask("app", claim(2)), Outcome::HeldBack { total_ms: 60_000 });
    assert_eq!(restored.holder(), None);
}

#[test]
fn a_lock_is_not_handed_to_a_waiter_that_has_lost_its_rights() {
    let mut log = Log::contended();
    log.ask("root", append(put(".rights/app", "write other")));
    log.unlock();
    assert_eq!(log.holder(), None);
}

#[test]
fn a_lock_is_not_handed_to_a_claim_from_before_a_revocation() {
    let (stolen, mut log) = ("ab".repeat(32), Log::contended());
    let by_thief = |log: &mut Log| {
        log.sequence += 1;
        let request = Request::append(id(0, 0, log.sequence), Vec::new());
        let key_prints = vec![KeyPrint::of(&stolen).unwrap()];
        log.apply(&Request { service: name("app"), key_prints, operation: claim(2), ..request })
    };
    let Outcome::Waiting { ticket } = by_thief(&mut log) else { panic!() };
    log.ask("root", append(put(REVOKED_KEY, &stolen)));
    assert_eq!(log.machine.waiters(), Machine::load(log.machine.rows()).unwrap().waiters());
    log.unlock();
    assert_eq!((by_thief(&mut log), log.holder()), (Outcome::Denied, None));

    log.obey(Command::ExpireGranted { id: 2, renewals: ticket });
    assert_eq!((log.called(), log.ask("app", claim(3))), (vec![3], held(5)));
    log.ticket(4);
    log.unlock();
    assert_eq!(log.holder(), Some("4"));
}

#[test]
#[should_panic(expected = "known issue: version 4 hands a lock to a revoked key")]
fn at_version_4_a_lock_is_not_handed_to_a_revoked_key() {
    let (stolen, mut log) = ("ab".repeat(32), Log::at(ClusterVersion::V4, Limits::default()));
    assert_eq!(log.ask("root", claim(1)), held(1));
    let (request, key_prints) =
        (Request::append(id(0, 1, 1), Vec::new()), vec![KeyPrint::of(&stolen).unwrap()]);
    assert!(matches!(
        log.apply(&Request { key_prints, operation: claim(2), ..request }),
        Outcome::Waiting { .. }
    ));
    log.ask("root", append(put(REVOKED_KEY, &stolen)));
    log.unlock();
    assert_eq!(log.holder(), None, "known issue: version 4 hands a lock to a revoked key");
}

#[test]
fn at_version_4_a_lock_is_handed_to_a_revoked_key_only_while_the_machine_says_that_it_might_be() {
    let (stolen, mut log) = ("ab".repeat(32), Log::at(ClusterVersion::V4, Limits::default()));
    assert_eq!(log.ask("root", claim(1)), held(1));
    let (request, key_prints) =
        (Request::append(id(0, 1, 1), Vec::new()), vec![KeyPrint::of(&stolen).unwrap()]);
    assert!(matches!(
        log.apply(&Request { key_prints, operation: claim(2), ..request }),
        Outcome::Waiting { .. }
    ));
    log.ask("root", append(put(REVOKED_KEY, &stolen)));
    for (ms, holder) in [(0, Some("2")), (limits::HANDOVER_AGE_MS_MAX + 1, None)] {
        let mut log = log.clone();
        log.run(&Command::Time { ms });
        assert_eq!(log.machine.oldest_claim_to_hand_over().is_some(), holder.is_some());
        log.unlock();
        assert_eq!(log.holder(), holder);
    }
}

#[test]
fn a_purge_takes_the_values_out_of_its_keys_queue() {
    let mut log = Log::contended();
    let kept =
        |log: &Log| log.machine.rows().filter_map(|(row, it)| key_with_value_in(&(row, Some(it)))).count();
    for (key, left) in [("loc", 3), ("lock", 0)] {
        log.ask("root", Operation::Purge { key: bytes(key) });
        assert_eq!((kept(&log), log.machine.waiters().0), (left, 3));
    }
}

#[test]
fn only_its_own_service_can_withdraw_a_waiter_or_use_its_id() {
    let mut log = Log::contended();
    [1, 2].into_iter().for_each(|waiter| _ = log.ask("root", withdraw(waiter)));
    assert_eq!(log.ask("root", claim(2)), Outcome::LeaseExists);
    assert_eq!(log.ask("root", Operation::Revoke { id: 2 }), Outcome::LeaseGone);
    assert_eq!(
        log.ask("app", Operation::KeepAlive { ids: vec![2] }),
        Outcome::KeptAlive { ttls_ms: [0].into() }
    );
    assert_eq!((log.holder(), log.machine.waiters().0), (Some("1"), 3));
    [2, 1].into_iter().for_each(|waiter| _ = log.ask("app", withdraw(waiter)));
    assert_eq!(log.holder(), Some("3"));
}

#[test]
fn waiters_beyond_the_quota_are_refused_and_leave_room_for_the_lock() {
    let mut log = Log::contended();
    log.ask("root", append(put(".quotas/services/app", "leased_keys 5")));
    assert_eq!(log.ask("app", claim(5)), Outcome::ConditionFailed { current: [2].into() });
    log.obey(Command::Expire { token: 2, renewals: 0 });
    log.ticket(5);
    assert_eq!(log.ask("app", claim(6)), Outcome::ConditionFailed { current: [0].into() });
    assert_eq!(log.ask("app", claim(2)), held(5));
}
