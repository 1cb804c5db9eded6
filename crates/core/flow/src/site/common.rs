//! Splits what the links report into the part that their uplink has caused, and the part that is each link's own.
//!
//! A packet waits in the uplink's queue whichever link it is for. So that queue is at most the *least* of the links'
//! queues at one time of sending, and the uplink has lost at most what the best link has. A time is judged once more
//! than half of the links have reported on it, so a minority of thin or lossy links cannot slow the others.
//!
//! The part of a queue that a receiver takes for its downlink's counts here too. When all uplinks are full, each receiver
//! sees a queue on every link, and would otherwise hide the uplinks' own queues from them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::rate::{REPORT_SPACING, Sample, Sum};

/// How many samples of each link we keep, which at one in 30 ms is about four seconds.
const SAMPLES_MAX: usize = 128;

pub struct Common<P> {
    links: BTreeMap<P, Reported>,
    /// The bytes that we sent at each time since the last that was judged.
    sent: VecDeque<(Duration, usize)>,
    /// The uplink's latest samples.
    judged: VecDeque<Sample>,
}

#[derive(Default)]
struct Reported {
    samples: VecDeque<Sample>,
    /// How many of the latest samples have not yet been passed to the link's own estimate.
    pending: usize,
}

impl<P> Default for Common<P> {
    fn default() -> Self {
        Self { links: BTreeMap::new(), sent: VecDeque::new(), judged: VecDeque::new() }
    }
}

impl<P: Copy + Ord> Common<P> {
    pub fn handle_sent(&mut self, now: Duration, bytes: usize) {
        if self.sent.len() == SAMPLES_MAX * SAMPLES_MAX {
            self.sent.pop_front();
        }
        self.sent.push_back((now, bytes));
    }

    pub fn forget(&mut self, link: P) {
        self.links.remove(&link);
    }

    /// Takes a sample of one of so many `links` that are heard. Returns the uplink's, if a new time can be judged.
    pub fn handle_sample(&mut self, link: P, sample: Sample, links: usize) -> Option<Sample> {
        let reported = self.links.entry(link).or_default();
        push(&mut reported.samples, sample);
        reported.pending = reported.samples.len().min(reported.pending + 1);

        // New links are ignored, because a new link treats whatever queue it started in as its base delay.
        let witnesses = self.links.values().filter(|link| link.samples.len() > SAMPLES_MAX / 4);
        let links = links.min(witnesses.clone().count());
        let mut ends: Vec<_> =
            witnesses.clone().filter_map(|link| Some(link.samples.back()?.last_sent_at)).collect();
        ends.sort_by(|a, b| b.cmp(a));
        let (first_sent_at, earlier_queue_s) =
            self.judged.back().map_or_else(Default::default, |last| (last.last_sent_at, last.queue_s));
        let last_sent_at = *ends.get(links / 2).filter(|end| **end > first_sent_at)?;
        // If this host is waiting for a core, most of its links are noisy.
        let mut spans_s: Vec<_> =
            witnesses.clone().filter_map(|link| Some(link.samples.back()?.span_s)).collect();
        spans_s.sort_by(|a, b| b.total_cmp(a));
        let figures: Vec<_> = witnesses.filter_map(|link| around(&link.samples, last_sent_at)).collect();
        let sound = figures.iter().flatten();
        let is_disturbed = 2 * sound.clone().count() <= figures.len();
        let queue_s = sound.clone().map(|(queue_s, _)| *queue_s).reduce(f64::min).unwrap_or(earlier_queue_s);
        let arrived_share = sound.map(|(_, share)| *share).reduce(f64::max).unwrap_or(1.0);

        let sent = std::iter::from_fn(|| self.sent.pop_front_if(|(at, _)| *at <= last_sent_at));
        let sent_bytes = sent.map(|(_, bytes)| bytes as f64).sum::<f64>();
        // The bytes took as much longer to leave the queue than to enter it as the queue has grown.
        let sent_seconds = (last_sent_at - first_sent_at).as_secs_f64();
        let seconds = (sent_seconds + queue_s - earlier_queue_s).max(sent_seconds / 2.0);
        let bytes = sent_bytes * arrived_share;
        let judged = Sample {
            first_sent_at,
            last_sent_at,
            sent_bytes,
            bytes,
            seconds,
            queue_s,
            hidden_s: 0.0,
            span_s: spans_s[links / 2],
            is_disturbed,
        };
        push(&mut self.judged, judged);
        // Skip the first sample: it covers all the time since our start, and would outweigh those that follow.
        (self.judged.len() > 1).then_some(judged)
    }

    /// The link's next sample as it was reported.
    pub fn poll_whole(&mut self, link: P) -> Option<Sample> {
        let Reported { samples, pending } = self.links.get_mut(&link)?;
        let sample = *samples.get(samples.len() - *pending)?;
        *pending -= 1;
        Some(sample)
    }

    /// The link's next sample without the uplink's part, once its time has been judged.
    pub fn poll_own(&mut self, link: P) -> Option<Sample> {
        let Reported { samples, pending } = self.links.get(&link)?;
        let next = samples.get(samples.len() - *pending)?;
        self.judged.back().filter(|last| last.last_sent_at >= next.last_sent_at)?;
        let overlapping = self.judged.iter().rev().filter(|common| common.first_sent_at <= next.last_sent_at);
        let overlapping = overlapping.take_while(|common| common.last_sent_at >= next.first_sent_at);
        let (mut common, mut queue_s) = (Sum::default(), 0.0_f64);
        for sample in overlapping {
            common.add(*sample);
            queue_s = queue_s.max(sample.queue_s);
        }
        let sample = self.poll_whole(link)?;
        let sent_bytes = sample.sent_bytes * common.arrived_share();
        Some(Sample {
            sent_bytes: sent_bytes.max(sample.bytes.min(sample.sent_bytes)),
            queue_s: (sample.queue_s - queue_s).max(0.0),
            ..sample
        })
    }
}

fn push(samples: &mut VecDeque<Sample>, sample: Sample) {
    samples.drain(..(samples.len() + 1).saturating_sub(SAMPLES_MAX));
    samples.push_back(sample);
}

/// The whole queue that the link met at this time of sending, and the share that arrived of what it had sent just before.
/// That covers two reports, since in one, some link loses nothing by chance. The inner `None` is a spike or an outage.
fn around(samples: &VecDeque<Sample>, sent_at: Duration) -> Option<Option<(f64, f64)>> {
    let index = samples.partition_point(|sample| sample.last_sent_at < sent_at);
    let (at, mut sum) = (samples.get(index)?, Sum::default());
    samples
        .range(..=index)
        .rev()
        .take_while(|it| it.last_sent_at + 2 * REPORT_SPACING > sent_at)
        .for_each(|it| sum.add(*it));
    let is_sound = !at.is_disturbed && at.first_sent_at <= sent_at;
    Some(is_sound.then(|| (at.queue_s + at.hidden_s, sum.arrived_share())))
}
