//! Replicas that do not know who votes in a cluster that has grown: new ones, and founders that come back as they were.

use std::fs;
use std::ops::Range;
use std::path::Path;

use quorumline_client::Append;

use crate::copies::{copy, get, put};
use crate::harness::{Cluster, eventually, succeed};
use crate::members::admit;

/// Takes an image of each founder's machine, and then adds members until the founders are a minority.
async fn grown(mut cluster: Cluster) -> Cluster {
    cluster = cluster.started().await;
    put(&cluster, 0, "before").await;
    let founders = cluster.size();
    for index in 0..founders {
        cluster.stop(index).await;
        [cluster.data(index), cluster.anchors(index)]
            .iter()
            .for_each(|it| copy(it, &it.with_extension("image")));
    }
    cluster = cluster.started().await;
    for number in 0..=founders {
        let index = admit(&mut cluster, &["add"], &format!("added{number}"));
        cluster.spawn(index);
        cluster.until_ready(index).await;
    }
    cluster
}

fn put_back(image: &Path, path: &Path) {
    fs::remove_dir_all(path).unwrap();
    copy(image, path);
}

fn restore_machine(cluster: &mut Cluster, index: usize) {
    [cluster.data(index), cluster.anchors(index)]
        .iter()
        .for_each(|it| put_back(&it.with_extension("image"), it));
    cluster.reboot(index);
}

async fn expect_no_loss_from_images(mut cluster: Cluster, founders: Range<usize>) {
    let position = cluster.client_of(0).append(Append::new().put("key", "acknowledged")).await.unwrap();
    cluster.kill(&Vec::from_iter(founders.clone()));
    cluster.until_missed(0).await;
    founders.clone().for_each(|index| restore_machine(&mut cluster, index));
    founders.clone().for_each(|index| cluster.spawn(index));
    assert_eq!(cluster.client_of(0).append(Append::new().put("other", "later")).await, Ok(position + 1));
    for index in founders {
        cluster.until_ready(index).await;
        assert_eq!(get(&cluster, index).await, "acknowledged");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_founder_that_is_restored_to_when_it_was_alone_rejoins_the_later_members() {
    let cluster = Cluster::found(1, &["init"]).with("consensus", "wait_for_all_voters", true);
    expect_no_loss_from_images(grown(cluster).await, 0..1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn three_founders_of_seven_that_are_restored_together_form_no_second_cluster() {
    expect_no_loss_from_images(grown(Cluster::found(3, &["init"])).await, 0..3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_founder_rejoins_although_its_disk_has_since_been_replaced() {
    let mut cluster =
        grown(Cluster::found(1, &["init"]).with("consensus", "wait_for_all_voters", true)).await;
    cluster.kill(&[0]);
    fs::remove_dir_all(cluster.data(0)).unwrap();
    succeed(&mut cluster.command_for("rejoin", 0));
    cluster.spawn(0);
    cluster.until_ready(0).await;
    expect_no_loss_from_images(cluster, 0..1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_founder_whose_store_is_from_when_it_was_alone_catches_up() {
    let mut cluster = grown(Cluster::found(1, &["init"])).await;
    put(&cluster, 0, "acknowledged").await;
    cluster.stop(0).await;
    put_back(&cluster.data(0).with_extension("image").join("store"), &cluster.data(0).join("store"));
    cluster.spawn(0);
    eventually("it knows them", async || cluster.status(0).await.filter(|it| it.replicas.len() == 3)).await;
    assert_eq!(get(&cluster, 0).await, "acknowledged");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_member_does_not_wait_for_others_that_have_never_started() {
    let mut cluster = Cluster::start_secure(3).await;
    let [.., last] = ["d", "e", "f"].map(|name| admit(&mut cluster, &["add"], name));
    cluster.kill(&[2]);
    cluster.spawn(last);
    cluster.until_ready(last).await;
}

/// The limit of the fault model: it holds the same bytes, and hears as little, as a cluster of one that has lost power.
#[tokio::test(flavor = "multi_thread")]
async fn a_restored_founder_that_no_later_member_reaches_goes_on_alone() {
    let mut cluster =
        grown(Cluster::found(1, &["init"]).with("consensus", "wait_for_all_voters", true)).await;
    put(&cluster, 0, "acknowledged").await;
    cluster.kill(&[0, 1, 2]);
    restore_machine(&mut cluster, 0);
    cluster.spawn(0);
    assert_eq!(get(&cluster, 0).await, "before");
}

/// The founders go on while the later members are paused, and may reboot once more before those resume.
async fn expect_restored_founders_to_stop(count: usize, reboots_again: bool) {
    let mut cluster = grown(Cluster::found(count, &["init"])).await;
    let (founders, later) = (Vec::from_iter(0..count), count..cluster.size());
    put(&cluster, 0, "acknowledged").await;
    cluster.kill(&founders);
    later.clone().for_each(|index| cluster.pause(index));
    founders.iter().for_each(|index| restore_machine(&mut cluster, *index));
    founders.iter().for_each(|index| cluster.spawn(*index));
    assert_eq!(get(&cluster, 0).await, "before");
    put(&cluster, 0, "forked").await;
    if reboots_again {
        cluster.kill(&founders);
        founders.iter().for_each(|index| cluster.reboot(*index));
        founders.iter().for_each(|index| cluster.spawn(*index));
        assert_eq!(get(&cluster, 0).await, "forked");
    }
    later.for_each(|index| cluster.resume(index));
    for index in founders {
        assert_eq!(cluster.until_ended(index).await.code(), Some(65));
        assert!(cluster.log(index).contains("restored from images"));
        assert!(cluster.data(index).join("forked.backup").exists());
    }
    assert_eq!(get(&cluster, count).await, "acknowledged");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_founder_that_has_gone_on_alone_stops_once_the_later_members_reach_it() {
    expect_restored_founders_to_stop(1, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn three_restored_founders_stop_once_the_later_members_reach_them_even_after_another_reboot() {
    expect_restored_founders_to_stop(3, true).await;
}
