//! Which stale reads the replica at a client's own site owes an answer, even if it is cut off.
//!
//! It owes none while it is down, until it has been verified and repaired after a start, or to a session that has seen more
//! than it holds. A history does not say which replica answered, but an answer that came sooner than a round trip to any
//! other site is its own. Such an answer shows that it serves, and how much it holds.

use std::collections::HashMap;

use super::requests::{Frontier, sessions};
use super::spells::AMPLE;
use crate::history::{Call, History, Micros, Position, Read};
use crate::scenario::{Effect, Site};

pub struct Homes<'h> {
    history: &'h History,
    sessions: HashMap<u64, Frontier>,
    /// By site, in order: when a read that its own replica answered was done, when it was sent, and its position.
    answers: Vec<Vec<(Micros, Micros, Position)>>,
}

impl Homes<'_> {
    pub fn new(history: &History) -> Homes<'_> {
        let answers_at = |site: Site| {
            let others =
                history.run.scenario.network.rtt_ms[site].iter().enumerate().filter(|it| it.0 != site);
            let struck = history.faults.iter().filter_map(|fault| match fault.strike.effect {
                Effect::Delay { rtt_ms } => Some(rtt_ms),
                _ => None,
            });
            let nearest_ms = others.map(|(_, ms)| *ms).chain(struck).fold(f64::INFINITY, f64::min);
            let is_own =
                |call: Call| call.site == site && ((call.done - call.sent) as f64) < nearest_ms * 1e3;
            let own = history.reads.iter().filter(|read| is_own(read.call));
            let mut own =
                Vec::from_iter(own.filter_map(|read| {
                    Some((read.call.done, read.call.sent, read.answer.as_ref()?.position))
                }));
            own.sort_unstable();
            own
        };
        // A history does not say when followers were killed.
        let is_known =
            !history.run.scenario.tiers.iter().any(|it| it.serves_load && it.kill_every_s.is_some());
        let answers =
            (0..history.sites().len()).map(|site| if is_known { answers_at(site) } else { Vec::new() });
        Homes { history, sessions: sessions(history), answers: answers.collect() }
    }

    /// Whether it could have answered for all of the read's wait, or for [`AMPLE`] of it.
    pub fn can_answer(&self, &Read { call: Call { site, due, done, .. }, session, .. }: &Read) -> bool {
        let (answers, end) = (&self.answers[site], done.min(due + AMPLE));
        let earlier = &answers[..answers.partition_point(|(done, ..)| *done < due)];
        let (Some(session), Some(&(_, served_at, held))) = (session, earlier.last()) else { return false };
        let mut faults =
            self.history.faults.iter().filter(|it| it.strike.sites.contains(&site) && it.from <= end);
        let was_stopped = faults.any(|fault| match fault.strike.effect {
            Effect::Pause => fault.to > due,
            // The damage may be found, and repaired, at any later time.
            Effect::Corrupt => true,
            effect => effect.kills() && fault.to > served_at,
        });
        !was_stopped && self.sessions.get(&session).is_none_or(|seen| seen.before(end) <= held)
    }
}
