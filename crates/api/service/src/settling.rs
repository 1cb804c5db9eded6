//! Making a past time final before it is read.
//!
//! A write is dated when its replica takes it, and may commit any time later. While the log's time has not passed some time, such
//! a write can still land at or before it, and change the keys as of then. So a linearizable read first has the log's time moved.

use std::time::Duration;

use quorumline_api::{Code, Error, QueryRequest, Txn, call::Request};
use quorumline_port::{Caller, errors};
use quorumline_replica::limits::CLOCK_AHEAD_MAX;
use tokio::time::{sleep, timeout};

use super::reads::Reads;
use super::role::with_summary;
use crate::limits::FORWARDS_MAX;

impl Reads {
    /// Afterwards the store has every entry that will ever be dated up to this time, unless the time is still to come.
    pub(super) async fn settle(&self, caller: &Caller, time_ms: u64, forwards: u32) -> Result<(), Error> {
        let log_ms = || with_summary(self.role.store(), |summary| summary.revisions.time_ms);
        if log_ms()? > time_ms {
            return Ok(());
        }
        let settling = async {
            if !self.role.forwards() || forwards as usize >= FORWARDS_MAX {
                self.role.advance_time().await?;
                // Clocks may differ by so much, so the time can be past for the caller although it is not here.
                let ahead = time_ms.checked_sub(log_ms()?).map(Duration::from_millis);
                let Some(ahead) = ahead.filter(|ahead| *ahead <= CLOCK_AHEAD_MAX) else { return Ok(()) };
                sleep(ahead).await;
                return self.role.advance_time().await;
            }
            let txn = Some(Txn::default());
            let query =
                QueryRequest { txn, at_time_ms: time_ms, forwards: forwards + 1, ..Default::default() };
            match self.role.forward_read(caller, Request::Query(query)).await {
                Err(error) if error.code() != Code::Trimmed => Err(error),
                _ => self.barriers.pass().await,
            }
        };
        timeout(self.barriers.read_timeout(), settling)
            .await
            .map_err(|_| errors::unavailable("unable to commit"))?
    }
}
