//! Which peers to ask for the missing batches of one lane.
//!
//! A few batches are asked of the one peer that can send them soonest. Many are split among all who have them, so
//! a replica that was away fills all of its links. Each peer has at most one request at a time, and its *window*,
//! the most batches in that request, follows the speed at which it has answered.
//!
//! Every request has a fixed deadline, which partial answers do not extend. Otherwise a peer that sent one batch now
//! and then could slow us down indefinitely. For the same reason a peer that keeps failing is asked for the batches
//! that we need last. Two such peers could otherwise take turns holding up the first batches while a healthy peer was
//! busy.
//!
//! What a late peer has already sent will arrive twice if its request moves, so a move is a hedge. Without the budget for
//! one, we repeat the request in case it was lost. That costs nothing, since a peer skips what it has in flight.
//!
//! A link is idle for a round trip between two requests. If only lagging peers have the batches, no store can apply the log
//! without them, and every append waits for this fetch. A request is then extended while most of it is still under way.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use quorumline_agreement::limits::{ASKED_BATCHES_MAX, ASKED_GAPS_MAX};
use quorumline_agreement::{Incarnation, Lane, MemberId};

use super::budget::LaneBudget;
use crate::peers::{Peer, Peers};

/// A peer's first window. If more batches than this are missing, we assume that we were away, and not that packets were
/// lost.
const WINDOW_AT_FIRST: u64 = 64;

/// After this many failures in a row, a peer leaves the first batches to one that has done better: at least its next window.
const FAILURES_BORNE: u32 = 2;

/// After so many retry delays, a request moves to another peer even if the budget is spent.
const HOLD_RETRY_DELAYS: u32 = 4;

/// How many batches we ask several peers for at once.
const SHARED_BATCHES_MAX: u64 = 16;

type Gaps = Vec<Range<u64>>;

/// What we want of one lane.
pub(super) struct Wanted {
    /// The batches among which a gap is worth asking for.
    pub due: Range<u64>,
    /// Those of them that we keep in the WAL alone.
    pub spilled: Gaps,
    /// A supplier will deliver the batches from this one on, so asking for them is a hedge.
    pub owed_from: u64,
    pub is_catching_up: bool,
    pub has_idle_links: bool,
}

#[derive(Debug, Default)]
pub(super) struct Requests {
    sources: BTreeMap<MemberId, Source>,
}

#[derive(Debug)]
struct Source {
    window: u64,
    /// How many requests in a row the peer has failed to answer in time.
    failures: u32,
    request: Option<Request>,
}

#[derive(Debug)]
struct Request {
    asked_at: Duration,
    repeated_at: Duration,
    batches: u64,
    /// The requested batches that have not arrived, and when the first of them last changed.
    gaps: Gaps,
    progress_at: Duration,
    /// One past the last batch that it names, and when that batch came.
    end: u64,
    ended_at: Option<Duration>,
}

