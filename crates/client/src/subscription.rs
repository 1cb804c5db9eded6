//! Following the log. The [`Cursor`] decides where the entries come from, and this file does its I/O.

use std::time::Duration;

use quorumline_api as api;
use quorumline_api::{Mark, SubscribeResponse};
use tokio::{sync::watch, time::sleep_until};

use crate::event::{Event, Start};
use crate::moment::Moment;
use crate::net::driver::{LinkState, View};
pub use crate::net::feed::FedBy;
use crate::net::feed::{Feed, Progress};
use crate::net::input::Input;
use crate::routing::{ConnectionId, Cursor, Prospect, Routes};
use crate::{Client, Error};

/// What [`Client::watch`] is to follow. Its entries have their metadata, which tells an expiry from a delete.
#[derive(Clone, Debug)]
pub struct Watch {
    pub keys: api::Keys,
    /// Each entry of the log also has the one that it replaced.
    pub with_previous: bool,
    /// If not 0, no entry of an earlier revision is delivered, and [`Start::Now`] begins at this one.
    pub from_revision: u64,
}

impl Watch {
    pub fn new(keys: impl Into<api::Keys>) -> Self {
        Self { keys: keys.into(), with_previous: false, from_revision: 0 }
    }
}

/// A position, and what a response has said of the log there.
#[derive(Clone, Copy, Default)]
struct AsOf {
    position: u64,
    revision: u64,
    compacted_revision: u64,
    time_ms: Option<u64>,
}

pub struct Subscription {
    client: Client,
    view: watch::Receiver<View>,
    cursor: Cursor,
    /// It trails the cursor's position while events wait there.
    position: u64,
    reports_progress: bool,
    with_meta: bool,
    is_idle: bool,
    heard_at: Moment,
    /// The connection of the last response, unless that stream has ended.
    heard_on: Option<ConnectionId>,
    stream: Option<(Feed, ConnectionId)>,
    fed_by: Option<FedBy>,
    /// The mark of the last response. The session's mark may be too far ahead for a replica to check.
    mark: Option<Mark>,
    gaps: Vec<api::Gap>,
    moves: u64,
    cluster_version: u32,
    /// A watch's, in place of the cursor's prefix.
    keys: Option<api::Keys>,
    with_previous: bool,
    from_revision: u64,
    from_time_ms: u64,
    /// As of the last event, and of the last response. They differ while the end of a snapshot is the last event, since it
    /// takes the first response of the tail to show that.
    as_of: AsOf,
    received_as_of: AsOf,
    is_checked: bool,
    uncompacted_floor: Option<(u64, u64)>,
    standstills: Vec<std::ops::Range<u64>>,
    /// What the last response said.
    staleness: Option<Duration>,
    claim: Option<Claim>,
    with_ancestry: bool,
    /// Its first snapshot is still to come. That is a read, and so tells the session if it has seen entries that are lost.
    is_read: bool,
    pub(crate) ancestry: Option<api::Ancestry>,
}

/// A node's word that every append which was acknowledged before some moment is at or before `head`.
#[derive(Clone, Copy)]
pub(crate) struct Claim {
    pub head: u64,
    made_at: Moment,
    age_then: Duration,
}

impl Claim {
    /// How long ago that moment was.
    pub fn age(&self) -> Duration {
        self.age_then + self.made_at.elapsed()
    }
}

impl Client {
    /// Follows the entries whose keys begin with `prefix`; an empty one is the whole log.
    pub fn subscribe(&self, start: Start, prefix: impl Into<String>) -> Subscription {
        let cursor = Cursor::new(self.clock(), start, prefix.into(), self.pinned);
        Subscription { is_read: start == Start::Snapshot, ..Subscription::new(self, cursor) }
    }

    /// Follows one key, a range, or [several prefixes](api::Keys::prefixes) in one order.
    pub fn watch(&self, start: Start, watch: Watch) -> Subscription {
        let Watch { keys, with_previous, from_revision } = watch;
        let all = self.subscribe(start, "").with_meta().with_previous(with_previous);
        Subscription { keys: Some(keys), ..all.not_before_revision(from_revision) }
    }

