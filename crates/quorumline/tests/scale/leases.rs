//! Many leases, each renewed by a call of its own every 10 s, while three of seven replicas fail.

use std::time::Duration;

use futures::{StreamExt, stream};
use quorumline_client::Consistency::Linearizable;
use quorumline_client::{Append, Client, Keys, LeaseId, ReadOp};
use tokio::time::{Instant, sleep, sleep_until};

use crate::harness::eventually;
use crate::site::{Site, Usage, size};

const INTERVAL: Duration = Duration::from_secs(10);
const TTL: Duration = Duration::from_secs(30);

async fn key_count(client: &Client) -> u64 {
    client
        .range(ReadOp { count_only: true, ..ReadOp::new(Keys::prefix("crowd/")) }, Linearizable)
        .await
        .unwrap()
        .count
}

#[tokio::test(flavor = "multi_thread")]
async fn none_ends_early_when_three_replicas_fail_and_all_end_once_they_are_left_alone() {
    let (count, mut site) = (size(2000) as u32, Site::start(7).await);
    let (client, survivor) = (site.client(), site.cluster.process_id(6));
    let usage = || Usage::of(survivor);

    let began = Instant::now();
    // Each lease is granted in the first interval, and renewed in each of the next four.
    let hold = |number: u32| {
        let (client, first) = (client.clone(), began + INTERVAL * number / count);
        tokio::spawn(async move {
            sleep_until(first).await;
            let lease = client.grant_as(LeaseId(i64::from(number) + 1), TTL).await.unwrap();
            client.append(Append::new().put_granted(format!("crowd/{number}"), "up", lease)).await.unwrap();
            for round in 1..=4 {
                sleep_until(first + INTERVAL * round).await;
                assert_eq!(
                    client.keep_alive(&[lease]).await,
                    Ok(vec![Some(TTL)]),
                    "lease {number} ended early"
                );
            }
        })
    };
    let holders = Vec::from_iter((0..count).map(hold));
    sleep_until(began + 2 * INTERVAL).await;
    let busy_before = usage().processor;
    site.phase("while they are renewed", sleep(INTERVAL)).await;
    let cores = (usage().processor - busy_before).div_duration_f64(INTERVAL);
    site.cluster.kill(&[0, 1, 2]);
    site.phase(
        "with three replicas killed",
        stream::iter(holders).for_each(async |holder| holder.await.unwrap()),
    )
    .await;
    assert_eq!(key_count(&client).await, u64::from(count));

    site.phase("while they end", async {
        let first_end = began + 4 * INTERVAL + TTL;
        sleep_until(first_end - Duration::from_secs(1)).await;
        eventually("one has ended", async || (key_count(&client).await < u64::from(count)).then_some(()))
            .await;
        assert!(Instant::now() >= first_end, "a lease ended early");
        sleep_until(first_end + INTERVAL - Duration::from_secs(1)).await;
        eventually("all have ended", async || (key_count(&client).await == 0).then_some(())).await;
    })
    .await;
    let (late, mib) = (began.elapsed().saturating_sub(5 * INTERVAL + TTL), usage().peak_mib);
    site.report(&format!("{count} leases: {cores:.2} cores and {mib} MiB at a replica; none ended early, and the last {late:.1?} late"));
}
