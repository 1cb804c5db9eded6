//! Get, read and list: wait until the store is recent enough, then read it.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use quorumline_api::*;
use quorumline_follower::Prefixes;
use quorumline_port::{Caller, Charge, Pool, Portion, errors, traffic};
use quorumline_state::{Level, Machine, RIGHTS_PREFIX, Revisions};
use quorumline_store::Store;
use tokio::time::timeout;

use super::access::Access;
use super::barrier::Barriers;
use super::lacking::mismatch;
use super::lease_snapshots::LeaseSnapshots;
use super::marks::{check_marks, end_of_loss};
use super::pages::{NextPage, check_length, converter, count_max, list_keys};
use super::pass_on::{behind, consistency, pass_on};
use super::position::Position;
use super::present::read_present;
use super::role::{Role, epochs, staleness_ms, unless_lagging, with_machine, with_summary};
use super::roster::Roster;
use super::store_reader::StoreReader;
use crate::limits::{OPEN_READS_MAX, READ_OVERHEAD_BYTES, RESPONSE_BYTES_MAX, STALE_WAIT_MAX};

pub struct Reads {
    pub(super) role: Arc<dyn Role>,
    pub(super) position: Position,
    pub(super) barriers: Arc<Barriers>,
    pub(super) access: Access,
    pub reader: StoreReader,
    pub(super) roster: Arc<Roster>,
    pub(super) lease_snapshots: LeaseSnapshots,
    /// The highest compaction that this node has acknowledged to a client of etcd. A follower's store may not have it yet.
    pub acknowledged_compaction: AtomicU64,
    /// Places for open reads. Linearizable ones pile up while the replica is cut off, which is just when stale
    /// ones matter most, so each kind has its own.
    stale_places: Pool,
    linearizable_places: Pool,
}

impl Reads {
    pub fn new(
        role: Arc<dyn Role>,
        position: Position,
        barriers: Arc<Barriers>,
        access: Access,
        reader: StoreReader,
    ) -> Self {
        let (stale_places, linearizable_places) = (Pool::new(OPEN_READS_MAX), Pool::new(OPEN_READS_MAX));
        Self {
            role,
            position,
            barriers,
            access,
            reader,
            roster: Arc::default(),
            lease_snapshots: LeaseSnapshots::default(),
            acknowledged_compaction: 0.into(),
            stale_places,
            linearizable_places,
        }
    }

    pub async fn get(&self, caller: &Caller, request: GetRequest) -> Result<GetResponse, Error> {
        let is_followers = request.with_epochs || !request.report.is_empty();
        let kind = if is_followers { traffic::Kind::Follower } else { traffic::Kind::Get };
        caller.counted(kind, traffic::KeyStart::of(&request.key), || self.answer_get(caller, request)).await
    }

    async fn answer_get(&self, caller: &Caller, request: GetRequest) -> Result<GetResponse, Error> {
        if !request.report.is_empty() {
            self.authorize_early(caller, &[RIGHTS_PREFIX])?;
            self.roster.handle_report(std::time::Instant::now(), &caller.service, &request.report)?;
        }
        if request.key.is_empty() {
            return Err(errors::empty_key());
        }
        // The mirror has each right as it is now, though not its past.
        if self.passes_on(&[&request.key]) && !request.key.starts_with(RIGHTS_PREFIX) {
            return match Box::pin(self.read_at_source(
                caller,
                &[&request.key],
                call::Request::Get(request.clone()),
            ))
            .await?
            {
                answer::Response::Get(response) => Ok(response),
                _ => Err(mismatch()),
            };
        }
        let session = request.consistency.filter(|_| !request.with_epochs).unwrap_or_default();
        let key = [&request.key];
        let _place = tokio::select! {
            biased;
            place = self.prepare_here(caller, &key, request.consistency, request.with_epochs) => {
                place.map_err(|error| errors::unless_successors(error, session.min_position))?
            }
            Some(response) = self.barrier_ahead(caller, &request) => return Ok(response),
        };
        // Read the revisions before the key, so that they are from no later position.
        let revisions = request
            .with_epochs
            .then(|| with_summary(self.role.store(), |summary| summary.revisions))
            .transpose()?;
        let (key, to_api) = (request.key.clone(), converter(request.with_meta));
        let get = move |store: &Store| {
            let found = store.get(key.as_bytes())?;
            Ok(GetResponse {
                entry: found.entry.as_ref().map(to_api),
                position: found.position,
                ..GetResponse::default()
            })
        };
        let (response, staleness_ms) =
            self.fetch(caller, &request.key, self.reader.read_short(caller, get)).await?;
        let Some(Revisions { current: revision, compacted: compacted_revision, .. }) = revisions else {
            return Ok(GetResponse { staleness_ms, ..response });
        };
        let from = request.consistency.unwrap_or_default().min_position;
        let epochs = epochs(self.role.store(), from, response.position)?;
        let (moves, awaited_moves) = (self.role.history()?, self.role.awaited_history());
        Ok(GetResponse {
            staleness_ms,
            epochs,
            moves,
            awaited_moves,
            revision,
            compacted_revision,
            ..response
        })
    }

