//! Every decision of a subscription: which replica feeds it, what to ask for, and when to doubt that replica.
//!
//! A subscription is only a position, so it can move to whichever replica is the favourite and ask for what
//! comes next, with no gap and no repeat. Like the router, this has no I/O, clock or randomness.
//!
//! Moving is cheap for a light subscription. A follower or a heavy one (see [`Demand`]) would lose what is in flight and
//! its open window, so it stays with a source that keeps up. Either kind avoids a replica that is behind its peers,
//! and a follower also leaves a source that another has overtaken (see [`Lead`]).
//!
//! Its driver keeps one stream open, on the connection that [`Cursor::choose`] names, and calls that again
//! after each response, each error and each change of the [`Routes`].

use std::{collections::VecDeque, time::Duration};

use quorumline_api::{
    self as api, Code, SubscribeRequest, SubscribeResponse, limits::HEARTBEAT_INTERVAL,
    subscribe_response::Part,
};

use super::lacking::{Lacking, Search};
use super::{ConnectionId, Prospect, Routes, demand::Demand, lead::Lead, transit::Transit};
use crate::limits::*;
use crate::{Event, Start};

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    WantsSnapshot,
    InSnapshot { position: u64 },
    Tail,
}

pub struct Cursor {
    start: Start,
    prefix: String,
    /// A follower's, in place of `prefix`.
    prefixes: Vec<String>,
    /// The only replica that may feed it.
    pinned: Option<usize>,
    phase: Phase,
    /// The first position not yet delivered; 0 until we know where "now" is.
    next: u64,
    head: u64,
    /// The peers' head position in the latest response. It may be a guess, so a later response may lower it.
    peers_head: u64,
    /// The epochs in the latest response.
    epochs: Vec<api::Epoch>,
    /// The connection that the stream is open on, or is being opened on.
    source: Option<ConnectionId>,
    events: VecDeque<Event>,
    failures: u32,
    /// A replica to use in place of the favourite, and until when.
    detour: Option<(usize, Duration)>,
    search: Option<Search>,
    lacking: Lacking,
    /// When a follower forgets which sources have refused it, since they may gain its prefixes.
    forgives_at: Option<Duration>,
    /// Whether a tail response without entries is an event too.
    reports_progress: bool,
    demand: Demand,
    lead: Lead,
    /// When to ask for connections over QUIC again.
    wish_due: Duration,
    moved_at: Duration,
    /// Until then it neither leaves a replica for being behind, nor goes to one that is.
    settled_until: Duration,
    /// When the stream last reached the position that it was after, and the next such position.
    kept_up: Option<(Duration, u64)>,
    /// When it last changed its source, and for how long it then stays. `None` once it has caught up.
    trial: Option<(Duration, Duration)>,
    piece_at: Option<Duration>,
    transit: Transit,
    /// A snapshot has had to start again, and has not been finished since.
    has_restarted_snapshot: bool,
    heard_at: Duration,
    usual_gap: Duration,
    doubted_at: Duration,
    /// Our position at the last doubt but one, and at the last.
    doubted_positions: [u64; 2],
    /// How often we have doubted the source since we last heard from it.
    doubts: u32,
}

impl Cursor {
    pub fn new(now: Duration, start: Start, prefix: String, pinned: Option<usize>) -> Self {
        Self {
            start,
            prefix,
            prefixes: Vec::new(),
            pinned,
            phase: if start == Start::Snapshot { Phase::WantsSnapshot } else { Phase::Tail },
            next: if let Start::Position(position) = start { position.max(1) } else { 0 },
            head: 0,
            peers_head: 0,
            epochs: Vec::new(),
            source: None,
            events: VecDeque::new(),
            failures: 0,
            detour: None,
            search: None,
            lacking: Lacking::default(),
            forgives_at: None,
            reports_progress: false,
            demand: Demand::default(),
            lead: Lead::default(),
            wish_due: now,
            moved_at: now,
            settled_until: now,
            kept_up: None,
            trial: None,
            piece_at: None,
            transit: Transit::default(),
            has_restarted_snapshot: false,
            heard_at: now,
            usual_gap: Duration::ZERO,
            doubted_at: now,
            doubted_positions: [0; 2],
            doubts: 0,
        }
    }

