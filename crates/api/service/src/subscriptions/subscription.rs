//! One subscriber: a cursor into the log, optionally after a listing at one position.

use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use prost::Message;
use quorumline_api::limits::HEARTBEAT_INTERVAL;
use quorumline_api::subscribe_response::Part;
use quorumline_api::{Ancestry, Error, Mark, SubscribeResponse, TimeSpan};
use quorumline_feed::limits::SUBSCRIPTION_BYTES_MAX;
use quorumline_follower::Prefixes;
use quorumline_port::{Caller, Portion, errors};
use quorumline_store::{Scan, Store};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::common::Common;
use super::delivery::{Delivery, Format};
use super::feeds::{Feed, Next};
use super::freshness::Interest;
use super::pacing::Pacing;
use super::page_cache::{Loan, Wanted, expired_as_trimmed};
use super::relayed::{Asker, Found, Relayed};
use super::selection::{Budget, Selection};
use super::stops::Stops;
use super::watch::{Watch, previous_gone, previous_too_large};
use crate::limits::READ_PATIENCE_MIN;
use crate::marks::{check_marks, mark_at};
use crate::role::{epochs, epochs_of_tail, gaps, is_held_up, staleness_ms, with_machine, with_summary};
use crate::subscriptions::limits::{
    FOLLOWER_SPACING, HELD_UP_PAUSE, IDLE_FOLLOWER_SPACING, IDLE_LOAN_TIME_MAX,
};

/// What a subscriber has asked for, and been allowed.
pub struct Terms {
    pub caller: Caller,
    pub prefixes: Prefixes,
    pub is_follower: bool,
    pub is_idle: bool,
    pub snapshot_by_position: bool,
    pub takes_packs: bool,
    pub watch: Watch,
    pub marks: Vec<Mark>,
    pub ancestry: Option<Ancestry>,
    pub format: Format,
    /// By [`quorumline_host::clock::since_boot`].
    pub asked_at: std::time::Duration,
    pub _place: Portion,
    pub _interest: Option<Interest>,
}

impl Terms {
    fn asker<'a>(&'a self, all: &'a Arc<Common>) -> Asker<'a> {
        (all, &self.caller, &self.prefixes, self.watch)
    }
}

pub struct Subscription {
    all: Arc<Common>,
    terms: Terms,
    feed: Feed,
    pub pacing: Option<Pacing>,
    /// While the snapshot lasts, what has not been sent.
    snapshot: Option<Wanted>,
    /// The last response was part of a snapshot. The next must be sent even if it is empty, since it ends the snapshot.
    is_after_snapshot: bool,
    /// Everything wanted up to here has been sent.
    position: u64,
    /// The position of the last response.
    sent: u64,
    /// The last entry that was sent is `continued`, so another is certain to follow.
    is_within_request: bool,
    stops: Stops,
    /// A page of the store that has not all been sent, and how many of a snapshot's entries have. It can be dropped at
    /// any time, and is then read again.
    loan: Option<(Loan, usize)>,
    /// At a proxy.
    relayed: Option<Box<Relayed>>,
    has_sent: bool,
    /// Where the log ended when it began, until it has been told that it is there. A proxy's watch waits for that with memory in hand.
    goal: Option<u64>,
    heartbeat_due: Instant,
    /// A follower's entries gather until then, unless they fill a response.
    batch_due: Instant,
}

impl Subscription {
    pub fn new(
        all: Arc<Common>,
        terms: Terms,
        (feed, relayed): (Feed, Option<Box<Relayed>>),
        position: u64,
        has_snapshot: bool,
    ) -> Self {
        Subscription {
            relayed,
            has_sent: false,
            goal: (!terms.is_follower).then(|| all.position.get()),
            all,
            terms,
            feed,
            pacing: None,
            snapshot: has_snapshot.then_some(Wanted::Snapshot(Bytes::new())),
            is_after_snapshot: false,
            position,
            sent: position,
            is_within_request: false,
            stops: Stops::default(),
            loan: None,
            heartbeat_due: Instant::now(),
            batch_due: Instant::now(),
        }
    }

