//! Who is calling, and what they may read.
//!
//! Writes are judged when they are applied. Reads are judged here, *after* the data has been
//! fetched, so the rights are never older than what they guard: a service never sees an entry from
//! beyond its revocation, however stale the replica. A read needs the right to its whole prefix;
//! nothing is filtered out silently.

use quorumline_api::Error;
use quorumline_state::Level;

use super::{Caller, Service, errors};

impl Service {
    /// Running the cluster takes `admin` without a prefix. Unless `stale` is set, this waits for a barrier first.
    pub async fn authorize_admin<T>(&self, request: &tonic::Request<T>, stale: bool) -> Result<(), Error> {
        let caller = Caller::of(request.extensions())?;
        if !stale {
            self.barrier().await?;
        }
        self.authorize(&caller, Level::Admin, "")
    }

    pub(super) fn authorize(&self, caller: &Caller, level: Level, prefix: &str) -> Result<(), Error> {
        let service = &caller.service;
        if service.is_root()
            || self.with_machine(|machine| machine.rights(service))?.allow(level, prefix.as_bytes())
        {
            return Ok(());
        }
        let verb = if level == Level::Admin { "administer" } else { "read" };
        Err(errors::denied(match prefix {
            "" => format!("{service} may not {verb} the whole log"),
            _ => format!("{service} may not {verb} {prefix:?}"),
        }))
    }
}
