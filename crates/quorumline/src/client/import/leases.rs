//! The copies of etcd's leases. Each has etcd's ID and time to live, and is kept alive until the import ends, since
//! its holder still renews only the original.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use parking_lot::Mutex;
use quorumline_client::{Client, Error, LeaseId};
use quorumline_state::limits::KEEP_ALIVE_LEASES_MAX;
use tokio::time::{Instant, sleep};

use super::source::Source;

const CALLS_AT_ONCE: usize = 256;
const RENEWALS_PER_TTL: u32 = 4;
const RENEWAL_CHECK: Duration = Duration::from_millis(100);
/// For a lease that has ended in etcd after the revision that is being copied. The deletes of its keys will follow.
const ENDED_TTL: Duration = Duration::from_secs(60);

pub struct Leases<'a> {
    source: &'a Source,
    client: &'a Client,
    held: Mutex<BTreeMap<LeaseId, Held>>,
}

struct Held {
    ttl: Duration,
    renew_at: Instant,
}

impl<'a> Leases<'a> {
    pub fn new(source: &'a Source, client: &'a Client) -> Self {
        Self { source, client, held: Mutex::default() }
    }

    /// Takes over the copies that an earlier import has left.
    pub async fn adopt(&self) -> Result<()> {
        for lease in self.client.leases().await?.iter().filter(|lease| lease.id != 0) {
            self.hold(LeaseId(lease.id), Duration::from_millis(lease.ttl_ms));
        }
        Ok(())
    }

    fn hold(&self, id: LeaseId, ttl: Duration) {
        self.held.lock().insert(id, Held { ttl, renew_at: Instant::now() });
    }

    /// Makes sure that each of these leases has a copy, and names one that is out of date. 0 stands for no lease.
    ///
    /// A client of etcd can use an ID again, with another time to live. The copy is then replaced, but only once its keys are gone.
    pub async fn copy(&self, ids: impl IntoIterator<Item = i64>) -> Result<Option<LeaseId>> {
        let outdated = Cell::new(None);
        for_each(ids.into_iter().filter(|id| *id != 0).map(LeaseId).collect(), async |id| {
            let ours = self.held.lock().get(&id).map(|held| held.ttl);
            let ttl = self.source.lease_ttl(id.0).await?.or(ours).unwrap_or(ENDED_TTL);
            if ours == Some(ttl) {
                return Ok(());
            }
            if ours.is_none() || self.revoke_if_unused(id).await? {
                self.client.grant_as(id, ttl).await?;
                self.hold(id, ttl);
            } else {
                outdated.set(Some(id));
            }
            Ok(())
        })
        .await?;
        Ok(outdated.get())
    }

    /// A lease's keys must be deleted at the revision at which etcd deleted them.
    async fn revoke_if_unused(&self, id: LeaseId) -> Result<bool> {
        match self.client.lease_info(id).await? {
            Some(lease) if !lease.keys.is_empty() => Ok(false),
            _ => self.revoke(id).await.map(|()| true),
        }
    }

    pub async fn revoke(&self, id: LeaseId) -> Result<()> {
        self.held.lock().remove(&id);
        match self.client.revoke(id).await {
            Ok(()) | Err(Error::LeaseGone) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Revokes the copies that have no keys and no original, and returns etcd's leases. No change may be under way.
    pub async fn revoke_ended(&self) -> Result<BTreeSet<i64>> {
        let live: BTreeSet<_> = self.source.lease_ids().await?.into_iter().collect();
        let ended = self.held.lock().keys().filter(|id| !live.contains(&id.0)).copied().collect();
        for_each(ended, async |id| self.revoke_if_unused(id).await.map(drop)).await?;
        Ok(live)
    }

    /// Copies the leases that have no key, revokes those that etcd no longer has, and says how many there are.
    pub async fn match_source(&self) -> Result<usize> {
        let live = self.revoke_ended().await?;
        if let Some(LeaseId(id)) = self.copy(live.iter().copied()).await? {
            bail!(
                "the lease {id:x} has another time to live in etcd. If a client has just granted it again, stop that client and run this again. Otherwise import into a new cluster"
            );
        }
        // Renew all leases, so that each holder has its whole time to live in which to switch to Quorumline.
        ensure!(self.renew(|_| true).await?, "an imported lease has expired. Run this again");
        Ok(live.len())
    }

    pub async fn keep_alive(&self) -> anyhow::Error {
        loop {
            sleep(RENEWAL_CHECK).await;
            let now = Instant::now();
            if let Err(error) = self.renew(|held| held.renew_at <= now).await {
                return error.context("cannot keep the imported leases alive");
            }
        }
    }

    /// Says whether all that were due were still alive.
    async fn renew(&self, is_due: impl Fn(&Held) -> bool) -> Result<bool> {
        let (now, mut due) = (Instant::now(), Vec::new());
        for (id, held) in self.held.lock().iter_mut().filter(|(_, held)| is_due(held)) {
            held.renew_at = now + held.ttl / RENEWALS_PER_TTL;
            due.push(*id);
        }
        let ttls =
            try_join_all(due.chunks(KEEP_ALIVE_LEASES_MAX).map(|ids| self.client.keep_alive(ids))).await?;
        Ok(ttls.iter().flatten().all(Option::is_some))
    }
}

async fn for_each(ids: BTreeSet<LeaseId>, work: impl AsyncFn(LeaseId) -> Result<()>) -> Result<()> {
    stream::iter(ids).map(Ok).try_for_each_concurrent(CALLS_AT_ONCE, |id| work(id)).await
}
