//! The site's one budget for overhead: statuses, packets that are not full, repairs, resends and hedges.
//!
//! At a light load that overhead is larger than the values, and buys a few milliseconds on a roomy network. Behind a policer,
//! which drops without a queue, it is what overloads the site, and the links would answer the loss with still more of it.
//! So once [`Losses`] shows that sending more delivers no more, the uplink's estimate is told what gets through, and the site
//! *saves*. Its links send in turns and in full packets. Resends and the lane go first, and peers are told not to hedge.
//!
//! When the loss has ended, the overhead returns gradually, in case the policer has gone. New loss starts the saving afresh.
//!
//! A process that is short of processor time does without hedges and needless repairs too.

use std::ops::Range;
use std::time::Duration;

use super::losses::{LOSSY, Losses};
use crate::link::Economy;
use crate::rate::{IDLE_BYTES_PER_S, Sample};

/// A cut is judged once most links have reported on this much sending since.
const EFFECT_TIME: Duration = Duration::from_millis(150);
/// Loss that outlasts this much saving is not our doing, and needs its repairs.
const TRIAL_TIME: Duration = Duration::from_secs(3);
/// The time in which the overhead returns. It grows so many times whenever that meets the policer again.
const RETURN_TIME: Range<Duration> = Duration::from_secs(32)..Duration::from_secs(512);
const RETURN_TIME_GAIN: u32 = 4;
/// For this long after its return, any loss on most links is taken for the policer's.
const WATCH_TIME: Duration = Duration::from_secs(16);
/// A cut from figures with the overhead leaves at least so many times the lane. A policer of packets lets few bytes through while they are small.
const LANE_GAIN: f64 = 1.7;
/// The lane's rate from before a loss is remembered for much longer than it takes to find a policer.
const LANE_PEAK_MEMORY_S: f64 = 16.0;
/// A link's turns are at most this far apart, and no further than it takes to pull these bytes.
const TURN_S_MAX: f64 = 0.025;
const TURN_FILL_BYTES: f64 = 8e3;

pub struct Overhead<P> {
    pub losses: Losses<P>,
    saving: Option<Saving>,
    return_time: Duration,
    pub is_starved: bool,
    /// The rate at which the mean link has pulled the lane, over about a second.
    lane_bytes_per_s: f64,
    /// The most that this has lately been. It falls as soon as loss holds the lane back, though the appends keep coming.
    lane_peak_bytes_per_s: f64,
    updated_at: Duration,
}

#[derive(Clone, Copy)]
enum Saving {
    /// The rate was cut at this time, from figures that were measured with or without the overhead.
    Cut { at: Duration, had_overhead: bool },
    /// The loss ended at this time.
    Helped(Duration),
}

impl<P> Default for Overhead<P> {
    fn default() -> Self {
        Self {
            losses: Losses::default(),
            saving: None,
            return_time: RETURN_TIME.start,
            is_starved: false,
            lane_bytes_per_s: 0.0,
            lane_peak_bytes_per_s: 0.0,
            updated_at: Duration::ZERO,
        }
    }
}

impl<P: Copy + Ord> Overhead<P> {
    /// Takes a sample from one of so many `links` that are heard. Returns the rate that the uplink is to be cut to, if any.
    /// The loss of a lone link is left to its own estimate.
    pub fn handle_sample(&mut self, now: Duration, link: P, sample: Sample, links: usize) -> Option<f64> {
        if sample.is_disturbed || links < 2 {
            return None;
        }
        let policed = self.losses.handle_sample(link, sample, links);
        let delivered = match self.saving {
            None => policed?,
            Some(saving) => {
                let (loss, delivered) = self.losses.lately(EFFECT_TIME, links)?;
                match saving {
                    Saving::Cut { .. } if loss < LOSSY / 2.0 => {
                        self.saving = Some(Saving::Helped(now));
                        return None;
                    }
                    Saving::Cut { had_overhead: true, .. } | Saving::Helped(_) if loss > LOSSY => delivered,
                    _ => return None,
                }
            }
        };
        let had_overhead = self.level(now) < 0.5;
        self.return_time = match self.saving {
            None => RETURN_TIME.start,
            Some(_) if had_overhead => RETURN_TIME.end.min(RETURN_TIME_GAIN * self.return_time),
            Some(_) => self.return_time,
        };
        self.saving = Some(Saving::Cut { at: now, had_overhead });
        self.losses.begin_afresh(now);
        let least = if had_overhead { LANE_GAIN * self.lane_peak_bytes_per_s * links as f64 } else { 0.0 };
        Some(delivered.max(least).max(IDLE_BYTES_PER_S))
    }

