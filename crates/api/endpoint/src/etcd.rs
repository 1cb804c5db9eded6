//! The service as [`quorumline_etcd`] needs it. etcd's clients do less than ours, so this does the rest for them.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use axum::Router;
use axum::http::Extensions;
use parking_lot::Mutex;
use quorumline_api::append_request::Operation;
use quorumline_api::*;
use quorumline_etcd::{
    Cluster, Connect, Cursor, DETACHED_RETRY_TIME, Detached, Held, Methods, Node, Replacing,
};
use quorumline_flow::limits::RETRY_AFTER_MIN;
use quorumline_port::traffic::{KeyStart, Kind};
use quorumline_port::{Caller, errors};
use quorumline_replica::Urgency;
use quorumline_service::Service;
use quorumline_service::limits::{SHORT_READ_ENTRIES_MAX, STALE_WAIT_MAX};
use quorumline_service::pages::to_api_with_meta;
use quorumline_service::role::{with_machine, with_summary};
use quorumline_service::subscriptions::{Source, Stride, gone_as_compacted};
use quorumline_state::{Level, Resource, Revisions, Scope};
use quorumline_store::{ReadError, Store};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::limits::{CUT_OFF_FEED_MAX, CUT_OFF_LOOK_INTERVAL, DRAIN_TIME_MAX, ETCD_RETRY_TIME};
use crate::stale::StaleRanges;

/// What `etcdctl endpoint health` reads. It takes a denial for health, and any other error for sickness.
const HEALTH_KEY: &str = "health";

pub fn routes(service: &Arc<Service>, has_tls: bool, stale_ranges: Option<StaleRanges>) -> (Methods, Router) {
    // A follower has no ID, so it takes one that no member has.
    let member_id = service
        .role
        .replica_status()
        .map_or_else(|| rand::random_range(1 << 32..1 << 53), |it| u64::from(it.me.0));
    let shared = Shared {
        service: service.clone(),
        has_tls,
        member_id,
        stale_ranges,
        written: Mutex::new((0, Instant::now())),
    };
    let entrance = Arc::new(Entrance(Arc::new(shared)));
    (quorumline_etcd::methods(entrance.clone()), quorumline_etcd::router(entrance))
}

struct Shared {
    service: Arc<Service>,
    has_tls: bool,
    member_id: u64,
    stale_ranges: Option<StaleRanges>,
    /// The highest position of a write that was acknowledged here before the store had it, and until when reads wait for it.
    written: Mutex<(u64, Instant)>,
}

struct Entrance(Arc<Shared>);

impl Connect for Entrance {
    fn connect(&self, extensions: &Extensions) -> Result<Arc<dyn Node>, Error> {
        Ok(Arc::new(Agent {
            shared: self.0.clone(),
            caller: Caller::of(extensions)?,
            is_detached: false,
            denied_at: Mutex::default(),
            stride: Mutex::default(),
        }))
    }

    fn is_serving(&self) -> bool {
        self.0.service.role.is_serving()
    }
}

/// Acts for one request.
struct Agent {
    shared: Arc<Shared>,
    caller: Caller,
    /// See [`Node::detach`].
    is_detached: bool,
    /// When a barrier last confirmed that a watch has lost its right. Thousands may have, and cannot each wait for one.
    denied_at: Mutex<Option<Instant>>,
    stride: Mutex<Stride>,
}

impl Agent {
    fn service(&self) -> &Service {
        &self.shared.service
    }

    fn detached(&self, caller: Caller) -> Arc<dyn Node> {
        Arc::new(Self {
            shared: self.shared.clone(),
            caller,
            is_detached: true,
            denied_at: Mutex::default(),
            stride: Mutex::default(),
        })
    }

    /// [`Node::previous`] at a proxy.
    async fn previous_at_source(
        &self,
        source: &Source,
        changes: &[Replacing],
    ) -> Result<Vec<Option<Entry>>, Error> {
        let (keys, mut stride) = (changes.iter().map(|change| &change.key[..]), *self.stride.lock());
        let found = source.entries_at(&self.caller, keys, changes[0].replaced_as_of, &mut stride).await;
        *self.stride.lock() = stride;
        match found {
            Err(error) if error.code() == Code::Trimmed => {
                Err(source.as_compacted(&self.caller, error.first_position + 1).await)
            }
            // After any other error, etcd's clients would give up all the watches of the stream.
            found => found.map_err(|error| Error::new(Code::Unavailable, error.message)),
        }
    }