    /// A mirror's watch: without metadata, and with progress and ancestry.
    pub(crate) fn follow_keys(&self, start: Start, keys: api::Keys) -> Subscription {
        Subscription {
            keys: Some(keys),
            with_ancestry: true,
            is_read: false,
            ..self.subscribe(start, "").with_progress()
        }
    }

    fn clock(&self) -> Duration {
        self.shared.driver.began.elapsed()
    }
}

impl Subscription {
    fn new(client: &Client, cursor: Cursor) -> Self {
        Self {
            client: client.clone(),
            view: client.shared.driver.view.clone(),
            position: cursor.position(),
            reports_progress: false,
            heard_at: Moment::now(),
            heard_on: None,
            cursor: cursor.with_progress(),
            stream: None,
            fed_by: None,
            mark: None,
            gaps: Vec::new(),
            moves: 0,
            cluster_version: 0,
            keys: None,
            with_previous: false,
            from_revision: 0,
            from_time_ms: 0,
            with_meta: false,
            is_idle: false,
            as_of: AsOf::default(),
            received_as_of: AsOf::default(),
            is_checked: false,
            uncompacted_floor: None,
            standstills: Vec::new(),
            staleness: None,
            claim: None,
            with_ancestry: false,
            is_read: false,
            ancestry: None,
        }
    }

    /// Goes on after `position`, and takes a snapshot only if it must.
    pub(crate) fn of_follower(client: &Client, prefixes: Vec<String>, position: u64) -> Self {
        client.shared.seen.raise(position);
        Self::new(client, Cursor::of_follower(client.clock(), prefixes, position, client.pinned))
            .with_progress()
    }

    /// Entries then have their author, time and revision, as those of a watch always do.
    #[must_use]
    pub fn with_meta(self) -> Self {
        Self { with_meta: true, ..self }
    }

    /// See [`Watch::with_previous`]. Unlike a watch, a subscription also has the rights and the entries without a key.
    #[must_use]
    pub fn with_previous(self, with_previous: bool) -> Self {
        Self { with_previous, ..self }
    }

    /// See [`Watch::from_revision`].
    #[must_use]
    pub fn not_before_revision(self, from_revision: u64) -> Self {
        Self { from_revision, ..self }
    }

    /// For a proxy: unless this is 0, [`Start::Now`] begins at this time, in milliseconds since 1970.
    #[must_use]
    pub fn since_time_ms(self, from_time_ms: u64) -> Self {
        Self { from_time_ms, ..self }
    }

    /// Makes [`Self::next`] also return an empty [`Event::Entries`] about once a second while no entry has the prefix,
    /// so that a loop over the events can save [`Self::position`] or export [`Self::lag`].
    pub fn with_progress(self) -> Self {
        Self { reports_progress: true, ..self }
    }

    /// Everything wanted up to here has been delivered, so a later subscription can start one beyond it.
    /// It also advances while [`Self::next`] waits on a quiet prefix. It is 0 until a snapshot has ended.
    pub fn position(&self) -> u64 {
        self.position
    }

    /// Where the log ended when a replica last sent us anything, or 0 before that. A replica that cannot confirm where
    /// the log ends names one position more than it has.
    pub fn head(&self) -> u64 {
        self.cursor.head()
    }

    /// By how many positions the subscriber trails [`Self::head`], as it does when its link or its user is slower than the log.
    /// It is at least 1 while no replica is feeding the subscription.
    pub fn lag(&self) -> u64 {
        let is_fed = self.stream.as_ref().is_some_and(|(_, connection)| self.heard_on == Some(*connection));
        self.head().saturating_sub(self.position).max(u64::from(!is_fed))
    }

