//! Many leases, each renewed by a call of its own every 10 s, while three of seven replicas fail.

use std::time::{Duration, UNIX_EPOCH};

use futures::future::try_join_all;
use quorumline_client::Consistency::Linearizable;
use quorumline_client::{Append, Client, Event, Keys, LeaseId, ReadOp, Start, Watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::harness::PATIENCE;
use crate::site::{Site, Usage, size};

const INTERVAL: Duration = Duration::from_secs(10);
pub const TTL: Duration = Duration::from_secs(30);
/// An entry's time may be 20 ms before its replica took it, and is worked out from readings in whole milliseconds.
const ENTRY_TIME_LAG_MAX: Duration = Duration::from_millis(25);

pub async fn key_count(client: &Client) -> u64 {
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

    let (began_by_wall, began) = (wall_clock(), Instant::now());
    // Each lease is granted in the first interval, and renewed in each of the next four.
    let hold = |number: u32| {
        let (client, first) = (client.clone(), began + INTERVAL * number / count);
        tokio::spawn(async move {
            sleep_until(first).await;
            let lease = client.grant_as(LeaseId(i64::from(number) + 1), TTL).await.unwrap();
            client.append(Append::new().put_granted(format!("crowd/{number}"), "up", lease)).await.unwrap();
            let mut renewed_at = first;
            for round in 1..=4 {
                sleep_until(first + INTERVAL * round).await;
                renewed_at = Instant::now();
                assert_eq!(
                    client.keep_alive(&[lease]).await,
                    Ok(vec![Some(TTL)]),
                    "lease {number} ended early"
                );
            }
            renewed_at
        })
    };
    let holders = Vec::from_iter((0..count).map(hold));
    sleep_until(began + 2 * INTERVAL).await;
    let busy_before = usage().processor;
    site.phase("while they are renewed", sleep(INTERVAL)).await;
    let cores = (usage().processor - busy_before).div_duration_f64(INTERVAL);
    site.cluster.kill(&[0, 1, 2]);
    let renewed_at = site.phase("with three replicas killed", try_join_all(holders)).await.unwrap();
    assert_eq!(key_count(&client).await, u64::from(count));

    let late = site.phase("while they end", check_ends(&client, &renewed_at, (began, began_by_wall))).await;
    assert_eq!(key_count(&client).await, 0);
    let mib = usage().peak_mib;
    site.report(&format!("{count} leases: {cores:.2} cores and {mib} MiB at a replica; none ended early, and none over {late:.1?} late"));
}

/// Checks each lease's end against its own last renewal, and returns how late the latest was. It goes by the time in the
/// delete's entry, which is no later than its commit, so a slow reader cannot hide an early end.
pub async fn check_ends(
    client: &Client,
    renewed_at: &[Instant],
    (began, began_by_wall): (Instant, Duration),
) -> Duration {
    let mut watch = client.watch(Start::Position(1), Watch::new(Keys::prefix("crowd/")));
    let (mut ended, mut late) = (0, Duration::ZERO);
    while ended < renewed_at.len() {
        let event = timeout(PATIENCE, watch.next()).await.expect("a lease does not end").unwrap();
        let Event::Entries(entries) = event else { panic!("{event:?}") };
        let clock_set_back = (began_by_wall + began.elapsed()).saturating_sub(wall_clock());
        for entry in entries.iter().filter(|entry| entry.deleted) {
            let number: usize = entry.key["crowd/".len()..].parse().unwrap();
            let due = renewed_at[number] + TTL;
            let ended_by = Duration::from_millis(entry.meta.as_ref().unwrap().time_ms) + ENTRY_TIME_LAG_MAX;
            let early = (began_by_wall + (due - began)).saturating_sub(ended_by + clock_set_back);
            assert!(early.is_zero() && Instant::now() >= due, "lease {number} ended {early:?} early");
            (ended, late) = (ended + 1, late.max(due.elapsed()));
        }
    }
    late
}

pub fn wall_clock() -> Duration {
    UNIX_EPOCH.elapsed().unwrap()
}
