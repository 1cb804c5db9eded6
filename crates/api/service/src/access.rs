//! What a caller may read or administer.
//!
//! Writes are judged when they are applied. Reads are judged here, *after* the data has been
//! fetched, so the rights are never older than what they guard: a service never sees an entry from
//! beyond its revocation, however stale the replica. A read needs the right to its whole prefix;
//! nothing is filtered out silently.

use std::sync::Arc;

use quorumline_api::Error;
use quorumline_port::{Caller, errors};
use quorumline_state::Level;
use tokio::time::timeout;

use super::barrier::Barriers;
use super::role::{Role, with_summary};

#[derive(Clone)]
pub struct Access {
    role: Arc<dyn Role>,
    barriers: Arc<Barriers>,
}

impl Access {
    pub(super) fn new(role: Arc<dyn Role>, barriers: Arc<Barriers>) -> Self {
        Self { role, barriers }
    }

    /// Judges by the rights that the store holds now. A removed member refuses everyone, as `UNAVAILABLE`, so that they go elsewhere.
    pub fn check(&self, caller: &Caller, level: Level, prefix: &str) -> Result<(), Error> {
        self.role.check_is_member()?;
        caller.check_key()?;
        let service = &caller.service;
        if service.is_root()
            || with_summary(self.role.store(), |summary| summary.rights(service))?
                .allow(level, prefix.as_bytes())
        {
            return Ok(());
        }
        let verb = match level {
            Level::Admin => "administer",
            Level::Backup => "back up",
            _ => "read",
        };
        Err(errors::denied(match prefix {
            "" => format!("{service} may not {verb} the whole log"),
            _ => format!("{service} may not {verb} {prefix:?}"),
        }))
    }

    /// Passes a barrier on the caller's behalf, and judges by the rights as of then.
    ///
    /// A caller who seems to lack the right needs the barrier too, since this replica may not have applied the
    /// grant yet. But every barrier costs all replicas a message, so that caller gets it slowly.
    pub async fn check_after_barrier(
        &self,
        caller: &Caller,
        level: Level,
        prefix: &str,
    ) -> Result<(), Error> {
        self.check_all_after_barrier(caller, level, &[prefix]).await
    }

    pub async fn check_all_after_barrier(
        &self,
        caller: &Caller,
        level: Level,
        prefixes: &[impl AsRef<str>],
    ) -> Result<(), Error> {
        match self.check_all(caller, level, prefixes) {
            Ok(()) => self.barriers.pass().await?,
            Err(_) => self.barriers.pass_unhurried().await?,
        }
        self.check_all(caller, level, prefixes)
    }

    /// Judges a reader that was allowed before. A store that is catching up may stand at a revocation that has since been
    /// undone, so a denial counts only after a barrier.
    pub async fn check_still_reads(
        &self,
        caller: &Caller,
        prefixes: &[impl AsRef<str>],
    ) -> Result<(), Error> {
        if self.check_all(caller, Level::Read, prefixes).is_ok() {
            return Ok(());
        }
        caller.check_key()?;
        // Box this future, or every subscriber would reserve space for it.
        let judging = Box::pin(timeout(
            self.barriers.read_timeout(),
            self.check_all_after_barrier(caller, Level::Read, prefixes),
        ));
        judging.await.map_err(|_| errors::unavailable("unable to learn whether a right is still revoked"))?
    }

    /// With no prefix, any right on keys will do.
    pub fn check_all(
        &self,
        caller: &Caller,
        level: Level,
        prefixes: &[impl AsRef<str>],
    ) -> Result<(), Error> {
        if prefixes.is_empty()
            && with_summary(self.role.store(), |summary| !summary.rights(&caller.service).read_any())?
        {
            return Err(errors::denied(format!("{} has no rights on keys", caller.service)));
        }
        prefixes.iter().try_for_each(|prefix| self.check(caller, level, prefix.as_ref()))
    }
}
