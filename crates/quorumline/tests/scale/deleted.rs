//! A thousand keys are listed: where there never were others, and where many have been deleted between them.

use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use quorumline_client::{Append, Client, Consistency};

use crate::harness::Cluster;
use crate::site::{Site, quantiles, size};

const LIVE_KEYS: usize = 1000;
const BATCH_KEYS: usize = 250;
const LISTINGS: usize = 9;

fn key(prefix: &str, number: usize) -> String {
    format!("crowd/{prefix}/{number:012}")
}

async fn write(client: &Client, keys: impl Iterator<Item = String>, add: fn(Append, String) -> Append) {
    let batches = stream::iter(keys).chunks(BATCH_KEYS);
    let append =
        async |keys: Vec<_>| _ = client.append(keys.into_iter().fold(Append::new(), add)).await.unwrap();
    batches.for_each_concurrent(32, append).await;
}

/// The time of the first listing, and the median of the later ones.
async fn time_listings(client: &Client, prefix: &str, stride: usize) -> [Duration; 2] {
    let expected = Vec::from_iter((0..LIVE_KEYS).map(|number| key(prefix, number * stride)));
    let mut times = Vec::new();
    client.get("any", Consistency::Linearizable).await.unwrap();
    for _ in 0..=LISTINGS {
        let began = Instant::now();
        let listed = client.list(&format!("crowd/{prefix}/"), Consistency::Linearizable).await.unwrap();
        times.push(began.elapsed());
        assert!(listed.entries.iter().map(|entry| &entry.key).eq(&expected));
        assert!(listed.entries.iter().all(|entry| entry.value == "up"));
    }
    [times.remove(0), quantiles(times, [0.5])[0]]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_listing_among_deleted_keys_has_just_the_live_ones_also_after_a_restart() {
    let stride = size(300_000).div_ceil(LIVE_KEYS);
    let mut site = Site::of(Cluster::found(3, &["init"]).with("memory", "limit_bytes", 4i64 << 30)).await;
    let (client, all) = (site.client(), 0..LIVE_KEYS * stride);
    let put = |append: Append, key| append.put(key, "up");
    write(&client, all.clone().step_by(stride).map(|number| key("plain", number)), put).await;
    write(&client, all.clone().map(|number| key("thinned", number)), put).await;
    let doomed = all.clone().filter(|number| number % stride != 0).map(|number| key("thinned", number));
    site.phase("deleting", write(&client, doomed, Append::delete)).await;

    let [_, plain] = time_listings(&site.cluster.client_of(0), "plain", stride).await;
    let [first, later] =
        site.phase("listing", time_listings(&site.cluster.client_of(0), "thinned", stride)).await;
    site.cluster.kill(&[0]);
    site.cluster.spawn(0);
    let [restarted, _] = time_listings(&site.cluster.client_of(0), "thinned", stride).await;
    site.report(&format!(
        "{} keys, of which {LIVE_KEYS} are left: listing those takes {first:.1?} at first, then {later:.1?}, and {restarted:.1?} \
         after a restart; as many with none deleted take {plain:.1?}",
        all.len()
    ));
}
