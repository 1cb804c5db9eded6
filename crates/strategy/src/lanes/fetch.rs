//! Finds the batches that we lack, and asks the peer that can send them soonest.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use quorumline_agreement::limits::{ASKED_BATCHES_MAX, ASKED_GAPS_MAX};
use quorumline_agreement::{Lane, Lanes, MemberId, Moves, Prefix, Run};

use super::arrivals::Arrivals;
use super::relay::Relay;
use crate::peers::{Peer, Peers};

/// How long the transport gets to rebuild a lost packet before we ask for the batch.
const GAP_WAIT: Duration = Duration::from_millis(12);
/// How long one slow peer may keep us from asking the next, the first time round.
const ANSWER_WAIT: Duration = Duration::from_millis(400);
/// More batches than this is an absence, not a loss.
const BULK_BATCHES: u64 = 64;

/// Whom to ask, and for which batches of which lane.
type Request = (MemberId, Run, Vec<Range<u64>>);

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
    /// By when we should have come as far as a peer has, and how far that is.
    trailing: Option<(Duration, u64)>,
    /// When to ask for what we lack below this index. Later batches may still be on their way by then.
    wanted: Option<(Duration, u64)>,
    asked: Option<Asked>,
    /// The requests in a row that brought nothing, by whom they went to.
    failures: BTreeMap<MemberId, u32>,
}

#[derive(Debug)]
struct Asked {
    of: MemberId,
    gaps: Vec<Range<u64>>,
    /// The first of them that is still missing.
    next: Option<u64>,
    wait: Duration,
    answered: bool,
    progress_at: Duration,
}

