//! Leases that are granted without a key. They exclude nobody: for that, see [`crate::Lock`].

use std::time::Duration;

use quorumline_api::append_request::Operation;
use quorumline_api::{
    Grant, KeepAlive, LeaseInfo, LeasesRequest, LeasesResponse, answer::Response, call::Request,
    leases_request,
};

use crate::{Append, Client, Error, read::mismatch};

/// Names a granted lease. It is never 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LeaseId(pub i64);

impl Client {
    /// Starts a lease of one second to 366 days. The keys that are tied to it are deleted when it ends.
    pub async fn grant(&self, ttl: Duration) -> Result<LeaseId, Error> {
        self.grant_as(LeaseId(0), ttl).await
    }

    /// The same with an ID of the caller's, or [`Error::LeaseExists`].
    pub async fn grant_as(&self, LeaseId(id): LeaseId, ttl: Duration) -> Result<LeaseId, Error> {
        let ttl_ms = ttl.as_millis().try_into().unwrap_or(u64::MAX);
        Ok(LeaseId(self.submit(Append::of(Operation::Grant(Grant { ttl_ms, id }))).await?.lease_id))
    }

    /// Starts the time of up to 1,000 leases again. Returns each one's time to live, or `None` if it has ended.
    pub async fn keep_alive(&self, leases: &[LeaseId]) -> Result<Vec<Option<Duration>>, Error> {
        let ids = leases.iter().map(|lease| lease.0).collect();
        let ttls_ms = self.submit(Append::of(Operation::KeepAlive(KeepAlive { ids }))).await?.ttls_ms;
        Ok(ttls_ms.into_iter().map(|ms| (ms > 0).then(|| Duration::from_millis(ms))).collect())
    }

    /// Ends a lease, and deletes the keys that are tied to it.
    pub async fn revoke(&self, LeaseId(id): LeaseId) -> Result<(), Error> {
        self.submit(Append::of(Operation::Revoke(id))).await.map(drop)
    }

    /// A lease with its time left and its keys, or `None` if it has ended.
    pub async fn lease_info(&self, LeaseId(id): LeaseId) -> Result<Option<LeaseInfo>, Error> {
        let lease = Some(leases_request::Lease::Id(id));
        let pages =
            self.lease_pages(LeasesRequest { lease, with_keys: true, ..LeasesRequest::default() }).await?;
        Ok(pages.into_iter().reduce(|mut all, page| {
            all.keys.extend(page.keys);
            all
        }))
    }

    /// The leases of every kind that this service may use, without their keys.
    pub async fn leases(&self) -> Result<Vec<LeaseInfo>, Error> {
        self.lease_pages(LeasesRequest::default()).await
    }

    async fn lease_pages(&self, mut request: LeasesRequest) -> Result<Vec<LeaseInfo>, Error> {
        let mut all = Vec::new();
        loop {
            let response = self.ask(Request::Leases(request.clone())).await?;
            let Response::Leases(LeasesResponse { leases, next_page, .. }) = response else {
                return Err(mismatch());
            };
            all.extend(leases);
            if next_page.is_empty() {
                return Ok(all);
            }
            request.page = next_page;
        }
    }
}
