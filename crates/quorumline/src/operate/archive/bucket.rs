//! Where an archive lies: a folder, or a prefix in an S3 bucket.

use std::fmt;
use std::fs;
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use bytes::{Buf, Bytes};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::buffered::BufWriter;
use object_store::local::LocalFileSystem;
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt};
use quorumline_archive::{Catalog, Kind, Listed, Name};
use tokio::io::AsyncWriteExt;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use super::limits::*;
use super::progress::Progress;
use super::s3::{self, OnTrouble};

/// The file that `quorumline backups` rewrites after each verification that has found no fault.
const VERIFIED: &str = "verified";

/// Whether this names an archive, and not a single backup.
pub fn is_archive(path: &Path) -> bool {
    path.is_dir() || path.to_string_lossy().contains("://")
}

#[derive(Clone)]
pub struct Bucket {
    store: Arc<dyn ObjectStore>,
    path: PathBuf,
}

impl fmt::Display for Bucket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.path.display().fmt(f)
    }
}

impl Bucket {
    /// Makes the folder, if the destination is one and is missing.
    pub fn create(path: &Path, on_trouble: OnTrouble) -> Result<Self> {
        if !is_archive(path) {
            let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(path);
            made.and_then(|()| quorumline_disk::make_durable(path))
                .with_context(|| format!("cannot make the folder {}", path.display()))?;
        }
        Self::open_with(path, on_trouble)
    }

    /// For a command that somebody is waiting for.
    pub fn open(path: &Path) -> Result<Self> {
        Self::open_with(
            path,
            Arc::new(|what, cause| eprintln!("Waiting, since it {what}: {}", crate::text::line(cause))),
        )
    }

    fn open_with(path: &Path, on_trouble: OnTrouble) -> Result<Self> {
        let store: Arc<dyn ObjectStore> = match path.to_string_lossy().split_once("://") {
            Some(("s3", rest)) => {
                s3::open(rest, on_trouble).with_context(|| format!("cannot use {}", path.display()))?
            }
            Some(_) => {
                bail!("an archive is a folder or s3://BUCKET/PREFIX, and {} is neither", path.display())
            }
            None if !path.is_dir() => bail!("{} is not a folder", path.display()),
            None => Arc::new(LocalFileSystem::new_with_prefix(path)?.with_fsync(true)),
        };
        Ok(Self { store, path: path.into() })
    }

    /// All of it, for pruning.
    pub async fn list(&self) -> Result<Catalog> {
        let mut pieces = Vec::new();
        for kind in Kind::ALL {
            pieces.append(&mut self.list_kind(kind, 0).await?);
        }
        Catalog::new(pieces).with_context(|| format!("cannot use {self}"))
    }

    /// Leaves out the log before the last snapshot but one, which can take minutes to list.
    pub async fn list_recent(&self) -> Result<Catalog> {
        let mut snapshots = self.list_kind(Kind::Snapshot, 0).await?;
        snapshots.sort_by_key(|it| (it.name.end, it.stored_at_ms));
        snapshots.drain(..snapshots.len().saturating_sub(2));
        let from = snapshots.first().map_or(0, |it| it.name.end.position);
        let (log, restrictions) =
            tokio::try_join!(self.list_kind(Kind::Log, from), self.list_kind(Kind::Restrictions, 0))?;
        Catalog::new([snapshots, log, restrictions].concat()).with_context(|| format!("cannot use {self}"))
    }

    /// The pieces that end at this position or later.
    pub async fn list_kind(&self, kind: Kind, from: u64) -> Result<Vec<Listed>> {
        let (folder, offset) = (kind.folder().into(), format!("{}/{from:020}", kind.folder()).into());
        let (mut files, mut pieces) = (self.store.list_with_offset(Some(&folder), &offset), Vec::new());
        while let Some(file) = files.try_next().await.map_err(|error| self.cannot("list", error))? {
            let (path, stored_at_ms) = (file.location.to_string(), stored_at_ms(&file));
            let name = Name::parse(&path)?.map(|(name, _)| name);
            pieces.extend(name.map(|name| Listed { name, path, bytes: file.size, stored_at_ms }));
        }
        Ok(pieces)
    }

    /// Starts a file of about this size at most. It appears whole, or not at all.
    pub fn upload(&self, path: &str, bytes_max: u64) -> Upload {
        let part_bytes = PART_BYTES.max((bytes_max / PARTS_MAX) as usize);
        let writer = BufWriter::with_capacity(self.store.clone(), path.into(), part_bytes);
        Upload { writer: Some(writer.with_max_concurrency(PARTS_AT_ONCE)), bucket: self.clone() }
    }

    pub async fn put(&self, path: &str, bytes: Bytes) -> Result<()> {
        let mut upload = self.upload(path, bytes.len() as u64);
        upload.write(bytes).await?;
        upload.finish().await
    }

    /// Another process may be deleting the same pieces.
    pub async fn delete(&self, pieces: &[&Listed]) -> Result<()> {
        let paths = Vec::from_iter(pieces.iter().map(|it| Ok(it.path.as_str().into())));
        let mut deleted = self.store.delete_stream(stream::iter(paths).boxed());
        while let Some(result) = deleted.next().await {
            match result {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(self.cannot("delete from", error)),
            }
        }
        Ok(())
    }

    /// Deletes what killed processes have half written to a folder. The library names those `NAME#N`, and lists none.
    pub fn delete_abandoned(&self) {
        let folders = Kind::ALL.iter().filter_map(|kind| fs::read_dir(self.path.join(kind.folder())).ok());
        for file in folders.flatten().flatten().filter(|it| it.file_name().to_string_lossy().contains(".v1."))
        {
            let age = || file.metadata().ok()?.modified().ok()?.elapsed().ok();
            if file.file_name().to_string_lossy().contains('#') && age() > Some(ABANDONED_AFTER) {
                _ = fs::remove_file(file.path());
            }
        }
    }

