//! Reads an archive from a thread that may block, while another thread fetches ahead.

use std::io::Read;

use anyhow::Result;
use quorumline_archive::{self as archive, Fetched, Files, Kind, Listed, Name, Signed, Signer};
use tokio::runtime::{Builder, Runtime};

use super::bucket::{Bucket, Downloads};
use super::progress::Progress;
use super::trust::Trust;

pub struct Reader {
    pub bucket: Bucket,
    pub runtime: Runtime,
    trust: Trust,
}

impl Reader {
    pub fn new(bucket: Bucket, trust: Trust) -> Result<Self> {
        Ok(Self {
            bucket,
            runtime: Builder::new_multi_thread().worker_threads(1).enable_all().build()?,
            trust,
        })
    }
}

pub fn outside(error: anyhow::Error) -> archive::Error {
    archive::Error::Outside(error.into())
}

impl Files for Reader {
    fn list(&self, kind: Kind, from: u64) -> archive::Result<Vec<Listed>> {
        self.runtime.block_on(self.bucket.list_kind(kind, from)).map_err(outside)
    }

    fn fetch<'a>(&'a self, pieces: &[&Listed]) -> Box<dyn Fetched + 'a> {
        let downloads = self.bucket.download(self.runtime.handle(), pieces);
        Box::new(Fetch { downloads, trust: &self.trust, progress: Progress::of(pieces) })
    }

    fn signer(&self, name: &Name, signed: &Signed) -> archive::Result<Option<Signer>> {
        self.trust.signer(name, signed).map_err(outside)
    }
}

struct Fetch<'a> {
    downloads: Downloads,
    trust: &'a Trust,
    progress: Progress,
}

impl Fetched for Fetch<'_> {
    fn next<'a>(&'a mut self, piece: &Listed) -> archive::Result<Box<dyn Read + 'a>> {
        self.trust.decrypt(self.downloads.next(piece, &self.progress)).map_err(outside)
    }
}
