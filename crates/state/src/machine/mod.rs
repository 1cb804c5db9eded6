//! Applying a command: recall it, or judge it, carry it out and record its outcome.
//!
//! Judging changes nothing and carrying out cannot be refused, so a batch is whole or absent.

mod checkpoint;
mod follow;
mod history;
mod judge;
mod leasing;
mod meter;
mod results;
mod retain;
mod version;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use crate::chain::Chain;
use crate::codec::Rules;
use crate::leases::Leases;
use crate::quotas::Quotas;
use crate::requests::Requests;
use crate::rows::{Dirty, Row};
use crate::usage::Usage;
use crate::versions::Versions;
use crate::{
    Answer, Command, Entry, Histories, Lease, Ledger, Limits, Malformed, Operation, Outcome, Payer, Request,
    RequestKey, Rights, Scope, ServiceName, Write, rights,
};

/// Either error stops the replica: skipping a command that others apply would fork the log.
#[derive(Debug, thiserror::Error)]
pub enum ApplyError<E> {
    /// This release does not understand the command, or does not support the cluster version that it raises to.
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
    chain: Chain,
    histories: Histories,
    streams: crate::Streams,
    requests: Requests,
    leases: Leases,
    rights: BTreeMap<ServiceName, Rights>,
    root_rights: Rights,
    quotas: Quotas,
    usage: Usage,
    versions: Arc<Versions>,
    /// The log is from before release 0.2.0, and has had no command from that release yet. It has no [`Row::Versions`].
    is_unversioned: bool,
    dirty: Dirty,
}

