//! Plays one schedule's scenario, and says how bad it was.

use std::panic::{AssertUnwindSafe, catch_unwind};

use quorumline_lab::check::check;
use quorumline_lab::history::{Call, History, Micros, PATIENCE, SECOND};
use quorumline_lab::scenario::{Effect, Scenario, Site};

use super::reboots::wait_after_reboot;
use crate::player::options::Options;
use crate::player::play;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Trial {
    /// The longest wait of an append or a linearizable read at a sound site. One that got no answer counts as a
    /// client's whole patience. The [documented wait after a reboot](wait_after_reboot) is left out.
    pub wait_s: f64,
    /// Which request that was.
    pub request: String,
    pub breaches: Vec<Breach>,
}

/// A broken promise or a crash.
#[derive(Clone, Debug, PartialEq)]
pub struct Breach {
    /// The same for breaches that are likely to have the same cause.
    pub name: String,
    pub detail: String,
}

impl Trial {
    pub fn play(scenario: &Scenario, sound_sites: &[Site], options: &Options) -> Trial {
        let detail = match catch_unwind(AssertUnwindSafe(|| play(scenario, options))) {
            Ok(Ok(played)) => return Trial::of(played.history, sound_sites, options),
            Ok(Err(error)) => format!("{error:#}"),
            Err(panic) => {
                let message = panic.downcast_ref::<String>().map(String::as_str);
                message.or(panic.downcast_ref::<&str>().copied()).unwrap_or("a panic").into()
            }
        };
        let words: Vec<_> = detail.split(|c: char| !c.is_alphabetic()).filter(|it| !it.is_empty()).collect();
        let name = format!("crash-{}", words[..words.len().min(6)].join("-"));
        Trial { breaches: vec![Breach { name, detail }], ..Trial::default() }
    }

    fn of(mut history: History, sound_sites: &[Site], options: &Options) -> Trial {
        // A reboot that no replica saw excuses no wait, here or in the checker.
        if options.hides_reboots {
            let effects = history.faults.iter_mut().map(|fault| &mut fault.strike.effect);
            effects.filter(|effect| effect.cuts_power()).for_each(|effect| *effect = Effect::Kill);
        }
        let excused = if options.scores_reboots { 0..0 } else { wait_after_reboot(&history, sound_sites) };
        let wait = |Call { due, done, .. }, is_answered| match is_answered {
            true => done - due - (done.min(excused.end) - due.max(excused.start)).max(0),
            false => PATIENCE,
        };
        let appends = history.appends.iter().filter(|append| !append.copy);
        let reads = history.reads.iter().filter(|read| read.session.is_none());
        let longest = appends
            .map(|append| ("an append", append.call, append.outcome.is_answer()))
            .chain(reads.map(|read| ("a read", read.call, read.answer.is_some())))
            .filter(|(_, call, _)| call.due >= 0 && sound_sites.contains(&call.site))
            .max_by_key(|&(_, call, is_answered)| (wait(call, is_answered), -call.due));
        let seconds = |micros: Micros| micros as f64 / SECOND as f64;
        let (wait_s, request) = longest.map_or_else(Default::default, |(what, call, is_answered)| {
            let (site, end) = (&history.sites()[call.site], if is_answered { "" } else { ", unanswered" });
            (
                seconds(wait(call, is_answered)),
                format!("{what} due at {site} at {:.2} s{end}", seconds(call.due)),
            )
        });
        // The adversary can always starve the clients at its own sites. The checker holds a copy of an append to
        // every promise but that of an answer, so their appends that got none in time are shown to it as copies.
        // Their reads that got none are left out.
        for append in history.appends.iter_mut().filter(|append| !sound_sites.contains(&append.call.site)) {
            append.copy |= !append.outcome.is_answer() || append.call.done - append.call.due >= PATIENCE;
        }
        history.reads.retain(|read| read.answer.is_some() || sound_sites.contains(&read.call.site));
        let breaches =
            check(&history).into_iter().filter(|verdict| verdict.is_broken()).map(|verdict| Breach {
                name: format!("{:?}", verdict.promise),
                detail: verdict.examples.into_iter().next().unwrap_or_default(),
            });
        Trial { wait_s, request, breaches: breaches.collect() }
    }

    pub fn breach(&self, name: &str) -> Option<&Breach> {
        self.breaches.iter().find(|breach| breach.name == name)
    }
}
