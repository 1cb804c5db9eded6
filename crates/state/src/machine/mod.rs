//! Applying a command: recall it, or judge it, carry it out and record its outcome.
//!
//! Judging changes nothing and carrying out cannot be refused, so a batch is whole or absent.

mod checkpoint;
mod follow;
mod history;
mod judge;
mod meter;

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::codec::Rules;
use crate::epochs::Epochs;
use crate::leases::Leases;
use crate::quotas::Quotas;
use crate::requests::Requests;
use crate::rows::{Dirty, Row};
use crate::usage::{self, Usage};
use crate::{
    Answer, Command, Entry, Epoch, Histories, Lease, Ledger, Limits, Malformed, Operation, Outcome, Payer,
    Request, RequestKey, Rights, Scope, ServiceName, Write, codec, rights,
};

/// Either error stops the replica: skipping a command that others apply would fork the log.
#[derive(Debug, thiserror::Error)]
pub enum ApplyError<E> {
    /// The command is in the next release's format, which that release would apply.
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error(transparent)]
    Ledger(E),
}

/// All replicated state other than the log and its keyed view. It is bounded, and lives in memory.
#[derive(Clone, Debug)]
pub struct Machine {
    limits: Limits,
    position: u64,
    epochs: Epochs,
    histories: Histories,
    requests: Requests,
    leases: Leases,
    rights: BTreeMap<ServiceName, Rights>,
    root_rights: Rights,
    quotas: Quotas,
    usage: Usage,
    dirty: Dirty,
}

impl Default for Machine {
    fn default() -> Self {
        Self::new(Limits::default())
    }
}

