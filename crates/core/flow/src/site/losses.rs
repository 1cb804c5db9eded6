//! What the site's links lose without a queue, and whether our own sending causes it.
//!
//! Random loss takes the same share of whatever is sent. A policer lets the same *amount* through, so the share that arrives falls as
//! the site sends more. The links answer any loss with more repairs, and so make that experiment by themselves. While a link is lossy we
//! fit a line through its samples:
//!
//! ```text
//! arrived share = mean + slope × (ln of the whole site's rate − its mean)      slope = 0 under random loss, −mean behind a policer
//! ```

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use crate::rate::{Sample, Sum};

/// Each link's loss is averaged over about this many seconds.
const MEMORY_S: f64 = 0.1;
/// The average also covers at least these bytes. Among fewer, random loss would seem to end and to return all the time.
const MEMORY_BYTES: f64 = 16e3;
/// A link that loses more than this share is lossy.
pub const LOSSY: f64 = 0.08;
/// The line is fitted over about this many seconds.
const FIT_MEMORY_S: f64 = 1.0;
/// A slope counts once it is so many standard errors from 0, if packets of this size are lost independently.
const STANDARD_ERRORS_MIN: f64 = 4.5;
const PACKET_BYTES: f64 = 1200.0;
/// The variance of a share is at least this, since reports do not end exactly between two packets.
const VARIANCE_MIN: f64 = 0.01;
/// A link that has not reported on what was sent in this time has no say.
const SILENCE: Duration = Duration::from_secs(3);
const TRANSMITS_MAX: usize = 4096;

pub struct Losses<P> {
    links: BTreeMap<P, Link>,
    /// The times of our latest transmits, each with the bytes that the site had then sent in all.
    transmits: VecDeque<(Duration, u64)>,
    began_at: Duration,
    /// Most links have cut their own rates, which makes the experiment the other way round.
    pub have_links_cut: bool,
}

#[derive(Default)]
struct Link {
    recent: Sum,
    /// When the newest of that was sent.
    sent_at: Duration,
    /// Its samples since the first that made it lossy, which may be partly from before the loss.
    fit: Option<Fit>,
}

/// Sums over the packets, where `x` is the logarithm of the site's rate and `y` the share that arrived.
#[derive(Clone, Copy, Default)]
struct Fit {
    packets: f64,
    x: f64,
    y: f64,
    xx: f64,
    xy: f64,
}

impl Fit {
    fn fade_and_add(&mut self, age: f64, packets: f64, x: f64, y: f64) {
        let add = |sum: f64, term: f64| sum * (-age).exp() + packets * term;
        *self = Self {
            packets: add(self.packets, 1.0),
            x: add(self.x, x),
            y: add(self.y, y),
            xx: add(self.xx, x * x),
            xy: add(self.xy, x * y),
        };
    }
}

impl<P> Default for Losses<P> {
    fn default() -> Self {
        Self {
            links: BTreeMap::new(),
            transmits: VecDeque::new(),
            began_at: Duration::ZERO,
            have_links_cut: false,
        }
    }
}

impl<P: Copy + Ord> Losses<P> {
    pub fn handle_sent(&mut self, now: Duration, bytes: usize) {
        let total = self.transmits.back().map_or(0, |(_, total)| *total) + bytes as u64;
        self.transmits.pop_back_if(|(at, _)| *at == now);
        if self.transmits.len() == TRANSMITS_MAX {
            self.transmits.pop_front();
        }
        self.transmits.push_back((now, total));
    }

    pub fn forget(&mut self, link: P) {
        self.links.remove(&link);
    }

