//! Monitoring and subscribers are told the truth while disks hang or crawl.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use quorumline_api::SubscribeRequest;
use quorumline_api::log_client::LogClient;
use quorumline_client::{Append, Start};
use tokio::time::sleep;

use crate::harness::{Cluster, PATIENCE, eventually, succeed};
use crate::observing::{fetch_from, shows_metric};

/// Makes writes and syncs wait, as on a frozen file system, for as long as the file `$FROZEN` exists.
const FREEZER: &str = r#"
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void wait_for_thaw(void) { while (!access(getenv("FROZEN"), F_OK)) usleep(10000); }
int fsync(int file) { wait_for_thaw(); return syscall(SYS_fsync, file); }
int fdatasync(int file) { wait_for_thaw(); return syscall(SYS_fdatasync, file); }
ssize_t pwrite64(int file, const void *data, size_t size, off64_t at) {
    wait_for_thaw();
    return syscall(SYS_pwrite64, file, data, size, at);
}
"#;

/// Makes each write to the store take as many milliseconds as that file has bytes. The WAL stays quick.
const SLOW_STORE: &str = r#"
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int file, const void *data, size_t size, off64_t at) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    readlink(link, path, sizeof path - 1);
    struct stat fault;
    if (strstr(path, "/data/store/") && !stat(getenv("FROZEN"), &fault)) usleep(1000 * fault.st_size);
    return syscall(SYS_pwrite64, file, data, size, at);
}
"#;

/// Three replicas, of which the last two have this C code preloaded, and the file that turns its fault on.
async fn with_two_faulty_disks(code: &str) -> (Cluster, PathBuf) {
    start_with_two_faulty_disks(Cluster::found(3, &["init", "--open"]), code).await
}

async fn start_with_two_faulty_disks(mut cluster: Cluster, code: &str) -> (Cluster, PathBuf) {
    let [source, library, frozen] =
        ["freezer.c", "freezer.so", "frozen"].map(|name| cluster.dir().join(name));
    fs::write(&source, code).unwrap();
    succeed(Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]));
    cluster.spawn(0);
    for index in [1, 2] {
        let mut serve = cluster.command_for("serve", index);
        serve.env("LD_PRELOAD", &library).env("FROZEN", &frozen);
        cluster.spawn_as(index, serve);
    }
    for index in 0..3 {
        cluster.until_ready(index).await;
    }
    (cluster, frozen)
}

/// Fails only the sync with which an idle replica probes its disk, which follows a change of the folder's time.
const FULL_AT_A_PROBE: &str = r#"
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static __thread int is_probe;
int futimens(int file, const void *times) {
    is_probe = 1;
    return syscall(SYS_utimensat, file, 0, times, 0);
}
int fsync(int file) {
    int fails = is_probe && !access(getenv("FROZEN"), F_OK);
    is_probe = 0;
    errno = ENOSPC;
    return fails ? -1 : syscall(SYS_fsync, file);
}
"#;

#[tokio::test(flavor = "multi_thread")]
async fn a_probes_sync_that_fails_for_want_of_space_stops_the_replica_like_any_other() {
    let (mut cluster, full) = with_two_faulty_disks(FULL_AT_A_PROBE).await;
    fs::write(&full, "").unwrap();
    assert_eq!(cluster.until_ended(1).await.code(), Some(1));
}

#[tokio::test(flavor = "multi_thread")]
async fn no_replica_claims_to_serve_while_most_disks_are_frozen() {
    let (cluster, frozen) = with_two_faulty_disks(FREEZER).await;
    let until_all_show = async |line| {
        eventually(line, async || (0..3).all(|index| shows_metric(&cluster, index, line)).then_some(())).await
    };

    // The append comes through the healthy replica, and then through a frozen one.
    for via in [0, 1] {
        fs::write(&frozen, "").unwrap();
        let client = cluster.client_of(via);
        let append = tokio::spawn(async move { client.append(Append::new().value("x")).await });
        until_all_show("serving 0").await;
        assert!(!append.is_finished() && !shows_metric(&cluster, 0, "commit_stall_seconds 0"));
        assert!(fetch_from(&cluster, 0, "/readyz").1.starts_with("unable to commit"));

        fs::remove_file(&frozen).unwrap();
        append.await.unwrap().unwrap();
        until_all_show("serving 1").await;
        until_all_show("commit_stall_seconds 0").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_subscribers_lag_includes_what_its_replica_has_yet_to_apply() {
    let (cluster, slow) = with_two_faulty_disks(SLOW_STORE).await;
    let slow = fs::File::create(slow).unwrap();
    slow.set_len(200).unwrap();
    let (writer, reader) = (cluster.client_of(0), cluster.client_of(1));
    let mut subscription = reader.subscribe(Start::Position(1), "quiet/").with_progress();
    let write = async {
        loop {
            // The store keeps up until its memory is full. 8 MB more is too little for it to count as catching up.
            let applied = cluster.status(1).await.map_or(0, |status| status.position);
            if writer.session().position >= applied + 8 {
                sleep(Duration::from_millis(20)).await;
                continue;
            }
            let began = Instant::now();
            writer.append(Append::new().value(vec![7; 1_000_000])).await.unwrap();
            // However slow the host is, the store must be slower than the writer, or it would never fall behind.
            slow.set_len((4 * began.elapsed().as_millis() as u64).clamp(200, 3000)).unwrap();
        }
    };
    let subscribe = async {
        // A head that is one beyond would show only that the replica is unsure.
        while subscription.head() <= reader.session().position + 1 {
            subscription.next().await.unwrap();
        }
    };
    tokio::select! {
        () = write => {}
        () = subscribe => {}
        () = sleep(5 * PATIENCE) => panic!("the head is never beyond all that the replica has shown"),
    }
    assert!(subscription.lag() > 0);
}

/// On waking, its subscriptions' heartbeats race with the renewal of its status. The libraries would hide an end.
#[tokio::test(flavor = "multi_thread")]
async fn a_lone_voter_keeps_its_subscriptions_through_a_long_pause() {
    let cluster = Cluster::start(1).await;
    let mut log = LogClient::connect(format!("http://{}", cluster.address(0))).await.unwrap();
    let mut streams = Vec::new();
    for _ in 0..20 {
        let subscribed = log.subscribe(SubscribeRequest { from: 1, ..Default::default() }).await;
        streams.push(subscribed.unwrap().into_inner());
    }
    for _ in 0..3 {
        cluster.pause(0);
        sleep(Duration::from_secs(6)).await;
        cluster.resume(0);
        for stream in &mut streams {
            stream.message().await.unwrap().unwrap();
        }
        cluster.client().append(Append::new().put("key", "value")).await.unwrap();
        for stream in &mut streams {
            while stream.message().await.unwrap().unwrap().entries.is_empty() {}
        }
    }
}
