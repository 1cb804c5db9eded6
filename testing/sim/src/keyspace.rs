//! Revisions, metadata, transactions and granted leases, worked out a second time from the commands and the log alone.
//!
//! It shares no logic with the machine: it copies all keys for each transaction, and scans them for each range.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use quorumline_state::{
    Batch, ClusterVersion, Command, Compare, Entry, Field, Keys, LeaseEnd, LeaseId, Meta, Op, Operand,
    Operation, Outcome, Place, Relation, Request, Step, Tie, Txn, Write,
};

pub struct Keyspace {
    keys: BTreeMap<Bytes, Entry>,
    granted: BTreeSet<u64>,
    pub streams: crate::streams::Streams,
    /// They begin with the first command other than a barrier.
    has_revisions: bool,
    revision: u64,
    compacted: u64,
    time_ms: u64,
}

/// What a transaction should do.
#[derive(Default)]
struct Run {
    /// Each key's value and lease, as the operations so far have left them.
    keys: BTreeMap<Bytes, (Bytes, Option<Tie>)>,
    writes: Vec<Write>,
    steps: Vec<Step>,
}

impl Default for Keyspace {
    fn default() -> Self {
        Self {
            keys: BTreeMap::new(),
            granted: BTreeSet::new(),
            streams: Default::default(),
            has_revisions: false,
            revision: 1,
            compacted: 0,
            time_ms: 0,
        }
    }
}

fn is_users(key: &[u8]) -> bool {
    !key.starts_with(b".rights/") && !key.starts_with(b".quotas/")
}

/// The clients name no range among the rights.
fn selects(keys: &Keys, key: &Bytes) -> bool {
    match keys {
        Keys::One(one) => one == key,
        Keys::Range(range) => {
            is_users(key) && *key >= range.start && range.end.as_ref().is_none_or(|end| key < end)
        }
    }
}

impl Keyspace {
    /// A move has jumped to position `to`, and written these entries. If it is a loss, it has ended `locks` and all granted leases.
    pub fn handle_move(&mut self, to: u64, locks: Option<Vec<u64>>, written: &[Entry]) {
        let mut ended = BTreeMap::<LeaseId, Vec<Bytes>>::new();
        if let Some(locks) = locks {
            for (key, entry) in &self.keys {
                let is_ended = |lease: &LeaseId| !matches!(lease, LeaseId::Token(it) if !locks.contains(it));
                if let Some(lease) = entry.metadata().lease.filter(is_ended) {
                    ended.entry(lease).or_default().push(key.clone());
                }
            }
            self.granted.clear();
        }
        let requests = Vec::from_iter(written.split_inclusive(|entry| !entry.continued));
        assert_eq!(requests.len(), ended.len(), "a move has ended the wrong leases");
        self.revision = self.revision.max(to.saturating_sub(ended.len() as u64 + 1));
        for (request, (lease, keys)) in requests.into_iter().zip(ended) {
            let deleted = request.iter().filter(|entry| entry.value.is_none()).flat_map(|entry| &entry.key);
            assert_eq!(
                BTreeSet::from_iter(deleted),
                BTreeSet::from_iter(&keys),
                "a loss deletes the wrong keys"
            );
            self.handle_entries(&Command::expiry(lease, 0), request, ClusterVersion::V4);
        }
        self.revision = if self.has_revisions { self.revision + 1 } else { to };
        self.compacted = if self.has_revisions { self.revision } else { 0 };
    }

    /// Before cluster version 4, the log has moved between these positions without an entry.
    pub fn handle_jump(&mut self, from: u64, to: u64, version: quorumline_state::ClusterVersion) {
        if !self.has_revisions {
            self.revision = to.max(1);
        } else if to > from {
            let is_far = self.revision < to / 1024;
            self.revision += to - from;
            if version >= quorumline_state::ClusterVersion::V3 && (is_far || self.revision < to) {
                self.revision = to;
            }
            self.compacted = self.revision;
        }
    }

