//! The site's one budget.

use std::time::Duration;

use super::losses::{LOSSY, Losses, MEMORY_S};
use crate::link::Economy;
use crate::rate::{IDLE_BYTES_PER_S, Sample};
use crate::x;

const TRIAL_TIME: Duration = Duration::from_secs(3);
const RETURN_TIME_OF_RELAPSE: Duration = Duration::from_secs(32);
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
    bytes_per_s: f64,
    is_relapse: bool,
    helped_at: Option<Duration>,
}

impl Saving {
    /// 1 while the site saves all that it can, and 0 once the budget has grown back.
    fn level(&self, now: Duration) -> f64 {
        let return_time = if self.is_relapse { RETURN_TIME_OF_RELAPSE } else { Duration::from_secs_f64(x("RET", 8.0)) };
        self.helped_at.map_or(1.0, |at| (1.0 - (now - at).div_duration_f64(return_time)).max(0.0))
    }
}

impl<P> Default for Overhead<P> {
    fn default() -> Self {
        Self { losses: Losses::default(), saving: None, is_starved: false, pulled_bytes_per_s: 0.0, updated_at: Duration::ZERO }
    }
}

impl<P: Copy + Ord> Overhead<P> {
    pub fn handle_sample(&mut self, now: Duration, link: P, sample: Sample, links: usize) -> bool {
        if sample.is_disturbed || links < 2 {
            return false;
        }
        let policed = self.losses.handle_sample(link, sample, links);
        if policed.is_none() && self.saving.is_none() {
            return false;
        }
        let loss = self.losses.of_most(links);
        let least = IDLE_BYTES_PER_S.max(x("GAIN", 1.6) * self.pulled_bytes_per_s * links as f64);
        let Some(trial) = self.saving.as_mut().filter(|saving| saving.helped_at.is_none()) else {
            let is_relapse = self.saving.is_some();
            let delivered = policed.or((loss > LOSSY).then(|| self.losses.delivered_bytes_per_s()));
            if let Some(delivered) = delivered {
                let bytes_per_s = least.max(x("SHARE", 0.9) * delivered);
                if crate::on("OLOG") { eprintln!("CUT {:.2} {:x} d={:.1} least={:.1} loss={loss:.2} relapse={is_relapse}", now.as_secs_f64(), self as *const _ as usize >> 8 & 0xfff, delivered / 125e3, least / 125e3); }
                self.saving = Some(Saving { began_at: now, bytes_per_s, is_relapse, helped_at: None });
            }
            return delivered.is_some();
        };
        let tried = self.losses.reported_until(links).saturating_sub(trial.began_at);
        if tried.as_secs_f64() > 2.0 * MEMORY_S && loss < LOSSY / 2.0 {
            trial.helped_at = Some(now);
            if crate::on("OLOG") { eprintln!("HELPED {:.2} {:x}", now.as_secs_f64(), self as *const _ as usize >> 8 & 0xfff); }
        }
        false
    }

    pub fn handle_pulled(&mut self, bytes_for_each_link: f64) {
        self.pulled_bytes_per_s += bytes_for_each_link;
    }

    pub fn economy(&mut self, now: Duration) -> Economy {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.updated_at, now));
        self.pulled_bytes_per_s /= 1.0 + elapsed.as_secs_f64();
        self.saving.take_if(|it| now > it.helped_at.map_or(it.began_at + TRIAL_TIME, |at| at + 2 * RETURN_TIME_OF_RELAPSE));
        let usual = Economy { is_starved: self.is_starved, ..Economy::default() };
        let Some(saving) = self.saving.as_ref().filter(|saving| saving.level(now) > 0.0) else {
            return usual;
        };
        let (level, turn_s) = (saving.level(now), x("TURN", 0.025).min(TURN_FILL_BYTES / self.pulled_bytes_per_s));
        Economy {
            turn: Duration::from_secs_f64(level * turn_s),
            bytes_per_s: Some(saving.bytes_per_s / level),
            ..usual
        }
    }
}
