//! A minute's appends at the highest rate, and then retries of the first ones. The table of request IDs has the size that the manual advises.

use std::time::Instant;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use quorumline_client::{Append, Client};

use crate::harness::Cluster;
use crate::site::{Site, Usage, size};

const WRITERS: usize = 16;
const OPEN_APPENDS: usize = 128;

async fn flood(client: Client, count: usize) {
    let append = async |number: usize| {
        client.append(Append::new().put(format!("crowd/{}", number % 1000), "")).await.unwrap();
    };
    stream::iter(0..count).for_each_concurrent(OPEN_APPENDS, append).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
async fn a_retry_gets_its_first_outcome_after_many_appends_and_the_death_of_a_replica() {
    let count = size(30_000);
    let mut site = Site::of(Cluster::found(3, &["init"]).with("memory", "limit_bytes", 4i64 << 30)).await;
    site.cluster
        .shell(&format!("quorumline quota request-ids --outcomes {}", (count * 4 / 3).max(1_400_000)));
    let (clients, mut firsts) = ([(); WRITERS].map(|()| site.client()), Vec::new());
    for client in &clients {
        let first = Append::new().put("crowd/first", "").with_id(client.request_id().await.unwrap());
        firsts.push((client.append(first.clone()).await.unwrap(), first));
    }

    let began = Instant::now();
    for (phase, killed) in [("beside the flood", &[][..]), ("with a replica killed", &[0])] {
        site.cluster.kill(killed);
        let floods = clients.iter().map(|client| tokio::spawn(flood(client.clone(), count / WRITERS / 2)));
        site.phase(phase, try_join_all(floods)).await.unwrap();
    }
    let rate = count as f64 / began.elapsed().as_secs_f64();
    for (position, first) in firsts {
        assert_eq!(clients[0].append(first).await, Ok(position));
    }
    let mib = Usage::of(site.cluster.process_id(2)).peak_mib;
    site.report(&format!(
        "{count} appends at {rate:.0} a second, {mib} MiB: retries of the first were recognised"
    ));
}
