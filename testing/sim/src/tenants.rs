//! The load on small disks: tenants that send any operation in any amount.
//!
//! A tenant keeps to one kind and size of operation for a while, since it takes a flood of one kind to fill a disk.

use bytes::Bytes;
use quorumline_state::limits::{BATCH_WRITES_MAX, KEY_BYTES_MAX, LEASED_KEY_BYTES_MAX};
use quorumline_state::{
    Batch, ClientId, Condition, Operation, RIGHTS_PREFIX, Request, RequestId, ServiceName, Tie, Write,
};
use rand::RngExt;

use crate::env::Env;
use crate::pick::Pick;
use crate::reference::Reference;

#[derive(Clone, Copy, Debug)]
enum Kind {
    NewKeys,
    Overwrites,
    Keyless,
    DeletesOfAbsentKeys,
    Deletes,
    FailedConditions,
    /// Values under `.rights/` that grant nothing, so that the table of services does not limit them.
    Rights,
    LeasedKeys,
    Renewals,
    /// From a service without any right.
    Denied,
}

#[derive(Clone, Copy, Debug)]
struct Flood {
    kind: Kind,
    key_bytes: usize,
    value_bytes: usize,
    /// About how large each append is.
    batch_bytes: usize,
}

#[derive(Default)]
pub struct Tenants {
    flood: Option<Flood>,
    /// Makes each key, value and request ID new.
    count: u64,
}

impl Tenants {
    pub fn request(&mut self, env: &mut Env, reference: &Reference) -> Request {
        let flood = self.flood.filter(|_| !env.rng.random_ratio(1, 150)).unwrap_or_else(|| draw(env));
        self.flood = Some(flood);
        let lease = env
            .rng
            .pick_from(reference.machine.leases().filter(|(_, lease)| lease.is_lock()))
            .map(|(token, _)| token);
        let operation = match (flood.kind, lease) {
            (Kind::LeasedKeys | Kind::Renewals, None) => Operation::Acquire {
                key: self.key(flood),
                value: self.value(flood),
                ttl_ms: 1000,
                guarded: false,
            },
            (Kind::LeasedKeys, Some(token)) if env.rng.random_ratio(1, 20) => {
                Operation::Release { token, force: false }
            }
            (Kind::Renewals, Some(token)) => Operation::Renew { token },
            _ => Operation::Append(self.batch(env, reference, flood, lease)),
        };
        let request = self.of_root(reference, operation);
        match flood.kind {
            Kind::Denied => {
                Request { service: ServiceName::parse(b"stranger").expect("it is a name"), ..request }
            }
            _ => request,
        }
    }

    /// Deletes of some of the keys that exist, if any do.
    pub fn deletes(&mut self, reference: &Reference, bytes_max: u64) -> Option<Request> {
        let mut bytes = 0;
        let keys = reference.ledger.keys.keys().take(BATCH_WRITES_MAX).take_while(|key| {
            let fits = bytes < bytes_max;
            bytes += key.len() as u64 + 16;
            fits
        });
        let writes: Vec<_> = keys.cloned().map(Write::delete).collect();
        (!writes.is_empty())
            .then(|| self.of_root(reference, Operation::Append(Batch { writes, ..Batch::default() })))
    }

    /// A put of a new key.
    pub fn put(&mut self, reference: &Reference, value_bytes: usize) -> Request {
        let flood = Flood { kind: Kind::NewKeys, key_bytes: 0, value_bytes, batch_bytes: 0 };
        let writes = vec![Write::put(Some(self.key(flood)), self.value(flood))];
        self.of_root(reference, Operation::Append(Batch { writes, ..Batch::default() }))
    }

    pub fn of_root(&mut self, reference: &Reference, operation: Operation) -> Request {
        let client = ClientId { issued_at: reference.machine.position(), nonce: self.next() };
        let request = Request {
            service: ServiceName::root(),
            forwarders: Vec::new(),
            key_prints: Vec::new(),
            id: RequestId { client, sequence: 1 },
            after: None,
            operation,
        };
        request.validate().expect("tenants send valid requests");
        request
    }

    fn batch(&mut self, env: &mut Env, reference: &Reference, flood: Flood, lease: Option<u64>) -> Batch {
        let keys = &reference.ledger.keys;
        let skipped = env.rng.random_range(0..=keys.len());
        let mut existing = keys.keys().skip(skipped).filter(|key| !key.starts_with(b".")).cloned();
        let (mut batch, mut bytes) = (Batch::default(), 0);
        while batch.writes.is_empty() || (bytes < flood.batch_bytes && batch.writes.len() < BATCH_WRITES_MAX)
        {
            let (key, value) = (self.key(flood), self.value(flood));
            let write = match flood.kind {
                Kind::NewKeys | Kind::Renewals => Write::put(Some(key), value),
                Kind::Overwrites => Write::put(existing.next().or(Some(key)), value),
                Kind::Keyless => Write::put(None, value),
                Kind::DeletesOfAbsentKeys | Kind::Denied => Write::delete(key),
                Kind::Deletes => Write::delete(existing.next().unwrap_or(key)),
                Kind::FailedConditions => {
                    batch.conditions.push(Condition { key: key.clone(), position: 1 });
                    Write::delete(key)
                }
                Kind::Rights => {
                    let number = self.next();
                    let blanks = (0..flood.value_bytes.clamp(32, 4000))
                        .map(|bit| b" \t"[(number >> (bit % 32) & 1) as usize]);
                    Write::put(Some(format!("{RIGHTS_PREFIX}s{number}").into()), blanks.collect())
                }
                Kind::LeasedKeys => Write { lease: lease.map(Tie::Token), ..Write::put(Some(key), value) },
            };
            bytes += [&write.key, &write.value].into_iter().flatten().map(Bytes::len).sum::<usize>() + 4;
            batch.writes.push(write);
        }
        batch
    }

    fn key(&mut self, flood: Flood) -> Bytes {
        format!("{:x<1$}", self.next(), flood.key_bytes).into()
    }

    /// The other clients' values begin with a number below 2³².
    fn value(&mut self, flood: Flood) -> Bytes {
        (!self.next()).to_le_bytes().repeat(1 + flood.value_bytes / 8).into()
    }

    fn next(&mut self) -> u64 {
        self.count += 1;
        self.count
    }
}

fn draw(env: &mut Env) -> Flood {
    use Kind::*;
    let kinds =
        [NewKeys, NewKeys, NewKeys, Overwrites, Keyless, DeletesOfAbsentKeys, DeletesOfAbsentKeys, Deletes];
    let kinds = [&kinds[..], &[FailedConditions, Rights, LeasedKeys, Renewals, Denied]].concat();
    let disk_bytes = env.plan.smallest_disk_bytes() as usize;
    let batch_bytes = disk_bytes / env.rng.pick(&[16, 100, 100, 300, 300, 1000]);
    let kind = env.rng.pick(&kinds);
    let longest = if matches!(kind, LeasedKeys | Renewals) { LEASED_KEY_BYTES_MAX } else { KEY_BYTES_MAX };
    Flood {
        kind,
        key_bytes: env.rng.pick(&[0, 30, 300, LEASED_KEY_BYTES_MAX, longest]),
        value_bytes: env.rng.pick(&[0, 200, batch_bytes]),
        batch_bytes,
    }
}
