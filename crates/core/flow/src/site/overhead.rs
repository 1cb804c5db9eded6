//! The site's one budget for overhead: statuses, packets that are not full, repairs, resends and hedges.
//!
//! At a light load that overhead is larger than the values, and buys a few milliseconds on a roomy network. Behind a policer,
//! which drops without a queue, it is what overloads the site, and the links would answer the loss with still more of it.
//! So when most links lose much, the site *saves*. It sends no more than has just arrived, in turns and in full packets. Resends
//! and the lane use that budget first, and peers are told not to hedge. The loss that follows tells what the cause was:
//!
//! | the loss | so | and the budget |
//! |---|---|---|
//! | stays | it is random, and sending more does deliver more | is lifted at once, until the loss grows further |
//! | ends | sending more delivered no more | grows back gradually, and more slowly after a relapse |
//!
//! A process that is short of processor time does without hedges and needless repairs too.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::link::Economy;
use crate::rate::{IDLE_BYTES_PER_S, Sample, Sum};

/// Each link's loss is averaged over about this many seconds. Twice as long after the site began to save, it shows the effect.
const LOSS_MEMORY_S: f64 = 0.1;
/// The average also covers at least these bytes. Among fewer, random loss would seem to end and to return all the time.
const LOSS_MEMORY_BYTES: f64 = 16e3;
/// Saving begins when most links lose this share of what would otherwise arrive, or the second share soon after it has helped.
const LOSS_AT_FIRST: f64 = 0.26;
const LOSS_OF_RELAPSE: f64 = 0.08;
/// Saving has not helped if this share of the loss stays, or if any stays for the time below. After a relapse only that counts.
const LOSS_STAYING: f64 = 0.75;
const TRIAL_TIME: Duration = Duration::from_secs(3);
/// The time in which the budget grows back, at first and after a relapse. Loss is a relapse for the longer time after that too.
const RETURN_TIME: Duration = Duration::from_secs(8);
const RETURN_TIME_OF_RELAPSE: Duration = Duration::from_secs(32);
/// The budget is this share of what arrived, but at least so many times the batches that the links pull. A policer of packets
/// lets few bytes through while they are small.
const DELIVERED_SHARE: f64 = 0.9;
const PULLED_GAIN: f64 = 1.6;
/// A link's turns are at most this far apart, and no further than it takes to pull these bytes.
const TURN_S_MAX: f64 = 0.025;
const TURN_FILL_BYTES: f64 = 8e3;

pub struct Overhead<P> {
    /// What each link has lately lost, and when the newest of that was sent.
    losses: BTreeMap<P, (Sum, Duration)>,
    /// The loss that saving did not end.
    random_loss: f64,
    saving: Option<Saving>,
    pub is_starved: bool,
    /// The rate at which the mean link has pulled messages, over about a second.
    pulled_bytes_per_s: f64,
    updated_at: Duration,
}

struct Saving {
    began_at: Duration,
    /// The most that was lost before it took effect.
    loss_before: f64,
    bytes_per_s: f64,
    is_relapse: bool,
    helped_at: Option<Duration>,
}

impl Saving {
    /// 1 while the site saves all that it can, and 0 once the budget has grown back.
    fn level(&self, now: Duration) -> f64 {
        let return_time = if self.is_relapse { RETURN_TIME_OF_RELAPSE } else { RETURN_TIME };
        self.helped_at.map_or(1.0, |at| (1.0 - (now - at).div_duration_f64(return_time)).max(0.0))
    }
}

impl<P> Default for Overhead<P> {
    fn default() -> Self {
        Self {
            losses: BTreeMap::new(),
            random_loss: 0.0,
            saving: None,
            is_starved: false,
            pulled_bytes_per_s: 0.0,
            updated_at: Duration::ZERO,
        }
    }
}

