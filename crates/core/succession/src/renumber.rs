//! Turns the positions, revisions and leases that a request names from those of the lost log into those of the new one.
//!
//! Without a hole, the two differ by the jump. Behind one, an entry's old number is only known to be at least that. But a client names
//! only numbers that it was given. So a number that is too high for the entries that a key had before is taken for the key's present one.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorumline_state::{
    ClientId, Compare, Entry, Field, Keys, Latest, LeaseId, Machine, Op, Operand, Operation, Outcome,
    Relation, Request, RequestKey, SETTINGS_KEY, ServiceName, Stage, Tie, Txn, View, Write,
};

/// How many of the latest unnamed leases an unknown one may be taken for.
const CANDIDATES_MAX: usize = 4096;

/// The last number that both logs share, and by how much the later ones have jumped.
#[derive(Clone, Copy)]
pub struct Jump {
    pub shared: u64,
    pub by: u64,
}

impl Jump {
    fn across(self, old: u64) -> u64 {
        if old > self.shared { old.saturating_add(self.by) } else { old }
    }
}

/// A key's position, revision and revision of creation.
type Numbers = [u64; 3];

#[derive(Default)]
struct Known {
    present: Numbers,
    is_deleted: bool,
    /// The highest that it no longer has, and that no request has named.
    former: Numbers,
    /// The highest old number that a request has named, and what that was taken for.
    named: [(u64, u64); 3],
}

pub struct Renumbering {
    pub positions: Jump,
    revisions: Jump,
    compacted: u64,
    keys: BTreeMap<Bytes, Known>,
    /// The leases that guesses have begun, and that no request has named yet.
    unnamed: Vec<(ServiceName, ClientId, LeaseId)>,
    leases: BTreeMap<LeaseId, LeaseId>,
}

/// The renumbering of one request.
struct Pass<'a, V> {
    of: &'a mut Renumbering,
    key: &'a RequestKey,
    is_exact: bool,
    machine: &'a Machine,
    view: &'a mut V,
    has_guessed: bool,
}

impl Renumbering {
    /// Takes the machine as it was before the jump.
    pub fn new(machine: &Machine) -> Self {
        let (revisions, jump) = (machine.revisions(), |shared| Jump { shared, by: 0 });
        Self {
            positions: jump(machine.position()),
            revisions: jump(revisions.current),
            compacted: revisions.compacted,
            keys: BTreeMap::new(),
            unnamed: Vec::new(),
            leases: BTreeMap::new(),
        }
    }

    pub fn handle_jump(&mut self, machine: &Machine) {
        self.positions.by = machine.position() - self.positions.shared;
        self.revisions.by = machine.revisions().current - self.revisions.shared;
    }

    /// Returns whether any number is a guess.
    pub fn apply<V: View>(
        &mut self,
        (key, request): (&RequestKey, &mut Request),
        is_exact: bool,
        machine: &Machine,
        view: &mut V,
    ) -> Result<bool, V::Error> {
        let mut pass = Pass { of: self, key, is_exact, machine, view, has_guessed: false };
        pass.operation(&mut request.operation)?;
        Ok(pass.has_guessed)
    }

    /// What a lease is here, as far as that is known without a guess.
    pub fn known_lease(&self, old: LeaseId, is_exact: bool) -> LeaseId {
        match old {
            LeaseId::Token(token) if is_exact => LeaseId::Token(self.positions.across(token)),
            _ => self.leases.get(&old).copied().unwrap_or(old),
        }
    }

    pub fn handle_entries(&mut self, entries: &[Entry], request: Option<(&RequestKey, &Outcome)>) {
        let mut begun = Vec::new();
        for entry in entries {
            let Some(key) = &entry.key else { continue };
            let (known, latest) = (self.keys.entry(key.clone()).or_default(), Latest::of(entry, None));
            let numbers = if entry.value.is_some() { numbers_of(latest) } else { [0; 3] };
            for field in (0..3).filter(|field| known.present[*field] != numbers[*field]) {
                if known.present[field] != known.named[field].1 {
                    known.former[field] = known.former[field].max(known.present[field]);
                }
            }
            (known.present, known.is_deleted) = (numbers, entry.value.is_none());
            begun.extend(latest.lease.filter(|lease| *lease == LeaseId::Token(entry.position)));
        }
        let Some((key, outcome)) = request else { return };
        if let Outcome::Granted { id } = outcome {
            begun.push(LeaseId::Granted(*id));
        }
        self.unnamed.extend(begun.into_iter().map(|lease| (key.service.clone(), key.id.client, lease)));
    }
}

fn numbers_of(latest: Latest) -> Numbers {
    [latest.position, latest.revision, latest.create_revision]
}

