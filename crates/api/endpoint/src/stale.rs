//! Lets a follower that is cut off answer etcd's linearizable ranges from its copy, where an operator has allowed that.
//!
//! It is off by default, because such an answer can lack an acknowledged write. With it, software that reads only linearizably
//! can start at a site that is cut off. Turn it on for prefixes where old data is better than none. See `journal/stale-ranges.md`.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quorumline_api::{Consistency, Entry, Error, QueryRequest, QueryResponse, ReadOp, Txn, op};
use quorumline_disk::{Disk, File};
use quorumline_port::Caller;
use quorumline_service::Service;
use quorumline_service::txn::translate;
use tokio::time::{Instant, sleep, sleep_until};
use tracing::warn;

use crate::limits::{CUT_OFF_FEED_MAX, CUT_OFF_LOOK_INTERVAL, STALE_WARNING_INTERVAL};

/// The highest revision that has been shown, as eight bytes. It is not synced: it only has to outlast the process, since after
/// a reboot the copy is too stale in any case.
const FILE: &str = "shown-revision";

pub struct StaleRanges {
    prefixes: Vec<String>,
    age_max: Duration,
    started_at: Instant,
    shown: Mutex<u64>,
    /// `None` if the disk was too full to make it.
    file: Option<Arc<dyn File>>,
    warned_at: Mutex<Option<Instant>>,
}

impl StaleRanges {
    pub fn open(disk: &dyn Disk, prefixes: Vec<String>, age_max: Duration) -> io::Result<Self> {
        let file = match disk.open(FILE) {
            Err(error) if error.kind() == ErrorKind::NotFound => disk.create(FILE).ok(),
            found => Some(found?),
        };
        let saved = file.as_ref().map(|file| file.read_all()).transpose()?.unwrap_or_default();
        let shown = Mutex::new(saved.try_into().map_or(0, u64::from_le_bytes));
        Ok(Self { prefixes, age_max, started_at: Instant::now(), shown, file, warned_at: Mutex::default() })
    }

    pub(crate) fn handle_shown(&self, revision: u64) {
        let mut shown = self.shown.lock();
        if revision > *shown {
            *shown = revision;
            _ = self.file.as_ref().map(|file| file.write_at(0, &revision.to_le_bytes()));
        }
    }

    /// Whether it has nothing but ranges, and all of those lie within the prefixes.
    pub(crate) fn covers(&self, txn: &Txn) -> bool {
        let is_covered = |read: &ReadOp| {
            let keys = translate::keys(read.keys.as_ref());
            keys.is_ok_and(|keys| {
                self.prefixes.iter().any(|prefix| keys.common_prefix().starts_with(prefix.as_bytes()))
            })
        };
        let is_plain = txn.compares.is_empty() && txn.otherwise.is_empty() && !txn.then.is_empty();
        is_plain && reads(txn).filter(|read| is_covered(read)).count() == txn.then.len()
    }

    /// A follower that has just started has no source either, and may be about to find one.
    pub(crate) async fn until_cut_off(&self, is_cut_off: impl Fn() -> bool) {
        sleep_until(self.started_at + CUT_OFF_FEED_MAX).await;
        while !is_cut_off() {
            sleep(CUT_OFF_LOOK_INTERVAL).await;
        }
    }

    /// `None` if the copy may not answer this query.
    pub(crate) async fn query(
        &self,
        service: &Service,
        caller: &Caller,
        request: &QueryRequest,
    ) -> Result<Option<QueryResponse>, Error> {
        let shown = *self.shown.lock();
        let found =
            service.reads.query(caller, QueryRequest { consistency: STALE, ..request.clone() }).await?;
        let staleness = found.staleness_ms.map_or(Duration::MAX, Duration::from_millis);
        if staleness > self.age_max {
            return Ok(self.warn("the copy is older than `serve-stale-for`, or the machine has rebooted"));
        } else if found.revision < shown {
            return Ok(self.warn("the copy lacks a revision that this follower has already shown"));
        }
        for read in request.txn.iter().flat_map(reads) {
            if has_leased_key(service, caller, read, found.position).await? {
                return Ok(self.warn("a range has a key with a lease"));
            }
        }
        if self.may_warn() {
            warn!(?staleness, "cut off: answering etcd's linearizable ranges from the copy");
        }
        Ok(Some(found))
    }

    fn warn(&self, reason: &str) -> Option<QueryResponse> {
        if self.may_warn() {
            warn!(reason, "cut off, and not answering an etcd range from the copy");
        }
        None
    }

    fn may_warn(&self) -> bool {
        let mut warned_at = self.warned_at.lock();
        let is_due = warned_at.is_none_or(|at| at.elapsed() >= STALE_WARNING_INTERVAL);
        is_due.then(|| *warned_at = Some(Instant::now())).is_some()
    }
}

const STALE: Option<Consistency> = Some(Consistency { stale: true, min_position: 0 });

fn reads(txn: &Txn) -> impl Iterator<Item = &ReadOp> {
    txn.then.iter().filter_map(|op| if let Some(op::Kind::Read(read)) = &op.kind { Some(read) } else { None })
}

/// A lease may have ended, and its key would then show a holder that is gone. Keys beyond the read's limit count too.
async fn has_leased_key(
    service: &Service,
    caller: &Caller,
    read: &ReadOp,
    position: u64,
) -> Result<bool, Error> {
    let is_leased = |entry: &Entry| {
        entry.token != 0
            || entry.meta.as_ref().is_some_and(|meta| meta.lease_id != 0 || meta.lease_token != 0)
    };
    let mut rest = read.keys.clone();
    while let Some(keys) = rest {
        let page = ReadOp { keys_only: true, at_revision: read.at_revision, ..ReadOp::new(keys.clone()) };
        let request = QueryRequest {
            txn: Some(Txn::new().then(page)),
            consistency: STALE,
            at_position: Some(position),
            is_next_page: Some(true),
            ..QueryRequest::default()
        };
        let found = service.reads.query(caller, request).await?.txn.and_then(|mut txn| txn.results.pop());
        let Some(page) = found.filter(|page| !page.entries.iter().any(is_leased)) else { return Ok(true) };
        rest = (!page.next_key.is_empty()).then(|| keys.from_next(&page.next_key));
    }
    Ok(false)
}
