//! The one log that all the answers together describe, with each entry traced to the request that wrote it.
//!
//! It may have holes: an entry that was never acknowledged, and was trimmed before anyone read it. No
//! check assumes anything about a hole.

use std::collections::VecDeque;

use foldhash::{HashMap, HashMapExt, HashSet};

use super::by_position::ByPosition;
use super::requests::Request;
use super::{Findings, Promise};
use crate::history::{Digest, Entry, History, Key, Outcome, Position, Seen};
use crate::system::lease_name;

#[derive(Clone, Copy)]
pub struct Slot {
    pub digest: Digest,
    /// `None` if nobody sent it.
    pub origin: Option<Origin>,
    pub acknowledged: bool,
    /// False if another request could equally have written it, which takes values too short to differ.
    pub certain: bool,
}

/// An entry of a request, by their indexes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Origin {
    pub request: usize,
    pub entry: usize,
}

pub struct Log<'h> {
    pub requests: Vec<Request<'h>>,
    slots: ByPosition<Slot>,
    /// The known positions of each key, ascending.
    keys: HashMap<Key, Vec<Position>>,
}

impl<'h> Log<'h> {
    pub fn assemble(history: &'h History, findings: &mut Findings) -> Log<'h> {
        let requests = Request::gather(history, findings);
        let slots = ByPosition::expecting(history.appends.iter().map(|append| append.entries.len()).sum());
        let mut log = Log { requests, slots, keys: HashMap::new() };
        log.place_acknowledged(findings);
        log.place_seen(history, findings);
        log.trace_unacknowledged(history, findings);

        let mut keys: HashMap<Key, Vec<Position>> = HashMap::new();
        for (position, slot) in log.slots() {
            if let Some(key) = slot.origin.and_then(|origin| log.entry(origin).key) {
                keys.entry(key).or_default().push(position);
            }
        }
        Log { keys, ..log }
    }

    pub fn slot(&self, position: Position) -> Option<&Slot> {
        self.slots.get(position)
    }

    pub fn slots(&self) -> impl Iterator<Item = (Position, &Slot)> {
        self.slots.iter()
    }

    pub fn entry(&self, origin: Origin) -> &Entry {
        &self.requests[origin.request].append.entries[origin.entry]
    }

    pub fn keys(&self) -> impl Iterator<Item = Key> {
        self.keys.keys().copied()
    }

    /// The key's last known entry up to and including `position`, or 0.
    pub fn latest(&self, key: Key, position: Position) -> Position {
        let known = self.keys.get(&key).map_or(&[][..], Vec::as_slice);
        known[..known.partition_point(|&at| at <= position)].last().copied().unwrap_or(0)
    }

    /// Whether the key may have stood at `claimed` when the log had reached `position`.
    pub fn may_be_latest(&self, key: Key, position: Position, claimed: Position) -> bool {
        let known = self.latest(key, position);
        claimed == known || (known < claimed && claimed <= position && self.slot(claimed).is_none())
    }

    fn place_acknowledged(&mut self, findings: &mut Findings) {
        for (request, Request { append, .. }) in self.requests.iter().enumerate() {
            let Outcome::Written(first) = append.outcome else { continue };
            for (position, (entry, &Entry { digest, .. })) in (first..).zip(append.entries.iter().enumerate())
            {
                let origin = Some(Origin { request, entry });
                let slot = Slot { digest, origin, acknowledged: true, certain: true };
                let holder = self.slots.get_or_insert(position, slot).origin;
                findings.require(Promise::OneOrder, holder == origin && position > 0, || {
                    let other = self.requests[holder.map_or(request, |holder| holder.request)].append.request;
                    format!("position {position} was given to requests {other} and {}", append.request)
                });
            }
        }
    }

    fn place_seen(&mut self, history: &History, findings: &mut Findings) {
        let mut see = |(position, digest): (Position, Digest), witness: &str, site: usize| {
            let unseen = Slot { digest, origin: None, acknowledged: false, certain: true };
            let known = self.slots.get_or_insert(position, unseen).digest;
            findings.require(Promise::OneOrder, known == digest, || {
                let site = &history.sites()[site];
                format!("position {position} holds {}, but {witness} at {site} saw {}", known.0, digest.0)
            });
        };
        // Where a system has no request IDs, a copy is acknowledged at a position of its own.
        for append in history.appends.iter() {
            if let Outcome::Written(first) = append.outcome {
                let entries = (first..).zip(append.entries.iter().map(|entry| entry.digest));
                entries.for_each(|entry| see(entry, "a writer", append.call.site));
            }
        }
        for read in &history.reads {
            let mut see = |entry| see(entry, "a read", read.call.site);
            match read.answer.as_ref().map(|answer| &answer.seen) {
                Some(Seen::Key { latest: Some(entry), .. }) => see(*entry),
                Some(Seen::Range { entries, .. }) => entries.iter().for_each(see),
                _ => {}
            }
        }
        for feed in &history.feeds {
            let entries = feed.deliveries.iter().flat_map(|delivery| delivery.entries.iter());
            entries.for_each(|entry| see(entry, "a subscriber", feed.subscription.site));
        }
        for (watch, sightings) in &history.watches {
            let entries = sightings.iter().flat_map(|sighting| sighting.entries.iter());
            entries.for_each(|entry| see(entry, "a follower's subscriber", watch.site));
        }
        for read_back in &history.read_backs {
            let keys = read_back.keys.iter().map(|&(_, position, digest)| (position, digest));
            read_back.log.iter().chain(keys).for_each(|entry| see(entry, "the read-back", read_back.site));
        }
    }

    /// An entry that nobody was told of must come from a request whose outcome stayed open, one each.
    fn trace_unacknowledged(&mut self, history: &History, findings: &mut Findings) {
        let strays: HashSet<Digest> =
            self.slots().filter(|(_, slot)| !slot.acknowledged).map(|(_, slot)| slot.digest).collect();
        let mut senders: HashMap<Digest, Vec<Origin>> = HashMap::new();
        let mut open: HashMap<Digest, VecDeque<Origin>> = HashMap::new();
        for (request, Request { append, .. }) in self.requests.iter().enumerate() {
            for (entry, Entry { digest, .. }) in append.entries.iter().enumerate() {
                if strays.contains(digest) {
                    senders.entry(*digest).or_default().push(Origin { request, entry });
                    if matches!(append.outcome, Outcome::Unknown(_)) {
                        open.entry(*digest).or_default().push_back(Origin { request, entry });
                    }
                }
            }
        }
        // Without request IDs, a resend may be refused or mismatch after its first attempt was written.
        let answers_are_final = Promise::AtMostOnce.is_made_by(history.run.system);
        let expiries = expiries(history);
        for (position, slot) in self.slots.iter_mut() {
            let (mut was_sent, mut is_repeat) = (true, false);
            if !slot.acknowledged && !expiries.contains_key(&slot.digest) {
                let senders = senders.get(&slot.digest).map_or(&[][..], Vec::as_slice);
                let unclaimed = open.get_mut(&slot.digest).and_then(VecDeque::pop_front);
                let may_have_written = |origin: &Origin| {
                    let outcome = &self.requests[origin.request].append.outcome;
                    matches!(outcome, Outcome::Written(_) | Outcome::Unknown(_)) || !answers_are_final
                };
                was_sent = senders.iter().any(may_have_written);
                is_repeat = was_sent && unclaimed.is_none();
                slot.origin = unclaimed.or(senders.first().copied());
                slot.certain = senders.len() == 1;
            }
            let sender = || {
                let append = self.requests[slot.origin?.request].append;
                Some(format!("request {}, whose outcome was {:?}", append.request, append.outcome))
            };
            let holds =
                || format!("position {position} holds an entry from {}", sender().unwrap_or("nobody".into()));
            findings.require(Promise::NothingInvented, was_sent, holds);
            findings.require(Promise::AtMostOnce, !is_repeat, || holds() + " and which is also elsewhere");
        }
    }
}

/// The entries that nobody sends: each deletes the key of a lease that has run out.
pub fn expiries(history: &History) -> HashMap<Digest, usize> {
    let leases = 0..history.run.scenario.load.leases;
    leases.map(|lease| (Digest::of(lease_name(lease).as_bytes(), b""), lease)).collect()
}
