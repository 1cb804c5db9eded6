//! Builds short scenarios, and looks at what came of them. The variable `SEED` is added to their seed, to show a test's margin.

use std::ops::Range;

use quorumline_lab::history::{Micros, Replication, SECOND};
use quorumline_lab::load::script::Homes;
use quorumline_lab::report::Report;
use quorumline_lab::scenario::{Extra, Fault, Scenario};
use quorumline_sim::player::{Journey, Marking, Options, Played, play, trace, trace_append};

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

    pub fn rate_from(mut self, at_s: f64, appends_per_s: f64) -> Case {
        self.scenario.load.rate.push((at_s, appends_per_s));
        self
    }

    /// Makes the scenario's writers send each append once, to their home replica.
    pub fn direct(mut self) -> Case {
        let writers = 0..Homes::of(&self.scenario).writers.len();
        self.options.direct_writers.extend(writers.map(|writer| (writer, Marking::Fresh)));
        self
    }

    /// One more direct writer. If `during_s` begins before 0, it also writes while the cluster settles.
    pub fn writer(mut self, site: &str, value_bytes: usize, per_s: f64, during_s: Range<f64>) -> Case {
        let rate = match during_s.start < 0.0 {
            true => vec![(0.0, per_s), (during_s.end, 0.0)],
            false => vec![(0.0, 0.0), (during_s.start, per_s), (during_s.end, 0.0)],
        };
        let load = &mut self.scenario.load;
        self.options.direct_writers.insert(load.clients + load.extras.len(), Marking::Fresh);
        load.extras.push(Extra { site: site.into(), value_bytes, rate, hog: false });
        self
    }

    /// The writer that was added last marks its appends as having been refused before.
    pub fn marked_backlog(mut self) -> Case {
        self.options.direct_writers.last_entry().unwrap().insert(Marking::Backlog);
        self
    }

    /// Plays the case for this long after the cluster has settled.
    pub fn play(self, length_s: f64) -> Run {
        let run = self.play_unchecked(length_s);
        assert_eq!(run.violations(), [""; 0], "\n{}", trace::timeline(&run.played));
        run
    }

    /// The same, for a case that may break a promise.
    pub fn play_unchecked(mut self, length_s: f64) -> Run {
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
        if let Ok(seed) = std::env::var("SEED") {
            self.scenario.seed += seed.parse::<u64>().expect("SEED is a number");
        }
        self.scenario.validate().unwrap();
        let played = play(&self.scenario, &self.options).unwrap();
        Run { played, options: self.options, start_s }
    }
}

pub struct Run {
    pub played: Played,
    options: Options,
    start_s: f64,
}

impl Run {
    pub fn violations(&self) -> Vec<String> {
        let mut violations = Report::of(&self.played.history).violations;
        // A direct writer never retries, so each case says for itself which of those appends must be answered.
        violations
            .retain(|it| self.options.direct_writers.is_empty() || !it.starts_with("Progress: request"));
        violations
    }

    pub fn due_in(&self, seconds: Range<f64>) -> impl Iterator<Item = &Journey> {
        let micros = |second: f64| ((second + self.start_s) * SECOND as f64) as Micros;
        let span = micros(seconds.start)..micros(seconds.end);
        self.played.journeys.iter().filter(move |journey| span.contains(&journey.due))
    }

    /// How many in a hundred of these appends waited for longer, or got no answer.
    pub fn percent_over(&self, due_s: Range<f64>, limit_ms: i64) -> f64 {
        let late = self.due_in(due_s.clone()).filter(|append| append.wait() / 1000 > limit_ms).count();
        100.0 * late as f64 / self.due_in(due_s).count() as f64
    }

    pub fn longest_wait_ms(&self, due_s: Range<f64>) -> i64 {
        self.due_in(due_s).map(|append| append.wait() / 1000).max().expect("appends were due")
    }

    /// The totals at this second.
    pub fn sample(&self, second: usize) -> &trace::Second {
        &self.played.samples.seconds[second + self.start_s as usize]
    }

    /// The site that was first in the hedging order at this second.
    pub fn first_at(&self, second: usize) -> &str {
        let firsts = &self.played.samples.seconds[second + self.start_s as usize].firsts;
        &self.played.history.sites()[*firsts.last().unwrap()]
    }

    /// The seconds in which the store at this site was copying a peer's state.
    pub fn seconds_of_copying(&self, site: usize) -> Vec<usize> {
        let seconds = self.played.samples.seconds.iter().skip(self.start_s as usize + 1).enumerate();
        seconds.filter(|(_, sample)| sample.copying[site]).map(|(second, _)| second).collect()
    }

    /// The bytes of all the messages that had arrived on the opened links by this second.
    pub fn message_bytes_at(&self, second: usize) -> u64 {
        let links = &self.played.samples.seconds[second + self.start_s as usize].links;
        links.iter().flatten().filter_map(|link| link.contents).flatten().sum()
    }

    /// The same, of catch-ups alone.
    pub fn catch_up_bytes_at(&self, second: usize) -> u64 {
        let links = &self.played.samples.seconds[second + self.start_s as usize].links;
        links.iter().flatten().filter_map(|link| link.contents).map(|[.., catch_up, _other]| catch_up).sum()
    }

    /// What the replicas received from each other in these seconds.
    pub fn replication_in(&self, seconds: Range<usize>) -> Replication {
        let [start, end] = [seconds.start, seconds.end].map(|second| second + self.start_s as usize);
        self.played.samples.wire_bytes(start..end).unwrap().replication.unwrap()
    }

    /// Checks that all of these appends were answered, each within the limit.
    #[track_caller]
    pub fn expect_within<'a>(&self, name: &str, appends: impl Iterator<Item = &'a Journey>, limit_ms: i64) {
        let mut appends: Vec<_> = appends.collect();
        appends.sort_by_key(|append| append.wait());
        // The name stays out of this message, which must not pass for the known issue that a test expects.
        let Some(slowest) = appends.last() else { panic!("no append was due") };
        let at = |percent: usize| appends[(appends.len() - 1) * percent / 100].wait() / 1000;
        println!("{name:<44} p50 {:4}  p99 {:4}  max {:4}  limit {limit_ms:4} ms", at(50), at(99), at(100));
        let story = || trace_append(&self.played.history.run.scenario, &self.options, slowest).unwrap();
        assert!(at(100) <= limit_ms, "{name}: {slowest:?}\n{}\n{}", trace::timeline(&self.played), story());
    }
}
