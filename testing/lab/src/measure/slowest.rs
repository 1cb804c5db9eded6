//! Where the tail comes from: the slowest hundredth of appends, by when and where they were due.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::timeline::faults_between;
use super::{Figure, Timed, percentile};
use crate::history::{History, SECOND};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Slowest {
    /// The appends that decide the p99 of the wait.
    pub by_wait: Vec<SlowSecond>,
    /// The appends that decide the p99 of the stretch.
    pub by_stretch: Vec<SlowSecond>,
}

/// One second's part of the slowest hundredth.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlowSecond {
    pub second: i64,
    pub appends: usize,
    /// How many were due at each site, most first.
    pub sites: Vec<(String, usize)>,
    pub p50_ms: Figure,
    pub max_ms: Figure,
    pub p50_floor_ms: Figure,
    /// In force during this second or the next, in which the appends were still waiting.
    pub faults: Vec<String>,
}

impl Slowest {
    pub fn of(history: &History, appends: &[Timed]) -> Slowest {
        Slowest {
            by_wait: seconds(history, appends, |wait_ms, _| wait_ms),
            by_stretch: seconds(history, appends, |wait_ms, floor_ms| wait_ms / floor_ms),
        }
    }
}

/// The second with the most comes first.
fn seconds(history: &History, appends: &[Timed], slowness: fn(f64, f64) -> f64) -> Vec<SlowSecond> {
    let ranked =
        || appends.iter().filter_map(|append| Some((slowness(append.wait_ms, append.floor_ms?), append)));
    let Figure(p99) = percentile(&mut ranked().map(|(slowness, _)| slowness).collect::<Vec<_>>(), 990);
    let slow: Vec<&Timed> =
        ranked().filter(|(slowness, _)| *slowness >= p99).map(|(_, append)| append).collect();
    let mut seconds: Vec<SlowSecond> =
        slow.chunk_by(|a, b| a.due / SECOND == b.due / SECOND).map(|slow| describe(history, slow)).collect();
    seconds.sort_by_key(|second| Reverse(second.appends));
    seconds
}

fn describe(history: &History, slow: &[&Timed]) -> SlowSecond {
    let second = slow[0].due / SECOND;
    let mut counts = BTreeMap::new();
    slow.iter().for_each(|append| *counts.entry(append.site).or_insert(0) += 1);
    let mut sites: Vec<_> =
        counts.into_iter().map(|(site, count)| (history.sites()[site].clone(), count)).collect();
    sites.sort_by_key(|(_, count)| Reverse(*count));
    let waits = super::Waits::of(slow.iter().copied());
    SlowSecond {
        second,
        appends: slow.len(),
        sites,
        p50_ms: waits.p50_ms,
        max_ms: waits.max_ms,
        p50_floor_ms: waits.p50_floor_ms,
        faults: faults_between(history, second * SECOND, (second + 2) * SECOND),
    }
}
