//! Applying a command: recall it, or judge it, carry it out and record its outcome.
//!
//! Judging changes nothing and carrying out cannot be refused, so a batch is whole or absent.

mod checkpoint;
mod follow;
mod judge;

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::leases::Leases;
use crate::requests::Requests;
use crate::rows::{Dirty, Row};
use crate::{
    Answer, Command, Entry, Lease, Ledger, Limits, Malformed, Operation, Outcome, Request, RequestKey,
    Rights, ServiceName, Write, codec, rights,
};

/// Either error stops the replica: skipping a command that others apply would fork the log.
#[derive(Debug, thiserror::Error)]
pub enum ApplyError<E> {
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
    requests: Requests,
    leases: Leases,
    rights: BTreeMap<ServiceName, Rights>,
    root_rights: Rights,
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
            requests: Requests::default(),
            leases: Leases::default(),
            rights: BTreeMap::new(),
            root_rights: Rights::all(),
            dirty: Dirty::from([Row::Header]),
        }
    }

    /// The position of the last entry, or 0.
    pub fn position(&self) -> u64 {
        self.position
    }

    /// The outcome that a further copy of this request would have, if that is settled already.
    pub fn recall(&self, request: &RequestKey) -> Option<Outcome> {
        self.requests.recall(request)
    }

    /// The leases that are held, by token.
    pub fn leases(&self) -> impl Iterator<Item = (u64, &Lease)> {
        self.leases.iter()
    }

    pub fn rights(&self, service: &ServiceName) -> Rights {
        if service.is_root() {
            return self.root_rights.clone();
        }
        self.rights.get(service).cloned().unwrap_or_default()
    }

    /// Applies the next decided command. Only a request has an answer.
    pub fn apply<L: Ledger>(
        &mut self,
        command: &Bytes,
        ledger: &mut L,
    ) -> Result<Option<Answer>, ApplyError<L::Error>> {
        match codec::decode(command)? {
            (Command::Barrier, _) => Ok(None),
            (Command::Request(request), fingerprint) => {
                let key = request.key(fingerprint);
                let outcome = self.apply_request(&key, request, ledger).map_err(ApplyError::Ledger)?;
                Ok(Some(Answer { request: key, outcome }))
            }
            (Command::Expire { token, renewals }, _) => {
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
        ledger: &mut L,
    ) -> Result<Outcome, L::Error> {
        let settled = self.requests.recall(key);
        if let Some(outcome) = settled.or_else(|| self.requests.obstacle(key, request.after, self.position)) {
            return Ok(outcome);
        }
        let refusal = self.judge(&request, ledger)?;
        let moves_log = refusal.is_none() && !matches!(request.operation, Operation::Renew { .. });
        if !moves_log && !self.requests.has_room(key, &self.limits) {
            return Ok(Outcome::Early);
        }
        let outcome = match refusal {
            Some(refusal) => refusal,
            None => self.carry_out(request.operation, ledger)?,
        };
        self.requests.record(key, outcome.clone(), &mut self.dirty);
        self.requests.trim(&self.limits, self.position, &mut self.dirty);
        self.dirty.insert(Row::Header);
        Ok(outcome)
    }

    fn carry_out<L: Ledger>(&mut self, operation: Operation, ledger: &mut L) -> Result<Outcome, L::Error> {
        let first = self.position + 1;
        match operation {
            Operation::Append(batch) => self.write(batch.writes, ledger)?,
            Operation::Acquire { key, value, ttl_ms } => {
                self.write(vec![Write::put(Some(key.clone()), value)], ledger)?;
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

    fn end_lease<L: Ledger>(&mut self, token: u64, ledger: &mut L) -> Result<(), L::Error> {
        let key = self.leases.get(token).expect("judged to be held").key.clone();
        self.write(vec![Write::delete(key)], ledger)
    }

    /// Appends the writes, and after them a delete for each key of any lease that they end.
    fn write<L: Ledger>(&mut self, writes: Vec<Write>, ledger: &mut L) -> Result<(), L::Error> {
        let mut ended = Vec::new();
        for Write { key, value, lease } in writes {
            if let Some(key) = &key {
                ended.extend(self.leases.untie(key, &mut self.dirty));
                if let Some(token) = lease {
                    self.leases.tie(key, token, &mut self.dirty);
                }
                if let Some(service) = rights::subject(key) {
                    self.set_rights(service, value.as_deref());
                }
            }
            self.position += 1;
            ledger.append(Entry { position: self.position, key, value })?;
        }
        for token in ended {
            self.write(self.leases.keys_of(token).into_iter().map(Write::delete).collect(), ledger)?;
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
