//! The one log. The first replica to apply a slot defines it; from then on every replica, in every later
//! run and on any disk, must show exactly that. So a lost entry shows up as a fork.
//!
//! The entries come from the shipped machine on a plain ledger. What the machine itself promises (once
//! only, conditions, fencing, one holder for each lock, transactions and metadata) is checked here a second time, from the log alone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use quorumline_replica::consensus::{Applied, Checkpoint, MemberId, Members};
use quorumline_state::limits::UNMERGED_EPOCHS;
use quorumline_state::{
    Answer, Batch, Command, Entry, LeaseId, Limits, Machine, MemoryLedger, Operation, Outcome, Request,
    RequestKey,
};
use quorumline_store::{self as store, Page, ReadError, Store};
use quorumline_version::ClusterVersion;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::holders::Holders;
use crate::keyspace::Keyspace;
use crate::streams::has_prefix;

/// What a store adds to an entry's key and value.
const FRAME_BYTES: usize = 18;
/// What it adds besides if the entry has both: the number of the service that is charged for it.
const PAYER_BYTES: usize = 4;
/// What it adds besides if the key's length does not fit in 11 bits.
const LONG_KEY_BYTES: usize = 2;
/// What it adds besides if the entry has a fence.
const FENCE_BYTES: usize = 16;

pub struct Slot {
    checkpoint: Checkpoint,
    commands: Vec<Bytes>,
    /// The member whose lane each command came in.
    owners: Vec<MemberId>,
    pub answers: Vec<Option<Answer>>,
    /// The log's time at each command.
    times_ms: Vec<u64>,
    position: u64,
    /// A hash of the machine's rows.
    rows: u64,
}

pub struct Reference {
    /// Slot 0 is the genesis.
    slots: Vec<Slot>,
    /// Each version of the members, and the slot that brought it.
    pub memberships: Vec<(u64, Members)>,
    pub machine: Machine,
    pub ledger: MemoryLedger,
    /// The name of the epoch at each position, from 0.
    epoch_names: Vec<u64>,
    submitted: BTreeMap<Bytes, Command>,
    outcomes: BTreeMap<RequestKey, Outcome>,
    /// Clients never write the same value twice.
    values: BTreeSet<Bytes>,
    holders: Holders,
    /// How many keys lossy moves have deleted.
    pub lost_leased_keys: usize,
    keyspace: Keyspace,
    /// A hash of the rows of a machine that has been told nothing.
    blank_rows: u64,
}

impl Reference {
    /// `is_old` is as in [`crate::driver::found`].
    pub fn new(genesis: Checkpoint, limits: Limits, is_old: bool) -> Self {
        let mut machine = Machine::new(limits);
        let blank_rows = hash(&machine);
        let version = if is_old { ClusterVersion::OLDEST } else { ClusterVersion::NEWEST };
        machine.adopt_cluster_version(version).expect("it is supported");
        Self {
            memberships: vec![(0, genesis.members().clone())],
            slots: vec![Slot {
                checkpoint: genesis,
                commands: vec![],
                owners: vec![],
                answers: vec![],
                times_ms: vec![],
                position: 0,
                rows: hash(&machine),
            }],
            machine,
            ledger: MemoryLedger::default(),
            epoch_names: vec![0],
            submitted: BTreeMap::new(),
            outcomes: BTreeMap::new(),
            values: BTreeSet::new(),
            holders: Holders::default(),
            lost_leased_keys: 0,
            keyspace: Keyspace::default(),
            blank_rows,
        }
    }

    /// The last slot that anyone has applied.
    pub fn slot(&self) -> u64 {
        self.slots.len() as u64 - 1
    }

    pub fn checkpoint_at(&self, slot: u64) -> Option<&Checkpoint> {
        self.slots.get(slot as usize).map(|slot| &slot.checkpoint)
    }

    pub fn position_at(&self, slot: u64) -> u64 {
        self.slots[slot as usize].position
    }