    /// Answers a follower's barrier before the store has reached it, if the role can. The follower needs only a
    /// position and its epochs, and its appends wait for those.
    async fn barrier_ahead(&self, caller: &Caller, request: &GetRequest) -> Option<GetResponse> {
        let Consistency { stale, min_position } = request.consistency.unwrap_or_default();
        if stale || !request.with_epochs || request.key != RIGHTS_PREFIX {
            return None;
        }
        let ahead = self.role.barrier_ahead().await;
        self.access.check(caller, Level::Read, &request.key).ok()?;
        let held = |machine: &Machine| (machine.position(), machine.epochs(min_position, machine.position()));
        let (stored, held) = with_machine(self.role.store(), held).ok()?;
        let epochs = held.iter().chain(ahead.epochs.iter().filter(|epoch| epoch.first > stored));
        let moves = self.role.history().ok()?;
        (ahead.position >= min_position.max(stored) && !held.is_empty()).then(|| GetResponse {
            position: ahead.position,
            epochs: epochs.map(|epoch| Epoch { first: epoch.first, name: epoch.name }).collect(),
            staleness_ms: staleness_ms(&*self.role)(),
            moves,
            revision: ahead.revisions.map_or(0, |it| it.current),
            compacted_revision: ahead.revisions.map_or(0, |it| it.compacted),
            ..GetResponse::default()
        })
    }

    pub async fn read(&self, caller: &Caller, request: ReadRequest) -> Result<ReadResponse, Error> {
        caller
            .counted(traffic::Kind::Read, traffic::KeyStart::of(&request.prefix), || {
                self.answer_read(caller, request)
            })
            .await
    }

    async fn answer_read(&self, caller: &Caller, request: ReadRequest) -> Result<ReadResponse, Error> {
        if self.passes_on(&[&request.prefix]) {
            return match Box::pin(self.read_at_source(
                caller,
                &[&request.prefix],
                call::Request::Read(request.clone()),
            ))
            .await?
            {
                answer::Response::Read(response) => Ok(response),
                _ => Err(mismatch()),
            };
        }
        let _place = self.prepare(caller, &request.prefix, request.consistency).await?;
        let reading =
            super::log_reader::read_page(&*self.role, &self.barriers, &self.reader, caller, &request);
        let (response, staleness_ms) = self.fetch(caller, &request.prefix, reading).await?;
        Ok(ReadResponse { staleness_ms, ..response })
    }

    pub async fn list(&self, caller: &Caller, request: ListRequest) -> Result<ListResponse, Error> {
        caller
            .counted(traffic::Kind::Range, traffic::KeyStart::of(&request.prefix), || {
                self.answer_list(caller, request)
            })
            .await
    }

