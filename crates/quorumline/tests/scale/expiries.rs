//! Many leases that run out at the same moment, as when a site of their holders is cut off.

use futures::future::join_all;
use futures::{StreamExt, stream};
use quorumline_client::{Append, LeaseId};
use tokio::time::{Instant, timeout_at};

use crate::leases::{TTL, check_ends, key_count, wall_clock};
use crate::site::{Site, size};

/// The most leases in one keep-alive.
const CHUNK: usize = 1000;

#[tokio::test(flavor = "multi_thread")]
async fn leases_that_run_out_together_all_end_and_none_early() {
    let (count, site) = (size(5000), Site::start(7).await);
    let (client, leases) = (site.client(), Vec::from_iter((1..=count as i64).map(LeaseId)));
    let grant = async |(number, lease): (usize, &LeaseId)| {
        client.grant_as(*lease, TTL).await.unwrap();
        client.append(Append::new().put_granted(format!("crowd/{number}"), "up", *lease)).await.unwrap();
    };
    stream::iter(leases.iter().enumerate()).for_each_concurrent(2 * CHUNK, grant).await;

    let (began_by_wall, began) = (wall_clock(), Instant::now());
    let renew = async |chunk: &[LeaseId]| {
        assert_eq!(client.keep_alive(chunk).await, Ok(vec![Some(TTL); chunk.len()]), "a lease ended early");
    };
    join_all(leases.chunks(CHUNK).map(renew)).await;
    let (renewing, renewed_at) = (began.elapsed(), vec![began; count]);
    let ends = check_ends(&client, &renewed_at, (began, began_by_wall));
    let mut ends = std::pin::pin!(ends);
    assert!(timeout_at(began + TTL, &mut ends).await.is_err(), "all ended early");
    let late = site.phase("while they end", ends).await;
    assert_eq!(key_count(&client).await, 0);
    site.report(&format!(
        "{count} leases, renewed within {renewing:.1?}: none ended early, and none over {late:.1?} late"
    ));
}
