//! What leaves, and when. All peers are sent to together, at most once a slot spacing.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::Replica;
use super::walk::Tip;
use crate::codec::encode;
use crate::cut::{Prefix, Run};
use crate::era::{SlotId, Value};
use crate::limits::{CUT_OFF_BATCHES_MAX, UNSYNCED_BYTES_MAX};
use crate::members::MemberId;
use crate::message::{Echo, Holding, Message, Report, Status};
use crate::peer::IDLE_HEARTBEAT;
use crate::slot::Register;
use crate::wal::Record;

/// The heartbeat while there is work. It bounds how soon peers can notice that we have stopped.
const HEARTBEAT: Duration = Duration::from_millis(8);
/// Heartbeats stay fast this long after the last work, so that sparse appends are watched too.
const LINGER: Duration = Duration::from_millis(1500);
const REPORT_INTERVAL: Duration = Duration::from_millis(100);

/// So many commands may be missing from one report by chance.
const CHANCE_COMMANDS: usize = 5;

/// Messages for one peer. Any of them may be lost.
#[derive(Debug)]
pub struct Transmit {
    /// The peer.
    pub to: MemberId,
    /// The messages, each to be handed to its [`Replica::handle_message`] whole.
    pub messages: Vec<Bytes>,
}

/// A rate, averaged over about a second.
#[derive(Debug, Default)]
pub(super) struct Meter {
    count: usize,
    pub per_s: f64,
}

impl Meter {
    pub fn add(&mut self, count: usize) {
        self.count += count;
    }

    /// Like `settle`, but a burst is forgotten as soon as it is over. The backlog of a site that returns
    /// would otherwise draw the first proposer away for seconds.
    fn settle_lasting(&mut self, elapsed: Duration) {
        let latest_per_s = (self.count + CHANCE_COMMANDS) as f64 / elapsed.as_secs_f64();
        self.settle(elapsed);
        self.per_s = self.per_s.min(2.0 * latest_per_s);
    }

    fn settle(&mut self, elapsed: Duration) {
        self.per_s = (self.per_s + std::mem::take(&mut self.count) as f64) / (1.0 + elapsed.as_secs_f64());
    }
}

#[derive(Debug, Default)]
pub(super) struct Sending {
    pub next_tick: Duration,
    /// Our status has changed in a way that peers are waiting for.
    pub has_news: bool,
    /// When we or a peer last had work.
    pub worked_at: Option<Duration>,
    pub commands: Meter,
    pub lane_bytes: Meter,
    /// When we last sent anything, and anything more than a heartbeat.
    sent_at: Option<Duration>,
    flushed_at: Duration,
    promised: Duration,
    reported_at: Duration,
    transmits: VecDeque<Transmit>,
}

