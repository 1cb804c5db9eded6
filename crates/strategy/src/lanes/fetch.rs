//! Finds the batches that we lack, and decides when to ask for them.
//!
//! While we keep up with the log, a missing batch may delay a decision, so we spend bandwidth to get it sooner: we have
//! lanes relayed, and take a request away from a peer that is briefly late. A replica that is *catching up* needs
//! the opposite. Its inbound links are full, and every second copy takes the place of a batch that it lacks.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use quorumline_agreement::{Lane, Lanes, MemberId, Moves, Prefix, Run};

use super::arrivals::Arrivals;
use super::relay::Relay;
use super::requests::Requests;
use crate::peers::{Peer, Peers};
use crate::situation::Situation;

#[derive(Debug, Default)]
pub(crate) struct Fetcher {
    lanes: BTreeMap<Run, Fetch>,
    applying: bool,
}

#[derive(Debug, Default)]
struct Fetch {
    relay: Relay,
    /// We hold everything that we need below this.
    filled: u64,
    /// Since when a peer has come further than we have, and how far that is.
    trailing: Option<(Duration, u64)>,
    /// Since when we have lacked something below this index. Later batches may still be on their way.
    wanted: Option<(Duration, u64)>,
    requests: Requests,
}

impl Fetcher {
    /// Asks for what we need to vote, and what we need to apply. If our store must copy a peer, that is only what is recent.
    pub fn tick(&mut self, situation: &Situation, moves: &mut Moves, arrivals: &Arrivals, peers: &Peers) {
        let Situation { now, is_catching_up, .. } = *situation;
        if !moves.has_room_for_batches() {
            return *self = Self::default();
        }
        let (own, lanes) = (moves.run(), moves.lanes());
        // If only a minority is known to have dropped our next slot, there may be nobody to copy, while the
        // rest still hold what that slot needs.
        let is_in_doubt = moves.is_stalled()
            && !moves.has_retired_next_slot()
            && moves.outrun_by() < moves.members().quorum();
        let applied = (!moves.is_behind() || is_in_doubt).then(|| moves.applied().cut());
        let mut requests = Vec::new();
        self.lanes.retain(|run, _| lanes.get(*run).is_some());
        if std::mem::replace(&mut self.applying, applied.is_some()) != self.applying {
            self.lanes.values_mut().for_each(|fetch| fetch.filled = 0);
        }
        let doubling_max = peers.all().count().div_ceil(3);
        for (run, lane) in lanes.iter().filter(|(run, _)| *run != own) {
            let start = applied.map_or_else(|| moves.first_recent_batch(run), |applied| applied.count(run));
            if start == u64::MAX {
                self.lanes.remove(&run);
                continue;
            }
            let may_double =
                self.lanes.values().filter(|fetch| fetch.relay.is_doubling()).count() < doubling_max;
            let fetch = self.lanes.entry(run).or_default();
            let detour = peers.get(run.member).map_or(Duration::ZERO, Peer::detour);
            // Asking for what waits at its owner would only double it on a link that is full.
            // If we have that batch already, the news has come over a slow link, and is no guide.
            let unsent = peers.get(run.member).and_then(|owner| owner.unsent(run));
            let sent = unsent.filter(|index| *index >= lane.first_missing()).unwrap_or(u64::MAX);
            let overdue = fetch.overdue(now, (detour, sent), run, lane, peers);
            fetch.relay.update(
                now,
                (run, lane),
                arrivals.of(run),
                overdue.is_some(),
                may_double,
                (own.member, peers),
            );
            if is_catching_up && fetch.relay.is_doubling() {
                fetch.relay = Relay::default();
            }
            let end = lane.end().max(lane.decided()).max(overdue.unwrap_or(0)).min(sent);
            let due = fetch.due(now, detour, lane, start..end, peers);
            let asked = fetch.requests.tick(now, (run, lane), due, is_catching_up, (own.member, peers));
            requests.extend(asked.into_iter().map(|(peer, gaps)| (peer, run, gaps)));
        }
        requests.into_iter().for_each(|(peer, run, gaps)| moves.ask_for_batches(peer, run, gaps));
    }

    /// The lanes that we want `peer` to pass on.
    pub fn relays(&self, peer: MemberId, lanes: &Lanes) -> Vec<Prefix> {
        let asked = self.lanes.iter().filter(|(_, fetch)| fetch.relay.asks(peer));
        asked.filter_map(|(&run, _)| Some(Prefix { run, count: lanes.get(run)?.first_missing() })).collect()
    }
}

impl Fetch {
    /// How far peers have come, if that is further than us and has been for longer than jitter explains.
    fn overdue(
        &mut self,
        now: Duration,
        (detour, sent): (Duration, u64),
        run: Run,
        lane: &Lane,
        peers: &Peers,
    ) -> Option<u64> {
        let furthest = peers.up().map(|(_, peer)| peer.held(run)).max().unwrap_or(0).min(sent);
        self.trailing.take_if(|(_, count)| *count <= lane.first_missing() || *count > furthest);
        if furthest <= lane.first_missing() {
            return None;
        }
        let (since, count) = *self.trailing.get_or_insert((now, furthest));
        (now >= since + detour + peers.pace().slack).then_some(count)
    }

    /// The part of the `needed` batches in which a gap is worth asking for now. A new gap first gets the time
    /// that error correction, or the detour that its owner has announced, may take to fill it.
    fn due(
        &mut self,
        now: Duration,
        detour: Duration,
        lane: &Lane,
        needed: Range<u64>,
        peers: &Peers,
    ) -> Range<u64> {
        self.filled = self.filled.max(needed.start);
        while lane.get(self.filled).is_some() {
            self.filled += 1;
        }
        self.wanted.take_if(|(_, end)| *end <= self.filled);
        if self.filled >= needed.end {
            self.wanted = None;
            return self.filled..self.filled;
        }
        let (since, end) = *self.wanted.get_or_insert((now, needed.end));
        let due_at = since + detour + peers.pace().slack;
        let end = match now {
            _ if now < due_at => self.filled,
            _ if now < due_at + detour => end.min(needed.end),
            _ => needed.end,
        };
        self.filled..end
    }
}
