//! Looking leases up. Only replicas have them, so a follower passes the call on.

use std::collections::VecDeque;

use bytes::{Buf, BufMut, Bytes};
use quorumline_api::leases_request::Lease as Wanted;
use quorumline_api::{Error, LeaseInfo, LeasesRequest, LeasesResponse, answer, call};
use quorumline_port::errors::{denied, invalid};
use quorumline_port::{Caller, traffic};
use quorumline_state::limits::KEY_BYTES_MAX;
use quorumline_state::{Lease, LeaseId, Level, Machine, Operation, Rights, key_after};

use super::appends::Path;
use super::lease_snapshots::{key_bytes, lease_bytes};
use super::reads::Reads;
use super::role::with_machine;
use crate::limits::{LEASE_SNAPSHOT_PAGE_BYTES, LEASES_PER_PAGE};

const BAD_PAGE: &str = "`page` must be the `next_page` of the same call";

impl Reads {
    pub async fn leases(&self, caller: &Caller, request: LeasesRequest) -> Result<LeasesResponse, Error> {
        caller
            .counted(traffic::Kind::Read, traffic::KeyStart::of(""), || self.answer_leases(caller, request))
            .await
    }

    async fn answer_leases(&self, caller: &Caller, request: LeasesRequest) -> Result<LeasesResponse, Error> {
        let path = Path::of(caller, &request.forwarded_for)?;
        if request.page.len() > KEY_BYTES_MAX {
            return Err(invalid(BAD_PAGE));
        }
        if request.with_keys && request.lease.is_none() {
            return Err(invalid("`with_keys` goes only with one lease"));
        }
        if self.role.forwards() {
            let _place = self.take_place(caller, false, request.page.len())?;
            let request = call::Request::Leases(LeasesRequest { forwarded_for: path.encode(), ..request });
            return match self.role.forward_read(caller, request).await? {
                answer::Response::Leases(response) => Ok(response),
                _ => Err(super::lacking::mismatch()),
            };
        }
        self.role.check_is_member()?;
        let _place = self.prepare_all(caller, &[""; 0], None).await?;
        let response = self.page_of_leases(caller, &path, request).await?;
        caller.check_key()?;
        caller.meter.handle_outbound(prost::Message::encoded_len(&response));
        Ok(response)
    }

    async fn page_of_leases(
        &self,
        caller: &Caller,
        path: &Path,
        request: LeasesRequest,
    ) -> Result<LeasesResponse, Error> {
        let look_up = |count_max| {
            with_machine(self.role.store(), |machine| {
                self.look_up(machine, path, &request, count_max)
                    .map(|found| (found, rights_on(machine, path)))
            })?
        };
        if let Some(1..) = request.snapshot {
            let (_, rights) = look_up(0)?;
            return self.lease_snapshots.next(caller, request, rights);
        }
        let (page, _) = look_up(LEASES_PER_PAGE)?;
        if request.snapshot.is_none() || page.next_page.is_empty() {
            return Ok(page);
        }
        drop(page);
        let (whole, rights) = self.lease_snapshots.in_turn(|| look_up(usize::MAX)).await?;
        let pages = into_pages(whole, request.with_keys);
        self.lease_snapshots.begin(caller, request, rights, pages)
    }