    async fn query_or_take_stale(
        &self,
        stale: &StaleRanges,
        request: QueryRequest,
    ) -> Result<QueryResponse, Error> {
        let linearizable = || self.service().reads.query(&self.caller, request.clone());
        // At the start of an outage or of the process, a refusal comes before the follower counts as cut off.
        let patient = async {
            let until = Instant::now() + CUT_OFF_FEED_MAX + 2 * CUT_OFF_LOOK_INTERVAL;
            loop {
                match linearizable().await {
                    Err(error) if error.code() == Code::Unavailable && Instant::now() < until => {}
                    answer => return answer,
                }
                sleep(CUT_OFF_LOOK_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = stale.until_cut_off(|| self.is_cut_off()) => {}
            answer = patient => return answer,
        }
        match stale.query(self.service(), &self.caller, &request).await {
            Ok(Some(found)) => Ok(found),
            // The copy's rights are those by which a stale read is judged too.
            Err(error) if error.code() == Code::Denied => Err(error),
            _ => linearizable().await,
        }
    }

    /// A revision that the copy lacks would end its stale ranges for the whole of an outage that begins now.
    async fn until_copied(&self, position: u64) -> Result<(), Error> {
        let is_copied = timeout(STALE_WAIT_MAX, self.service().position.reached(position)).await.is_ok();
        match is_copied || self.service().role.has_serving_source() {
            true => Ok(()),
            false => {
                Err(errors::outcome_unknown("a follower that was cut off before it had a copy of the write"))
            }
        }
    }

    /// Waits to try again, unless the first refusal was too long ago.
    async fn back_off(&self, refusal: &Error, first_refused: &mut Option<Instant>, is_unknown: bool) -> bool {
        let pause = Duration::from_millis(refusal.retry_after_ms.into())
            .max(RETRY_AFTER_MIN)
            .mul_f64(rand::random_range(1.0..1.5));
        let waited = first_refused.get_or_insert_with(Instant::now).elapsed();
        if self.is_detached && is_unknown {
            Box::pin(sleep(pause.max(waited.min(ETCD_RETRY_TIME) / 8))).await;
            return waited < DETACHED_RETRY_TIME;
        }
        waited + pause < ETCD_RETRY_TIME
            && Box::pin(self.service().shutdown.run_until_cancelled(sleep(pause))).await.is_some()
    }
}

#[tonic::async_trait]
impl Node for Agent {
    async fn append(&self, operation: Operation) -> Result<AppendResponse, Error> {
        let (appends, position) = (&self.service().appends, &self.service().position);
        let (mut id, mut urgency) = (appends.next_own_id(), Urgency::Fresh);
        let (mut first_refused, mut unknown) = (None, None);
        let (caller, _waiting) = appends.while_waiting(&self.caller);
        loop {
            let (sender, answer) = oneshot::channel();
            let append = AppendRequest {
                // A keep-alive is safe to repeat, and without an ID it shares a command with others.
                id: (!matches!(operation, Operation::KeepAlive(_))).then_some(id),
                operation: Some(operation.clone()),
                keeps_history: matches!(operation, Operation::Txn(_)),
                ..AppendRequest::default()
            };
            appends.start(&caller, append, urgency, Box::new(|result| drop(sender.send(result))));
            let error = match answer.await.unwrap_or_else(|_| Err(errors::outcome_unknown("shutting down"))) {
                Ok(response) => {
                    if response.as_of > position.get() && !matches!(operation, Operation::KeepAlive(_)) {
                        self.caller.see_position(response.as_of);
                        let mut written = self.shared.written.lock();
                        *written = (written.0.max(response.as_of), Instant::now() + STALE_WAIT_MAX);
                    }
                    if self.shared.stale_ranges.is_some() && !matches!(operation, Operation::KeepAlive(_)) {
                        Box::pin(self.until_copied(response.as_of)).await?;
                    }
                    if let Operation::Compact(revision) = operation {
                        self.service().reads.acknowledged_compaction.fetch_max(revision, SeqCst);
                    }
                    return Ok(response);
                }
                Err(error) => appends.handle_refusal(id, error),
            };
            let is_passing = matches!(error.code(), Code::Busy | Code::Unavailable | Code::OutcomeUnknown);
            if error.code() == Code::OutcomeUnknown {
                unknown = Some(error.clone());
            }
            if !(is_passing && self.back_off(&error, &mut first_refused, unknown.is_some()).await) {
                // A refusal says nothing of earlier attempts, so report an unknown outcome if there was one.
                return Err(unknown.unwrap_or(error));
            }
            if error.code() == Code::Busy {
                urgency = Urgency::Backlog;
            }
            if unknown.is_none() {
                id = appends.next_own_id();
            }
        }
    }

    fn detach(&self, work: Detached) {
        let (mut work, shutdown) =
            (work(self.detached(self.caller.clone())), self.service().shutdown.clone());
        self.service().detached.spawn(async move {
            if shutdown.run_until_cancelled(&mut work).await.is_none() {
                _ = timeout(DRAIN_TIME_MAX, work).await;
            }
        });
    }

    fn for_clean_up(&self) -> Arc<dyn Node> {
        self.detached(self.caller.for_clean_up())
    }

    /// Runs a query. On one connection, a stale read never goes back before an earlier answer, even one that came from
    /// a peer or a source: it fails instead.
    async fn query(&self, mut request: QueryRequest) -> Result<QueryResponse, Error> {
        if let Some(Consistency { stale: true, min_position }) = &mut request.consistency {
            *min_position = self.caller.see_position(*min_position);
        } else if let Some((stale, txn)) = self.shared.stale_ranges.as_ref().zip(request.txn.as_ref())
            && stale.covers(txn)
        {
            return Box::pin(self.query_or_take_stale(stale, request)).await;
        }
        if request.txn.as_ref().is_some_and(is_health_check)
            && let Err(Error { not_kept: true, message, .. }) = self.service().role.check_keeps(HEALTH_KEY)
        {
            return self.barrier().await.and(Err(errors::denied(message)));
        }
        self.service().reads.query(&self.caller, request).await
    }

    async fn leases(&self, mut request: LeasesRequest) -> Result<LeasesResponse, Error> {
        // etcd lists only granted leases, so a lock that a follower may not read is no reason to refuse.
        if request.lease.is_none() && request.page.is_empty() {
            request.page = quorumline_service::leases::page_from(quorumline_state::LeaseId::Granted(0));
        }
        self.service()
            .reads
            .leases(&self.caller, request)
            .await
            .inspect(|it| _ = self.caller.see_position(it.position))
    }

    async fn barrier(&self) -> Result<(), Error> {
        let Service { access, barriers, .. } = self.service();
        let passing = access.check_all_after_barrier(&self.caller, Level::Read, &[""; 0]);
        timeout(barriers.read_timeout(), passing)
            .await
            .map_err(|_| errors::unavailable("not hearing from a majority"))?
    }

    async fn reach(&self, position: u64) {
        self.service().position.reached(position).await;
    }

    async fn settle(&self) {
        let (position, until) = *self.shared.written.lock();
        if position > self.service().position.get() && Instant::now() < until {
            _ = timeout_at(until, self.service().position.reached(position)).await;
        }
    }

    fn revisions(&self) -> Result<Revisions, Error> {
        with_summary(self.service().role.store(), |summary| summary.revisions)
    }

    fn check_is_readable(&self) -> Result<(), Error> {
        self.service().role.check_is_readable()
    }

    async fn admit_watch(&self, prefix: &str) -> Result<(), Error> {
        let admit = || async {
            self.service().role.check_keeps(prefix)?;
            match self.service().access.check(&self.caller, Level::Read, prefix) {
                Ok(()) => Ok(()),
                Err(_) => self.service().access.check_after_barrier(&self.caller, Level::Read, prefix).await,
            }
        };
        self.caller.counted(Kind::Subscribe, KeyStart::of(prefix), admit).await
    }

    async fn check_may_read(&self, prefix: &str) -> Result<(), Error> {
        let access = &self.service().access;
        if self.denied_at.lock().is_some_and(|at| at.elapsed() < STALE_WAIT_MAX) {
            return access.check(&self.caller, Level::Read, prefix);
        }
        let verdict = access.check_still_reads(&self.caller, &[prefix]).await;
        verdict
            .inspect_err(|error| *self.denied_at.lock() = (error.code() == Code::Denied).then(Instant::now))
    }

    async fn follow(&self, revision: u64) -> Result<Box<dyn Cursor>, Error> {
        self.caller.meter.set_unbuffered();
        Ok(Box::new(self.service().subscriptions.cursor(self.caller.clone(), revision).await?))
    }

    fn previous_count(&self) -> usize {
        // So few can be read from the store without a change of threads.
        self.service().subscriptions.source().map_or(SHORT_READ_ENTRIES_MAX, |_| self.stride.lock().count())
    }

    async fn previous(&self, changes: Vec<Replacing>) -> Result<Vec<Option<Entry>>, Error> {
        if let Some(source) = self.service().subscriptions.source() {
            return Box::pin(self.previous_at_source(source, &changes)).await;
        }
        let read = move |store: &Store| {
            let found = changes.iter().map(|it| before_revision(store, &it.key, it.position, it.revision));
            Ok(ReadResponse { entries: found.collect::<Result<_, _>>()?, ..ReadResponse::default() })
        };
        let reader = &self.service().reads.reader;
        let found =
            gone_as_compacted(reader, &self.caller, reader.read_short(&self.caller, read).await).await?;
        Ok(found.entries.into_iter().map(|entry| Some(entry).filter(|entry| entry.position > 0)).collect())
    }

    fn forget_pages(&self) {
        self.caller.meter.forget_outbound();
    }

    fn is_short_of_memory(&self) -> bool {
        self.caller.is_near_eviction()
    }

    fn hold(&self, bytes: usize) -> Held {
        Box::new(self.caller.charge(bytes))
    }

    fn admit_inflated(&self, bytes: usize) -> bool {
        self.caller.meter.admit_inflated(bytes)
    }

    fn try_reserve(&self, bytes: usize) -> bool {
        self.caller.meter.try_reserve(bytes)
    }

    async fn reserve_afresh(&self, bytes: usize) {
        self.caller.meter.reserve_afresh(bytes).await;
    }

    async fn reserve_next(&self, bytes: usize) {
        self.caller.meter.reserve_next(bytes).await;
    }

    async fn take_turn(&self, bytes: usize) {
        let turn = self.caller.send_turn(bytes).await;
        *self.caller.meter.next_turn.lock() = Some(turn);
    }

    fn handle_shown(&self, revision: u64) {
        self.shared.stale_ranges.iter().for_each(|stale| stale.handle_shown(revision));
    }

    fn ids(&self) -> (u64, u64) {
        (self.service().role.cluster(), self.shared.member_id)
    }

    fn cluster(&self) -> Result<Cluster, Error> {
        let role = &self.service().role;
        role.check_is_member()?;
        let (replica, store) = (role.replica_status(), role.store().status());
        let members = replica.iter().flat_map(|it| &it.members.list).map(|member| quorumline_etcd::Member {
            id: member.id.0.into(),
            name: member.name.clone(),
            peer_address: member.peer_address.clone(),
            client_address: member.client_address.clone(),
            is_voter: member.disk.is_some(),
        });
        let quota =
            with_machine(role.store(), |machine| machine.quota(&Scope::Cluster)[Resource::LiveBytes])?;
        Ok(Cluster {
            members: members.collect(),
            first_proposer: replica
                .as_ref()
                .and_then(|it| it.consensus.order.first().copied())
                .map(|id| id.0.into()),
            is_serving: role.is_serving(),
            has_tls: self.shared.has_tls,
            are_disks_full: replica.as_ref().is_some_and(|it| it.space.are_disks_full),
            position: store.position,
            disk_bytes: store.disk_bytes,
            quota_bytes: replica.as_ref().map(|_| quota),
        })
    }

    fn is_cut_off(&self) -> bool {
        self.is_stale() && !self.service().role.has_source_for_appends()
    }

    fn is_stale(&self) -> bool {
        let role = &self.service().role;
        role.check_hears_the_log().is_err() || role.staleness().is_some_and(|it| it > CUT_OFF_FEED_MAX)
    }

    async fn stopping(&self) {
        self.service().shutdown.cancelled().await;
    }
}

fn is_health_check(txn: &Txn) -> bool {
    let [Op { kind: Some(op::Kind::Read(ReadOp { keys: Some(keys), .. })) }] = &txn.then[..] else {
        return false;
    };
    matches!(&keys.kind, Some(keys::Kind::Key(key)) if key == HEALTH_KEY)
}

/// The key's entry before the request that wrote it at `position`, or else an empty one. A request can write a key twice.
fn before_revision(store: &Store, key: &[u8], mut position: u64, revision: u64) -> Result<Entry, ReadError> {
    loop {
        match store.replaced_at(key, position)? {
            Some(entry) if entry.revision() == revision => position = entry.position,
            entry => return Ok(entry.as_ref().map(to_api_with_meta).unwrap_or_default()),
        }
    }
}
