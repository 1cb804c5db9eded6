//! What each peer said last, and what we have yet to send it.
//!
//! A status is soft state: it counts for [`STATUS_LIFETIME`], and every running replica renews its own well
//! within that. So what a dead replica claimed stops mattering without anyone having to judge it dead.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use crate::checkpoint::Checkpoint;
use crate::codec::encode;
use crate::cut::Incarnation;
use crate::lane::Requests;
use crate::limits::{OUTBOX_MESSAGES_MAX, PEERS_MAX, STATUS_LIFETIME};
use crate::members::{DiskId, MemberId};
use crate::message::{Kept, Message, Report, Status};

#[derive(Debug, Default)]
pub(crate) struct Peer {
    pub status: Option<Arc<Status>>,
    pub report: Report,
    pub kept: Option<Kept>,
    pub requests: Requests,
    outbox: Vec<Bytes>,
    heard_at: Option<Duration>,
    /// When it last sent anything, even what we did not believe.
    called_at: Option<Duration>,
    is_member: bool,
}

impl Peer {
    /// Whether the peer runs on a voter's disk: either `named`, or one that it says a later era lists. We may be too
    /// far behind to know that era.
    pub fn has_voting_disk(&self, named: DiskId) -> bool {
        self.status.as_ref().is_some_and(|status| status.disk == named || status.voting)
    }

    pub fn is_heard(&self, now: Duration) -> bool {
        self.heard_at.is_some_and(|at| now <= at + STATUS_LIFETIME)
    }

    fn is_calling(&self, now: Duration) -> bool {
        self.called_at.is_some_and(|at| now <= at + STATUS_LIFETIME)
    }

    /// Drops the message if too many are waiting, as the network might have.
    fn push(&mut self, message: &Bytes) {
        if self.outbox.len() < OUTBOX_MESSAGES_MAX {
            self.outbox.push(message.clone());
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Peers(BTreeMap<MemberId, Peer>);

impl Peers {
    pub fn get(&self, id: MemberId) -> Option<&Peer> {
        self.0.get(&id)
    }

    pub fn get_mut(&mut self, id: MemberId) -> Option<&mut Peer> {
        self.0.get_mut(&id)
    }

    pub fn ids(&self) -> impl Iterator<Item = MemberId> + Clone + '_ {
        self.0.keys().copied()
    }

    /// The peers that have lately sent anything, whether or not we believe them.
    pub fn calling(&self, now: Duration) -> impl Iterator<Item = MemberId> + '_ {
        self.0.iter().filter(move |(_, peer)| peer.is_calling(now)).map(|(id, _)| *id)
    }

    /// The last status of this peer, however old.
    pub fn status(&self, id: MemberId) -> Option<&Status> {
        self.get(id)?.status.as_deref()
    }

    /// The last status of every peer, however old. What it says of votes and decisions stays true.
    pub fn statuses(&self) -> impl Iterator<Item = &Status> {
        self.0.values().filter_map(|peer| peer.status.as_deref())
    }

    /// The statuses that have not expired.
    pub fn claims(&self, now: Duration) -> impl Iterator<Item = &Status> + Clone {
        self.0.values().filter(move |peer| peer.is_heard(now)).filter_map(|peer| peer.status.as_deref())
    }

    /// Adds the sender of any message to the table, since it may be a member that we have not heard of yet. Returns
    /// false if the table is full.
    pub fn admit(&mut self, now: Duration, id: MemberId) -> bool {
        let has_room = self.0.len() < PEERS_MAX || self.0.contains_key(&id);
        if has_room {
            self.0.entry(id).or_default().called_at = Some(now);
        }
        has_room
    }

    /// Like [`Self::admit`], for a message that we believe, which renews its sender's status.
    pub fn hear(&mut self, now: Duration, id: MemberId) -> bool {
        let has_room = self.admit(now, id);
        self.0.get_mut(&id).into_iter().for_each(|peer| peer.heard_at = Some(now));
        has_room
    }

    /// Keeps a status, unless we have a later one. The error is the incarnation of that later one.
    pub fn keep_status(&mut self, status: &Arc<Status>) -> Result<(), Incarnation> {
        let peer = self.0.get_mut(&status.incarnation.member).expect("its sender was just heard");
        match &peer.status {
            Some(old) if (old.incarnation, old.number) > (status.incarnation, status.number) => {
                return Err(old.incarnation);
            }
            _ => peer.status = Some(status.clone()),
        }
        Ok(())
    }

    /// Gives every member a row. Drops that of a removed member at once, with all that was waiting to be sent
    /// to it, and that of any other sender once it has fallen silent.
    pub fn follow_members(&mut self, now: Duration, me: MemberId, applied: &Checkpoint) {
        for member in applied.members().list.iter().filter(|member| member.id != me) {
            self.0.entry(member.id).or_default();
        }
        self.0.retain(|id, peer| {
            peer.is_member = applied.is_member(*id);
            peer.is_member || (peer.is_calling(now) && !applied.was_removed(*id))
        });
    }

    pub fn send(&mut self, to: MemberId, message: &Message) {
        if let Some(peer) = self.0.get_mut(&to) {
            peer.push(&encode(message));
        }
    }

    /// Sends an encoded message to every member.
    pub fn broadcast(&mut self, message: &Bytes) {
        self.0.values_mut().filter(|peer| peer.is_member).for_each(|peer| peer.push(message));
    }

    pub fn has_requests(&self) -> bool {
        self.0.values().any(|peer| !peer.requests.is_empty())
    }

    pub fn has_messages(&self) -> bool {
        self.0.values().any(|peer| !peer.outbox.is_empty())
    }

    pub fn take_messages(&mut self, to: MemberId) -> Vec<Bytes> {
        self.0.get_mut(&to).map(|peer| std::mem::take(&mut peer.outbox)).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{members, ms};

    /// Member 0's peers in a cluster of seven.
    fn review(peers: &mut Peers, now: Duration) {
        peers.follow_members(now, MemberId(0), &Checkpoint::genesis(members(0..7)));
    }

    #[test]
    fn strangers_are_few_get_no_broadcast_and_are_forgotten_once_silent() {
        let mut peers = Peers::default();
        review(&mut peers, ms(0));
        assert_eq!((7..1000).filter(|id| peers.hear(ms(0), MemberId(*id))).count(), PEERS_MAX - 6);
        assert!(peers.hear(ms(1), MemberId(7)), "a full table still serves those who are in it");
        review(&mut peers, ms(1) + STATUS_LIFETIME);
        peers.broadcast(&Bytes::new());
        assert!(peers.0.values().map(|peer| peer.outbox.len()).eq([1, 1, 1, 1, 1, 1, 0]));
    }

    #[test]
    fn an_outbox_is_bounded() {
        let mut peers = Peers::default();
        review(&mut peers, ms(0));
        for _ in 0..=OUTBOX_MESSAGES_MAX {
            peers.send(MemberId(1), &Message::Removed);
            peers.broadcast(&Bytes::new());
        }
        assert!(peers.0.values().all(|peer| peer.outbox.len() == OUTBOX_MESSAGES_MAX));
    }
}
