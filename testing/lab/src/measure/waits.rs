//! Requests as they are timed, and the figures of a set of them.

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::units::milliseconds;
use super::{Figure, Floors, percentile};
use crate::history::{Call, History, Micros, Outcome, PATIENCE};
use crate::scenario::Site;

#[derive(Clone, Copy, Debug)]
pub struct Timed {
    pub site: Site,
    pub due: Micros,
    /// Infinite if it was not answered.
    pub wait_ms: f64,
    pub is_refused: bool,
    pub floor_ms: Option<f64>,
}

impl Timed {
    /// `None` for a request of the warm-up.
    fn new(call: &Call, answered: bool, floors: &Floors) -> Option<Timed> {
        let wait = call.done - call.due;
        (call.due >= 0).then(|| Timed {
            site: call.site,
            due: call.due,
            wait_ms: if answered && wait <= PATIENCE { milliseconds(wait) } else { f64::INFINITY },
            is_refused: false,
            floor_ms: floors.of_request_ms(call.site, call.due),
        })
    }

    /// In the order in which they were due. An append's copy does not shorten its wait.
    pub fn appends(history: &History, floors: &Floors) -> Vec<Timed> {
        let originals = history.appends.iter().filter(|append| append.is_timed());
        let mut timed: Vec<Timed> = originals
            .filter_map(|append| {
                let is_refused = matches!(append.outcome, Outcome::Refused(_));
                Some(Timed { is_refused, ..Timed::new(&append.call, append.outcome.is_answer(), floors)? })
            })
            .collect();
        timed.par_sort_by_key(|append| append.due);
        timed
    }

    pub fn linearizable_reads(history: &History, floors: &Floors) -> Vec<Timed> {
        let reads = history.reads.iter().filter(|read| read.session.is_none());
        reads.filter_map(|read| Timed::new(&read.call, read.answer.is_some(), floors)).collect()
    }

    /// The requests due in a span, from a slice in the order of [`Timed::appends`].
    pub fn between(sorted: &[Timed], from: Micros, to: Micros) -> &[Timed] {
        let sorted = &sorted[sorted.partition_point(|timed| timed.due < from)..];
        &sorted[..sorted.partition_point(|timed| timed.due < to)]
    }
}

/// A request without a majority is counted apart, and is in no other figure.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Waits {
    pub sent: usize,
    /// Answered, be it with a failed comparison.
    pub acknowledged: usize,
    pub unanswered: usize,
    /// Those of the unanswered appends that are known not to have been written.
    #[serde(default)]
    pub refused: usize,
    pub without_majority: usize,
    /// Those of them that got no answer, even if a majority returned while they waited.
    #[serde(default)]
    pub unanswered_without_majority: usize,
    pub p50_ms: Figure,
    pub p99_ms: Figure,
    pub p999_ms: Figure,
    pub max_ms: Figure,
    pub p50_floor_ms: Figure,
    pub p99_floor_ms: Figure,
    pub p99_stretch: Figure,
    pub max_stretch: Figure,
}

impl Waits {
    pub fn of<'a>(requests: impl IntoIterator<Item = &'a Timed>) -> Waits {
        let (mut waits, mut floors, mut stretches) = (Vec::new(), Vec::new(), Vec::new());
        let (mut without_majority, mut unanswered_without_majority, mut refused) = (0, 0, 0);
        for request in requests {
            let Some(floor_ms) = request.floor_ms else {
                without_majority += 1;
                unanswered_without_majority += usize::from(request.wait_ms.is_infinite());
                continue;
            };
            refused += usize::from(request.is_refused);
            waits.push(request.wait_ms);
            floors.push(floor_ms);
            stretches.push(if floor_ms > 0.0 { request.wait_ms / floor_ms } else { f64::NAN });
        }
        let unanswered = waits.iter().filter(|ms| ms.is_infinite()).count();
        Waits {
            sent: waits.len(),
            acknowledged: waits.len() - unanswered,
            unanswered,
            refused,
            without_majority,
            unanswered_without_majority,
            p50_ms: percentile(&mut waits, 500),
            p99_ms: percentile(&mut waits, 990),
            p999_ms: percentile(&mut waits, 999),
            max_ms: percentile(&mut waits, 1000),
            p50_floor_ms: percentile(&mut floors, 500),
            p99_floor_ms: percentile(&mut floors, 990),
            p99_stretch: percentile(&mut stretches, 990),
            max_stretch: percentile(&mut stretches, 1000),
        }
    }
}
