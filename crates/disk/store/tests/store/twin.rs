//! A random history of slots, what the plain twin makes of it, and a store that follows it.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use quorumline_disk::SimDisk;
use quorumline_state::{
    Answer, Batch, ClientId, Condition, Entry, Machine, MemoryLedger, Operation, Request, RequestId, Write,
};
use quorumline_store::{Error, Limits, ReadError, Store};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub fn rng(seed: u64) -> ChaCha8Rng {
    ChaCha8Rng::seed_from_u64(seed)
}

pub fn limits() -> Limits {
    let machine = quorumline_state::Limits { outcomes_max: 60, clients_max: 4, ..Default::default() };
    Limits { machine, ..Limits::tiny() }
}

pub fn key(number: u64) -> Bytes {
    format!("{}/{number}", ["a", "b", "c"][number as usize % 3]).into()
}

pub fn checkpoint(slot: u64) -> Bytes {
    format!("after slot {slot}").into()
}

pub struct Slot {
    pub commands: Vec<Bytes>,
    answers: Vec<Option<Answer>>,
    pub position: u64,
    rows: Vec<(Bytes, Bytes)>,
}

pub struct History {
    /// By number. Slot 0 is the empty start.
    pub slots: Vec<Slot>,
    pub ledger: MemoryLedger,
    pub keys: u64,
    pub delete_share: f64,
    machine: Machine,
    sequence: u64,
    rng: ChaCha8Rng,
}

impl History {
    /// The seed picks the number of keys and the share of deletes too.
    pub fn new(seed: u64) -> Self {
        let (mut rng, machine) = (rng(seed), Machine::new(limits().machine));
        let start = Slot { commands: vec![], answers: vec![], position: 0, rows: machine.rows().collect() };
        Self {
            slots: vec![start],
            ledger: MemoryLedger::default(),
            keys: [3, 20, 150][rng.random_range(0..3)],
            delete_share: [0.0, 0.1, 0.5][rng.random_range(0..3)],
            machine,
            sequence: 0,
            rng,
        }
    }

    pub fn at_newest_version(mut self) -> Self {
        self.machine.adopt_cluster_version(quorumline_version::supported().newest).unwrap();
        self
    }

    pub fn revision(&self) -> u64 {
        self.machine.revisions().current
    }

    pub fn last_slot(&self) -> u64 {
        self.slots.len() as u64 - 1
    }

    pub fn grow(&mut self, slots: u64) {
        for _ in 0..slots {
            let commands = (0..self.rng.random_range(0..4)).map(|_| self.random_command()).collect();
            self.push(commands);
        }
    }

    /// Adds a slot of one append.
    pub fn append(&mut self, writes: Vec<Write>) {
        let command = self.command(Batch { writes, ..Batch::default() });
        self.push(vec![command]);
    }

    /// Adds a slot of one append whose condition does not hold.
    pub fn fail_an_append(&mut self) {
        let conditions = vec![Condition { key: key(0), position: u64::MAX }];
        let command = self.command(Batch { writes: vec![Write::delete(key(0))], conditions, holding: None });
        self.push(vec![command]);
    }

    /// Adds a slot that changes the cluster's retention.
    pub fn set_retention(&mut self, bytes: u64) {
        let command = quorumline_state::Command::LogRetention(self.machine.log_retention().change_to(bytes));
        self.push(vec![command.encode_at(self.machine.cluster_version())]);
    }

    pub fn push(&mut self, commands: Vec<Bytes>) {
        let answers = commands.iter().map(|command| self.machine.apply(command, &mut self.ledger).unwrap());
        let answers = answers.collect();
        let (position, rows) = (self.machine.position(), self.machine.rows().collect());
        self.slots.push(Slot { commands, answers, position, rows });
    }

    fn random_command(&mut self) -> Bytes {
        let earlier = &self.slots[self.rng.random_range(0..self.slots.len())].commands;
        if let Some(retry) = earlier.first().filter(|_| self.rng.random_bool(0.05)) {
            return retry.clone();
        }
        let writes = (0..self.rng.random_range(1..3)).map(|_| self.random_write()).collect();
        let key = key(self.rng.random_range(0..self.keys));
        let position = self.ledger.keys.get(&key).map_or(0, |entry| entry.position);
        let conditions = self.rng.random_bool(0.2).then_some(Condition { key, position });
        self.command(Batch { writes, conditions: conditions.into_iter().collect(), holding: None })
    }

    fn random_write(&mut self) -> Write {
        let key = key(self.rng.random_range(0..self.keys));
        if self.rng.random_bool(self.delete_share) {
            return Write::delete(key);
        }
        let length = if self.rng.random_bool(0.02) { 700 } else { self.rng.random_range(0..40) };
        let value: Vec<u8> = (0..length).map(|_| self.rng.random()).collect();
        Write::put(self.rng.random_bool(0.9).then_some(key), value.into())
    }

