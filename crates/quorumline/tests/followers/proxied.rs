//! Runs whole modules of tests again with their clients at a proxy, since no client may be able to tell it from a replica.

use std::sync::LazyLock;
use std::time::Duration;

use quorumline_client::Consistency::Linearizable;
use tokio::runtime::{Builder, Runtime};

use crate::harness::{self, Proxy};
use crate::process::Follower;

/// How much later than on loopback the answers of a proxy's source come.
const DISTANCE: Duration = Duration::from_millis(8);

/// A test may block its own threads.
static LINKS: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap());

/// Stands in for [`harness::Cluster`] until that has started. Its clients then go to a proxy whose source is far away.
pub struct Proxied<const IS_BEHIND_FOLLOWER: bool> {
    cluster: harness::Cluster,
    is_forgetful: bool,
}

impl<const IS_BEHIND_FOLLOWER: bool> Proxied<IS_BEHIND_FOLLOWER> {
    pub async fn start(size: usize) -> harness::Cluster {
        Self::found(size, &["init", "--open"]).started().await
    }

    pub fn found(size: usize, command: &[&str]) -> Self {
        Self { cluster: harness::Cluster::found(size, command), is_forgetful: false }
    }

    pub fn forgetful(self) -> Self {
        Self { cluster: self.cluster.forgetful(), is_forgetful: true }
    }

    pub async fn started(self) -> harness::Cluster {
        let mut cluster = self.cluster.started().await;
        let follower = IS_BEHIND_FOLLOWER.then(|| {
            let mut hub = Follower::plan(&cluster, "hub", &cluster.addresses(), &[]);
            hub.arguments.extend(self.is_forgetful.then(|| "--retained-bytes=1048576".into()));
            hub.spawn();
            hub
        });
        let source = follower.as_ref().map_or(cluster.address(0), |follower| &follower.address).to_owned();
        let link = LINKS.spawn(async move { Proxy::delayed(&source, DISTANCE).await }).await.unwrap();
        let proxy = Follower::start_proxy(&cluster, "proxy", std::slice::from_ref(&link.address), &[]);
        proxy.client().get("any", Linearizable).await.unwrap();
        cluster.front = Some((proxy.address.clone(), Box::new((proxy, link, follower))));
        cluster
    }
}

/// Declares the modules of these files again, as `at_a_proxy::NAME` and `at_a_proxy_behind_a_follower::NAME`.
macro_rules! again_at_proxies {
    ($($name:ident = $file:literal),+) => {
        again_at_proxies!(at_a_proxy, false: $($name = $file),+);
        again_at_proxies!(at_a_proxy_behind_a_follower, true: $($name = $file),+);
    };
    ($place:ident, $is_behind_follower:literal: $($name:ident = $file:literal),+) => {
        #[path = "."]
        #[allow(clippy::duplicate_mod, dead_code)]
        mod $place {
            use super::*;
            type Cluster = crate::proxied::Proxied<$is_behind_follower>;
            $(#[path = $file] mod $name;)+
        }
    };
}
