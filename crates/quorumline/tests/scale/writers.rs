//! Many writers that are mostly idle, each with a client of its own. A fifth know the seven replicas, and the others one follower.
//! In the end a second replica and all followers are killed, the followers start again, and every writer appends at that moment.
//!
//! No process may have sockets for them all. So the test starts itself again, once for each group of writers.

use std::io::Read;
use std::process::Stdio;
use std::time::{Duration, Instant};

use futures::future::{join_all, try_join_all};
use quorumline_client::{Append, Client, Config, Consistency, Credentials};
use tokio::process::{Child, Command};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, PATIENCE, connections_to};
use crate::process::Follower;
use crate::site::{OWN_PREFIX, Site, Usage, phase_time, quantiles, size};

const GROUP: &str = "QUORUMLINE_WRITERS_GROUP";
const GROUP_WRITERS: usize = 5000;
const FOLLOWER_WRITERS: usize = 10_000;

/// The group's first writer and the one after its last, a folder of credentials, and the addresses of the replicas and of the followers.
type Group = ([usize; 2], std::path::PathBuf, Vec<String>, Vec<String>);

/// The writers start within this time, and each then appends once in every such time.
fn interval() -> Duration {
    4 * phase_time()
}

/// The waits of a writer's appends. The last is that of the append that was due when all were.
type Waits = Vec<Duration>;

/// Each append requires that the key is where the last was acknowledged, so none may be lost or made twice.
async fn write(config: Config, key: String, delay: Duration, mut rush: watch::Receiver<Instant>) -> Waits {
    sleep(delay).await;
    let (client, mut position, mut waits) = (Client::new(config).unwrap(), 0, Vec::new());
    client.ready().await.unwrap();
    let mut append = async |due: Instant| {
        position = client.append(Append::new().put(&key, "up").if_at(&key, position)).await.unwrap();
        waits.push(due.elapsed());
    };
    append(Instant::now()).await;
    while timeout(interval(), rush.changed()).await.is_err() {
        append(Instant::now()).await;
    }
    let due = *rush.borrow();
    append(due).await;
    // These reads are not to be a second rush.
    sleep(phase_time() + delay / 4).await;
    assert_eq!(client.get(&key, Consistency::Linearizable).await.unwrap().entry.unwrap().position, position);
    waits
}

/// Writes until standard input is closed, then has all write once more, and prints every wait.
async fn run_group(([first, end], credentials, replicas, followers): Group) {
    let credentials = Some(Credentials { folder: None, ..Credentials::load(credentials).unwrap() });
    let (begin, rush) = watch::channel(Instant::now());
    std::thread::spawn(move || drop((std::io::stdin().read(&mut [0]), begin.send(Instant::now()))));
    let writers = (first..end).map(|number| {
        let addresses =
            if number % 5 == 0 { &replicas } else { &followers[number / 5 % followers.len()..][..1] };
        let config =
            Config { credentials: credentials.clone(), patience: Some(PATIENCE), ..Config::new(addresses) };
        let delay = interval() * (number - first) as u32 / (end - first) as u32;
        tokio::spawn(write(config, format!("{}{number}", *OWN_PREFIX), delay, rush.clone()))
    });
    println!("\n{}", serde_json::to_string(&try_join_all(writers).await.unwrap()).unwrap());
}

fn start_group(group: &Group) -> Child {
    let mut test = Command::new(std::env::current_exe().unwrap());
    test.args(["--nocapture", "writers::"]).env(GROUP, serde_json::to_string(group).unwrap());
    test.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap()
}

async fn waits_of(group: Child) -> Vec<Waits> {
    let output = group.wait_with_output().await.unwrap();
    assert!(output.status.success(), "a writer failed");
    String::from_utf8(output.stdout)
        .unwrap()
        .lines()
        .find_map(|line| serde_json::from_str(line).ok())
        .unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_append_of_many_idle_writers_is_made_once_also_when_a_replica_is_killed() {
    if let Ok(group) = std::env::var(GROUP) {
        return run_group(serde_json::from_str(&group).unwrap()).await;
    }
    let count = size(200);
    let mut site = Site::of(Cluster::found(7, &["init"]).with("memory", "limit_bytes", 4i64 << 30)).await;
    let replica = site.cluster.running().last().map(|index| site.cluster.process_id(index));
    // With replicas elsewhere, only the operator knows how many writers there are in all.
    if replica.is_some() {
        site.cluster
            .shell(&format!("quorumline quota request-ids --clients {}", (count * 3 / 2).max(50_000)));
    }
    let replicas = site.cluster.addresses();
    // None has both of the replicas that are killed.
    let sources = (0..count.div_ceil(FOLLOWER_WRITERS)).map(|number| {
        ([0, 2, 4].map(|step| replicas[(number + step) % 7].clone()).to_vec(), "crowd/".into())
    });
    let mut followers = site.followers("edge", sources).await;
    let edges = Vec::from_iter(followers.iter().map(|follower| follower.address.clone()));
    let usage = || (Usage::of(followers[0].process_id()), replica.map(Usage::of));

    let (empty, credentials) = (usage().0, site.cluster.dir().join("crowd"));
    let groups = (0..count).step_by(GROUP_WRITERS).map(|first| [first, count.min(first + GROUP_WRITERS)]);
    let mut groups = Vec::from_iter(
        groups.map(|it| start_group(&(it, credentials.clone(), replicas.clone(), edges.clone()))),
    );
    site.phase("while they connect", sleep(interval() + phase_time())).await;
    let before = usage();
    site.phase("beside them", sleep(phase_time())).await;
    let (after, direct) =
        (usage(), replica.map_or(0, |_| connections_to(&replicas)) as f64 / count.div_ceil(5) as f64);
    let kib = ((after.0.peak_mib - empty.peak_mib) << 10) / connections_to(&edges[..1]).max(1) as u64;
    site.kill_first_replica().await;
    site.phase("with a replica killed", sleep(phase_time())).await;

    let lost = connections_to(&[&edges[..], &replicas[1..2]].concat());
    if replica.is_some() {
        site.cluster.kill(&[1]);
    }
    followers.iter_mut().for_each(Follower::kill);
    groups.iter_mut().for_each(|group| drop(group.stdin.take()));
    followers.iter_mut().for_each(Follower::spawn);
    site.phase("as all reconnect", sleep(phase_time())).await;

    let mut waits = join_all(groups.into_iter().map(waits_of)).await.concat();
    assert_eq!(waits.len(), count);
    let [half, all] = quantiles(waits.iter_mut().map(|it| it.pop().unwrap()).collect(), [0.5, 1.0]);
    let [p99, longest] = quantiles(waits.concat(), [0.99, 1.0]);
    let follower = after.0.describe(before.0, phase_time());
    let replica = after.1.zip(before.1).map_or(String::new(), |(after, before)| {
        let usage = after.describe(before, phase_time());
        format!("; {direct:.1} connections for each that knows seven replicas; a replica takes {usage}")
    });
    site.report(&format!(
        "{count} writers: p99 {p99:.0?}, longest {longest:.0?}; once {lost} connections are lost together, half are served in \
         {half:.1?} and all in {all:.1?}; a follower takes {follower}, or {kib} KiB a connection{replica}"
    ));
}