    /// Checks the first copy of a request to have a final outcome. Returns the batch that a transaction amounted to.
    pub fn handle_request(
        &mut self,
        request: &Request,
        outcome: &Outcome,
        written: &[Entry],
    ) -> Option<Batch> {
        match (&request.operation, outcome) {
            (Operation::Txn { txn, holding, .. }, _) => {
                return self.check_txn(txn, *holding, outcome, written);
            }
            (Operation::Append(batch), Outcome::Written { .. }) => {
                self.check_writes(&batch.writes, batch.holding, written)
            }
            (Operation::Grant { id: asked, .. }, Outcome::Granted { id }) => {
                assert!(
                    asked.is_none_or(|asked| asked == *id) && self.granted.insert(*id),
                    "lease {id} is granted twice"
                )
            }
            (Operation::Grant { id: Some(id), .. }, Outcome::LeaseExists) => {
                assert!(self.granted.contains(id))
            }
            (Operation::KeepAlive { ids }, Outcome::KeptAlive { ttls_ms }) => {
                let are_alive = ids.iter().map(|id| self.granted.contains(id));
                assert!(are_alive.eq(ttls_ms.iter().map(|ms| *ms > 0)), "a keep-alive is answered wrongly");
            }
            (Operation::Revoke { id }, Outcome::Transacted(_)) => self.end_granted(*id, written),
            (Operation::Revoke { id }, Outcome::LeaseGone) => assert!(!self.granted.contains(id)),
            (Operation::Compact { revision }, Outcome::Transacted(_)) => {
                assert!((self.compacted + 1..=self.revision).contains(revision), "a wrong compaction");
                self.compacted = *revision;
            }
            (Operation::Compact { revision }, Outcome::Compacted { .. }) => {
                assert!(*revision <= self.compacted)
            }
            (Operation::Compact { revision }, Outcome::FutureRevision { .. }) => {
                assert!(*revision > self.revision)
            }
            (Operation::Purge { key }, Outcome::Written { .. }) => {
                self.check_writes(&[Write::delete(key.clone())], None, written)
            }
            (Operation::Retain { prefix, retention, .. }, _) => {
                self.streams.handle_retain(prefix, *retention, outcome)
            }
            (Operation::SkipToRevision { revision }, Outcome::Transacted(_)) => {
                self.revision = self.revision.max(*revision)
            }
            _ => {}
        }
        None
    }

    /// The lease has ended, with these entries.
    pub fn end_granted(&mut self, id: u64, written: &[Entry]) {
        assert!(self.granted.remove(&id), "lease {id} ends twice");
        let tied = self.keys.values().filter(|entry| entry.metadata().lease == Some(LeaseId::Granted(id)));
        let deleted = written.iter().map(|entry| (&entry.key, &entry.value));
        assert!(deleted.eq(tied.map(|entry| (&entry.key, &None))), "lease {id} deletes the wrong keys");
    }

    /// Checks the metadata of any command's entries, and takes them in.
    pub fn handle_entries(&mut self, command: &Command, written: &[Entry], version: ClusterVersion) {
        self.has_revisions |= *command != Command::Barrier;
        if let Command::Time { ms } | Command::MeasuredTime { ms, .. } = command {
            self.time_ms = self.time_ms.max(*ms);
        }
        self.revision += u64::from(written.iter().any(|entry| entry.key.as_deref().is_some_and(is_users)));
        let is_txn = matches!(command, Command::Request(Request { operation: Operation::Txn { .. }, .. }));
        let is_of_v5 = version >= ClusterVersion::V5;
        for (index, entry) in (0..).zip(written) {
            let length = if version >= ClusterVersion::V4 { written.len() as u32 } else { 0 };
            let place =
                Place { index, is_of_batch: written.len() > 1 && !is_txn, length, ..Place::default() };
            let place = if version >= ClusterVersion::V3 { place } else { Place::default() };
            let before =
                entry.key.as_ref().and_then(|key| self.keys.remove(key)).map(|entry| entry.metadata());
            let (create_revision, version) = match (&entry.key, &entry.value, &before) {
                (Some(_), Some(_), Some(before)) => (before.create_revision, before.version + 1),
                (Some(_), Some(_), None) => (self.revision, 1),
                _ => (0, 0),
            };
            let Meta { lease, lease_end, .. } = entry.metadata();
            let (author, is_expiry) = match command {
                Command::Request(request) => (request.service.to_string().into(), false),
                _ => (Bytes::new(), true),
            };
            assert_eq!(
                lease_end == Some(LeaseEnd::Expired),
                is_expiry,
                "entry {} has a wrong cause",
                entry.position
            );
            assert!(lease_end.is_none() || before.is_some_and(|before| before.lease.is_some()));
            let (revision, time_ms) = (self.revision, self.time_ms);
            let is_purge =
                matches!(command, Command::Request(Request { operation: Operation::Purge { .. }, .. }));
            let purged_by = if is_purge && lease_end.is_none() { entry.position } else { 0 };
            let place = Place { purges_object: purged_by != 0 && is_of_v5, ..place };
            let expected = Meta {
                revision,
                create_revision,
                version,
                lease,
                author,
                time_ms,
                lease_end,
                purged_by,
                place,
            };
            assert_eq!(entry.meta, Some(expected), "entry {} has wrong metadata", entry.position);
            if let (Some(key), Some(_)) = (&entry.key, &entry.value) {
                self.keys.insert(key.clone(), entry.clone());
            }
        }
    }

    fn check_writes(&self, writes: &[Write], holding: Option<u64>, written: &[Entry]) {
        assert!(written.len() >= writes.len(), "writes are missing");
        for (write, entry) in writes.iter().zip(written) {
            let lease = match write.lease {
                Some(Tie::Ttl(_)) => Some(LeaseId::Token(entry.position)),
                Some(Tie::Granted(id)) => self.granted.get(&id).map(|id| LeaseId::Granted(*id)),
                Some(Tie::Token(token)) => Some(LeaseId::Token(token)),
                // A put of the lock's own key is tied to it, even if an earlier write of the batch has ended it.
                None => holding
                    .filter(|token| write.value.is_some() && self.is_lock_on(*token, write))
                    .map(LeaseId::Token),
            };
            let Meta { lease: noted, lease_end, .. } = entry.metadata();
            assert!((&entry.key, &entry.value, noted, lease_end) == (&write.key, &write.value, lease, None));
        }
        assert!(written[writes.len()..].iter().all(|entry| entry.metadata().lease_end.is_some()));
    }