    /// The entries at these positions. Each move leaves a gap.
    pub fn entries(&self, positions: RangeInclusive<u64>) -> &[Entry] {
        let log =
            &self.ledger.log[self.ledger.log.partition_point(|entry| entry.position < *positions.start())..];
        &log[..log.partition_point(|entry| entry.position <= *positions.end())]
    }

    pub fn epoch_name_at(&self, position: u64) -> u64 {
        self.epoch_names[position as usize]
    }

    /// From the first entry in which a clone of the cluster differs from us, none of its epochs may pass for ours.
    pub fn check_epochs_against(&self, twin: &Self) {
        let same = self.ledger.log.iter().zip(&twin.ledger.log).take_while(|(ours, its)| ours == its).count();
        for (ours, its) in self.epoch_names.iter().zip(&twin.epoch_names).skip(same + 1) {
            assert!(ours != its && ![ours, its].contains(&&0), "two logs differ after {same}, in one epoch");
        }
        // Merged epochs are told apart by their series. So one of the logs must begin another while it still keeps them apart.
        let pairs = self.epoch_names.iter().zip(&twin.epoch_names).skip(same + 1);
        let in_one_series = pairs.filter(|(ours, its)| *ours >> 32 == *its >> 32);
        let count = BTreeSet::from_iter(in_one_series.map(|(_, its)| its)).len();
        assert!(count <= UNMERGED_EPOCHS, "two logs differ after {same}, in {count} epochs of one series");
    }

    pub fn commands_in(&self, slot: u64) -> &[Bytes] {
        &self.slots[slot as usize].commands
    }

    pub fn times_in(&self, slot: u64) -> &[u64] {
        &self.slots[slot as usize].times_ms
    }

    pub fn answers_in(&self, slot: u64) -> &[Option<Answer>] {
        &self.slots[slot as usize].answers
    }

    /// The first final outcome of any copy of this request.
    pub fn outcome(&self, request: &RequestKey) -> Option<&Outcome> {
        self.outcomes.get(request)
    }

    /// Whether a slot after this one gives this answer to a command in the lane of `owner`.
    pub fn is_answered_after(&self, slot: u64, owner: MemberId, answer: &Answer) -> bool {
        let later = self.slots[slot as usize + 1..].iter();
        later
            .flat_map(|slot| slot.owners.iter().zip(&slot.answers))
            .any(|(id, given)| *id == owner && given.as_ref() == Some(answer))
    }

    /// Whether any slot after this one answers the request with "written".
    pub fn is_written_after(&self, slot: u64, request: &RequestKey) -> bool {
        let mut answers = self.slots[slot as usize + 1..].iter().flat_map(|slot| &slot.answers).flatten();
        answers.any(|answer| {
            answer.request == *request
                && matches!(
                    answer.outcome,
                    Outcome::Written { .. }
                        | Outcome::Held { .. }
                        | Outcome::Transacted(_)
                        | Outcome::Granted { .. }
                )
        })
    }

    pub fn members(&self) -> &Members {
        self.slots[self.slots.len() - 1].checkpoint.members()
    }

    pub fn handle_submitted(&mut self, bytes: Bytes, command: Command) {
        self.submitted.insert(bytes, command);
    }

    /// Checks a slot that some replica applies, and adds it if it is new.
    pub fn handle_applied(&mut self, applied: &Applied) -> &Slot {
        let number = applied.checkpoint.slot();
        let commands: Vec<Bytes> = applied.commands.iter().map(|command| command.bytes.clone()).collect();
        if number == self.slot() + 1 {
            self.extend(applied, commands.clone());
        }
        let slot = self.slots.get(number as usize).expect("a slot was skipped");
        assert_eq!(applied.checkpoint, slot.checkpoint, "fork: slot {number} has two cuts");
        assert!(commands == slot.commands, "fork: slot {number} has two sets of commands");
        slot
    }

