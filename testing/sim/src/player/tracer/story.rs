//! One append's story: everything that happened to it, and to the slot that carried it, in order.
//!
//! Its slot is known only once some replica applies it. So every batch, opening and vote is noted while the append
//! is under way, and those that mattered are picked out at the end.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorumline_api::Pulse;
use quorumline_client::routing::CallId;
use quorumline_lab::scenario::Site;
use quorumline_network::Time;
use quorumline_replica::consensus::slot::Step;
use quorumline_replica::consensus::{Applied, describe};

use super::messages::{Batch, BatchName, founder_of};
use crate::player::table::table;
use crate::player::{Journey, JourneyEnd, STAGES};

/// A command is recognised in a batch by this many of its first bytes, which hold its request ID.
const MARK_BYTES: usize = 32;

pub struct Story {
    pub names: Vec<String>,
    pub journey: Journey,
    zero: Time,
    due: Time,
    pub begins_at: Time,
    pub ended_at: Option<Time>,
    /// Known once the append is due, and once a replica has received it.
    pub call: Option<CallId>,
    pub command: Option<Bytes>,
    /// Each with the replica that it happened at, if any.
    lines: Vec<(Time, Option<Site>, String)>,
    /// What each replica's last heartbeat told the client: whether it serves, and whether it is overloaded.
    standings: BTreeMap<Site, (bool, bool)>,
    /// When each replica first had each batch, and from whom.
    arrivals: BTreeMap<(Site, BatchName), (Time, Site)>,
    /// By slot: the batch that opens it, and the cut that it proposes.
    openings: BTreeMap<u64, Vec<(BatchName, Vec<BatchName>)>>,
    /// By slot, replica and step: when the register was synced.
    votes: BTreeMap<(u64, Site, Step), Time>,
    /// By slot and replica.
    applied: BTreeMap<(u64, Site), Time>,
    /// The first slot that held the append.
    slot: Option<u64>,
}

impl Story {
    pub fn new(names: Vec<String>, journey: Journey, zero: Time, due: Time, begins_at: Time) -> Story {
        let (lines, standings, arrivals, openings, votes, applied) = Default::default();
        let (ended_at, call, command, slot) = Default::default();
        Story {
            names,
            journey,
            zero,
            due,
            begins_at,
            ended_at,
            call,
            command,
            lines,
            standings,
            arrivals,
            openings,
            votes,
            applied,
            slot,
        }
    }

    pub fn add(&mut self, at: Time, site: Option<Site>, line: String) {
        self.lines.push((at, site, line));
    }

    pub fn handle_heartbeat(&mut self, now: Time, site: Site, heartbeat: Pulse) {
        let standing = (heartbeat.serving, heartbeat.overloaded);
        if self.standings.insert(site, standing).unwrap_or((true, false)) != standing {
            let serving = if heartbeat.serving { "serving" } else { "not serving" };
            let (overloaded, wait_ms) =
                (if heartbeat.overloaded { ", overloaded" } else { "" }, heartbeat.expected_wait_us / 1000);
            let line = format!(
                "the client hears that {} is {serving}{overloaded}, and expects {wait_ms} ms",
                self.names[site]
            );
            self.add(now, None, line);
        }
    }

    /// `from` is `to` for a batch that a replica writes to its own WAL.
    pub fn handle_message(&mut self, now: Time, from: Site, to: Site, message: &[u8]) {
        let Some(Batch { name, opens }) = Batch::parse(&describe(message)) else { return };
        let is_stale_record =
            from == to && founder_of(&name.0).is_some_and(|owner| owner != to && owner < self.names.len());
        if is_stale_record || self.arrivals.contains_key(&(to, name.clone())) {
            return;
        }
        self.arrivals.insert((to, name.clone()), (now, from));
        if let Some((slot, cut)) = opens {
            let openings = self.openings.entry(slot).or_default();
            if openings.iter().all(|(other, _)| *other != name) {
                openings.push((name.clone(), cut));
            }
        }
        let mark = self.command.as_ref().map(|command| &command[..command.len().min(MARK_BYTES)]);
        if mark.is_some_and(|mark| message.windows(mark.len()).any(|window| window == mark)) {
            let line = match from == to {
                true => format!("puts it in {}", self.batch(&name)),
                false => format!("gets it in {}, from {}", self.batch(&name), self.names[from]),
            };
            self.add(now, Some(to), line);
        }
    }

