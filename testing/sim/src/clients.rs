//! The load: appends, conditions, transactions, leases, barriers, reads, and retries of any age through any replica.

use bytes::Bytes;
use quorumline_state::{
    Batch, ClientId, Command, Compare, Condition, Field, KeyRange, Keys, LeaseId, Op, Operand, Operation,
    RIGHTS_PREFIX, Relation, Request, RequestId, Retention, Scope, ServiceName, Tie, Txn, Write,
};
use quorumline_store as store;
use rand::RngExt;

use crate::env::Env;
use crate::pick::Pick;
use crate::process::Process;
use crate::reference::Reference;

const CLIENTS: usize = 6;
/// A service whose rights keep changing.
pub const GUEST: &str = "guest";
const KEYS: u32 = 12;
/// The first two overlap.
const STREAMS: [&str; 3] = ["key-1", "key-10", "key-2"];
/// The IDs that clients choose for their leases count from 1, as tokens do.
const GRANTED_IDS: u64 = 3;

#[derive(Default)]
pub struct Clients {
    /// Each client's last ID.
    ids: [Option<RequestId>; CLIENTS],
    sent: Vec<Request>,
    values: u64,
}

impl Clients {
    /// Some client does something at this replica.
    pub fn act(
        &mut self,
        env: &mut Env,
        reference: &mut Reference,
        process: &mut Process,
    ) -> Result<(), store::Error> {
        let command = match env.rng.random_range(0..20) {
            0 => return reference.check_key(&process.store, &key(env)),
            1 => {
                crate::past::check_store(env, reference, &process.store)?;
                STREAMS.iter().try_for_each(|prefix| {
                    crate::reference::check_store(reference, &process.store, prefix)
                })?;
                return reference
                    .check_log(&process.store, env.rng.random_range(1..=reference.machine.position() + 1));
            }
            2..5 => Command::Barrier,
            5 if let Some((id, lease)) =
                env.rng.pick_from(reference.machine.leases_from(LeaseId::Token(0))) =>
            {
                match env.rng.random_ratio(1, 4) {
                    true => Command::Tick { ticks: reference.machine.ticks() },
                    false => Command::expiry(id, lease.renewals),
                }
            }
            6..9 if !self.sent.is_empty() => {
                let recent = self.sent.len().saturating_sub(env.rng.pick(&[2, 10, usize::MAX]));
                Command::Request(env.rng.pick(&self.sent[recent..]))
            }
            _ => Command::Request(self.request(env, reference)),
        };
        submit(env, reference, process, command);
        Ok(())
    }

    /// A new append, a barrier and a read, all of which must come back.
    pub fn probe(&mut self, env: &mut Env, reference: &mut Reference, process: &mut Process) {
        let request = self.request(env, reference);
        submit(env, reference, process, Command::Request(request));
        submit(env, reference, process, Command::Barrier);
        process.read(env, reference);
    }

    fn request(&mut self, env: &mut Env, reference: &Reference) -> Request {
        let last = &mut self.ids[env.rng.random_range(0..CLIENTS)];
        let previous = last.filter(|_| env.rng.random_ratio(19, 20));
        let id = *last.insert(match previous {
            Some(id) => RequestId { sequence: id.sequence + 1, ..id },
            None => RequestId {
                client: ClientId { issued_at: reference.machine.position(), nonce: env.rng.random() },
                sequence: 1,
            },
        });
        let after = previous.map(|id| id.sequence).filter(|_| env.rng.random_ratio(1, 10));
        let request = Request {
            service: ServiceName::root(),
            forwarders: Vec::new(),
            key_prints: Vec::new(),
            id,
            after,
            operation: self.operation(env, reference),
        };
        request.validate().expect("clients send valid requests");
        self.sent.push(request.clone());
        request
    }