    async fn answer_list(&self, caller: &Caller, request: ListRequest) -> Result<ListResponse, Error> {
        if self.passes_on(&[&request.prefix]) {
            let list = call::Request::List(request.clone());
            return match Box::pin(self.read_at_source(caller, &[&request.prefix], list)).await? {
                answer::Response::List(page) if request.page.is_empty() => Ok(page),
                answer::Response::List(page) => Ok(ListResponse { staleness_ms: None, ..page }),
                _ => Err(mismatch()),
            };
        }
        let page = NextPage::decode(request.page)?;
        // The first page fixed the position, so later ones need no barrier.
        let at_page = page.as_ref().map(|page| Consistency { stale: true, min_position: page.position });
        let place = self.prepare(caller, &request.prefix, at_page.or(request.consistency)).await;
        if end_of_loss(self.role.store(), page.as_ref().map_or(0, |page| page.position))?.is_some() {
            return Err(Error::new(
                Code::PageExpired,
                "this listing began before a succession: start it again",
            ));
        }
        let _place = place?;
        check_marks(self.role.store(), &page.as_ref().map(NextPage::mark))?;
        // Rights and quotas are listed only for a prefix that names them.
        let prefix = match request.prefix.is_empty() {
            true => Prefixes::of_watch(quorumline_state::Keys::Range(Default::default())),
            false => Prefixes::new([&request.prefix]),
        };
        let count_max = count_max(request.limit);
        let list = |page| {
            let prefix = prefix.clone();
            let list = move |store: &Store| {
                list_keys(store, &prefix, page, count_max, RESPONSE_BYTES_MAX, request.with_meta)
            };
            self.reader.read_for(caller, list)
        };
        let listing = async {
            match page {
                None => read_present(self.role.store(), |_, _| list(None)).await,
                page => list(page).await,
            }
        };
        let (response, staleness_ms) = self.fetch(caller, &request.prefix, listing).await?;
        Ok(ListResponse { staleness_ms: staleness_ms.filter(|_| at_page.is_none()), ..response })
    }

    /// Takes a place for a read, and waits until the store is as recent as the read demands.
    async fn prepare(
        &self,
        caller: &Caller,
        prefix: &str,
        consistency: Option<Consistency>,
    ) -> Result<(Portion, Charge), Error> {
        self.prepare_all(caller, &[prefix], consistency).await
    }

    pub(super) fn take_place(
        &self,
        caller: &Caller,
        stale: bool,
        bytes: usize,
    ) -> Result<(Portion, Charge), Error> {
        let places = if stale { &self.stale_places } else { &self.linearizable_places };
        Ok((places.take(&caller.account.owner, 1)?, caller.charge(READ_OVERHEAD_BYTES + bytes)))
    }

    /// The same for a read of any number of prefixes. With none, it is one that every follower could answer.
    pub async fn prepare_all(
        &self,
        caller: &Caller,
        prefixes: &[impl AsRef<str>],
        consistency: Option<Consistency>,
    ) -> Result<(Portion, Charge), Error> {
        let min_position = consistency.unwrap_or_default().min_position;
        self.prepare_here(caller, prefixes, consistency, false)
            .await
            .map_err(|error| errors::unless_successors(error, min_position))
    }

    /// It sends no session on to a successor. A follower needs `FUTURE_POSITION`, which tells it that its source is of another history.
    async fn prepare_here(
        &self,
        caller: &Caller,
        prefixes: &[impl AsRef<str>],
        consistency: Option<Consistency>,
        is_followers: bool,
    ) -> Result<(Portion, Charge), Error> {
        for prefix in prefixes {
            check_length(prefix.as_ref())?;
            self.role.check_keeps(prefix.as_ref())?;
        }
        if prefixes.is_empty() {
            self.role.check_keeps(RIGHTS_PREFIX)?;
        }
        let Consistency { stale, min_position } = consistency.unwrap_or_default();
        // A follower learns of its lost entries from the epochs.
        let is_spared = is_followers && min_position < self.role.store().succeeded_at();
        let check_not_dropped = || if is_spared { Ok(()) } else { self.check_not_dropped(min_position) };
        check_not_dropped()?;
        let place =
            self.take_place(caller, stale, prefixes.iter().map(|prefix| prefix.as_ref().len()).sum())?;
        if stale {
            let behind =
                |_| errors::unavailable(format!("still behind the session's position {min_position}"));
            timeout(STALE_WAIT_MAX, self.position.reached(min_position)).await.map_err(behind)?;
        } else {
            let allowed = self.access.check_all_after_barrier(caller, Level::Read, prefixes);
            let cut_off = |_| errors::unavailable("not hearing from a majority, or too far behind it");
            timeout(self.barriers.read_timeout(), allowed).await.map_err(cut_off)??;
            let position = self.position.get();
            if position < min_position {
                return Err(errors::future_position(min_position, position));
            }
        }
        // The store may have passed the position only by the jump of a restore or a move.
        check_not_dropped()?;
        Ok(place)
    }

