//! Applies the survivors' commands, one at a time, to a machine and its ledger.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use quorumline_agreement::{Place, Salvage};
use quorumline_state::{
    Answer, ApplyError, ClientId, Command, Entry, Latest, LeaseId, Ledger, Machine, Malformed, Operation,
    Outcome, Payer, RIGHTS_PREFIX, Request, RequestId, RequestKey, View,
};

use crate::describe;
use crate::doubts::{Doubts, Guess, Guesses, Reason, writes};
use crate::later::Later;
use crate::objects::broken_by;
use crate::order::{Attempt, attempts};
use crate::renumber::Renumbering;

type Applied<T, E> = Result<T, ApplyError<E>>;

pub struct Replay {
    attempts: VecDeque<Attempt>,
    /// A request that must follow another may have come before it. It is tried again once all others have had their turn.
    early: BTreeMap<RequestKey, Attempt>,
    is_retrying: bool,
    has_jumped: bool,
    renumbering: Renumbering,
    guesses: Guesses,
    missing: Vec<String>,
    later: Later,
    /// The keys whose last entry here is a purge.
    purged: BTreeSet<Bytes>,
    rights: BTreeMap<Bytes, RightsKey>,
    /// How many entries the lost log cannot have had.
    own_entries: u64,
    report: Report,
}

/// A key under `.rights/` that has been written.
#[derive(Default)]
struct RightsKey {
    /// The lowest position that its last entry can have had.
    position: u64,
    is_exact: bool,
    has_archives_value: bool,
    had_archives_value: bool,
}

#[derive(Debug, Default)]
pub struct Report {
    /// Each request's ID, its service, what it asked for and its outcome, between tabs. Keep-alives and probes have none.
    pub lines: Vec<String>,
    pub doubts: Doubts,
    /// The keys that those name.
    pub open_keys: BTreeSet<Bytes>,
    /// The keys that were written after the purge or the rights that [`Later`] has for them.
    pub spared: BTreeSet<Bytes>,
}

impl Replay {
    /// `now_ms` dates the writes whose time is lost.
    pub fn new(
        salvage: Salvage,
        mut later: Later,
        machine: &Machine,
        now_ms: u64,
    ) -> Result<Self, Malformed> {
        let mut attempts = VecDeque::from(attempts(salvage.commands, salvage.reached, machine, now_ms)?);
        let has_requests = attempts.iter().any(|it| it.key.is_some());
        attempts.retain(|_| has_requests);
        let missing = salvage.missing.iter().filter(|_| has_requests || salvage.is_ahead).map(|(name, count)| {
            format!("Writes are missing: no survivor has {count} of the batches that {name} sent. They may have changed any key.")
        });
        let unknown = (salvage.unknown_slots > 0).then(|| {
            let count = salvage.unknown_slots;
            format!("Writes may be missing: the survivors are {count} slots behind a replica that they have heard from.")
        });
        later.purges.retain(|_, (position, _)| *position > machine.position());
        Ok(Self {
            attempts,
            early: BTreeMap::new(),
            is_retrying: false,
            has_jumped: false,
            renumbering: Renumbering::new(machine),
            guesses: Guesses::default(),
            missing: missing.chain(unknown).collect(),
            later,
            purged: BTreeSet::new(),
            rights: BTreeMap::new(),
            own_entries: 0,
            report: Report::default(),
        })
    }

    /// If there is anything to apply, the machine must begin a history of guesses before the first [step](Self::step).
    pub fn is_done(&self) -> bool {
        self.attempts.is_empty() && self.early.is_empty()
    }

    /// Applies the next command.
    pub fn step<E>(
        &mut self,
        machine: &mut Machine,
        ledger: &mut dyn Ledger<Error = E>,
    ) -> Applied<Vec<Option<Answer>>, E> {
        if !std::mem::replace(&mut self.has_jumped, true) {
            self.renumbering.handle_jump(machine);
        }
        if self.attempts.is_empty() {
            (self.attempts, self.is_retrying) =
                (std::mem::take(&mut self.early).into_values().collect(), true);
        }
        let Some(attempt) = self.attempts.pop_front() else { return Ok(Vec::new()) };
        let (ledger, is_exact) =
            (&mut Recording { ledger, entries: Vec::new() }, attempt.place == Place::Exact);
        let command = match attempt.command {
            Command::Request(_) => return Ok(vec![self.request(attempt, machine, ledger)?]),
            Command::Expire { token, renewals } => {
                Command::expiry(self.renumbering.known_lease(LeaseId::Token(token), is_exact), renewals)
            }
            Command::ExpireGranted { id, renewals } => {
                Command::expiry(self.renumbering.known_lease(LeaseId::Granted(id), is_exact), renewals)
            }
            command if is_exact => command,
            _ => return Ok(Vec::new()),
        };
        machine.apply(&command.encode_at(machine.cluster_version()), ledger)?;
        self.renumbering.handle_entries(&ledger.entries, None);
        if !is_exact {
            self.guesses.add(None, &ledger.entries);
        }
        Ok(Vec::new())
    }

