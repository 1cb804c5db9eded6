//! A cluster with its clients, two jobs and a store, in steps of a few seconds.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use quorumline_archive::{Catalog, Job, Kind, Listed, Name, Settings, Start};
use quorumline_state::*;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::{Cluster, Piece, Session};
use crate::oracle::{HOLDERS, KEYS, Moment, State};

pub const KEEP_MS: u64 = 120_000;
const SNAPSHOT_EVERY_MS: u64 = 30_000;
const MONTH_MS: u64 = 30 * 86_400_000;
const RULES: [&str; 7] =
    ["read a/", "write a/", "read a/x/", "write a/x/", "write b/", "read c/", "write c/{service}/"];

enum Item {
    Start(Start),
    Piece(Piece),
}

pub struct Process {
    pub job: Job,
    session: Option<Session>,
    queue: VecDeque<Item>,
    paused_for: u32,
}

#[derive(Default)]
pub struct Faults {
    /// For how many more steps the store takes nothing.
    pub outage: u32,
    /// How many files it has room for.
    pub room: Option<usize>,
    /// How long a message from the replica takes.
    pub message_ms: u64,
    pub log_ahead_ms: u64,
    pub store_ahead_ms: u64,
}

pub struct World {
    pub dice: ChaCha8Rng,
    pub now_ms: u64,
    pub cluster: Cluster,
    /// The first cluster runs release 0.4.0, and its successors do if it also `stays_old`.
    pub is_old: bool,
    pub stays_old: bool,
    pub moments: Vec<Moment>,
    pub files: BTreeMap<String, (Listed, Bytes)>,
    pub processes: Vec<Process>,
    pub faults: Faults,
    pub is_idle: bool,
    pub has_had_wrong_clock: bool,
}

impl World {
    pub fn new(seed: u64) -> Self {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let (is_old, processes) = (dice.random_ratio(1, 4), dice.random_range(1..=2));
        let mut world = Self {
            cluster: Cluster::new(None, new_key(&mut dice), is_old, dice.random()),
            dice,
            now_ms: 1_800_000_000_000,
            is_old,
            stays_old: false,
            moments: Vec::new(),
            files: BTreeMap::new(),
            processes: Vec::new(),
            faults: Faults::default(),
            is_idle: false,
            has_had_wrong_clock: false,
        };
        world.note(Moment { is_start: true, ..Moment::default() });
        world.processes = (0..processes).map(|_| world.start_process()).collect();
        world
    }

    pub fn list(&self, kind: Kind, from: u64) -> Vec<Listed> {
        let all = self.files.values().map(|(it, _)| it);
        all.filter(|it| it.name.kind == kind && it.name.end.position >= from).cloned().collect()
    }

    pub fn catalog(&self) -> Catalog {
        Catalog::new(self.files.values().map(|(it, _)| it.clone()).collect()).unwrap()
    }

    fn start_process(&self) -> Process {
        let settings =
            Settings { keep_ms: Some(KEEP_MS), snapshot_every_ms: SNAPSHOT_EVERY_MS, ending: String::new() };
        Process {
            job: Job::new(settings, &self.catalog()),
            session: None,
            queue: VecDeque::new(),
            paused_for: 0,
        }
    }

    fn note(&mut self, moment: Moment) {
        let (head, state) = (self.cluster.head(), State::of(&self.cluster.store));
        let history = self.moments.last().map_or(0, |it| it.history + usize::from(moment.is_start));
        let (position, log_ms, real_ms) = (head.position, head.time_ms, self.now_ms);
        let fork =
            self.cluster.store.with_machine(|it| it.histories().jumps().last().unwrap().gap.start).unwrap();
        let origin = self.moments.iter().rposition(|it| !moment.is_start || it.position < fork).unwrap_or(0);
        self.moments.push(Moment { origin, position, log_ms, real_ms, history, state, ..moment });
    }

    /// The cluster is lost, and a successor begins with this backup.
    pub fn succeed(&mut self, backup: &[u8]) {
        self.cluster =
            Cluster::new(Some(backup), new_key(&mut self.dice), self.stays_old, self.dice.random());
        self.processes.iter_mut().for_each(|it| it.session = None);
        self.note(Moment { is_start: true, ..Moment::default() });
    }

