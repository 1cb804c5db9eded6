//! Damage in a part that has a volume of its own, and at a member that has no peers.

use std::fs;
use std::path::{Path, PathBuf};

use quorumline_client::{Append, Consistency};

use crate::harness::{Cluster, eventually};

const VALUE: &str = "a value that is easy to find";

fn offset_of_value(file: &Path) -> Option<usize> {
    fs::read(file).ok()?.windows(VALUE.len()).position(|bytes| bytes == VALUE.as_bytes())
}

fn files_with_value(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let found = |path: PathBuf| {
        offset_of_value(&path).map_or_else(|| files_with_value(&path), |_| vec![path.clone()])
    };
    paths.flat_map(found).collect()
}

/// Gives the file, and what it held.
fn damage_value(store: &Path) -> (PathBuf, Vec<u8>) {
    let file = files_with_value(store).remove(0);
    let sound = fs::read(&file).unwrap();
    let mut bytes = sound.clone();
    bytes[offset_of_value(&file).unwrap() - 1] ^= 1;
    fs::write(&file, bytes).unwrap();
    (file, sound)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_is_a_link_is_repaired_and_leaves_no_old_copy() {
    let mut cluster = Cluster::start(3).await;
    cluster.client().append(Append::new().put("key", VALUE)).await.unwrap();
    cluster.until_applied().await;
    cluster.stop(2).await;
    let (store, volume) = (cluster.data(2).join("store"), cluster.folder(2).join("volume"));
    fs::rename(&store, &volume).and_then(|()| std::os::unix::fs::symlink(&volume, &store)).unwrap();
    damage_value(&volume);
    fs::write(volume.join("notes"), "the operator's").unwrap();
    cluster.spawn(2);
    cluster.until_ready(2).await;
    let is_gone = || !store.with_extension("damaged").is_symlink();
    eventually("the old copy is deleted", async || is_gone().then_some(())).await;
    assert!(files_with_value(&volume).is_empty() && volume.join("notes").exists());
    assert_eq!(
        cluster.client_of(2).get("key", Consistency::Stale).await.unwrap().entry.unwrap().value,
        VALUE
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_is_a_mount_point_is_repaired() {
    let mut cluster = Cluster::start(3).await;
    cluster.client().append(Append::new().put("key", VALUE)).await.unwrap();
    cluster.until_applied().await;
    cluster.stop(2).await;
    let (store, old) = (cluster.data(2).join("store"), cluster.folder(2).join("old"));
    damage_value(&store);
    fs::rename(&store, &old).unwrap();
    let _disk = quorumline_lab::disk::Disk::mount(&cluster.dir().join("backing"), &store).unwrap();
    cluster.shell(&format!("cp {}/* {}", old.display(), store.display()));
    cluster.spawn(2);
    cluster.until_ready(2).await;
    let is_gone = || !store.with_extension("damaged").is_symlink();
    eventually("the old copy is deleted", async || is_gone().then_some(())).await;
    assert!(files_with_value(&store.join("store.damaged")).is_empty());
    assert_eq!(
        cluster.client_of(2).get("key", Consistency::Stale).await.unwrap().entry.unwrap().value,
        VALUE
    );
    cluster.kill(&[2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_only_member_does_not_serve_again_until_the_damage_that_it_has_found_is_mended() {
    let mut cluster =
        Cluster::found(1, &["init", "--open"]).with("storage", "retained_bytes", 8_000_000).started().await;
    let client = cluster.client();
    client.append(Append::new().put("key", VALUE)).await.unwrap();
    // A start reads only the end of a full segment.
    for _ in 0..3 {
        client.append(Append::new().value(vec![0; 900_000])).await.unwrap();
    }
    cluster.stop(0).await;
    let (file, sound) = damage_value(&cluster.data(0).join("store"));
    cluster.spawn(0);
    let reader = tokio::spawn(async move { client.get("key", Consistency::Stale).await });
    assert!(!cluster.until_ended(0).await.success());
    reader.abort();
    let starts = |cluster: &Cluster| cluster.log(0).matches(" started ").count();
    let before = starts(&cluster);
    cluster.spawn(0);
    assert!(!cluster.until_ended(0).await.success() && cluster.log(0).matches("no other voter").count() == 2);
    assert_eq!(starts(&cluster), before, "it has served again");

    fs::write(file, sound).unwrap();
    cluster.spawn(0);
    cluster.until_ready(0).await;
    assert_eq!(cluster.client().get("key", Consistency::Stale).await.unwrap().entry.unwrap().value, VALUE);
}