    fn extend(&mut self, applied: &Applied, commands: Vec<Bytes>) {
        let (checkpoint, parting) = (
            applied.checkpoint.clone(),
            quorumline_replica::parting(applied.epoch, applied.is_restart, applied.moved),
        );
        let owners =
            applied.parts.iter().flat_map(|part| std::iter::repeat_n(part.incarnation.member, part.commands));
        self.machine.begin_slot(parting);
        let (answers, times_ms) =
            commands.iter().map(|command| (self.apply(command), self.machine.revisions().time_ms)).unzip();
        self.end_slot(parting);
        let position = self.machine.position();
        let names = (self.epoch_names.len() as u64..=position).map(|at| self.machine.epochs(at, at)[0].name);
        self.epoch_names.extend(names);
        if checkpoint.members() != self.members() {
            self.memberships.push((checkpoint.slot(), checkpoint.members().clone()));
        }
        let rows = if commands.is_empty() && parting.is_none() {
            self.slots[self.slots.len() - 1].rows
        } else {
            hash(&self.machine)
        };
        self.slots.push(Slot {
            checkpoint,
            commands,
            owners: owners.collect(),
            answers,
            times_ms,
            position: self.machine.position(),
            rows,
        });
    }

    /// From cluster version 4 on, a lossy move ends every lock and granted lease, and a clean one writes nothing.
    fn end_slot(&mut self, parting: Option<quorumline_state::Parting>) {
        let (from, count) = (self.machine.position(), self.ledger.log.len());
        self.machine.end_slot(parting, &mut self.ledger).expect("memory does not fail");
        let (written, version) = (&self.ledger.log[count..], self.machine.cluster_version());
        let to = self.machine.position() - written.len() as u64;
        if to > from && version >= quorumline_version::ClusterVersion::V4 {
            let locks = parting.filter(|it| it.is_lossy).map(|_| self.holders.handle_loss());
            self.lost_leased_keys += written.len();
            self.keyspace.handle_move(to, locks, written);
            self.keyspace.streams.handle_applied(&self.machine, written);
        } else {
            assert!(written.is_empty(), "a slot's end has written something");
            self.keyspace.handle_jump(from, to, version);
        }
    }

    fn apply(&mut self, bytes: &Bytes) -> Option<Answer> {
        // The replicas put times and barriers in the log of their own accord.
        let time = Command::decode(bytes)
            .ok()
            .filter(|command| matches!(command, Command::Time { .. } | Command::MeasuredTime { .. }));
        let own = time.or(bytes.is_empty().then_some(Command::Barrier));
        let command =
            own.or_else(|| self.submitted.get(bytes).cloned()).expect("nobody submitted this command");
        let before = self.ledger.log.len();
        let answer = self.apply_and_check(bytes, &command);
        let is_version_3 = self.machine.cluster_version() >= quorumline_version::ClusterVersion::V3;
        let may_fill = matches!(command, Command::Request(_)) && is_version_3;
        // The cluster version at a command's position judges it, whichever version its replica encoded it at.
        let version = self.machine.cluster_version();
        let written = &self.ledger.log[before..];
        assert!(may_fill || asked_for(written).len() == written.len(), "a filler has no cause");
        // A lock that is handed over begins as a request of the heir's own.
        let heir = self.holders.heir.take();
        let end = before + asked_for(&self.ledger.log[before..]).len() - usize::from(heir.is_some());
        self.keyspace.handle_entries(&command, &self.ledger.log[before..end], version);
        if let (Some(service), Command::Request(request)) = (heir, &command) {
            let claim = Command::Request(Request { service, ..request.clone() });
            self.keyspace.handle_entries(&claim, &self.ledger.log[end..], version);
        }
        self.keyspace.streams.handle_applied(&self.machine, &self.ledger.log[before..]);
        answer
    }

