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

use std::time::Duration;

use super::losses::{LOSSY, Losses};
use crate::link::Economy;
use crate::rate::{IDLE_BYTES_PER_S, Sample};

/// A cut is judged once most links have reported on this much sending since.
const EFFECT_TIME: Duration = Duration::from_millis(150);
/// Loss that outlasts this much saving is not our doing, and needs its repairs.
const TRIAL_TIME: Duration = Duration::from_secs(3);
/// The time in which the overhead returns.
const RETURN_TIME: Duration = Duration::from_secs(32);
/// The first cut leaves at least so many times the lane. A policer of packets lets few bytes through while they are small.
const LANE_GAIN: f64 = 1.7;
/// A link's turns are at most this far apart, and no further than it takes to pull these bytes.
const TURN_S_MAX: f64 = 0.025;
const TURN_FILL_BYTES: f64 = 8e3;

pub struct Overhead<P> {
    pub losses: Losses<P>,
    saving: Option<Saving>,
    pub is_starved: bool,
    /// The rate at which the mean link has pulled the lane, over about a second.
    lane_bytes_per_s: f64,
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
            is_starved: false,
            lane_bytes_per_s: 0.0,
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
        let bytes_per_s = match self.saving {
            None => policed?.max(crate::x("GAIN", LANE_GAIN) * self.lane_bytes_per_s * links as f64),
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
        if crate::on("OLOG") { eprintln!("CUT {:.2} {:x} d={:.1} relapse={}", now.as_secs_f64(), self as *const _ as usize >> 8 & 0xfff, bytes_per_s / 125e3, self.is_saving()); }
        self.saving = Some(Saving::Cut { at: now, had_overhead: self.saving.is_none() });
        self.losses.begin_afresh(now);
        Some(bytes_per_s.max(IDLE_BYTES_PER_S))
    }

    pub fn is_saving(&self) -> bool {
        self.saving.is_some()
    }

    pub fn handle_lane(&mut self, bytes_for_each_link: f64) {
        self.lane_bytes_per_s += bytes_for_each_link;
    }

    pub fn economy(&mut self, now: Duration) -> Economy {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.updated_at, now));
        self.lane_bytes_per_s /= 1.0 + elapsed.as_secs_f64();
        let level = match self.saving {
            Some(Saving::Cut { at, .. }) if now < at + TRIAL_TIME => 1.0,
            Some(Saving::Helped(at)) if now < at + RETURN_TIME => 1.0 - (now - at).div_duration_f64(RETURN_TIME),
            _ => 0.0,
        };
        self.saving.take_if(|_| level == 0.0);
        let turn_s = level * TURN_S_MAX.min(TURN_FILL_BYTES / self.lane_bytes_per_s);
        Economy { turn: Duration::from_secs_f64(turn_s), is_starved: self.is_starved }
    }
}