/// How a command's writes are carried out.
#[derive(Clone, Copy)]
struct Terms<'a> {
    rules: Rules,
    /// The service to charge, unless the request is from before there were quotas.
    writer: Option<&'a ServiceName>,
    /// The lease whose holder has stopped if the command deletes its key.
    frees: Option<u64>,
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
            chain: Chain::default(),
            histories: Histories::default(),
            streams: crate::Streams::default(),
            requests: Requests::default(),
            leases: Leases::default(),
            rights: BTreeMap::new(),
            root_rights: Rights::all(),
            quotas: Quotas::default(),
            usage: Usage::default(),
            versions: Arc::default(),
            is_unversioned: false,
            dirty: Dirty::from([Row::Header, Row::Versions]),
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

    /// The positions at which it knows that a command's entries begin, in order: by an outcome, an epoch or the log's end.
    /// It knows none unless it remembers a write.
    pub fn known_starts(&self) -> Vec<u64> {
        let written = self.requests.outcomes().filter_map(|outcome| match outcome {
            Outcome::Written { first } => Some(*first),
            _ => None,
        });
        let mut starts = Vec::from_iter(written);
        // A follower has no outcomes, and an old one may stand within a request.
        if !starts.is_empty() {
            starts.extend(self.chain.firsts().chain([self.position + 1]));
        }
        starts.sort_unstable();
        starts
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
        let Some(decoded) = self.decode(command)? else { return Ok(None) };
        self.with_results_hashed(decoded.2, ledger, |machine, ledger| machine.run(decoded, ledger))
    }

    fn run<L: Ledger>(
        &mut self,
        decoded: (Command, u64, Rules),
        ledger: &mut L,
    ) -> Result<Option<Answer>, ApplyError<L::Error>> {
        match decoded {
            (Command::Barrier, ..) => Ok(None),
            (Command::Version(command), ..) => Ok(self.apply_version_command(command).map(|()| None)?),
            (Command::Request(request), fingerprint, rules) => {
                let key = request.key(fingerprint);
                let outcome = self.apply_request(&key, request, rules, ledger).map_err(ApplyError::Ledger)?;
                Ok(Some(Answer { request: key, outcome }))
            }
            (Command::Expire { token, renewals }, _, rules) => {
                let is_due = self.leases.get(token).is_some_and(|lease| lease.renewals == renewals);
                if is_due && token == crate::HOLD_BACK_TOKEN {
                    self.leases.end_stage(&mut self.dirty);
                } else if is_due {
                    let terms = Terms { rules, writer: None, frees: Some(token) };
                    self.end_lease(token, terms, ledger).map_err(ApplyError::Ledger)?;
                    self.dirty.insert(Row::Header);
                }
                Ok(None)
            }
            (Command::Tick { ticks }, ..) => {
                if ticks == self.ticks() {
                    self.leases.tick(&mut self.dirty);
                }
                Ok(None)
            }
        }
    }

    fn apply_request<L: Ledger>(
        &mut self,
        key: &RequestKey,
        mut request: Request,
        rules: Rules,
        ledger: &mut L,
    ) -> Result<Outcome, L::Error> {
        let settled = self.requests.recall(key);
        if let Some(outcome) = settled.or_else(|| self.requests.obstacle(key, request.after, self.position)) {
            return Ok(outcome);
        }
        if let Operation::Append(batch) = &mut request.operation
            && rules >= Rules::V0_2
        {
            self.tie_own_key(batch);
        }
        let refusal = self.judge(&request, rules, ledger)?;
        let has_quotas = rules >= Rules::Quotas;
        // Whoever may forward can make a request in any name, so a denial must cost that name nothing.
        if has_quotas && refusal == Some(Outcome::Denied) {
            return Ok(Outcome::Denied);
        }
        let moves_log = refusal.is_none()
            && match request.operation {
                Operation::Append(_) | Operation::Acquire { .. } => true,
                Operation::Release { token, .. } => self.leases.held(token).is_some(),
                Operation::Renew { .. } => false,
            };
        let (payer, forwarder) =
            (has_quotas.then(|| request.payer().clone()), request.forwarders.last().cloned());
        if !moves_log && !self.requests.has_room(key, &forwarder, &self.limits, rules) {
            return Ok(Outcome::Early);
        }
        let outcome = match refusal {
            Some(refusal) => refusal,
            None => {
                let terms = Terms { rules, writer: payer.as_ref(), frees: self.lease_freed_by(&request) };
                self.carry_out(request, terms, ledger)?
            }
        };
        self.requests.record(key, &forwarder, outcome.clone(), &mut self.dirty);
        if has_quotas {
            self.requests.close_accounts(&self.rights, &self.limits, self.position, &mut self.dirty);
        }
        self.requests.trim(&self.limits, self.position, &mut self.dirty);
        self.dirty.insert(Row::Header);
        Ok(outcome)
    }

    fn carry_out<L: Ledger>(
        &mut self,
        request: Request,
        terms: Terms,
        ledger: &mut L,
    ) -> Result<Outcome, L::Error> {
        match request.operation {
            Operation::Append(batch) => {
                let first = self.position + 1;
                self.write(batch.writes, terms, ledger)?;
                Ok(Outcome::Written { first })
            }
            Operation::Acquire { key, value, ttl_ms, guarded } => {
                let lease =
                    Lease { key, ttl_ms, guarded, service: Some(request.service), ..Lease::default() };
                self.acquire(lease, value, terms, ledger)
            }
            Operation::Release { token, .. } => self.end_lease(token, terms, ledger),
            Operation::Renew { token } => Ok(self.renew(token, terms.rules)),
        }
    }

    /// Appends all of a command's entries: the writes, and after them a delete for each key of any lease that they end.
    fn write<L: Ledger>(&mut self, writes: Vec<Write>, terms: Terms, ledger: &mut L) -> Result<(), L::Error> {
        let mut latest = None;
        self.write_each(writes, terms, ledger, &mut latest)?;
        latest.map_or(Ok(()), |(entry, payer)| ledger.append(entry, payer))
    }

    /// Each entry waits in `latest` until we know whether another follows it.
    fn write_each<L: Ledger>(
        &mut self,
        writes: Vec<Write>,
        terms: Terms,
        ledger: &mut L,
        latest: &mut Option<(Entry, Option<Payer>)>,
    ) -> Result<(), L::Error> {
        let (writer, mut ended) = (terms.writer, Vec::new());
        for write in writes {
            if let Some((entry, payer)) = latest.take() {
                ledger.append(Entry { continued: true, ..entry }, payer)?;
            }
            let charged = writer.filter(|_| write.key.is_some() && write.value.is_some());
            let payer =
                charged.map(|writer| self.usage.charge(writer, meter::cost_of(&write), &mut self.dirty));
            if let Some(key) = &write.key {
                let replaced = ledger.latest(key)?.and_then(|latest| latest.charge);
                ended.extend(self.replace_key(key, &write, replaced, terms));
                if let Some(service) = rights::subject(key) {
                    self.set_rights(service, write.value.as_deref());
                }
                if let Some(scope) = Scope::of_key(key) {
                    // Before there were quotas this was an ordinary key, which any writer could set.
                    self.quotas.set(scope, writer.and(write.value.as_deref()), &mut self.dirty);
                }
            }
            let fence = self.fence_of_write(&write, terms.rules);
            let Write { key, value, .. } = write;
            self.position += 1;
            *latest = Some((
                Entry { position: self.position, key, value, continued: false, fence, meta: None },
                payer,
            ));
            latest.iter().for_each(|(entry, _)| self.note_in_streams(entry));
        }
        for token in ended {
            let deletes = self.leases.keys_of(token).into_iter().map(Write::delete).collect();
            self.write_each(deletes, Terms { writer: None, ..terms }, ledger, latest)?;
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