    pub async fn start(
        mut self: Box<Self>,
    ) -> Result<impl Stream<Item = Result<Delivery, Error>> + use<>, Error> {
        if self.snapshot.is_some() && self.terms.snapshot_by_position {
            let prefixes = self.terms.prefixes.clone();
            let is_cheaper = move |store: &Store| store.is_cheaper_by_position(|key| prefixes.cover(key));
            if Box::pin(self.all.reader.read_in_turn(&self.terms.caller, is_cheaper)).await? {
                self.snapshot = Some(Wanted::SnapshotByPosition(Scan::default()));
            }
        }
        let first = self.next().await?;
        let rest = stream::try_unfold(self, async |mut subscription| {
            Ok(Some((subscription.next().await?, subscription)))
        });
        Ok(stream::iter([Ok(first)]).chain(rest))
    }

    async fn next(&mut self) -> Result<Delivery, Error> {
        if self.all.shutdown.is_cancelled() {
            return Err(errors::unavailable("shutting down"));
        }
        self.all.check_can_feed()?;
        self.wait_for_window().await?;
        self.loan.take_if(|(loan, _)| loan.has_expired());
        let part = if self.snapshot.is_some() { Part::Snapshot } else { Part::Tail };
        // Within a site the bytes are cheap, and compressing them would slow a snapshot.
        let is_packing = self.terms.takes_packs && !self.terms.caller.is_local();
        let (selection, mut runs, mut receipt) = loop {
            let selection = if part == Part::Snapshot {
                self.select_of_snapshot().await?
            } else {
                let selection = self.select_of_log().await?;
                let (all, Terms { watch, caller, .. }) = (&self.all, &self.terms);
                let positions = self.sent + 1..=selection.position;
                watch.check_not_lost(&all.reader, all.role.store(), caller, positions).await?;
                selection
            };
            let bytes = selection.bytes();
            let own_bytes = if is_packing { bytes } else { self.terms.format.own_bytes(&selection) };
            if self.terms.format == Format::Json
                && self.terms.watch.with_previous
                && selection.ends_within_request
            {
                return Err(previous_too_large(self.all.role.store()));
            }
            let paying =
                async { Ok(self.all.memory_pool.for_response(&self.terms.caller, bytes, own_bytes).await) };
            let receipt = self.all.unless_shutting_down(paying).await?;
            // The tail may have moved on while we waited.
            if let Some(runs) = selection.pin() {
                break (selection, runs, receipt);
            }
        };
        // `stops` reads the selection's entries below, so the pages of packed runs must last until then.
        let _pages = is_packing.then(|| selection.pin());
        let packs = if is_packing { self.all.packs.take_from(&mut runs) } else { Vec::new() };
        let shared = runs.iter().filter(|run| self.terms.format == Format::Grpc && run.is_shared());
        let (is_of_tail, has_slices) = (self.loan.is_none(), shared.clone().next().is_some());
        let tail_bytes = shared.filter(|_| is_of_tail).map(|run| run.page.encoded_len()).sum();
        self.advance(&selection)?;
        receipt.list(&self.all.memory_pool, tail_bytes, has_slices || self.loan.is_some());
        self.all.access.check_still_reads(&self.terms.caller, self.terms.prefixes.as_slice()).await?;
        let mut header = loop {
            match self.header(part) {
                Err(error) if is_held_up(self.all.role.store(), &error) => {}
                header => break header?,
            }
            sleep(HELD_UP_PAUSE).await;
        };
        (self.sent, self.has_sent, header.packs) = (self.position, true, packs);
        if self.terms.watch.with_meta {
            (header.revision, header.compacted_revision) = self.revisions(&selection).await?;
        }
        if self.terms.is_follower && part == Part::Tail {
            let (position, revision) = self.stops.last(&*self.all.role, &selection, header.revision)?;
            (header.stop_position, header.stop_revision) = (Some(position), revision);
        }
        if let Some(pacing) = &self.pacing {
            let entry_bytes: usize = runs.iter().map(|run| run.bytes).sum();
            header.wants_ack = pacing.handle_sent(header.encoded_len() + entry_bytes);
        }
        Ok(Delivery { header, runs, receipt })
    }

