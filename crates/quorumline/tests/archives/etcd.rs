//! etcd's `Snapshot` gives a backup.

use std::fs;

use quorumline_client::{Append, Client, Config, Consistency, Credentials};
use quorumline_etcd::pb::SnapshotRequest;
use quorumline_etcd::pb::maintenance_client::MaintenanceClient;

use crate::harness::Cluster;

async fn save(client: &Client) -> Result<Vec<u8>, tonic::Status> {
    let mut maintenance = MaintenanceClient::new(client.channel().await.unwrap());
    let (mut parts, mut file) = (maintenance.snapshot(SnapshotRequest {}).await?.into_inner(), Vec::new());
    while let Some(part) = parts.message().await? {
        file.extend(part.blob);
    }
    Ok(file)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_has_the_length_that_etcdctl_checks_restores_and_needs_the_right() {
    let cluster = Cluster::start_secure(1).await;
    for key in ["a", "b", "c"] {
        cluster.client().append(Append::new().put(key, vec![1; 1_000_000])).await.unwrap();
    }
    cluster.shell("quorumline certify web --cluster . --out web; quorumline rights set web --all read");
    let credentials = Some(Credentials::load(cluster.dir().join("web")).unwrap());
    let web = Client::new(Config { credentials, ..cluster.client_config() }).unwrap();
    assert_eq!(save(&web).await.unwrap_err().code(), tonic::Code::PermissionDenied);

    cluster.shell("quorumline rights set web --all backup");
    let (file, bytes) = (cluster.dir().join("snapshot.db"), save(&web).await.unwrap());
    assert_eq!(bytes.len() % 512, 32);
    fs::write(&file, bytes).unwrap();
    let restored = Cluster::found(1, &["restore", file.to_str().unwrap()]).started().await;
    assert_eq!(restored.client().list("", Consistency::Linearizable).await.unwrap().entries.len(), 3);
}