impl<V: View> Pass<'_, V> {
    fn operation(&mut self, operation: &mut Operation) -> Result<(), V::Error> {
        match operation {
            Operation::Append(batch) => {
                self.holding(&mut batch.holding);
                batch.writes.iter_mut().for_each(|write| self.write(write));
                for condition in &mut batch.conditions {
                    condition.position = match condition.key == SETTINGS_KEY {
                        true => self.count_of_changes(condition.position),
                        false => self.number_of(&condition.key, 0, condition.position)?,
                    };
                }
            }
            Operation::Retain { seen: Some(seen), .. } => *seen = self.count_of_changes(*seen),
            Operation::Txn { txn, holding, .. } => {
                self.holding(holding);
                self.txn(txn)?;
            }
            Operation::RollBack { roll_back, txn, holding } => {
                if let Stage::Planned { unwritten_until } = &mut roll_back.stage
                    && *unwritten_until >= self.of.positions.shared
                {
                    *unwritten_until = unwritten_until.saturating_add(self.of.positions.by);
                }
                self.holding(holding);
                self.txn(txn)?;
            }
            Operation::Renew { token } | Operation::Release { token, .. } => {
                *token = self.lease(LeaseId::Token(*token)).map_or(*token, number_of_lease)
            }
            Operation::Revoke { id } => *id = self.lease(LeaseId::Granted(*id)).map_or(*id, number_of_lease),
            Operation::KeepAlive { ids } => {
                let known = |id| number_of_lease(self.of.known_lease(LeaseId::Granted(id), self.is_exact));
                ids.iter_mut().for_each(|id| *id = known(*id));
            }
            Operation::Compact { revision } => *revision = self.of.revisions.across(*revision),
            _ => {}
        }
        Ok(())
    }

    /// The count of changes of settings lacks those that are missing or still to come. A probe must go on failing.
    fn count_of_changes(&mut self, seen: u64) -> u64 {
        let count = self.machine.changes_of_settings();
        if self.is_exact || seen <= count || seen == u64::MAX {
            return seen;
        }
        self.has_guessed = true;
        count
    }

    fn txn(&mut self, txn: &mut Txn) -> Result<(), V::Error> {
        txn.compares.iter_mut().try_for_each(|compare| self.compare(compare))?;
        for op in txn.then.iter_mut().chain(&mut txn.otherwise) {
            match op {
                // The jump has compacted every old revision. One that could not be read before still refuses the transaction.
                Op::Read { revision, .. } => {
                    let last = self.machine.revisions().current - self.of.revisions.by;
                    revision.take_if(|it| *it >= self.of.compacted && (!self.is_exact || *it <= last));
                }
                Op::Put { write, .. } => self.write(write),
                Op::Txn(nested) => self.txn(nested)?,
                Op::Delete { .. } => {}
            }
        }
        Ok(())
    }

    fn compare(&mut self, Compare { keys, relation, operand }: &mut Compare) -> Result<(), V::Error> {
        let Operand::Number(field, number @ 1..) = operand else { return Ok(()) };
        let old = number.cast_unsigned();
        let field = match field {
            Field::Position => 0,
            Field::Revision => 1,
            Field::CreateRevision => 2,
            Field::Version => return Ok(()),
            Field::Lease => {
                *number = self.lease(LeaseId::Granted(old)).map_or(old, number_of_lease).cast_signed();
                return Ok(());
            }
        };
        let new = match (keys, relation) {
            (Keys::One(key), Relation::Equal | Relation::NotEqual) => self.number_of(key, field, old)?,
            _ => {
                self.has_guessed |= !self.is_exact && old > self.jump(field).shared;
                self.jump(field).across(old)
            }
        };
        *number = new.try_into().unwrap_or(i64::MAX);
        Ok(())
    }

    fn jump(&self, field: usize) -> Jump {
        if field == 0 { self.of.positions } else { self.of.revisions }
    }

    /// An old number that is returned as it is lies in the jump's gap, so that no key has it.
    fn number_of(&mut self, key: &Bytes, field: usize, old: u64) -> Result<u64, V::Error> {
        let jump = self.jump(field);
        if self.is_exact || old <= jump.shared {
            return Ok(jump.across(old));
        }
        self.has_guessed = true;
        let present = self.view.latest(key)?.map_or(0, |latest| numbers_of(latest)[field]);
        let Known { former, named, is_deleted, .. } = self.of.keys.entry(key.clone()).or_default();
        if old > named[field].0 && jump.across(old) > former[field] && !*is_deleted {
            named[field] = (old, present);
        }
        Ok(if old == named[field].0 { named[field].1 } else { old })
    }

    fn write(&mut self, write: &mut Write) {
        if let Some(lease) = write.named_lease().and_then(|old| self.lease(old)) {
            write.lease = Some(Tie::from(lease));
        }
    }

    /// If no survivor has the request that took the lock, the write is taken to have held it.
    fn holding(&mut self, holding: &mut Option<u64>) {
        *holding = holding.and_then(|token| self.lease(LeaseId::Token(token))).map(number_of_lease);
    }

    /// An unknown lease is taken for the last that a guess of its client has begun, or else one of its service.
    fn lease(&mut self, old: LeaseId) -> Option<LeaseId> {
        let (of, key) = (&mut *self.of, self.key);
        let is_shared = match old {
            LeaseId::Token(token) => token <= of.positions.shared,
            LeaseId::Granted(_) => self.machine.lease(old).is_some(),
        };
        if self.is_exact || is_shared {
            return Some(of.known_lease(old, self.is_exact));
        }
        self.has_guessed = true;
        if !of.leases.contains_key(&old) {
            let fits = |new| match (old, new) {
                (LeaseId::Token(old), LeaseId::Token(new)) => new <= of.positions.across(old),
                (old, new) => matches!((old, new), (LeaseId::Granted(_), LeaseId::Granted(_))),
            };
            let unnamed = of.unnamed.iter().enumerate().skip(of.unnamed.len().saturating_sub(CANDIDATES_MAX));
            let candidates = unnamed.filter(|(_, (service, _, new))| *service == key.service && fits(*new));
            let (index, _) = candidates.max_by_key(|(_, (_, client, _))| *client == key.id.client)?;
            of.leases.insert(old, of.unnamed.remove(index).2);
        }
        of.leases.get(&old).copied()
    }
}

fn number_of_lease(lease: LeaseId) -> u64 {
    let (LeaseId::Token(number) | LeaseId::Granted(number)) = lease;
    number
}
