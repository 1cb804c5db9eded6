//! Get, read and list: wait until the local state is recent enough, then ask the Store.

mod feeds;
mod subscription;

use bytes::{Buf, BufMut, Bytes};
use prost::Message;
use quorumline_api::*;
use quorumline_follower::Prefixes;
use quorumline_state::Level;
use quorumline_state::limits::KEY_BYTES_MAX;
use quorumline_storage::store::{ReadError, Store};
use tokio::time::timeout;

pub use self::feeds::Feeds;
use super::port::{Charge, Portion};
use super::{Caller, Service, errors};
use crate::limits::{READ_OVERHEAD_BYTES, RESPONSE_BYTES_MAX, RESPONSE_ENTRIES_MAX, STALE_WAIT_MAX};

impl Service {
    pub(super) async fn get(&self, caller: &Caller, request: GetRequest) -> Result<GetResponse, Error> {
        if request.key.is_empty() {
            return Err(errors::empty_key());
        }
        let _place = self.prepare(caller, &request.key, request.consistency).await?;
        let key = request.key.clone();
        let get = move |store: &Store| {
            let found = store.get(key.as_bytes())?;
            Ok(GetResponse {
                entry: found.entry.as_ref().map(to_api),
                position: found.position,
                staleness_ms: None,
            })
        };
        let (response, staleness_ms) = self.fetch(caller, &request.key, get).await?;
        Ok(GetResponse { staleness_ms, ..response })
    }

    pub(super) async fn read(&self, caller: &Caller, request: ReadRequest) -> Result<ReadResponse, Error> {
        let _place = self.prepare(caller, &request.prefix, request.consistency).await?;
        let (prefix, count_max) = (Prefixes::new([&request.prefix]), count_max(request.limit));
        let read = move |store: &Store| read_log(store, request.from, &prefix, count_max, RESPONSE_BYTES_MAX);
        let (response, staleness_ms) = self.fetch(caller, &request.prefix, read).await?;
        Ok(ReadResponse { staleness_ms, ..response })
    }

    pub(super) async fn list(&self, caller: &Caller, request: ListRequest) -> Result<ListResponse, Error> {
        let page = NextPage::decode(request.page)?;
        // The first page fixed the position, so later ones need no barrier.
        let at_page = page.as_ref().map(|page| Consistency { stale: true, min_position: page.position });
        let _place = self.prepare(caller, &request.prefix, at_page.or(request.consistency)).await?;
        let (prefix, count_max) = (Prefixes::new([&request.prefix]), count_max(request.limit));
        let list = move |store: &Store| list_keys(store, &prefix, page, count_max, RESPONSE_BYTES_MAX);
        let (response, staleness_ms) = self.fetch(caller, &request.prefix, list).await?;
        Ok(ListResponse { staleness_ms: staleness_ms.filter(|_| at_page.is_none()), ..response })
    }

    /// Takes a place for a read, and waits until the Store is as recent as the read demands.
    async fn prepare(
        &self,
        caller: &Caller,
        prefix: &str,
        consistency: Option<Consistency>,
    ) -> Result<(Portion, Charge), Error> {
        check_length(prefix)?;
        self.role.check_kept(prefix)?;
        let consistency = consistency.unwrap_or_default();
        let places = if consistency.stale { &self.stale_reads } else { &self.linearizable_reads };
        let place =
            (places.take(&caller.account.owner, 1)?, caller.charge(READ_OVERHEAD_BYTES + prefix.len()));
        self.wait_for(consistency).await.map(|()| place)
    }

    async fn wait_for(&self, Consistency { stale, min_position }: Consistency) -> Result<(), Error> {
        if !stale {
            let passed = timeout(self.barriers.patience(), self.barrier()).await;
            passed.map_err(|_| errors::unavailable("not hearing from a majority"))??;
            let position = self.waiters.position();
            return if position < min_position {
                Err(errors::future_position(min_position, position))
            } else {
                Ok(())
            };
        }
        let reached = timeout(STALE_WAIT_MAX, self.waiters.reached(min_position)).await;
        reached
            .map_err(|_| errors::unavailable(format!("still behind the session's position {min_position}")))
    }

    /// Reads for a caller: charges it for the response, and checks its rights as of afterwards.
    /// A follower also says how stale the response may be.
    async fn fetch<T: Message + 'static>(
        &self,
        caller: &Caller,
        prefix: &str,
        read: impl FnOnce(&Store) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<(T, Option<u64>), Error> {
        let staleness_ms = self.role.staleness_ms();
        // Checking first as well keeps a service with no rights away from the disk.
        self.authorize(caller, Level::Read, prefix)?;
        let response = self.ask_store_for(caller, read).await?;
        self.authorize(caller, Level::Read, prefix)?;
        Ok((response, staleness_ms()))
    }