    /// Takes a sample from one of so many `links` that are heard. If it shows that sending more delivers no more, returns the rate that
    /// gets through. What a queue drops is left to the estimates.
    pub fn handle_sample(&mut self, link: P, sample: Sample, links: usize) -> Option<f64> {
        if sample.first_sent_at < self.began_at {
            return None;
        }
        let has_queue = Sample { queue_s: sample.queue_s + sample.hidden_s, ..sample }.shows_queue();
        let sample = if has_queue { sample.unhindered() } else { sample };
        let own = self.links.entry(link).or_default();
        let age = (sample.sent_seconds() / MEMORY_S).min(sample.sent_bytes / MEMORY_BYTES);
        own.recent.fade_and_add(age, sample);
        own.sent_at = sample.last_sent_at;
        let was_lossy = own.fit.is_some();
        own.fit = (own.recent.arrived_share() < 1.0 - LOSSY).then(|| own.fit.unwrap_or_default());
        let fit = own.fit.as_mut().filter(|_| was_lossy && sample.sent_bytes > 0.0)?;
        let (x, y) = (
            site_rate(&self.transmits, sample.first_sent_at..sample.last_sent_at)?.ln(),
            (sample.bytes / sample.sent_bytes).min(1.0),
        );
        fit.fade_and_add(sample.sent_seconds() / FIT_MEMORY_S, sample.sent_bytes / PACKET_BYTES, x, y);

        self.links.retain(|_, link| link.sent_at + SILENCE > sample.last_sent_at);
        let fits = self.links.values().filter_map(|link| link.fit).filter(|fit| fit.packets > 0.0);
        let sum = |term: fn(Fit) -> f64| fits.clone().map(term).sum::<f64>();
        let [mean_x, mean_y] = [sum(|it| it.x), sum(|it| it.y)].map(|total| total / sum(|it| it.packets));
        // Each link is compared with itself, since their random losses may differ.
        let spread = sum(|it| it.xx - it.x * it.x / it.packets);
        let fall = sum(|it| it.x * it.y / it.packets - it.xy);
        let error = (spread * (mean_y * (1.0 - mean_y) + VARIANCE_MIN)).sqrt();
        let is_steep = spread > 0.0 && fall > (spread * mean_y / 2.0).max(STANDARD_ERRORS_MIN * error);
        // When random loss ends, the share rises and then the rate falls. That gives the same slope, but not such a sample.
        // If the links have cut, the rate fell first. No worse sample will come then, however few reports we had before.
        let is_worse = x > mean_x && y < mean_y;
        // A policer on the uplink spares no link. Links that crawl give the same slope, and must not slow one that is sound.
        let is_spared = |link: &Link| {
            link.sent_at >= sample.last_sent_at && link.recent.arrived_share() > 1.0 - LOSSY / 4.0
        };
        let is_common = 2 * fits.count() > links && !self.links.values().any(is_spared);
        (is_common && is_steep && (is_worse || self.have_links_cut)).then(|| mean_x.exp() * mean_y)
    }

    /// Leaves out all that was sent before now.
    pub fn begin_afresh(&mut self, now: Duration) {
        self.links.clear();
        self.began_at = now;
    }

    /// Once more than half of so many `links` have reported on this much time: the share that most of them lose, and the rate that the site
    /// has delivered in the latest such time.
    pub fn lately(&self, time: Duration, links: usize) -> Option<(f64, f64)> {
        let until = of_most(self.links.values().map(|link| link.sent_at.as_secs_f64()), links);
        let until = Some(Duration::from_secs_f64(until)).filter(|until| *until >= self.began_at + time)?;
        let loss = of_most(self.links.values().map(|link| 1.0 - link.recent.arrived_share()), links);
        Some((loss, (1.0 - loss) * site_rate(&self.transmits, until - time..until)?))
    }
}

/// The rate at which the whole site sent in this time.
fn site_rate(transmits: &VecDeque<(Duration, u64)>, time: Range<Duration>) -> Option<f64> {
    // Reports give times in whole microseconds.
    let total_at = |time| {
        let after = transmits.partition_point(|(at, _)| *at <= time + Duration::from_micros(1));
        Some(transmits[after.checked_sub(1)?].1)
    };
    let bytes = total_at(time.end)?.saturating_sub(total_at(time.start)?);
    (bytes > 0).then(|| bytes as f64 / (time.end - time.start).as_secs_f64())
}

/// The highest figure that more than half of so many `links` reach.
fn of_most(figures: impl Iterator<Item = f64>, links: usize) -> f64 {
    let mut figures = Vec::from_iter(figures);
    figures.sort_by(|a, b| b.total_cmp(a));
    figures.get(links / 2).copied().unwrap_or(0.0)
}