impl<P: Copy + Ord> Overhead<P> {
    /// Takes a sample from one of so many `links` that are heard, and returns whether saving begins with it.
    /// What a queue drops is left to the estimates, and so is the loss of a lone link.
    pub fn handle_sample(&mut self, now: Duration, link: P, sample: Sample, links: usize) -> bool {
        if sample.is_disturbed || links < 2 {
            return false;
        }
        let has_queue = Sample { queue_s: sample.queue_s + sample.hidden_s, ..sample }.shows_queue();
        let (sum, sent_at) = self.losses.entry(link).or_default();
        let age = (sample.sent_seconds() / LOSS_MEMORY_S).min(sample.sent_bytes / LOSS_MEMORY_BYTES);
        sum.fade_and_add(age, if has_queue { sample.unhindered() } else { sample });
        *sent_at = sample.last_sent_at;
        if sum.arrived_share() > 1.0 - LOSS_AT_FIRST && self.saving.is_none() && self.random_loss == 0.0 {
            return false;
        }
        // A link that has fallen silent has no say.
        self.losses.retain(|_, (_, sent_at)| *sent_at + TRIAL_TIME > sample.last_sent_at);
        let loss = of_most(self.losses.values().map(|(sum, _)| 1.0 - sum.arrived_share()), links);
        if self.random_loss > 0.0 {
            // It follows the mean over a second or more, which a policer's onset outruns.
            let mean =
                self.random_loss + (loss - self.random_loss) * (age * LOSS_MEMORY_S / links as f64).min(1.0);
            self.random_loss = if mean > LOSS_OF_RELAPSE { mean } else { 0.0 };
        }
        self.saving.take_if(|it| it.helped_at.is_some_and(|at| now > at + 2 * RETURN_TIME_OF_RELAPSE));

        let delivered: f64 = self.losses.values().map(|(sum, _)| sum.delivered_bytes_per_s()).sum();
        let least = IDLE_BYTES_PER_S.max(PULLED_GAIN * self.pulled_bytes_per_s * links as f64);
        let bytes_per_s = least.max(DELIVERED_SHARE * delivered);
        let Some(trial) = self.saving.as_mut().filter(|saving| saving.helped_at.is_none()) else {
            let is_relapse = self.saving.is_some();
            let excess = 1.0 - (1.0 - loss) / (1.0 - self.random_loss);
            // A site that sends less than the least budget has nothing to save, and needs its repairs.
            let sent: f64 = self.losses.values().map(|(sum, _)| sum.sent_bytes_per_s()).sum();
            let is_due = excess > if is_relapse { LOSS_OF_RELAPSE } else { LOSS_AT_FIRST } && sent > least;
            if is_due {
                self.saving = Some(Saving {
                    began_at: now,
                    loss_before: loss,
                    bytes_per_s,
                    is_relapse,
                    helped_at: None,
                });
            }
            return is_due;
        };
        let reported_s = of_most(self.losses.values().map(|(_, sent_at)| sent_at.as_secs_f64()), links);
        let tried_s = reported_s - trial.began_at.as_secs_f64();
        if tried_s < 0.0 {
            // The first samples include the burst that the policer had saved up.
            trial.bytes_per_s = trial.bytes_per_s.min(bytes_per_s);
        }
        if tried_s < 2.0 * LOSS_MEMORY_S {
            trial.loss_before = trial.loss_before.max(loss);
        } else if loss < LOSS_OF_RELAPSE / 2.0 {
            trial.helped_at = Some(now);
        } else if tried_s > TRIAL_TIME.as_secs_f64()
            || (!trial.is_relapse && loss > LOSS_STAYING * trial.loss_before)
        {
            (self.random_loss, self.saving) = (loss, None);
        }
        false
    }

    pub fn handle_pulled(&mut self, bytes_for_each_link: f64) {
        self.pulled_bytes_per_s += bytes_for_each_link;
    }

    pub fn forget(&mut self, link: P) {
        self.losses.remove(&link);
    }

    pub fn economy(&mut self, now: Duration) -> Economy {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.updated_at, now));
        self.pulled_bytes_per_s /= 1.0 + elapsed.as_secs_f64();
        // Where reports take seconds, a trial costs too much to wait for, or to repeat.
        let is_undecided = |it: &mut Saving| it.helped_at.is_none() && now > it.began_at + 2 * TRIAL_TIME;
        if let Some(trial) = self.saving.take_if(is_undecided) {
            self.random_loss = trial.loss_before;
        }
        let usual = Economy { is_starved: self.is_starved, ..Economy::default() };
        let Some(saving) = self.saving.as_ref().filter(|saving| saving.level(now) > 0.0) else {
            return usual;
        };
        let (level, turn_s) = (saving.level(now), TURN_S_MAX.min(TURN_FILL_BYTES / self.pulled_bytes_per_s));
        Economy {
            turn: Duration::from_secs_f64(level * turn_s),
            bytes_per_s: Some(saving.bytes_per_s / level),
            ..usual
        }
    }
}

