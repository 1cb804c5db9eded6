//! The appends of a run: by second and site, by the part of their way in which they waited, and one by one.

use anyhow::{Context, Result};
use quorumline_lab::history::{History, Micros, SECOND};

use crate::player::table::table;
use crate::player::{Journey, JourneyEnd, Played, STAGES};

fn timed(played: &Played) -> impl Iterator<Item = &Journey> + Clone {
    played.journeys.iter().filter(|journey| journey.due >= 0 && !journey.is_hog)
}

/// The append whose wait this many hundredths of them do not exceed.
fn percentile<'a>(journeys: impl Iterator<Item = &'a Journey>, hundredths: usize) -> Option<&'a Journey> {
    let mut journeys: Vec<_> = journeys.collect();
    let rank = (journeys.len() * hundredths).div_ceil(100).checked_sub(1)?;
    Some(*journeys.select_nth_unstable_by_key(rank, |journey| (journey.wait(), -journey.due)).1)
}

fn milliseconds(wait: Micros) -> String {
    if wait == Micros::MAX { "∞".into() } else { (wait / 1000).to_string() }
}

/// The faults that began in a second, and how long each lasted.
pub(super) fn faults_in(history: &History, second: usize) -> String {
    let faults = history.faults.iter().filter(|fault| fault.from / SECOND == second as Micros);
    let describe = |fault: &quorumline_lab::history::Fault| {
        let seconds = (fault.to - fault.from) as f64 / SECOND as f64;
        format!("[{} for {seconds} s]", fault.strike.describe(&history.run.scenario.network))
    };
    faults.map(describe).collect::<Vec<_>>().join(" ")
}

/// One row for each second: the p99 of the appends that were due in it at each site, and what was going on.
pub fn timeline(played: &Played) -> String {
    let (names, samples) = (played.history.sites(), &played.samples);
    let journeys: Vec<&Journey> = timed(played).collect();
    let row = |second: usize| {
        let before =
            |second: usize| journeys.partition_point(|journey| journey.due < second as Micros * SECOND);
        let due = || journeys[before(second)..before(second + 1)].iter().copied();
        let sample = samples.seconds.get(second + 1).cloned().unwrap_or_default();
        let mut row = vec![second.to_string()];
        row.extend((0..names.len()).map(|site| {
            let p99 = percentile(due().filter(|journey| journey.site == site), 99);
            let is_set = |flags: &[bool]| flags.get(site) == Some(&true);
            let mark = if is_set(&sample.not_serving) {
                '!'
            } else if is_set(&sample.overloaded) {
                '*'
            } else if is_set(&sample.copying) {
                'c'
            } else {
                ' '
            };
            format!("{}{mark}", p99.map_or_else(|| "·".into(), |journey| milliseconds(journey.wait())))
        }));
        let count =
            |is_counted: &dyn Fn(&Journey) -> bool| match due().filter(|journey| is_counted(journey)).count()
            {
                0 => "·".into(),
                count => count.to_string(),
            };
        row.push(count(&|journey| journey.wait() == Micros::MAX));
        row.push(count(&|it| matches!(it.end, JourneyEnd::Answered { replica, .. } if replica != it.site)));
        row.push(match sample.firsts[..] {
            [] => "·".into(),
            [only] => names[only].clone(),
            [first, .., last] => format!("{}>{}", names[first], names[last]),
        });
        let intervals = samples.links().filter_map(|link| samples.interval(second, link));
        row.push(intervals.max_by(|a, b| a.load().total_cmp(&b.load())).map_or_else(
            String::new,
            |fullest| {
                format!("{}:{} {:3.0}%", names[fullest.link.0], names[fullest.link.1], fullest.load() * 100.0)
            },
        ));
        row.push(sample.subscriber_lag.to_string());
        let away =
            sample.subscribers_away.iter().map(|&(home, at)| format!("{}@{} ", names[home], names[at]));
        row.push(away.collect::<String>() + &faults_in(&played.history, second));
        row
    };
    let mut header = vec!["second".to_owned()];
    header.extend(names.iter().map(|name| format!("{name} ")));
    header.extend(
        ["unanswered", "away", "first", "fullest link", "lag", "subscribers away, faults"].map(String::from),
    );
    let legend = "The p99 in ms of the appends due in each second. At some time in it the site's replica was (!) not serving,\n\
        (*) overloaded or (c) copying. `away` were answered by another site, and `lag` is the slowest subscriber's, in entries.\n";
    legend.to_owned() + &table(header, (0..played.history.run.scenario.duration_s.ceil() as usize).map(row))
}

/// The mean time in each of [`STAGES`], for all answered appends and for the slowest hundredth, by site.
pub fn stages(played: &Played) -> String {
    let answered = timed(played).filter(|journey| journey.wait() < Micros::MAX);
    let p99 = percentile(answered.clone(), 99).map_or(0, Journey::wait);
    let row = |title: String, journeys: Vec<&Journey>| {
        let mut sums = [0; STAGES.len()];
        for journey in &journeys {
            let JourneyEnd::Answered { stages, .. } = journey.end else { continue };
            sums.iter_mut().zip(stages).for_each(|(sum, time)| *sum += time);
        }
        let example = percentile(journeys.iter().copied(), 50)?;
        let mut row = vec![title, journeys.len().to_string()];
        row.extend(sums.map(|sum| milliseconds(sum / journeys.len() as Micros)));
        row.push(format!("--append {}", example.request));
        Some(row)
    };
    let slow = answered.clone().filter(|journey| journey.wait() >= p99);
    let mut rows = vec![
        row("all answered".into(), answered.collect()),
        row("slowest 1%".into(), slow.clone().collect()),
    ];
    for (site, name) in played.history.sites().iter().enumerate() {
        rows.push(row(
            format!("of those, {name}"),
            slow.clone().filter(|journey| journey.site == site).collect(),
        ));
    }
    table([&["mean ms", "appends"], &STAGES[..], &["the median one"]].concat(), rows.into_iter().flatten())
}

/// The append that `which` names: a request's number, `slowest`, `p99`, `p50`, or `SITE@SECOND` for the slowest
/// that was due there and then.
pub fn choose_append<'a>(played: &'a Played, which: &str) -> Result<&'a Journey> {
    let hundredths =
        which.strip_prefix('p').and_then(|number| number.parse().ok()).filter(|number| *number <= 100);
    let chosen = match (which.parse::<u64>(), which.split_once('@')) {
        (Ok(request), _) => played.journeys.iter().find(|journey| journey.request == request),
        (_, Some((name, second))) => {
            let (site, second) = (played.history.run.scenario.network.site(name), second.parse().ok());
            percentile(
                timed(played).filter(|it| Some(it.site) == site && Some(it.due / SECOND) == second),
                100,
            )
        }
        _ => hundredths
            .or((which == "slowest").then_some(100))
            .and_then(|rank| percentile(timed(played), rank)),
    };
    chosen.with_context(|| {
        format!("no append is {which:?}: give a request's number, slowest, p99 or SITE@SECOND")
    })
}
