//! Following the log. A subscription is only a position, so it moves to whichever replica is the
//! favourite and asks for what comes next: no gap and no repeat.

use std::{collections::VecDeque, time::Duration};

use quorumline_api::{
    self as api, Code, Entry, SubscribeRequest, SubscribeResponse, limits::HEARTBEAT_INTERVAL,
    subscribe_response::Part,
};
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until},
};
use tonic::{Streaming, transport::Channel};

use crate::{
    Client, Error,
    limits::{DETOUR, PROBE_ACTIVE, PROBE_EAGER, backoff},
    net::{
        driver::{Input, LinkState, View},
        link,
    },
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// Every entry from this position on.
    Position(u64),
    /// From wherever the replica is when [`Subscription::next`] is first called.
    Now,
    /// The latest entry of every key, then everything after that. If the subscriber falls behind the
    /// retained log it gets a new snapshot, where the other two end with [`Error::Trimmed`].
    Snapshot,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// The next entries of the log. Never empty, except from [`crate::Upstream::follow`].
    Entries(Vec<Entry>),
    /// Forget every key, and any snapshot that had not ended.
    SnapshotBegin,
    /// Some of the keys, as of `position`.
    Snapshot { entries: Vec<Entry>, position: u64 },
    /// Those were all the keys. The log goes on after `position`.
    SnapshotEnd { position: u64 },
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    WantsSnapshot,
    InSnapshot { position: u64 },
    Tail,
}

/// One connection to one replica.
#[derive(Clone, Copy, PartialEq)]
struct Source {
    replica: usize,
    generation: u64,
}

pub struct Subscription {
    client: Client,
    view: watch::Receiver<View>,
    start: Start,
    prefix: String,
    /// A follower's, in place of `prefix`.
    prefixes: Vec<String>,
    phase: Phase,
    /// The first position not yet delivered; 0 until we know where "now" is.
    next: u64,
    stream: Option<(Streaming<SubscribeResponse>, Source)>,
    events: VecDeque<Event>,
    failures: u32,
    /// A replica to use in place of the favourite, and until when.
    detour: Option<(usize, Instant)>,
    heard_at: Instant,
    staleness: Option<Duration>,
    usual_gap: Duration,
    doubted_at: Instant,
}

impl Client {
    /// Follows the entries whose keys begin with `prefix`; an empty one is the whole log.
    pub fn subscribe(&self, start: Start, prefix: impl Into<String>) -> Subscription {
        Subscription {
            client: self.clone(),
            view: self.shared.driver.view.clone(),
            start,
            prefix: prefix.into(),
            prefixes: Vec::new(),
            phase: if start == Start::Snapshot { Phase::WantsSnapshot } else { Phase::Tail },
            next: if let Start::Position(position) = start { position.max(1) } else { 0 },
            stream: None,
            events: VecDeque::new(),
            failures: 0,
            detour: None,
            heard_at: Instant::now(),
            staleness: None,
            usual_gap: Duration::ZERO,
            doubted_at: Instant::now(),
        }
    }
}

impl Subscription {
    /// Goes on after `position`, and takes a snapshot only if it must.
    pub(crate) fn of_follower(client: &Client, prefixes: Vec<String>, position: u64) -> Self {
        client.see(position);
        Self { start: Start::Snapshot, prefixes, ..client.subscribe(Start::Position(position + 1), "") }
    }

    /// After [`Event::Entries`]: everything wanted up to here has been delivered.
    pub fn position(&self) -> u64 {
        self.next.saturating_sub(1)
    }

    /// If the last word came from a follower: it had every append acknowledged longer ago than this,
    /// not counting the time that the word took to reach [`Self::next`].
    pub fn staleness(&self) -> Option<Duration> {
        Some(self.staleness? + self.heard_at.elapsed())
    }

