//! Appends that come through followers.
//!
//! A follower adds its caller's name and passes the append on. It judges nothing, since its rights may be
//! stale. The replica checks that everyone on the path may forward those keys, and then treats the append
//! as its author's: by the author's rights, and among the author's request IDs. So no follower's rights are
//! lent, and a retry may take any other path.

use bytes::Bytes;
use prost::Message;
use quorumline_api::{AppendRequest, AppendResponse, Code, Error};
use quorumline_client::limits::CALL_OVERHEAD_BYTES;
use quorumline_state::{Operation, ServiceName};

use super::translate::parts_bytes;
use super::{Urgency, Writer};
use crate::follower;
use crate::limits::FORWARDS_MAX;
use crate::service::port::Owner;
use crate::service::{Caller, Service, errors};

/// Who made an append, and who has passed it on since.
pub struct Path {
    pub author: ServiceName,
    followers: Vec<ServiceName>,
}

impl Path {
    pub fn of(caller: &Caller, forwarded_for: &str) -> Result<Self, Error> {
        let mut claims = forwarded_for.split_terminator(' ').map(|name| {
            ServiceName::parse(name.as_bytes()).ok_or_else(|| errors::invalid(ServiceName::RULE))
        });
        let Some(author) = claims.next().transpose()? else {
            return Ok(Self { author: caller.service.clone(), followers: Vec::new() });
        };
        let followers = claims.take(FORWARDS_MAX).chain([Ok(caller.service.clone())]);
        match followers.collect::<Result<Vec<_>, _>>()? {
            followers if followers.len() <= FORWARDS_MAX => Ok(Self { author, followers }),
            // Not `UNAVAILABLE`, which the last follower would retry for ever with the same long path.
            _ => Err(Error::new(Code::Circle, "not written: it has passed too many followers")),
        }
    }

    /// Whose share of the lane it takes: one greedy service behind a follower must not cost the others theirs.
    pub fn writer(&self, caller: &Caller) -> Writer {
        match caller.account.owner {
            Owner::Connection(id) => Writer::Connection(id),
            _ => Writer::Service(self.author.clone()),
        }
    }

    fn encode(&self) -> String {
        let names = [&self.author].into_iter().chain(&self.followers).map(ServiceName::as_str);
        names.collect::<Vec<_>>().join(" ")
    }
}

impl Service {
    pub(super) fn forward(
        &self,
        follower: &follower::Handle,
        caller: &Caller,
        mut append: AppendRequest,
        urgency: Urgency,
        reply: impl FnOnce(Result<AppendResponse, Error>) + Send + 'static,
    ) {
        let is_first = append.forwarded_for.is_empty();
        append.id.get_or_insert_with(|| self.new_request_id());
        append.forwarded_for = match self.prepare_append(caller, append.clone()) {
            Ok((path, ..)) => path.encode(),
            Err(error) => return reply(Err(error)),
        };
        // The share is the caller's and not the author's, because only a replica can verify the author.
        let bytes = append.encoded_len() + CALL_OVERHEAD_BYTES;
        let room = match self.forwarded_bytes.take(&caller.account.owner, bytes + parts_bytes(&append)) {
            Ok(room) => room,
            Err(busy) => return reply(Err(busy)),
        };
        // A copy, because each value is a slice that would keep the whole message that it came in alive.
        let append =
            AppendRequest::decode(Bytes::from(append.encode_to_vec())).expect("we have just encoded it");
        let answer = follower.upstream.forward(append, urgency == Urgency::Backlog);
        tokio::spawn(async move {
            reply(answer.await.map_err(|error| match error.code() {
                Code::Circle if is_first => errors::unavailable("a follower whose sources lead in a circle"),
                _ => error,
            }));
            drop(room);
        });
    }

    pub(super) fn authorize_path(&self, path: &Path, operation: &Operation) -> Result<(), Error> {
        path.followers.iter().try_for_each(|follower| {
            match self.with_machine(|machine| machine.may_forward(follower, operation))? {
                Some(true) => Ok(()),
                Some(false) => {
                    Err(errors::denied(format!("not written: {follower} may not forward this append")))
                }
                None => Err(errors::unavailable("not yet as far as the lease that the append names")),
            }
        })
    }
}