impl Fetcher {
    /// Asks for what we need to vote and, unless our store must copy a peer anyway, what we need to apply.
    pub fn tick(&mut self, now: Duration, moves: &mut Moves, arrivals: &Arrivals, peers: &Peers) {
        if !moves.has_room_for_batches() {
            return *self = Self::default();
        }
        let (own, lanes) = (moves.run(), moves.lanes());
        // If only a minority is known to have dropped our next slot, there may be nobody to copy, while the
        // rest still hold what that slot needs.
        let is_in_doubt = moves.is_stalled() && moves.outrun_by() < moves.members().quorum();
        let applied = (!moves.is_behind() || is_in_doubt).then(|| moves.applied().cut());
        let mut requests = Vec::new();
        self.lanes.retain(|run, _| lanes.get(*run).is_some());
        if std::mem::replace(&mut self.applying, applied.is_some()) != self.applying {
            self.lanes.values_mut().for_each(|fetch| fetch.filled = 0);
        }
        let doubling_max = peers.all().count().div_ceil(3);
        for (run, lane) in lanes.iter().filter(|(run, _)| *run != own) {
            let start = applied.map_or(lane.applied_somewhere(), |applied| applied.count(run));
            if start == u64::MAX {
                self.lanes.remove(&run);
                continue;
            }
            let may_double =
                self.lanes.values().filter(|fetch| fetch.relay.is_doubling()).count() < doubling_max;
            let fetch = self.lanes.entry(run).or_default();
            let delay = peers.get(run.member).map_or(Duration::ZERO, Peer::detour);
            // Asking for what waits at its owner would only double it on a link that is full.
            // If we have that batch already, the news has come over a slow link, and is no guide.
            let unsent = peers.get(run.member).and_then(|owner| owner.unsent(run));
            let sent = unsent.filter(|index| *index >= lane.first_missing()).unwrap_or(u64::MAX);
            let overdue = fetch.overdue(now, (delay, sent), run, lane, peers);
            fetch.relay.update(
                now,
                (run, lane),
                arrivals.of(run),
                overdue.is_some(),
                may_double,
                (own.member, peers),
            );
            let end = lane.end().max(lane.decided()).max(overdue.unwrap_or(0)).min(sent);
            if let Some(end) = fetch.should_ask(now, delay, lane, start..end) {
                requests.extend(fetch.ask(now, own.member, run, fetch.gaps(lane, end), peers));
            }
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
        (delay, sent): (Duration, u64),
        run: Run,
        lane: &Lane,
        peers: &Peers,
    ) -> Option<u64> {
        let furthest = peers.up().map(|(_, peer)| peer.held(run)).max().unwrap_or(0).min(sent);
        self.trailing.take_if(|(_, count)| *count <= lane.first_missing() || *count > furthest);
        if furthest <= lane.first_missing() {
            return None;
        }
        let (due, count) = *self.trailing.get_or_insert((now + delay + peers.slack(), furthest));
        (now >= due).then_some(count)
    }

    fn should_ask(&mut self, now: Duration, delay: Duration, lane: &Lane, needed: Range<u64>) -> Option<u64> {
        self.filled = self.filled.max(needed.start);
        while lane.get(self.filled).is_some() {
            self.filled += 1;
        }
        self.wanted.take_if(|(_, end)| *end <= self.filled);
        if self.filled >= needed.end {
            (self.wanted, self.asked, self.failures) = (None, None, BTreeMap::new());
            return None;
        }
        if let Some(asked) = &mut self.asked {
            // Only the first missing batch counts. A peer on a thin link may trickle later ones for ever.
            let first_in =
                |gap: &Range<u64>| lane.gaps(gap.start.max(self.filled).min(gap.end)..gap.end).next();
            let next = asked.gaps.iter().find_map(first_in).map(|gap| gap.start);
            if next != asked.next {
                (asked.next, asked.progress_at, asked.answered) = (next, now, true);
            }
            if next.is_some() && now < asked.progress_at + asked.wait {
                return None;
            }
            match asked.answered {
                true => self.failures.clear(),
                false => *self.failures.entry(asked.of).or_default() += 1,
            }

            self.asked = None;
        }
        let (due, end) = *self.wanted.get_or_insert((now + delay + GAP_WAIT, needed.end));
        (now >= due).then_some(if now < due + delay { end.min(needed.end) } else { needed.end })
    }

    /// The gaps that keep us from voting come before those that only keep us from applying.
    fn gaps(&self, lane: &Lane, end: u64) -> Vec<Range<u64>> {
        let excused = lane.applied_somewhere().clamp(self.filled, end);
        let mut room = ASKED_BATCHES_MAX;
        let clip = |gap: Range<u64>| {
            let length = room.min(gap.end - gap.start);
            room -= length;
            (length > 0).then_some(gap.start..gap.start + length)
        };
        lane.gaps(excused..end)
            .chain(lane.gaps(self.filled..excused))
            .map_while(clip)
            .take(ASKED_GAPS_MAX)
            .collect()
    }

    fn ask(
        &mut self,
        now: Duration,
        me: MemberId,
        run: Run,
        gaps: Vec<Range<u64>>,
        peers: &Peers,
    ) -> Option<Request> {
        let bulk = gaps.iter().map(|gap| gap.end - gap.start).sum::<u64>() > BULK_BATCHES;
        // A neighbour will have a batch that we just missed, even if its last status doesn't say so.
        // But several gaps mean a full link, and then every neighbour has missed much the same.
        let hopeful = self.failures.is_empty() && !bulk && gaps.len() == 1;
        let end = gaps.iter().map(|gap| gap.end).max().unwrap_or(0);
        let likely = |peer: &Peer| peer.held(run) > self.filled || (hopeful && !peer.suspects(run.member));
        let failures = |id: MemberId| self.failures.get(&id).copied().unwrap_or(0);
        let best = peers.up().min_by_key(|(id, peer)| {
            // Everyone is asked in the end: the only holder may be late, or have sealed the lane.
            let doubt = failures(*id) + u32::from(peer.is_suspected()) + if likely(peer) { 0 } else { 2 };
            let is_fit = peer.is_current() && !peer.is_full_towards(me);
            // Taking each long repair from the lane's owner spreads them over all our links.
            (
                doubt,
                !likely(peer),
                !hopeful && peer.held(run) < end,
                !is_fit,
                !(bulk && *id == run.member),
                peer.distance(),
            )
        });
        let (id, peer) = best?;
        let wait = peer.distance().min(ANSWER_WAIT * (1 + failures(id).min(64))) + 2 * peer.link.slack();
        let next = gaps.first().map(|gap| gap.start);
        self.asked =
            Some(Asked { of: id, gaps: gaps.clone(), next, wait, answered: false, progress_at: now });
        Some((id, run, gaps))
    }
}
