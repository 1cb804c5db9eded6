//! The requests and responses of the store's transfers, as the lowest class of traffic on the links.
//!
//! A response may have megabytes, and the link pulls it in pieces when nothing else needs the bandwidth. So this module
//! has no window or rate of its own. An asker periodically lists its open requests and the pieces that they lack, and
//! that one message also acknowledges and cancels. The link repairs random loss. This module resends a piece only if
//! the link has finished with it and the asker still lacks it.
//!
//! | module | holds |
//! |---|---|
//! | `asker` | our requests, and when to give up on one |
//! | `source` | peers' requests, and which piece goes next |
//! | `message` | what the two say to each other |

mod asker;
mod message;
mod source;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use quorumline_agreement::{Malformed, MemberId};
use quorumline_flow::{Capacity, Control};
use quorumline_version::ClusterVersion;

use self::asker::Asker;
pub use self::asker::Response;
use self::message::Message;
pub use self::message::{describe, is_bulk_message};
pub use self::source::Question;
use self::source::Source;

/// What the rest of the replica knows of the peers.
pub trait Peers {
    /// What the link to this peer could take, if there is one.
    fn capacity(&self, peer: MemberId) -> Option<Capacity>;
    /// Whether our store may take what it sends.
    fn may_catch_up(&self, peer: MemberId) -> bool;
    /// Whether it may read our store.
    fn may_serve(&self, peer: MemberId) -> bool;
}

pub struct Bulk {
    pub asker: Asker,
    pub source: Source,
    /// What we have to say to each peer's latest requests.
    replies: BTreeMap<MemberId, Vec<Message<'static>>>,
}

impl Bulk {
    /// `name` must be random, and fresh at each start.
    pub fn new(name: u32) -> Self {
        Self { asker: Asker::new(name), source: Source::new(name), replies: BTreeMap::new() }
    }

    pub fn handle_message(
        &mut self,
        now: Duration,
        from: MemberId,
        message: &Bytes,
        peers: &impl Peers,
    ) -> Result<(), Malformed> {
        match Message::decode(message)? {
            Message::Wants(wants) => {
                let refusal = |id| Message::Refused { asker: wants.asker, id };
                let replies = match peers.capacity(from).filter(|_| peers.may_serve(from)) {
                    Some(capacity) => self.source.handle_wants(now, from, &wants, capacity),
                    None => wants.requests.iter().map(|want| refusal(want.id)).collect(),
                };
                self.replies.extend((!replies.is_empty()).then_some((from, replies)));
            }
            Message::Piece(piece) if peers.may_catch_up(from) => {
                self.asker.handle_piece(now, from, &piece, message.slice_ref(piece.bytes));
            }
            Message::Piece(_) => {}
            Message::Unknown { asker, ids } => self.asker.handle_unknown(from, asker, &ids),
            Message::Refused { asker, id } => self.asker.handle_refused(now, from, asker, id),
        }
        Ok(())
    }

    /// Adds what is due to the `control` messages.
    pub fn tick(
        &mut self,
        now: Duration,
        version: ClusterVersion,
        peers: &impl Peers,
        control: &mut BTreeMap<MemberId, Control>,
    ) {
        self.source.tick(now, |peer| peers.may_serve(peer));
        let capacity = |peer| peers.capacity(peer).filter(|_| peers.may_catch_up(peer));
        let wants = if self.asker.is_idle() { Vec::new() } else { self.asker.tick(now, version, capacity) };
        let replies = std::mem::take(&mut self.replies).into_iter();
        let replies =
            replies.flat_map(|(to, replies)| replies.into_iter().map(move |it| (to, it.encode(version))));
        for (to, message) in wants.into_iter().chain(replies) {
            control.entry(to).or_default().messages.push(message);
        }
    }
}
