//! Reads a history into memory, sorted by kind of event.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;

use super::{
    Answer, Append, CatchUp, Crash, Delivery, End, Event, Fault, Micros, Read, ReadBack, RollCall, Run,
    SECOND, Seen, Staleness, Subscription, VERSION, Watch,
};

/// How many lines are parsed in parallel.
const LINES_AT_ONCE: usize = 1 << 16;

#[derive(Clone, Debug)]
pub struct History {
    pub run: Run,
    pub faults: Vec<Fault>,
    pub appends: Vec<Append>,
    pub reads: Vec<Read>,
    pub feeds: Vec<Feed>,
    pub watches: Vec<(Watch, Vec<Delivery>)>,
    pub stalenesses: Vec<Staleness>,
    pub catch_ups: Vec<CatchUp>,
    pub roll_calls: Vec<RollCall>,
    pub crashes: Vec<Crash>,
    pub read_backs: Vec<ReadBack>,
    pub end: Option<End>,
}

/// A subscription, and all that was delivered on it, in order.
#[derive(Clone, Debug)]
pub struct Feed {
    pub subscription: Subscription,
    pub deliveries: Vec<Delivery>,
}

impl History {
    pub fn new(run: Run) -> History {
        History {
            run,
            faults: Vec::new(),
            appends: Vec::new(),
            reads: Vec::new(),
            feeds: Vec::new(),
            watches: Vec::new(),
            stalenesses: Vec::new(),
            catch_ups: Vec::new(),
            roll_calls: Vec::new(),
            crashes: Vec::new(),
            read_backs: Vec::new(),
            end: None,
        }
    }

    pub fn read(path: &Path) -> Result<History> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        History::parse(BufReader::with_capacity(1 << 20, file))
            .with_context(|| format!("{} is not a valid history", path.display()))
    }

    pub fn parse(input: impl BufRead) -> Result<History> {
        let mut lines = input.lines();
        let mut history = History::new(parse_run(&lines.next().context("it is empty")??)?);
        let is_part = history.run.field.is_some_and(|field| field.site.is_some());
        ensure!(!is_part, "it covers only one site: `merge` it with the others");
        let mut numbers = 2u64..;
        loop {
            let some = lines.by_ref().take(LINES_AT_ONCE).collect::<Result<Vec<_>, _>>()?;
            if some.is_empty() {
                break;
            }
            // A read-back is one line of many megabytes, so each line must be free to go to another thread.
            let events: Vec<_> =
                some.par_iter().with_max_len(1).map(|line| serde_json::from_str(line)).collect();
            for (event, number) in events.into_iter().zip(&mut numbers) {
                let added = event.map_err(anyhow::Error::from).and_then(|event| history.add(event));
                added.with_context(|| format!("line {number}"))?;
            }
        }
        ensure!(history.end.is_some(), "it has no `end`: the run was cut short, so it has no verdict");
        Ok(history)
    }

    pub fn add(&mut self, mut event: Event) -> Result<()> {
        shrink(&mut event);
        let sites = self.run.scenario.network.sites.len();
        ensure!(highest_site(&event) < sites, "it names a site beyond the scenario's {sites}");
        match event {
            Event::Run(_) => bail!("a second `run`"),
            Event::Fault(fault) => self.faults.push(fault),
            Event::Append(append) => self.appends.push(append),
            Event::Read(read) => self.reads.push(read),
            Event::Subscription(subscription) => {
                self.feeds.push(Feed { subscription, deliveries: Vec::new() })
            }
            Event::Delivery(delivery) => {
                let feed =
                    self.feeds.iter_mut().rfind(|feed| feed.subscription.subscriber == delivery.subscriber);
                feed.context("a delivery before its subscription")?.deliveries.push(delivery);
            }
            Event::Watch(watch) => self.watches.push((watch, Vec::new())),
            Event::Sighting(sighting) => {
                self.watches
                    .get_mut(sighting.subscriber)
                    .context("a sighting before its watch")?
                    .1
                    .push(sighting);
            }
            Event::Staleness(staleness) => self.stalenesses.push(staleness),
            Event::CatchUp(catch_up) => self.catch_ups.push(catch_up),
            Event::RollCall(roll_call) => self.roll_calls.push(roll_call),
            Event::Crash(crash) => self.crashes.push(crash),
            Event::ReadBack(read_back) => self.read_backs.push(read_back),
            Event::End(end) => self.end = Some(end),
        }
        Ok(())
    }

    /// The end of the timed part, which begins at 0.
    pub fn duration(&self) -> Micros {
        (self.run.scenario.duration_s * SECOND as f64) as Micros
    }

    /// An answer surely came before a request only if it seems to by more than this.
    pub fn clock_tolerance(&self) -> Micros {
        self.run.field.map_or(0, |field| field.clock_tolerance)
    }

    pub fn sites(&self) -> &[String] {
        &self.run.scenario.network.sites
    }
}

/// Looks at the version first, since another version's `run` may not parse.
pub fn parse_run(line: &str) -> Result<Run> {
    let mut first: serde_json::Value = serde_json::from_str(line).context("line 1")?;
    let run = first.get_mut("run").context("line 1 is not a `run`")?.take();
    let version = &run["version"];
    ensure!(
        *version == VERSION,
        "it has version {version} and this lab reads {VERSION}: use the lab that wrote it"
    );
    let run: Run = serde_json::from_value(run).context("line 1")?;
    run.scenario.validate()?;
    Ok(run)
}

/// Parsing leaves spare room in every vector. Over an hour at peak load, that is gigabytes. A clone has none.
fn shrink(event: &mut Event) {
    match event {
        Event::Append(append) => append.entries = append.entries.clone(),
        Event::Read(Read { answer: Some(Answer { seen: Seen::Range { entries, .. }, .. }), .. })
        | Event::Delivery(Delivery { entries, .. })
        | Event::Sighting(Delivery { entries, .. }) => *entries = entries.clone(),
        _ => {}
    }
}

fn highest_site(event: &Event) -> usize {
    match event {
        Event::Fault(Fault { strike, .. }) => {
            let ends = strike.links.iter().map(|&(from, to)| from.max(to));
            strike.sites.iter().copied().chain(ends).max().unwrap_or(0)
        }
        Event::Append(Append { call, .. }) | Event::Read(Read { call, .. }) => call.site,
        Event::Subscription(Subscription { site, .. })
        | Event::Watch(Watch { site, .. })
        | Event::Staleness(Staleness { site, .. })
        | Event::CatchUp(CatchUp { site, .. })
        | Event::RollCall(RollCall { site, .. })
        | Event::Crash(Crash { site, .. })
        | Event::ReadBack(ReadBack { site, .. }) => *site,
        Event::Run(_) | Event::Delivery(_) | Event::Sighting(_) | Event::End(_) => 0,
    }
}