impl Requests {
    /// Returns the new requests for the gaps in the `due` batches. Each replaces the last one to that peer.
    pub fn tick(
        &mut self,
        now: Duration,
        (incarnation, lane): (Incarnation, &Lane),
        Wanted { due, spilled, owed_from, is_catching_up, has_idle_links }: Wanted,
        lane_budget: &mut LaneBudget,
        (me, peers): (MemberId, &Peers),
    ) -> BTreeMap<MemberId, Gaps> {
        let (mut asked, mut has_moved) = (BTreeMap::new(), false);
        for (id, source) in &mut self.sources {
            let peer = peers.get(*id);
            if let Some(request) = source.request.as_mut().filter(|_| !spilled.is_empty()) {
                request.gaps = request.gaps.drain(..).flat_map(|gap| without(gap, &spilled)).collect();
            }
            if !source.is_overdue(now, lane, due.start, is_catching_up, peer) {
                continue;
            }
            let request = source.request.as_mut().expect("it is overdue");
            let first = request.gaps[0].start;
            // A request that was a hedge has been paid for, and a peer that lacks the batches sends nothing.
            let may_deliver = first < owed_from
                && peer.is_some_and(|peer| {
                    peer.is_up() && !peer.cannot_hear_us(now) && peer.held(incarnation) > first
                })
                && now < request.asked_at + HOLD_RETRY_DELAYS * peers.pace().retry_delay;
            let cost = if may_deliver { count(&request.gaps).min(WINDOW_AT_FIRST) } else { 0 };
            if cost <= lane_budget.batches() {
                lane_budget.spend(cost);
                has_moved = true;
                source.end_request(now, peer);
                asked.insert(*id, Gaps::new());
            } else {
                request.repeated_at = now;
                asked.insert(*id, request.gaps.clone());
            }
        }
        if has_idle_links
            && !is_catching_up
            && lane_budget.batches() >= SHARED_BATCHES_MAX
            && let Some(id) = self.outrun(now, incarnation, (me, peers))
        {
            let source = self.sources.get_mut(&id).expect("it has a request");
            lane_budget.spend(source.request.as_ref().map_or(0, |request| count(&request.gaps)));
            source.end_request(now, peers.get(id));
            asked.insert(id, Gaps::new());
        }
        let urgent_from = self.urgent_from((incarnation, lane), peers);
        for id in self.to_extend(incarnation, peers) {
            let more = affordable(self.unasked(lane, &due, urgent_from, &spilled), owed_from, 0);
            let source = self.sources.get_mut(&id).expect("it has a request");
            asked.extend(source.extend_request(now, more, peers.get(id)).map(|gaps| (id, gaps)));
        }
        if due.is_empty() && self.pending().next().is_none() {
            self.sources.clear();
        }
        while !due.is_empty()
            && peers.up().any(|(id, peer)| self.may_ask(now, id, peer, incarnation, due.start))
        {
            // The newest batches may be at their owner alone, which must not keep the others from sending the older ones.
            let to_apply = due.start..lane.applied_somewhere().clamp(due.start, due.end);
            let choose = |range: &Range<u64>| {
                let gaps = affordable(
                    self.unasked(lane, range, urgent_from, &spilled),
                    owed_from,
                    lane_budget.batches(),
                );
                Some((self.best_source(now, incarnation, &gaps, (me, peers))?, gaps))
            };
            let Some((id, gaps)) = choose(&due).or_else(|| choose(&to_apply)) else { break };
            let Some(gaps) = Some(self.share_of(id, gaps)).filter(|gaps| !gaps.is_empty()) else { break };
            let source = self.sources.entry(id).or_insert(Source::NEW);
            lane_budget.spend(gaps.iter().map(|gap| gap.end.saturating_sub(gap.start.max(owed_from))).sum());
            source.request = Some(Request::new(now, gaps.clone()));
            asked.insert(id, gaps.clone());
            if std::mem::take(&mut has_moved) && has_idle_links && !is_catching_up {
                asked.extend(self.ask_all_holders(
                    now,
                    incarnation,
                    clip(gaps, SHARED_BATCHES_MAX),
                    lane_budget,
                    peers,
                ));
            }
        }
        asked
    }

    /// The part of the gaps to ask this peer for.
    fn share_of(&self, id: MemberId, gaps: Gaps) -> Gaps {
        let Source { failures, window, .. } = *self.sources.get(&id).unwrap_or(&Source::NEW);
        let better = self.sources.values().filter(|it| it.request.is_some() && it.failures < failures);
        match better.map(|it| it.window).max().filter(|_| failures >= FAILURES_BORNE) {
            Some(left) => {
                let batches = window.min(count(&gaps).saturating_sub(left));
                clip_from_end(gaps, batches)
            }
            None => clip(gaps, window),
        }
    }

    /// A peer that has been asked for a few batches, although a nearer one has since got them and would answer sooner.
    ///
    /// An owner's status is the first to show a batch, so the owner is often asked first, however far away it is.
    fn outrun(
        &self,
        now: Duration,
        incarnation: Incarnation,
        (me, peers): (MemberId, &Peers),
    ) -> Option<MemberId> {
        let is_outrun = |request: &Request, asked: &Peer| {
            let is_sooner = |(id, peer): (MemberId, &Peer)| {
                now + peer.answer_time() < request.asked_at + asked.round_trip()
                    && self.may_ask(now, id, peer, incarnation, request.gaps[0].start)
                    && self.sources.get(&id).is_none_or(|source| source.failures == 0)
                    && !peer.is_full_towards(me)
            };
            request.batches <= SHARED_BATCHES_MAX && !request.gaps.is_empty() && peers.up().any(is_sooner)
        };
        self.sources
            .iter()
            .find_map(|(id, it)| is_outrun(it.request.as_ref()?, peers.get(*id)?).then_some(*id))
    }

