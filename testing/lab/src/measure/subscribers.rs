//! How soon subscribers saw each entry.

use foldhash::{HashMap, HashMapExt};
use serde::{Deserialize, Serialize};

use super::figure::{Figure, percentile};
use super::floor::Floors;
use super::units::milliseconds;
use crate::history::{History, Micros, Outcome, Position};

/// From an acknowledged append's due time to its delivery, for each subscriber.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Subscribers {
    pub delivered: usize,
    pub undelivered: usize,
    pub p50_ms: Figure,
    pub p99_ms: Figure,
}

impl Subscribers {
    pub fn of(history: &History, floors: &Floors) -> Subscribers {
        let mut due: HashMap<Position, Micros> = HashMap::new();
        for append in history.appends.iter().filter(|append| append.is_timed() && append.call.due >= 0) {
            if let Outcome::Written(first) = append.outcome
                && floors.of_request_ms(append.call.site, append.call.due).is_some()
            {
                due.extend((first..).zip(append.entries.iter().map(|_| append.call.due)));
            }
        }
        let mut waits = Vec::new();
        for delivery in history.feeds.iter().flat_map(|feed| &feed.deliveries) {
            let times = delivery.entries.iter().filter_map(|(position, _)| due.get(&position));
            waits.extend(times.map(|due| milliseconds(delivery.at - due)));
        }
        Subscribers::from_waits(waits, due.len() * history.run.scenario.load.subscribers)
    }

    pub fn from_waits(mut waits: Vec<f64>, owed: usize) -> Subscribers {
        let delivered = waits.len();
        let undelivered = owed.saturating_sub(delivered);
        waits.resize(delivered + undelivered, f64::INFINITY);
        let (p50_ms, p99_ms) = (percentile(&mut waits, 500), percentile(&mut waits, 990));
        Subscribers { delivered, undelivered, p50_ms, p99_ms }
    }
}
