//! The follower as the service sees it: appends and barriers go to its source, and reads to its mirror.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use prost::Message;
use quorumline_api::{AppendRequest, Code, Error, Mark, TurnRequest, TurnResponse, answer, call};
use quorumline_client::limits::{CALL_OVERHEAD_BYTES, OPEN_BYTES_MAX};
use quorumline_client::{Gate, Upstream};
use quorumline_follower::Barrier;
use quorumline_follower::window::Call;
use quorumline_host::disk_calls::DiskCalls;
use quorumline_port::{Caller, Pool, Portion, errors};
use quorumline_replica::{ClientHeartbeat, Urgency};
use quorumline_service::limits::HINDRANCE_INTERVAL;
use quorumline_service::proxy::Proxy;
use quorumline_service::{Path, Position, Reply, Role, translate, with_summary};
use quorumline_store::Store;
use tokio::time::timeout;

use super::handle::{Handle, IN_DOUBT, TOO_OLD};
use super::history::{self, UNCONFIRMED};
use super::pending_barrier;
use super::succession::SUPERSEDED;
use super::windows::{Sender, Windows, call_of};
use crate::limits::MIRROR_WAIT_MAX;

pub struct FollowerRole {
    follower: Handle,
    position: Position,
    /// The space for calls that the source has yet to answer, and for appends that our mirror has yet to receive.
    forwarded_bytes: Pool,
    windows: Arc<Windows>,
}

impl FollowerRole {
    pub fn new(follower: Handle, position: Position) -> Self {
        let windows = Windows::new(follower.upstream.clone());
        Self { follower, position, forwarded_bytes: Pool::new(OPEN_BYTES_MAX), windows }
    }

    /// The append as the source should get it, the space that it takes, and whose window.
    fn admit(
        &self,
        caller: &Caller,
        mut append: AppendRequest,
    ) -> Result<(AppendRequest, Portion, Sender), Error> {
        let path = Path::of(caller, &append.forwarded_for)?;
        translate::request(path.author.clone(), append.clone())?;
        append.forwarded_for = path.encode();
        let author = path.has_followers().then_some(&path.author);
        // The share is the caller's and not the author's, because only a replica can verify the author.
        let bytes = append.encoded_len() + CALL_OVERHEAD_BYTES + translate::parts_bytes(&append);
        let room = self.forwarded_bytes.take_for(&caller.account.owner, author, bytes)?;
        // A copy, because each value is a slice that would keep the whole message that it came in alive.
        let copy =
            AppendRequest::decode(Bytes::from(append.encode_to_vec())).expect("we have just encoded it");
        // Anyone else could gain windows by making authors up. Stale rights do no harm here.
        let is_follower = || {
            with_summary(self.store(), |summary| summary.rights(&caller.service).forward_any()) == Ok(true)
        };
        let author = author.filter(|_| is_follower()).cloned();
        Ok((copy, room, Sender { caller: caller.service.clone(), author, is_read: false }))
    }
}

impl Role for FollowerRole {
    fn store(&self) -> &Store {
        &self.follower.store
    }

    fn disk_calls(&self) -> &DiskCalls {
        &self.follower.disk_calls
    }

    fn cluster(&self) -> u64 {
        self.follower.upstream.cluster()
    }

    fn exchange_succession(&self, theirs: &[u8]) -> Result<Vec<u8>, Error> {
        self.follower.successions.handle_caller(self.cluster(), theirs);
        Ok(self.follower.successions.ours())
    }

    fn is_serving(&self) -> bool {
        self.follower.obstacle().is_none()
    }