    /// The peers that have sent a third of their request, and have further batches that no current peer has.
    fn to_extend(&self, incarnation: Incarnation, peers: &Peers) -> Vec<MemberId> {
        let is_due = |id, request: &Request| {
            let has_more = |peer: &Peer| peer.held(incarnation) > request.end;
            3 * count(&request.gaps) <= 2 * request.batches
                && peers.get(id).is_some_and(has_more)
                && !peers.alive().any(|(_, peer)| peer.is_current() && has_more(peer))
        };
        let due =
            self.sources.iter().filter(|(id, it)| it.request.as_ref().is_some_and(|it| is_due(**id, it)));
        due.map(|(id, _)| *id).collect()
    }

    /// Hedges these few batches at every free peer that has them. If we asked in turn, a minority's deadlines would add up.
    fn ask_all_holders(
        &mut self,
        now: Duration,
        incarnation: Incarnation,
        gaps: Gaps,
        lane_budget: &mut LaneBudget,
        peers: &Peers,
    ) -> Vec<(MemberId, Gaps)> {
        let mut asked = Vec::new();
        for (id, peer) in peers.up() {
            let has_failed = self.sources.get(&id).is_some_and(|source| source.failures > 0);
            if !has_failed
                && self.may_ask(now, id, peer, incarnation, gaps[0].start)
                && count(&gaps) <= lane_budget.batches()
            {
                lane_budget.spend(count(&gaps));
                self.sources.entry(id).or_insert(Source::NEW).request = Some(Request::new(now, gaps.clone()));
                asked.push((id, gaps.clone()));
            }
        }
        asked
    }

    fn pending(&self) -> impl Iterator<Item = &Request> {
        self.sources.values().filter_map(|source| source.request.as_ref())
    }

    /// Whether to send this peer a request. If none is pending, any peer may get it, since the only holder may be late
    /// or may have sealed the lane. Further requests go only to peers that certainly have the batch, and hear us.
    fn may_ask(
        &self,
        now: Duration,
        id: MemberId,
        peer: &Peer,
        incarnation: Incarnation,
        index: u64,
    ) -> bool {
        let is_free = self.sources.get(&id).is_none_or(|source| source.request.is_none());
        let is_sure =
            !peer.is_suspected() && !peer.cannot_hear_us(now) && peer.surely_has(incarnation, index);
        (self.pending().next().is_none() || (is_free && is_sure))
            && !peer.may_have_dropped(incarnation, index)
    }

    /// Where requests begin. Batches that keep us from voting come before those that only keep us from applying. But a lagging
    /// peer reads batches back from its WAL only once we have applied nearly all before them, so it is asked in order.
    fn urgent_from(&self, (incarnation, lane): (Incarnation, &Lane), peers: &Peers) -> u64 {
        let current = peers.alive().filter(|(_, peer)| peer.is_current());
        let is_ignored = self.sources.values().any(|source| source.failures >= FAILURES_BORNE);
        match current.map(|(_, peer)| peer.held(incarnation)).max() {
            Some(held) if held > lane.applied_somewhere() || !is_ignored => lane.applied_somewhere(),
            _ => 0,
        }
    }

    /// The gaps that no request covers, first those from `urgent_from` on.
    fn unasked(
        &self,
        lane: &Lane,
        due: &Range<u64>,
        urgent_from: u64,
        spilled: &Gaps,
    ) -> impl Iterator<Item = Range<u64>> {
        let mut covered: Gaps =
            self.pending().flat_map(|request| &request.gaps).chain(spilled).cloned().collect();
        covered.sort_by_key(|gap| gap.start);
        let urgent_from = urgent_from.clamp(due.start, due.end);
        let missing = lane.gaps(urgent_from..due.end).chain(lane.gaps(due.start..urgent_from));
        missing.flat_map(move |gap| without(gap, &covered))
    }

