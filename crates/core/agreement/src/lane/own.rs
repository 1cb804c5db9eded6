//! Our own lane: turns submitted commands into batches, and remembers their tickets.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorumline_version::ClusterVersion;
use quorumline_version::codec::Since;

use crate::batch::{Batch, Header, Start};
use crate::cut::{Incarnation, Prefix};
use crate::era::{SlotId, Value};
use crate::limits::{ANSWERED_PLACES_MAX, BATCH_BYTES_MAX, FLUSH_BYTES_MAX};
use crate::members::Change;

/// What a command costs beyond its bytes, so that empty ones are bounded too.
const COMMAND_OVERHEAD_BYTES: usize = 64;

#[derive(Debug)]
struct Submitted {
    ticket: u64,
    command: Bytes,
    /// Once it is in the lane: how many commands with the same last batch come before it.
    offset: u32,
    /// The caller has had a reply, or the command was queued again. Either way it is never resent from here, and
    /// `command` is empty.
    is_answered: bool,
    /// A peer has reported its outcome at this place, or has said that we must apply it ourselves.
    is_reported: bool,
    /// The command has been queued again, and its ticket comes back from that later place.
    is_repeated: bool,
}

impl Submitted {
    fn new(ticket: u64, command: Bytes) -> Self {
        Self { ticket, command, offset: 0, is_answered: false, is_reported: false, is_repeated: false }
    }
}

#[derive(Debug)]
pub(crate) struct OwnLane {
    end: Prefix,
    queued: VecDeque<Submitted>,
    /// Commands in the lane that the store has not been given, each with its last batch's index.
    sent: VecDeque<(u64, Submitted)>,
    /// The answered commands of this many batches may have been dropped from `sent`.
    thinned: u64,
    /// How many commands have been answered since [`Self::thin_out`] last ran.
    answered: usize,
    change: Option<Change>,
    unapplied_bytes: usize,
    queued_bytes: usize,
    /// A moment, and the milliseconds since 1970 then.
    time_of_day: Option<(Duration, u64)>,
}

impl OwnLane {
    pub fn new(incarnation: Incarnation) -> Self {
        let end = Prefix { incarnation, count: 0 };
        quorumline_version::trace::note(quorumline_version::trace::ME, incarnation.nonce, incarnation.member.0 as u64, 0);
        Self {
            end,
            queued: VecDeque::new(),
            sent: VecDeque::new(),
            thinned: 0,
            answered: 0,
            change: None,
            unapplied_bytes: 0,
            queued_bytes: 0,
            time_of_day: None,
        }
    }

    /// Our incarnation, and the batches made so far.
    pub fn end(&self) -> Prefix {
        self.end
    }

    pub fn unapplied_bytes(&self) -> usize {
        self.unapplied_bytes
    }

    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// The ticket of the oldest command that is in no batch yet.
    pub fn oldest_queued(&self) -> Option<u64> {
        self.queued.front().map(|submitted| submitted.ticket)
    }

    /// Puts a change of members into the next batch, in place of any that is still waiting.
    pub fn submit_change(&mut self, change: Change) {
        self.change = Some(change);
    }

    pub fn has_change(&self) -> bool {
        self.change.is_some()
    }

    pub fn submit(&mut self, ticket: u64, command: Bytes) {
        self.unapplied_bytes += command.len() + COMMAND_OVERHEAD_BYTES;
        self.queued_bytes += command.len() + COMMAND_OVERHEAD_BYTES;
        self.queued.push_back(Submitted::new(ticket, command));
    }

    pub fn handle_time_of_day(&mut self, now: Duration, ms: u64) {
        self.time_of_day = Some((now, ms));
    }

    pub fn has_queued(&self) -> bool {
        !self.queued.is_empty() || self.change.is_some()
    }