    fn operation(&mut self, env: &mut Env, reference: &Reference) -> Operation {
        let locks = reference.machine.timed_leases().filter(|(_, lease)| lease.is_lock());
        let lease = env.rng.pick_from(locks).map(|(token, _)| token);
        if env.rng.random_ratio(1, 4) {
            return self.operation_with_revisions(env, reference, lease);
        }
        if env.rng.random_ratio(1, 8) {
            return self.operation_on_queue(env, lease);
        }
        match (env.rng.random_range(0..16), lease) {
            (0, _) => Operation::Acquire {
                key: key(env),
                value: self.value(env),
                ttl_ms: 1000,
                guarded: env.rng.random(),
            },
            (1, Some(token)) => Operation::Renew { token },
            (2, Some(token)) => Operation::Release { token, force: env.rng.random() },
            (kind, _) => {
                let writes = (0..env.rng.pick(&[1, 1, 1, 3])).map(|_| self.write(env, lease)).collect();
                let conditions = (kind > 12).then(|| key(env)).map(|key| Condition {
                    position: reference.ledger.keys.get(&key).map_or(0, |entry| entry.position),
                    key,
                });
                Operation::Append(Batch {
                    writes,
                    conditions: Vec::from_iter(conditions),
                    holding: lease.filter(|_| kind < 6),
                })
            }
        }
    }

    /// Most use a key that no other write takes, so that locks are often handed over.
    fn operation_on_queue(&mut self, env: &mut Env, lock: Option<u64>) -> Operation {
        let key = if env.rng.random_ratio(1, 4) { key(env) } else { "key-lock".into() };
        let waiter = 1000 + env.rng.random_range(0..5);
        match (env.rng.random_range(0..8), lock) {
            (0, _) => Operation::Withdraw { key, waiter },
            (1..4, Some(token)) => Operation::Release { token, force: true },
            _ => {
                let value = self.value(env);
                Operation::Claim(quorumline_state::Claim {
                    key,
                    value,
                    ttl_ms: 1000,
                    waiter,
                    place_ttl_ms: 1000,
                })
            }
        }
    }

    fn operation_with_revisions(
        &mut self,
        env: &mut Env,
        reference: &Reference,
        lock: Option<u64>,
    ) -> Operation {
        let (id, current) = (env.rng.random_range(1..=GRANTED_IDS), reference.machine.revisions().current);
        let revision = (current + 2).saturating_sub(env.rng.random_range(0..12));
        match env.rng.random_range(0..16) {
            0..3 => Operation::Grant { id: env.rng.random_ratio(7, 8).then_some(id), ttl_ms: 1000 },
            3 => Operation::KeepAlive { ids: vec![id, 1] },
            4 => Operation::Revoke { id },
            5 if env.rng.random_ratio(1, 8) => Operation::SkipToRevision { revision: revision + 5 },
            5 => Operation::Compact { revision },
            6 => Operation::Retain {
                prefix: env.rng.pick(&STREAMS).into(),
                retention: env.rng.random_ratio(4, 5).then(|| Retention {
                    bytes: env.rng.pick(&[64 << 10, 1 << 20]),
                    age_ms: env.rng.pick(&[None, Some(1000), Some(20_000)]),
                }),
                seen: None,
            },
            7 if env.rng.random_ratio(1, 3) => Operation::Purge { key: key(env) },
            8 if env.plan.seed.is_multiple_of(3) && env.rng.random_ratio(1, 3) => {
                self.values += 1;
                let bytes = env.rng.pick(&[0, 2000, 100_000]);
                let quota = format!("uncompacted_bytes {bytes}\nlive_bytes {}", 16_000_000_000 + self.values);
                let writes = vec![Write::put(Some(Scope::Cluster.key().into()), quota.into())];
                Operation::Append(Batch { writes, ..Batch::default() })
            }
            _ => {
                let (txn, holding) =
                    (self.txn(env, revision, lock, 2), lock.filter(|_| env.rng.random_ratio(1, 5)));
                Operation::Txn {
                    allowance: txn.first_allowance().min(env.rng.pick(&[300, 1500, 1500])),
                    txn,
                    holding,
                    keeps_history: env.plan.seed.is_multiple_of(3) && env.rng.random(),
                }
            }
        }
    }

