//! Every request of a scenario, drawn from its seed: when it is due, who sends it and what it asks.
//!
//! Nothing here does I/O or reads a clock, so the lab and the simulator play exactly the same load.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use smallvec::{SmallVec, smallvec};

use super::draws::{self, Draws};
use crate::history::{Append, Condition, Digest, Entry, Key, Micros, Outcome, Position, SECOND};
use crate::limits::RIVALS_A_LEASE;
use crate::scenario::{Saturation, Scenario, Site};
use crate::system::{Consistency, Query, Write, key_name};

const STALE_SESSIONS_A_SITE: usize = 2;
/// The open loop has no key for batches, so it plays them only where they are checked and not timed.
const BATCH_PERCENT: f64 = 2.0;
const BATCH_ENTRIES: u64 = 3;
const RANGE_PERCENT: f64 = 20.0;
const RANGE_ENTRIES: u32 = 10;
/// Ranges begin this close to the end of the log, where replicas differ most.
const RANGE_DEPTH_MAX: u64 = 30;
const MOVE_PERCENT: f64 = 10.0;
/// A session that has turned to a replica which does not answer comes home after this.
pub const MOVE_PATIENCE: Duration = Duration::from_secs(2);

/// The home site of every client of a scenario.
pub struct Homes {
    /// The scenario's `clients`, then the extra ones, and then the saturating callers.
    pub writers: Vec<Site>,
    pub stale_sessions: Vec<Site>,
    pub subscribers: Vec<Site>,
    pub rivals: Vec<Site>,
}

impl Homes {
    pub fn of(scenario: &Scenario) -> Homes {
        let (load, sites) = (&scenario.load, scenario.network.sites.len());
        let spread = |count| (0..sites).cycle().take(count).collect();
        let extras = load.extras.iter().filter_map(|extra| scenario.network.site(&extra.site));
        let callers = draws::homes(load, caller_count(scenario));
        Homes {
            writers: draws::homes(load, load.clients).into_iter().chain(extras).chain(callers).collect(),
            stale_sessions: spread(if load.stale_reads_per_s > 0.0 {
                sites * STALE_SESSIONS_A_SITE
            } else {
                0
            }),
            subscribers: spread(load.subscribers),
            rivals: spread(load.leases * RIVALS_A_LEASE),
        }
    }
}

pub enum Planned {
    Append(PlannedAppend),
    Read(PlannedRead),
}

impl Planned {
    pub fn due(&self) -> Micros {
        match self {
            Planned::Append(append) => append.due,
            Planned::Read(read) => read.due,
        }
    }
}

/// An append as drawn. Its values are made only when it is due.
pub struct PlannedAppend {
    pub request: u64,
    pub due: Micros,
    /// An index into [`Homes::writers`].
    pub writer: usize,
    /// The endpoint that gets a second copy, counting from the writer's nearest.
    pub copy_via: Option<usize>,
    pub hog: bool,
    /// Keys and sizes. Every thread draws every append, so one entry takes no allocation.
    entries: SmallVec<[(Option<Key>, usize); 1]>,
    conditional: bool,
}

pub struct PlannedRead {
    pub due: Micros,
    pub consistency: Consistency,
    /// An index into [`Homes::writers`] for a linearizable read, and [`Homes::stale_sessions`] for a stale one.
    pub client: usize,
    /// The endpoint that is tried first, for up to [`MOVE_PATIENCE`].
    pub via: Option<usize>,
    /// `None` reads a range of the log.
    key: Option<Key>,
    depth: u64,
}

/// The requests of one kind, in the order in which they are due, the warm-up's included.
pub type Script = Box<dyn Iterator<Item = Planned> + Send>;

/// Draws a script's next request, given its number and its due time.
type Draw = Box<dyn Fn(&mut Author, u64, Micros) -> Planned + Send>;