    pub fn request(&mut self, operation: Operation) {
        self.now_ms += 10;
        let purged = KEYS.into_iter().find(|it| matches!(&operation, Operation::Purge { key } if key == it));
        let client = ClientId { issued_at: self.cluster.head().position, nonce: self.dice.random() };
        let request = Request { operation, ..Request::append(RequestId { client, sequence: 1 }, Vec::new()) };
        let stamp = Command::MeasuredTime {
            ms: self.now_ms + self.faults.log_ahead_ms,
            measured_ms: 0,
            is_behind: false,
        };
        let outcome = self.cluster.decide(&[stamp, Command::Request(request)], self.dice.random());
        assert!(matches!(outcome, Some(Outcome::Written { .. })), "{outcome:?}");
        self.note(Moment { purged, ..Moment::default() });
    }

    pub fn put(&mut self, key: &str, value: String) {
        let key = Bytes::from(key.to_owned());
        let write = if value.is_empty() { Write::delete(key) } else { Write::put(Some(key), value.into()) };
        self.request(Operation::Append(Batch { writes: vec![write], ..Batch::default() }));
    }

    /// The replica gets a new key, and the old one is revoked. Returns that.
    pub fn revoke_replica(&mut self) -> String {
        let old = std::mem::replace(&mut self.cluster.key, new_key(&mut self.dice));
        let list = self.cluster.store.get(REVOKED_KEY.as_bytes()).unwrap().entry.and_then(|it| it.value);
        self.put(REVOKED_KEY, format!("{}{old}\n", str::from_utf8(&list.unwrap_or_default()).unwrap()));
        old
    }

    fn serve_a_client(&mut self) {
        let (key, holder) = (*KEYS.choose(&mut self.dice).unwrap(), *HOLDERS.choose(&mut self.dice).unwrap());
        match self.dice.random_range(0..40) {
            0..3 => self.request(Operation::Purge { key: key.into() }),
            3..8 => {
                let count = self.dice.random_range(0..3);
                let rules = &RULES[..RULES.len() - usize::from(!holder.ends_with('*'))];
                let rules =
                    (0..count).map(|_| format!("{}\n", rules.choose(&mut self.dice).unwrap())).collect();
                self.put(&format!("{RIGHTS_PREFIX}{holder}"), rules);
            }
            8 => _ = self.revoke_replica(),
            _ => self.put(key, format!("value {}", self.moments.len())),
        }
    }

    pub fn cause_a_fault(&mut self) {
        let (index, steps) = (self.dice.random_range(0..self.processes.len()), self.dice.random_range(1..16));
        match self.dice.random_range(0..9) {
            0 => self.processes[index] = Process { paused_for: steps, ..self.start_process() },
            1 => self.processes[index].paused_for = steps,
            2 => self.faults.outage = steps,
            3 => self.cluster.restart(self.dice.random()),
            4 => self.is_idle ^= true,
            5 => self.faults.message_ms = *[0, 10_000].choose(&mut self.dice).unwrap(),
            // Release 0.4.0 left only the log's time to tell a repeated purge by.
            6 if !self.is_old && self.dice.random() => {
                let [log, store] = [(); 2].map(|()| if self.dice.random() { MONTH_MS } else { 0 });
                (self.faults.log_ahead_ms, self.faults.store_ahead_ms, self.has_had_wrong_clock) =
                    (log, store, true);
            }
            _ => {}
        }
    }

    pub fn step(&mut self) {
        self.now_ms += 3000;
        self.faults.outage = self.faults.outage.saturating_sub(1);
        let requests = if self.is_idle { 0 } else { self.dice.random_range(0..4) };
        (0..requests).for_each(|_| self.serve_a_client());
        let mut processes = std::mem::take(&mut self.processes);
        for process in &mut processes {
            process.paused_for = process.paused_for.saturating_sub(1);
            if process.paused_for == 0 {
                self.fetch(process);
                self.store_queued(process);
                self.survey(&mut process.job);
            }
        }
        self.processes = processes;
        let spans = self.catalog().spans();
        for moment in &mut self.moments {
            let is_listed =
                spans.iter().any(|it| (it.first.position..=it.last.position).contains(&moment.position));
            let is_due = moment.was_listed && moment.real_ms + KEEP_MS >= self.now_ms;
            assert!(is_listed || !is_due, "position {} was pruned too early", moment.position);
            moment.was_listed = is_listed;
        }
    }