    /// A follower's cursor goes on after `position`, and takes a snapshot only if it must.
    pub fn of_follower(now: Duration, prefixes: Vec<String>, position: u64, pinned: Option<usize>) -> Self {
        let tail = Self::new(now, Start::Position(position + 1), String::new(), pinned);
        Self { start: Start::Snapshot, prefixes, ..tail.with_progress() }
    }

    pub fn with_progress(self) -> Self {
        Self { reports_progress: true, ..self }
    }

    /// Everything wanted up to here has been delivered, or waits in [`Self::poll_event`].
    pub fn position(&self) -> u64 {
        self.next.saturating_sub(1)
    }

    /// The highest position that any source has had, or that the latest one says that it may lack.
    pub fn head(&self) -> u64 {
        self.head.max(self.peers_head)
    }

    /// For a follower: the epochs that came with the events of the latest response.
    pub fn epochs(&self) -> &[api::Epoch] {
        &self.epochs
    }

    /// Drops the events that wait, and asks for a snapshot. The caller has closed the stream.
    pub fn start_over(&mut self) {
        self.handle_stream_closed();
        self.events.clear();
        self.phase = Phase::WantsSnapshot;
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// The connection that should feed us now. If the open stream is on any other, close it.
    pub fn choose(&mut self, now: Duration, routes: &impl Routes) -> Option<ConnectionId> {
        if self.forgives_at.take_if(|at| now >= *at).is_some() {
            self.lacking.useless_before.clear();
        }
        if let Some(source) = self.source().filter(|_| self.watches_rivals()) {
            let theirs = self.rivals(now, routes).map(|replica| routes.prospect(replica).head()).max();
            self.lead.observe(now, routes.prospect(source).head(), theirs.unwrap_or(0));
        }
        let wanted = self.wanted(now, routes);
        let left = self.source.filter(|source| Some(*source) != wanted);
        if left.is_some() {
            self.handle_stream_closed();
        }
        // A snapshot that has lost its connection no longer holds the stream to that replica.
        self.source = if self.has_restarted_snapshot { self.wanted(now, routes) } else { wanted };
        if let Some((old, new)) = left.zip(self.source).filter(|(old, new)| old.replica != new.replica) {
            self.handle_moved(now, routes.prospect(old.replica), routes.prospect(new.replica));
        }
        self.source
    }

    fn handle_moved(&mut self, now: Duration, old: Prospect, new: Prospect) {
        self.moved_at = now;
        if new.behind_at.is_some() {
            self.settled_until = now + HOME_TIME_MIN;
        } else if old.behind_at.is_some() {
            self.settled_until = now + AWAY_TIME_MIN;
        }
        if self.holds_on(now) || self.trial.is_some() {
            let time = self.trial.map_or(Duration::ZERO, |(_, time)| 2 * time).max(FOLLOWER_LAG_MAX);
            let longest = if self.prefixes.is_empty() { SUBSCRIBER_TRIAL_MAX } else { FOLLOWER_TRIAL_MAX };
            self.trial = Some((now, time.max(TRIAL_ROUND_TRIPS * new.distance).min(longest)));
        } else {
            // A light subscription's first move costs it nothing. More of them may be keeping one response from ever arriving.
            self.trial = Some((now, Duration::ZERO));
        }
    }

    fn holds_on(&self, now: Duration) -> bool {
        !self.prefixes.is_empty() || self.demand.is_heavy(now)
    }

    /// Where the stream belongs, without moving it there.
    pub fn wanted(&self, now: Duration, routes: &impl Routes) -> Option<ConnectionId> {
        // Anywhere else, even over QUIC, a large response would start over beside what is left of this copy.
        if self.is_midway(now, routes) {
            return self.source;
        }
        // A snapshot stays on its connection while that lasts. Its own bulk can delay heartbeats enough to
        // change the favourite, and following that would start it over for ever.
        let in_snapshot = self.source.filter(|_| matches!(self.phase, Phase::InSnapshot { .. }));
        // It starts over once to move from TCP to QUIC, but not each time that UDP comes and goes.
        if in_snapshot.is_some_and(|source| self.has_restarted_snapshot && routes.is_open(source)) {
            return in_snapshot;
        }
        let keeping_up = self.source.filter(|source| {
            routes.connection(source.replica).is_some() && self.stays(now, routes, source.replica)
        });
        let detour =
            self.detour.filter(|&(replica, until)| now < until && routes.connection(replica).is_some());
        let held_to = self
            .pinned
            .or(self.next_to_search(now, routes))
            .or(self.overtaker(now, routes))
            .or(in_snapshot.or(keeping_up).map(|source| source.replica))
            .or(detour.map(|(replica, _)| replica));
        let replica = held_to.unwrap_or_else(|| self.best(now, routes));
        let stand_in = if self.is_useless(replica) { self.stand_in(now, routes) } else { None };
        stand_in.or_else(|| routes.connection(replica))
    }

    fn is_midway(&self, now: Duration, routes: &impl Routes) -> bool {
        let is_awaited = |replica| self.transit.is_awaited(now, routes.prospect(replica).distance);
        self.source.is_some_and(|source| routes.is_open(source) && is_awaited(source.replica))
    }

    fn watches_rivals(&self) -> bool {
        !self.prefixes.is_empty() && self.pinned.is_none() && self.phase == Phase::Tail
    }

    /// The other sources that could feed us at once. A follower does not race out of its site, where the log is on its way already.
    fn rivals(&self, now: Duration, routes: &impl Routes) -> impl Iterator<Item = usize> {
        let is_local = |replica| routes.prospect(replica).is_local();
        let stays_local = self.watches_rivals() && self.source().is_some_and(is_local);
        self.usable(now, routes)
            .filter(move |&it| Some(it) != self.source() && (!stays_local || is_local(it)))
    }

    /// The position that another source has had before ours, and when to go there. By then ours has had the time to
    /// answer a probe, and a new source has had its trial.
    fn lead_due(&self, routes: &impl Routes) -> Option<(u64, Duration)> {
        let ours = routes.prospect(self.source().filter(|_| self.watches_rivals())?);
        let (position, due) = self.lead.due(self.heard_at, self.quiet_max() + ours.round_trip + SLACK_MIN)?;
        let due = due.max(self.trial.map_or(Duration::ZERO, |(at, time)| at + time));
        (ours.head() < position && self.piece_at.is_none()).then_some((position, due))
    }

    /// The nearest source that has had a lead for too long.
    fn overtaker(&self, now: Duration, routes: &impl Routes) -> Option<usize> {
        let (position, _) = self.lead_due(routes).filter(|(_, due)| now >= *due)?;
        let ahead = self.rivals(now, routes).filter(|replica| routes.prospect(*replica).head() >= position);
        ahead.min_by_key(|replica| routes.prospect(*replica).round_trip)
    }

    /// When to choose again, unless a response or news of the routes comes first.
    pub fn next_choice(&self, now: Duration, routes: &impl Routes) -> Duration {
        let times = self.lead_due(routes).map(|(_, due)| due).into_iter().chain([self.stays_until()]);
        times.filter(|at| now < *at).fold(self.next_doubt(), Duration::min)
    }

    /// The other sources to probe at a doubt. A light follower asks them only when its stream has just gone quiet.
    pub fn also_doubted(&self, now: Duration, routes: &impl Routes) -> Vec<usize> {
        match self.watches_rivals() && (self.doubts == 1 || self.demand.is_heavy(now)) {
            true => self.standbys(now, routes),
            false => Vec::new(),
        }
    }

    fn standbys(&self, now: Duration, routes: &impl Routes) -> Vec<usize> {
        let mut others = Vec::from_iter(self.rivals(now, routes));
        others.sort_by_key(|replica| routes.prospect(*replica).distance);
        others.truncate(STANDBYS);
        others
    }

    /// The favourite, unless that is behind. But the favourite is chosen for its appends, and a heavy subscription that
    /// must leave its site goes to the nearest replica, where its window opens soonest.
    fn best(&self, now: Duration, routes: &impl Routes) -> usize {
        let favourite = routes.favourite();
        let wants_nearest = self.demand.is_heavy(now) && !routes.prospect(favourite).is_local();
        if !wants_nearest && !self.avoids(now, routes, favourite) {
            return favourite;
        }
        let rank = |&replica: &usize| {
            let is_kept = !wants_nearest && Some(replica) == self.source();
            (!is_kept, routes.prospect(replica).round_trip, replica != favourite)
        };
        self.usable(now, routes).min_by_key(rank).unwrap_or(favourite)
    }

    /// The connected replicas that could feed us at once.
    fn usable(&self, now: Duration, routes: &impl Routes) -> impl Iterator<Item = usize> {
        (0..routes.count()).filter(move |&replica| {
            let is_fit = !routes.prospect(replica).is_failing && !self.avoids(now, routes, replica);
            is_fit && !self.is_useless(replica) && routes.connection(replica).is_some()
        })
    }

    /// A replica that is behind its peers is still of use while it is ahead of us.
    fn avoids(&self, now: Duration, routes: &impl Routes, replica: usize) -> bool {
        let Some(position) = routes.prospect(replica).behind_at else { return false };
        match now < self.settled_until {
            true => self.source.is_none_or(|source| source.replica != replica),
            false => position <= self.position(),
        }
    }

    /// Whether to keep our source, whichever replica is the favourite.
    fn stays(&self, now: Duration, routes: &impl Routes, source: usize) -> bool {
        if self.piece_at.is_some_and(|at| now < at + HEARTBEAT_INTERVAL) {
            return true;
        }
        if now >= self.stays_until() || self.avoids(now, routes, source) {
            return false;
        }
        let (ours, best) = (routes.prospect(source), routes.prospect(self.best(now, routes)));
        // A replica that has just woken from a pause does not yet know that it is behind.
        let is_ready = !best.is_failing && best.position >= self.doubted_positions[0];
        let can_go_home = is_ready && (best.is_local() && !ours.is_local() || self.returns(now, ours, best));
        // A lost heartbeat makes a replica silent too, but its entries then keep coming.
        let is_quiet = now >= self.heard_at.max(self.moved_at) + PROBE_EAGER + ours.distance;
        // After several moves that did not help, our own link is probably the slow one.
        let is_patient = self.trial.is_some_and(|(at, time)| now < at + time && time > 8 * FOLLOWER_LAG_MAX);
        !can_go_home && (!ours.is_failing || !is_quiet || is_patient)
    }

    /// Whether a follower goes back to a nearer source that has recovered, where a lost packet and the next failover cost less.
    /// One of the whole log stays, since it would lag while its window opens.
    fn returns(&self, now: Duration, ours: Prospect, best: Prospect) -> bool {
        let is_free = self.watches_rivals() && !self.prefixes.iter().any(String::is_empty);
        let is_nearer = best.round_trip + MOVE_GAIN_MIN < ours.distance;
        is_free
            && now >= self.moved_at + AWAY_TIME_MIN
            && is_nearer
            && best.head() >= self.doubted_positions[1]
    }

    /// The replicas to which the driver should keep a connection over QUIC, for [`HEAVY_MEMORY`] from now. Opening one takes
    /// four round trips, so a heavy subscription has them ready before its source fails. Call this after each response.
    pub fn poll_quic_wishes(&mut self, now: Duration, routes: &impl Routes) -> Vec<usize> {
        let is_heavy = self.demand.is_heavy(now);
        if now < self.wish_due || !(is_heavy || self.demand.is_held_back(now)) {
            return Vec::new();
        }
        self.wish_due = now + HEARTBEAT_INTERVAL;
        let wishes = if is_heavy && self.pinned.is_none() { self.standbys(now, routes) } else { Vec::new() };
        wishes.into_iter().chain(self.source()).filter(|it| !routes.prospect(*it).is_local()).collect()
    }

    /// The replica that the stream is open on.
    pub fn source(&self) -> Option<usize> {
        self.source.map(|source| source.replica)
    }

    fn is_useless(&self, replica: usize) -> bool {
        self.lacking.is_useless(replica, self.next)
    }

    /// A connection that may have what we need: the present one if it will do, or else the nearest that serves.
    fn stand_in(&self, now: Duration, routes: &impl Routes) -> Option<ConnectionId> {
        let rank = |&replica: &usize| (Some(replica) != self.source(), routes.prospect(replica).distance);
        let serving = self.usable(now, routes).min_by_key(rank);
        let replicas = serving.into_iter().chain(self.source()).chain(0..routes.count());
        replicas.filter(|replica| !self.is_useless(*replica)).find_map(|replica| routes.connection(replica))
    }

    /// If the error says that `source` lacks what we need, notes that, and says whether another replica may have it.
    fn passes_over(
        &mut self,
        now: Duration,
        routes: &impl Routes,
        source: Option<ConnectionId>,
        error: &api::Error,
    ) -> bool {
        let Some(source) = source.filter(|_| self.pinned.is_none()) else {
            return false;
        };
        if !self.prefixes.is_empty() {
            self.lacking.useless_before.insert(source.replica, u64::MAX);
            self.forgives_at = Some(now + DETOUR);
            // A source that is cut off may never refuse, and the follower must learn that it should ask for less.
            self.usable(now, routes).next().is_some()
        } else if error.not_kept {
            self.lacking.useless_before.insert(source.replica, u64::MAX);
            // Every replica has every key, so one that is not connected yet is worth waiting for.
            (0..routes.count()).any(|replica| !self.is_useless(replica))
        } else if error.code() == Code::Trimmed {
            self.lacking.handle_trimmed(source.replica, self.next, error);
            self.stand_in(now, routes).is_some()
        } else {
            false
        }
    }

    /// Each failure gives the turn to another of the sources that may still have what we need.
    fn next_to_search(&self, now: Duration, routes: &impl Routes) -> Option<usize> {
        let search = self.search.as_ref().filter(|search| now < search.until)?;
        let mut sources = (0..routes.count()).map(|step| (self.failures as usize + step) % routes.count());
        sources.find(|source| !search.trimmed_at.contains(source) && routes.connection(*source).is_some())
    }

    /// Notes that `source` has trimmed what we need, and says whether another is still worth asking.
    fn searches_on(&mut self, now: Duration, routes: &impl Routes, source: Option<ConnectionId>) -> bool {
        let has_log = !self.prefixes.is_empty() && self.phase == Phase::Tail && self.position() > 0;
        let Some(source) = source.filter(|_| has_log && self.pinned.is_none()) else { return false };
        self.search.get_or_insert_default().handle_trimmed(now, source.replica);
        self.search.take_if(|it| it.trimmed_at.len() == routes.count() || now >= it.until).is_none()
    }

    /// Until when it may stay with its source, whichever replica is the favourite. Choose again at that time.
    ///
    /// One lost packet makes a heartbeat a round trip late, and so changes the favourite. For a call that costs a duplicate.
    /// For the log it would cost all that is in flight, and then many round trips until the new window has grown.
    ///
    /// A subscriber that is behind finds every source late. So until it has caught up, each move doubles the stay.
    pub fn stays_until(&self) -> Duration {
        let keeps_up_until = self.kept_up.map_or(Duration::ZERO, |(at, _)| at + FOLLOWER_LAG_MAX);
        let trial_until = self.trial.map_or(Duration::ZERO, |(at, time)| at + time);
        keeps_up_until
            .max(trial_until)
            .max(self.piece_at.map_or(Duration::ZERO, |at| at + HEARTBEAT_INTERVAL))
    }

    /// When the latest piece of an unfinished request came, if there is one. Any subscriber stays while pieces keep
    /// coming: elsewhere the request would start over, and on a thin link it might never end.
    pub fn handle_piece(&mut self, at: Option<Duration>) {
        self.piece_at = at;
    }

    /// Likewise for the fragments of one large response.
    pub fn handle_transit(&mut self, transit: Transit) {
        self.transit = transit;
    }

    /// How long to wait before opening a stream.
    pub fn pause(&self) -> Duration {
        if self.failures > 0 { backoff(self.failures) } else { Duration::ZERO }
    }

    /// What opens a stream. `seen` is the highest position that the session has been shown.
    pub fn request(&self, cluster: u64, seen: u64) -> SubscribeRequest {
        let snapshot = self.phase != Phase::Tail;
        SubscribeRequest {
            // A follower needs the epoch at its own position, to check the snapshot against its copy.
            from: if snapshot && self.prefixes.is_empty() { seen.saturating_add(1) } else { self.next },
            prefix: self.prefix.clone(),
            prefixes: self.prefixes.clone(),
            snapshot,
            cluster,
            ..SubscribeRequest::default()
        }
    }

    /// Whether to ask for compressed entries. A source learns that we are at its site only from calls, which never come over QUIC.
    pub fn takes_packs(&self, routes: &impl Routes) -> bool {
        !self.prefixes.is_empty() && self.source().is_some_and(|source| !routes.prospect(source).is_local())
    }

    /// When [`Self::poll_doubt`] will next say yes.
    pub fn next_doubt(&self) -> Duration {
        let quiet = match self.doubts {
            0 => self.quiet_max(),
            doubts => backoff(doubts + 2),
        };
        (self.lead.unsure_since(self.heard_at).max(self.doubted_at) + quiet).min(self.next_routine_doubt())
    }

    /// For how long the stream may be quiet before we doubt its source.
    fn quiet_max(&self) -> Duration {
        (self.usual_gap * 4).clamp(PROBE_EAGER, HEARTBEAT_INTERVAL * 5 / 4)
    }

    /// A heavy subscription must soon learn that its source has fallen behind, or that its home has caught up.
    fn next_routine_doubt(&self) -> Duration {
        self.doubted_at + if self.demand.is_heavy(self.doubted_at) { PROBE_HEAVY } else { PROBE_ACTIVE }
    }

    /// Whether to have the router probe the favourite and the source now. A subscriber makes no calls, so it checks
    /// on them when the stream goes quiet, and every few seconds in any case.
    pub fn poll_doubt(&mut self, now: Duration) -> bool {
        let is_due = now >= self.next_doubt();
        if is_due {
            let is_routine = now >= self.next_routine_doubt();
            self.doubts = if is_routine { 0 } else { self.doubts.saturating_add(1).min(16) };
            self.doubted_at = now;
            self.doubted_positions = [self.doubted_positions[1], self.position()];
        }
        is_due
    }

    /// `seen` is as for [`Self::request`]. A follower's barriers keep it near the end of the log.
    pub fn handle_response(&mut self, now: Duration, seen: u64, response: SubscribeResponse) {
        (self.failures, self.doubts) = (0, 0);
        self.demand.handle_response(now, &response);
        self.lead.handle_response(now, response.position, response.head);
        if self.search.take_if(|_| response.position >= self.next).is_some() {
            self.detour = self.source.map(|source| (source.replica, now + DETOUR));
        }
        let gap = now.saturating_sub(self.heard_at).min(HEARTBEAT_INTERVAL);
        self.usual_gap = (self.usual_gap * 7 + gap) / 8;
        self.heard_at = now;
        (self.head, self.peers_head) = (self.head.max(response.position_shown()), response.peers_head);
        // A follower that reaches its goal late is still behind, and its next source must get a longer trial.
        let kept_up = self.kept_up.filter(|(at, _)| self.prefixes.is_empty() || now < *at + FOLLOWER_LAG_MAX);
        let caught_up_at = kept_up.map_or(response.head, |(_, goal)| goal.min(response.head));
        self.trial.take_if(|_| response.part() == Part::Tail && response.position >= caught_up_at);
        let (part, SubscribeResponse { entries, position, epochs, .. }) = (response.part(), response);
        self.epochs = epochs;
        if self.phase == Phase::WantsSnapshot {
            self.events.push_back(Event::SnapshotBegin);
            self.phase = Phase::InSnapshot { position };
        }
        match (part, self.phase) {
            (Part::Snapshot, _) => {
                // A follower's snapshot may move on.
                if !self.prefixes.is_empty() {
                    self.phase = Phase::InSnapshot { position };
                }
                self.events.push_back(Event::Snapshot { entries, position });
                return;
            }
            (Part::Tail, Phase::InSnapshot { position }) => {
                self.events.push_back(Event::SnapshotEnd { position })
            }
            (Part::Tail, _) => {}
        }
        (self.phase, self.has_restarted_snapshot) = (Phase::Tail, false);
        if self.holds_on(now) && self.kept_up.is_none_or(|(_, goal)| position >= goal) {
            self.kept_up = Some((now, seen.max(position + 1)));
        }
        self.next = self.next.max(position + 1);
        if !entries.is_empty() || self.reports_progress {
            self.events.push_back(Event::Entries(entries));
        }
    }

    /// The stream has ended with an error, which is given back if another stream would not help.
    pub fn handle_error(
        &mut self,
        now: Duration,
        routes: &impl Routes,
        seen: u64,
        error: api::Error,
    ) -> Result<(), api::Error> {
        let source = self.source;
        self.handle_stream_closed();
        self.failures += 1;
        match error.code() {
            Code::Unavailable | Code::Busy if self.failures > 2 => self.try_another(now, routes),
            Code::OutcomeUnknown | Code::Busy | Code::Unavailable => {}
            // We have seen the position, so it is this replica that is behind.
            Code::FuturePosition if self.next <= seen.saturating_add(1) => {}
            Code::Trimmed if self.searches_on(now, routes, source) => {}
            Code::Trimmed if self.start == Start::Snapshot => self.phase = Phase::WantsSnapshot,
            _ if self.passes_over(now, routes, source, &error) => {}
            _ if error.not_kept => return Err(self.lacking.trimmed(self.next).cloned().unwrap_or(error)),
            _ => return Err(error),
        }
        Ok(())
    }

    /// Call it after each wait for a response, once that has been handled.
    pub fn check_progress(&mut self, now: Duration, routes: &impl Routes) -> Result<(), api::Error> {
        let has_pieces = self.piece_at.is_some_and(|at| now < at + HEARTBEAT_INTERVAL);
        self.lacking.check(now, self.next, has_pieces || self.is_midway(now, routes))
    }

    fn handle_stream_closed(&mut self) {
        (self.source, self.doubts, self.lead) = (None, 0, Lead::default());
        self.has_restarted_snapshot |= matches!(self.phase, Phase::InSnapshot { .. });
        if self.phase != Phase::Tail {
            self.phase = Phase::WantsSnapshot;
        }
    }

    /// The favourite may commit well and yet lack the part of the log that we need, or room for us, so others get a turn.
    fn try_another(&mut self, now: Duration, routes: &impl Routes) {
        let last = self.detour.map_or(routes.favourite(), |(replica, _)| replica);
        let mut others = (1..=routes.count()).map(|step| (last + step) % routes.count());
        let next = others.find(|&replica| routes.connection(replica).is_some() && !self.is_useless(replica));
        self.detour = next.map(|replica| (replica, now + DETOUR));
    }
}
