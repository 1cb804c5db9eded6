//! The nodes, and what befalls them. The first replica is spared, so that the writer can tell what each request has left.

use std::time::Duration;

use quorumline_client::Consistency::Stale;
use quorumline_client::{Error, Range};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::*;
use crate::harness::{Flow, Proxy};

/// A follower of the whole log, one of a prefix, and one that this one feeds.
const FOLLOWERS: [(&str, &[&str]); 3] = [("whole", &[]), ("hub", &[APP]), ("edge", &[APP])];
/// A proxy of a replica, and one that shares the fate of the follower of a prefix.
const PROXIES: [(&str, &[&str]); 2] = [("proxy", &[]), ("edge-proxy", &[APP])];

pub struct Nodes {
    /// Each with the link to its source.
    followers: Vec<(Follower, Proxy)>,
    cluster: Cluster,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Cut(usize),
    /// The follower stays away until it needs a snapshot. It crashes once it has that, and starts again without its source.
    Absence(usize),
    ReplicaAway(usize),
    /// The follower of the whole log is sent an entry that is erased already, and its link stops before the purge.
    BehindPurge,
}

impl Nodes {
    pub async fn start() -> Self {
        let cluster = Cluster::found(3, &["init", "--open"]).forgetful().started().await;
        let mut followers = Vec::<(Follower, Proxy)>::new();
        for (name, prefixes) in FOLLOWERS.into_iter().chain(PROXIES) {
            let source = if name.starts_with("edge") { &followers[1].0.address } else { cluster.address(0) };
            let link = Proxy::delayed(source, Duration::from_millis(10)).await;
            let start = if name.ends_with("proxy") { Follower::start_proxy } else { Follower::start };
            let follower = start(&cluster, name, std::slice::from_ref(&link.address), prefixes);
            follower.until_status("it serves", |status| status["obstacle"] == "").await;
            followers.push((follower, link));
        }
        Self { followers, cluster }
    }

    /// Each node's name and address, the replicas first.
    pub fn addresses(&self) -> Vec<(&'static str, String)> {
        let followers = FOLLOWERS
            .iter()
            .chain(&PROXIES)
            .zip(&self.followers)
            .map(|((name, _), (it, _))| (*name, it.address.clone()));
        ["r0", "r1", "r2"].into_iter().zip(self.cluster.addresses()).chain(followers).collect()
    }

    pub async fn play(
        &mut self,
        mut random: ChaCha8Rng,
        record: &Record,
        writer: &tokio::sync::Mutex<Writer<'_>>,
    ) {
        let of_followers = (0..FOLLOWERS.len()).flat_map(|index| [Fault::Cut(index), Fault::Absence(index)]);
        let mut faults = Vec::from_iter(
            of_followers.chain([Fault::Cut(FOLLOWERS.len())]).chain([1, 2].map(Fault::ReplicaAway)),
        );
        faults.shuffle(&mut random);
        faults.insert(random.random_range(0..faults.len()), Fault::BehindPurge);
        for fault in faults {
            eprintln!("{fault:?} after {} requests", record.requests());
            match fault {
                Fault::Cut(index) => self.cut(index, record).await,
                Fault::Absence(index) => {
                    self.followers[index].0.kill();
                    let trimmed = self.until_trimmed(record).await;
                    let follower = &mut self.followers[index].0;
                    follower.spawn();
                    until_beyond(&follower.address, trimmed).await;
                    follower.kill();
                    follower.spawn();
                    self.cut(index, record).await;
                }
                Fault::BehindPurge => self.fall_behind_purge(record, &mut *writer.lock().await).await,
                Fault::ReplicaAway(index) => {
                    self.cluster.kill(&[index]);
                    self.until_trimmed(record).await;
                    self.cluster.spawn(index);
                    self.cluster.until_ready(index).await;
                }
            }
            let_requests_pass(record).await;
        }
    }

    async fn fall_behind_purge(&mut self, record: &Record, writer: &mut Writer<'_>) {
        let (follower, link) = &mut self.followers[0];
        eventually("it is current", async || client_of(&follower.address).get(END, Linearizable).await.ok())
            .await;
        follower.stop();
        let (written, purged) = writer.purge_after_noise().await;
        let source = self.cluster.client_of(0);
        let entry =
            async || source.read(Range::from(written).limit(1), Stale).await.unwrap().entries.remove(0);
        eventually("the value is erased", async || (entry().await.purged_by == purged).then_some(())).await;
        link.set(Flow::AnswersFor(NOISE_BYTES / 4));
        for _restart in 0..2 {
            follower.spawn();
            until_beyond(&follower.address, written - 1).await;
            // A new connection would carry as much again.
            link.set(Flow::Frozen);
            let look = async || past::check_purges("whole", &client_of(&follower.address), record).await;
            let position = eventually("it answers", look).await;
            assert!(
                (written..purged).contains(&position),
                "at {position}, it is not between {written} and {purged}"
            );
            follower.stop();
        }
        link.set(Flow::Both);
        follower.spawn();
    }

    async fn cut(&self, index: usize, record: &Record) {
        let link = &self.followers[index].1;
        link.set(Flow::Frozen);
        let_requests_pass(record).await;
        link.set(Flow::Both);
    }

    /// Waits until the first replica has trimmed the next position, and returns that.
    async fn until_trimmed(&self, record: &Record) -> u64 {
        let (client, next) = (self.cluster.client_of(0), record.position() + 1);
        let is_trimmed =
            async || matches!(client.read(Range::from(next), Stale).await, Err(Error::Trimmed { .. }));
        eventually("the log is trimmed", async || is_trimmed().await.then_some(next)).await
    }
}

async fn until_beyond(address: &str, position: u64) {
    let reached = async || http(address, "keys?prefix=app/none&stale=true", &[]).await?["position"].as_u64();
    eventually("it has a snapshot", async || reached().await.filter(|reached| *reached > position)).await;
}

async fn let_requests_pass(record: &Record) {
    let enough = record.requests() + 20;
    eventually("the writer goes on", async || (record.requests() >= enough).then_some(())).await;
}
