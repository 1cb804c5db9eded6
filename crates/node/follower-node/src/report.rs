//! Tells the source of this follower and of those below it, for `quorumline followers`.

use std::net::SocketAddr;
use std::sync::Arc;

use quorumline_api::FollowerView;
use quorumline_service::Roster;
use quorumline_service::limits::{FOLLOWER_REPORT_DELAY, FOLLOWER_REPORT_INTERVAL, FOLLOWER_SILENT_AFTER};
use quorumline_state::RIGHTS_PREFIX;
use tokio::time::{Instant, sleep, timeout};

use super::handle::Handle;

/// Never returns. A report that is lost is not sent again, since a later one takes its place.
pub async fn run(follower: Handle, roster: Arc<Roster>, listen: SocketAddr) {
    let address = match std::fs::read_to_string("/proc/sys/kernel/hostname") {
        Ok(host) if listen.ip().is_unspecified() => format!("{}:{}", host.trim(), listen.port()),
        _ => listen.to_string(),
    };
    loop {
        if timeout(FOLLOWER_REPORT_INTERVAL, roster.news()).await.is_ok() {
            sleep(FOLLOWER_REPORT_DELAY).await;
        }
        let Some((source, _)) = follower.source() else { continue };
        let own = FollowerView {
            address: address.clone(),
            source: source.into(),
            release: quorumline_version::release().into(),
            obstacle: follower.disk_calls.obstacle().or(follower.obstacle()).unwrap_or_default().into(),
            position: follower.store.head().position,
            staleness_ms: follower.staleness().map(|staleness| staleness.as_millis() as u64),
            proxy: follower.relay.is_some(),
            ..FollowerView::default()
        };
        let now = Instant::now();
        for report in roster.take_reports(now.into_std(), own) {
            _ = follower.upstream.report(RIGHTS_PREFIX, report.into(), now + FOLLOWER_SILENT_AFTER).await;
        }
    }
}