    /// The age of the response that [`Self::next`] last took, which is how old [`Self::lag`] is. A replica that is in touch
    /// with the cluster sends one every second, so more than a few seconds means an outage, or a large event on a thin link.
    pub fn silence(&self) -> Duration {
        self.heard_at.elapsed()
    }

    /// While a large event is arriving, how long ago its latest part came.
    pub fn since_last_part(&self) -> Option<Duration> {
        let Progress { piece_at, transit } = progress_of(self.stream.as_ref());
        piece_at.max(transit.fragment_at()).map(|at| self.client.clock().saturating_sub(at))
    }

    /// If the last response came from a follower, a bound on its staleness: it had every append that was acknowledged
    /// longer ago than this.
    pub fn staleness(&self) -> Option<Duration> {
        self.staleness.map(|staleness| staleness + self.heard_at.elapsed())
    }

    /// That of the last response.
    pub(crate) fn claim(&self) -> Option<Claim> {
        self.claim
    }

    /// For a watch or a follower: the log's revision at the position of the last event, or 0 if that is not known.
    pub fn revision(&self) -> u64 {
        self.as_of.revision
    }

    /// Likewise, the compaction point.
    pub fn compacted_revision(&self) -> u64 {
        self.as_of.compacted_revision
    }

    /// For a follower, in a snapshot: a time that no wanted entry up to its position is later than.
    pub fn snapshot_time_ms(&self) -> Option<u64> {
        self.as_of.time_ms
    }

    /// For a follower: whether the latest event's source is a replica, or a follower that has checked its copy for what
    /// earlier releases got wrong.
    pub fn is_source_checked(&self) -> bool {
        self.is_checked
    }

    /// For a follower: the position and the revision from which the latest event's source is to keep all history.
    pub fn uncompacted_floor(&self) -> Option<(u64, u64)> {
        self.uncompacted_floor
    }

    /// For a follower: the spans, in milliseconds since 1970, during which the time of its source's log stood still.
    pub fn standstills(&self) -> &[std::ops::Range<u64>] {
        &self.standstills
    }

    /// For a follower: the epochs that came with the latest event.
    pub fn epochs(&self) -> &[api::Epoch] {
        self.cursor.epochs()
    }

    /// For a follower: the cluster version that came with the latest event.
    pub fn cluster_version(&self) -> u32 {
        self.cluster_version
    }

    /// For a follower: when the history of the latest event's source began.
    pub fn moves(&self) -> u64 {
        self.moves
    }

    /// For a follower: the jumps in positions that came with the latest event.
    pub fn gaps(&self) -> &[api::Gap] {
        &self.gaps
    }

    /// For a follower: drops what has not been delivered, and goes on with a snapshot.
    pub fn start_over(&mut self) {
        (self.stream, self.heard_on) = (None, None);
        self.cursor.start_over();
    }

    /// For a follower: says whether it can do with fewer responses without entries. A change opens the stream again.
    pub fn set_idle(&mut self, is_idle: bool) {
        // A snapshot, or what comes in pieces or fragments, would start over.
        let Progress { piece_at, transit } = progress_of(self.stream.as_ref());
        let is_midway = self.position == 0 || piece_at.is_some() || transit.is_midway();
        if is_idle != self.is_idle && !is_midway {
            (self.is_idle, self.stream) = (is_idle, None);
        }
    }

    /// Where its stream was last opened.
    pub fn fed_by(&self) -> Option<FedBy> {
        self.fed_by
    }