    async fn wait_for_window(&mut self) -> Result<(), Error> {
        let Some(pacing) = &self.pacing else { return Ok(()) };
        let wait = || self.all.unless_shutting_down(pacing.wait_for_room(&self.terms.caller));
        if self.loan.is_some() {
            if let Ok(waited) = timeout(IDLE_LOAN_TIME_MAX, wait()).await {
                return waited;
            }
            self.loan = None;
        }
        wait().await
    }

    fn budget(&self) -> Budget {
        match &self.pacing {
            Some(pacing) => Budget { bytes: pacing.response_bytes(), request_bytes: 0 },
            None => Budget {
                // A page of the store has about the right size, and leaves whole.
                bytes: match self.loan {
                    Some(_) if self.relayed.is_some() && self.snapshot.is_some() => usize::MAX,
                    Some(_) => 2 * SUBSCRIPTION_BYTES_MAX,
                    None => SUBSCRIPTION_BYTES_MAX,
                },
                request_bytes: if self.terms.is_follower {
                    0
                } else {
                    self.terms.format.request_bytes_max(self.terms.watch.with_previous)
                },
            },
        }
    }

    async fn borrow(&mut self, wanted: Wanted, position_min: u64) -> Result<Loan, Error> {
        let Terms { caller, prefixes, watch, .. } = &self.terms;
        // Box this future, or thousands of subscribers that wait for the tail would each reserve space for it.
        let page = Box::pin(self.all.page_cache.borrow(caller, prefixes, *watch, wanted, position_min));
        self.all.unless_shutting_down(Box::pin(self.all.reader.unless_disk_stalls(page))).await
    }

    async fn select_of_snapshot(&mut self) -> Result<Selection, Error> {
        if self.loan.is_none() {
            let wanted = self.snapshot.clone().expect("it is in one");
            let borrowed = match self.relayed.as_deref_mut() {
                None => self.borrow(wanted, self.position).await,
                Some(relayed) => {
                    let listing =
                        relayed.list(self.terms.asker(&self.all), wanted, self.position, self.has_sent);
                    match self.all.unless_shutting_down(Box::pin(listing)).await.transpose() {
                        Some(borrowed) => borrowed,
                        None => return Ok(Selection::empty(self.position, None)),
                    }
                }
            };
            self.loan =
                Some((borrowed.map_err(|error| expired_as_trimmed(self.all.role.store(), error))?, 0));
        }
        let (loan, sent) = self.loan.as_ref().expect("it was just borrowed");
        Ok(Selection::of_snapshot(&loan.page, *sent, self.budget().bytes))
    }

    /// The next entries, or none if a heartbeat falls due first.
    async fn select_of_log(&mut self) -> Result<Selection, Error> {
        loop {
            let selection = self.look().await?;
            let now = Instant::now();
            if selection.runs.is_empty() {
                self.move_to(&selection);
                self.loan = None;
                if self.terms.is_follower && self.position > self.sent {
                    let later = (IDLE_FOLLOWER_SPACING - FOLLOWER_SPACING) * u32::from(self.terms.is_idle);
                    self.heartbeat_due = self.heartbeat_due.min(self.batch_due + later);
                }
                let is_due = now >= self.heartbeat_due || self.goal.is_some_and(|goal| self.position >= goal);
                // A heartbeat would say that the request has ended.
                if is_due && !self.is_within_request {
                    return Ok(selection);
                }
                continue;
            }
            let may_grow =
                !selection.is_full && self.loan.is_none() && selection.bytes() < SUBSCRIPTION_BYTES_MAX / 2;
            if !(self.terms.is_follower && may_grow && now < self.batch_due) {
                return Ok(selection);
            }
            sleep_until(self.batch_due).await;
        }
    }

