//! Commands that this release does not know, and the cluster version.

use quorumline_version::rehearsal::{NEXT, Playing};
use quorumline_version::{TooOld, VersionRange};

use super::*;

fn request(sequence: u64) -> Request {
    Request::append(id(0, 0, sequence), vec![put("key", "value")])
}

fn with_byte(command: &Bytes, at: usize, byte: u8) -> Bytes {
    let mut changed = command.to_vec();
    changed[at] = byte;
    changed.into()
}

/// As release 0.1.0 encoded it.
fn old(request: &Request) -> Bytes {
    with_byte(&request.encode().1, 0, 4)
}

/// An unknown version, kind and operation, a field too many, every truncation, and noise.
fn unreadable(command: &Bytes) -> Vec<Bytes> {
    let mut all =
        [(0, 10), (0, 11), (0, 0), (1, 99), (18, 99)].map(|(at, byte)| with_byte(command, at, byte)).to_vec();
    all.extend((1..command.len()).map(|length| command.slice(..length)));
    all.extend([[command, &[0][..]].concat().into(), Bytes::from("garbage"), vec![0xff; 20].into()]);
    all
}

impl Log {
    /// An empty log that release 0.1.0 has saved. Its one row is the header.
    fn of_release_0_1() -> Self {
        let header = postcard::to_stdvec(&(1u64, Limits::default(), 0u64, 0u64)).unwrap();
        Self { machine: Machine::load([([0], header)]).unwrap(), ..Self::default() }
    }

    fn take(&mut self, command: &Bytes) -> Result<Option<Outcome>, Malformed> {
        match self.machine.apply(command, &mut self.ledger) {
            Ok(answer) => Ok(answer.map(|answer| answer.outcome)),
            Err(ApplyError::Malformed(error)) => Err(error),
        }
    }

    fn restart(&mut self) {
        self.machine = Machine::load(self.machine.rows()).unwrap();
    }

    fn advertise(&mut self, member: u32, newest: ClusterVersion, members: &[u32]) {
        let supports = VersionRange { oldest: ClusterVersion::FIRST, newest };
        let (release, members) = (Release { name: "some".into(), supports }, members.into());
        self.take(&Command::Version(VersionCommand::Advertise { member, release, members }).encode())
            .unwrap();
    }

    fn raise(&mut self, to: ClusterVersion, members: &[u32]) -> Result<ClusterVersion, Malformed> {
        self.take(&Command::Version(VersionCommand::Raise { to, members: members.into() }).encode())?;
        Ok(self.machine.cluster_version())
    }
}

#[test]
fn a_command_that_this_release_cannot_read_stops_the_machine_and_is_never_skipped() {
    let (mut log, command) = (Log::default(), request(1).encode().1);
    for bytes in [unreadable(&command), unreadable(&old(&request(1)))].concat() {
        assert!(log.take(&bytes).is_err(), "{bytes:?} was skipped");
    }
    assert_eq!(log.take(&with_byte(&command, 0, 11)), Err(Malformed::Version(11)));
    assert_eq!(log.take(&with_byte(&command, 1, 99)), Err(Malformed::Unknown { what: "kind", number: 99 }));
    let error = log.take(&with_byte(&command, 18, 99)).unwrap_err();
    assert_eq!(error.to_string(), "a command has operation 99, which this release does not know");
    assert!(log.machine.rows().eq(Log::default().machine.rows()));
}

/// After an upgrade, one replica applies again some commands that another applied with the earlier build.
#[test]
fn entries_have_metadata_from_the_first_command_of_its_rules_on_and_revisions_count_on_from_positions() {
    let mut log = Log::of_release_0_1();
    for command in [old(&request(1)), old(&request(2)), request(3).encode().1, old(&request(4))] {
        log.take(&command).unwrap();
        log.restart();
    }
    let numbers = |entry: &Entry| entry.meta.as_ref().map(|it| (it.revision, it.create_revision, it.version));
    assert!(log.ledger.log.iter().map(numbers).eq([None, None, Some((3, 2, 2)), Some((4, 2, 3))]));
}

#[test]
fn a_cluster_that_release_0_1_founded_gets_the_larger_table_of_leases() {
    let mut log = Log::with(Limits { leased_keys_max: 50_000, ..Limits::default() });
    let limit = |log: &Log| log.machine.quota(&Scope::Cluster)[Resource::LeasedKeys];
    log.take(&old(&request(1))).unwrap();
    assert_eq!(limit(&log), 50_000);
    log.take(&request(2).encode().1).unwrap();
    log.restart();
    assert_eq!(limit(&log), 300_000);
}

#[test]
fn rights_or_a_quota_in_unknown_words_stop_the_machine_instead_of_meaning_nothing() {
    for (key, text) in
        [(".rights/app", "audit a/"), (".quotas/cluster", "watchers 5"), (".quotas/site/x", "")]
    {
        let request = Request::append(id(0, 0, 1), vec![put(key, text)]);
        assert!(request.validate().is_err(), "no client can get this into the log");
        assert_eq!(Log::default().take(&request.encode().1), Err(Malformed::UnknownWords));
        assert_eq!(Log::default().take(&old(&request)), Ok(Some(written(1))));
    }
}

#[test]
fn what_release_0_1_skipped_is_skipped_again_until_the_first_command_of_0_2() {
    let mut log = Log::of_release_0_1();
    for (garbled, sequence) in unreadable(&old(&request(1))).iter().zip(1..) {
        assert_eq!(log.take(garbled), Ok(None));
        assert_eq!(log.take(&old(&request(sequence))), Ok(Some(written(sequence))));
        log.restart();
    }
    log.take(&request(1000).encode().1).unwrap();
    assert!(log.take(&"garbage".into()).is_err());
    log.restart();
    assert!(log.take(&"garbage".into()).is_err());
}

