//! A local copy of some prefixes, which a subscription keeps up to date.

mod contents;
mod file;

use std::io;
use std::ops::Deref;
use std::path::Path;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use quorumline_api::{Entry, Keys, limits::HEARTBEAT_INTERVAL};
use tokio::task::{JoinHandle, spawn_blocking};

use self::contents::Values;
pub use self::contents::{Change, Contents};
use self::file::MirrorFile;
use crate::subscription::Claim;
use crate::{Client, Config, Error, Event, Session, Start, Subscription};

/// A copy in memory of the keys with some prefixes. It changes by whole requests, in the order of the log.
///
/// ```no_run
/// # use quorumline_client::{Config, Error, Mirror};
/// # async fn example() -> Result<(), Error> {
/// let file = std::path::Path::new("/var/lib/edge/copy");
/// let mut mirror = Mirror::open(Config::from_env()?, ["routes/", "flags/"], Some(file)).await?;
/// let reader = mirror.reader(); // For other threads.
/// loop {
///     for change in mirror.next().await? {
///         println!("{:?} is now {:?}", change.key, change.value);
///     }
/// }
/// # }
/// ```
///
/// If the log has been trimmed past it, or the cluster has been restored, it takes a snapshot, and keeps the old copy until
/// that is complete.
pub struct Mirror {
    config: Config,
    keys: Keys,
    store: Store,
    client: Client,
    /// `None` after an error.
    subscription: Option<Subscription>,
    /// What has come of a snapshot.
    snapshot: Values,
    /// The oldest claim that the copy has yet to reach. On a busy log, it may never reach the latest.
    awaited: Option<Claim>,
    /// It outlasts a call of [`Self::next`] that is dropped.
    committing: Option<JoinHandle<Result<Vec<Change>, Error>>>,
}

/// Reads a [`Mirror`] from any thread.
#[derive(Clone)]
pub struct MirrorReader(Arc<RwLock<Contents>>);

impl MirrorReader {
    /// The copy does not change while this is held, so drop it soon, and take no second one meanwhile.
    pub fn read(&self) -> impl Deref<Target = Contents> {
        self.0.read()
    }
}

impl Mirror {
    /// Does not wait for the cluster. With a `file`, the copy outlasts the process, and is there at once after a restart.
    /// The mirror has a session of its own, so `config.session` counts only while there is no copy.
    pub async fn open(
        config: Config,
        prefixes: impl IntoIterator<Item = impl Into<String>>,
        file: Option<&Path>,
    ) -> Result<Self, Error> {
        let prefixes = Vec::from_iter(prefixes.into_iter().map(Into::into));
        if prefixes.is_empty() {
            return Err(Error::Invalid("give at least one prefix".into()));
        }
        let (keys, file) = (Keys::prefixes(prefixes), file.map(Path::to_owned));
        let wanted = keys.clone();
        let store = joined(spawn_blocking(move || Store::open(file.as_deref(), wanted)).await)?;
        let saved = store.contents.read().session;
        let client = Client::new(Config { session: saved.unwrap_or(config.session), ..config.clone() })?;
        let subscription = Some(client.follow_keys(start_after(saved), keys.clone()).with_progress());
        let loaded = store.contents.clone();
        let committing =
            saved.map(|_| spawn_blocking(move || Ok(Change::between(&Values::new(), &loaded.read().values))));
        Ok(Self {
            config,
            keys,
            store,
            client,
            subscription,
            snapshot: Values::new(),
            awaited: None,
            committing,
        })
    }

    /// The same as [`MirrorReader::read`]. Do not hold it across a call of [`Self::next`].
    pub fn read(&self) -> impl Deref<Target = Contents> {
        self.store.contents.read()
    }

    pub fn reader(&self) -> MirrorReader {
        MirrorReader(self.store.contents.clone())
    }

    /// For people: our best account of why [`Self::next`] has not returned for seconds.
    pub fn trouble(&self) -> String {
        match self.subscription.as_ref().is_some_and(|it| it.silence() < 2 * HEARTBEAT_INTERVAL) {
            true => "a snapshot is arriving".into(),
            false => self.client.trouble(),
        }
    }

    /// Moves the copy on, and returns what has changed, in order. Call it in a loop: nothing else moves the copy.
    ///
    /// The first call gives every key. Later ones return at least every second, with no changes if the prefixes are quiet, but
    /// wait through any outage. Dropping the future loses nothing, and nor does an error, after which you may call it again.
    pub async fn next(&mut self) -> Result<Vec<Change>, Error> {
        let result = self.advance().await;
        if result.is_err() {
            (self.subscription, self.snapshot) = (None, Values::new());
        }
        result
    }

    async fn advance(&mut self) -> Result<Vec<Change>, Error> {
        loop {
            if let Some(committing) = &mut self.committing {
                let committed = joined(committing.await);
                self.committing = None;
                return committed;
            }
            if let Some((update, position)) = self.receive().await? {
                let (store, claim) = (self.store.clone(), self.claim_reached_at(position));
                let session = Session { position, ..self.client.session() };
                self.committing = Some(spawn_blocking(move || store.commit(update, session, claim)));
            }
        }
    }