/// One script for each kind of request. `is_log` says that the system has batches and ranges.
pub fn scripts(scenario: &Scenario, is_log: bool) -> Vec<Script> {
    let load = &scenario.load;
    let mut seeds = ChaCha8Rng::seed_from_u64(!scenario.seed);
    let mut script = |steps, draw: Draw| -> Script {
        let (from, to) = (-scenario.warm_up().as_secs_f64(), scenario.duration_s);
        let arrivals = draws::arrivals(steps, from, to, ChaCha8Rng::from_rng(&mut seeds));
        let draws = Draws::new(load, ChaCha8Rng::from_rng(&mut seeds));
        let mut author = Author { scenario: scenario.clone(), draws, is_log };
        let dues = arrivals.map(|second| (second * SECOND as f64).floor() as Micros);
        Box::new(dues.zip(0..).map(move |(due, number)| draw(&mut author, number, due)))
    };
    let mut scripts = vec![script(load.rate.clone(), Box::new(Author::append))];
    for (index, extra) in load.extras.iter().enumerate() {
        let draw = move |author: &mut Author, number, due| author.extra_append(index, number, due);
        scripts.push(script(extra.rate.clone(), Box::new(draw)));
    }
    for (consistency, rate) in [
        (Consistency::Linearizable, load.linearizable_reads_per_s),
        (Consistency::Stale, load.stale_reads_per_s),
    ] {
        let draw = move |author: &mut Author, _, due| author.read(consistency, due);
        scripts.push(script(vec![(0.0, rate)], Box::new(draw)));
    }
    scripts
}

/// A writer of the saturating load. Its appends are due when earlier ones end, so they have no script.
pub struct Caller {
    /// An index into [`Homes::writers`].
    pub writer: usize,
    /// How many appends it keeps open.
    pub window: usize,
    entries: usize,
    index: usize,
    sent: u64,
    author: Author,
}

pub fn callers(scenario: &Scenario, is_log: bool) -> Vec<Caller> {
    let Some(Saturation { callers, window, entries }) = scenario.load.saturation else { return Vec::new() };
    let mut seeds = ChaCha8Rng::seed_from_u64(!scenario.seed);
    seeds.set_stream(1);
    let caller = |index| {
        let draws = Draws::new(&scenario.load, ChaCha8Rng::from_rng(&mut seeds));
        let writer = scenario.load.clients + scenario.load.extras.len() + index;
        Caller {
            writer,
            window,
            entries,
            index,
            sent: 0,
            author: Author { scenario: scenario.clone(), draws, is_log },
        }
    };
    (0..callers).map(caller).collect()
}

impl Caller {
    /// Its next append, unless the scenario has ended.
    pub fn next(&mut self, now: Micros) -> Option<PlannedAppend> {
        let (scenario, load) = (&self.author.scenario, &self.author.scenario.load);
        if now as f64 >= scenario.duration_s * SECOND as f64 {
            return None;
        }
        let sender = 1 + load.extras.len() + load.leases * RIVALS_A_LEASE + self.index;
        let request = request_number(scenario, sender, self.sent);
        self.sent += 1;
        Some(self.author.draw_append(request, now, self.entries as u64, Some(self.writer)))
    }
}

fn caller_count(scenario: &Scenario) -> usize {
    scenario.load.saturation.map_or(0, |saturation| saturation.callers)
}

/// Numbers the appends of all senders in one series: the main script, the extra ones, the rivals, and then the callers.
pub fn request_number(scenario: &Scenario, sender: usize, number: u64) -> u64 {
    let senders =
        1 + scenario.load.extras.len() + scenario.load.leases * RIVALS_A_LEASE + caller_count(scenario);
    number * senders as u64 + sender as u64
}

struct Author {
    scenario: Scenario,
    draws: Draws,
    is_log: bool,
}

impl Author {
    fn append(&mut self, number: u64, due: Micros) -> Planned {
        let count = if due < 0 && self.draws.percent(BATCH_PERCENT) { BATCH_ENTRIES } else { 1 };
        Planned::Append(self.draw_append(request_number(&self.scenario, 0, number), due, count, None))
    }

    /// An append of `count` entries, from `writer` or from one that is drawn.
    fn draw_append(&mut self, request: u64, due: Micros, count: u64, writer: Option<usize>) -> PlannedAppend {
        let Author { scenario, draws, is_log } = self;
        let sites = scenario.network.sites.len();
        let mut entries: SmallVec<_> = (0..count).map(|_| (draws.key(), draws.value_bytes())).collect();
        // Cut after drawing, so that every system gets the same draws from then on.
        entries.truncate(if *is_log { entries.len() } else { 1 });
        let copied = draws.percent(scenario.load.retry_percent);
        PlannedAppend {
            request,
            due,
            writer: writer.unwrap_or_else(|| draws.writer()),
            entries,
            conditional: draws.percent(scenario.load.conditional_percent),
            copy_via: copied.then(|| if sites == 1 { 0 } else { draws.rng.random_range(1..sites) }),
            hog: false,
        }
    }

    /// The next append of the scenario's `index`th extra writer.
    fn extra_append(&mut self, index: usize, number: u64, due: Micros) -> Planned {
        let extra = &self.scenario.load.extras[index];
        Planned::Append(PlannedAppend {
            request: request_number(&self.scenario, 1 + index, number),
            due,
            writer: self.scenario.load.clients + index,
            entries: smallvec![(self.draws.key(), extra.value_bytes)],
            conditional: false,
            copy_via: None,
            hog: extra.hog,
        })
    }