    /// Refuses a session that has seen entries which the log lacks. A successor's refusal moves the session on, so it comes once.
    pub fn check_not_dropped(&self, position: u64) -> Result<(), Error> {
        let store = self.role.store();
        let end_of_gap = || with_summary(store, |it| it.histories.end_of_gap(position));
        match if position > 0 { end_of_gap()? } else { None } {
            None => Ok(()),
            Some(end) if position < store.succeeded_at() => Err(errors::lost_position(position, end)),
            Some(_) => Err(errors::dropped_position(position)),
        }
    }

    /// Reads for a caller, and checks its rights as of afterwards.
    /// A follower also says how stale the response may be.
    async fn fetch<T>(
        &self,
        caller: &Caller,
        prefix: &str,
        read: impl Future<Output = Result<T, Error>>,
    ) -> Result<(T, Option<u64>), Error> {
        let staleness_ms = staleness_ms(&*self.role);
        self.authorize_early(caller, &[prefix])?;
        let response = read.await?;
        self.authorize(caller, &[prefix])?;
        Ok((response, staleness_ms()))
    }

    pub(super) fn authorize(&self, caller: &Caller, prefixes: &[impl AsRef<str>]) -> Result<(), Error> {
        self.access.check_all(caller, Level::Read, prefixes)
    }

    /// Checking before a read as well keeps a service with no rights away from the disk.
    pub(super) fn authorize_early(&self, caller: &Caller, prefixes: &[impl AsRef<str>]) -> Result<(), Error> {
        self.authorize(caller, prefixes).map_err(|denial| unless_lagging(&*self.role, denial))
    }
}

impl Reads {
    /// Whether the source answers a read of these prefixes.
    pub fn passes_on(&self, prefixes: &[impl AsRef<str>]) -> bool {
        self.role.as_proxy().is_some() && !prefixes.is_empty()
    }

    pub async fn read_at_source(
        &self,
        caller: &Caller,
        prefixes: &[impl AsRef<str>],
        mut request: call::Request,
    ) -> Result<answer::Response, Error> {
        for prefix in prefixes {
            check_length(prefix.as_ref())?;
            self.role.check_keeps(prefix.as_ref())?;
        }
        let Consistency { stale, min_position } = consistency(&mut request).copied().unwrap_or_default();
        let is_followers = matches!(&request, call::Request::Get(get) if get.with_epochs);
        let _place = self.take_place(caller, stale, request.encoded_len())?;
        match self.authorize(caller, prefixes) {
            // The mirror may lack a right that was just granted.
            Err(_) if !stale => {
                let judging = self.access.check_all_after_barrier(caller, Level::Read, prefixes);
                timeout(self.barriers.read_timeout(), judging).await.map_err(|_| behind())??;
            }
            verdict => verdict?,
        }
        let answer = pass_on(&*self.role, &self.position, &self.barriers, caller, request).await;
        // The source was shown the mirror's position, if that is higher. Either may be a lost one.
        self.check_not_dropped(if is_followers { 0 } else { min_position })?;
        let is_of_mirror = |error: &Error| error.code() == Code::WrongCluster && error.as_of > 0;
        self.authorize(caller, prefixes)
            .and(answer.map_err(|it| if is_of_mirror(&it) { behind() } else { it }))
    }
}
