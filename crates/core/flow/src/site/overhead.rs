//! The site's one budget.

use std::time::Duration;

use super::losses::{LOSSY, Losses, MEMORY_S};
use crate::link::Economy;
use crate::rate::{IDLE_BYTES_PER_S, Sample};
use crate::x;

const TRIAL_TIME: Duration = Duration::from_secs(3);
const RETURN_TIME: Duration = Duration::from_secs(32);
const TURN_FILL_BYTES: f64 = 8e3;

pub struct Overhead<P> {
    pub losses: Losses<P>,
    saving: Option<Saving>,
    pub is_starved: bool,
    /// The rate at which the mean link has pulled messages, over about a second.
    pulled_bytes_per_s: f64,
    updated_at: Duration,
}

struct Saving {
    began_at: Duration,
    helped_at: Option<Duration>,
    is_measured: bool,
}

impl<P> Default for Overhead<P> {
    fn default() -> Self {
        Self { losses: Losses::default(), saving: None, is_starved: false, pulled_bytes_per_s: 0.0, updated_at: Duration::ZERO }
    }
}

impl<P: Copy + Ord> Overhead<P> {
    pub fn handle_sample(&mut self, now: Duration, link: P, sample: Sample, links: usize) -> Option<f64> {
        if sample.is_disturbed || links < 2 {
            return None;
        }
        let policed = self.losses.handle_sample(link, sample, links);
        let delivered = match &mut self.saving {
            None => policed?,
            Some(Saving { helped_at: Some(_), .. }) => {
                (self.losses.of_most(links) > LOSSY).then(|| self.losses.delivered_bytes_per_s())?
            }
            Some(Saving { began_at, helped_at, is_measured }) => {
                let tried = self.losses.reported_until(links).saturating_sub(*began_at);
                if !*is_measured && tried.as_secs_f64() > x("WAIT", 0.3) && self.losses.of_most(links) > LOSSY && !crate::on("NORECUT") {
                    *is_measured = true;
                    if crate::on("OLOG") { eprintln!("CUT2 {:.2} d={:.1}", now.as_secs_f64(), self.losses.delivered_bytes_per_s() / 125e3); }
                    return Some(self.losses.delivered_bytes_per_s());
                }
                let tried = self.losses.reported_until(links).saturating_sub(*began_at);
                let has_helped = tried.as_secs_f64() > 2.0 * MEMORY_S && self.losses.of_most(links) < LOSSY / 2.0;
                *helped_at = has_helped.then_some(now);
                if has_helped && crate::on("OLOG") { eprintln!("HELPED {:.2} {:x}", now.as_secs_f64(), self as *const _ as usize >> 8 & 0xfff); }
                return None;
            }
        };
        let least = IDLE_BYTES_PER_S.max(x("GAIN", 1.7) * self.pulled_bytes_per_s * links as f64);
        if crate::on("OLOG") { eprintln!("CUT {:.2} {:x} d={:.1} least={:.1} relapse={}", now.as_secs_f64(), self as *const _ as usize >> 8 & 0xfff, delivered / 125e3, least / 125e3, self.is_saving()); }
        let is_measured = self.is_saving();
        self.saving = Some(Saving { began_at: now, helped_at: None, is_measured });
        Some(if is_measured { delivered } else { least.max(delivered) })
    }

    pub fn is_saving(&self) -> bool {
        self.saving.is_some()
    }

    pub fn handle_pulled(&mut self, bytes_for_each_link: f64) {
        self.pulled_bytes_per_s += bytes_for_each_link;
    }

    pub fn economy(&mut self, now: Duration) -> Economy {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.updated_at, now));
        self.pulled_bytes_per_s /= 1.0 + elapsed.as_secs_f64();
        self.saving.take_if(|it| now >= it.helped_at.map_or(it.began_at + TRIAL_TIME, |at| at + RETURN_TIME));
        let level = |saving: &Saving| 1.0 - saving.helped_at.map_or(0.0, |at| (now - at).div_duration_f64(RETURN_TIME));
        let turn_s = x("TURN", 0.025).min(TURN_FILL_BYTES / self.pulled_bytes_per_s) * self.saving.as_ref().map_or(0.0, level);
        Economy { turn: Duration::from_secs_f64(turn_s), is_starved: self.is_starved }
    }
}