    fn is_lock_on(&self, token: u64, write: &Write) -> bool {
        let entry = write.key.as_ref().and_then(|key| self.keys.get(key));
        entry.and_then(|entry| entry.fence).is_some_and(|fence| fence.token == token)
    }

    fn check_txn(
        &self,
        txn: &Txn,
        holding: Option<u64>,
        outcome: &Outcome,
        written: &[Entry],
    ) -> Option<Batch> {
        let content =
            |entry: &Entry| (entry.value.clone().unwrap_or_default(), entry.metadata().lease.map(Tie::from));
        let keys = self.keys.iter().map(|(key, entry)| (key.clone(), content(entry))).collect();
        let mut run = Run { keys, ..Run::default() };
        match (self.run(txn, &mut run), outcome) {
            (Ok(()), Outcome::Transacted(trace)) => {
                assert_eq!(*trace.steps, run.steps, "a transaction took the wrong steps");
                assert_eq!(trace.revision, self.revision + u64::from(!written.is_empty()));
                assert!(written.first().is_none_or(|entry| entry.position == trace.first));
                self.check_writes(&run.writes, holding, written);
                return Some(Batch { writes: run.writes, conditions: Vec::new(), holding });
            }
            (expected, Outcome::KeyAbsent | Outcome::Compacted { .. } | Outcome::FutureRevision { .. }) => {
                assert_eq!(expected.as_ref(), Err(outcome))
            }
            (expected, Outcome::Transacted(_)) => panic!("a transaction got past {expected:?}"),
            _ => {}
        }
        None
    }

    fn run(&self, txn: &Txn, run: &mut Run) -> Result<(), Outcome> {
        let holds = txn.compares.iter().all(|compare| self.holds(compare));
        run.steps.push(Step::Chose(holds));
        for op in if holds { &txn.then } else { &txn.otherwise } {
            match op {
                Op::Txn(nested) => self.run(nested, run)?,
                Op::Read { revision: Some(revision), .. } if *revision > self.revision => {
                    return Err(Outcome::FutureRevision { revision: self.revision });
                }
                Op::Read { revision: Some(revision), .. } if *revision < self.compacted => {
                    return Err(Outcome::Compacted { revision: self.compacted });
                }
                Op::Read { .. } => {}
                Op::Put { write, keeps_value, keeps_lease } => {
                    let key = write.key.clone().expect("the clients put only keys");
                    let old = || run.keys.get(&key).cloned().ok_or(Outcome::KeyAbsent);
                    let value = if *keeps_value { old()?.0 } else { write.value.clone().unwrap_or_default() };
                    let lease = if *keeps_lease { old()?.1 } else { write.lease };
                    run.keys.insert(key.clone(), (value.clone(), lease));
                    run.writes.push(Write { lease, ..Write::put(Some(key), value) });
                }
                Op::Delete { keys, limit } => {
                    let all = Vec::from_iter(run.keys.keys().filter(|key| selects(keys, key)).cloned());
                    let count = limit.unwrap_or(u32::MAX).min(all.len() as u32);
                    run.steps.push(Step::Deleted { count, more: all.len() > count as usize });
                    for key in all.into_iter().take(count as usize) {
                        run.keys.remove(&key);
                        run.writes.push(Write::delete(key));
                    }
                }
            }
        }
        Ok(())
    }

    fn holds(&self, Compare { keys, relation, operand }: &Compare) -> bool {
        let found =
            Vec::from_iter(self.keys.iter().filter(|(key, _)| selects(keys, key)).map(|(_, entry)| entry));
        let number = |entry: &&Entry, field| match (field, entry.metadata()) {
            (Field::Version, meta) => meta.version,
            (Field::CreateRevision, meta) => meta.create_revision,
            (Field::Revision, meta) => meta.revision,
            (Field::Position, _) => entry.position,
            (Field::Lease, Meta { lease: Some(LeaseId::Granted(id)), .. }) => id,
            (Field::Lease, _) => 0,
        } as i64;
        let orders = match operand {
            Operand::Value(_) if found.is_empty() => return false,
            Operand::Number(_, operand) if found.is_empty() => vec![0.cmp(operand)],
            Operand::Value(value) => {
                found.iter().map(|entry| entry.value.as_ref().cmp(&Some(value))).collect()
            }
            Operand::Number(field, operand) => {
                found.iter().map(|entry| number(entry, *field).cmp(operand)).collect()
            }
        };
        orders.into_iter().all(|order| match relation {
            Relation::Equal => order.is_eq(),
            Relation::NotEqual => order.is_ne(),
            Relation::Less => order.is_lt(),
            Relation::Greater => order.is_gt(),
        })
    }
}
