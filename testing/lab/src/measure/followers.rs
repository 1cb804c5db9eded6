//! How long an acknowledged append takes, from when it was due, to be seen at each follower that keeps it.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

use super::subscribers::Subscribers;
use super::units::milliseconds;
use super::{Figure, percentile};
use crate::history::{History, Micros, Outcome, Position};
use crate::system::key_name;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Followers {
    pub tiers: Vec<Tier>,
    /// As they reported it: a bound, and so more than the truth.
    pub p50_staleness_ms: Figure,
    pub p99_staleness_ms: Figure,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tier {
    pub name: String,
    pub processes: usize,
    /// The part of all entries that has its prefix.
    pub share: Figure,
    /// To each follower's one subscriber to all that it keeps.
    pub visible: Subscribers,
    /// To the last of those.
    pub last: Subscribers,
    /// To the subscribers to narrower prefixes.
    pub subscribers: Subscribers,
}

impl Followers {
    pub fn of(history: &History) -> Option<Followers> {
        let tiers = Some(&history.run.scenario.tiers).filter(|tiers| !tiers.is_empty())?;
        let mut due: HashMap<Position, (Micros, String)> = HashMap::new();
        for append in history.appends.iter().filter(|append| append.is_timed() && append.call.due >= 0) {
            if let Outcome::Written(first) = append.outcome {
                due.extend(
                    (first..).zip(append.entries.iter().map(|entry| (append.call.due, key_name(entry.key)))),
                );
            }
        }
        let mut counts: HashMap<&str, usize> = HashMap::new();
        for prefix in history.watches.iter().map(|(watch, _)| &watch.prefix) {
            counts
                .entry(prefix)
                .or_insert_with(|| due.values().filter(|(_, name)| name.starts_with(prefix)).count());
        }
        let tiers = tiers.iter().map(|tier| {
            let waits = |is_whole: bool| {
                let (mut waits, mut owed) = (Vec::new(), 0);
                let watches = history.watches.iter().filter(|(watch, _)| watch.tier == tier.name);
                for (watch, sightings) in
                    watches.filter(|(watch, _)| (watch.prefix == tier.prefix) == is_whole)
                {
                    owed += counts[watch.prefix.as_str()];
                    for sighting in sightings {
                        let times = sighting.entries.iter().filter_map(|(position, _)| due.get(&position));
                        waits.extend(times.map(|(due, _)| milliseconds(sighting.at - due)));
                    }
                }
                Subscribers::from_waits(waits, owed)
            };
            // For each entry: how many followers have shown it, and when the last did.
            let mut shown: HashMap<Position, (usize, Micros)> = HashMap::new();
            let wholes =
                history.watches.iter().filter(|(it, _)| it.tier == tier.name && it.prefix == tier.prefix);
            for sighting in wholes.clone().flat_map(|(_, sightings)| sightings) {
                for (position, _) in sighting.entries.iter() {
                    let (count, at) = shown.entry(position).or_default();
                    (*count, *at) = (*count + 1, sighting.at.max(*at));
                }
            }
            let followers = wholes.count();
            let everywhere = shown.iter().filter(|(_, (count, _))| *count == followers);
            let last =
                everywhere.filter_map(|(position, (_, at))| Some(milliseconds(at - due.get(position)?.0)));
            let owed = counts.get(tier.prefix.as_str()).copied().unwrap_or(0);
            let share = Figure(owed as f64 / due.len() as f64);
            Tier {
                name: tier.name.clone(),
                processes: tier.count,
                share,
                visible: waits(true),
                last: Subscribers::from_waits(last.collect(), owed),
                subscribers: waits(false),
            }
        });
        let timed = history.stalenesses.iter().filter(|staleness| staleness.sent >= 0);
        let mut claims: Vec<f64> = timed.map(|staleness| staleness.staleness_ms as f64).collect();
        Some(Followers {
            tiers: tiers.collect(),
            p50_staleness_ms: percentile(&mut claims, 500),
            p99_staleness_ms: percentile(&mut claims, 990),
        })
    }
}
