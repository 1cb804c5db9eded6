//! Who asks this process for what: counters for each service, and the audit lines of its log.
//!
//! A connection looks up its service's [`Tally`] once. A request then costs two atomic additions, and takes no lock.

mod audit;
mod tally;

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use quorumline_state::ServiceName;

pub use self::tally::{Counts, Kind, Open, Tally};
use crate::limits::TALLIES_MAX;

/// No service can have these names.
const OTHERS: &str = "(others)";
const UNIDENTIFIED: &str = "(unidentified)";

pub struct Traffic {
    table: Mutex<Table>,
    /// The services that connected while the table was full of connected ones.
    others: Arc<Tally>,
    unidentified: Arc<Tally>,
}

#[derive(Default)]
struct Table {
    tallies: HashMap<ServiceName, Arc<Tally>>,
    /// The counts of the services that were evicted from the table, so that the totals never fall.
    retired: Counts,
}

impl Default for Traffic {
    fn default() -> Self {
        Self { table: Mutex::default(), others: Tally::new(OTHERS), unidentified: Tally::new(UNIDENTIFIED) }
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
        tallies.entry(service.clone()).or_insert_with(|| Tally::new(service.as_str())).clone()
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
        tally.count_request(Kind::Append, 10);
        tally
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