    /// Waits for the next event, through any outage. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Result<Event, Error> {
        loop {
            if let Some(event) = self.events.pop_front() {
                return Ok(event);
            }
            let doubt_at = self.doubt_due();
            let held_to = self.held_to();
            let best = source(&self.view.borrow(), held_to);
            let wanted = best.as_ref().map(|(_, source)| *source);
            if self.stream.as_ref().is_some_and(|(_, ours)| Some(*ours) != wanted) {
                self.drop_stream();
                continue;
            }
            let request = self.request();
            let (client, view, doubted_at) = (&self.client, &mut self.view, &mut self.doubted_at);
            let moved = async {
                tokio::select! {
                    () = doubt(client, doubt_at, doubted_at) => {}
                    _ = view.wait_for(|view| source(view, held_to).map(|(_, source)| source) != wanted) => {}
                }
            };
            let received = tokio::select! {
                biased;
                received = receive(&mut self.stream, best, request, self.failures) => received,
                () = moved => continue,
            };
            match received {
                Ok(response) => self.handle_response(response),
                Err(error) => self.handle_error(error)?,
            }
        }
    }

    /// A snapshot stays on its connection while that lasts. Its own bulk can delay pulses enough to change
    /// the favourite, and following that would start it over for ever.
    fn held_to(&self) -> Option<usize> {
        let in_snapshot = self.stream.as_ref().filter(|_| matches!(self.phase, Phase::InSnapshot { .. }));
        let is_up = |replica: usize| matches!(self.view.borrow().links[replica], LinkState::Up { .. });
        let detour = self.detour.filter(|&(replica, until)| Instant::now() < until && is_up(replica));
        self.client
            .pinned
            .or(in_snapshot.map(|(_, source)| source.replica))
            .or(detour.map(|(replica, _)| replica))
    }

    /// The favourite may commit well and yet lack the part of the log that we need, so others get a turn.
    fn try_another(&mut self) {
        let view = self.view.borrow();
        let last = self.detour.map_or(view.favourite, |(replica, _)| replica);
        let mut others = (1..=view.links.len()).map(|step| (last + step) % view.links.len());
        let next = others.find(|&replica| matches!(view.links[replica], LinkState::Up { .. }));
        self.detour = next.map(|replica| (replica, Instant::now() + DETOUR));
    }

    fn request(&self) -> SubscribeRequest {
        let snapshot = self.phase != Phase::Tail;
        SubscribeRequest {
            from: if snapshot { self.client.seen() + 1 } else { self.next },
            prefix: self.prefix.clone(),
            prefixes: self.prefixes.clone(),
            snapshot,
            cluster: self.view.borrow().cluster,
        }
    }

    /// A subscriber makes no calls, so it has the router check on the replica when things go quiet.
    fn doubt_due(&mut self) -> Instant {
        if self.doubted_at.elapsed() > PROBE_ACTIVE {
            self.doubted_at = Instant::now();
            let _ = self.client.shared.driver.inputs.try_send(Input::Doubt);
        }
        self.heard_at.max(self.doubted_at)
            + (self.usual_gap * 4).clamp(PROBE_EAGER, HEARTBEAT_INTERVAL * 5 / 4)
    }

    fn drop_stream(&mut self) {
        self.stream = None;
        if self.phase != Phase::Tail {
            self.phase = Phase::WantsSnapshot;
        }
    }

    fn handle_response(&mut self, response: SubscribeResponse) {
        self.failures = 0;
        self.usual_gap = (self.usual_gap * 7 + self.heard_at.elapsed().min(HEARTBEAT_INTERVAL)) / 8;
        self.heard_at = Instant::now();
        self.staleness = response.staleness_ms.map(Duration::from_millis);
        let (part, SubscribeResponse { entries, position, .. }) = (response.part(), response);
        if self.phase == Phase::WantsSnapshot {
            self.events.push_back(Event::SnapshotBegin);
            self.phase = Phase::InSnapshot { position };
        }
        match (part, self.phase) {
            (Part::Snapshot, _) => return self.events.push_back(Event::Snapshot { entries, position }),
            (Part::Tail, Phase::InSnapshot { position }) => {
                self.events.push_back(Event::SnapshotEnd { position })
            }
            (Part::Tail, _) => {}
        }
        self.phase = Phase::Tail;
        self.next = self.next.max(position + 1);
        self.client.see(position);
        if !entries.is_empty() || !self.prefixes.is_empty() {
            self.events.push_back(Event::Entries(entries));
        }
    }

    fn handle_error(&mut self, error: api::Error) -> Result<(), Error> {
        self.drop_stream();
        self.failures += 1;
        match error.code() {
            Code::Unavailable if self.failures > 2 => self.try_another(),
            Code::OutcomeUnknown | Code::Busy | Code::Unavailable => {}
            // We have seen the position, so it is this replica that is behind.
            Code::FuturePosition if self.next <= self.client.seen() + 1 => {}
            Code::Trimmed if self.start == Start::Snapshot => self.phase = Phase::WantsSnapshot,
            _ => return Err(error.into()),
        }
        Ok(())
    }
}

/// The next response, from the open stream or else a new one.
async fn receive(
    stream: &mut Option<(Streaming<SubscribeResponse>, Source)>,
    source: Option<(Channel, Source)>,
    request: SubscribeRequest,
    failures: u32,
) -> Result<SubscribeResponse, api::Error> {
    let (responses, _) = match (stream, source) {
        (Some(open), _) => open,
        (_, None) => std::future::pending().await,
        (stream, Some((channel, source))) => {
            if failures > 0 {
                sleep(backoff(failures)).await;
            }
            stream.insert((link::log(channel).subscribe(request).await?.into_inner(), source))
        }
    };
    responses.message().await?.ok_or_else(|| api::Error::new(Code::Unavailable, "the replica is stopping"))
}

/// Never returns.
async fn doubt(client: &Client, mut due: Instant, doubted_at: &mut Instant) {
    for round in 3.. {
        sleep_until(due).await;
        let _ = client.shared.driver.inputs.try_send(Input::Doubt);
        *doubted_at = Instant::now();
        due = *doubted_at + backoff(round);
    }
}

fn source(view: &View, held_to: Option<usize>) -> Option<(Channel, Source)> {
    let replica = held_to.unwrap_or(view.favourite);
    match &view.links[replica] {
        LinkState::Up { channel, generation } => {
            Some((channel.clone(), Source { replica, generation: *generation }))
        }
        _ => None,
    }
}
