//! The busiest services and keys of the last few seconds.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use quorumline_api::{KeyLoad, ServiceLoad, TopResponse};
use quorumline_port::traffic::{Counts, Kind, Sample, Traffic};

use crate::limits::TOP_PERIOD;

const SHARE_MIN: f64 = 0.01;
/// So a sample has at most this many prefixes, whatever its key.
const DEPTH_MAX: usize = 8;

/// The period before the present one.
#[derive(Default)]
pub struct Top(Mutex<Option<Arc<Period>>>);

struct Period {
    began: Instant,
    counts_before: BTreeMap<Arc<str>, Counts>,
    samples: (Vec<Sample>, f64),
}

impl Top {
    /// Never returns.
    pub async fn run(&self, traffic: &Traffic) {
        let period = |began, counts_before, samples| Some(Arc::new(Period { began, counts_before, samples }));
        *self.0.lock() = period(Instant::now(), BTreeMap::new(), Default::default());
        loop {
            let (began, counts) = (Instant::now(), traffic.counts().0.into_iter().collect());
            tokio::time::sleep(TOP_PERIOD).await;
            let mut last = self.0.lock();
            *last = period(began, counts, traffic.samples().take());
        }
    }

    pub fn report(&self, traffic: &Traffic) -> TopResponse {
        let (Some(last), present) = ({
            let last = self.0.lock();
            (last.clone(), traffic.samples().peek())
        }) else {
            return TopResponse::default();
        };
        let (seconds, none) = (last.began.elapsed().as_secs_f64().max(1.0), Counts::default());
        let services =
            traffic.counts().0.into_iter().map(|(name, now)| {
                load_of(&name, last.counts_before.get(&name).unwrap_or(&none), &now, seconds)
            });
        let services = services.filter(|it| it.writes + it.reads > 0.0 || it.subscriptions > 0).collect();
        TopResponse { services, keys: busy_keys([&last.samples, &present], seconds) }
    }
}

fn load_of(name: &str, before: &Counts, now: &Counts, seconds: f64) -> ServiceLoad {
    // A service's counts begin again if it has been evicted from the table.
    let rate = |count: fn(&Counts) -> u64| count(now).saturating_sub(count(before)) as f64 / seconds;
    fn writes(counts: &Counts) -> u64 {
        Kind::WRITING.iter().map(|kind| counts.requests[*kind as usize]).sum()
    }
    ServiceLoad {
        name: name.into(),
        writes: rate(writes),
        written_bytes: rate(|it| it.append_bytes),
        reads: rate(|it| it.requests.iter().sum::<u64>() - writes(it) - it.requests[Kind::Follower as usize]),
        errors: rate(|it| it.errors.iter().sum()),
        slow: rate(|it| it.slow),
        subscriptions: now.subscriptions,
    }
}

fn busy_keys(periods: [&(Vec<Sample>, f64); 2], seconds: f64) -> Vec<KeyLoad> {
    let (mut loads, mut all) = (HashMap::<String, KeyLoad>::new(), KeyLoad::default());
    for (samples, weight) in periods {
        for sample in samples {
            let add = |load: &mut KeyLoad| {
                *(if sample.written_bytes > 0 { &mut load.writes } else { &mut load.reads }) +=
                    weight / seconds;
                load.written_bytes += f64::from(sample.written_bytes) * weight / seconds;
            };
            let key = sample.key.text();
            let folders = key.match_indices('/').map(|(at, _)| at + 1).filter(|end| *end < key.len());
            for end in folders.take(DEPTH_MAX).chain([key.len()]).filter(|end| *end > 0) {
                add(loads.entry(key[..end].into()).or_default());
            }
            add(&mut all);
        }
    }
    let is_busy = |it: &KeyLoad| {
        it.writes + it.reads > SHARE_MIN * (all.writes + all.reads)
            || it.written_bytes > SHARE_MIN * all.written_bytes
    };
    loads
        .into_iter()
        .filter(|(_, load)| is_busy(load))
        .map(|(prefix, load)| KeyLoad { prefix, ..load })
        .collect()
}
