//! Builds short scenarios, and looks at what came of them.

use std::ops::Range;

use quorumline_lab::history::{Micros, SECOND};
use quorumline_lab::report::Report;
use quorumline_lab::scenario::{Fault, Scenario};
use quorumline_sim::player::{Journey, Options, Played, play, trace};

/// Long enough for a cluster under load to find its order.
const SETTLE_S: f64 = 5.0;
/// A fault that lasts this long is in force until the case ends.
pub const FOR_GOOD: f64 = 1e4;

/// A scenario whose times count from the moment when the cluster has settled.
pub struct Case {
    pub scenario: Scenario,
    pub options: Options,
}

impl Case {
    /// The reference network's seven sites, with appends of 1 KiB and nothing else.
    pub fn at_rate(appends_per_s: f64) -> Case {
        let mut scenario = Scenario::parse(include_str!("../../../../scenarios/steady.toml")).unwrap();
        scenario.network.link_mbit_s = None;
        let load =
            format!("clients = 70\nkeys = 0\nvalue_bytes = [[1024, 1]]\nrate = [[0, {appends_per_s:?}]]");
        scenario.load = toml::from_str(&load).unwrap();
        scenario.load.site_weights = vec![1.0; scenario.network.sites.len()];
        Case { scenario, options: Options::default() }
    }

    /// `fault` is the rest of a `[[fault]]`, as the inside of an inline table.
    pub fn fault(mut self, at_s: f64, for_s: f64, fault: &str) -> Case {
        let text = format!("fault = {{ at_s = {at_s:?}, for_s = {for_s:?}, {fault} }}");
        let fault: Fault = text.parse::<toml::Table>().unwrap()["fault"].clone().try_into().unwrap();
        self.scenario.faults.push(fault);
        self
    }

    /// Plays the case for this long after the cluster has settled.
    pub fn play(mut self, length_s: f64) -> Run {
        // A scenario's warm-up is a quarter of its duration, and counts towards the time to settle.
        let start_s = ((SETTLE_S - length_s / 4.0) / 1.25).ceil().max(1.0);
        let Scenario { duration_s, faults, load, .. } = &mut self.scenario;
        *duration_s = start_s + length_s;
        for fault in faults {
            (fault.at_s, fault.for_s) = (fault.at_s + start_s, fault.for_s.min(length_s - fault.at_s));
        }
        for steps in load.extras.iter_mut().map(|extra| &mut extra.rate).chain([&mut load.rate]) {
            steps.iter_mut().skip(1).for_each(|(at_s, _)| *at_s += start_s);
            steps.retain(|(at_s, _)| at_s < duration_s);
        }
        self.scenario.validate().unwrap();
        let played = play(&self.scenario, &self.options).unwrap();
        assert_eq!(Report::of(&played.history).violations, [""; 0], "\n{}", trace::timeline(&played));
        Run { played, start_s }
    }
}

pub struct Run {
    pub played: Played,
    start_s: f64,
}

impl Run {
    pub fn due_in(&self, seconds: Range<f64>) -> impl Iterator<Item = &Journey> {
        let micros = |second: f64| ((second + self.start_s) * SECOND as f64) as Micros;
        let span = micros(seconds.start)..micros(seconds.end);
        self.played.journeys.iter().filter(move |journey| span.contains(&journey.due))
    }
}
