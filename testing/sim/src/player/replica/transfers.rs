//! Drives the store's catch-up and backfill, as the server's `engine/transfer.rs` does.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorumline_lab::scenario::Site;
use quorumline_network::Time;
use quorumline_replica::consensus::MemberId;
use quorumline_replica::limits::TRANSFER_RETRY_PAUSE;
use quorumline_replica::{Patience, ReplicaStatus};
use quorumline_storage::store::{self, Request, Store, Transfer};

use super::bulk::Flow;
use super::site_of;
use crate::player::env::Env;

/// Silence, beyond four round trips, after which a connection and its requests are given up.
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// How often time limits are looked at.
const WATCH_INTERVAL: Duration = Duration::from_millis(20);

/// A running replica, as one that fetches from it meets it.
pub struct Source {
    pub site: Site,
    pub started_at: Time,
    pub store: Store,
    pub status: Arc<ReplicaStatus>,
}

/// Messages are a request's ID and some bytes.
struct Connection {
    site: Site,
    opened_at: Time,
    requests: Flow<(u64, Bytes)>,
    responses: Flow<(u64, Bytes)>,
    /// When each open request was made.
    asked: BTreeMap<u64, Time>,
    /// When the asker last heard anything, keep-alives included.
    heard_at: Time,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    CatchUp,
    Backfill,
}

struct Running {
    transfer: Box<dyn Transfer>,
    kind: Kind,
    connections: BTreeMap<u32, Connection>,
    /// Retries, each with the time at which it may be sent.
    resting: VecDeque<(Time, Request)>,
    patience: Patience,
}

#[derive(Default)]
pub struct Transfers(Option<Running>);

impl Transfers {
    pub fn is_running(&self) -> bool {
        self.0.is_some()
    }

    pub fn abandon(&mut self) -> Option<Kind> {
        self.0.take().map(|running| running.kind)
    }

    pub fn begin(&mut self, kind: Kind, transfer: Box<dyn Transfer>) {
        let (connections, resting, patience) = Default::default();
        self.0 = Some(Running { transfer, kind, connections, resting, patience });
    }

    /// Moves the transfer on. `sources` is by site. Returns its kind if it has just ended.
    pub fn turn(
        &mut self,
        env: &mut Env,
        me: &Source,
        sources: &[Option<Source>],
    ) -> Result<Option<Kind>, store::Error> {
        let Some(running) = &mut self.0 else { return Ok(None) };
        let mut responses = Vec::new();
        for (&peer, connection) in &mut running.connections {
            let source = sources[connection.site].as_ref();
            let source = source.filter(|it| it.status.me.0 == peer && it.started_at <= connection.opened_at);
            responses.extend(connection.advance(env, me, source, running.patience.get()));
        }
        running.connections.retain(|_, connection| !connection.is_silent(env, me.site));
        for (id, response, waited) in responses {
            running.patience.handle_ended(waited, response.is_some());
            running.transfer.handle_response(id, response)?;
        }
        running.send_requests(env, me, sources)?;

        if running.transfer.is_done() {
            return Ok(self.abandon());
        }
        let flows =
            running.connections.values().flat_map(|it| [it.requests.next_wake(), it.responses.next_wake()]);
        env.wake_transfer(me.site, flows.fold(env.now + WATCH_INTERVAL, Time::min));
        Ok(None)
    }
}

impl Running {
    fn send_requests(
        &mut self,
        env: &Env,
        me: &Source,
        sources: &[Option<Source>],
    ) -> Result<(), store::Error> {
        let mut due = Vec::new();
        while let Some(request) = self.transfer.poll_request() {
            if request.retry {
                self.resting.push_back((env.now + TRANSFER_RETRY_PAUSE, request))
            } else {
                due.push(request)
            }
        }
        while let Some((_, request)) = self.resting.pop_front_if(|(at, _)| *at <= env.now) {
            due.push(request);
        }
        for Request { id, peer, bytes, .. } in due {
            let stranger = || sources.iter().flatten().find(|source| source.status.me.0 == peer);
            let site = me.status.members.get(MemberId(peer)).map(site_of).or_else(|| Some(stranger()?.site));
            let Some(site) = site.filter(|_| me.status.consensus.may_copy(MemberId(peer))) else {
                self.transfer.handle_response(id, None)?;
                continue;
            };
            let connection = self.connections.entry(peer).or_insert_with(|| Connection {
                site,
                opened_at: env.now,
                requests: Flow::new(env, me.site, site),
                responses: Flow::new(env, site, me.site),
                asked: BTreeMap::new(),
                heard_at: env.now,
            });
            connection.asked.insert(id, env.now);
            connection.requests.push((id, bytes.clone()), bytes.len());
        }
        Ok(())
    }
}

impl Connection {
    fn is_silent(&self, env: &Env, asker: Site) -> bool {
        env.now > self.heard_at + SILENCE_MAX + 4 * env.round_trip(asker, self.site)
    }

    /// Returns the requests that have ended, each with its response if it got one, and how long it waited.
    fn advance(
        &mut self,
        env: &mut Env,
        asker: &Source,
        source: Option<&Source>,
        patience: Duration,
    ) -> Vec<(u64, Option<Bytes>, Duration)> {
        let mut ended = Vec::new();
        for (id, request) in self.requests.receive(env, source.is_some()) {
            let is_willing = |source: &&Source| {
                source.status.members.get(asker.status.me).is_some()
                    && source.status.consensus.may_serve(asker.status.me)
            };
            match source.filter(is_willing) {
                Some(source) => {
                    let response = source.store.serve(&request, source.status.consensus.replicated_to);
                    self.responses.push((id, response.clone()), response.len());
                }
                None => ended.push((id, None)),
            }
        }
        ended
            .extend(self.responses.receive(env, true).into_iter().map(|(id, response)| (id, Some(response))));
        self.requests.send(env, true);
        let mut links = source.iter().flat_map(|source| &source.status.consensus.peers);
        self.responses.set_batches_waiting(links.any(|it| it.id == asker.status.me && it.do_batches_wait));
        self.responses.send(env, source.is_some());

        let is_cut = |from, to| env.links.link(from, to).conditions().is_cut();
        if source.is_some() && !is_cut(self.site, asker.site) && !is_cut(asker.site, self.site) {
            self.heard_at = env.now;
        }
        let is_silent = self.is_silent(env, asker.site);
        for (&id, _) in self.asked.iter().filter(|(_, at)| is_silent || env.now > **at + patience) {
            self.requests.cancel(|(other, _)| *other == id);
            self.responses.cancel(|(other, _)| *other == id);
            ended.push((id, None));
        }
        let with_wait = |(id, response)| Some((id, response, env.now - self.asked.remove(&id)?));
        ended.into_iter().filter_map(with_wait).collect()
    }
}