    fn read(&mut self, consistency: Consistency, due: Micros) -> Planned {
        let (draws, sites) = (&mut self.draws, self.scenario.network.sites.len());
        let (key, is_range) = (draws.key(), draws.percent(RANGE_PERCENT));
        let depth = draws.rng.random_range(0..RANGE_DEPTH_MAX);
        let client = match consistency {
            Consistency::Linearizable => draws.writer(),
            Consistency::Stale => draws.rng.random_range(0..sites * STALE_SESSIONS_A_SITE),
        };
        let moves = consistency == Consistency::Stale && draws.percent(MOVE_PERCENT);
        let via = moves.then(|| draws.rng.random_range(0..sites));
        let key = if self.is_log { key.filter(|_| !is_range) } else { key.or(Some(0)) };
        Planned::Read(PlannedRead { due, consistency, client, via, key, depth })
    }
}

/// What the clients have learned from their answers, on which conditions and ranges depend.
pub struct Knowledge {
    /// The highest position acknowledged.
    head: AtomicU64,
    /// Where each key was last known to stand. Kept only if there are conditional appends.
    key_positions: Option<Mutex<BTreeMap<Key, Position>>>,
    /// If the writers read stale, their sessions are numbered from here, after those that only read.
    first_writer_session: Option<u64>,
    /// Each request has this many numbers for its values.
    entries_max: u64,
}

impl Knowledge {
    pub fn new(scenario: &Scenario) -> Knowledge {
        let key_positions = (scenario.load.conditional_percent > 0.0).then(Mutex::default);
        let readers = (scenario.network.sites.len() * STALE_SESSIONS_A_SITE) as u64;
        Knowledge {
            head: AtomicU64::new(0),
            key_positions,
            first_writer_session: scenario.load.rereads.then_some(readers),
            entries_max: BATCH_ENTRIES.max(scenario.load.saturation.map_or(0, |it| it.entries as u64)),
        }
    }

    pub fn session_of(&self, append: &PlannedAppend) -> Option<u64> {
        Some(self.first_writer_session? + append.writer as u64)
    }

    /// The stale read with which a writer follows a failed condition, and its session.
    pub fn reread(&self, append: &Append) -> Option<(u64, Query)> {
        let failed = append.condition.filter(|_| matches!(append.outcome, Outcome::Mismatch(_)));
        Some((append.session?, Query::Key(failed?.key)))
    }

    pub fn head(&self) -> Position {
        self.head.load(Ordering::Relaxed)
    }

    pub fn query(&self, read: &PlannedRead) -> Query {
        let range =
            || Query::Range { from: self.head().saturating_sub(read.depth).max(1), limit: RANGE_ENTRIES };
        read.key.map_or_else(range, Query::Key)
    }

    /// What to send, and what to remember of it. `value` makes the run's nth value, of a given size.
    pub fn write(&self, append: &PlannedAppend, value: impl Fn(u64, usize) -> Bytes) -> (Write, Vec<Entry>) {
        let entry = |(&(key, bytes), number)| {
            let value = value(number, bytes);
            let digest = Digest::of(key_name(key).as_bytes(), &value);
            ((key, value), Entry { key, digest, bytes: bytes as u32 })
        };
        let (entries, remembered) =
            append.entries.iter().zip(append.request * self.entries_max..).map(entry).unzip();
        let condition = append.entries[0].0.filter(|_| append.conditional).map(|key| {
            let known = self.key_positions.as_ref().and_then(|known| known.lock().get(&key).copied());
            Condition { key, position: known.unwrap_or(0) }
        });
        (Write { entries, condition, lease: None }, remembered)
    }

    pub fn learn(&self, entries: &[Entry], outcome: &Outcome) {
        let (first, entries) = match *outcome {
            Outcome::Written(first) => {
                self.head.fetch_max(first + entries.len() as u64 - 1, Ordering::Relaxed);
                (first, entries)
            }
            Outcome::Mismatch(position) => (position, &entries[..1]),
            Outcome::Refused(_) | Outcome::Unknown(_) => return,
        };
        if let Some(mut key_positions) = self.key_positions.as_ref().map(Mutex::lock) {
            for (key, position) in entries.iter().filter_map(|entry| entry.key).zip(first..) {
                let known = key_positions.entry(key).or_default();
                *known = position.max(*known);
            }
        }
    }
}
