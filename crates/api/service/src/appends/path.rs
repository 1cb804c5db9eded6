//! Appends that come through followers.
//!
//! A follower adds its caller's name and passes the append on. It checks no rights, since its own may be stale. The
//! replica checks that everyone on the path may forward those keys, and then treats the append as its author's: by the
//! author's rights, and among the author's request IDs. So nobody gains a follower's rights, and a retry may take any
//! other path.
//!
//! The request names them all, and their keys, so that they are judged again at its position in the log. But the replica has
//! authenticated only the last. What a flood in another's name uses up, of the lane and of the table of request IDs,
//! is taken from that follower first.

use quorumline_api::{Code, Error};
use quorumline_port::{Caller, Owner, errors};
use quorumline_replica::Writer;
use quorumline_state::{Machine, Operation, Rights, ServiceName};

use crate::limits::FORWARDS_MAX;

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

    /// Whose share of the lane it takes: one greedy service behind a follower must not cost the others theirs,
    /// and a follower must not use up the share of an author that calls directly.
    pub fn writer(&self, caller: &Caller) -> Writer {
        match caller.account.owner {
            Owner::Connection(id) => Writer::Connection(id),
            _ if self.has_followers() => {
                Writer::Forwarded { author: self.author.clone(), follower: caller.service.clone() }
            }
            _ => Writer::Service(self.author.clone()),
        }
    }

    /// As the next hop receives it in `forwarded_for`.
    pub fn encode(&self) -> String {
        let names = [&self.author].into_iter().chain(&self.followers).map(ServiceName::as_str);
        names.collect::<Vec<_>>().join(" ")
    }

    pub fn followers(&self) -> Vec<ServiceName> {
        self.followers.clone()
    }

    pub fn has_followers(&self) -> bool {
        !self.followers.is_empty()
    }

    /// Fails unless every follower on the path has the right to forward this operation.
    pub fn authorize(&self, machine: &Machine, operation: &Operation) -> Result<(), Error> {
        self.check_followers(super::denial::FORWARD, |follower| {
            machine.may_forward(follower, operation)
                && machine.may_speak_for(follower, &self.author, operation)
        })
    }

    /// The author's rights, for a call that any right on keys allows.
    pub fn authors_rights(&self, machine: &Machine) -> Result<Rights, Error> {
        let rights = Some(machine.rights(&self.author)).filter(Rights::read_any);
        rights.ok_or_else(|| errors::denied(format!("{} has no rights on keys", self.author)))
    }

    /// Fails unless every follower's rights pass this test of what the answer shows. To leave something out for a follower's
    /// sake would tell the author that it does not exist.
    pub fn check_readers(&self, machine: &Machine, may_read: impl Fn(&Rights) -> bool) -> Result<(), Error> {
        self.check_followers("read all that this call shows", |it| may_read(&machine.rights(it)))
    }

    fn check_followers(&self, act: &str, may: impl Fn(&ServiceName) -> bool) -> Result<(), Error> {
        let barred = self.followers.iter().find(|follower| !may(follower));
        barred.map_or(Ok(()), |follower| Err(super::denial::may_not(follower, act)))
    }
}