    pub fn is_saving(&self) -> bool {
        self.level(self.updated_at) > 0.0
    }

    pub fn handle_lane(&mut self, bytes_for_each_link: f64) {
        self.lane_bytes_per_s += bytes_for_each_link;
    }

    pub fn economy(&mut self, now: Duration) -> Economy {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.updated_at, now));
        self.lane_bytes_per_s /= 1.0 + elapsed.as_secs_f64();
        self.lane_peak_bytes_per_s /= 1.0 + elapsed.as_secs_f64() / LANE_PEAK_MEMORY_S;
        self.lane_peak_bytes_per_s = self.lane_peak_bytes_per_s.max(self.lane_bytes_per_s);
        self.saving.take_if(|saving| match *saving {
            Saving::Cut { at, .. } => now >= at + TRIAL_TIME,
            Saving::Helped(at) => now >= at + self.return_time + WATCH_TIME,
        });
        let turn_s = self.level(now) * TURN_S_MAX.min(TURN_FILL_BYTES / self.lane_bytes_per_s);
        Economy { turn: Duration::from_secs_f64(turn_s), is_starved: self.is_starved }
    }

    /// 1 while the site saves all that it can, and 0 once the overhead is back.
    fn level(&self, now: Duration) -> f64 {
        match self.saving {
            None => 0.0,
            Some(Saving::Cut { .. }) => 1.0,
            Some(Saving::Helped(at)) => {
                (1.0 - now.saturating_sub(at).div_duration_f64(self.return_time)).max(0.0)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::rate::REPORT_SPACING;

    const PACKET_BYTES: f64 = 1200.0;

    /// Six links together send so many bytes a second, and three times as many from 200 ms after a loss has begun until 200 ms after it
    /// has ended. They keep to each cut, and their reports come 90 ms later. `loss` is given the second, the link and the site's rate.
    /// Returns the cuts, each with its second, and for how many of the 60 s the site saved.
    fn play(bytes_per_s: f64, queue_s: f64, loss: impl Fn(f64, usize, f64) -> f64) -> (Vec<(f64, f64)>, f64) {
        let (mut overhead, mut random) = (Overhead::default(), ChaCha8Rng::seed_from_u64(1));
        let (seconds, mut cuts, mut saved_s) = (REPORT_SPACING.as_secs_f64(), Vec::<(f64, f64)>::new(), 0.0);
        let mut reports = std::collections::VecDeque::new();
        for step in 1..2000 {
            let (first_sent_at, now) = ((step - 1) * REPORT_SPACING, step * REPORT_SPACING);
            let (second, is_saving) = (now.as_secs_f64(), overhead.economy(now).is_saving());
            let repairs = if loss(second - 0.2, 0, bytes_per_s) > 0.0 { 3.0 } else { 1.0 };
            let most = cuts.last().filter(|_| is_saving).map_or(f64::INFINITY, |(_, rate)| 0.95 * rate);
            let rate = most.min(bytes_per_s * repairs * random.random_range(0.7..1.3));
            saved_s += f64::from(is_saving) * seconds;
            let packets = (rate * seconds / 6.0 / PACKET_BYTES).ceil() as usize;
            overhead.losses.handle_sent(now, 6 * packets * PACKET_BYTES as usize);
            for link in 0..6 {
                let arrived = (0..packets).filter(|_| !random.random_bool(loss(second, link, rate))).count();
                let [sent_bytes, bytes] = [packets, arrived].map(|count| count as f64 * PACKET_BYTES);
                let (last_sent_at, hidden_s, span_s, is_disturbed) = (now, 0.0, 0.0, false);
                let sample = Sample {
                    first_sent_at,
                    last_sent_at,
                    sent_bytes,
                    bytes,
                    seconds,
                    queue_s,
                    hidden_s,
                    span_s,
                    is_disturbed,
                };
                reports.push_back((link, sample));
            }
            for (link, sample) in reports.drain(..reports.len().saturating_sub(3 * 6)) {
                cuts.extend(overhead.handle_sample(now, link, sample, 6).map(|rate| (second, rate)));
            }
        }
        (cuts, saved_s)
    }

    /// From second 1 to 10 it lets 2 MB a second through.
    fn policer(second: f64, _: usize, rate: f64) -> f64 {
        if (1.0..10.0).contains(&second) { (1.0 - 2e6 / rate).max(0.0) } else { 0.0 }
    }

    #[test]
    fn the_site_finds_a_policers_rate_within_half_a_second_and_stops_saving_in_the_end() {
        let (cuts, saved_s) = play(3e6, 0.0, policer);
        let ([(found_s, _), ..], [.., (_, rate)]) = (&cuts[..], &cuts[..]) else { panic!("no cut") };
        assert!(*found_s < 1.5 && (1.6e6..2.3e6).contains(rate), "{cuts:?}");
        assert!((30.0..45.0).contains(&saved_s), "{saved_s}");
    }

    #[test]
    fn a_policer_that_stays_makes_the_site_save_for_longer() {
        let (mut overhead, ms) = (Overhead::default(), Duration::from_millis);
        overhead.saving = Some(Saving::Helped(Duration::ZERO));
        let back = RETURN_TIME.start + ms(1000);
        assert!(!overhead.economy(back).is_saving());
        let cut = (0..60).find_map(|step: u32| {
            let (first_sent_at, last_sent_at) = (back + step / 6 * ms(30), back + (step / 6 + 1) * ms(30));
            overhead.losses.handle_sent(last_sent_at, 20_000);
            let (sent_bytes, bytes, seconds) = (20e3, 16e3, 0.03);
            let (queue_s, hidden_s, span_s, is_disturbed) = (0.0, 0.0, 0.0, false);
            let sample = Sample {
                first_sent_at,
                last_sent_at,
                sent_bytes,
                bytes,
                seconds,
                queue_s,
                hidden_s,
                span_s,
                is_disturbed,
            };
            overhead.handle_sample(last_sent_at, step % 6, sample, 6)
        });
        assert!(cut.is_some() && overhead.return_time == RETURN_TIME_GAIN * RETURN_TIME.start);
    }

    /// Bug 530. The policer has dropped the reports on the rising rate, so the first that we get are of its fall.
    #[test]
    fn a_policer_is_found_by_a_rate_that_the_links_have_cut_and_leaves_room_for_the_lane_of_before() {
        let first_cut = |have_links_cut| {
            let mut overhead = Overhead::default();
            overhead.handle_lane(1.5e6 / 6.0);
            overhead.economy(Duration::ZERO);
            overhead.losses.have_links_cut = have_links_cut;
            (0..6 * 30).find_map(|step: u32| {
                let (first_sent_at, now) = (step / 6 * REPORT_SPACING, (step / 6 + 1) * REPORT_SPACING);
                let (rate, seconds) = (8e6 * 0.95_f64.powi(step as i32 / 6), REPORT_SPACING.as_secs_f64());
                let [sent_bytes, bytes] = [rate, rate.min(1e6)].map(|it| it * seconds / 6.0);
                overhead.economy(now);
                overhead
                    .losses
                    .handle_sent(now, if step.is_multiple_of(6) { 6 * sent_bytes as usize } else { 0 });
                let (last_sent_at, queue_s, hidden_s, span_s, is_disturbed) = (now, 0.0, 0.0, 0.0, false);
                let sample = Sample {
                    first_sent_at,
                    last_sent_at,
                    sent_bytes,
                    bytes,
                    seconds,
                    queue_s,
                    hidden_s,
                    span_s,
                    is_disturbed,
                };
                overhead.handle_sample(now, step % 6, sample, 6)
            })
        };
        assert_eq!(first_cut(false), None, "so the end of random loss looks");
        assert!(first_cut(true).is_some_and(|rate| rate > 0.9 * LANE_GAIN * 1.5e6), "{:?}", first_cut(true));
    }

    /// Bug 532.
    #[test]
    fn random_loss_never_makes_the_site_save_when_it_begins_or_ends() {
        for (bytes_per_s, share) in
            [2e5, 3e6].into_iter().flat_map(|rate| [0.1, 0.3, 0.7].map(|it| (rate, it)))
        {
            let loss = |second: f64, _, _| if second % 6.0 > 3.0 { share } else { 0.0 };
            assert_eq!(play(bytes_per_s, 0.0, loss).0, [], "{share} of {bytes_per_s}");
        }
    }

    #[test]
    fn the_site_does_not_save_for_a_full_queue_or_for_loss_that_spares_a_link() {
        assert_eq!(
            play(3e6, 0.0, |second, link, rate| if link > 0 { policer(second, link, rate) } else { 0.0 }).0,
            []
        );
        assert_eq!(play(3e6, 0.1, policer).0, []);
    }

    #[test]
    fn saving_soon_ends_if_random_loss_takes_the_policers_place() {
        let loss = |second: f64, link, rate| if second < 3.0 { policer(second, link, rate) } else { 0.3 };
        let (_, saved_s) = play(3e6, 0.0, loss);
        assert!((3.0..6.0).contains(&saved_s), "{saved_s}");
    }
}