    fn txn(&mut self, env: &mut Env, revision: u64, lock: Option<u64>, depth: u32) -> Txn {
        let compares = (0..env.rng.pick(&[0, 1, 1, 2])).map(|_| compare(env, revision)).collect();
        let [then, otherwise] = [(); 2].map(|()| {
            let ops = (0..env.rng.random_range(0..3)).map(|_| match env.rng.random_range(0..10) {
                0 if depth > 0 => Op::Txn(self.txn(env, revision, lock, depth - 1)),
                1 => Op::Read { keys: keys(env), revision: env.rng.pick(&[None, Some(revision)]) },
                2 | 3 => Op::Delete { keys: keys(env), limit: env.rng.pick(&[None, Some(1), Some(2)]) },
                4 => Op::Put {
                    write: Write::put(Some(key(env)), Bytes::new()),
                    keeps_value: true,
                    keeps_lease: env.rng.random(),
                },
                5 => Op::Put {
                    write: Write::put(Some(key(env)), self.value(env)),
                    keeps_value: false,
                    keeps_lease: true,
                },
                6 | 7 => {
                    Op::put(Write { lease: tie(env, lock), ..Write::put(Some(key(env)), self.value(env)) })
                }
                _ => Op::put(Write::put(Some(key(env)), self.value(env))),
            });
            ops.collect()
        });
        Txn { compares, then, otherwise }
    }

    fn write(&mut self, env: &mut Env, lease: Option<u64>) -> Write {
        match env.rng.random_range(0..10) {
            0..2 => Write::delete(key(env)),
            2..5 => Write::put(None, self.value(env)),
            5 => Write { lease: tie(env, lease), ..Write::put(Some(key(env)), self.value(env)) },
            6 if env.rng.random_ratio(1, 3) => {
                self.values += 1;
                let key = format!("{RIGHTS_PREFIX}{GUEST}");
                Write::put(Some(key.into()), format!("read {}", self.values).into())
            }
            _ => Write::put(Some(key(env)), self.value(env)),
        }
    }

    /// A value that no other write has. Few are large, and those span many batches.
    fn value(&mut self, env: &mut Env) -> Bytes {
        self.values += 1;
        let most = env.plan.value_bytes_max;
        let most = if env.rng.random_range(0..=most) <= 4_000 { most } else { 100 };
        self.values.to_le_bytes().repeat(1 + env.rng.random_range(0..=most) / 8).into()
    }
}

fn key(env: &mut Env) -> Bytes {
    format!("key-{}", env.rng.random_range(0..KEYS)).into()
}

fn keys(env: &mut Env) -> Keys {
    match env.rng.random_range(0..8) {
        0 => Keys::Range(KeyRange { start: Bytes::new(), end: Some(key(env)) }),
        1 => Keys::Range(KeyRange { start: key(env), end: None }),
        2 => Keys::Range(KeyRange { start: key(env), end: Some(key(env)) }),
        _ => Keys::One(key(env)),
    }
}

fn tie(env: &mut Env, lock: Option<u64>) -> Option<Tie> {
    match env.rng.random_range(0..5) {
        0 => Some(Tie::Ttl(1000)),
        1 => Some(Tie::Granted(env.rng.random_range(1..=GRANTED_IDS))),
        _ => lock.map(Tie::Token),
    }
}

fn compare(env: &mut Env, revision: u64) -> Compare {
    let small = env.rng.random_range(0..3);
    let operand = match env.rng.random_range(0..6) {
        0 => Operand::Value(vec![env.rng.random()].into()),
        1 => Operand::Number(Field::Version, small),
        2 => Operand::Number(Field::Lease, small),
        _ => Operand::Number(
            env.rng.pick(&[Field::CreateRevision, Field::Revision, Field::Position]),
            revision as i64,
        ),
    };
    let relation = env.rng.pick(&[Relation::Equal, Relation::NotEqual, Relation::Less, Relation::Greater]);
    Compare { keys: keys(env), relation, operand }
}

pub fn submit(env: &mut Env, reference: &mut Reference, process: &mut Process, command: Command) {
    // An empty store knows no cluster version yet.
    let bytes =
        command.encode_at(process.store.versions().cluster.max(quorumline_version::ClusterVersion::OLDEST));
    reference.handle_submitted(bytes.clone(), command);
    process.submit(env, reference, bytes);
}
