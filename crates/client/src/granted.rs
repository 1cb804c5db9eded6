//! Leases that are granted without a key. They exclude nobody: for that, see [`crate::Lock`].

use std::time::Duration;

use quorumline_api::append_request::Operation;
use quorumline_api::{
    Grant, KeepAlive, LeaseInfo, LeasesRequest, LeasesResponse, answer::Response, call::Request,
    leases_request,
};
use tokio::time::{Instant, sleep, sleep_until};

use crate::error::is_transient;
use crate::id::LeaseId;
use crate::limits::{LOCK_RENEWALS_PER_TTL, backoff};
use crate::read::mismatch;
use crate::{Append, Client, Consistency, Error};

impl Client {
    /// Starts a lease of one second to 285 years. The keys that are tied to it are deleted when it ends.
    pub async fn grant(&self, ttl: Duration) -> Result<LeaseId, Error> {
        self.grant_as(LeaseId(0), ttl).await
    }

    /// Like [`Self::grant`], with an ID of the caller's choice. Fails with [`Error::LeaseExists`] if that is taken.
    pub async fn grant_as(&self, LeaseId(id): LeaseId, ttl: Duration) -> Result<LeaseId, Error> {
        let ttl_ms = ttl.as_millis().try_into().unwrap_or(u64::MAX);
        Ok(LeaseId(self.submit(Append::of(Operation::Grant(Grant { ttl_ms, id }))).await?.lease_id))
    }

    /// Starts the time of up to 1,000 leases again. Returns each one's time to live, or `None` if it has ended or is another
    /// service's. A call that names only other services' leases is denied.
    pub async fn keep_alive(&self, leases: &[LeaseId]) -> Result<Vec<Option<Duration>>, Error> {
        Ok(self.keep_each_alive(leases).await?.into_iter().map(Result::ok).collect())
    }

    /// Like [`Self::keep_alive`], but says why a lease was not renewed: [`Error::LeaseGone`] or [`Error::Denied`].
    pub async fn keep_each_alive(&self, leases: &[LeaseId]) -> Result<Vec<Result<Duration, Error>>, Error> {
        let ids = leases.iter().map(|lease| lease.0).collect();
        let response = self.submit(Append::of(Operation::KeepAlive(KeepAlive { ids }))).await?;
        let results = response.kept_alive().map(|ttl_ms| match ttl_ms {
            None => Err(Error::Denied("this service may not use the lease".into())),
            Some(0) => Err(Error::LeaseGone),
            Some(ms) => Ok(Duration::from_millis(ms)),
        });
        Ok(results.collect())
    }

    /// Renews a lease three times in each time to live, through any outage, and returns why it has stopped: most often
    /// [`Error::LeaseGone`]. While the cluster is out of reach the lease may end without its saying so. A lock does warn in time.
    pub async fn keep(&self, lease: LeaseId) -> Error {
        let renewals = async { Err::<std::convert::Infallible, _>(self.renew_for_ever(lease).await) };
        let Err(error) = self.unless_refused(renewals).await;
        error
    }

    async fn renew_for_ever(&self, lease: LeaseId) -> Error {
        let (mut failures, mut ends_at) = (0, None);
        loop {
            let sent_at = Instant::now();
            match self.hurrying(ends_at.as_slice(), self.keep_alive(&[lease])).await.as_deref() {
                Ok(&[Some(ttl)]) => {
                    (failures, ends_at) = (0, sent_at.checked_add(ttl));
                    sleep_until(sent_at + ttl / LOCK_RENEWALS_PER_TTL).await;
                }
                Ok(_) => return Error::LeaseGone,
                // A renewal that is held back after a move at cluster version 3 still counts.
                Err(error) if is_transient(error) || error.is_lease_held_back() => {
                    sleep(backoff(failures)).await;
                    failures += 1;
                }
                Err(error) => return error.clone(),
            }
        }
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

    /// The lease of any kind whose end deletes a key, and so the key's time to live. It is `None` if the key is absent or has no
    /// lease. Another service's lease is [`Error::Denied`], unless this one may read every key.
    pub async fn lease_of(&self, key: impl AsRef<[u8]>) -> Result<Option<LeaseInfo>, Error> {
        let mut tried = 0;
        loop {
            let entry =
                self.get_many([&key], Consistency::Linearizable).await?.pop().flatten().unwrap_or_default();
            if entry.predates_meta() {
                return self.search_leases(key.as_ref(), entry.position).await;
            }
            let lease = match entry.meta.map_or((0, 0), |meta| (meta.lease_id, meta.lease_token)) {
                (0, 0) => return Ok(None),
                // Had the lease ended, the key would have gone with it.
                _ if entry.position == tried => {
                    return Err(Error::Denied("the key's lease is another service's".into()));
                }
                (0, token) => leases_request::Lease::Token(token),
                (id, _) => leases_request::Lease::Id(id),
            };
            let request = LeasesRequest { lease: Some(lease), ..LeasesRequest::default() };
            if let Some(info) = self.lease_pages(request).await?.pop() {
                return Ok(Some(info));
            }
            tried = entry.position;
        }
    }

    /// For a key whose entry, at this position, is too old to name its lease.
    async fn search_leases(&self, key: &[u8], position: u64) -> Result<Option<LeaseInfo>, Error> {
        for info in self.leases().await?.into_iter().filter(|info| (1..=position).contains(&info.token)) {
            let lease = Some(leases_request::Lease::Token(info.token));
            let pages = self
                .lease_pages(LeasesRequest { lease, with_keys: true, ..LeasesRequest::default() })
                .await?;
            if pages.iter().any(|page| page.key == key || page.keys.iter().any(|tied| tied == key)) {
                return Ok(Some(info));
            }
        }
        Ok(None)
    }

    /// The leases of every kind that this service may use, without their keys.
    pub async fn leases(&self) -> Result<Vec<LeaseInfo>, Error> {
        self.lease_pages(LeasesRequest::default()).await
    }

    /// All pages show one moment.
    async fn lease_pages(&self, request: LeasesRequest) -> Result<Vec<LeaseInfo>, Error> {
        for _ in 0..crate::limits::LIST_RESTARTS_MAX {
            match self.lease_pages_once(LeasesRequest { snapshot: Some(0), ..request.clone() }).await {
                Err(Error::PageExpired) => {}
                result => return result,
            }
        }
        Err(Error::PageExpired)
    }

    async fn lease_pages_once(&self, mut request: LeasesRequest) -> Result<Vec<LeaseInfo>, Error> {
        let mut all = Vec::new();
        loop {
            let response = self.ask(Request::Leases(request.clone())).await?;
            let Response::Leases(LeasesResponse { leases, next_page, snapshot, .. }) = response else {
                return Err(mismatch());
            };
            if request.lease.is_some() && leases.is_empty() {
                // It may have ended between two pages of its keys.
                return Ok(Vec::new());
            }
            all.extend(leases);
            if next_page.is_empty() {
                return Ok(all);
            }
            (request.page, request.snapshot) = (next_page, Some(snapshot));
        }
    }
}
