//! Which cluster an empty follower copies. After a restore, some of its sources may still serve the old one.

use quorumline_client::{Client, Config};
use tokio::time::{Instant, sleep};

use crate::limits::{FIRST_CLUSTER_INTERVAL, FIRST_CLUSTER_WAIT_MAX};

/// Binds a session that has no cluster yet to the one that most of the sources serve, if they soon say so.
pub async fn bind(mut config: Config, sources: &[String]) -> Config {
    // Among fewer, the first to answer cannot be outvoted.
    if config.session.cluster != 0 || sources.len() < 3 {
        return config;
    }
    let dial =
        |source| Client::new(Config { credentials: config.credentials.clone(), ..Config::new([source]) });
    let dialled = Vec::from_iter(sources.iter().flat_map(dial));
    let deadline = Instant::now() + FIRST_CLUSTER_WAIT_MAX;
    while config.session.cluster == 0 && Instant::now() < deadline {
        sleep(FIRST_CLUSTER_INTERVAL).await;
        let served = Vec::from_iter(dialled.iter().map(|client| client.session().cluster));
        let is_of_most =
            |cluster: &u64| served.iter().filter(|it| *it == cluster).count() > sources.len() / 2;
        config.session.cluster = served.iter().copied().find(is_of_most).unwrap_or(0);
    }
    config
}
