//! What filled the links.

use std::cmp::Reverse;

use quorumline_lab::scenario::Site;
use quorumline_network::{Count, Kind};

use super::samples::{LinkSample, Samples};
use super::timeline::faults_in;
use crate::player::Played;
use crate::player::table::table;
use crate::player::tracer::messages::CONTENTS;

const BUSIEST_LINKS: usize = 8;

/// One link during one second.
#[derive(Clone, Copy)]
pub(super) struct Interval<'a> {
    pub link: (Site, Site),
    before: &'a LinkSample,
    pub after: &'a LinkSample,
}

impl Samples {
    pub(super) fn interval(&self, second: usize, (from, to): (Site, Site)) -> Option<Interval<'_>> {
        let [before, after] = self.seconds.get(second..second + 2)? else { return None };
        Some(Interval { link: (from, to), before: &before.links[from][to], after: &after.links[from][to] })
    }

    pub(super) fn links(&self) -> impl Iterator<Item = (Site, Site)> + use<> {
        let sites = self.seconds.first().map_or(0, |second| second.links.len());
        (0..sites).flat_map(move |from| (0..sites).map(move |to| (from, to))).filter(|(from, to)| from != to)
    }

    fn intervals(&self, link: (Site, Site)) -> impl Iterator<Item = Interval<'_>> + Clone {
        (0..).map_while(move |second| self.interval(second, link))
    }
}

impl Interval<'_> {
    /// How much one of the link's totals grew. `kind` is `None` for all traffic together.
    pub fn count(&self, kind: Option<Kind>, field: impl Fn(Count) -> u64) -> u64 {
        let of = |sample: &LinkSample| {
            field(kind.map_or_else(|| sample.counters.total(), |kind| sample.counters.of(kind)))
        };
        // A downlink may drop a packet in the second after it was sent, so the packets that got through can seem to shrink.
        of(self.after).saturating_sub(of(self.before))
    }

    /// What was offered to the link, as a share of what it can carry.
    pub fn load(&self) -> f64 {
        self.count(None, |count| count.bytes) as f64 / self.after.bytes_per_s.unwrap_or(f64::INFINITY)
    }
}

fn mbit(bytes: impl Into<u64>) -> String {
    match bytes.into() {
        0 => "·".into(),
        bytes => format!("{:.1}", bytes as f64 / 125e3),
    }
}

fn unless_zero(count: u64) -> String {
    if count == 0 { "·".into() } else { count.to_string() }
}

/// One row for each second: what was offered to a link, by kind of traffic, and what came of it.
pub fn link(played: &Played, link: (Site, Site)) -> String {
    let intervals = played.samples.intervals(link);
    let Some(last) = intervals.clone().last() else { return String::new() };
    let mut kinds: Vec<Kind> = last.after.counters.by_kind().map(|(kind, _)| kind).collect();
    kinds.sort();
    let row = |(second, interval): (usize, Interval)| {
        let mut row = vec![second.to_string(), mbit(interval.after.bytes_per_s.unwrap_or(0.0) as u64)];
        row.push(mbit(interval.count(None, |count| count.bytes)));
        row.extend(kinds.iter().map(|kind| mbit(interval.count(Some(kind), |count| count.bytes))));
        let carried = interval.count(None, |count| {
            count.packets - count.lost - count.queue_full - count.too_large - count.policed
        });
        let queued_us = interval.count(None, |count| count.queue_wait.as_micros() as u64);
        row.push(format!("{}/{}", queued_us / carried.max(1) / 1000, interval.after.queue_max.as_millis()));
        row.push(unless_zero(interval.count(None, |count| count.queue_full)));
        row.push(unless_zero(interval.count(None, |count| count.lost + count.too_large + count.policed)));
        if let Some((before, after)) = interval.before.contents.zip(interval.after.contents) {
            row.push("|".into());
            row.extend(before.into_iter().zip(after).map(|(before, after)| mbit(after - before)));
        }
        row.push(faults_in(&played.history, second));
        row
    };
    let mut header =
        [&["second", "capacity", "offered"], &kinds[..], &["queue ms", "overflowed", "lost"]].concat();
    let mut legend =
        "Rates are in Mbit/s with headers, the queue is mean/max, and drops are in packets.".to_owned();
    if last.after.contents.is_some() {
        header.extend(["|"].into_iter().chain(CONTENTS));
        legend += "\nRight of the bar are the replicas' messages that arrived. The rest was headers, repairs or dropped.";
    }
    header.push("faults");
    let [from, to] = [link.0, link.1].map(|site| &played.history.sites()[site]);
    format!("The link from {from} to {to}. {legend}\n{}", table(header, intervals.enumerate().map(row)))
}

/// The links that overflowed most, or else came nearest to it, each with what it carried in its worst second.
pub fn busiest_links(played: &Played) -> String {
    let (samples, names) = (&played.samples, played.history.sites());
    let summary = |link| {
        let intervals = samples.intervals(link);
        let overflowed: u64 =
            intervals.clone().map(|interval| interval.count(None, |count| count.queue_full)).sum();
        let full_seconds = intervals.clone().filter(|interval| interval.load() > 0.95).count();
        let worst = intervals.enumerate().max_by(|(_, a), (_, b)| a.load().total_cmp(&b.load()))?;
        Some((overflowed, full_seconds, worst))
    };
    let mut links: Vec<_> = samples.links().filter_map(summary).collect();
    links.sort_by_key(|(overflowed, _, (_, worst))| Reverse((*overflowed, (worst.load() * 1e6) as u64)));
    let row = |(overflowed, full_seconds, (second, worst)): (u64, usize, (usize, Interval))| {
        let kinds = worst
            .after
            .counters
            .by_kind()
            .map(|(kind, _)| (worst.count(Some(kind), |count| count.bytes), kind));
        let mut kinds: Vec<_> = kinds.filter(|(bytes, _)| *bytes >= 12_500).collect();
        kinds.sort_by_key(|&kind| Reverse(kind));
        let kinds: Vec<_> =
            kinds.into_iter().map(|(bytes, kind)| format!("{kind} {}", mbit(bytes))).collect();
        let (name, load) = (
            format!("{}:{}", names[worst.link.0], names[worst.link.1]),
            format!("{:.0}%", worst.load() * 100.0),
        );
        vec![
            name,
            unless_zero(overflowed),
            unless_zero(full_seconds as u64),
            second.to_string(),
            load,
            kinds.join(", "),
        ]
    };
    let header =
        ["link", "packets overflowed", "seconds full", "worst second", "offered", "of which, in Mbit/s"];
    table(header, links.into_iter().take(BUSIEST_LINKS).map(row))
}
