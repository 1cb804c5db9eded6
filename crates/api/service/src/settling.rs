//! Making a past time final before it is read.
//!
//! A write is dated when its replica takes it, and may commit any time later. While the log's time has not passed some time, such
//! a write can still land at or before it, and change the keys as of then. So every read by time, even a stale one, first waits
//! until this node's log has passed that time. On a quiet log it commits a timestamp for that.

use std::time::{Duration, SystemTime};

use quorumline_api::{Code, Error, QueryRequest, Txn, call::Request};
use quorumline_port::Caller;
use quorumline_port::errors::{self, invalid};
use quorumline_replica::limits::CLOCK_AHEAD_MAX;
use quorumline_store::Store;
use tokio::time::{sleep, timeout};

use super::barrier::Barriers;
use super::role::{Role, with_machine, with_summary};
use crate::limits::FORWARDS_MAX;

/// Afterwards the store has every entry that was written up to this time, and no later entry will be dated that early.
pub async fn settle(
    role: &dyn Role,
    barriers: &Barriers,
    caller: &Caller,
    time_ms: u64,
    forwards: u32,
) -> Result<(), Error> {
    let store = role.store();
    check_not_in_standstill(store, time_ms)?;
    // If the log is ahead of our clock, its time may be standing still. Only a fresh timestamp records that.
    let log_ms = log_ms(store)?;
    if log_ms > time_ms && !is_ahead_of_clock(log_ms) {
        return Ok(());
    }
    let settling = async {
        if !role.forwards() || forwards as usize >= FORWARDS_MAX {
            return advance_beyond(role, time_ms).await;
        }
        let txn = Some(Txn::default());
        let query = QueryRequest { txn, at_time_ms: time_ms, forwards: forwards + 1, ..Default::default() };
        match role.forward_read(caller, Request::Query(query)).await {
            Err(error) if error.code() != Code::Trimmed => Err(error),
            _ => barriers.pass().await,
        }
    };
    timeout(barriers.read_timeout(), settling).await.map_err(|_| unsettled())??;
    check_not_in_standstill(store, time_ms)
}

/// Whether neither this node's log nor any right clock has reached this time.
pub fn is_in_future(store: &Store, time_ms: u64) -> Result<bool, Error> {
    Ok(time_ms > log_ms(store)? && is_ahead_of_clock(time_ms))
}

async fn advance_beyond(role: &dyn Role, time_ms: u64) -> Result<(), Error> {
    let ahead = || Ok::<_, Error>(time_ms.checked_sub(log_ms(role.store())?).map(Duration::from_millis));
    role.advance_time().await?;
    match ahead()? {
        None => return Ok(()),
        // Clocks may differ by so much, so the time can be past for the caller although it is not here.
        Some(ahead) if ahead <= CLOCK_AHEAD_MAX => sleep(ahead).await,
        Some(ahead) if is_ahead_of_clock(time_ms) => {
            let ahead = ahead.as_secs_f64();
            return Err(invalid(format!(
                "that time is in the future: it is {ahead} s ahead of the log's time"
            )));
        }
        Some(_) => return Err(unsettled()),
    }
    role.advance_time().await?;
    ahead()?.map_or(Ok(()), |_| Err(unsettled()))
}

fn check_not_in_standstill(store: &Store, time_ms: u64) -> Result<(), Error> {
    let span =
        with_machine(store, |it| it.standstills().iter().find(|span| span.contains(&time_ms)).cloned())?;
    span.map_or(Ok(()), |span| {
        Err(invalid(format!(
            "nothing shows what was written by that time: wrong clocks made the log's time jump ahead, so the entries from {} \
             to {} ms since 1970 are all dated later. Give a position or a revision",
            span.start, span.end
        )))
    })
}

fn log_ms(store: &Store) -> Result<u64, Error> {
    with_summary(store, |summary| summary.revisions.time_ms)
}

fn is_ahead_of_clock(time_ms: u64) -> bool {
    Duration::from_millis(time_ms) > SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default() + CLOCK_AHEAD_MAX
}

fn unsettled() -> Error {
    errors::unavailable("unable to confirm that its log has passed that time")
}
