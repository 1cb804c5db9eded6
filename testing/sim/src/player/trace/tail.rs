//! Where the p99 stretch of a run comes from.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use quorumline_lab::history::{Micros, SECOND};
use quorumline_lab::measure::Floors;

use crate::player::table::table;
use crate::player::{Journey, JourneyEnd, Played, STAGES};

/// The rows of the table.
const SECONDS_MAX: usize = 8;

/// The seconds that hold most of the hundredth of the appends with the highest stretch.
pub fn tail(played: &Played) -> String {
    let (history, floors) = (&played.history, Floors::new(&played.history));
    let timed = played.journeys.iter().filter(|journey| journey.due >= 0 && !journey.is_hog);
    let stretch = |journey: &Journey| {
        Some(journey.wait() as f64 / 1e3 / floors.of_request_ms(journey.site, journey.due)?)
    };
    let mut worst: Vec<_> = timed.filter_map(|journey| Some((stretch(journey)?, journey))).collect();
    worst.sort_by(|a, b| b.0.total_cmp(&a.0));
    worst.truncate(worst.len().div_ceil(100));

    let mut seconds = BTreeMap::<Micros, Vec<_>>::new();
    worst.iter().for_each(|entry| seconds.entry(entry.1.due / SECOND).or_default().push(*entry));
    let mut seconds: Vec<_> = seconds.into_iter().collect();
    seconds.sort_by_key(|(_, entries)| Reverse(entries.len()));
    let row = |(second, entries): (Micros, Vec<(f64, &Journey)>)| {
        let (stretch, median) = entries[entries.len() / 2];
        let is_common =
            |site| 5 * entries.iter().filter(|(_, journey)| journey.site == site).count() > entries.len();
        let sites = history.sites().iter().enumerate().filter(|(site, _)| is_common(*site));
        let stages = match median.end {
            JourneyEnd::Answered { stages, .. } => stages.map(|time| (time / 1000).to_string()).join("+"),
            JourneyEnd::Unanswered => "unanswered".into(),
        };
        let near = history
            .faults
            .iter()
            .filter(|fault| fault.from / SECOND <= second + 1 && second <= fault.to / SECOND + 1);
        let faults = near.map(|fault| {
            format!(
                "[{}-{} {}]",
                fault.from / SECOND,
                fault.to / SECOND,
                fault.strike.describe(&history.run.scenario.network)
            )
        });
        vec![
            second.to_string(),
            format!("{}%", 100 * entries.len() / worst.len()),
            sites.map(|(_, name)| name.as_str()).collect::<Vec<_>>().join(" "),
            format!("{stretch:.1}"),
            median.request.to_string(),
            stages,
            faults.collect::<Vec<_>>().join(" "),
        ]
    };
    let header = ["second", "share", "sites", "stretch", "append", "its wait", "faults"];
    let legend = format!(
        "The 1% of appends with the highest stretch, and the median one of each second. Its wait is in ms: {}.\n",
        STAGES.join(" + ")
    );
    legend + &table(header, seconds.into_iter().take(SECONDS_MAX).map(row))
}
