//! A removal must leave disks that can take appends, and hold the log.

use super::harness::refuse;
use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn no_voter_is_removed_while_the_rest_would_need_a_full_disk() {
    let Cramped { cluster, disks, root } = Cramped::start([1; 3]).await;
    let until_named = async |is_low| {
        eventually(&format!("the disk is low: {is_low}"), async || {
            root.append(Append::new().put("flags/a", "on")).await.unwrap();
            let output = cluster.command(["quota", "show", "-e", cluster.address(0)]).output().unwrap();
            (String::from_utf8_lossy(&output.stderr).contains("r2") == is_low).then_some(())
        })
        .await
    };
    let removal = || cluster.command(["member", "remove", "r1", "-e", cluster.address(0)]);
    disks[2].take_all_but(MB);
    until_named(true).await;
    refuse(&mut removal(), "a nearly full disk (r2)");
    disks[2].remove_foreign_files();
    until_named(false).await;
    succeed(&mut removal());
}

#[tokio::test(flavor = "multi_thread")]
async fn no_voter_is_removed_while_a_majority_of_the_rest_cannot_hold_the_log() {
    let Cramped { cluster, root, disks: _disks } = Cramped::start([4, 4, 1]).await;
    for _ in 0..diskfuls(1) / 2 {
        root.append(large_value(0)).await.unwrap();
    }
    for index in 0..2 {
        let is_stored = |status: &StatusResponse| status.disk_bytes >= disk_bytes() / 2;
        eventually("the log is stored", async || cluster.status(index).await.filter(is_stored)).await;
    }
    let removal = || cluster.command(["member", "remove", "r1", "-e", cluster.address(0)]);
    refuse(&mut removal(), "can hold only");
    succeed(&mut cluster.command(["set-retention", "1MiB", "--accept-data-loss"]));
    eventually("the voter is removed", async || removal().output().unwrap().status.success().then_some(()))
        .await;
}