#[test]
fn an_unknown_row_or_a_row_with_an_unknown_field_is_refused() {
    let mut log = Log::default();
    log.ask("root", append(put(".rights/app", "write")));
    log.ask("app", append(put("key", "value")));
    let rows = Vec::from_iter(log.machine.rows());
    for index in 0..rows.len() {
        let mut longer = rows.clone();
        longer[index].1 = [&rows[index].1, &[7][..]].concat().into();
        assert!(Machine::load(longer).is_err(), "a field of row {:?} was dropped", rows[index].0);
    }
    assert!(Machine::load(rows.into_iter().chain([(vec![99].into(), Bytes::new())])).is_err());
}

#[test]
fn a_raise_does_nothing_unless_every_member_supports_it_at_its_place_in_the_log() {
    let (_next, mut log, old) = (Playing::next_if(true), Log::default(), ClusterVersion::NEWEST);
    log.advertise(1, NEXT, &[1, 2]);
    assert_eq!(log.raise(NEXT, &[1, 2]), Ok(old), "one member has never advertised");
    log.advertise(2, NEXT, &[1, 2]);
    log.advertise(2, old, &[1, 2]);
    assert_eq!(log.raise(NEXT, &[1, 2]), Ok(old), "it has been rolled back");
    log.advertise(2, NEXT, &[1, 2]);
    log.advertise(3, old, &[1, 3]);
    assert_eq!(log.raise(NEXT, &[1, 2]), Ok(old), "it has been replaced by an old one");
    assert_eq!(log.raise(NEXT, &[]), Ok(old));
    log.advertise(3, NEXT, &[1, 3]);
    log.restart();
    assert_eq!(log.raise(NEXT, &[1, 3]), Ok(NEXT));
    assert_eq!(log.raise(old, &[1, 3]), Ok(NEXT), "it never goes back");
}

#[test]
fn an_old_release_stops_at_a_raise_and_refuses_the_state_after_it_whatever_rows_that_has() {
    let mut log = Log::default();
    log.advertise(1, NEXT, &[1]);
    assert_eq!(log.raise(NEXT, &[1]), Err(TooOld(NEXT).into()));
    let next = Playing::next_if(true);
    assert_eq!(log.raise(NEXT, &[1]), Ok(NEXT));
    drop(next);
    let rows = [(vec![99].into(), Bytes::new())].into_iter().chain(log.machine.rows());
    assert_eq!(Machine::load(rows).unwrap_err(), TooOld(NEXT).into());
}

#[test]
fn a_retry_is_recognised_across_a_raise() {
    let (_next, mut log) = (Playing::next_if(true), Log::default());
    let (before, after) = (request(1).encode(), request(1).encode_at(NEXT));
    assert!(before.0 == after.0 && before.1 != after.1);
    assert_eq!([log.take(&before.1), log.take(&after.1)], [Ok(Some(written(1))), Ok(Some(written(1)))]);
}

#[test]
fn only_a_transaction_from_before_version_4_may_have_been_a_rollback() {
    let txn = || transact(Txn::of(vec![Op::put(put("a", "1"))]));
    let mut log = Log::at(ClusterVersion::V3, Limits::default());
    let apply = |log: &mut Log, sequence, operation| {
        let request = Request { operation, ..Request::append(id(0, 9, sequence), Vec::new()) };
        let (key, bytes) = request.encode_at(log.machine.cluster_version());
        log.machine.apply(&bytes, &mut log.ledger).unwrap();
        key
    };
    let (plain, old) = (apply(&mut log, 1, append(put("a", "0"))), apply(&mut log, 2, txn()));
    assert!(log.machine.may_be_old_rollback(&old));
    log.machine.adopt_cluster_version(ClusterVersion::V4).unwrap();
    apply(&mut log, 3, append(put("a", "0")));
    let new = apply(&mut log, 4, txn());
    log.machine = Machine::load(log.machine.rows()).unwrap();
    assert_eq!([plain, old, new].map(|key| log.machine.may_be_old_rollback(&key)), [false, true, false]);
}

/// A replica with an empty store, or one that has yet to apply the raise, encodes its clients' requests at version 3.
#[test]
fn a_request_encoded_at_version_3_is_judged_by_the_rules_of_its_position() {
    for (version, length, ttl_ms) in
        [(ClusterVersion::V3, 0, 0), (ClusterVersion::V4, 2, Outcome::DENIED_TTL_MS)]
    {
        let mut log = Log::at(version, Limits::default());
        log.ask("root", append(put(".rights/other", "write other/")));
        log.ask("root", Operation::Grant { id: Some(1), ttl_ms: 5000 });
        let through_lagger = |log: &mut Log, sequence, service, operation| {
            let request =
                Request { service: name(service), operation, ..Request::append(id(0, 9, sequence), vec![]) };
            let (_, command) = request.encode_at(ClusterVersion::V3);
            log.machine.apply(&command, &mut log.ledger).unwrap().unwrap().outcome
        };
        let kept = through_lagger(&mut log, 1, "other", Operation::KeepAlive { ids: [1].into() });
        assert_eq!(kept, Outcome::KeptAlive { ttls_ms: [ttl_ms].into() });
        through_lagger(&mut log, 2, "root", Operation::Append(batch([put("a", ""), put("b", "")])));
        assert_eq!(log.ledger.log.last().unwrap().place().length, length);
    }
}
