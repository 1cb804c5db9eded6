//! The slots that the store has been given and has not applied yet.
//!
//! Agreement gives up a command's ticket with its slot. The tickets are kept here, so that the peers' [outcomes](crate::outcomes)
//! still answer the callers if the store is slow over that slot, as when it waits for a checkpoint.

use std::collections::VecDeque;
use std::time::Duration;

use quorumline_state::Outcome;

use crate::consensus::{Applied, Incarnation, LanePart};
use crate::disks::weight;
use crate::limits::{ITEM_OVERHEAD_BYTES, STORE_GRACE, UNAPPLIED_BYTES_MAX};
use crate::outcomes::Forwarded;

#[derive(Default)]
pub struct Unapplied {
    /// Each one's number, its weight in memory, and the most that it will cost on disk.
    slots: VecDeque<(u64, usize, u64)>,
    bytes: usize,
    cost: u64,
    own: VecDeque<OwnPart>,
    /// What peers have reported of those parts, each with the end of its grace.
    reported: VecDeque<(Duration, Reported)>,
}

/// What a slot takes from our own lane.
struct OwnPart {
    slot: u64,
    given_at: Duration,
    part: LanePart,
    /// One for each command, until a peer has reported on it.
    tickets: Vec<Option<u64>>,
}

/// The outcome that peers have reported for a ticket.
pub struct Reported {
    slot: u64,
    pub ticket: u64,
    pub outcome: Option<Outcome>,
    /// The last position of the log after the slot.
    pub position: u64,
}

impl Unapplied {
    pub fn add(&mut self, now: Duration, applied: &Applied, cost: u64, own: Incarnation) {
        let bytes = weight(applied.commands.iter().map(|command| &command.bytes)) + ITEM_OVERHEAD_BYTES;
        let (slot, mut first) = (applied.checkpoint.slot(), 0);
        self.slots.push_back((slot, bytes, cost));
        self.bytes += bytes;
        self.cost += cost;
        for part in &applied.parts {
            if part.incarnation == own && part.commands > 0 {
                let tickets = applied.commands[first..][..part.commands].iter().map(|it| it.ticket).collect();
                self.own.push_back(OwnPart { slot, given_at: now, part: part.clone(), tickets });
            }
            first += part.commands;
        }
    }

    pub fn handle_applied(&mut self) {
        let (slot, bytes, cost) = self.slots.pop_front().expect("only a slot that was handed out is applied");
        self.bytes -= bytes;
        self.cost -= cost;
        self.own.pop_front_if(|own| own.slot == slot);
        while self.reported.pop_front_if(|(_, reported)| reported.slot <= slot).is_some() {}
    }

    /// The first batch of this lane of ours that the store has been given and has not applied.
    pub fn first_batch(&self, own: Incarnation) -> Option<u64> {
        self.own.iter().find(|it| it.part.incarnation == own).map(|it| it.part.batches.start)
    }

    /// Takes outcomes that we believe. Returns them if they are about no slot here.
    pub fn handle_forwarded(&mut self, forwarded: Forwarded) -> Option<Forwarded> {
        let Some(own) = self.own.iter_mut().find(|own| own.part == forwarded.part) else {
            return Some(forwarded);
        };
        let (slot, position) = (own.slot, forwarded.position);
        let outcomes = own.tickets.iter_mut().skip(forwarded.skipped).zip(forwarded.outcomes);
        self.reported.extend(outcomes.filter_map(|(ticket, outcome)| {
            Some((own.given_at + STORE_GRACE, Reported { slot, ticket: ticket.take()?, outcome, position }))
        }));
        None
    }

    pub fn next_due(&self) -> Option<Duration> {
        self.reported.front().map(|(due, _)| *due)
    }

    /// The next outcome for which we have waited long enough for the store.
    pub fn poll_due(&mut self, now: Duration) -> Option<Reported> {
        self.reported.pop_front_if(|(due, _)| *due <= now).map(|(_, reported)| reported)
    }

    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    pub fn cost(&self) -> u64 {
        self.cost
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= UNAPPLIED_BYTES_MAX
    }
}