    fn fetch(&mut self, Process { job, session, queue, .. }: &mut Process) {
        while session.is_none() {
            let Some((opened, start, piece)) = self.cluster.open(job.resume_from()) else {
                let position = job.handle_trimmed(true).unwrap();
                job.handle_gone(&Catalog::new(self.list(Kind::Log, position)).unwrap());
                continue;
            };
            let start = job.handle_start(start);
            if let Start::Break { lost_from: Some(end), .. } = start {
                assert!(self.catalog().log_after(end).next().is_none(), "another job has covered this hole");
            }
            queue.extend([Item::Start(start), Item::Piece(piece)]);
            *session = Some(opened);
        }
        if u128::from(self.faults.message_ms) > job.patience().as_millis() {
            job.handle_silence();
            return *session = None;
        }
        let Some(pieces) = self.cluster.cut(session.as_mut().unwrap()) else { return *session = None };
        job.handle_report(self.cluster.head().slot, self.now_ms);
        for piece in pieces {
            job.handle_fetched(&piece.name);
            queue.push_back(Item::Piece(piece));
        }
    }

    /// A process may pause or die between any two pieces.
    fn store_queued(&mut self, Process { job, queue, .. }: &mut Process) {
        while let Some(item) = queue.front().filter(|_| !self.dice.random_ratio(1, 12)) {
            match item {
                Item::Start(start) => job.handle_begun(*start),
                Item::Piece(piece) if self.store(piece).is_some() => job.handle_stored(&piece.name),
                Item::Piece(_) => return self.prune(job, None),
            }
            queue.pop_front();
        }
    }

    fn survey(&mut self, job: &mut Job) {
        let (Some(stored), catalog) = (job.stored(), self.catalog()) else { return };
        if job.lacks_pieces(&catalog, stored) {
            job.handle_missing(&catalog, stored);
        }
        if job.is_snapshot_due(&catalog, self.now_ms + self.faults.store_ahead_ms) {
            let [restrictions, snapshot] = self.cluster.snapshot();
            job.handle_fetched(&restrictions.name);
            let path = self.store(&restrictions).and_then(|_| self.store(&snapshot));
            path.iter().for_each(|_| job.handle_stored(&snapshot.name));
            self.prune(job, path.as_deref());
        }
    }

    fn prune(&mut self, job: &mut Job, own: Option<&str>) {
        if self.faults.outage == 0 {
            job.expired(&self.catalog(), own, self.now_ms)
                .iter()
                .for_each(|it| _ = self.files.remove(&it.path));
        }
    }

    fn store(&mut self, piece: &Piece) -> Option<String> {
        if self.faults.outage > 0 || self.faults.room.is_some_and(|room| self.files.len() >= room) {
            return None;
        }
        let Name { kind, end, .. } = piece.name;
        let history = self.moments.iter().rfind(|it| it.position <= end.position).unwrap().history;
        for moment in self.moments.iter_mut().filter(|it| it.history == history) {
            moment.is_archived |= kind != Kind::Restrictions && moment.position <= end.position;
        }
        Some(self.add_file(piece))
    }

    pub fn add_file(&mut self, Piece { name, bytes }: &Piece) -> String {
        let (path, stored_at_ms) =
            (format!("{name}.{:08x}", self.dice.random::<u32>()), self.now_ms + self.faults.store_ahead_ms);
        let listed = Listed { name: *name, path: path.clone(), bytes: bytes.len() as u64, stored_at_ms };
        self.files.insert(path.clone(), (listed, bytes.clone()));
        path
    }
}

fn new_key(dice: &mut ChaCha8Rng) -> String {
    format!("{:064x}", dice.random::<u128>())
}
