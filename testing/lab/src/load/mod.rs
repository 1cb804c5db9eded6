//! The load: writers, readers and subscribers, and the record of all that they sent and got back.
//!
//! It is an open loop. On each of the clients' threads, a task for each kind of request sleeps until the next is due and
//! starts it, whatever became of those before. Waits count from the due time, so the lab's own lateness
//! counts against the system and is never hidden.

mod appends;
mod draws;
mod leases;
mod play;
mod reads;
mod saturation;
pub mod script;
mod subscribers;
pub mod values;
mod watchers;

use std::sync::Arc;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tokio_util::task::TaskTracker;

use self::script::{Homes, Knowledge, Planned, Script};
pub use self::subscribers::Subscribers;
pub use self::watchers::Watchers;
use crate::history::{Call, Clock, Micros, Position, Recorder};
use crate::host;
use crate::limits::{PATIENCE, PATIENCE_SLACK};
use crate::pool::Pool;
use crate::scenario::{Scenario, Site};
use crate::staffing::Staffing;
use crate::system::{Client, Consistency};
use crate::timer::Timer;

/// Every client of a run, each with its home. `None` is one that another process plays.
pub struct Clients<C> {
    /// As in [`Homes::writers`].
    writers: Vec<(Site, Option<C>)>,
    stale_sessions: Vec<(Site, Option<C>)>,
    subscribers: Vec<(Site, Option<C>)>,
    rivals: Vec<(Site, Option<C>)>,
    pool: Pool,
}

impl<C: Client> Clients<C> {
    /// `client` makes one at a home. Returns once every client has reached the cluster.
    pub async fn connect(client: impl Fn(Site) -> Option<C>, scenario: &Scenario) -> Result<Clients<C>> {
        let (Homes { writers, stale_sessions, subscribers, rivals }, sites) =
            (Homes::of(scenario), scenario.network.sites.len());
        let rivals = if C::IS_LOG { rivals } else { Vec::new() };
        // A connection through a relay is three sockets and its shortcut's socket, all of them the lab's.
        let count = writers.len() + stale_sessions.len() + subscribers.len() + rivals.len();
        let needed = count * (4 * sites - 3) + 6 * sites * sites;
        let allowed = host::raise_open_files()?;
        ensure!(
            needed as u64 <= allowed,
            "`load.clients` needs {needed} open files: raise `ulimit -Hn` from {allowed}"
        );

        let staffing = Staffing::for_scenario(scenario);
        let pool = Pool::start("clients", staffing.clients, staffing.nap)?;
        let on_its_thread = |(number, home)| {
            let _its_tasks_go_there = pool.of(number).enter();
            (number, (home, client(home)))
        };
        // One thread's after another's. Clients that are made in a row share lines of the cache, as processes never do.
        let connect = |homes: Vec<Site>| {
            let mut homes = Vec::from_iter(homes.into_iter().enumerate());
            homes.sort_by_key(|(number, _)| number % pool.threads());
            let mut clients = Vec::from_iter(homes.into_iter().map(on_its_thread));
            clients.sort_by_key(|(number, _)| *number);
            clients.into_iter().map(|(_, client)| client).collect()
        };
        let clients = Clients {
            writers: connect(writers),
            stale_sessions: connect(stale_sessions),
            subscribers: connect(subscribers),
            rivals: connect(rivals),
            pool,
        };
        let all = clients.writers.iter().chain(&clients.stale_sessions).chain(&clients.subscribers);
        try_join_all(all.flat_map(|(_, client)| client).map(C::request_id)).await?;
        Ok(clients)
    }

    /// With its number among the clients of its kind.
    fn sender_of(&self, planned: &Planned) -> (usize, &(Site, Option<C>)) {
        let (kind, number) = match planned {
            Planned::Append(append) => (&self.writers, append.writer),
            Planned::Read(read) if read.consistency == Consistency::Stale => {
                (&self.stale_sessions, read.client)
            }
            Planned::Read(read) => (&self.writers, read.client),
        };
        (number, &kind[number])
    }
}

pub struct Load<C> {
    scenario: Scenario,
    clients: Clients<C>,
    clock: Clock,
    recorder: Recorder,
    knowledge: Knowledge,
    open: TaskTracker,
}

impl<C: Client> Load<C> {
    pub fn new(scenario: &Scenario, clients: Clients<C>, clock: Clock, recorder: Recorder) -> Arc<Load<C>> {
        let (knowledge, open) = (Knowledge::new(scenario), TaskTracker::new());
        Arc::new(Load { scenario: scenario.clone(), clients, clock, recorder, knowledge, open })
    }

    pub fn head(&self) -> Position {
        self.knowledge.head()
    }

    /// Starts each request of a script at its time, if its client is on this thread and not in another process. Returns once
    /// all have ended.
    async fn pace(self: Arc<Self>, script: Script, thread: usize) {
        // Counted apart from other threads' requests, since a count that they shared would move between cores for each.
        let (mut timer, open, own) = (Timer::default(), TaskTracker::new(), Arc::new(self.clone()));
        for planned in script {
            let (number, (site, Some(client))) = self.clients.sender_of(&planned) else { continue };
            if number % self.clients.pool.threads() != thread {
                continue;
            }
            timer.wait(self.clock.instant(planned.due())).await;
            let (load, site, client) = (own.clone(), *site, client.clone());
            // In boxes, since these futures take kilobytes, and starting and ending a task copies it many times.
            open.spawn(async move {
                match planned {
                    Planned::Append(append) => _ = Box::pin(load.append(site, &client, append)).await,
                    Planned::Read(read) => Box::pin(load.read(site, &client, read)).await,
                }
            });
            // A thread that has fallen behind must also finish requests, and not only start them.
            tokio::task::consume_budget().await;
        }
        open.close();
        open.wait().await;
    }

    /// Makes one request, and times it. Its answer is `None` if the client gave up.
    async fn call<T>(&self, site: Site, due: Micros, request: impl Future<Output = T>) -> (Call, Option<T>) {
        let sent = self.clock.now();
        let deadline = self.clock.instant(due) + PATIENCE + PATIENCE_SLACK;
        let answer = tokio::time::timeout_at(deadline.into(), request).await.ok();
        (Call { site, due, sent, done: self.clock.now() }, answer)
    }
}
