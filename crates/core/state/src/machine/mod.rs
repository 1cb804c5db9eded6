//! Applying a command: recall it, or judge it, carry it out and record its outcome.
//!
//! Judging changes nothing and carrying out cannot be refused, so a batch is whole or absent.

mod census;
mod checkpoint;
mod follow;
mod granting;
mod history;
mod holding_back;
mod judge;
mod leasing;
mod log_retention;
mod losses;
mod lost_keys;
mod lost_requests;
mod meter;
mod placing;
mod plain;
mod prefetching;
mod results;
mod retain;
mod revisions;
mod rolling_back;
mod sponsors;
mod summary;
mod surviving_leases;
mod tables;
mod transact;
mod version;
mod waiting;
mod written;

use std::sync::Arc;

use bytes::Bytes;

pub use self::losses::LongLeases;
pub use self::summary::Summary;
pub use self::waiting::Turn;
use self::written::Written;
use crate::chain::Chain;
use crate::format::Rules;
use crate::leases::Leases;
use crate::policy::AllRights;
use crate::quotas::Quotas;
use crate::requests::Requests;
pub use crate::revisions::Revisions;
use crate::rights::rights_in;
use crate::rows::{Dirty, Row};
use crate::usage::{Usage, cost_of};
use crate::versions::Versions;
use crate::{
    Answer, Charge, Command, Entry, Histories, Lease, LeaseEnd, LeaseId, Ledger, Limits, Malformed,
    Operation, Outcome, Request, RequestKey, Rights, Scope, ServiceName, Write, is_control_key, rights,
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
    /// `None` while entries get no metadata.
    revisions: Option<Revisions>,
    skipped_time: crate::skipped_time::SkippedTime,
    standstills: crate::standstills::Standstills,
    request_ends: crate::RequestEnds,
    chain: Chain,
    histories: Histories,
    streams: crate::Streams,
    uncompacted: crate::Uncompacted,
    purges: crate::Purges,
    guards: crate::roll_back::Guards,
    requests: Requests,
    late_deletes: crate::late_copies::LateDeletes,
    settings: crate::settings::Settings,
    leases: Leases,
    rights: AllRights,
    rights_changes: crate::RightsChanges,
    /// How many accounts are of services that have only roles, if they have been counted since the rights changed. It has no row.
    role_holders: std::sync::OnceLock<usize>,
    /// For each service that an admin of a prefix has added, the admin that it counts for.
    sponsors: std::collections::BTreeMap<ServiceName, ServiceName>,
    /// See [`Summary::revocations_changed_by`]. It has no row, and no outcome depends on it.
    revocations_changed_by: u64,
    /// The list of revoked certificates, if it has been read from the ledger since it last changed. It has no row.
    revoked: Option<Arc<std::collections::BTreeSet<crate::KeyPrint>>>,
    quotas: Quotas,
    usage: Usage,
    versions: Arc<Versions>,
    /// The log's position when it was raised to cluster version 4, unless it began there. It is the tail of [`Row::Versions`].
    raised_at: Option<u64>,
    log_retention: Arc<crate::LogRetention>,
    followers: Arc<crate::KnownFollowers>,
    /// The log is from before release 0.2.0, and has had no command from that release yet. It has no [`Row::Versions`].
    is_unversioned: bool,
    last_author: Bytes,
    dirty: Dirty,
}

/// How a command's writes are carried out.
#[derive(Clone, Copy)]
struct Terms<'a> {
    rules: Rules,
    /// The service to charge, unless the request is from before there were quotas.
    writer: Option<&'a ServiceName>,
    /// The lease whose holder has stopped if the command deletes its key.
    frees: Option<LeaseId>,
    /// As in [`crate::Meta`].
    author: &'a Bytes,
    lease_end: Option<LeaseEnd>,
    /// The writes are deletes that purge their keys.
    purges: bool,
    keeps_history: bool,
    is_transaction: bool,
}