    fn look_up(
        &self,
        machine: &Machine,
        path: &Path,
        request: &LeasesRequest,
        count_max: usize,
    ) -> Result<LeasesResponse, Error> {
        path.authorize(machine, &Operation::KeepAlive { ids: Vec::new() })?;
        let rights = path.authors_rights(machine)?;
        let may_read = |key: &[u8]| rights.allow(Level::Read, key);
        let is_shown = |(id, lease): &(LeaseId, &Lease)| {
            lease.is_held()
                && (rights.allow(Level::Read, b"") || machine.may_use_lease(&path.author, &rights, *id))
                && (lease.key.is_empty() || may_read(&lease.key))
        };
        let describe = |(id, lease): (LeaseId, &Lease)| LeaseInfo {
            id: if let LeaseId::Granted(id) = id { id.cast_signed() } else { 0 },
            token: if let LeaseId::Token(token) = id { token } else { 0 },
            key: lease.key.clone(),
            ttl_ms: lease.ttl_ms,
            left_ms: self.role.lease_left(machine, id, lease).as_millis() as u64,
            owner: lease.owner().map(ToString::to_string).unwrap_or_default(),
            keys: Vec::new(),
        };
        let (position, revision) = (machine.position(), machine.revisions().current);
        let mut response = LeasesResponse { position, revision, ..LeasesResponse::default() };
        let check_own_keys = |leases: &[LeaseInfo]| {
            path.check_readers(machine, |follower| {
                leases.iter().all(|lease| lease.key.is_empty() || follower.allow(Level::Read, &lease.key))
            })
        };
        let id = match request.lease {
            Some(Wanted::Id(id)) => LeaseId::Granted(id.cast_unsigned()),
            Some(Wanted::Token(token)) => LeaseId::Token(token),
            None => {
                let mut rest = machine.leases_from(first_of_page(&request.page)?);
                response.leases = rest.by_ref().take(count_max).filter(is_shown).map(describe).collect();
                response.next_page = rest.next().map(|(id, _)| page_from(id)).unwrap_or_default();
                return check_own_keys(&response.leases).map(|()| response);
            }
        };
        let held = machine.lease(id).filter(|lease| lease.is_held()).map(|lease| (id, lease));
        if held.is_some_and(|lease| !is_shown(&lease)) {
            return Err(denied("the lease is another service's, or has a key that this one may not use"));
        }
        response.leases.extend(held.map(describe));
        check_own_keys(&response.leases)?;
        if let Some(info) = response.leases.first_mut().filter(|_| request.with_keys) {
            // The keys of all pages count, or a follower could find one that it may not read by trying pages.
            path.check_readers(machine, |follower| {
                let mut shown = machine.keys_of_lease(id, Bytes::new()).filter(|key| may_read(key));
                follower.read_as_much_as(&rights, "") || shown.all(|key| follower.allow(Level::Read, key))
            })?;
            let first = if request.page.is_empty() { Bytes::new() } else { key_after(&request.page) };
            let mut keys = machine.keys_of_lease(id, first);
            info.keys = keys.by_ref().take(count_max).cloned().collect();
            if !info.keys.iter().all(|key| may_read(key)) {
                return Err(denied("the lease has a key that this service may not read"));
            }
            response.next_page = keys.next().and(info.keys.last()).cloned().unwrap_or_default();
        }
        Ok(response)
    }
}

/// The author's come first.
fn rights_on(machine: &Machine, path: &Path) -> Vec<Rights> {
    [&path.author].into_iter().chain(&path.followers()).map(|name| machine.rights(name)).collect()
}

fn into_pages(mut whole: LeasesResponse, with_keys: bool) -> VecDeque<LeasesResponse> {
    let (mut leases, mut pages) = (VecDeque::from(std::mem::take(&mut whole.leases)), VecDeque::new());
    let mut keys =
        VecDeque::from(leases.front_mut().map(|it| std::mem::take(&mut it.keys)).unwrap_or_default());
    while pages.back().is_none_or(|page: &LeasesResponse| !page.next_page.is_empty()) {
        let (shown, next_page) = match leases.front().filter(|_| with_keys) {
            Some(lease) => {
                let shown = fill_page(&mut keys, key_bytes);
                let next_page = keys.front().and(shown.last()).cloned();
                (vec![LeaseInfo { keys: shown, ..lease.clone() }], next_page)
            }
            None => (fill_page(&mut leases, lease_bytes), leases.front().map(id_of).map(page_from)),
        };
        pages.push_back(LeasesResponse { leases: shown, next_page: next_page.unwrap_or_default(), ..whole });
    }
    pages
}

fn fill_page<T>(items: &mut VecDeque<T>, bytes_of: fn(&T) -> usize) -> Vec<T> {
    let mut bytes = 0;
    let fits = |item: &&T| {
        bytes += bytes_of(item);
        bytes <= LEASE_SNAPSHOT_PAGE_BYTES
    };
    let count = items.iter().take_while(fits).count();
    items.drain(..count).collect()
}

fn id_of(lease: &LeaseInfo) -> LeaseId {
    if lease.id == 0 { LeaseId::Token(lease.token) } else { LeaseId::Granted(lease.id.cast_unsigned()) }
}

pub fn page_from(id: LeaseId) -> Bytes {
    let (LeaseId::Token(number) | LeaseId::Granted(number)) = id;
    let mut page = vec![u8::from(id == LeaseId::Granted(number))];
    page.put_u64(number);
    page.into()
}

fn first_of_page(page: &[u8]) -> Result<LeaseId, Error> {
    match *page {
        [] => Ok(LeaseId::Token(0)),
        [0, ..] if page.len() == 9 => Ok(LeaseId::Token((&page[1..]).get_u64())),
        [1, ..] if page.len() == 9 => Ok(LeaseId::Granted((&page[1..]).get_u64())),
        _ => Err(invalid(BAD_PAGE)),
    }
}