    fn apply_and_check(&mut self, bytes: &Bytes, command: &Command) -> Option<Answer> {
        let expiring = match *command {
            Command::Expire { token, .. } => self.machine.lease(LeaseId::Token(token)).cloned(),
            Command::ExpireGranted { id, .. } => self.machine.lease(LeaseId::Granted(id)).cloned(),
            _ => None,
        };
        let batch = match command {
            Command::Request(request) => match &request.operation {
                Operation::Append(batch) => Some(batch),
                _ => None,
            },
            _ => None,
        };
        let allowed = batch.is_none_or(|batch| self.allows(batch));
        let before = self.ledger.log.len();
        let answer = self.machine.apply(bytes, &mut self.ledger).expect("a submitted command decodes");
        let written = asked_for(&self.ledger.log[before..]);
        assert!(allowed || written.is_empty(), "a write got past its condition or its lease");
        let is_own = |value: &Bytes| match command {
            Command::Request(Request { operation: operation @ Operation::Txn { .. }, .. }) => {
                operation.writes().any(|write| write.value.as_ref() == Some(value))
            }
            _ => true,
        };
        // A transaction may write a value of its own again, by keeping it.
        for value in
            BTreeSet::from_iter(written.iter().filter_map(|entry| entry.value.clone()).filter(is_own))
        {
            assert!(self.values.insert(value), "a request was applied twice");
        }
        match (command, expiring) {
            (Command::Expire { renewals, .. }, Some(lease)) if !lease.is_lock() => {
                assert_eq!(written.len(), usize::from(lease.renewals == *renewals), "a key's expiry is wrong")
            }
            (Command::Expire { token, renewals }, _) => {
                self.holders.handle_expiry(*token, *renewals, written)
            }
            (Command::ExpireGranted { id, renewals }, Some(lease)) if lease.is_waiter() => {
                self.holders.handle_lapse(*id, *renewals, written)
            }
            (Command::ExpireGranted { id, renewals }, Some(lease)) if lease.renewals == *renewals => {
                self.keyspace.end_granted(*id, written)
            }
            (Command::ExpireGranted { .. }, _) => {
                assert!(written.is_empty(), "a late expiry has ended a lease")
            }
            _ => {}
        }
        let Answer { request, outcome } = answer.as_ref()?;
        if let (Some(batch), Outcome::Written { first }) = (batch, outcome) {
            let entries = self.entries(*first..=u64::MAX).iter().map(|entry| (&entry.key, &entry.value));
            let writes = batch.writes.iter().map(|write| (&write.key, &write.value));
            assert!(entries.take(writes.len()).eq(writes), "a batch is not where its answer says");
        }
        match self.outcomes.get(request) {
            Some(first) => {
                assert!(outcome == first || *outcome == Outcome::TooOld, "{first:?}, then {outcome:?}")
            }
            None if outcome.is_final() => {
                self.outcomes.insert(request.clone(), outcome.clone());
                if let Command::Request(request) = command {
                    self.holders.handle_request(request, outcome, written);
                    if let Some(batch) = self.keyspace.handle_request(request, outcome, written) {
                        assert!(self.allows(&batch), "a transaction got past its lease");
                        self.holders.handle_batch(&batch, &request.service, written);
                    }
                }
            }
            None => {}
        }
        answer
    }

    fn allows(&self, batch: &Batch) -> bool {
        let position = |key: &Bytes| self.ledger.keys.get(key).map_or(0, |entry| entry.position);
        batch.conditions.iter().all(|condition| position(&condition.key) == condition.position)
            && batch.holding.is_none_or(|token| self.holders.has_key(token))
    }

    /// Checks all that a store can show: its head, its machine, its keys and its log.
    pub fn check_store(&self, store: &Store) -> Result<(), store::Error> {
        let head = store.head();
        let slot = self.slots.get(head.slot as usize).expect("a store is ahead of the log");
        assert_eq!(head.position, slot.position, "a store's position is wrong at slot {}", head.slot);
        // A store that waits for its first catch-up knows neither the members nor the cluster version.
        let is_blank = head.checkpoint != slot.checkpoint.encode();
        let is_unknown = || {
            Checkpoint::decode(&head.checkpoint)
                .is_ok_and(|it| it == Checkpoint::unknown(it.members().clone()))
        };
        assert!(!is_blank || (head.slot == 0 && is_unknown()), "a store's checkpoint is wrong");
        let rows = if is_blank { self.blank_rows } else { slot.rows };
        assert_eq!(store.with_machine(hash)?, rows, "a store's machine is wrong at slot {}", head.slot);
        if let Some(page) = answered(list_all(store))? {
            let expected = self.keys_at(page.position);
            let (shown, right) = (positions(&page.entries), positions(expected.values().copied()));
            assert!(
                page.entries.iter().eq(expected.into_values()),
                "a store has keys at {shown:?}, not {right:?}"
            );
        }
        self.check_log(store, store.status().first)
    }