    /// Clients come and go, so that rows are deleted as well as written.
    fn command(&mut self, batch: Batch) -> Bytes {
        self.sequence += 1;
        let issued_at = self.machine.position() / 16 * 16;
        let client = ClientId { issued_at, nonce: self.rng.random_range(0..2) };
        let request = Request::append(RequestId { client, sequence: self.sequence }, vec![]);
        Request { operation: Operation::Append(batch), ..request }.encode().1
    }

    pub fn keys_at(&self, position: u64) -> BTreeMap<Bytes, Entry> {
        let keyed =
            self.ledger.log[..position as usize].iter().filter_map(|e| Some((e.key.clone()?, e.clone())));
        let mut keys: BTreeMap<_, _> = keyed.collect();
        keys.retain(|_, entry| entry.value.is_some());
        keys
    }

    /// Applies the slots up to this one, and checks each answer.
    pub fn feed(&self, store: &Store, last: u64) -> Result<(), Error> {
        for number in store.head().slot + 1..=last {
            let slot = &self.slots[number as usize];
            assert_eq!(store.apply(number, None, checkpoint(number), &slot.commands)?, slot.answers);
        }
        Ok(())
    }

    /// Applies every slot, with all maintenance after every few.
    pub fn keep_up(&self, store: &Store) -> Result<(), Error> {
        while store.head().slot < self.last_slot() {
            self.feed(store, self.last_slot().min(store.head().slot + 3))?;
            maintenance(store)?;
        }
        Ok(())
    }

    /// Reads all that the store offers. A wrong answer panics; only a failure is returned.
    pub fn check(&self, store: &Store) -> Result<(), ReadError> {
        let head = store.head();
        let slot = &self.slots[head.slot as usize];
        assert_eq!((head.position, head.checkpoint), (slot.position, checkpoint(head.slot)));
        assert_eq!(store.with_machine(|machine| machine.rows().collect::<Vec<_>>())?, slot.rows);

        let keys = self.keys_at(head.position);
        for key in (0..self.keys).map(key) {
            let found = store.get(&key)?;
            assert_eq!((found.position, found.entry.as_ref()), (head.position, keys.get(&key)), "{key:?}");
        }
        let with_prefix = keys.into_iter().filter(|(key, _)| key.starts_with(b"b/"));
        assert_eq!(
            list(store, b"b/", head.position)?,
            with_prefix.map(|(_, entry)| entry).collect::<Vec<_>>()
        );
        self.check_log(store)
    }

    fn check_log(&self, store: &Store) -> Result<(), ReadError> {
        let status = store.status();
        let trimmed = store.read(status.first - 1, 1, 1);
        assert!(matches!(trimmed, Err(ReadError::Trimmed { first }) if first == status.first), "{trimmed:?}");
        let (mut next, mut missing) = (status.first, 0);
        while next <= status.position {
            match store.read(next, 7, 200) {
                Ok(page) => {
                    assert_eq!(
                        page.entries,
                        self.ledger.log[next as usize - 1..][..page.entries.len().max(1)]
                    );
                    next += page.entries.len() as u64;
                    assert_eq!(page.more, next <= status.position);
                }
                Err(ReadError::NotBackfilled) => (next, missing) = (next + 1, missing + 1),
                Err(error) => return Err(error),
            }
        }
        assert_eq!(missing, status.missing);
        Ok(())
    }
}

pub fn list(store: &Store, prefix: &[u8], at: u64) -> Result<Vec<Entry>, ReadError> {
    let mut entries: Vec<Entry> = Vec::new();
    loop {
        let after = entries.last().and_then(|entry| entry.key.as_deref());
        let page = store.list(prefix, after, Some(at), 5, 100)?;
        entries.extend(page.entries);
        if !page.more {
            return Ok(entries);
        }
    }
}

pub fn maintenance(store: &Store) -> Result<(), Error> {
    store.checkpoint()?;
    while store.maintain()? {}
    Ok(())
}

pub fn create(disk: &SimDisk) -> Store {
    Store::create(Arc::new(disk.clone()), limits(), 0, checkpoint(0)).unwrap()
}

pub fn open(disk: &SimDisk) -> Result<Store, Error> {
    Store::open(Arc::new(disk.clone()), limits())
}

/// A store that has followed the whole history.
pub fn follower(history: &History) -> (SimDisk, Store) {
    let disk = SimDisk::new();
    let store = create(&disk);
    history.keep_up(&store).unwrap();
    (disk, store)
}
