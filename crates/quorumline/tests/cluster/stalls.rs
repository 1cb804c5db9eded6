//! Monitoring tells the truth while the replicas hear each other and cannot commit.

use std::fs;
use std::process::Command;

use quorumline_client::Append;

use crate::harness::{Cluster, eventually, succeed};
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

#[tokio::test(flavor = "multi_thread")]
async fn no_replica_claims_to_serve_while_most_disks_are_frozen() {
    let mut cluster = Cluster::found(3, &["init", "--open"]);
    let [source, library, frozen] =
        ["freezer.c", "freezer.so", "frozen"].map(|name| cluster.dir().join(name));
    fs::write(&source, FREEZER).unwrap();
    succeed(Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]));
    cluster.spawn(0);
    for index in [1, 2] {
        let mut serve = cluster.command_for("serve", index);
        serve.env("LD_PRELOAD", &library).env("FROZEN", &frozen);
        cluster.spawn_as(index, serve);
    }
    let until_all_show = async |line| {
        eventually(line, async || (0..3).all(|index| shows_metric(&cluster, index, line)).then_some(())).await
    };
    for index in 0..3 {
        cluster.until_ready(index).await;
    }

    fs::write(&frozen, "").unwrap();
    let client = cluster.client_of(0);
    let append = tokio::spawn(async move { client.append(Append::new().value("x")).await });
    until_all_show("serving 0").await;
    assert!(!append.is_finished() && !shows_metric(&cluster, 0, "commit_stall_seconds 0"));
    assert!(fetch_from(&cluster, 0, "/readyz").1.starts_with("unable to commit"));

    fs::remove_file(&frozen).unwrap();
    append.await.unwrap().unwrap();
    until_all_show("serving 1").await;
    until_all_show("commit_stall_seconds 0").await;
}