    pub async fn note_verified(&self, report: String) -> Result<()> {
        self.put(VERIFIED, report.into()).await
    }

    pub async fn verified_at_ms(&self) -> Result<Option<u64>> {
        match self.store.head(&VERIFIED.into()).await {
            Ok(file) => Ok(Some(stored_at_ms(&file))),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(self.cannot("read", error)),
        }
    }

    /// Fetches the pieces in order, a few parts ahead of the thread that reads them. That must not be one of `runtime`'s.
    pub fn download(&self, runtime: &Handle, pieces: &[&Listed]) -> Downloads {
        let parts = pieces.iter().flat_map(|&Listed { path, bytes, .. }| {
            let starts = (0..*bytes).step_by(PART_BYTES);
            starts.map(move |start| (path.as_str().into(), start..(start + PART_BYTES as u64).min(*bytes)))
        });
        let (parts, store) = (Vec::from_iter(parts), self.store.clone());
        let (sender, receiver) = mpsc::channel(PARTS_AT_ONCE);
        runtime.spawn(async move {
            for (path, range) in parts {
                let Ok(permit) = sender.reserve().await else { return };
                let store = store.clone();
                permit.send(tokio::spawn(async move { get_part(&*store, &path, range).await }));
            }
        });
        Downloads { parts: receiver, runtime: runtime.clone() }
    }

    fn cannot(&self, verb: &str, error: impl std::error::Error + 'static) -> anyhow::Error {
        let message = format!("cannot {verb} {self}: {}", s3::with_causes(&error));
        let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |it| it.source());
        let mut kinds = causes.filter_map(|it| Some(it.downcast_ref::<io::Error>()?.kind()));
        // The library gives a server's status and code only as text.
        let says_full = ["507 Insufficient Storage", "QuotaExceeded"].iter().any(|it| message.contains(it));
        match says_full
            || kinds.any(|kind| matches!(kind, io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded))
        {
            true => Full(message).into(),
            false => anyhow::anyhow!(message),
        }
    }
}

/// The folder's disk, or the bucket, has no room.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Full(String);

/// Goes on where it was cut off, for as long as each attempt brings more.
async fn get_part(
    store: &dyn ObjectStore,
    path: &object_store::path::Path,
    range: Range<u64>,
) -> object_store::Result<Bytes> {
    let mut part = Vec::with_capacity((range.end - range.start) as usize);
    loop {
        let from = range.start + part.len() as u64;
        let attempt = async {
            let options = GetOptions { range: Some((from..range.end).into()), ..GetOptions::default() };
            let mut chunks = store.get_opts(path, options).await?.into_stream();
            while let Some(chunk) = chunks.try_next().await? {
                part.extend_from_slice(&chunk);
            }
            Ok(())
        };
        match attempt.await {
            Err(_) if range.start + part.len() as u64 > from => {}
            ended => return ended.map(|()| part.into()),
        }
    }
}

fn stored_at_ms(file: &ObjectMeta) -> u64 {
    file.last_modified.timestamp_millis().try_into().unwrap_or(0)
}

/// A file that is being written. Dropping it deletes its parts.
pub struct Upload {
    writer: Option<BufWriter>,
    bucket: Bucket,
}

impl Upload {
    pub async fn write(&mut self, bytes: Bytes) -> Result<()> {
        let writer = self.writer.as_mut().expect("only `finish` takes it");
        writer.put(bytes).await.map_err(|error| self.bucket.cannot("write to", error))
    }

    pub async fn finish(mut self) -> Result<()> {
        let mut writer = self.writer.take().expect("it is taken once");
        writer.shutdown().await.map_err(|error| self.bucket.cannot("write to", error))
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        if let Some((mut writer, runtime)) = self.writer.take().zip(Handle::try_current().ok()) {
            runtime.spawn(async move { _ = writer.abort().await });
        }
    }
}

/// The pieces of one [`Bucket::download`]. Each must be taken in its turn.
pub struct Downloads {
    parts: mpsc::Receiver<tokio::task::JoinHandle<object_store::Result<Bytes>>>,
    runtime: Handle,
}

impl Downloads {
    pub fn next<'a>(&'a mut self, piece: &Listed, progress: &'a Progress) -> Download<'a> {
        Download {
            parts_left: piece.bytes.div_ceil(PART_BYTES as u64),
            part: Bytes::new(),
            all: self,
            progress,
        }
    }
}

pub struct Download<'a> {
    all: &'a mut Downloads,
    parts_left: u64,
    part: Bytes,
    progress: &'a Progress,
}

impl Read for Download<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.part.is_empty() && self.parts_left > 0 {
            self.parts_left -= 1;
            let fetch = self.all.parts.blocking_recv().expect("each part is fetched");
            let fetched = self.all.runtime.block_on(fetch)?;
            self.part = fetched.map_err(|error| {
                io::Error::other(format!("it cannot be read: {}", s3::with_causes(&error)))
            })?;
            self.progress.add(self.part.len() as u64);
        }
        let count = buffer.len().min(self.part.len());
        self.part.copy_to_slice(&mut buffer[..count]);
        Ok(count)
    }
}

impl Drop for Download<'_> {
    fn drop(&mut self) {
        (0..self.parts_left).for_each(|_| drop(self.all.parts.blocking_recv()));
    }
}