    async fn look(&mut self) -> Result<Selection, Error> {
        if self.loan.is_none() {
            let deadline =
                if self.is_within_request { Instant::now() + HEARTBEAT_INTERVAL } else { self.heartbeat_due };
            if self.relayed.is_some() {
                return Box::pin(self.look_at_proxy(deadline)).await;
            }
            match self.feed.next(self.position, deadline).await {
                Next::NothingUntil(position, revision) => return Ok(Selection::empty(position, revision)),
                Next::Pages(pages) => {
                    let selection =
                        Selection::of_log(&pages, self.position, &self.terms.prefixes, self.budget());
                    match selection.first().filter(|_| self.terms.watch.needs_store()) {
                        Some(first) => self.position = first - 1,
                        None => return Ok(selection),
                    }
                }
                Next::Behind => {}
            }
            let wanted =
                Wanted::Log { from: self.position + 1, request_bytes_max: self.budget().request_bytes };
            let borrowed = self.borrow(wanted, 0).await.map_err(|error| self.terms.watch.explain(error));
            self.loan = Some((borrowed.map_err(|error| previous_gone(self.all.role.store(), error))?, 0));
        }
        let (loan, _) = self.loan.as_ref().expect("it was just borrowed");
        Ok(Selection::of_log(
            std::slice::from_ref(&loan.page),
            self.position,
            &self.terms.prefixes,
            self.budget(),
        ))
    }

    async fn look_at_proxy(&mut self, deadline: Instant) -> Result<Selection, Error> {
        let (budget, all, terms) = (self.budget(), &self.all, &self.terms);
        // The first response waits to be a refusal, if the source has one.
        let patience = if self.has_sent { deadline } else { Instant::now() + READ_PATIENCE_MIN };
        let relayed = self.relayed.as_deref_mut().expect("it is at a proxy");
        let next = relayed.next(
            terms.asker(all),
            &mut self.feed,
            (self.position, budget.request_bytes),
            [deadline, patience],
        );
        let pages = match all.unless_shutting_down(next).await.map_err(|error| terms.watch.explain(error))? {
            Found::Tail(pages) => pages,
            Found::Own(page) => vec![self.loan.insert((Loan::of_own(page), 0)).0.page.clone()],
            Found::NothingUntil(position, revision) => return Ok(Selection::empty(position, revision)),
            Found::Late if self.is_within_request => all.check_hears_source().map(|()| Vec::new())?,
            Found::Late => Vec::new(),
        };
        Ok(Selection::of_log(&pages, self.position, &terms.prefixes, self.budget()))
    }

    /// The selection is being sent.
    fn advance(&mut self, selection: &Selection) -> Result<(), Error> {
        let (is_snapshot, now) = (self.snapshot.is_some(), Instant::now());
        if let Some((Loan { page, .. }, sent)) = self.loan.as_mut().filter(|_| is_snapshot) {
            *sent += selection.count();
            self.snapshot = Wanted::rest_of_snapshot(page, *sent);
        } else {
            // A follower measures its own staleness, by barriers.
            let is_heartbeat =
                selection.runs.is_empty() && !self.is_after_snapshot && !self.terms.is_follower;
            if is_heartbeat && selection.position >= self.all.position.get() {
                self.all.role.check_hears_the_log()?;
            }
            if !selection.runs.is_empty() {
                self.terms.watch.handle_entries_sent();
            }
            self.heartbeat_due = now + HEARTBEAT_INTERVAL;
            self.goal.take_if(|goal| selection.position >= *goal);
        }
        if !selection.is_full {
            self.batch_due = now + FOLLOWER_SPACING;
        }
        self.move_to(selection);
        // Keep the page only for a paced subscriber. Without acknowledgements nothing shows when to give it back.
        self.loan.take_if(|_| !selection.is_full || self.pacing.is_none());
        (self.is_within_request, self.is_after_snapshot) = (selection.ends_within_request, is_snapshot);
        Ok(())
    }