    /// Reads the Store in the caller's turn, and charges it for the response.
    async fn ask_store_for<T: Message + 'static>(
        &self,
        caller: &Caller,
        read: impl FnOnce(&Store) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, Error> {
        let (turn, meter, service) = (caller.account.store_turn().await, caller.meter.clone(), self.clone());
        // The caller's own task may wait long for a service thread, and must not hold one of the Store's meanwhile.
        let reading = tokio::spawn(async move {
            let response = service.ask_store(read).await;
            (response.inspect(|response| meter.handle_outbound(response.encoded_len())), turn)
        });
        reading.await.map_err(|_| errors::unavailable("shutting down"))?.0
    }

    /// Runs a read that may wait for the disk, on a thread that can afford to.
    async fn ask_store<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Store) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, Error> {
        let (turn, store) = (self.store_reads.clone().acquire_owned().await, self.role.store().clone());
        let reading = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            read(&store)
        });
        reading.await.map_err(|_| errors::unavailable("shutting down"))?.map_err(errors::unreadable)
    }
}

fn check_length(key_or_prefix: &str) -> Result<(), Error> {
    match key_or_prefix.len() {
        ..=KEY_BYTES_MAX => Ok(()),
        bytes => Err(errors::invalid(format!(
            "a key's size in bytes is {bytes}, and the limit is {KEY_BYTES_MAX}"
        ))),
    }
}

fn count_max(limit: u32) -> usize {
    if limit == 0 { RESPONSE_ENTRIES_MAX } else { RESPONSE_ENTRIES_MAX.min(limit as usize) }
}

/// A copy, because a slice would hold on to far more of the Store's memory than a caller is charged.
fn to_api(entry: &quorumline_state::Entry) -> Entry {
    Entry {
        position: entry.position,
        key: String::from_utf8_lossy(entry.key.as_deref().unwrap_or_default()).into_owned(),
        value: Bytes::copy_from_slice(entry.value.as_deref().unwrap_or_default()),
        deleted: entry.value.is_none(),
    }
}

/// Looks at one page of the log, and so may find no entry with the prefix and still move `next` on.
fn read_log(
    store: &Store,
    from: u64,
    prefixes: &Prefixes,
    count_max: usize,
    bytes_max: usize,
) -> Result<ReadResponse, ReadError> {
    let looked_at_max = if prefixes.cover(b"") { count_max } else { RESPONSE_ENTRIES_MAX };
    let mut start = from.max(1);
    let (mut page, mut next) = loop {
        match prefixes.read(store, start, looked_at_max, bytes_max) {
            Err(ReadError::Trimmed { first }) if from == 0 => start = first,
            page => break page?,
        }
    };
    if page.entries.len() > count_max {
        page.entries.truncate(count_max);
        next = page.entries[count_max - 1].position + 1;
    }
    let entries = page.entries.iter().map(to_api).collect();
    Ok(ReadResponse { entries, position: page.position, next, staleness_ms: None })
}

fn list_keys(
    store: &Store,
    prefixes: &Prefixes,
    page: Option<NextPage>,
    count_max: usize,
    bytes_max: usize,
) -> Result<ListResponse, ReadError> {
    let (after, at) = page.map(|page| (page.after, page.position)).unzip();
    let page = prefixes.list(store, after.as_deref(), at, count_max, bytes_max)?;
    let last_key = page.entries.last().filter(|_| page.more).and_then(|entry| entry.key.clone());
    let next_page = last_key.map(|after| NextPage { position: page.position, after }.encode());
    let entries = page.entries.iter().map(to_api).collect();
    Ok(ListResponse {
        entries,
        position: page.position,
        next_page: next_page.unwrap_or_default(),
        staleness_ms: None,
    })
}

/// Where a listing goes on. The replica keeps nothing, so any other can give the next page.
struct NextPage {
    position: u64,
    after: Bytes,
}

impl NextPage {
    fn encode(&self) -> Bytes {
        let mut token = Vec::new();
        token.put_u64(self.position);
        token.put_slice(&self.after);
        token.into()
    }

    fn decode(mut token: Bytes) -> Result<Option<Self>, Error> {
        if token.is_empty() {
            return Ok(None);
        }
        let position = token.try_get_u64().ok().filter(|_| token.len() <= KEY_BYTES_MAX);
        let position = position.ok_or_else(|| errors::invalid("`page` must be a listing's `next_page`"))?;
        // A copy, because a slice would keep the whole message that it came in alive.
        Ok(Some(Self { position, after: Bytes::copy_from_slice(&token) }))
    }
}