impl Terms<'_> {
    /// For the entries that no request has asked for.
    fn of_nobody(rules: Rules) -> Self {
        static NOBODY: Bytes = Bytes::new();
        let author = &NOBODY;
        Self {
            rules,
            writer: None,
            frees: None,
            author,
            lease_end: None,
            purges: false,
            keeps_history: false,
            is_transaction: false,
        }
    }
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
            revisions: None,
            skipped_time: Default::default(),
            standstills: Default::default(),
            request_ends: Default::default(),
            chain: Chain::default(),
            histories: Histories::default(),
            streams: crate::Streams::default(),
            uncompacted: crate::Uncompacted::default(),
            purges: crate::Purges::default(),
            guards: crate::roll_back::Guards::default(),
            requests: Requests::default(),
            late_deletes: Default::default(),
            settings: Default::default(),
            leases: Leases::default(),
            rights: AllRights::default(),
            rights_changes: Default::default(),
            role_holders: Default::default(),
            sponsors: Default::default(),
            revocations_changed_by: 0,
            revoked: None,
            quotas: Quotas::default(),
            usage: Usage::default(),
            versions: Arc::default(),
            log_retention: Arc::default(),
            followers: Arc::default(),
            is_unversioned: false,
            last_author: Bytes::new(),
            raised_at: None,
            dirty: Dirty::from_iter([Row::Header, Row::Versions]),
        }
    }

    /// The position of the last entry, or 0.
    pub fn position(&self) -> u64 {
        self.position
    }

    pub fn purges(&self) -> &crate::Purges {
        &self.purges
    }

    /// The outcome that another attempt of this request would get, if that is settled already.
    pub fn recall(&self, request: &RequestKey) -> Option<Outcome> {
        self.requests.recall(request)
    }

    /// Whether the request's service has used the identity in its ID, as far as is remembered.
    pub fn knows_client(&self, request: &RequestKey) -> bool {
        self.requests.knows_client(request)
    }

    /// How much of [`Limits::outcomes_max`] is in use.
    pub fn outcomes_weight(&self) -> usize {
        self.requests.weight()
    }

    /// The sorted positions at which a command's entries are known to begin, from outcomes, epochs and the log's end.
    /// It is empty unless the machine remembers a write.
    pub fn known_starts(&self) -> Vec<u64> {
        let written = self.requests.outcomes().filter_map(|outcome| match outcome {
            Outcome::Written { first } => Some(first),
            _ => None,
        });
        let mut starts = Vec::from_iter(written);
        // A follower has no outcomes, and an old follower's log may end within a request.
        if !starts.is_empty() {
            starts.extend(self.chain.firsts().chain([self.position + 1]));
        }
        starts.sort_unstable();
        starts
    }

    pub fn rights(&self, service: &ServiceName) -> Rights {
        self.rights.of(service).into_owned()
    }

    /// Applies the next decided command. Only a request has an answer.
    pub fn apply<L: Ledger>(
        &mut self,
        command: &Bytes,
        ledger: &mut L,
    ) -> Result<Option<Answer>, ApplyError<L::Error>> {
        self.decode(command)?.map_or(Ok(None), |decoded| self.apply_decoded(decoded, ledger))
    }

    fn apply_decoded<L: Ledger>(
        &mut self,
        (command, fingerprint, encoded): (Command, u64, Rules),
        ledger: &mut L,
    ) -> Result<Option<Answer>, ApplyError<L::Error>> {
        let rules = self.rules_for(encoded);
        if rules >= Rules::Revisions {
            self.begin_revisions();
        }
        let decoded = (command, fingerprint, rules);
        self.with_results_hashed(rules, ledger, |machine, ledger| machine.run(decoded, ledger))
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
                let outcome = self.apply_request(&key, request, (rules, false), ledger);
                Ok(Some(Answer { outcome: outcome.map_err(ApplyError::Ledger)?, request: key }))
            }
            (Command::Expire { token, renewals }, _, rules) => self
                .expire(LeaseId::Token(token), renewals, rules, ledger)
                .map(|()| None)
                .map_err(ApplyError::Ledger),
            (Command::ExpireGranted { id, renewals }, _, rules) => self
                .expire(LeaseId::Granted(id), renewals, rules, ledger)
                .map(|()| None)
                .map_err(ApplyError::Ledger),
            (Command::Time { ms }, _, rules) => {
                self.take_stamp(ms, ms, false, rules);
                Ok(None)
            }
            (Command::MeasuredTime { ms, measured_ms, is_behind }, _, rules) => {
                self.take_stamp(ms, measured_ms, is_behind, rules);
                Ok(None)
            }
            (Command::LogRetention(command), ..) => {
                self.apply_log_retention(command);
                Ok(None)
            }
            (Command::Followers(command), ..) => {
                let now_ms = self.revisions().time_ms;
                Arc::make_mut(&mut self.followers).apply(command, now_ms, &mut self.dirty);
                Ok(None)
            }
            (Command::Reading(reading), ..) => {
                self.leases.take_reading(reading, &mut self.dirty);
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
        (rules, is_guess): (Rules, bool),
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
        let keeps_history = matches!(request.operation, Operation::Txn { keeps_history: true, .. });
        let is_transaction = matches!(request.operation, Operation::Txn { .. });
        let late_deletes = self.may_be_lost(request.id.client, rules).then(|| Self::deleted_keys(&request));
        let (mut refusal, mut steps) = (self.judge(&request, rules, ledger)?, None);
        if let (None, Operation::Txn { .. } | Operation::RollBack { .. }) = (&refusal, &request.operation) {
            match self.resolve_any(&mut request, rules, ledger)? {
                Ok(taken) => steps = Some(taken),
                Err(Outcome::OverAllowance) => return Ok(Outcome::OverAllowance),
                Err(outcome) => refusal = Some(outcome),
            }
        }
        let has_quotas = rules >= Rules::Quotas;
        // A follower can make requests in any service's name, so a denial must not use up that service's request IDs.
        if has_quotas && refusal == Some(Outcome::Denied) {
            return Ok(Outcome::Denied);
        }
        if let (None, Some(deletes)) = (&refusal, late_deletes) {
            refusal = self.judge_old_client(&request, deletes, is_guess, ledger)?;
        }
        let moves_log = refusal.is_none()
            && match &request.operation {
                Operation::Append(batch) => steps.is_none() || !batch.writes.is_empty(),
                Operation::Acquire { .. } | Operation::Purge { .. } => true,
                Operation::Claim(claim) => self.step_of(&request.service, claim, ledger)? == Step::Acquire,
                Operation::Release { token, .. } => self.leases.held(LeaseId::Token(*token)).is_some(),
                _ => false,
            };
        let (payer, forwarder) =
            (has_quotas.then(|| request.payer().clone()), request.forwarders.last().cloned());
        if !moves_log && !self.requests.has_room(key, &forwarder, &self.limits, rules) {
            return Ok(Outcome::Early);
        }
        self.note_settings(&request, refusal.as_ref(), rules);
        let outcome = match refusal {
            Some(refusal @ Outcome::HeldBack { .. }) if request.operation.is_renewal() => {
                self.carry_out(request, Terms::of_nobody(rules), ledger)?;
                refusal
            }
            Some(refusal) => refusal,
            None => {
                let (author, first) = (&self.author_named(&request.service), self.position + 1);
                let frees = self.lease_freed_by(&request);
                let (writer, plain) = (payer.as_ref(), Terms::of_nobody(rules));
                let terms = Terms { writer, frees, author, keeps_history, is_transaction, ..plain };
                let outcome = self.carry_out(request, terms, ledger)?;
                steps.map_or(outcome, |steps| self.transacted(first, steps))
            }
        };
        self.finish_request(key, &forwarder, outcome.clone(), rules, ledger).map(|()| outcome)
    }

    /// Records a request's outcome, and keeps the table of those within its limits.
    fn finish_request<L: Ledger>(
        &mut self,
        key: &RequestKey,
        forwarder: &Option<ServiceName>,
        outcome: Outcome,
        rules: Rules,
        ledger: &mut L,
    ) -> Result<(), L::Error> {
        self.record(key, forwarder, outcome, rules);
        self.requests.trim(&self.limits, self.position, rules, &mut self.dirty);
        if rules >= Rules::V0_3 && self.requests.needs_later_position(&self.limits, self.position) {
            let filler = Write::delete(Bytes::from_static(crate::FILLER_KEY.as_bytes()));
            self.write(vec![filler], Terms::of_nobody(rules), ledger)?;
            self.requests.trim(&self.limits, self.position, rules, &mut self.dirty);
        }
        self.dirty.insert(Row::Header);
        Ok(())
    }

    /// The bytes of a service's name. Its requests tend to come in runs, which then share them.
    fn author_named(&mut self, service: &ServiceName) -> Bytes {
        if self.last_author != service.as_str() {
            self.last_author = Bytes::copy_from_slice(service.as_str().as_bytes());
        }
        self.last_author.clone()
    }

    fn carry_out<L: Ledger>(
        &mut self,
        request: Request,
        terms: Terms,
        ledger: &mut L,
    ) -> Result<Outcome, L::Error> {
        let (first, releasing) = (self.position + 1, Terms { lease_end: Some(LeaseEnd::Released), ..terms });
        match request.operation {
            Operation::Append(batch) => {
                self.write(batch.writes, terms, ledger)?;
                return Ok(Outcome::Written { first });
            }
            Operation::Purge { ref key } => {
                let deletes = crate::purges::deletes(key, terms.rules, ledger)?.expect("it has been judged");
                let first = self.position + deletes.len() as u64;
                self.write(deletes, Terms { purges: true, ..terms }, ledger)?;
                if terms.rules >= Rules::V0_3 {
                    self.purges.charge(key, request.payer());
                    self.forget_claims(Some(key));
                }
                return Ok(Outcome::Written { first });
            }
            Operation::Acquire { key, value, ttl_ms, guarded } => {
                let lease =
                    Lease { key, ttl_ms, guarded, service: Some(request.service), ..Lease::default() };
                return self.acquire(lease, value, terms, ledger);
            }
            Operation::Release { token, .. } => return self.release(token, request.id, releasing, ledger),
            Operation::Claim(ref claim) => return self.claim(&request, claim, None, terms, ledger),
            Operation::Withdraw { ref key, waiter } => {
                self.withdraw(&request, key, waiter, releasing, ledger)?
            }
            Operation::Renew { token } => return Ok(self.renew(token, terms.rules)),
            Operation::Grant { id, ttl_ms } => return Ok(self.grant(&request, id, ttl_ms, terms.rules)),
            Operation::KeepAlive { ids } => {
                return self.keep_alive(&request.service, &ids, terms.rules, ledger);
            }
            Operation::Revoke { id } => _ = self.end_lease(LeaseId::Granted(id), releasing, ledger)?,
            Operation::Compact { revision } => self.compact(revision),
            Operation::SkipToRevision { revision } => {
                self.change_revisions(|it| it.current = it.current.max(revision))
            }
            Operation::Retain { ref prefix, retention, .. } => {
                self.retain(request.payer(), prefix, retention, terms.rules)
            }
            Operation::Txn { .. } | Operation::RollBack { .. } => {
                unreachable!("a transaction has become a batch")
            }
        }
        Ok(self.transacted(first, Vec::new()))
    }

    /// Appends all of a command's entries: the writes, and after them a delete for each key of any lease that they end.
    fn write<L: Ledger>(&mut self, writes: Vec<Write>, terms: Terms, ledger: &mut L) -> Result<(), L::Error> {
        let before = (self.position, self.revisions().current);
        if let Some(revisions) = &mut self.revisions {
            let is_users = |write: &Write| write.key.as_deref().is_some_and(|key| !is_control_key(key));
            revisions.current += u64::from(writes.iter().any(is_users));
        }
        let mut written = self.begin_request(&writes, terms, ledger)?;
        self.write_each(writes, terms, ledger, &mut written)?;
        self.note_history(before, written.history_bytes, terms);
        self.end_request(written, ledger)
    }

    fn write_each<L: Ledger>(
        &mut self,
        writes: Vec<Write>,
        terms: Terms,
        ledger: &mut L,
        written: &mut Written,
    ) -> Result<(), L::Error> {
        let (writer, mut ended) = (terms.writer, Vec::new());
        for write in writes {
            let charged = writer.filter(|_| write.key.is_some() && write.value.is_some());
            let payer = charged.map(|writer| self.usage.charge(writer, cost_of(&write), &mut self.dirty));
            let (lease, mut replaced) = (self.lease_for(&write, terms), None);
            if let Some(key) = &write.key {
                replaced = written.latest(key, ledger)?;
                let charge = replaced.and_then(|latest| latest.charge);
                let key_bytes = Charge::bytes_of(key, b"");
                let replaced_bytes = replaced.map_or(0, |_| charge.map_or(key_bytes, |charge| charge.bytes));
                written.history_bytes +=
                    u64::from(replaced_bytes + if write.value.is_none() { key_bytes } else { 0 });
                ended.extend(self.replace_key(key, write.value.is_none(), lease, charge, terms));
                if write.value.is_none() {
                    self.leases.call_first(key, &mut self.dirty);
                    self.late_deletes.note_delete(key, &mut self.dirty);
                }
                if let Some(service) = rights::subject(key) {
                    self.note_sponsor(&service, (replaced.is_some(), write.value.is_some()), terms);
                    self.set_rights(service, write.value.as_deref());
                }
                self.note_policy(key, write.value.as_deref(), self.position + 1);
                if key == crate::REQUEST_IDS_KEY && terms.rules >= Rules::Revisions {
                    let sizes = crate::RequestIdLimits::parse(write.value.as_deref().unwrap_or_default());
                    sizes.unwrap_or_default().apply_to(&mut self.limits);
                }
                if let Some(scope) = Scope::of_key(key) {
                    // Before there were quotas this was an ordinary key, which any writer could set.
                    self.quotas.set(scope, writer.and(write.value.as_deref()), &mut self.dirty);
                }
            }
            let fence = self.fence_of_write(&write, terms.rules);
            let meta = self.meta_of(&write, lease, replaced.as_ref(), terms);
            let Write { key, value, .. } = write;
            self.position += 1;
            let entry = Entry { position: self.position, key, value, continued: false, fence, meta };
            self.add_entry(entry, payer, written, ledger)?;
        }
        for lease in ended {
            let lease_end = terms.lease_end.or(Some(LeaseEnd::Released));
            self.write_each(
                self.deletes_of(lease),
                Terms { writer: None, lease_end, purges: false, ..terms },
                ledger,
                written,
            )?;
        }
        Ok(())
    }

    fn set_rights(&mut self, service: ServiceName, text: Option<&[u8]>) {
        self.dirty.insert(Row::Rights(service.clone()));
        self.role_holders.take();
        let granted = Arc::make_mut(&mut self.rights.granted);
        match rights_in(text) {
            rights if rights.is_empty() => granted.shift_remove(&service),
            rights => granted.insert_sorted(service, rights).1,
        };
    }
}

/// What a claim does.
#[derive(PartialEq)]
pub(super) enum Step {
    /// The waiter has the lock already, and may not have heard.
    Renew(u64),
    Acquire,
    Stay,
    Join,
}