    fn move_to(&mut self, selection: &Selection) {
        if selection.position > self.position {
            // A page of the store has only the wanted entries, so it does not tell where their requests end.
            let is_guess = selection.is_full && self.loan.is_some() && !self.terms.prefixes.cover(b"");
            self.stops.handle_moved(!selection.ends_within_request && !is_guess);
        }
        self.position = selection.position;
    }

    /// The log's revision at the selection's position, and its compaction point.
    async fn revisions(&self, selection: &Selection) -> Result<(u64, u64), Error> {
        let Selection { position, revision, .. } = *selection;
        let (head, revisions) = with_summary(self.all.role.store(), |it| (it.position, it.revisions))?;
        // A subscription may begin inside a request, and then lacks some of that revision.
        let may_be_inside = selection.runs.is_empty() && !self.is_after_snapshot;
        let find = move |store: &Store| match may_be_inside {
            true if store.entry_at(position)?.is_some_and(|entry| entry.continued) => Ok(None),
            _ => store.revision_at(position),
        };
        let revision = match (position == head).then_some(revisions.current).or(revision) {
            Some(revision) => revision,
            None => Box::pin(self.all.reader.read_in_turn(&self.terms.caller, find)).await?.unwrap_or(0),
        };
        Ok((revision, revisions.compacted))
    }

    fn header(&self, part: Part) -> Result<SubscribeResponse, Error> {
        let (all, after) = (&self.all, self.sent);
        let (store, position) = (all.role.store(), self.position);
        let mut header = SubscribeResponse { part: part.into(), position, ..SubscribeResponse::default() };
        if self.terms.is_follower {
            // These let it check that the response goes on from its own history.
            let (epochs, first) = if part == Part::Tail {
                (epochs_of_tail as fn(_, _, _) -> _, after + 1)
            } else {
                (epochs as _, 0)
            };
            header.epochs = epochs(store, after, position)?;
            header.gaps = gaps(store, first..=position)?;
            header.moves = all.role.history()?;
            header.cluster_version = store.versions().cluster.0;
            header.is_checked = all.role.is_checked();
            if let Some((position, revision)) = with_machine(store, |machine| machine.uncompacted().floor())?
            {
                (header.uncompacted_position, header.uncompacted_revision) = (Some(position), revision);
            }
            header.standstills = with_machine(store, |machine| {
                machine
                    .standstills()
                    .iter()
                    .map(|it| TimeSpan { start_ms: it.start, end_ms: it.end })
                    .collect()
            })?;
            if part == Part::Snapshot {
                header.time_ms = Some(with_machine(store, |machine| machine.revisions().time_ms)?);
            }
        } else {
            check_marks(store, &self.terms.marks)?;
            (header.mark, header.ancestry) = (mark_at(store, position)?, self.terms.ancestry);
            header.clock_ms =
                quorumline_host::clock::since_boot().saturating_sub(self.terms.asked_at).as_millis().max(1)
                    as u64;
        }
        header.staleness_ms = staleness_ms(&*all.role)();
        // In this order, since a barrier says nothing of a head that was read before it passed.
        let may_lack_entries = !self.terms.is_follower && !all.freshness.is_confirmed();
        if !self.terms.is_follower && header.staleness_ms.is_none() {
            header.head_age_ms = all.freshness.staleness().map(|age| age.as_millis() as u64 + 1);
        }
        header.head = all.position.get().max(position);
        let peers_head = all.role.peers_position().max(header.head + u64::from(may_lack_entries));
        header.peers_head = if peers_head > header.head { peers_head } else { 0 };
        Ok(header)
    }
}