    /// Waits for the next event, through any outage. After a restore it ends with [`Error::WrongCluster`]. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Result<Event, Error> {
        loop {
            if let Some(event) = self.poll_event() {
                return Ok(event);
            }
            if self.view.borrow().is_refused {
                return Err(self.client.refusal());
            }
            if let Some(received) = self.receive_or_move().await {
                self.handle_received(received)?;
                if self.heard_on.is_some() && std::mem::take(&mut self.is_read) {
                    self.client.tell_of_loss()?;
                }
            }
            self.cursor.check_progress(self.client.clock(), &*self.view.borrow())?;
        }
    }

    fn handle_received(&mut self, received: Result<SubscribeResponse, api::Error>) -> Result<(), api::Error> {
        let received = received.and_then(|response| {
            self.client.shared.driver.history.admit(response.mark)?;
            self.mark = response.mark.or(self.mark);
            self.gaps.clone_from(&response.gaps);
            self.moves = response.moves;
            self.uncompacted_floor = response.uncompacted_position.zip(Some(response.uncompacted_revision));
            self.standstills = response.standstills.iter().map(|span| span.start_ms..span.end_ms).collect();
            self.is_checked = response.is_checked || response.staleness_ms.is_none();
            self.cluster_version = response.cluster_version;
            Ok(response)
        });
        self.client.shared.seen.handle_received(&received);
        match received {
            Ok(response) => self.handle_response(response),
            Err(error) => {
                (self.stream, self.heard_on) = (None, None);
                let (now, seen) = (self.client.clock(), self.client.seen());
                self.cursor.handle_error(now, &*self.view.borrow(), seen, error)?;
            }
        }
        Ok(())
    }

    fn poll_event(&mut self) -> Option<Event> {
        let event = self.cursor.poll_event()?;
        self.position = match event {
            // It is the last event of its response.
            Event::Entries(_) => self.cursor.position(),
            Event::SnapshotEnd { position } => position,
            Event::SnapshotBegin | Event::Snapshot { .. } => 0,
        };
        if !matches!(event, Event::SnapshotEnd { .. }) {
            self.as_of = self.received_as_of;
        }
        let is_progress = matches!(&event, Event::Entries(entries) if entries.is_empty());
        (self.reports_progress || !is_progress).then_some(event)
    }

    fn handle_response(&mut self, response: SubscribeResponse) {
        (self.staleness, self.ancestry) =
            (response.staleness_ms.map(Duration::from_millis), response.ancestry);
        self.heard_at = self.stream.as_ref().map_or_else(Moment::now, |(feed, _)| feed.made_at);
        self.heard_on = self.stream.as_ref().map(|(_, connection)| *connection);
        let age = self.staleness.or(response.head_age_ms.map(Duration::from_millis));
        self.claim = age.map(|age_then| Claim { head: response.head, made_at: self.heard_at, age_then });
        let SubscribeResponse { position, revision, compacted_revision, time_ms, .. } = response;
        let known = Some(self.received_as_of).filter(|known| known.position == position && revision == 0);
        let revision = known.map_or(revision, |known| known.revision);
        self.received_as_of = AsOf { position, revision, compacted_revision, time_ms };
        self.cursor.handle_response(self.client.clock(), self.client.seen(), response);
    }

    /// The next response, or `None` if it is time to choose the source again.
    async fn receive_or_move(&mut self) -> Option<Result<SubscribeResponse, api::Error>> {
        let Self { client, view, cursor, stream, fed_by, mark, keys, with_meta, is_idle, .. } = self;
        let chosen_at = client.clock();
        let Progress { piece_at, transit } = progress_of(stream.as_ref());
        cursor.handle_piece(piece_at);
        cursor.handle_transit(transit);
        let wanted = {
            let view = view.borrow();
            let wanted = cursor.choose(chosen_at, &*view);
            for replica in cursor.poll_quic_wishes(chosen_at, &*view) {
                client.shared.driver.wish_for_quic(replica);
            }
            stream.take_if(|(_, ours)| Some(*ours) != wanted);
            if let Some(source) = wanted.filter(|_| stream.is_none())
                && let LinkState::Up { channel, quic, .. } = &view.links[source.replica]
            {
                let quic = quic.as_ref().filter(|(_, generation)| *generation == source.generation);
                let (channel, is_quic) = quic.map_or((channel, false), |(channel, _)| (channel, true));
                let fed_by = *fed_by.insert(FedBy { address: source.replica, is_quic });
                tracing::debug!(
                    source = source.replica,
                    is_quic,
                    after = cursor.position(),
                    "opening a stream"
                );
                let mut request = cursor.request(view.cluster, client.seen());
                request.with_meta |= *with_meta;
                request.is_idle = *is_idle;
                request.snapshot_by_position = !request.prefixes.is_empty();
                request.takes_packs = cursor.takes_packs(&*view);
                request.keys = keys.clone();
                (request.with_previous, request.with_ancestry) = (self.with_previous, self.with_ancestry);
                request.from_revision = self.from_revision;
                request.from_time_ms = self.from_time_ms;
                request.marks.extend([*mark, client.shared.driver.history.mark()].into_iter().flatten());
                let feed =
                    Feed::open(&client.shared.driver, fed_by, channel.clone(), request, cursor.pause());
                *stream = Some((feed, source));
            }
            wanted
        };
        if cursor.poll_doubt(chosen_at) {
            let rivals = cursor.also_doubted(chosen_at, &*view.borrow());
            for replica in [cursor.source()].into_iter().chain(rivals.into_iter().map(Some)) {
                client.shared.driver.inputs.hint(Input::Doubt(replica));
            }
        }
        let choose_at = cursor.next_choice(chosen_at, &*view.borrow());
        tokio::select! {
            biased;
            Some(received) = async { Some(stream.as_mut()?.0.next().await) } => Some(received),
            () = sleep_until(client.shared.driver.began + choose_at) => None,
            _ = view.wait_for(|view| view.is_refused || cursor.wanted(client.clock(), view) != wanted) => None,
        }
    }
}

