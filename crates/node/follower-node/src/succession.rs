//! Takes a follower over to its cluster's successor.
//!
//! A run of the service knows one succession, or none, and uses only the sources that know the same. When a source or a caller
//! proves a later one, the run ends and another begins. So no connection, check or cache outlasts a succession.
//!
//! The mirror is then *superseded* until it has passed the successor's jump. It answers stale reads, takes no barrier and
//! forwards nothing. If it has entries that the successor lacks, those are [set aside](super::lost), and a snapshot replaces it.

use std::io;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use quorumline_client::Gate;
use quorumline_disk::Disk;
use quorumline_follower::sealed;
use quorumline_service::with_summary;
use quorumline_setup::Membership;
use quorumline_store::Store;
use quorumline_transport::{CertificateError, Credentials, Signers, Succession};
use tokio::sync::watch;
use tracing::warn;

pub const SUPERSEDED: &str = "going over to its cluster's successor";
const FILE: &str = "succession";
const DRAFT: &str = "succession-draft";
const MAGIC_AND_VERSION: &[u8] = b"succession 1\n";

pub struct Successions {
    /// The signature is the latest that a source has shown, since the authority may change.
    ours: Mutex<Option<Succession>>,
    /// `None` at an open follower, which believes anyone.
    signers: RwLock<Option<Signers>>,
    later: watch::Sender<Option<Succession>>,
}

impl Successions {
    pub fn new(ours: Option<Succession>, files: Option<&Credentials>) -> Result<Arc<Self>, CertificateError> {
        let this = Self { ours: ours.into(), signers: RwLock::default(), later: watch::Sender::default() };
        files.map_or(Ok(()), |files| this.renew(files)).map(|()| Arc::new(this))
    }

    pub fn renew(&self, files: &Credentials) -> Result<(), CertificateError> {
        *self.signers.write() = Some(Signers::new(&files.authority)?);
        Ok(())
    }

    /// Waits until a later succession than ours has been proven.
    pub async fn later(&self) -> Succession {
        let mut later = self.later.subscribe();
        let found = later.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        found.expect("this has the sender")
    }

    /// Takes note of what a caller has shown. Only a source may renew our signature, since a caller's may be older.
    pub fn handle_caller(&self, cluster: u64, theirs: &[u8]) {
        if first_position(Succession::decode(theirs).as_ref()) > first_position(self.ours.lock().as_ref()) {
            _ = self.admit(cluster, theirs);
        }
    }

    fn believes(&self, cluster: u64, succession: &Succession) -> bool {
        cluster_of(succession) == cluster && self.signers.read().iter().all(|it| succession.is_signed(it))
    }
}

impl Gate for Successions {
    fn ours(&self) -> Vec<u8> {
        self.ours.lock().as_ref().map(Succession::encode).unwrap_or_default()
    }

    fn admit(&self, cluster: u64, theirs: &[u8]) -> Result<(), String> {
        let theirs = Succession::decode(theirs);
        let order = first_position(theirs.as_ref()).cmp(&first_position(self.ours.lock().as_ref()));
        if order.is_lt() {
            return Err("its cluster has been succeeded".into());
        }
        match theirs.filter(|theirs| self.believes(cluster, theirs)) {
            None if order.is_gt() => {
                Err("it names a successor that no authority in this follower's authority.pem has signed for"
                    .into())
            }
            None => Ok(()),
            signed if order.is_gt() => {
                self.later.send_replace(signed);
                Err("it is of the cluster's successor".into())
            }
            signed => {
                *self.ours.lock() = signed;
                Ok(())
            }
        }
    }
}

pub fn first_position(succession: Option<&Succession>) -> u64 {
    succession.map_or(0, |it| it.lineage().first_position)
}

pub fn cluster_of(succession: &Succession) -> u64 {
    Membership::id_of_cluster(&succession.cluster)
}

/// Whether the mirror has yet to pass the jump of the succession that it knows of.
pub fn is_superseded(store: &Store) -> bool {
    let first = store.succeeded_at();
    first > 0
        && with_summary(store, |it| it.histories.jumps().iter().any(|it| it.gap.end == first)) != Ok(true)
}

/// Keeps a restart from going back to the old cluster.
pub fn adopt(disk: &dyn Disk, succession: &Succession) {
    warn!(successor = succession.cluster, "the cluster has been succeeded: going over to its successor");
    if let Err(error) = save(disk, succession) {
        warn!(%error, "cannot save the succession, so a restart must learn of it again");
    }
}

fn save(disk: &dyn Disk, succession: &Succession) -> io::Result<()> {
    let draft = disk.create(DRAFT)?;
    draft.write_at(0, &sealed::encode(MAGIC_AND_VERSION, &succession.encode()))?;
    draft.sync()?;
    disk.rename(DRAFT, FILE)?;
    disk.sync()
}

/// `None` also if the file is damaged. A mirror that has passed the jump refuses the old log all the same, and any source of the
/// successor shows the proof again.
pub fn load(disk: &dyn Disk) -> Option<Succession> {
    let bytes = disk.open(FILE).ok()?.read_all().ok()?;
    Succession::decode(&sealed::decode::<Vec<u8>>(MAGIC_AND_VERSION, &bytes)?)
}