    fn hindrance(&self) -> Option<&'static str> {
        let is_slow =
            self.follower.upstream.source().is_some_and(|it| it.expected_wait > 2 * HINDRANCE_INTERVAL);
        self.follower.obstacle().or(is_slow.then_some("waiting for a source that is slow"))
    }

    fn heartbeat(&self) -> ClientHeartbeat {
        let expected_wait = self.follower.upstream.source().map(|source| source.expected_wait);
        let known = self.follower.known_position();
        ClientHeartbeat {
            serving: self.is_serving(),
            expected_wait: expected_wait.unwrap_or_default(),
            reported_position: match self.only_forwards() {
                // The highest that any source has shown may be of another history.
                true if self.follower.is_out_of_space() => {
                    self.follower.admitted_position.load(Relaxed).max(known)
                }
                true if self.follower.forwards_ahead() => known,
                true => self.follower.position_at_source().unwrap_or(0).max(known),
                false => 0,
            },
            ..ClientHeartbeat::default()
        }
    }

    fn only_forwards(&self) -> bool {
        let forwards = self.follower.is_out_of_space() && self.has_serving_source()
            || self.follower.forwards_ahead()
            || self.follower.position_at_source().is_some();
        forwards && !self.follower.cannot_acknowledge()
    }

    fn barrier_ahead(&self) -> BoxFuture<'_, Arc<Barrier>> {
        pending_barrier::fresh(&self.follower).boxed()
    }

    fn mark_ahead(&self, position: u64) -> BoxFuture<'_, Option<Mark>> {
        history::mark_ahead(&self.follower, position).boxed()
    }

    fn check_can_submit(&self) -> Result<(), Error> {
        match self.follower.upstream.source() {
            _ if self.follower.is_too_old.load(Relaxed) => Err(errors::unavailable(TOO_OLD)),
            None => Err(errors::unavailable("a follower that is cut off from its sources")),
            Some(_) if self.follower.is_superseded() => Err(errors::unavailable(SUPERSEDED)),
            Some(_) if self.follower.cannot_acknowledge() => Err(errors::out_of_space()),
            Some(_) => self.check_has_mirror(),
        }
    }

    fn check_has_space(&self) -> Result<(), Error> {
        if self.follower.is_out_of_space() { Err(errors::out_of_space()) } else { Ok(()) }
    }

    fn check_has_mirror(&self) -> Result<(), Error> {
        match self.follower.current_at() {
            None if self.follower.is_in_doubt() => Err(errors::unavailable(IN_DOUBT)),
            None if self.follower.relay.is_some() => {
                Err(errors::unavailable("a proxy that no source has served yet"))
            }
            None => Err(errors::unavailable("a follower that is still making its first copy")),
            Some(_) => Ok(()),
        }
    }

    fn check_keeps(&self, prefix: &str) -> Result<(), Error> {
        let kept = self.follower.served();
        if !kept.cover(prefix.as_bytes()) {
            let error =
                errors::invalid(format!("this follower keeps only {kept}; ask a replica for {prefix:?}"));
            return Err(Error { not_kept: true, ..error });
        }
        self.check_has_mirror()?;
        match self.as_proxy() {
            Some(proxy) if !proxy.readable()(prefix) => {
                let error = errors::denied(format!("this proxy may not read {prefix:?}"));
                Err(Error { not_kept: true, ..error })
            }
            _ => Ok(()),
        }
    }

    fn as_proxy(&self) -> Option<&dyn Proxy> {
        self.follower.relay.as_ref().map(|_| &self.follower as _)
    }

    fn check_feeds_followers(&self) -> Result<(), Error> {
        if self.follower.relay.is_some() {
            return Err(errors::invalid("a proxy has no log to feed others with: name its sources instead"));
        }
        match self.follower.is_confirmed.load(Relaxed) {
            true => Ok(()),
            false => Err(errors::unavailable(
                "a follower that has not checked its copy against a source since it started",
            )),
        }
    }

    fn is_checked(&self) -> bool {
        self.follower.is_checked.load(Relaxed)
    }

    fn history(&self) -> Result<u64, Error> {
        Ok(self.follower.moves.lock().taken().unwrap_or(0))
    }

    fn awaited_history(&self) -> u64 {
        self.follower.moves.lock().awaited(self.follower.clock.now())
    }

    fn staleness(&self) -> Option<Duration> {
        self.follower.staleness()
    }

    fn peers_position(&self) -> u64 {
        self.follower.admitted_position.load(Relaxed)
    }

    fn forwards(&self) -> bool {
        true
    }

    fn has_source_for_appends(&self) -> bool {
        self.follower.upstream.source().is_some_and(|source| source.takes_appends)
    }

    fn lacks_no_stream_of(&self, prefix: &str, first: u64) -> bool {
        self.follower.streams.lock().as_ref().is_some_and(|known| known.have_nothing_before(prefix, first))
    }

    fn has_serving_source(&self) -> bool {
        self.follower.upstream.source().is_some_and(|source| source.serving)
    }

    fn has_transferring_source(&self) -> bool {
        self.follower.upstream.source().is_some_and(|source| source.is_transferring)
    }

    fn forward_read(
        &self,
        caller: &Caller,
        request: call::Request,
    ) -> BoxFuture<'_, Result<answer::Response, Error>> {
        let room =
            self.forwarded_bytes.take(&caller.account.owner, request.encoded_len() + CALL_OVERHEAD_BYTES);
        let (is_valid, keys) = (caller.check_key(), caller.keys_to_forward());
        let sender = Sender { caller: caller.service.clone(), author: None, is_read: true };
        let call = Call {
            connection: caller.connection_id(),
            bytes: request.encoded_len(),
            reads: true,
            renews: false,
            place: None,
        };
        Box::pin(async move {
            let room = self.check_can_submit().and(is_valid).and(room)?;
            // The node's own reads take that mark to mean that nobody has their keys.
            let is_lookup = matches!(request, call::Request::Leases(_));
            let reading =
                self.windows.send(sender, call, answer::Response::encoded_len, |it| it.read(request, keys));
            // The call stays open if its caller leaves, and counts against the caller for as long.
            let reading = tokio::spawn(reading.inspect(|_| drop(room)));
            let (answer, connections) = reading.await.map_err(|_| errors::unavailable("shutting down"))?;
            for connection in connections {
                if !history::confirm(&self.follower, connection).await {
                    return Err(errors::unavailable(UNCONFIRMED));
                }
            }
            answer.map_err(|error| match error.code() {
                Code::OutcomeUnknown => errors::unavailable("a follower whose source does not answer"),
                Code::Denied if is_lookup => super::credentials::mark_own_denial(&self.follower, error),
                _ => error,
            })
        })
    }

    fn forward_wait(&self, request: TurnRequest) -> Option<BoxFuture<'_, Result<TurnResponse, Error>>> {
        Some(Box::pin(async move {
            let (turn, connection) = self.follower.upstream.await_turn(request).await;
            let is_ours = turn.token == 0 || history::confirm(&self.follower, connection).await;
            if is_ours { Ok(turn) } else { Err(errors::unavailable(UNCONFIRMED)) }
        }))
    }

    fn append(&self, caller: &Caller, append: AppendRequest, urgency: Urgency, reply: Reply) {
        let is_first_hop = append.forwarded_for.is_empty();
        let (append, room, sender) = match self.admit(caller, append) {
            Ok(admitted) => admitted,
            Err(error) => return reply(Err(error)),
        };
        let call = call_of(caller.connection_id(), &append);
        let (backlog, keys) = (urgency == Urgency::Backlog, caller.keys_to_forward());
        let gone = caller.gone.clone();
        let forward = move |upstream: &Upstream| match gone {
            None => upstream.forward(append, backlog, keys, std::future::pending()).left_future(),
            // It has waited for its window for longer than its caller did.
            Some(gone) if gone.is_cancelled() => {
                std::future::ready((Err(errors::unavailable("no longer waited for")), Vec::new()))
                    .boxed()
                    .right_future()
            }
            Some(gone) => {
                upstream.forward(append, backlog, keys, gone.cancelled_owned()).boxed().right_future()
            }
        };
        let answer = self.windows.send(sender, call, Message::encoded_len, forward);
        let (follower, copied) = (self.follower.clone(), self.position.clone());
        tokio::spawn(async move {
            let (mut answer, connections) = answer.await;
            for connection in connections {
                if !history::confirm(&follower, connection).await {
                    answer = Err(errors::outcome_unknown(UNCONFIRMED));
                }
            }
            let written_to = answer.as_ref().map_or(0, |response| response.as_of);
            reply(answer.map_err(|error| match error.code() {
                Code::Circle if is_first_hop => {
                    errors::unavailable("a follower whose sources lead in a circle")
                }
                Code::Denied => super::credentials::mark_own_denial(&follower, error),
                _ => error,
            }));
            // Backpressure: a caller that wrote faster than we can copy would delay every linearizable read here.
            let _ = timeout(MIRROR_WAIT_MAX, copied.reached(written_to)).await;
            drop(room);
        });
    }

    fn barrier(&self, passed: Box<dyn FnOnce() + Send>) {
        // An idle feed then opens its faster stream while the barrier is under way.
        self.position.want();
        let (follower, copied) = (self.follower.clone(), self.position.clone());
        tokio::spawn(async move {
            if history::pass_barrier(&follower, &copied).await.is_some() {
                passed();
            }
        });
    }
}
