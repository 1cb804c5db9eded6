//! A local copy of some prefixes, which a subscription keeps up to date.

mod contents;
mod file;
mod restores;

use std::io::{self, ErrorKind};
use std::ops::Deref;
use std::path::Path;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use quorumline_api::{Entry, Keys, Mark, limits::HEARTBEAT_INTERVAL};
use tokio::task::{JoinHandle, JoinSet, spawn_blocking};
use tokio::time::sleep;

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
/// that is complete. Any other cluster it refuses with [`Error::WrongCluster`].
pub struct Mirror {
    keys: Keys,
    store: Store,
    client: Client,
    /// `None` after an error.
    subscription: Option<Subscription>,
    /// The log cannot bring the copy up to date.
    needs_snapshot: bool,
    /// At most one run of [`restores::find`].
    search: JoinSet<Result<Session, Error>>,
    /// What has come of a snapshot.
    snapshot: Values,
    /// The oldest claim that the copy has yet to reach. On a busy log, it may never reach the latest.
    awaited: Option<Claim>,
    /// It outlasts a call of [`Self::next`] that is dropped.
    committing: Option<JoinHandle<io::Result<Vec<Change>>>>,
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
        let store = joined(spawn_blocking(move || Store::open(file.as_deref(), wanted)).await)??;
        let saved = store.contents.read().session;
        let client = Client::new(Config { session: saved.unwrap_or(config.session), ..config })?;
        let loaded = store.contents.clone();
        let committing =
            saved.map(|_| spawn_blocking(move || Ok(Change::between(&Values::new(), &loaded.read().values))));
        Ok(Self {
            keys,
            store,
            client,
            subscription: None,
            needs_snapshot: saved.is_none(),
            search: JoinSet::new(),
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
            self.unsubscribe();
        }
        result
    }

    async fn advance(&mut self) -> Result<Vec<Change>, Error> {
        loop {
            if let Some(committing) = &mut self.committing {
                let committed = joined(committing.await);
                self.committing = None;
                match committed? {
                    Ok(changes) => {
                        self.needs_snapshot = false;
                        return Ok(changes);
                    }
                    // The keys may have shrunk since, and the way there may not fit.
                    Err(error) if is_full(&error) && !self.needs_snapshot => self.start_over(),
                    Err(error) => return Err(Error::File(error.to_string())),
                }
            }
            if let Some((update, position)) = self.receive().await? {
                let (store, claim) = (self.store.clone(), self.claim_reached_at(position));
                let session = Session { position, ..self.client.session() };
                let told = self.subscription.as_ref().and_then(|it| it.ancestry?.origin);
                let known = Some(self.read().origin).filter(|it| it.position > 0);
                let origin = known.into_iter().chain(told).min_by_key(|it| it.position).unwrap_or_default();
                self.committing = Some(spawn_blocking(move || store.commit(update, session, origin, claim)));
            }
        }
    }

    /// Takes one event, and returns an update with its position if that completes one.
    async fn receive(&mut self) -> Result<Option<(Update, u64)>, Error> {
        if self.search.is_empty() {
            self.search.spawn(restores::find(
                self.client.clone(),
                self.keys.clone(),
                self.store.contents.clone(),
            ));
        }
        let start =
            if self.needs_snapshot { Start::Snapshot } else { Start::Position(self.read().position() + 1) };
        let subscription =
            self.subscription.get_or_insert_with(|| self.client.follow_keys(start, self.keys.clone()));
        let event = tokio::select! {
            biased;
            Some(found) = self.search.join_next() => {
                let (session, current) = (joined(found)??, self.client.shared.current.lock().clone());
                self.client = Client::new(Config { session, ..current })?;
                self.start_over();
                return Ok(None);
            }
            event = subscription.next() => event,
        };
        match event {
            Ok(Event::Entries(entries)) => return Ok(Some((Update::Tail(entries), subscription.position()))),
            Ok(Event::SnapshotBegin) => {
                (self.snapshot, self.awaited, self.needs_snapshot) = (Values::new(), None, true)
            }
            Ok(Event::Snapshot { entries, .. }) => {
                let puts = entries.iter().map(Change::of).filter_map(|it| Some((it.key, it.value?)));
                self.snapshot.extend(puts);
            }
            Ok(Event::SnapshotEnd { position }) => {
                return Ok(Some((Update::Whole(std::mem::take(&mut self.snapshot)), position)));
            }
            Err(Error::Trimmed { .. }) => self.start_over(),
            // The search has the last word.
            Err(Error::WrongCluster(_)) => sleep(HEARTBEAT_INTERVAL / 4).await,
            Err(error) => return Err(error),
        }
        Ok(None)
    }

    fn start_over(&mut self) {
        self.unsubscribe();
        self.needs_snapshot = true;
    }

    fn unsubscribe(&mut self) {
        (self.subscription, self.snapshot, self.awaited) = (None, Values::new(), None);
    }

    fn claim_reached_at(&mut self, position: u64) -> Option<Claim> {
        let mut latest = self.subscription.as_ref()?.claim();
        let [awaited, newer] =
            [&mut self.awaited, &mut latest].map(|claim| claim.take_if(|claim| claim.head <= position));
        self.awaited = self.awaited.or(latest);
        newer.or(awaited)
    }
}

fn joined<T>(result: Result<T, tokio::task::JoinError>) -> Result<T, Error> {
    result.map_err(|error| Error::Unavailable(error.to_string()))
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge)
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
        let open = |path| {
            MirrorFile::open(path, keys).map_err(|error| Error::File(naming(path, &error).to_string()))
        };
        let (file, contents) = path.map(open).transpose()?.unzip();
        let contents = Arc::new(RwLock::new(contents.unwrap_or_default()));
        Ok(Self { contents, file: file.map(|file| Arc::new(Mutex::new(file))) })
    }

    /// The file comes first, so that after an error the copy is as it was.
    fn commit(
        &self,
        update: Update,
        session: Session,
        origin: Mark,
        claim: Option<Claim>,
    ) -> io::Result<Vec<Change>> {
        if let Some(mut file) = self.file.as_ref().map(|file| file.lock()) {
            self.save(&mut file, &update, session, origin).map_err(|error| naming(file.path(), &error))?;
        }
        let (mut changes, whole) = match update {
            Update::Tail(entries) => (entries.iter().map(Change::of).collect(), None),
            Update::Whole(values) => (Change::between(&self.contents.read().values, &values), Some(values)),
        };
        let mut contents = self.contents.write();
        let old = whole.map(|values| std::mem::replace(&mut contents.values, values));
        changes.retain(|change| old.is_some() || change.apply_to(&mut contents.values));
        (contents.session, contents.origin) = (Some(session), origin);
        contents.claim = contents.claim.into_iter().chain(claim).min_by_key(Claim::age);
        // Readers need not wait while the old values are freed.
        drop(contents);
        Ok(changes)
    }

    fn save(&self, file: &mut MirrorFile, update: &Update, session: Session, origin: Mark) -> io::Result<()> {
        match update {
            Update::Whole(values) => file.rewrite(values, session, origin),
            Update::Tail(entries) => {
                if file.needs_rewrite() {
                    let contents = self.contents.read();
                    file.rewrite(&contents.values, contents.session.unwrap_or_default(), origin)?;
                }
                file.append(entries, session, origin)
            }
        }
    }
}

fn naming(path: &Path, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot use {}: {error}", path.display()))
}
