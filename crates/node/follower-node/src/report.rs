//! Tells the source of this follower and of those below it, for `quorumline followers`.

use std::net::SocketAddr;
use std::sync::Arc;

use quorumline_api::FollowerView;
use quorumline_disk::Disk;
use quorumline_host::process::blocking;
use quorumline_service::Roster;
use quorumline_service::limits::{FOLLOWER_REPORT_DELAY, FOLLOWER_REPORT_INTERVAL, FOLLOWER_SILENT_AFTER};
use quorumline_state::RIGHTS_PREFIX;
use tokio::time::{Instant, sleep, timeout};

use super::handle::Handle;

/// Four bytes. If they cannot be saved, the follower is listed once more after its next start, which errs on the safe side.
const ID_FILE: &str = "follower-id";

/// A folder that was copied gets a new one.
fn own_id(disk: &dyn Disk, is_clone: bool) -> u32 {
    let saved = disk.open(ID_FILE).and_then(|file| file.read_all()).ok().filter(|_| !is_clone);
    saved
        .and_then(|bytes| bytes.try_into().ok())
        .map(u32::from_le_bytes)
        .filter(|id| *id != 0)
        .unwrap_or_else(|| {
            let id: u32 = rand::random_range(1..=u32::MAX);
            let file = disk.open(ID_FILE).or_else(|_| disk.create(ID_FILE));
            _ = file.and_then(|file| file.write_at(0, &id.to_le_bytes()).and_then(|()| file.sync()));
            id
        })
}

/// Never returns. A report that is lost is not sent again, since a later one takes its place.
pub async fn run(follower: Handle, roster: Arc<Roster>, listen: SocketAddr) {
    let address = match std::fs::read_to_string("/proc/sys/kernel/hostname") {
        Ok(host) if listen.ip().is_unspecified() => format!("{}:{}", host.trim(), listen.port()),
        _ => listen.to_string(),
    };
    let mut id = follower.relay.as_ref().map(|_| 0);
    loop {
        if timeout(FOLLOWER_REPORT_INTERVAL, roster.news()).await.is_ok() {
            sleep(FOLLOWER_REPORT_DELAY).await;
        }
        let Some((source, _)) = follower.source() else { continue };
        if id.is_none() {
            let disk = follower.saved_pending_barrier.lock().await.disk.clone();
            id = Some(blocking(|| own_id(&*disk, follower.is_clone)).await);
        }
        let own = FollowerView {
            address: address.clone(),
            source: source.into(),
            release: quorumline_version::release().into(),
            obstacle: follower.disk_calls.obstacle().or(follower.obstacle()).unwrap_or_default().into(),
            position: follower.store.head().position,
            staleness_ms: follower.staleness().map(|staleness| staleness.as_millis() as u64),
            proxy: follower.relay.is_some(),
            id: id.unwrap_or(0).into(),
            ..FollowerView::default()
        };
        let now = Instant::now();
        for report in roster.take_reports(now.into_std(), own) {
            _ = follower.upstream.report(RIGHTS_PREFIX, report.into(), now + FOLLOWER_SILENT_AFTER).await;
        }
    }
}