    /// A loss must not pass for retention.
    pub fn check_trimming(&self, first: u64, retained_bytes: u64) {
        assert!(
            first == 1 || self.bytes_from(first) >= retained_bytes,
            "a log is trimmed to {first} too soon"
        );
    }

    /// What the entries from this position on take in a store.
    pub fn bytes_from(&self, first: u64) -> u64 {
        let size =
            |entry: &Entry| [&entry.key, &entry.value].into_iter().flatten().map(Bytes::len).sum::<usize>();
        let payer =
            |entry: &Entry| if entry.key.is_some() && entry.value.is_some() { PAYER_BYTES } else { 0 };
        // A store counts an erased value by the position of its purge, which may be the longer of the two.
        let purges = BTreeMap::from_iter(self.machine.purges().iter());
        let is_purged =
            |entry: &Entry| entry.key.as_ref().and_then(|key| purges.get(key)) >= Some(&entry.position);
        let kept = self.entries(first..=u64::MAX).iter().map(|entry| {
            size(entry)
                + usize::from(is_purged(entry) && entry.value.as_ref().is_none_or(|value| value.len() < 8))
                + FRAME_BYTES
                + entry.key.as_ref().filter(|key| key.len() >= 1 << 11).map_or(0, |_| LONG_KEY_BYTES)
                + payer(entry)
                + entry.fence.map_or(0, |_| FENCE_BYTES)
                + meta_bytes(entry)
        });
        kept.sum::<usize>() as u64
    }

    /// Whether a store may hold this in place of the entry that was made: it is the same, or a later purge has erased its value.
    pub fn is_mirror(&self, held: &Entry, made: &Entry) -> bool {
        let purge = held.purged_by();
        let is_purge = |entry: &Entry| entry.key == made.key && entry.purged_by() == purge;
        held == made
            || purge > made.position
                && made.value.is_some()
                && self.entries(purge..=purge).iter().any(is_purge)
                && *held == made.erased_by(purge)
    }

    pub fn are_mirrors(&self, held: &[Entry], made: &[Entry]) -> bool {
        held.len() == made.len() && held.iter().zip(made).all(|(held, made)| self.is_mirror(held, made))
    }

    pub fn check_log(&self, store: &Store, from: u64) -> Result<(), store::Error> {
        if let Some(page) = answered(store.read(from, usize::MAX, usize::MAX))? {
            let all = self.entries(from..=page.position);
            let end = if page.more { page.entries.len() } else { all.len() };
            assert!(self.are_mirrors(&page.entries, &all[..end]), "a store's log is wrong after {from}");
        }
        Ok(())
    }

    pub fn check_key(&self, store: &Store, key: &[u8]) -> Result<(), store::Error> {
        if let Some(found) = answered(store.get(key))? {
            let mut earlier = self.entries(0..=found.position).iter().rev();
            let latest =
                earlier.find(|entry| entry.key.as_deref() == Some(key)).filter(|entry| entry.value.is_some());
            assert!(found.entry.as_ref() == latest, "a key is wrong as of {}", found.position);
        }
        Ok(())
    }

    pub fn keys_at(&self, position: u64) -> BTreeMap<&Bytes, &Entry> {
        let log = self.entries(0..=position);
        let mut keys: BTreeMap<_, _> =
            log.iter().filter_map(|entry| Some((entry.key.as_ref()?, entry))).collect();
        keys.retain(|_, entry| entry.value.is_some());
        keys
    }
}

