//! The rate up to which a site may add redundant traffic to what it must send.
//!
//! Repairs, further copies of resent packets, hedges and frequent statuses all answer loss with more packets. A policer
//! drops its excess without a queue, so there they cause the loss that they answer. When even the best link loses much,
//! the budget therefore shrinks to just below what arrives. If the loss falls, the budget stays and grows slowly.
//! Otherwise the loss is random, and the budget is given back.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::rate::{Sample, Sum};

pub fn x(name: &str, default: f64) -> f64 {
    static ALL: std::sync::LazyLock<BTreeMap<String, f64>> = std::sync::LazyLock::new(|| {
        std::env::vars().filter(|it| it.0.starts_with("X_")).map(|(k, v)| (k, v.parse().unwrap())).collect()
    });
    ALL.get(name).copied().unwrap_or(default)
}

/// A link's loss is averaged over this long, and counts once half of that has been reported.
const AVERAGE_S: f64 = 0.25;
/// The loss at which an unlimited budget shrinks, and at which a limited one does.
const LOSS_UNLIMITED: f64 = 0.35;
const LOSS_LIMITED: f64 = 0.05;
/// The share of what arrived that a cut leaves.
const BACKOFF: f64 = 0.85;
/// A cut has helped if at most this share of the loss is left.
const LOSS_LEFT_MAX: f64 = 0.6;
/// The first cut may be too small, since what arrived before it includes what the policer had saved up.
const CUTS_MAX: u8 = 3;
/// Loss that a cut did not lessen counts as random for this long.
const RANDOM_LOSS_TRUSTED: Duration = Duration::from_secs(8);
/// The budget grows by a factor of e in this time, and is unlimited again at so many times what the cut left.
const GROWTH_TIME_S: f64 = 24.0;
const GROWTH_MAX: f64 = 4.0;
/// After a cut each link sends only this often, in full packets, since a policer may count packets.
const TURN_SPACING_S: f64 = 0.04;

pub struct SiteBudget<P> {
    /// What each link has reported of the packets that were sent from `since` on.
    links: BTreeMap<P, Sum>,
    since: Duration,
    /// When the last cut that still holds was made, and the rate that it left.
    cut: Option<(Duration, f64)>,
    /// Until the effect of that cut is known: the worst loss since a cut last helped, and the number of cuts since.
    trial: Option<(f64, u8)>,
    /// The loss that counts as random, and until when.
    random: (f64, Duration),
}

impl<P> Default for SiteBudget<P> {
    fn default() -> Self {
        Self { links: BTreeMap::new(), since: Duration::ZERO, cut: None, trial: None, random: Default::default() }
    }
}

impl<P: Copy + Ord> SiteBudget<P> {
    pub fn bytes_per_s(&self, now: Duration) -> f64 {
        if x("X_PIN", 0.0) > 0.0 {
            return x("X_PIN", 0.0) * 125e3;
        }
        self.cut.zip(self.growth(now)).map_or(f64::INFINITY, |((_, rate), growth)| rate * growth)
    }

    /// The least time between two turns of a link that has nothing waiting.
    pub fn turn_spacing(&self, now: Duration) -> Duration {
        Duration::from_secs_f64(self.growth(now).map_or(0.0, |growth| x("X_TURN", TURN_SPACING_S) / growth))
    }

    /// The rate to which the lane keeps too. It holds the lane back only for the first seconds after a cut.
    pub fn ceiling_bytes_per_s(&self, now: Duration) -> f64 {
        self.bytes_per_s(now) * x("X_PACE", 1.12) * self.growth(now).map_or(1.0, |it| it.powf(x("X_FASTER", 3.0)))
    }

    pub fn is_on_trial(&self) -> bool {
        self.trial.is_some()
    }

    pub fn forget(&mut self, link: P) {
        self.links.remove(&link);
    }

    /// Takes a sample from one of so many `links` that are heard.
    pub fn handle_sample(&mut self, now: Duration, link: P, sample: Sample, links: usize) {
        if sample.is_disturbed || sample.first_sent_at < self.since || links < 2 {
            return;
        }
        self.links.entry(link).or_default().fade_and_add(sample.sent_seconds() / AVERAGE_S, sample);
        let mut sums: Vec<_> = self.links.values().filter(|sum| sum.sent_seconds > AVERAGE_S / 2.0).collect();
        if sums.len() < links.div_ceil(2).max(2) {
            return;
        }
        // The farthest links report last, so the site is judged by the median link.
        sums.sort_by(|a, b| b.arrived_share().total_cmp(&a.arrived_share()));
        let loss = 1.0 - sums[(sums.len() - 1) / 2].arrived_share();
        let mean = 1.0 - sums.iter().map(|sum| sum.arrived_share()).sum::<f64>() / sums.len() as f64;
        // One lossy link among the few that have reported must not pass for the site.
        let loss = if x("X_MEAN", 1.0) > 0.0 { mean.min(2.0 * loss) } else { loss };
        let delivered = sums.iter().map(|sum| sum.sent_bytes_per_s() * sum.arrived_share()).sum::<f64>();
        let delivered = delivered / sums.len() as f64 * links as f64;
        let is_limited = self.growth(now).is_some();
        let say = |what| if x("X_LOG", 0.0) > 0.0 { eprintln!("budget {now:.2?} {what} loss {loss:.2} delivered {:.1}", delivered / 125e3) };
        let mut series = (loss, 1);
        if let Some((worst, cuts)) = self.trial.take() {
            if loss < LOSS_LEFT_MAX * worst {
                say("helped");
            } else if cuts >= x("X_CUTS", CUTS_MAX.into()) as u8 {
                say("random");
                (self.random, self.cut) = ((loss.max(worst), now + RANDOM_LOSS_TRUSTED), None);
                return;
            } else {
                series = (loss.max(worst), cuts + 1);
            }
        }
        let mut random = 0.0;
        if now < self.random.1 {
            random = self.random.0;
            if loss > random / 2.0 {
                self.random.1 = now + RANDOM_LOSS_TRUSTED;
            }
        }
        let tolerated = if is_limited { LOSS_LIMITED } else { x("X_LOSS", LOSS_UNLIMITED) };
        let tolerated = if random > 0.0 { 2.0 * tolerated } else { tolerated };
        if 1.0 - loss < (1.0 - random) * (1.0 - tolerated) {
            say("cut");
            let least = if is_limited { x("X_KEEP", 0.8) * self.bytes_per_s(now) } else { 0.0 };
            let rate = least.max(x("X_BACKOFF", BACKOFF) * delivered).min(self.bytes_per_s(now));
            (self.cut, self.trial) = (Some((now, rate)), Some(series));
            (self.links, self.since) = (BTreeMap::new(), now);
        }
    }

    fn growth(&self, now: Duration) -> Option<f64> {
        if x("X_PIN", 0.0) > 0.0 {
            return Some(1.0);
        }
        let (at, _) = self.cut?;
        Some((now.saturating_sub(at).as_secs_f64() / GROWTH_TIME_S).exp()).filter(|it| *it < GROWTH_MAX)
    }
}
