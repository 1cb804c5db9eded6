//! Many watchers of one prefix at one replica. `tests/fairness/watchers.rs` has more cases, without the library's retries.

use std::time::{Duration, Instant};

use quorumline_client::{Client, Config, Consistency};

use crate::audience::{Audience, VALUE_BYTES, prefix};
use crate::site::{Site, Usage, phase_time, size};

const CLIENTS: usize = 50;
const BURST: usize = 1000;

#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
async fn watchers_at_one_replica_get_every_entry_also_when_that_or_another_is_killed() {
    let (count, mut site) = (size(300), Site::start(3).await);
    let mut audience = Audience::new(site.client(), 1).await;
    let config = Config { addresses: vec![site.cluster.address(2).into()], ..site.config() };
    let clients = [(); CLIENTS].map(|()| Client::new(config.clone()).unwrap());
    clients[0].get("crowd/", Consistency::Linearizable).await.unwrap();

    let began = Instant::now();
    clients.iter().cycle().take(count).for_each(|client| audience.add(client, prefix(0)));
    site.phase("while all take a snapshot", audience.until_current()).await;
    let (snapshots, seconds, second) =
        (began.elapsed(), phase_time().as_secs() as usize, Duration::from_secs(1));
    let steady = site.phase("at an entry a second", audience.publish(seconds, VALUE_BYTES, second)).await;
    let began = Instant::now();
    site.phase("in a burst", audience.publish(BURST, VALUE_BYTES, Duration::ZERO)).await;
    let rate = (BURST * count) as f64 / began.elapsed().as_secs_f64() / 1e6;
    let large = site.phase("with a large value", audience.publish(1, 1_000_000, Duration::ZERO)).await;
    let mib = Usage::of(site.cluster.process_id(2)).peak_mib;

    site.cluster.kill(&[0]);
    let killed =
        site.phase("with another replica killed", audience.publish(seconds, VALUE_BYTES, second)).await;
    site.cluster.spawn(0);
    site.cluster.until_ready(0).await;
    site.cluster.kill(&[2]);
    site.cluster.spawn(2);
    let restarted = site.phase("while theirs restarts", audience.publish(seconds, VALUE_BYTES, second)).await;
    site.report(&format!(
        "{count} watchers, {mib} MiB: all had a snapshot in {snapshots:.1?}; a burst reaches them at {rate:.1} million entries a second. \
         Append to watcher, p99 (and longest): {steady} at an entry a second, {large} for 1 MB, {killed} with another replica killed, \
         {restarted} while theirs restarts"
    ));
}