    /// Makes batches of the queued commands, at least one. `opens` is told where the lane will end,
    /// so that a proposal can cover the batch that carries it.
    pub fn flush(
        &mut self,
        (version, now): (ClusterVersion, Duration),
        opens: impl FnOnce(Prefix) -> Option<(SlotId, Arc<Value>)>,
    ) -> Vec<Arc<Batch>> {
        let sent_ms = self.time_of_day.map_or(0, |(at, ms)| ms + now.saturating_sub(at).as_millis() as u64);
        let start = (version >= ClusterVersion::V5 && !self.queued.is_empty())
            .then_some(Start { is_within_command: false, sent_ms });
        let mut taken = Vec::new();
        let mut taken_bytes = 0;
        while let Some(submitted) = self.queued.pop_front_if(|_| taken_bytes < FLUSH_BYTES_MAX) {
            taken_bytes += submitted.command.len() + COMMAND_OVERHEAD_BYTES;
            taken.push(submitted);
        }
        self.queued_bytes -= taken_bytes;

        // A cut may end before a large command, so that those in front of it need not wait for it to arrive.
        let mut batches = Vec::new();
        while let Some(before) = taken.iter().skip(1).position(|next| next.command.len() > BATCH_BYTES_MAX) {
            self.pack(taken.drain(..=before).collect(), start, &mut batches, |header| header);
        }
        let change = self.change.take().map(Box::new);
        self.pack(taken, start, &mut batches, |header| Header {
            opens: opens(Prefix { incarnation: header.incarnation, count: header.index + 1 }),
            change,
            ..header
        });
        batches
    }

    /// Every batch but the last is continued, so no cut separates these commands.
    fn pack(
        &mut self,
        commands: Vec<Submitted>,
        mut start: Option<Start>,
        batches: &mut Vec<Arc<Batch>>,
        last_header: impl FnOnce(Header) -> Header,
    ) {
        let (mut pieces, mut room) = (Vec::new(), BATCH_BYTES_MAX);
        for submitted in &commands {
            let mut rest = &submitted.command[..];
            while rest.len() > room {
                let (piece, later) = rest.split_at(room);
                pieces.push(piece);
                batches.push(Batch::new(Header { continued: true, ..self.next_header(start) }, &pieces));
                start = start.map(|it| Start { is_within_command: true, ..it });
                (pieces, room, rest) = (Vec::new(), BATCH_BYTES_MAX, later);
            }
            pieces.push(rest);
            room = room.saturating_sub(rest.len() + 2);
        }
        batches.push(Batch::new(last_header(self.next_header(start)), &pieces));
        quorumline_version::trace::batched(commands.iter().map(|it| it.ticket), self.end.incarnation.nonce, self.end.count - 1);
        let placed = (0..).zip(commands).map(|(offset, submitted)| Submitted { offset, ..submitted });
        self.sent.extend(placed.map(|submitted| (self.end.count - 1, submitted)));
    }

    fn next_header(&mut self, start: Option<Start>) -> Header {
        self.end.count += 1;
        Header {
            incarnation: self.end.incarnation,
            index: self.end.count - 1,
            continued: false,
            opens: None,
            change: None,
            start: Since(start),
        }
    }

    /// Takes a ticket, if there is one, for each of our commands in these batches, as the store is given them.
    pub fn deliver_all(&mut self, batches: &[Arc<Batch>]) -> Vec<Option<u64>> {
        let (mut tickets, incarnation) = (Vec::new(), self.end.incarnation);
        let mut commands = 0;
        for batch in batches.iter().filter(|batch| batch.header.incarnation == incarnation) {
            commands += batch.commands_ended() as u32;
            let Header { index, continued: false, .. } = batch.header else { continue };
            for offset in 0..std::mem::take(&mut commands) {
                let is_kept = self.sent.front().is_some_and(|(at, it)| (*at, it.offset) <= (index, offset));
                tickets.push(is_kept.then(|| self.deliver(index + 1)).flatten());
            }
        }
        tickets
    }

    /// Takes the ticket of the next command in the first `count` batches, as the store is given it. Returns `None` if
    /// the store has been given the command before, or if the command was queued again.
    pub fn deliver(&mut self, count: u64) -> Option<u64> {
        let (_, submitted) = self.sent.pop_front_if(|(index, _)| *index < count)?;
        self.unapplied_bytes -= submitted.command.len() + COMMAND_OVERHEAD_BYTES;
        (!submitted.is_repeated).then_some(submitted.ticket)
    }

