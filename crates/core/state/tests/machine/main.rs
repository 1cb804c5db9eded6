//! The machine, driven only through encoded commands.

mod chain;
mod edges;
mod forwarding;
mod golden;
mod granted;
mod known_followers;
mod leases;
mod log_retention;
mod losses;
mod moves_at_version_3;
mod quotas;
mod random;
mod requests;
mod revision_jumps;
mod rights;
mod roles;
mod rollbacks;
mod settings;
mod streams;
mod tenants;
mod transactions;
mod two_paths;
mod versions;
mod waiters;

use bytes::Bytes;
use quorumline_state::*;

#[derive(Clone)]
struct Log {
    machine: Machine,
    ledger: MemoryLedger,
    /// The last sequence number that `ask` used.
    sequence: u64,
}

impl Default for Log {
    fn default() -> Self {
        Self::with(Limits::default())
    }
}

impl Log {
    fn with(limits: Limits) -> Self {
        Self::at(ClusterVersion::NEWEST, limits)
    }

    /// An empty log, whose commands are encoded at this cluster version.
    fn at(version: ClusterVersion, limits: Limits) -> Self {
        let mut machine = Machine::new(limits);
        machine.adopt_cluster_version(version).unwrap();
        Self { machine, ledger: MemoryLedger::default(), sequence: 0 }
    }

    /// Applies a command that is not a request.
    fn run(&mut self, command: &Command) {
        self.machine.apply(&command.encode_at(self.machine.cluster_version()), &mut self.ledger).unwrap();
    }

    fn apply(&mut self, request: &Request) -> Outcome {
        request.validate().unwrap();
        let (key, command) = request.encode_at(self.machine.cluster_version());
        let answer = self.machine.apply(&command, &mut self.ledger).unwrap().unwrap();
        assert_eq!(answer.request, key);
        answer.outcome
    }

    /// Applies a new request from `service`.
    fn ask(&mut self, service: &str, operation: Operation) -> Outcome {
        self.sequence += 1;
        let id = id(0, 0, self.sequence);
        self.apply(&Request {
            service: name(service),
            forwarders: Vec::new(),
            key_prints: Vec::new(),
            id,
            after: None,
            operation,
        })
    }

    /// Begins a history whose ID and time are `at`, and loads the machine again.
    fn begin_history(&mut self, at: u64, cause: Cause) {
        self.machine.begin_history(History { id: at, began_at_micros: at }, cause, &mut self.ledger).unwrap();
        self.machine = Machine::load(self.machine.rows()).unwrap();
    }

    fn after(&self, at: u64, cause: Cause) -> Self {
        let mut log = self.clone();
        log.begin_history(at, cause);
        log
    }

    /// As `restore` does it, at this time and position.
    fn restored_with(&self, first_position: u64, leases: OldLeases) -> Self {
        let mut log = self.clone();
        log.machine.adopt_cluster_version(ClusterVersion::NEWEST).unwrap();
        log.after(first_position, Cause::Restore { first_position, leases })
    }

    fn restored(&self, first_position: u64) -> Self {
        self.restored_with(first_position, OldLeases::default())
    }

    fn keys(&self) -> Vec<&str> {
        self.ledger.keys.keys().map(|key| str::from_utf8(key).unwrap()).collect()
    }
}

fn name(service: &str) -> ServiceName {
    ServiceName::parse(service.as_bytes()).unwrap()
}

fn id(issued_at: u64, nonce: u64, sequence: u64) -> RequestId {
    RequestId { client: ClientId { issued_at, nonce }, sequence }
}

fn bytes(text: &str) -> Bytes {
    Bytes::copy_from_slice(text.as_bytes())
}

fn put(key: &str, value: &str) -> Write {
    Write::put(Some(bytes(key)), bytes(value))
}

fn batch(writes: impl Into<Vec<Write>>) -> Batch {
    Batch { writes: writes.into(), ..Batch::default() }
}

fn append(write: Write) -> Operation {
    Operation::Append(batch([write]))
}

fn put_if(key: &str, position: u64) -> Operation {
    Operation::Append(Batch {
        conditions: vec![Condition { key: bytes(key), position }],
        ..batch([put(key, "")])
    })
}

fn transact(txn: Txn) -> Operation {
    Operation::Txn { allowance: txn.first_allowance(), txn, holding: None, keeps_history: false }
}

fn held(token: u64) -> Outcome {
    Outcome::Held { fence: Fence { began_at_micros: 0, token } }
}

fn written(first: u64) -> Outcome {
    Outcome::Written { first }
}

#[test]
fn a_batch_takes_consecutive_positions_or_none() {
    let mut log = Log::default();
    let writes = [put("a", "1"), Write::put(None, bytes("2")), put("b", "3"), Write::delete(bytes("a"))];
    assert_eq!(log.ask("root", Operation::Append(batch(writes.clone()))), written(1));
    assert_eq!(log.keys(), ["b"]);

    let conditions =
        |a, b| [("a", a), ("b", b)].map(|(key, position)| Condition { key: bytes(key), position });
    let guarded =
        |a, b| Operation::Append(Batch { conditions: conditions(a, b).into(), ..batch(writes.clone()) });
    assert_eq!(log.ask("root", guarded(4, 3)), Outcome::ConditionFailed { current: [0, 3].into() });
    assert_eq!(log.ask("root", guarded(0, 3)), written(5));
    assert!(log.ledger.log.iter().map(|entry| entry.position).eq(1..=8));
}

#[test]
fn malformed_requests_are_told_why() {
    let too_long = Bytes::from(vec![b'x'; limits::VALUE_BYTES_MAX + 1]);
    let largest = Write::put(None, too_long.slice(1..));
    let cases = [
        (vec![], "at least one entry"),
        (vec![Write::put(None, too_long.clone())], "value's size"),
        (vec![Write::delete(too_long.clone())], "key's size"),
        (vec![largest; 5], "batch's size"),
        (vec![put("k", ""); 1001], "number of entries"),
        (vec![Write { key: None, value: None, lease: None, origin: None }], "needs a key"),
        (vec![put(".rights/a b", "read")], "service's name"),
        (vec![put(".rights/a", "own everything")], "each line"),
    ];
    for (writes, expected) in cases {
        let error = Request::append(id(0, 0, 1), writes).validate().unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}
