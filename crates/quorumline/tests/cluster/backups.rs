//! A backup is one instant of a live cluster, and restores as a different cluster.

use std::fs;

use quorumline_client::{Append, Client, Config, Consistency};

use crate::harness::{Cluster, Load, quorumline, refuse, succeed};

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_under_load_restores_as_a_new_cluster() {
    let old = Cluster::found(3, &["init", "--open"]).forgetful().started().await;
    let path = old.dir().join("backup");
    let file = path.to_str().unwrap();
    let load = Load::start(&old);
    load.advance(3000).await;
    let before = load.count();
    succeed(&mut old.command(["backup", file]));
    refuse(&mut old.command(["backup", file]), "exists");
    load.advance(100).await;
    let mut acknowledged = load.finish().await;

    let new = Cluster::found(5, &["restore", file, "--open"]).started().await;
    let position = new.client().get("key", Consistency::Linearizable).await.unwrap().position;
    assert!(position >= before, "the backup lacks an append that was acknowledged before it began");
    acknowledged.0.retain(|&at, _| at <= position);
    acknowledged.verify(&new).await;
    assert_eq!(new.client().append(Append::new().value("next")).await.unwrap(), position + 1);

    let veteran = old.client();
    veteran.read(quorumline_client::Range::from(0).limit(1), Consistency::Stale).await.unwrap();
    let patience = Some(std::time::Duration::from_secs(2));
    let session = quorumline_client::Session { position: 1, ..veteran.session() };
    let confused = Client::new(Config { session, patience, ..new.client_config() }).unwrap();
    let error = confused.get("key", Consistency::Stale).await.unwrap_err();
    assert!(error.to_string().contains("cluster"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_backup_founds_nothing() {
    let cluster = Cluster::start(1).await;
    cluster.client().append(Append::new().put("key", "x".repeat(10_000))).await.unwrap();
    let (file, out) = (cluster.dir().join("backup"), cluster.dir().join("restored"));
    succeed(cluster.command(["backup"]).arg(&file));
    let whole = fs::read(&file).unwrap();
    let mut flipped = whole.clone();
    flipped[whole.len() / 2] ^= 1;

    for bytes in [&flipped[..], &whole[..whole.len() - 1], b"something else"] {
        fs::write(&file, bytes).unwrap();
        refuse(quorumline(["restore", "--member", "a=a:1,a:2", "--out"]).arg(&out).arg(&file), "is damaged");
        assert_eq!(fs::read_dir(&out).unwrap().count(), 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_survivor_gives_a_backup_only_when_asked_for_a_stale_one() {
    let mut old = Cluster::start_secure(3).await;
    let load = Load::start(&old);
    load.advance(100).await;
    let acknowledged = load.finish().await;
    acknowledged.verify(&old).await;
    old.kill(&[1, 2]);
    let path = old.dir().join("backup");
    let file = path.to_str().unwrap();
    refuse(&mut old.command(["backup", file, "--timeout", "1s"]), "error");
    succeed(&mut old.command(["backup", file, "--stale"]));
    acknowledged.verify(&Cluster::found(3, &["restore", file]).started().await).await;
}
