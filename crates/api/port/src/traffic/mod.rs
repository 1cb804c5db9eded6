//! Who asks this process for what: counters for each service, and the audit lines of its log.
//!
//! A connection looks up its service's [`Tally`] once. A request then costs two atomic additions and two readings of the clock,
//! and takes a lock only if it is slow or is sampled.

mod audit;
mod kind;
mod samples;
mod tally;
mod timer;

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use quorumline_state::ServiceName;
use tokio::sync::mpsc;

pub use self::kind::Kind;
pub use self::samples::{Sample, Samples};
use self::tally::Outlets;
pub use self::tally::{Counts, Open, Tally};
pub use self::timer::{KeyStart, Slow, Timer};
use crate::limits::{SLOW_LINES_OF_ALL, TALLIES_MAX};

/// No service can have these names.
const OTHERS: &str = "(others)";
const UNIDENTIFIED: &str = "(unidentified)";

pub struct Traffic {
    table: Mutex<Table>,
    /// The services that connected while the table was full of connected ones.
    others: Arc<Tally>,
    unidentified: Arc<Tally>,
    outlets: Arc<Outlets>,
    pub(crate) refusals: audit::Refusals,
    /// The slow requests that are to have a line in the log.
    pub slow: tokio::sync::Mutex<mpsc::Receiver<Slow>>,
}

#[derive(Default)]
struct Table {
    tallies: HashMap<ServiceName, Arc<Tally>>,
    /// The counts of the services that were evicted from the table, so that the totals never fall.
    retired: Counts,
}

impl Default for Traffic {
    fn default() -> Self {
        let (slow, receiver) = mpsc::channel(SLOW_LINES_OF_ALL.0 as usize);
        let outlets = Arc::new(Outlets { samples: Samples::default(), slow, slow_lines: Mutex::default() });
        let [others, unidentified] = [OTHERS, UNIDENTIFIED].map(|name| Tally::new(name, &outlets));
        Self {
            table: Mutex::default(),
            others,
            unidentified,
            outlets,
            refusals: Default::default(),
            slow: receiver.into(),
        }
    }
}

impl Traffic {
    /// `None` is a caller without a valid certificate of a service.
    pub fn tally(&self, service: Option<&ServiceName>) -> Arc<Tally> {
        let Some(service) = service else { return self.unidentified.clone() };
        let Table { tallies, retired } = &mut *self.table.lock();
        if tallies.len() == TALLIES_MAX && !tallies.contains_key(service) {
            match tallies.extract_if(|_, tally| Arc::strong_count(tally) == 1).next() {
                Some((_, unused)) => retired.add(&unused.counts()),
                None => return self.others.clone(),
            }
        }
        tallies.entry(service.clone()).or_insert_with(|| Tally::new(service.as_str(), &self.outlets)).clone()
    }

    pub fn samples(&self) -> &Samples {
        &self.outlets.samples
    }

    /// Each service's counts in order of name, and the total.
    pub fn counts(&self) -> (Vec<(Arc<str>, Counts)>, Counts) {
        let table = self.table.lock();
        let tallies = table.tallies.values().chain([&self.others, &self.unidentified]);
        let mut services = Vec::from_iter(tallies.map(|tally| (tally.name.clone(), tally.counts())));
        let mut total = table.retired.clone();
        drop(table);
        services.sort_unstable_by(|one, other| one.0.cmp(&other.0));
        services.iter().for_each(|(_, counts)| total.add(counts));
        (services, total)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn connect(traffic: &Traffic, number: usize) -> Arc<Tally> {
        let tally = traffic.tally(ServiceName::parse(format!("s{number}").as_bytes()).as_ref());
        tally.count_request(Kind::Append, KeyStart::of(""), 10);
        tally
    }

    #[test]
    fn slow_requests_get_few_lines_and_one_service_hides_no_other() {
        let traffic = Traffic::default();
        let [flood, other] = [0, 1].map(|number| connect(&traffic, number));
        let quick = flood.count_request(Kind::Get, KeyStart::of("key"), 0);
        let slow = Timer { began: quick.began - crate::limits::SLOW_REQUEST_TIME, ..quick };
        (0..1000).for_each(|_| flood.handle_ended(&slow, "", Some(Ok(()))));
        other.handle_ended(&slow, "", None);
        let mut receiver = traffic.slow.try_lock().unwrap();
        let lines = Vec::from_iter(std::iter::from_fn(|| receiver.try_recv().ok()));
        assert!(
            lines.len() < 30
                && lines.last().is_some_and(|it| (&*it.service, it.outcome) == ("s1", "abandoned"))
        );
        assert_eq!(traffic.counts().1.slow, 1001);
    }

    #[test]
    fn any_number_of_services_leaves_the_table_bounded_and_the_total_exact() {
        let traffic = Traffic::default();
        let mut connected = Vec::from_iter((0..TALLIES_MAX + 5).map(|number| connect(&traffic, number)));
        assert_eq!(&*connected[TALLIES_MAX].name, OTHERS);
        connected.truncate(1);
        for number in 2 * TALLIES_MAX..4 * TALLIES_MAX {
            assert_eq!(*connect(&traffic, number).name, format!("s{number}"));
        }
        let (services, total) = traffic.counts();
        assert_eq!(services.len(), TALLIES_MAX + 2);
        assert!(services.iter().any(|(name, _)| &**name == "s0"));
        assert_eq!(total.append_bytes, 10 * (3 * TALLIES_MAX as u64 + 5));
    }
}