    /// Takes one event, and returns an update with its position if that completes one.
    async fn receive(&mut self) -> Result<Option<(Update, u64)>, Error> {
        let saved = self.read().session;
        let Some(subscription) = &mut self.subscription else {
            return self.connect(saved.unwrap_or(self.config.session), start_after(saved)).map(|()| None);
        };
        match subscription.next().await {
            Ok(Event::Entries(entries)) => return Ok(Some((Update::Tail(entries), subscription.position()))),
            Ok(Event::SnapshotBegin) => (self.snapshot, self.awaited) = (Values::new(), None),
            Ok(Event::Snapshot { entries, .. }) => {
                let puts = entries.iter().map(Change::of).filter_map(|it| Some((it.key, it.value?)));
                self.snapshot.extend(puts);
            }
            // A restore goes on from a higher position. A cluster that was founded afresh must not empty the copy.
            Ok(Event::SnapshotEnd { position }) if saved.is_some_and(|ours| position < ours.position) => {
                return Err(Error::WrongCluster(format!(
                    "the addresses lead to another cluster, which is only at position {position}, and so was not restored \
                     from this copy's; correct them, or begin a new copy"
                )));
            }
            Ok(Event::SnapshotEnd { position }) => {
                return Ok(Some((Update::Whole(std::mem::take(&mut self.snapshot)), position)));
            }
            Err(Error::Trimmed { .. }) => self.connect(self.client.session(), Start::Snapshot)?,
            Err(Error::WrongCluster(_)) => self.connect(Session::default(), Start::Snapshot)?,
            Err(error) => return Err(error),
        }
        Ok(None)
    }

    fn connect(&mut self, session: Session, start: Start) -> Result<(), Error> {
        let current = self.client.shared.current.lock().clone();
        self.client = Client::new(Config { session, ..current })?;
        self.subscription = Some(self.client.follow_keys(start, self.keys.clone()).with_progress());
        self.awaited = None;
        Ok(())
    }

    fn claim_reached_at(&mut self, position: u64) -> Option<Claim> {
        let mut latest = self.subscription.as_ref()?.claim();
        let [awaited, newer] =
            [&mut self.awaited, &mut latest].map(|claim| claim.take_if(|claim| claim.head <= position));
        self.awaited = self.awaited.or(latest);
        newer.or(awaited)
    }
}

fn start_after(saved: Option<Session>) -> Start {
    saved.map_or(Start::Snapshot, |session| Start::Position(session.position + 1))
}

fn joined<T>(result: Result<Result<T, Error>, tokio::task::JoinError>) -> Result<T, Error> {
    result.map_err(|error| Error::Unavailable(error.to_string()))?
}

enum Update {
    Tail(Vec<Entry>),
    Whole(Values),
}

/// The copy and its file. Its methods block.
#[derive(Clone)]
struct Store {
    contents: Arc<RwLock<Contents>>,
    file: Option<Arc<Mutex<MirrorFile>>>,
}

impl Store {
    fn open(path: Option<&Path>, keys: Keys) -> Result<Self, Error> {
        let open = |path| MirrorFile::open(path, keys).map_err(|error| unusable(path, &error));
        let (file, contents) = path.map(open).transpose()?.unzip();
        let contents = Arc::new(RwLock::new(contents.unwrap_or_default()));
        Ok(Self { contents, file: file.map(|file| Arc::new(Mutex::new(file))) })
    }

    /// The file comes first, so that after an error the copy is as it was.
    fn commit(&self, update: Update, session: Session, claim: Option<Claim>) -> Result<Vec<Change>, Error> {
        if let Some(mut file) = self.file.as_ref().map(|file| file.lock()) {
            self.save(&mut file, &update, session).map_err(|error| unusable(file.path(), &error))?;
        }
        let (mut changes, whole) = match update {
            Update::Tail(entries) => (entries.iter().map(Change::of).collect(), None),
            Update::Whole(values) => (Change::between(&self.contents.read().values, &values), Some(values)),
        };
        let mut contents = self.contents.write();
        let old = whole.map(|values| std::mem::replace(&mut contents.values, values));
        changes.retain(|change| old.is_some() || change.apply_to(&mut contents.values));
        contents.session = Some(session);
        contents.claim = contents.claim.into_iter().chain(claim).min_by_key(Claim::age);
        // Readers need not wait while the old values are freed.
        drop(contents);
        Ok(changes)
    }

    fn save(&self, file: &mut MirrorFile, update: &Update, session: Session) -> io::Result<()> {
        match update {
            Update::Whole(values) => file.rewrite(values, session),
            Update::Tail(entries) => {
                if file.needs_rewrite() {
                    let contents = self.contents.read();
                    file.rewrite(&contents.values, contents.session.unwrap_or_default())?;
                }
                file.append(entries, session)
            }
        }
    }
}

fn unusable(path: &Path, error: &io::Error) -> Error {
    Error::File(format!("cannot use {}: {error}", path.display()))
}
