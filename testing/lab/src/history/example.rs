//! Histories for tests: an empty one, and that of a perfect system, for tests to doctor.

use std::collections::BTreeMap;
use std::path::Path;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::report::HISTORY_FILE;
use crate::scenario::Scenario;

pub const MS: Micros = SECOND / 1000;
const SITES: usize = 7;
/// Each request is sent this long before it takes effect, and answered this long after, at most.
const SPREAD: Micros = 100 * MS;

pub fn run() -> Run {
    let scenario = Scenario::parse(include_str!("../../../../scenarios/steady.toml")).unwrap();
    Run {
        version: VERSION,
        system: System::Quorumline,
        system_detail: "example".into(),
        scenario,
        retained_bytes: None,
        cluster_versions: 3..=3,
        field: None,
    }
}

pub fn empty() -> History {
    History::new(run())
}

/// One copy of the log, on which a request takes effect at each step.
struct Perfect {
    rng: ChaCha8Rng,
    key_count: u64,
    log: Vec<Digest>,
    keys: BTreeMap<Key, Position>,
    events: Vec<Event>,
}

/// Has some of everything: batches, conditions, copies, refused copies and all kinds of reader.
pub fn events(steps: u64, step: Micros, key_count: u64) -> Vec<Event> {
    let subscribe = |site| Event::Subscription(Subscription { subscriber: site, site, at: -SECOND, from: 1 });
    let events = (0..SITES).map(subscribe).collect();
    let mut system = Perfect {
        rng: ChaCha8Rng::seed_from_u64(1),
        key_count,
        log: Vec::new(),
        keys: BTreeMap::new(),
        events,
    };
    let mut delivered = 0;
    for number in 1..=steps {
        let now = number as Micros * step;
        system.append(number, now);
        if number % 2 == 0 {
            system.read(now);
        }
        if number % 20 == 0 || number == steps {
            for subscriber in 0..SITES {
                let entries = system.excerpt(delivered + 1, u64::MAX);
                system.events.push(Event::Delivery(Delivery { subscriber, at: now + MS, entries }));
            }
            delivered = system.end();
        }
    }
    for site in 0..SITES {
        let keys = system.keys.iter().map(|(&key, &at)| (key, at, system.log[at as usize - 1])).collect();
        let (log, position) = (system.excerpt(1, u64::MAX), system.end());
        system.events.push(Event::ReadBack(ReadBack { site, log, position, keys }));
    }
    system.events.push(Event::Staleness(Staleness { site: 0, sent: -SECOND, position: 0, staleness_ms: 0 }));
    system.events.push(Event::End(End::default()));
    system.events
}

pub fn history(events: Vec<Event>) -> History {
    let mut history = empty();
    events.into_iter().for_each(|event| history.add(event).unwrap());
    history
}

pub fn write(folder: &Path, run: Run, events: impl IntoIterator<Item = Event>) {
    let writer = Writer::create(&folder.join(HISTORY_FILE), run).unwrap();
    events.into_iter().for_each(|event| writer.recorder().record(event));
    writer.finish().unwrap();
}

impl Perfect {
    fn end(&self) -> Position {
        self.log.len() as Position
    }

    fn excerpt(&self, from: Position, count: u64) -> Excerpt {
        (from..=self.end()).take(count as usize).map(|at| (at, self.log[at as usize - 1])).collect()
    }

    fn call(&mut self, now: Micros) -> Call {
        let due = now - self.rng.random_range(100..SPREAD);
        Call {
            site: self.rng.random_range(0..SITES),
            due,
            sent: due + 50,
            done: now + self.rng.random_range(1..SPREAD),
        }
    }

    fn append(&mut self, request: u64, now: Micros) {
        let count = if self.rng.random_ratio(1, 10) { 3 } else { 1 };
        let entries: Vec<Entry> = (0..count)
            .map(|index| Entry {
                key: Some(self.rng.random_range(0..self.key_count)),
                digest: Digest::of(&request.to_le_bytes(), &[index]),
                bytes: 1000,
            })
            .collect();
        let key = entries[0].key.unwrap();
        let current = self.keys.get(&key).copied().unwrap_or(0);
        let condition = (self.rng.random_ratio(1, 5))
            .then(|| Condition { key, position: if self.rng.random() { current } else { 0 } });
        let outcome = if condition.is_some_and(|condition| condition.position != current) {
            Outcome::Mismatch(current)
        } else {
            for entry in &entries {
                self.log.push(entry.digest);
                self.keys.insert(entry.key.unwrap(), self.end());
            }
            Outcome::Written(self.end() + 1 - u64::from(count))
        };
        let append = Append {
            call: self.call(now),
            request,
            copy: false,
            hog: false,
            session: None,
            entries,
            condition,
            lease: None,
            outcome,
        };
        if self.rng.random_ratio(1, 20) {
            let call = Call { done: append.call.done + MS, ..append.call };
            let is_refused = self.rng.random_ratio(1, 5);
            let outcome = if is_refused { Outcome::Refused("busy".into()) } else { append.outcome.clone() };
            self.events.push(Event::Append(Append { call, copy: true, outcome, ..append.clone() }));
        }
        self.events.push(Event::Append(append));
    }

    fn read(&mut self, now: Micros) {
        let seen = if self.rng.random() {
            let key = self.rng.random_range(0..self.key_count);
            Seen::Key { key, latest: self.keys.get(&key).map(|&at| (at, self.log[at as usize - 1])) }
        } else {
            let from = self.rng.random_range(1..=self.end() + 1);
            Seen::Range { from, entries: self.excerpt(from, 10) }
        };
        let session = self.rng.random_bool(0.5).then(|| self.rng.random_range(0..3));
        let read =
            Read { call: self.call(now), session, answer: Some(Answer { position: self.end(), seen }) };
        self.events.push(Event::Read(read));
    }
}