impl Machine {
    /// The machine of an empty log.
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            position: 0,
            epochs: Epochs::default(),
            histories: Histories::default(),
            requests: Requests::default(),
            leases: Leases::default(),
            rights: BTreeMap::new(),
            root_rights: Rights::all(),
            quotas: Quotas::default(),
            usage: Usage::default(),
            dirty: Dirty::from([Row::Header]),
        }
    }

    /// The position of the last entry, or 0.
    pub fn position(&self) -> u64 {
        self.position
    }

    /// The epochs that hold the positions from `from` to `to`, less those that are forgotten.
    pub fn epochs(&self, from: u64, to: u64) -> Vec<Epoch> {
        self.epochs.between(from, to)
    }

    /// The entries from the next on belong to an epoch with this name.
    pub fn begin_epoch(&mut self, name: u64) {
        self.follow_epochs(&[Epoch { first: self.position + 1, name }]);
    }

    /// The outcome that a further copy of this request would have, if that is settled already.
    pub fn recall(&self, request: &RequestKey) -> Option<Outcome> {
        self.requests.recall(request)
    }

    /// The positions at which it knows that a command's entries begin, in order: by an outcome, an epoch or the log's end.
    pub fn known_starts(&self) -> Vec<u64> {
        let written = self.requests.outcomes().filter_map(|outcome| match outcome {
            Outcome::Written { first } => Some(*first),
            _ => None,
        });
        let mut starts =
            Vec::from_iter(written.chain(self.epochs.0.keys().copied()).chain([self.position + 1]));
        starts.sort_unstable();
        starts
    }

    /// The leases that are held, by token.
    pub fn leases(&self) -> impl Iterator<Item = (u64, &Lease)> {
        self.leases.iter()
    }

    /// How many keys are leased, and their lengths added up.
    pub fn leased_keys(&self) -> (usize, usize) {
        (self.leases.key_count(), self.leases.key_bytes())
    }

    pub fn rights(&self, service: &ServiceName) -> Rights {
        if service.is_root() {
            return self.root_rights.clone();
        }
        self.rights.get(service).cloned().unwrap_or_default()
    }

    /// Applies the next decided command. Only a request has an answer, and a garbled command has no effect.
    pub fn apply<L: Ledger>(
        &mut self,
        command: &Bytes,
        ledger: &mut L,
    ) -> Result<Option<Answer>, ApplyError<L::Error>> {
        let decoded = match codec::decode(command) {
            Ok(decoded) => decoded,
            Err(error @ Malformed::Version(codec::NEXT_VERSION)) => return Err(error.into()),
            // Stopping would stop every replica, at every start. All see the same bytes, so all skip them.
            Err(_) => return Ok(None),
        };
        match decoded {
            (Command::Barrier, ..) => Ok(None),
            (Command::Request(request), fingerprint, rules) => {
                let key = request.key(fingerprint);
                let outcome = self.apply_request(&key, request, rules, ledger).map_err(ApplyError::Ledger)?;
                Ok(Some(Answer { request: key, outcome }))
            }
            (Command::Expire { token, renewals }, ..) => {
                if self.leases.get(token).is_some_and(|lease| lease.renewals == renewals) {
                    self.end_lease(token, ledger).map_err(ApplyError::Ledger)?;
                    self.dirty.insert(Row::Header);
                }
                Ok(None)
            }
        }
    }

    fn apply_request<L: Ledger>(
        &mut self,
        key: &RequestKey,
        request: Request,
        rules: Rules,
        ledger: &mut L,
    ) -> Result<Outcome, L::Error> {
        let settled = self.requests.recall(key);
        if let Some(outcome) = settled.or_else(|| self.requests.obstacle(key, request.after, self.position)) {
            return Ok(outcome);
        }
        let refusal = self.judge(&request, rules, ledger)?;
        let has_quotas = rules >= Rules::Quotas;
        // Whoever may forward can make a request in any name, so a denial must cost that name nothing.
        if has_quotas && refusal == Some(Outcome::Denied) {
            return Ok(Outcome::Denied);
        }
        let moves_log = refusal.is_none() && !matches!(request.operation, Operation::Renew { .. });
        let (payer, forwarder) =
            (has_quotas.then(|| request.payer().clone()), request.forwarders.last().cloned());
        if !moves_log && !self.requests.has_room(key, &forwarder, &self.limits, rules) {
            return Ok(Outcome::Early);
        }
        let outcome = match refusal {
            Some(refusal) => refusal,
            None => self.carry_out(request.operation, payer.as_ref(), ledger)?,
        };
        self.requests.record(key, &forwarder, outcome.clone(), &mut self.dirty);
        if has_quotas {
            self.requests.close_accounts(&self.rights, &self.limits, self.position, &mut self.dirty);
        }
        self.requests.trim(&self.limits, self.position, &mut self.dirty);
        self.dirty.insert(Row::Header);
        Ok(outcome)
    }

    /// `writer` is the service to charge, unless the request is from before there were quotas.
    fn carry_out<L: Ledger>(
        &mut self,
        operation: Operation,
        writer: Option<&ServiceName>,
        ledger: &mut L,
    ) -> Result<Outcome, L::Error> {
        let first = self.position + 1;
        match operation {
            Operation::Append(batch) => self.write(batch.writes, writer, ledger)?,
            Operation::Acquire { key, value, ttl_ms } => {
                self.write(vec![self.lease_write(key.clone(), value)], writer, ledger)?;
                self.leases.start(first, &key, ttl_ms, &mut self.dirty);
            }
            Operation::Release { token } => self.end_lease(token, ledger)?,
            Operation::Renew { token } => {
                self.leases.renew(token, &mut self.dirty);
                return Ok(Outcome::Renewed);
            }
        }
        Ok(Outcome::Written { first })
    }

    /// The write that starts a lease at the next position. Its key is tied to that very lease.
    fn lease_write(&self, key: Bytes, value: Bytes) -> Write {
        Write { lease: Some(self.position + 1), ..Write::put(Some(key), value) }
    }

    fn end_lease<L: Ledger>(&mut self, token: u64, ledger: &mut L) -> Result<(), L::Error> {
        let key = self.leases.get(token).expect("judged to be held").key.clone();
        self.write(vec![Write::delete(key)], None, ledger)
    }

    /// Appends all of a command's entries: the writes, and after them a delete for each key of any lease that they end.
    fn write<L: Ledger>(
        &mut self,
        writes: Vec<Write>,
        writer: Option<&ServiceName>,
        ledger: &mut L,
    ) -> Result<(), L::Error> {
        let mut latest = None;
        self.write_each(writes, writer, ledger, &mut latest)?;
        latest.map_or(Ok(()), |(entry, payer)| ledger.append(entry, payer))
    }

    /// Each entry waits in `latest` until we know whether another follows it.
    fn write_each<L: Ledger>(
        &mut self,
        writes: Vec<Write>,
        writer: Option<&ServiceName>,
        ledger: &mut L,
        latest: &mut Option<(Entry, Option<Payer>)>,
    ) -> Result<(), L::Error> {
        let mut ended = Vec::new();
        for write in writes {
            if let Some((entry, payer)) = latest.take() {
                ledger.append(Entry { continued: true, ..entry }, payer)?;
            }
            let charged = writer.filter(|_| write.key.is_some() && write.value.is_some());
            let payer =
                charged.map(|writer| self.usage.charge(writer, meter::cost_of(&write), &mut self.dirty));
            let Write { key, value, lease } = write;
            if let Some(key) = &key {
                if let Some(charge) = ledger.latest(key)?.and_then(|latest| latest.charge) {
                    let refund = usage::cost(key, charge.bytes, self.leases.is_leased(key));
                    self.usage.refund(charge.payer, refund, &mut self.dirty);
                }
                ended.extend(self.leases.untie(key, &mut self.dirty));
                if let Some(token) = lease {
                    self.leases.tie(key, token, &mut self.dirty);
                }
                if let Some(service) = rights::subject(key) {
                    self.set_rights(service, value.as_deref());
                }
                if let Some(scope) = Scope::of_key(key) {
                    // Before there were quotas this was an ordinary key, which any writer could set.
                    self.quotas.set(scope, writer.and(value.as_deref()), &mut self.dirty);
                }
            }
            self.position += 1;
            *latest = Some((Entry { position: self.position, key, value, continued: false }, payer));
        }
        for token in ended {
            let deletes = self.leases.keys_of(token).into_iter().map(Write::delete).collect();
            self.write_each(deletes, None, ledger, latest)?;
        }
        Ok(())
    }

    fn set_rights(&mut self, service: ServiceName, text: Option<&[u8]>) {
        self.dirty.insert(Row::Rights(service.clone()));
        match judge::rights_in(text) {
            rights if rights.is_empty() => self.rights.remove(&service),
            rights => self.rights.insert(service, rights),
        };
    }
}