    fn request<E>(
        &mut self,
        attempt: Attempt,
        machine: &mut Machine,
        ledger: &mut Recording<E>,
    ) -> Applied<Option<Answer>, E> {
        let (Command::Request(request), Some(key)) = (&attempt.command, attempt.key.clone()) else {
            return Ok(None);
        };
        // An earlier attempt has its outcome.
        if machine
            .recall(&key)
            .is_some_and(|outcome| outcome.answers_every_attempt() && outcome != Outcome::IdReused)
        {
            return Ok(None);
        }
        let (is_exact, operation) = (attempt.place == Place::Exact, request.operation.clone());
        let written =
            Vec::from_iter(writes(&operation).into_iter().map(|(key, _)| key).filter(|key| !key.is_empty()));
        if attempt.is_unproven {
            self.leave_out(attempt, Reason::Unproven, "it may be only the end of another's value");
            return Ok(None);
        }
        if attempt.date_ms > machine.revisions().time_ms {
            let stamp = Command::MeasuredTime { ms: attempt.date_ms, measured_ms: 0, is_behind: false };
            machine.apply(&stamp.encode_at(machine.cluster_version()), ledger)?;
        }
        for key in &written {
            if !matches!(operation, Operation::Purge { .. }) {
                self.repeat_purge(key, &attempt, machine, ledger)?;
            }
            if !is_exact && !self.guesses.has_seen(key) {
                let latest = ledger.latest(key).map_err(ApplyError::Ledger)?;
                let value =
                    latest.map(|it| ledger.value(key, &it)).transpose().map_err(ApplyError::Ledger)?;
                self.guesses.note_value_before(key.clone(), value.map(|it| Bytes::copy_from_slice(&it)));
            }
        }

        if !is_exact && let Some(object) = broken_by(&operation, ledger).map_err(ApplyError::Ledger)? {
            self.guesses.doubt(&object, Reason::Broken);
            self.leave_out(attempt, Reason::Broken, "a part of the object is missing");
            return Ok(None);
        }

        let mut request = request.clone();
        let has_guessed = self.renumbering.apply((&key, &mut request), is_exact, machine, ledger);
        let has_guessed = has_guessed.map_err(ApplyError::Ledger)?;
        let answer = machine.apply_guess(key.clone(), request, ledger)?;
        let outcome = &answer.as_ref().expect("a request has an answer").outcome;
        if *outcome == Outcome::Early && !self.is_retrying {
            self.early.entry(key).or_insert(Attempt { place: Place::Loose, ..attempt });
            return Ok(answer);
        }
        self.renumbering.handle_entries(&ledger.entries, Some((&key, outcome)));
        self.note_restricted(&ledger.entries, is_exact);
        if operation.is_probe() {
            return Ok(answer);
        }
        let shown = describe::outcome(outcome);
        if !matches!(operation, Operation::KeepAlive { .. } | Operation::Renew { .. }) {
            self.report.lines.push(describe::line(&key, &operation, &shown));
        }
        if !is_exact {
            let is_judged = matches!(
                outcome,
                Outcome::Written { .. } | Outcome::Transacted(_) | Outcome::ConditionFailed { .. }
            );
            let reason =
                if is_judged { has_guessed.then_some(Reason::Condition) } else { Some(Reason::Refused) };
            self.guesses.add(
                Some(Guess { key, operation, outcome: shown, rank: attempt.rank, reason }),
                &ledger.entries,
            );
        }
        Ok(answer)
    }

    fn leave_out(&mut self, Attempt { command, key, rank, .. }: Attempt, reason: Reason, why: &str) {
        let (Command::Request(Request { operation, .. }), Some(key)) = (command, key) else { return };
        let outcome = format!("left out: {why}");
        self.report.lines.push(describe::line(&key, &operation, &outcome));
        self.guesses.add(Some(Guess { key, operation, outcome, rank, reason: Some(reason) }), &[]);
    }