/// What a store adds for an entry's metadata: a length, some varints and the author.
fn meta_bytes(entry: &Entry) -> usize {
    let Some(meta) = &entry.meta else { return 0 };
    let varint = |number: u64| number.max(1).ilog2() as usize / 7 + 1;
    let near = |base: u64, number: u64| varint(2 * base.abs_diff(number) - u64::from(number > base));
    let version =
        if meta.version > 1 { near(meta.revision, meta.create_revision) + varint(meta.version) } else { 0 };
    let lease = meta.lease.map_or(0, |(LeaseId::Token(number) | LeaseId::Granted(number))| varint(number));
    let place =
        Some(meta.place.to_number()).filter(|number| *number > 0).map_or(0, |number| 1 + varint(number));
    1 + near(entry.position, meta.revision)
        + varint(meta.time_ms)
        + version
        + lease
        + place
        + [0, 1].get(meta.place.length as usize).map_or(1 + varint(meta.place.length.into()), |bytes| *bytes)
        + meta.author.len()
}

/// Every key. A page ends after so many keys, whatever its reader asks for.
pub fn list_all(store: &Store) -> Result<Page, ReadError> {
    let mut all = store.list(b"", None, None, usize::MAX, usize::MAX)?;
    while all.more {
        let page = store.list(b"", all.last_key.as_deref(), Some(all.position), usize::MAX, usize::MAX)?;
        all.entries.extend(page.entries);
        (all.more, all.last_key) = (page.more, page.last_key);
    }
    Ok(all)
}

/// A store may decline a read, but never answer it wrongly.
fn answered<T>(result: Result<T, ReadError>) -> Result<Option<T>, store::Error> {
    match result {
        Err(ReadError::Failed(error)) => Err(error),
        other => Ok(other.ok()),
    }
}

fn positions<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Vec<u64> {
    entries.into_iter().map(|entry| entry.position).collect()
}

fn hash(machine: &Machine) -> u64 {
    machine
        .rows()
        .flat_map(|(key, value)| [key, value])
        .fold(0, |hash, bytes| xxh3_64_with_seed(&bytes, hash))
}

/// A store must have all of a stream that its own machine says is retained, however it has trimmed or caught up.
pub fn check_store(reference: &Reference, store: &Store, prefix: &str) -> Result<(), store::Error> {
    let prefix = prefix.as_bytes();
    let Some(floor) = store.with_machine(|machine| Some(machine.streams().get(prefix)?.floor()))? else {
        return Ok(());
    };
    let page = match store.read_prefix(prefix, floor + 1, usize::MAX, usize::MAX) {
        Err(ReadError::Failed(error)) => return Err(error),
        // Its source had come further, and had given these up, when the store caught up.
        Err(ReadError::Trimmed { first })
            if reference.machine.streams().get(prefix).is_none_or(|stream| first <= stream.floor() + 1) =>
        {
            return Ok(());
        }
        page => page.unwrap_or_else(|error| panic!("a store has lost a stream after {floor}: {error}")),
    };
    let all = reference.entries(floor + 1..=page.position).iter().filter(|entry| has_prefix(entry, prefix));
    let all = Vec::from_iter(all);
    assert!(page.more || page.entries.len() == all.len(), "a stream lacks entries after {floor}");
    for (index, entry) in page.entries.iter().enumerate() {
        let continued = all.get(index + 1).is_some_and(|next| next.revision() == entry.revision());
        assert!(reference.is_mirror(entry, &Entry { continued, ..all[index].clone() }), "a stream is wrong");
    }
    Ok(())
}

/// A command's entries, unless it has written nothing and the machine has moved the log on by itself.
fn asked_for(written: &[Entry]) -> &[Entry] {
    match written {
        [Entry { key: Some(key), value: None, .. }] if key == quorumline_state::FILLER_KEY => &[],
        written => written,
    }
}
