//! The load: writers, readers and subscribers, and the record of all that they sent and got back.
//!
//! It is an open loop. A thread for each kind of request sleeps until the next is due and starts a task
//! for it, whatever became of those before. Waits count from the due time, so the lab's own lateness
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
use std::time::Instant;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use self::script::{Homes, Knowledge, Planned, Script};
pub use self::subscribers::Subscribers;
pub use self::watchers::Watchers;
use crate::history::{Call, Clock, Micros, Position, Recorder};
use crate::host;
use crate::limits::{PATIENCE, PATIENCE_SLACK};
use crate::scenario::{Scenario, Site};
use crate::system::{Client, Consistency};

/// Every client of a run, each with its home. `None` is one that another process plays.
pub struct Clients<C> {
    /// As in [`Homes::writers`].
    writers: Vec<(Site, Option<C>)>,
    stale_sessions: Vec<(Site, Option<C>)>,
    subscribers: Vec<(Site, Option<C>)>,
    rivals: Vec<(Site, Option<C>)>,
}

impl<C: Client> Clients<C> {
    /// `client` makes one at a home. Returns once every client has reached the cluster.
    pub async fn connect(client: impl Fn(Site) -> Option<C>, scenario: &Scenario) -> Result<Clients<C>> {
        let (Homes { writers, stale_sessions, subscribers, rivals }, sites) =
            (Homes::of(scenario), scenario.network.sites.len());
        let rivals = if C::IS_LOG { rivals } else { Vec::new() };
        // A connection through a relay is three sockets, all of them the lab's.
        let count = writers.len() + stale_sessions.len() + subscribers.len() + rivals.len();
        let needed = count * (3 * sites - 2) + 4 * sites * sites;
        let allowed = host::raise_open_files()?;
        ensure!(
            needed as u64 <= allowed,
            "`load.clients` needs {needed} open files: raise `ulimit -Hn` from {allowed}"
        );

        let connect = |homes: Vec<Site>| homes.into_iter().map(|home| (home, client(home))).collect();
        let clients = Clients {
            writers: connect(writers),
            stale_sessions: connect(stale_sessions),
            subscribers: connect(subscribers),
            rivals: connect(rivals),
        };
        let all = clients.writers.iter().chain(&clients.stale_sessions).chain(&clients.subscribers);
        try_join_all(all.flat_map(|(_, client)| client).map(C::request_id)).await?;
        Ok(clients)
    }

    fn sender_of(&self, planned: &Planned) -> &(Site, Option<C>) {
        match planned {
            Planned::Append(append) => &self.writers[append.writer],
            Planned::Read(read) if read.consistency == Consistency::Stale => {
                &self.stale_sessions[read.client]
            }
            Planned::Read(read) => &self.writers[read.client],
        }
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

    /// Starts each request of a script at its time, unless another process plays its client.
    fn pace(self: Arc<Self>, name: &str, script: Script, stopped: CancellationToken) -> Result<()> {
        let (runtime, pacing) = (tokio::runtime::Handle::current(), self.open.token());
        let pace = move || {
            for planned in script.take_while(|_| !stopped.is_cancelled()) {
                let (site, Some(client)) = self.clients.sender_of(&planned).clone() else { continue };
                std::thread::sleep(
                    self.clock.instant(planned.due()).saturating_duration_since(Instant::now()),
                );
                let load = self.clone();
                // In boxes, since these futures take kilobytes, and starting and ending a task copies it many times.
                let request = async move {
                    match planned {
                        Planned::Append(append) => _ = Box::pin(load.append(site, &client, append)).await,
                        Planned::Read(read) => Box::pin(load.read(site, &client, read)).await,
                    }
                };
                self.open.spawn_on(request, &runtime);
            }
            drop(pacing);
        };
        host::spawn_punctual(name, pace).map(drop)
    }

    /// Makes one request, and times it. Its answer is `None` if the client gave up.
    async fn call<T>(&self, site: Site, due: Micros, request: impl Future<Output = T>) -> (Call, Option<T>) {
        let sent = self.clock.now();
        let deadline = self.clock.instant(due) + PATIENCE + PATIENCE_SLACK;
        let answer = tokio::time::timeout_at(deadline.into(), request).await.ok();
        (Call { site, due, sent, done: self.clock.now() }, answer)
    }
}
