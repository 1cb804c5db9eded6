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

const ID_FILE: &str = "follower-id";
const SEAL_FILE: &str = "follower-seal";

/// A number of `BYTES` bytes, never 0, that is drawn once for the folder. A folder that was copied gets a new one. If it cannot be
/// saved, the follower is listed once more after its next start, which errs on the safe side.
fn own_number<const BYTES: usize>(disk: &dyn Disk, name: &str, is_clone: bool) -> u64 {
    let saved = disk.open(name).and_then(|file| file.read_all()).ok().filter(|_| !is_clone);
    let saved = saved.and_then(|bytes| <[u8; BYTES]>::try_from(bytes).ok()).filter(|it| *it != [0; BYTES]);
    let bytes = saved.unwrap_or_else(|| {
        let drawn = [(); BYTES].map(|()| rand::random_range(1..=u8::MAX));
        let file = disk.open(name).or_else(|_| disk.create(name));
        _ = file.and_then(|file| file.write_at(0, &drawn).and_then(|()| file.sync()));
        drawn
    });
    bytes.iter().rev().fold(0, |number, byte| number << 8 | u64::from(*byte))
}

/// Never returns. A report that is lost is not sent again, since a later one takes its place.
pub async fn run(follower: Handle, roster: Arc<Roster>, listen: SocketAddr) {
    let address = match std::fs::read_to_string("/proc/sys/kernel/hostname") {
        Ok(host) if listen.ip().is_unspecified() => format!("{}:{}", host.trim(), listen.port()),
        _ => listen.to_string(),
    };
    let mut numbers = follower.relay.as_ref().map(|_| (0, 0));
    loop {
        if timeout(FOLLOWER_REPORT_INTERVAL, roster.news()).await.is_ok() {
            sleep(FOLLOWER_REPORT_DELAY).await;
        }
        let Some((source, _)) = follower.source() else { continue };
        if numbers.is_none() {
            let disk = follower.saved_pending_barrier.lock().await.disk.clone();
            let (disk, is_clone) = (&*disk, follower.is_clone);
            let read =
                || (own_number::<4>(disk, ID_FILE, is_clone), own_number::<8>(disk, SEAL_FILE, is_clone));
            numbers = Some(blocking(read).await);
        }
        let (id, seal) = numbers.unwrap_or_default();
        let own = FollowerView {
            address: address.clone(),
            source: source.into(),
            release: quorumline_version::release().into(),
            obstacle: follower.disk_calls.obstacle().or(follower.obstacle()).unwrap_or_default().into(),
            position: follower.store.head().position,
            staleness_ms: follower.staleness().map(|staleness| staleness.as_millis() as u64),
            proxy: follower.relay.is_some(),
            id,
            seal,
            ..FollowerView::default()
        };
        let now = Instant::now();
        for report in roster.take_reports(now.into_std(), own) {
            _ = follower.upstream.report(RIGHTS_PREFIX, report.into(), now + FOLLOWER_SILENT_AFTER).await;
        }
    }
}