    /// The lowest position in the lost log that this one can stand for.
    fn old_position(&self, position: u64) -> u64 {
        position - self.renumbering.positions.by - self.own_entries
    }

    /// If the archive knows of a purge that came before this attempt, it takes effect now, and not after all of them.
    fn repeat_purge<E>(
        &mut self,
        key: &Bytes,
        attempt: &Attempt,
        machine: &mut Machine,
        ledger: &mut Recording<E>,
    ) -> Applied<(), E> {
        let Some(&(position, time_ms)) = self.later.purges.get(key) else { return Ok(()) };
        let is_exact = attempt.place == Place::Exact;
        // The log's time at the purge covers the stamps of all that came before it.
        let is_later = match is_exact {
            true => self.old_position(machine.position()) >= position,
            false if attempt.sent_ms.1 == u64::MAX => self.purged.contains(key),
            false => attempt.date_ms > time_ms || attempt.sent_ms.1 >= time_ms && self.purged.contains(key),
        };
        if !is_exact {
            self.guesses.doubt(key, Reason::Restricted);
        }
        if is_later && !self.purged.contains(key) {
            let client = ClientId { issued_at: machine.position(), nonce: machine.history().id };
            let id = RequestId { client, sequence: 1 };
            let purge = Request {
                operation: Operation::Purge { key: key.clone() },
                ..Request::append(id, Vec::new())
            };
            machine.apply_guess(purge.encode().0, purge, ledger)?;
            let entries = std::mem::take(&mut ledger.entries);
            self.own_entries += entries.len() as u64;
            self.renumbering.handle_entries(&entries, None);
            self.note_restricted(&entries, false);
            self.guesses.erase(key);
        }
        if is_later && self.purged.contains(key) {
            self.later.purges.remove(key);
            self.report.spared.insert(key.clone());
        }
        Ok(())
    }

    fn note_restricted(&mut self, entries: &[Entry], is_exact: bool) {
        for entry in entries {
            let Some(key) = &entry.key else { continue };
            match entry.purged_by() {
                0 => self.purged.remove(key),
                _ => self.purged.insert(key.clone()),
            };
            if key.starts_with(RIGHTS_PREFIX.as_bytes()) {
                let position = self.old_position(entry.position);
                let has_archives_value = entry.value.as_ref() == self.later.rights.get(key);
                let it = self.rights.entry(key.clone()).or_default();
                let had_archives_value = it.had_archives_value || has_archives_value;
                *it = RightsKey { position, is_exact, has_archives_value, had_archives_value };
            }
        }
    }

    pub fn finish(mut self, machine: &Machine) -> Report {
        let end = if self.has_jumped { self.old_position(machine.position()) } else { machine.position() };
        if self.later.position > end && self.missing.is_empty() {
            let (position, count) = (self.later.position, self.later.position - end);
            self.missing.push(format!(
                "Writes are missing: the archive shows that the log reached position {position}, which takes {count} more entries."
            ));
        }
        let knows_later_rights = self.later.position > self.renumbering.positions.shared;
        for (key, it) in self.rights.iter().filter(|(_, it)| knows_later_rights && !it.has_archives_value) {
            let is_later = it.position > self.later.position;
            if is_later || it.had_archives_value && !it.is_exact {
                self.report.spared.insert(key.clone());
            }
            if !it.is_exact {
                self.guesses.doubt(key, Reason::Restricted);
            }
        }
        self.later.purges.keys().for_each(|key| self.guesses.erase(key));
        let (doubts, open_keys) = self.guesses.finish(self.missing);
        Report { doubts, open_keys, ..self.report }
    }
}

/// A ledger that keeps a copy of the entries on their way to another.
struct Recording<'a, E> {
    ledger: &'a mut dyn Ledger<Error = E>,
    entries: Vec<Entry>,
}

impl<E> View for Recording<'_, E> {
    type Error = E;

    fn latest(&mut self, key: &[u8]) -> Result<Option<Latest>, E> {
        self.ledger.latest(key)
    }

    fn value(&mut self, key: &[u8], latest: &Latest) -> Result<Bytes, E> {
        self.ledger.value(key, latest)
    }

    fn range(&mut self, start: &[u8], end: Option<&[u8]>, count: usize) -> Result<Vec<(Bytes, Latest)>, E> {
        self.ledger.range(start, end, count)
    }
}

impl<E> Ledger for Recording<'_, E> {
    fn append(&mut self, entry: Entry, payer: Option<Payer>) -> Result<(), E> {
        self.entries.push(entry.clone());
        self.ledger.append(entry, payer)
    }
}