    pub fn handle_votes(&mut self, now: Time, site: Site, steps: impl Iterator<Item = (u64, Step)>) {
        for (slot, step) in steps {
            self.votes.entry((slot, site, step)).or_insert(now);
        }
    }

    pub fn handle_applied(&mut self, now: Time, site: Site, slot: &Applied) {
        self.applied.entry((slot.checkpoint.slot(), site)).or_insert(now);
        if self.slot.is_none()
            && slot.commands.iter().any(|command| Some(&command.bytes) == self.command.as_ref())
        {
            self.slot = Some(slot.checkpoint.slot());
        }
    }

    pub fn tell(mut self) -> String {
        match self.slot {
            Some(slot) => self.tell_slot(slot),
            None => {
                self.add(self.ended_at.unwrap_or(self.due), None, "no replica had applied it by then".into())
            }
        }
        self.lines.sort_by_key(|(at, ..)| *at);
        let Journey { request, writer, site, end, .. } = self.journey;
        let second = self.due.as_secs_f64() - self.zero.as_secs_f64();
        let mut text =
            format!("Append {request}, from writer {writer} at {}, due at {second:.3} s", self.names[site]);
        if let JourneyEnd::Answered { replica, stages } = end {
            let stages: Vec<_> =
                STAGES.iter().zip(stages).map(|(name, time)| format!("{name} {}", time / 1000)).collect();
            let (wait_ms, name) = (self.journey.wait() / 1000, &self.names[replica]);
            text += &format!(", answered by {name} after {wait_ms} ms: {}", stages.join(", "));
        }
        let mut last = None;
        let row = |(at, site, line): &(Time, Option<Site>, String)| {
            let ms = (at.as_secs_f64() - self.due.as_secs_f64()) * 1e3;
            let step = last.replace(ms).map_or_else(String::new, |last| format!("+{:.0}", ms - last));
            vec![
                format!("{ms:.1}"),
                step,
                site.map_or_else(String::new, |site| self.names[site].clone()),
                line.clone(),
            ]
        };
        text + "\n" + &table(["ms", "step", "at", "what"], self.lines.iter().map(row))
    }

    fn tell_slot(&mut self, slot: u64) {
        let mut lines = Vec::new();
        for (opening, cut) in self.openings.get(&slot).into_iter().flatten() {
            for site in 0..self.names.len() {
                let Some(&(at, from)) = self.arrivals.get(&(site, opening.clone())) else { continue };
                let line = match from == site {
                    true => format!("OPENS slot {slot}"),
                    false => format!("gets the opening of slot {slot}, from {}", self.names[from]),
                };
                lines.push((at, Some(site), line));
                if let Some((last_at, from, name)) =
                    self.last_to_arrive(site, cut).filter(|(last_at, ..)| *last_at > at)
                {
                    let line = format!(
                        "had to wait for {}, which the cut names, from {}",
                        self.batch(name),
                        self.names[from]
                    );
                    lines.push((last_at, Some(site), line));
                }
            }
        }
        for (&(_, site, step), &at) in self.votes.iter().filter(|((number, ..), _)| *number == slot) {
            lines.push((at, Some(site), format!("has synced its vote in slot {slot}, at step {step}")));
        }
        for (&(_, site), &at) in self.applied.iter().filter(|((number, _), _)| *number == slot) {
            let together = self
                .applied
                .iter()
                .filter(|((number, other), then)| *number < slot && *other == site && **then == at);
            let line = match together.count() {
                0 => format!("APPLIES slot {slot}"),
                count => format!("APPLIES slot {slot}, together with the {count} before it"),
            };
            // Just before the answer, which leaves in the same instant.
            lines.push((at - Time::from_nanos(1), Some(site), line));
        }
        self.lines.extend(lines);
    }

    /// Of the batches that a cut names, the one that reached the replica last, with when and from whom.
    fn last_to_arrive(&self, site: Site, cut: &[BatchName]) -> Option<(Time, Site, &BatchName)> {
        let named = |(lane, count): &BatchName| {
            self.arrivals.range((site, (lane.clone(), 0))..(site, (lane.clone(), *count)))
        };
        cut.iter().flat_map(named).map(|((_, name), &(at, from))| (at, from, name)).max()
    }

    fn batch(&self, (lane, index): &BatchName) -> String {
        let owner = founder_of(lane).and_then(|site| self.names.get(site)).unwrap_or(lane);
        format!("batch {index} of {owner}'s lane")
    }
}
