//! Accounts for every byte that crosses between the sites.

use std::ops::Range;

use quorumline_lab::history::{Micros, Replication, SECOND, WireBytes};
use quorumline_network::{Count, Kind};

use super::samples::{Samples, Second};
use crate::player::Played;
use crate::player::env::traffic;
use crate::player::table::table;

/// What an unanswered append counts as in the table, in milliseconds.
const UNANSWERED_MS: Micros = 99_999;

impl Second {
    /// The totals of all links for one kind of traffic, or for all.
    fn count(&self, kind: Option<Kind>) -> Count {
        let mut sum = Count::default();
        for link in self.links.iter().flatten() {
            sum += kind.map_or_else(|| link.counters.total(), |kind| link.counters.of(kind));
        }
        sum
    }
}

impl Samples {
    /// What crossed between the sites in these seconds of the scenario.
    pub fn wire_bytes(&self, seconds: Range<usize>) -> Option<WireBytes> {
        let (before, after) = (self.seconds.get(seconds.start)?, self.seconds.get(seconds.end)?);
        let grown = |field: fn(&Second) -> u64| field(after) - field(before);
        Some(WireBytes {
            sent: grown(|it| it.count(None).bytes),
            dropped: grown(|it| it.count(None).dropped_bytes),
            replication: Some(Replication {
                total: grown(|it| it.received.total - it.received.transfers),
                first_copies: grown(|it| it.received.first_copies),
                second_copies: grown(|it| it.received.second_copies),
            }),
        })
    }
}

/// One row for each second, with the mean of all sites. Each row begins with `ledger`, for scripts to find it.
pub fn ledger(played: &Played) -> String {
    let (seconds, sites) = (&played.samples.seconds, played.history.sites().len() as f64);
    let mut waits_ms = vec![Vec::new(); seconds.len()];
    for journey in played.journeys.iter().filter(|journey| journey.due >= 0) {
        if let Some(waits_ms) = waits_ms.get_mut((journey.due / SECOND) as usize) {
            waits_ms.push((journey.wait() / 1000).min(UNANSWERED_MS));
        }
    }
    let row = |((second, pair), mut waits_ms): ((usize, &[Second]), Vec<Micros>)| {
        let grown = |field: &dyn Fn(&Second) -> u64| (field(&pair[1]) - field(&pair[0])) as f64;
        let carried = |kind| grown(&|it| it.count(kind).carried_bytes);
        let [first, twice, control, repairs, copy] =
            [0, 1, 2, 3, 4].map(|content| grown(&|it| it.received.by_content()[content].1));
        let received = grown(&|it| it.received.total);
        let two_lanes = grown(&|it| it.repeated_command_bytes) * (sites - 1.0);
        let bytes = [
            carried(None),
            first - two_lanes,
            two_lanes,
            twice,
            control,
            repairs,
            received - (first + twice + control + repairs + copy),
            carried(Some(traffic::REPLICAS)) - received,
            carried(Some(traffic::CALLS)),
            copy,
            carried(Some(traffic::STALE_READS)) + carried(Some(traffic::SUBSCRIBERS)),
        ];
        waits_ms.sort();
        let at = |percent: usize| waits_ms.get(waits_ms.len() * percent / 100).copied().unwrap_or(0);
        let mut row = vec!["ledger".to_owned(), second.to_string()];
        row.extend(bytes.map(|bytes| format!("{:.2}", bytes / 125e3 / sites)));
        row.extend([at(50), at(99)].map(|wait_ms| wait_ms.to_string()));
        row
    };
    let header = "ledger second total useful two_lanes batch_twice control fec framing dropped calls copy reads p50 p99";
    format!(
        "What the mean site sent, in Mbit/s, and the waits of the appends that were due, in ms. `two_lanes` is appends that\n\
         a retry put in the log twice. `dropped` left its site and had not arrived by the second's end. `copy` is state transfers.\n{}",
        table(Vec::from_iter(header.split(' ')), seconds.windows(2).enumerate().zip(waits_ms).map(row))
    )
}