/// The highest figure that more than half of so many `links` reach.
fn of_most(figures: impl Iterator<Item = f64>, links: usize) -> f64 {
    let mut figures = Vec::from_iter(figures);
    figures.sort_by(|a, b| b.total_cmp(a));
    figures.get(links / 2).copied().unwrap_or(0.0)
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::rate::REPORT_SPACING;

    const WANTED_BYTES_PER_S: f64 = 3e6;

    /// Six links send all that the budget allows for 4 s. `loss` is given the link and their total rate. Returns the
    /// seconds for which the site saved, and its last rate.
    fn play(queue_s: f64, loss: impl Fn(usize, f64) -> f64) -> (f64, f64) {
        let (mut overhead, mut saved_s, mut rate) = (Overhead::default(), 0.0, 0.0);
        let seconds = REPORT_SPACING.as_secs_f64();
        for step in 0..133 {
            let (first_sent_at, now) = (step * REPORT_SPACING, (step + 1) * REPORT_SPACING);
            let budget = overhead.economy(first_sent_at).bytes_per_s;
            saved_s += budget.map_or(0.0, |_| seconds);
            rate = WANTED_BYTES_PER_S.min(budget.unwrap_or(f64::INFINITY));
            for link in 0..6 {
                let sent_bytes = rate * seconds / 6.0;
                let sample = Sample {
                    first_sent_at,
                    last_sent_at: now,
                    sent_bytes,
                    bytes: sent_bytes * (1.0 - loss(link, rate)),
                    seconds,
                    queue_s,
                    hidden_s: 0.0,
                    span_s: 0.0,
                    is_disturbed: false,
                };
                overhead.handle_sample(now, link, sample, 6);
            }
        }
        (saved_s, rate)
    }

    #[test]
    fn the_site_keeps_to_what_a_policer_lets_through() {
        let (saved_s, rate) = play(0.0, |_, rate| (1.0 - 1e6 / rate).max(0.0));
        assert!(saved_s > 3.9 && (0.8e6..1.1e6).contains(&rate), "{saved_s} s, {rate}");
    }

    #[test]
    fn heavy_random_loss_costs_one_short_trial() {
        let (saved_s, rate) = play(0.0, |_, _| 0.4);
        assert!(saved_s > 0.0 && saved_s < 0.3 && rate == WANTED_BYTES_PER_S, "{saved_s} s, {rate}");
    }

    /// Bug 532. Each link sends one packet in each report's time, and its reports come this much later.
    fn seconds_saved_under_random_loss(packet_bytes: f64, delay: Duration) -> f64 {
        let (mut overhead, mut random) = (Overhead::default(), ChaCha8Rng::seed_from_u64(1));
        let (seconds, mut saved_s) = (REPORT_SPACING.as_secs_f64(), 0.0);
        for step in 0..4000 {
            let (first_sent_at, last_sent_at) = (step * REPORT_SPACING, (step + 1) * REPORT_SPACING);
            saved_s += overhead.economy(last_sent_at + delay).bytes_per_s.map_or(0.0, |_| seconds);
            for link in 0..6 {
                let sample = Sample {
                    first_sent_at,
                    last_sent_at,
                    sent_bytes: packet_bytes,
                    bytes: if random.random_bool(0.3) { 0.0 } else { packet_bytes },
                    seconds,
                    queue_s: 0.0,
                    hidden_s: 0.0,
                    span_s: 0.0,
                    is_disturbed: false,
                };
                overhead.handle_sample(last_sent_at + delay, link, sample, 6);
            }
        }
        saved_s
    }

    #[test]
    fn random_loss_on_quiet_or_slow_links_does_not_keep_the_site_saving() {
        assert_eq!(seconds_saved_under_random_loss(300.0, Duration::ZERO), 0.0);
        for delay_s in [0, 10] {
            let saved_s = seconds_saved_under_random_loss(1400.0, Duration::from_secs(delay_s));
            assert!(saved_s < 13.0, "{saved_s} of 120 s, with reports {delay_s} s late");
        }
    }

    #[test]
    fn neither_a_lossy_minority_nor_a_full_queue_makes_the_site_save() {
        assert_eq!(play(0.0, |link, _| if link < 3 { 0.9 } else { 0.0 }).0, 0.0);
        assert_eq!(play(0.1, |_, _| 0.5).0, 0.0);
    }
}