    fn best_source(
        &self,
        now: Duration,
        incarnation: Incarnation,
        gaps: &Gaps,
        (me, peers): (MemberId, &Peers),
    ) -> Option<MemberId> {
        let (first, end) = (gaps.first()?.start, gaps.iter().map(|gap| gap.end).max()?);
        let is_absence = count(gaps) > WINDOW_AT_FIRST;
        // A neighbour will have a batch that we just missed, even if its last status doesn't say so.
        // But several gaps mean a full link, and then every neighbour has missed much the same.
        let is_hopeful =
            self.sources.values().all(|source| source.failures == 0) && !is_absence && gaps.len() == 1;
        let is_likely = |peer: &Peer| {
            peer.held(incarnation) > first || (is_hopeful && !peer.suspects(incarnation.member))
        };
        let failures = |id| self.sources.get(id).map_or(0, |source| source.failures);
        let candidates: Vec<_> =
            peers.up().filter(|(id, peer)| self.may_ask(now, *id, peer, incarnation, first)).collect();
        let best = candidates.iter().min_by_key(|(id, peer)| {
            let doubt = failures(id) + u32::from(peer.is_suspected()) + if is_likely(peer) { 0 } else { 2 };
            let is_fit = peer.is_current() && !peer.is_full_towards(me);
            (doubt, !is_likely(peer), !is_hopeful && peer.held(incarnation) < end, !is_fit, peer.distance())
        });
        best.map(|(id, _)| *id)
    }
}

impl Request {
    fn new(now: Duration, gaps: Gaps) -> Self {
        let (batches, end) = (count(&gaps), gaps.last().map_or(0, |gap| gap.end));
        Self { asked_at: now, repeated_at: now, batches, gaps, progress_at: now, end, ended_at: None }
    }

    /// When the peer had sent all of it. It sends in order, so what is missing before the last batch was lost on the way.
    fn served_at(&self) -> Option<Duration> {
        self.ended_at.filter(|_| 2 * count(&self.gaps) <= self.batches)
    }
}

impl Source {
    const NEW: Self = Self { window: WINDOW_AT_FIRST, failures: 0, request: None };

    /// Ends the request if it is answered, and returns whether it is overdue. Nothing below `filled` is needed.
    ///
    /// The next batch is due within the peer's answer time, and the last within a retry delay more. The window is
    /// what the peer would send in half of that retry delay, at the speed that it has just shown.
    ///
    /// A catch-up's batches come at the link's spare rate, with pauses, and our requests for the lanes take turns. So
    /// a peer that we hear has no deadline for the next of those, and a retry delay more for the last.
    fn is_overdue(
        &mut self,
        now: Duration,
        lane: &Lane,
        filled: u64,
        is_catching_up: bool,
        peer: Option<&Peer>,
    ) -> bool {
        let Some(request) = &mut self.request else { return false };
        let missing = |gap: &Range<u64>| lane.gaps(gap.start.max(filled).min(gap.end)..gap.end);
        let gaps: Gaps = request.gaps.iter().flat_map(missing).collect();
        if gaps.first().map(|gap| gap.start) != request.gaps.first().map(|gap| gap.start) {
            request.progress_at = now;
        }
        request.gaps = gaps;
        let (answer_time, retry_delay) =
            peer.map_or_else(Default::default, |peer| (peer.answer_time(), peer.pace().retry_delay));
        let is_spare = is_catching_up
            && request.gaps.first().is_some_and(|gap| gap.start < lane.applied_somewhere())
            && peer.is_some_and(|peer| !peer.is_suspected());
        if is_spare && request.gaps.last().is_some_and(|gap| gap.end != request.end) {
            request.ended_at.get_or_insert(now);
        }
        let deadline = match is_spare {
            true => request.asked_at + 2 * retry_delay + answer_time,
            false => request.progress_at.min(request.asked_at + retry_delay) + answer_time,
        };
        let is_overdue = now >= deadline.max(request.repeated_at + answer_time);
        // The link gets the time to resend what was lost.
        if request.gaps.is_empty() || request.served_at().is_some_and(|at| now >= at + answer_time) {
            self.end_request(now, peer);
            return false;
        }
        is_overdue
    }