impl Replica {
    /// The next messages to send.
    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        self.sending.transmits.pop_front()
    }

    /// Shows a register that has just been synced.
    pub(super) fn show(&mut self, slot: SlotId, register: Register<Arc<Value>>) {
        self.sending.has_news = true;
        if register.backed().is_none() {
            self.peers.broadcast(&encode(&Message::Register {
                slot,
                disk: self.identity.disk,
                register,
                asking: false,
            }));
        }
    }

    pub(super) fn send(&mut self, tip: &Tip) {
        let working = self.own.has_queued()
            || !self.identity.voting
            || tip.number.max(self.view.furthest_applied + 1) > self.history.applied.slot + 1
            || self.oldest_uncovered(tip).is_some();
        if working {
            self.sending.worked_at = Some(self.now);
        }
        let busy = self.sending.worked_at.is_some_and(|at| self.now < at + LINGER);
        let heartbeat =
            if busy { HEARTBEAT.max(self.view.floor / 32).min(IDLE_HEARTBEAT / 2) } else { IDLE_HEARTBEAT };

        let extends_lane = (self.own.has_queued() || self.should_open(tip)) && self.lane_has_room();
        let has_news = extends_lane
            || self.sending.has_news
            || self.marks.untold
            || self
                .peers
                .all()
                .any(|(_, peer)| !peer.outbox.is_empty() || peer.supply.has_work(&self.lanes, &peer.link));
        let flush_at = has_news.then_some(self.sending.flushed_at + self.view.spacing);
        let beat_at = self.sending.sent_at.map_or(self.now, |at| at + heartbeat.min(self.sending.promised));
        let due = flush_at.map_or(beat_at, |at| at.min(beat_at));
        if self.now < due {
            self.sending.next_tick = due;
            return;
        }

        if has_news {
            self.sending.flushed_at = self.now;
        }
        if extends_lane {
            self.extend_lane(tip);
        }
        self.transmit(working, heartbeat);
        // Opening a slot changes the walk, and what did not fit into this flush is still waiting.
        let more =
            extends_lane || self.peers.all().any(|(_, peer)| peer.supply.has_work(&self.lanes, &peer.link));
        self.sending.next_tick =
            self.now + if more { self.view.spacing.clamp(HEARTBEAT / 32, heartbeat) } else { heartbeat };
    }

    fn lane_has_room(&self) -> bool {
        let unapplied = self.own.end.count.saturating_sub(self.history.applied.cut.count(self.own.end.run));
        self.wal.unsynced_bytes() < UNSYNCED_BYTES_MAX
            && self.lanes.has_room_for(self.own.end.run)
            && (self.view.connected || unapplied < CUT_OFF_BATCHES_MAX)
    }

    fn extend_lane(&mut self, tip: &Tip) {
        let value = self.should_open(tip).then(|| self.opening(tip));
        let is_opened = self.recorder.get(tip.slot()).is_some_and(|slot| slot.opening.is_some());
        assert!(value.is_none() || !is_opened, "a slot must be opened at most once");
        let batches = self.own.flush(|end| {
            let mut value = value?;
            value.cut.extend(end);
            Some((tip.slot(), Arc::new(value)))
        });
        // Our batches leave before they are synced. If we crash, the lane ends with this run.
        for batch in batches {
            self.peers.broadcast(&batch.encoded);
            self.keep(&batch, None);
        }
        self.deliver();
    }

    fn transmit(&mut self, working: bool, heartbeat: Duration) {
        let now = self.now;
        if self.marks.untold || now >= self.sending.reported_at + REPORT_INTERVAL.max(heartbeat) {
            self.send_report();
        }
        let mut status = self.own_status(working, heartbeat);
        self.sending.transmits.clear();
        self.sending.transmits.extend(self.senders.take_notices());
        let comparisons: Vec<_> = self.peers.all().map(|(to, _)| self.comparison_for(to)).collect();
        for ((to, peer), comparison) in self.peers.all_mut().zip(comparisons) {
            status.comparison = comparison;
            let mut messages = std::mem::take(&mut peer.outbox);
            peer.supply.flush(now, &self.lanes, &peer.link, self.sending.lane_bytes.per_s, &mut messages);
            peer.link.summon(now, working);
            status.echo = peer
                .status
                .as_ref()
                .map(|last| Echo { run: last.run, sent_at: last.sent_at + (now - peer.status_at) });
            status.relay = self.fetcher.relays(to, &self.lanes);
            // Last, so that it doesn't announce batches that are still on their way.
            messages.push(encode(&Message::Status(status.clone())));
            self.sending.transmits.push_back(Transmit { to, messages });
        }
        (self.sending.sent_at, self.sending.promised, self.sending.has_news) = (Some(now), heartbeat, false);
    }

    fn own_status(&self, working: bool, next_within: Duration) -> Status {
        let applied = &self.history.applied;
        let unsealed =
            self.lanes.iter().filter(|(run, _)| !applied.cut.seals(*run) && !applied.was_removed(run.member));
        let holdings = unsealed.filter(|(_, lane)| lane.reach > 0).map(|(run, lane)| {
            let count = applied.cut.count(run);
            Holding { applied: Prefix { run, count }, more: lane.reach.saturating_sub(count) }
        });
        Status {
            run: self.own.end.run,
            disk: self.identity.disk,
            votes: self.own_mark().map(|mark| mark.votes),
            sent_at: self.now,
            next_within,
            echo: None,
            working,
            current: self.view.current,
            voting: self.is_voter(),
            late: self.peers.all().filter(|(_, peer)| peer.is_late()).map(|(id, _)| id).collect(),
            applied: applied.slot,
            history_from: self.history.first_number(),
            lanes: holdings.collect(),
            backed: self.recorder.backed.clone(),
            backers: self.backers.clone(),
            decided: self.decided.clone(),
            relay: Vec::new(),
            comparison: None,
        }
    }

    fn send_report(&mut self) {
        let elapsed = self.now - self.sending.reported_at;
        self.sending.commands.settle_lasting(elapsed);
        self.sending.lane_bytes.settle(elapsed);
        (self.sending.reported_at, self.marks.untold) = (self.now, false);
        if self.marks.unwritten {
            self.wal.add_urgent(&Record::Marks(self.marks.take_record()));
        }
        self.peers.broadcast(&encode(&Message::Report(Report {
            marks: self.marks.to_list(|run| !self.is_known_to_vote(run)),
            ..self.report()
        })));
    }

    fn is_known_to_vote(&self, run: Run) -> bool {
        let status = self.peers.get(run.member).and_then(|peer| peer.status.as_ref());
        status.map_or(run == self.own.end.run && self.identity.voting, |status| {
            status.run == run && status.voting
        })
    }

    pub(super) fn report(&self) -> Report {
        let micros = |duration: Duration| u32::try_from(duration.as_micros()).unwrap_or(u32::MAX);
        let round_trips = self
            .peers
            .prompt()
            .filter(|(_, peer)| peer.is_member)
            .filter_map(|(id, peer)| Some((id, micros(peer.link.dependable_round_trip()?))));
        Report {
            round_trips_us: round_trips.collect(),
            sync_us: micros(self.wal.sync_time(self.now)),
            commands_per_s: self.sending.commands.per_s as u32,
            is_crowded: self.peers.is_crowded(self.now),
            durable: self.durable.clone(),
            coverage: self.own_coverage(),
            marks: Vec::new(),
        }
    }
}
