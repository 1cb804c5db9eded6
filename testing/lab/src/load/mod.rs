//! The load: writers, readers and subscribers, and the record of all that they sent and got back.
//!
//! It is an open loop. A thread for each kind of request sleeps until the next is due and starts a task
//! for it, whatever became of those before. Waits count from the due time, so the lab's own lateness
//! counts against the system and is never hidden.

mod appends;
mod draws;
mod leases;
mod reads;
mod subscribers;
mod watchers;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use self::draws::Draws;
pub use self::subscribers::Subscribers;
pub use self::watchers::Watchers;
use crate::history::{Call, Clock, Key, Micros, Position, Recorder, SECOND};
use crate::host;
use crate::limits::{PATIENCE, PATIENCE_SLACK, RIVALS_A_LEASE};
use crate::scenario::{Scenario, Site};
use crate::system::{Client, Consistency};

const STALE_SESSIONS_A_SITE: usize = 2;

/// Every client of a run, each with its home. `None` is one that another process plays.
pub struct Clients<C> {
    /// The extra ones come last.
    writers: Vec<(Site, Option<C>)>,
    stale_sessions: Vec<(Site, Option<C>)>,
    subscribers: Vec<(Site, Option<C>)>,
    rivals: Vec<(Site, Option<C>)>,
}

impl<C: Client> Clients<C> {
    /// `client` makes one at a home. Returns once every client has reached the cluster.
    pub async fn connect(client: impl Fn(Site) -> Option<C>, scenario: &Scenario) -> Result<Clients<C>> {
        let (load, sites) = (&scenario.load, scenario.network.sites.len());
        let stale_sessions = if load.stale_reads_per_s > 0.0 { sites * STALE_SESSIONS_A_SITE } else { 0 };
        let rivals = if C::IS_LOG { load.leases * RIVALS_A_LEASE } else { 0 };
        // A connection through a relay is three sockets, all of them the lab's.
        let needed =
            (load.clients + stale_sessions + load.subscribers + rivals) * (3 * sites - 2) + 4 * sites * sites;
        let allowed = host::raise_open_files()?;
        ensure!(
            needed as u64 <= allowed,
            "`load.clients` needs {needed} open files: raise `ulimit -Hn` from {allowed}"
        );

        let connect = |home| (home, client(home));
        let spread = |count| (0..sites).cycle().take(count).map(connect).collect();
        let extras = load.extras.iter().filter_map(|extra| scenario.network.site(&extra.site));
        let clients = Clients {
            writers: draws::homes(load).into_iter().chain(extras).map(connect).collect(),
            stale_sessions: spread(stale_sessions),
            subscribers: spread(load.subscribers),
            rivals: spread(rivals),
        };
        let all = clients.writers.iter().chain(&clients.stale_sessions).chain(&clients.subscribers);
        try_join_all(all.flat_map(|(_, client)| client).map(C::request_id)).await?;
        Ok(clients)
    }
}

pub struct Load<C> {
    scenario: Scenario,
    clients: Clients<C>,
    clock: Clock,
    recorder: Recorder,
    /// The highest position acknowledged.
    head: AtomicU64,
    /// Where each key was last known to stand. Kept only if there are conditional appends.
    key_positions: Mutex<BTreeMap<Key, Position>>,
    open: TaskTracker,
}

impl<C: Client> Load<C> {
    pub fn new(scenario: &Scenario, clients: Clients<C>, clock: Clock, recorder: Recorder) -> Arc<Load<C>> {
        let (head, key_positions, open) = Default::default();
        Arc::new(Load { scenario: scenario.clone(), clients, clock, recorder, head, key_positions, open })
    }

    pub fn head(&self) -> Position {
        self.head.load(Ordering::Relaxed)
    }

    /// Sends requests from now to the scenario's end. Returns once each is answered or given up.
    pub async fn play(self: &Arc<Self>, warm_up: Duration) -> Result<()> {
        let load = &self.scenario.load;
        let stopped = CancellationToken::new();
        let _stop_if_dropped = stopped.clone().drop_guard();
        let mut seeds = ChaCha8Rng::seed_from_u64(!self.scenario.seed);
        let mut pacer = |steps| {
            let (from, to) = (-warm_up.as_secs_f64(), self.scenario.duration_s);
            Pacer {
                load: self.clone(),
                arrivals: draws::arrivals(steps, from, to, ChaCha8Rng::from_rng(&mut seeds)),
                draws: Draws::new(load, ChaCha8Rng::from_rng(&mut seeds)),
                stopped: stopped.clone(),
            }
        };
        pacer(load.rate.clone()).start("appends", appends::next)?;
        for (index, extra) in load.extras.iter().enumerate() {
            let next =
                move |load, draws: &mut _, number, due| appends::next_extra(load, index, draws, number, due);
            pacer(extra.rate.clone()).start("extra appends", next)?;
        }
        pacer(vec![(0.0, load.linearizable_reads_per_s)])
            .start("reads", |load, draws, _, due| reads::next(load, draws, Consistency::Linearizable, due))?;
        pacer(vec![(0.0, load.stale_reads_per_s)])
            .start("stale reads", |load, draws, _, due| reads::next(load, draws, Consistency::Stale, due))?;
        for rival in 0..self.clients.rivals.len() {
            self.open.spawn(stopped.clone().run_until_cancelled_owned(leases::contend(self.clone(), rival)));
        }
        self.open.close();
        self.open.wait().await;
        Ok(())
    }

    /// Numbers the appends of all senders in one series: the main pacer, the extra ones, and then the rivals.
    fn request(&self, sender: usize, number: u64) -> u64 {
        let senders = 1 + self.scenario.load.extras.len() + self.scenario.load.leases * RIVALS_A_LEASE;
        number * senders as u64 + sender as u64
    }

    /// Makes one request, and times it. Its answer is `None` if the client gave up.
    async fn call<T>(&self, site: Site, due: Micros, request: impl Future<Output = T>) -> (Call, Option<T>) {
        let sent = self.clock.now();
        let deadline = self.clock.instant(due) + PATIENCE + PATIENCE_SLACK;
        let answer = tokio::time::timeout_at(deadline.into(), request).await.ok();
        (Call { site, due, sent, done: self.clock.now() }, answer)
    }
}

/// Starts the requests of one kind, each at its time.
struct Pacer<C, A> {
    load: Arc<Load<C>>,
    arrivals: A,
    draws: Draws,
    stopped: CancellationToken,
}

impl<C: Client, A: Iterator<Item = f64> + Send + 'static> Pacer<C, A> {
    /// `next` makes a request from its number and its due time, or only draws it if its client is elsewhere.
    fn start<R>(
        self,
        name: &str,
        next: impl Fn(Arc<Load<C>>, &mut Draws, u64, Micros) -> Option<R> + Send + 'static,
    ) -> Result<()>
    where
        R: Future<Output = ()> + Send + 'static,
    {
        let Pacer { load, arrivals, mut draws, stopped } = self;
        let (runtime, pacing) = (tokio::runtime::Handle::current(), load.open.token());
        let pace = move || {
            for (second, number) in arrivals.zip(0..).take_while(|_| !stopped.is_cancelled()) {
                let due = (second * SECOND as f64).floor() as Micros;
                let Some(request) = next(load.clone(), &mut draws, number, due) else { continue };
                std::thread::sleep(load.clock.instant(due).saturating_duration_since(Instant::now()));
                load.open.spawn_on(request, &runtime);
            }
            drop(pacing);
        };
        host::spawn_punctual(name, pace).map(drop)
    }
}