fn progress_of(stream: Option<&(Feed, ConnectionId)>) -> Progress {
    stream.map(|(feed, _)| feed.progress()).unwrap_or_default()
}

impl Routes for View {
    fn count(&self) -> usize {
        self.links.len()
    }

    fn favourite(&self) -> usize {
        self.favourite
    }

    fn connection(&self, replica: usize) -> Option<ConnectionId> {
        match self.links[replica] {
            LinkState::Up { quic: Some((_, generation)), .. } | LinkState::Up { generation, .. } => {
                Some(ConnectionId { replica, generation })
            }
            _ => None,
        }
    }

    fn prospect(&self, replica: usize) -> Prospect {
        self.prospects[replica]
    }

    fn is_open(&self, connection: ConnectionId) -> bool {
        let is_tcp = matches!(self.links[connection.replica], LinkState::Up { generation, .. } if generation == connection.generation);
        is_tcp || self.connection(connection.replica) == Some(connection)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Config, moment::SUSPENDED};

    #[tokio::test]
    async fn the_end_of_a_snapshot_has_the_snapshots_revision() {
        use api::subscribe_response::Part::{Snapshot, Tail};
        let client = Client::new(Config::new(["127.0.0.1:1"])).unwrap();
        let (mut subscription, mut seen) =
            (client.subscribe(Start::Snapshot, "").with_progress(), Vec::new());
        for (part, position, revision) in [(Snapshot, 7, 5), (Snapshot, 7, 0), (Tail, 9, 6)] {
            let part = part.into();
            subscription.handle_response(SubscribeResponse {
                part,
                position,
                revision,
                ..Default::default()
            });
            while subscription.poll_event().is_some() {
                seen.push((subscription.position(), subscription.revision()));
            }
        }
        assert_eq!(seen, [(0, 5), (0, 5), (0, 5), (7, 5), (9, 6)]);
    }

    #[tokio::test]
    async fn a_subscriptions_staleness_counts_a_suspension() {
        let hour = Duration::from_secs(3600);
        let mut subscription = Client::new(Config::new(["127.0.0.1:1"])).unwrap().subscribe(Start::Now, "");
        for suspended in [hour, 2 * hour] {
            subscription.handle_response(SubscribeResponse { staleness_ms: Some(5), ..Default::default() });
            assert!(subscription.staleness().unwrap() < hour);
            SUSPENDED.set(suspended);
            assert!(subscription.staleness().unwrap() > hour);
        }
    }
}
