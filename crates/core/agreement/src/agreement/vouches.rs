//! Joining a move for which a majority was vouched for, but not at one time.
//!
//! A vouched disk that finds a majority working without it gives up its ID, and has no vote until it has caught up. If more
//! replicas are moved meanwhile, neither those nor the ones that stayed are a majority. So each replica remembers whose
//! disks it has seen vouched for. Once those are a majority of the voters, it joins the move as if it had been vouched for
//! too. But the disks that wait may be copies whose sources run on. So it joins only if so many have no vote that those
//! sources could form no majority without it.

use super::Agreement;
use crate::members::MemberId;
use crate::message::Hello;
use crate::timeline::Side;

impl Agreement {
    /// Whether our disk has joined its peers' move. The caller must then stop and start again, so that no append which this
    /// process has taken is answered in the new history.
    pub fn has_joined_move(&self) -> bool {
        self.vouches.joined.is_some_and(|(place, _)| self.wal.is_synced(place))
    }

    pub(super) fn note_vouch(&mut self, from: MemberId, hello: &Hello) {
        if self.members().get(from).is_some_and(|member| member.disk == Some(hello.disk)) {
            match self.shows_vouch(hello) {
                true => self.vouches.disks.insert(from, hello.disk),
                false => self.vouches.disks.remove(&from),
            };
        }
    }

    /// Whether the sender waits for the move that follows our history. One that lacks votes which we remember is a copy
    /// whose source has run on, whatever the operator says.
    fn shows_vouch(&self, hello: &Hello) -> bool {
        let has_all_votes = |theirs| {
            self.vote_counts.get(hello.disk).is_none_or(|ours| !ours.forgot && !ours.overlaps(theirs))
        };
        matches!(hello.side, Side::Moving { moves, .. } if moves == self.applied().timeline.moves() + 1)
            && !hello.is_in_doubt
            && hello.count_of(hello.disk).is_some_and(has_all_votes)
    }

    pub(super) fn join_move_of_majority(&mut self) {
        let members = self.history.applied().members();
        self.vouches.disks.retain(|id, disk| {
            members.get(*id).is_some_and(|it| it.disk == Some(*disk)) && !self.handshakes.has_diverged(*id)
        });
        let hellos = self
            .vouches
            .disks
            .iter()
            .filter_map(|(id, disk)| Some((*id, *disk, self.handshakes.hello_of(*id)?)));
        let waiting = hellos.clone().filter(|(id, disk, hello)| {
            hello.disk == *disk && self.shows_vouch(hello) && self.is_confirmed(*id)
        });
        let has_no_vote = |id| {
            self.peers.get(id).is_some_and(|peer| peer.is_heard(self.now))
                && waiting
                    .clone()
                    .all(|(met, _, hello)| self.handshakes.has_run_beside(id, met, hello.process))
                && self.peers.status(id).is_some_and(|status| !status.is_counted())
        };
        let given_up = hellos.filter(|(id, disk, hello)| hello.disk != *disk && has_no_vote(*id)).count();
        let (waiting, quorum) = (waiting.count(), members.quorum());
        let is_in_every_majority = members.voters().count() - given_up <= quorum;
        let is_needed =
            (1..quorum).contains(&waiting) && waiting + given_up >= quorum && is_in_every_majority;
        let side = self.side();
        if is_needed
            && self.is_counted()
            && !self.is_moving()
            && matches!(side, Side::After { id: Some(_), .. })
        {
            self.identity.standing = self.identity.standing.after_joining_move();
            self.vouches.joined = Some((self.wal.add_standing(self.identity.standing), side));
        }
    }
}
