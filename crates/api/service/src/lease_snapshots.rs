//! Look-ups of leases whose pages all show one moment. The table of leases has no history, so such a look-up is copied whole, and
//! its later pages are kept until they are fetched.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use quorumline_api::{Code, Error, LeaseInfo, LeasesRequest, LeasesResponse};
use quorumline_port::{Caller, Pool, Portion};
use quorumline_state::{Rights, ServiceName};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::limits::{LEASE_SNAPSHOT_IDLE_MAX, LEASE_SNAPSHOTS_BYTES_MAX};

pub struct LeaseSnapshots {
    kept: Arc<Mutex<HashMap<u64, Snapshot>>>,
    memory: Pool,
    /// When the next copy may begin.
    copying: tokio::sync::Mutex<Instant>,
}

struct Snapshot {
    /// The next page is only for this service and request, and only while those on its path have these rights.
    awaited: (ServiceName, LeasesRequest, Vec<Rights>),
    pages: VecDeque<LeasesResponse>,
    _memory: Portion,
    expiry: Option<AbortOnDropHandle<()>>,
}

pub fn key_bytes(key: &Bytes) -> usize {
    size_of::<Bytes>() + key.len()
}

pub fn lease_bytes(lease: &LeaseInfo) -> usize {
    size_of::<LeaseInfo>()
        + lease.key.len()
        + lease.owner.len()
        + lease.keys.iter().map(key_bytes).sum::<usize>()
}

impl Default for LeaseSnapshots {
    fn default() -> Self {
        Self {
            kept: Arc::default(),
            memory: Pool::new(LEASE_SNAPSHOTS_BYTES_MAX),
            copying: Instant::now().into(),
        }
    }
}

impl LeaseSnapshots {
    /// Applying waits while the table is copied. So copies take turns, and at most a quarter of the time.
    pub async fn in_turn<T>(&self, copy: impl FnOnce() -> T) -> T {
        let mut next_at = self.copying.lock().await;
        tokio::time::sleep_until(*next_at).await;
        let began = Instant::now();
        let copied = copy();
        *next_at = began + 4 * began.elapsed();
        copied
    }

    /// Returns the first page, and keeps the others.
    pub fn begin(
        &self,
        caller: &Caller,
        request: LeasesRequest,
        rights: Vec<Rights>,
        pages: VecDeque<LeasesResponse>,
    ) -> Result<LeasesResponse, Error> {
        let bytes = pages.iter().skip(1).flat_map(|page| &page.leases).map(lease_bytes).sum();
        let _memory = self.memory.take(&caller.account.owner, bytes)?;
        let awaited = (caller.service.clone(), request, rights);
        Ok(self.take_page(Snapshot { awaited, pages, _memory, expiry: None }))
    }

    pub fn next(
        &self,
        caller: &Caller,
        request: LeasesRequest,
        rights: Vec<Rights>,
    ) -> Result<LeasesResponse, Error> {
        let kept = request.snapshot.and_then(|number| self.kept.lock().remove(&number));
        match kept.filter(|kept| kept.awaited == (caller.service.clone(), request, rights)) {
            Some(snapshot) => Ok(self.take_page(snapshot)),
            None => {
                Err(Error::new(Code::PageExpired, "this replica does not have that snapshot of the leases"))
            }
        }
    }

    fn take_page(&self, mut snapshot: Snapshot) -> LeasesResponse {
        let mut page = snapshot.pages.pop_front().expect("a snapshot has a page");
        if !snapshot.pages.is_empty() {
            let (number, kept) = (rand::random_range(1..u64::MAX), Arc::downgrade(&self.kept));
            let (_, request, _) = &mut snapshot.awaited;
            (page.snapshot, request.snapshot, request.page) = (number, Some(number), page.next_page.clone());
            snapshot.expiry = Some(AbortOnDropHandle::new(tokio::spawn(async move {
                sleep(LEASE_SNAPSHOT_IDLE_MAX).await;
                drop(kept.upgrade().map(|kept| kept.lock().remove(&number)));
            })));
            self.kept.lock().insert(number, snapshot);
        }
        page
    }
}