    /// The first batch in which a command ends that the store has not been given, or else the lane's end.
    pub fn delivered(&self) -> u64 {
        self.sent.front().map_or(self.end.count, |(index, _)| *index)
    }

    /// Where the commands of these batches are, among those that the store has not been given.
    pub fn places(&self, batches: Range<u64>) -> Range<usize> {
        let place = |batch: u64| self.sent.partition_point(|(index, _)| *index < batch);
        place(batches.start)..place(batches.end.max(batches.start))
    }

    /// Whether no command from this batch on has lost its place, so that a peer can name one by counting.
    pub fn has_all_places_from(&self, batch: u64) -> bool {
        batch >= self.thinned
    }

    /// Calls `answer` with the ticket of the command in each of these places. If it returns true, the command's bytes
    /// are freed, and its place is kept only while it is among the latest.
    pub fn answer(&mut self, places: Range<usize>, mut answer: impl FnMut(u64) -> bool) {
        for (_, submitted) in self.sent.range_mut(places) {
            submitted.is_reported = true;
            if answer(submitted.ticket) {
                self.unapplied_bytes -= std::mem::take(&mut submitted.command).len();
                self.answered += usize::from(!std::mem::replace(&mut submitted.is_answered, true));
            }
        }
        if self.answered >= ANSWERED_PLACES_MAX / 2 {
            self.thin_out();
        }
    }

    /// Drops the places of answered commands, except among the latest, or a long catch-up would fill the lane with them.
    fn thin_out(&mut self) {
        let before = self.sent.len();
        self.answered = 0;
        let Some(old) = before.checked_sub(ANSWERED_PLACES_MAX / 2) else { return };
        self.thinned = self.thinned.max(self.sent[old].0);
        self.sent.retain(|(index, submitted)| *index >= self.thinned || !submitted.is_answered);
        self.unapplied_bytes -= (before - self.sent.len()) * COMMAND_OVERHEAD_BYTES;
    }

    /// The index of the last batch of each command that neither the store nor a peer has reported on, in order.
    pub fn unreported(&self) -> impl Iterator<Item = u64> {
        self.sent.iter().filter(|(_, submitted)| !submitted.is_reported).map(|(index, _)| *index)
    }

    /// Stops waiting for reports on the first `count` batches. Those of their commands that have had none are queued again,
    /// if their tickets are `wanted`. A report that comes after all still counts.
    pub fn repeat_unreported(&mut self, count: u64, wanted: impl Fn(u64) -> bool) {
        let places = self.places(0..count);
        for (_, submitted) in self.sent.range_mut(places).rev() {
            if !std::mem::replace(&mut submitted.is_reported, true) && wanted(submitted.ticket) {
                let command = std::mem::take(&mut submitted.command);
                (submitted.is_answered, submitted.is_repeated) = (true, true);
                self.unapplied_bytes += COMMAND_OVERHEAD_BYTES;
                self.queued_bytes += command.len() + COMMAND_OVERHEAD_BYTES;
                self.queued.push_front(Submitted::new(submitted.ticket, command));
            }
        }
    }

    /// Queues again the commands of the first `count` batches, whose outcomes we will never see.
    pub fn resubmit(&mut self, count: u64) {
        let skipped = self.sent.partition_point(|(index, _)| *index < count);
        for (_, submitted) in self.sent.drain(..skipped).rev() {
            if submitted.is_answered {
                self.unapplied_bytes -= COMMAND_OVERHEAD_BYTES;
            } else {
                self.queued_bytes += submitted.command.len() + COMMAND_OVERHEAD_BYTES;
                self.queued.push_front(Submitted { is_reported: false, ..submitted });
            }
        }
    }

    /// Abandons the lane for a new one.
    pub fn restart(&mut self, incarnation: Incarnation) {
        self.resubmit(u64::MAX);
        quorumline_version::trace::note(quorumline_version::trace::ME, incarnation.nonce, incarnation.member.0 as u64, 0);
        (self.end, self.thinned) = (Prefix { incarnation, count: 0 }, 0);
    }
}
