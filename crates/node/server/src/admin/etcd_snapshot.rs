//! Wraps a backup as the answer to etcd's `Snapshot`, so that `etcdctl snapshot save` gives a file that `restore` takes.

use futures::{Stream, StreamExt, stream};
use quorumline_api::BackupResponse;
use quorumline_etcd::pb::SnapshotResponse;
use ring::digest::{Context, SHA256};
use tonic::Status;

pub const PATH: &str = "/etcdserverpb.Maintenance/Snapshot";
const SECTOR_BYTES: usize = 512;

/// etcd's client keeps a file only if that is some whole sectors and then their SHA-256. `restore` ignores both additions.
pub fn wrap(
    backup: impl Stream<Item = Result<BackupResponse, Status>> + Unpin,
) -> impl Stream<Item = Result<SnapshotResponse, Status>> {
    stream::try_unfold(Some((backup, Context::new(&SHA256), 0)), async |state| {
        let Some((mut backup, mut digest, length)) = state else { return Ok(None) };
        if let Some(BackupResponse { chunk }) = backup.next().await.transpose()? {
            digest.update(&chunk);
            let length = length + chunk.len();
            return Ok(Some((SnapshotResponse { blob: chunk }, Some((backup, digest, length)))));
        }
        let padding = vec![0; length.next_multiple_of(SECTOR_BYTES) - length];
        digest.update(&padding);
        Ok(Some((SnapshotResponse { blob: [&padding, digest.finish().as_ref()].concat().into() }, None)))
    })
}