    /// Fills the window up with some `more` batches, and returns the request that then replaces the present one.
    fn extend_request(&mut self, now: Duration, more: Gaps, peer: Option<&Peer>) -> Option<Gaps> {
        let request = self.request.as_ref().filter(|request| request.progress_at > request.asked_at)?;
        let left = count(&request.gaps);
        let fitting =
            (request.batches - left) as f64 * window_time(peer).div_duration_f64(now - request.asked_at);
        let window = (fitting as u64).clamp(self.window, 2 * self.window).min(ASKED_BATCHES_MAX);
        let more = Some(clip(more, window.saturating_sub(left))).filter(|more| !more.is_empty())?;
        let gaps = Gaps::from_iter(request.gaps.iter().cloned().chain(more).take(ASKED_GAPS_MAX));
        *self = Self { window, failures: 0, request: Some(Request::new(now, gaps.clone())) };
        Some(gaps)
    }

    fn end_request(&mut self, now: Duration, peer: Option<&Peer>) {
        let Some(request) = self.request.take() else { return };
        let is_answered = request.gaps.is_empty() || request.served_at().is_some();
        let took = request.served_at().unwrap_or(now) - request.asked_at;
        let speed_up = window_time(peer).div_duration_f64(took).min(2.0);
        let fitting = ((request.batches - count(&request.gaps)) as f64 * speed_up) as u64;
        // A request that was smaller than the window says nothing against the window, unless it was slow.
        let window = if is_answered && speed_up >= 1.0 { self.window.max(fitting) } else { fitting };
        let window = window.clamp(self.window.div_ceil(2), ASKED_BATCHES_MAX);
        *self = Self { window, failures: if is_answered { 0 } else { self.failures + 1 }, request: None };
    }
}

/// A window is what the peer sends in this time.
fn window_time(peer: Option<&Peer>) -> Duration {
    peer.map_or(Duration::ZERO, |peer| peer.answer_time() + peer.pace().retry_delay / 2)
}

fn count(gaps: &Gaps) -> u64 {
    gaps.iter().map(|gap| gap.end - gap.start).sum()
}

/// The gaps for one request: all their batches before `owed_from`, and at most `hedges` of the rest.
fn affordable(gaps: impl Iterator<Item = Range<u64>>, owed_from: u64, mut hedges: u64) -> Gaps {
    let take = |gap: Range<u64>| {
        let free_end = owed_from.clamp(gap.start, gap.end);
        let hedged = hedges.min(gap.end - free_end);
        hedges -= hedged;
        Some(gap.start..free_end + hedged).filter(|gap| !gap.is_empty())
    };
    gaps.filter_map(take).take(ASKED_GAPS_MAX).collect()
}

/// The first `batches` of the gaps.
fn clip(gaps: Gaps, mut batches: u64) -> Gaps {
    let take = |gap: Range<u64>| {
        let length = batches.min(gap.end - gap.start);
        batches -= length;
        (length > 0).then_some(gap.start..gap.start + length)
    };
    gaps.into_iter().map_while(take).collect()
}

/// The last `batches` of the gaps.
fn clip_from_end(gaps: Gaps, batches: u64) -> Gaps {
    let mut skipped = count(&gaps).saturating_sub(batches);
    let take = |gap: Range<u64>| {
        let length = skipped.min(gap.end - gap.start);
        skipped -= length;
        Some(gap.start + length..gap.end).filter(|rest| !rest.is_empty())
    };
    gaps.into_iter().filter_map(take).collect()
}

/// The parts of `range` outside the `covered` ranges, which are sorted.
fn without(range: Range<u64>, covered: &Gaps) -> Gaps {
    let (mut parts, mut next) = (Gaps::new(), range.start);
    for cover in covered.iter().filter(|cover| cover.start < range.end && range.start < cover.end) {
        parts.push(next..cover.start);
        next = next.max(cover.end);
    }
    parts.push(next..range.end);
    parts.retain(|part| part.start < part.end);
    parts
}
