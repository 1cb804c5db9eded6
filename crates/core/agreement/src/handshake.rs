//! No process is believed until its history has been shown to be the cluster's. Until then it sends and is sent only
//! [`Hello`]s, which [`crate::forks`] checks and which change nothing else.
//!
//! A process starts unverified, and stays so while its disk is in doubt. Otherwise it is **verified** as soon as one of these holds:
//!
//! - A majority of the voters *support* it: they have found nothing wrong. This is how a whole cluster starts.
//! - A verified peer supports it, and no verified peer differs from it. If that peer is too far behind to check its whole log, it
//!   first waits for [`OBJECTION_WAIT`].
//!
//! We listen to a peer once both are verified, both are on one [`Side`], and one of us has compared the two logs. Only a hello says which process
//! sent it, so a sender must also hold back: it speaks once the peer has answered a hello of this very process.
//!
//! A start may leave slots of the WAL to be [read back](crate::spill) later. They are no part of the log that was verified, and may be
//! a clone's. So while it applies those, nobody reads its store until the peers have answered a hello that shows them.
//!
//! Two replicas that differ ignore each other. Neither can tell which is wrong, and if either stopped on that evidence, one
//! faulty replica could stop all the others. So a replica stops only when a majority agrees against it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::forks::Judgement;
use crate::members::{DiskId, MemberId, Members};
use crate::message::{Answer, Finding, Hello};
use crate::timeline::Side;

/// An unanswered hello is sent again after this long. Each loss delays a start by as much.
const HELLO_INTERVAL: Duration = Duration::from_millis(100);
/// When the evidence for our log is weak, the other voters get this long after our start to object.
const OBJECTION_WAIT: Duration = Duration::from_secs(2);
/// A vouched disk keeps its ID for this long after it has met a majority that works without it, so that all hear of its `vouch`.
const VOUCH_SHOWN_FOR: Duration = Duration::from_secs(2);

/// Our handshake with the latest process of one peer.
#[derive(Debug, Default)]
struct Handshake {
    /// The peer's latest hello. Its `answer` is kept only if it is addressed to our current process.
    hello: Option<Hello>,
    /// When the peer's first hello came, and how many hellos we had sent by then.
    met_at: Duration,
    met_after: u64,
    /// The latest of our hellos that it has answered. Its last hello may answer a late one from an earlier process of ours.
    answered: u64,
    ours: Judgement,
    /// One of us has compared the logs.
    is_compared: bool,
    /// Whether some process of this peer has accepted ours, so that it cannot mistake our messages for an earlier
    /// process's.
    knows_us: bool,
    /// The membership check has confirmed that it is still a member.
    is_confirmed: bool,
    owes_hello: bool,
    /// What our last hello said, and when it left.
    sent: Option<(Option<Answer>, bool, Duration)>,
}

impl Handshake {
    fn theirs(&self) -> Finding {
        self.hello.as_ref().and_then(|hello| hello.answer).map(|answer| answer.finding).unwrap_or_default()
    }

    /// Whether it has answered one of our hellos after this many, and so was running after we sent that.
    fn has_answered_after(&self, hellos: u64) -> bool {
        self.answered > hellos
    }

    fn has_diverged(&self) -> bool {
        self.ours.finding.differs || self.theirs().differs
    }

    fn is_verified(&self) -> bool {
        self.hello.as_ref().is_some_and(|hello| hello.is_verified)
    }

    fn side(&self) -> Option<Side> {
        self.hello.as_ref().map(|hello| hello.side)
    }

    /// Whether nothing shows it to be in another history than ours.
    fn fits(&self, ours: Side) -> bool {
        !self.has_diverged() && self.side().is_some_and(|theirs| theirs.fits(ours))
    }

    fn is_open(&self, ours: Side) -> bool {
        self.is_compared && self.fits(ours) && self.is_verified()
    }

    fn supports(&self, ours: Side) -> bool {
        self.theirs().supports && self.is_compared && self.fits(ours)
    }

    /// Whether this peer's objection may make us stop or discard our data, given that `count` peers agree. A lone
    /// objector may have stolen a removed member's key, so it must have passed the membership check. That cannot be
    /// required of all, since our list of members may be a clone's.
    fn is_credible_among(&self, count: usize) -> bool {
        self.is_confirmed || count > 1
    }

    fn answer(&self) -> Option<Answer> {
        let process = self.hello.as_ref()?.process;
        Some(Answer { process, finding: self.ours.finding, has_diverged: self.has_diverged() })
    }

    /// The peer's hello, if the peer too knows that our histories differ. We wait for that before stopping, since it is
    /// the peer that raises the alert.
    fn objection(&self) -> Option<&Hello> {
        let hello = self.hello.as_ref().filter(|_| self.has_diverged())?;
        hello.answer?.has_diverged.then_some(hello)
    }
}

/// The slots that our WAL held at the start.
#[derive(Debug, Default)]
struct Replay {
    /// The last of them, or 0 if the start has applied them all.
    end: u64,
    /// The last that we have applied, and how many hellos we had sent before it.
    shown: (u64, u64),
    /// The last that the peers have seen us with.
    checked: u64,
}

#[derive(Debug)]
pub(crate) struct Handshakes {
    /// Names this process. Our incarnation cannot, since a process may begin several.
    process: u64,
    hellos: u64,
    started_at: Duration,
    reviewed_at: Duration,
    is_verified: bool,
    side: Side,
    is_in_doubt: bool,
    /// How many hellos we had sent when we last met a peer that is in doubt, or of another history. We then ask all the others whether they still run.
    met_outsider_after: Option<u64>,
    /// Our applied slot, and how many hellos we had sent before it.
    log_end: (u64, u64),
    replay: Replay,
    peers: BTreeMap<MemberId, Handshake>,
    /// Skips the handshake, for unit tests of other parts.
    #[cfg(test)]
    pub is_waived: bool,
}

impl Handshakes {
    pub fn new(now: Duration, process: u64) -> Self {
        Self {
            process,
            hellos: 0,
            started_at: now,
            reviewed_at: now,
            is_verified: false,
            side: Side::Any,
            is_in_doubt: false,
            met_outsider_after: None,
            log_end: (0, 0),
            replay: Replay::default(),
            peers: BTreeMap::new(),
            #[cfg(test)]
            is_waived: false,
        }
    }

    #[cfg(test)]
    fn is_waived_for(&self, id: MemberId) -> bool {
        self.is_waived && !self.has_diverged(id)
    }

    #[cfg(not(test))]
    fn is_waived_for(&self, _: MemberId) -> bool {
        false
    }

    pub fn is_verified(&self) -> bool {
        self.is_verified
    }

    pub fn listens_to(&self, id: MemberId) -> bool {
        (self.is_verified && self.peers.get(&id).is_some_and(|peer| peer.is_open(self.side)))
            || self.is_waived_for(id)
    }

    pub fn speaks_to(&self, id: MemberId) -> bool {
        let is_welcome = self.peers.get(&id).is_some_and(|peer| peer.knows_us && peer.fits(self.side));
        (self.is_verified && is_welcome) || self.is_waived_for(id)
    }

    /// Whether we may tell this sender, with which we have no handshake, that it is removed.
    pub fn may_notify(&self, id: MemberId) -> bool {
        self.is_verified || self.is_waived_for(id)
    }

    /// Whether whichever of us is further on has seen the other's log, and has found no difference.
    pub fn has_same_log(&self, id: MemberId) -> bool {
        let has_answered = |peer: &Handshake| peer.hello.as_ref().is_some_and(|hello| hello.answer.is_some());
        self.peers
            .get(&id)
            .is_some_and(|peer| (peer.is_compared || has_answered(peer)) && !peer.has_diverged())
    }

    /// Whether this peer's process has answered ours.
    pub fn has_answered(&self, id: MemberId) -> bool {
        self.peers.get(&id).is_some_and(|peer| peer.has_answered_after(0)) || self.is_waived_for(id)
    }

    /// The latest hello of this peer.
    pub fn hello_of(&self, id: MemberId) -> Option<&Hello> {
        self.peers.get(&id)?.hello.as_ref()
    }

    pub fn is_in_doubt(&self, id: MemberId) -> bool {
        self.hello_of(id).is_some_and(|hello| hello.is_in_doubt)
    }

    /// The disk of a peer that is not verified, and has no vote even among its own members. It sends no status.
    pub fn idle_disk_of(&self, id: MemberId) -> Option<DiskId> {
        let hello = self.hello_of(id)?;
        (!hello.is_verified && !hello.voters.contains(&hello.disk)).then_some(hello.disk)
    }

    pub fn has_diverged(&self, id: MemberId) -> bool {
        self.peers.get(&id).is_some_and(Handshake::has_diverged)
    }

    /// The peers that say that a majority works without us, while our disk is in doubt or of another history than theirs.
    fn dismissals(&self) -> impl Iterator<Item = &Handshake> {
        let peers = self.peers.values().filter(|peer| peer.theirs().is_spare && !peer.has_diverged());
        let peers = peers.filter(|peer| self.is_in_doubt || !peer.fits(self.side));
        let is_vouched = matches!(self.side, Side::Moving { .. }) && !self.is_in_doubt;
        let peers =
            peers.filter(move |peer| !is_vouched || self.reviewed_at >= peer.met_at + VOUCH_SHOWN_FOR);
        let count = peers.clone().count();
        peers.filter(move |peer| peer.is_credible_among(count))
    }

    /// The history to join under a new disk ID while keeping our store, if a peer in that history has checked our log
    /// as far as this applied `slot`. A check of less will not do: the log may since have replayed a clone's slots from our WAL.
    pub fn side_to_rejoin(&self, slot: u64) -> Option<Side> {
        let (shown_slot, hellos) = self.log_end;
        self.checked_dismissals().find(|peer| shown_slot == slot && peer.has_answered_after(hellos))?.side()
    }

    fn checked_dismissals(&self) -> impl Iterator<Item = &Handshake> {
        self.dismissals().filter(|peer| !self.is_verified && peer.theirs().is_compared)
    }

    /// Our next hellos show this applied slot.
    pub fn follow_log(&mut self, slot: u64) {
        if slot != self.log_end.0 {
            self.log_end = (slot, self.hellos);
        }
        if slot.min(self.replay.end) != self.replay.shown.0 {
            self.replay.shown = (slot.min(self.replay.end), self.hellos);
        }
    }

    /// Our WAL has slots up to this one that we have yet to apply.
    pub fn expect_replay(&mut self, end: u64) {
        self.replay.end = end;
    }

    /// Whether the peers have seen all that we have replayed, at this applied slot.
    pub fn is_replay_checked(&self, slot: u64) -> bool {
        slot.min(self.replay.end) <= self.replay.checked
    }

    /// A peer that is behind cannot check it, so it takes a majority of those, as at the start.
    fn review_replay(&mut self, members: &Members) {
        let (slot, hellos) = self.replay.shown;
        let peers =
            self.peers.values().filter(|peer| peer.has_answered_after(hellos) && peer.supports(self.side));
        if slot > self.replay.checked
            && (peers.clone().any(|peer| peer.theirs().is_compared) || peers.count() + 1 >= members.quorum())
        {
            self.replay.checked = slot;
        }
    }

    pub fn hears_of_missed_move(&self) -> bool {
        let hellos = self.peers.values().filter_map(|peer| peer.hello.as_ref());
        hellos.filter(|hello| !hello.is_in_doubt).any(|hello| self.side.has_missed(hello.side))
    }

    /// The most moves that a confirmed peer counts, of those that have been vouched for and wait for their move.
    pub fn furthest_vouched(&self) -> u64 {
        let peers = self.peers.values().filter(|peer| peer.is_confirmed && !peer.has_diverged());
        let hellos = peers.filter_map(|peer| peer.hello.as_ref()).filter(|hello| !hello.is_in_doubt);
        let sides = hellos.map(|hello| hello.side).filter(|side| matches!(side, Side::Moving { .. }));
        sides.map(Side::moves).max().unwrap_or(0)
    }

    pub fn diverged(&self) -> impl Iterator<Item = MemberId> + '_ {
        self.peers.iter().filter(|(_, peer)| peer.has_diverged()).map(|(id, _)| *id)
    }

    /// Whether we can take part only after giving up our data.
    ///
    /// A disk votes only once a majority has heard of it. So if a majority has never heard of ours, no promise depends
    /// on its votes. Our voters may have been replaced, so a confirmed majority of a peer's voters counts too, if it is
    /// no smaller than a majority of ours.
    pub fn is_unprovable(&self, has_voted: bool, members: &Members) -> bool {
        let strangers =
            self.peers.iter().filter(|(_, peer)| peer.theirs().is_unknown && !peer.has_diverged());
        let strangers = strangers.filter(|_| !self.is_verified);
        let is_voter = |id: MemberId| members.voters().any(|(voter, _)| voter == id);
        let confirmed =
            strangers.clone().filter_map(|(_, peer)| peer.hello.as_ref().filter(|_| peer.is_confirmed));
        let is_later_majority = |hello: &Hello| {
            let count = confirmed.clone().filter(|other| hello.voters.contains(&other.disk)).count();
            2 * count > hello.voters.len() && count >= members.quorum()
        };
        let is_unknown = match has_voted {
            true => {
                strangers.clone().filter(|(id, _)| is_voter(**id)).count() >= members.quorum()
                    || confirmed.clone().any(is_later_majority)
            }
            false => strangers.clone().next().is_some(),
        };
        is_unknown || (self.dismissals().next().is_some() && self.checked_dismissals().next().is_none())
    }

    /// Any hello that left before there was a connection is lost, so the next must not wait for [`HELLO_INTERVAL`].
    pub fn handle_connected(&mut self, id: MemberId) {
        if self.peers.get(&id).is_some_and(|peer| self.is_unfinished(id, peer)) {
            let peer = self.peers.get_mut(&id).expect("it was just found");
            (peer.owes_hello, peer.sent) = (true, None);
        }
    }

    /// Keeps a handshake with each of these peers, and with no other.
    pub fn follow_peers(&mut self, ids: impl Iterator<Item = MemberId> + Clone) {
        if !self.peers.keys().copied().eq(ids.clone()) {
            self.peers = ids.map(|id| (id, self.peers.remove(&id).unwrap_or_default())).collect();
        }
    }

    /// Takes note of the peers that the membership check has confirmed.
    pub fn follow_membership_check(&mut self, is_confirmed: impl Fn(MemberId) -> bool) {
        self.peers.iter_mut().for_each(|(id, peer)| peer.is_confirmed = is_confirmed(*id));
    }

    /// Whether `peer` has answered a hello that we sent after we met this `process` of member `met`. No status can show that,
    /// since it may be a late one from a process that has stopped.
    pub fn has_run_beside(&self, peer: MemberId, met: MemberId, process: u64) -> bool {
        let is_known = |met: &&Handshake| met.hello.as_ref().is_some_and(|hello| hello.process == process);
        let both = self.peers.get(&peer).zip(self.peers.get(&met).filter(is_known));
        both.is_some_and(|(peer, met)| peer.has_answered_after(met.met_after))
    }

    /// When we had met this many peers that support us.
    pub fn met_supporters_at(&self, count: usize) -> Option<Duration> {
        let supporters = self.peers.values().filter(|peer| peer.supports(self.side));
        let mut times: Vec<_> = supporters.map(|peer| peer.met_at).collect();
        times.sort();
        times.get(count.checked_sub(1)?).copied()
    }

    pub fn handle_hello(&mut self, now: Duration, from: MemberId, mut hello: Hello, ours: Judgement) {
        let peer = self.peers.entry(from).or_default();
        match &peer.hello {
            Some(last) if last.process != hello.process => {
                *peer = Handshake { knows_us: peer.knows_us, ..Handshake::default() }
            }
            Some(last) if last.number >= hello.number => return,
            _ => {}
        }
        hello.answer.take_if(|answer| answer.process != self.process);
        peer.answered = peer.answered.max(hello.answer.map_or(0, |_| hello.answered));
        peer.owes_hello |= hello.wants_answer || hello.answer.is_none();
        // We may no longer have the checksum that showed a difference.
        if !peer.ours.logs_differ {
            peer.ours = ours;
        }
        if peer.hello.is_none() {
            (peer.met_at, peer.met_after) = (now, self.hellos);
        }
        peer.hello = Some(hello);
        peer.is_compared |= peer.ours.finding.is_compared || peer.theirs().is_compared;
        let has_answered = peer.hello.as_ref().is_some_and(|hello| hello.answer.is_some());
        peer.knows_us |= has_answered && peer.is_compared && !peer.has_diverged();
    }

    /// This peer's applied log has been found to differ from ours.
    pub fn handle_difference(&mut self, id: MemberId) {
        let finding = Finding { differs: true, is_compared: true, ..Finding::default() };
        self.peers.entry(id).or_default().ours = Judgement { finding, logs_differ: true };
    }

    /// Updates a peer's side from its status. Hellos stop once the handshake is done, but a moving or empty replica
    /// joins a history only afterwards.
    pub fn handle_side(&mut self, id: MemberId, side: Side) {
        if let Some(hello) = self.peers.get_mut(&id).and_then(|peer| peer.hello.as_mut())
            // The status may be a late one from an earlier process, so only a hello can make two sides fit again.
            && hello.side.fits(self.side)
        {
            hello.side = side;
        }
    }

    /// Records this replica's side and doubt, and checks whether it is now verified.
    pub fn review(
        &mut self,
        now: Duration,
        own_disk: DiskId,
        side: Side,
        is_in_doubt: bool,
        members: &Members,
    ) {
        (self.reviewed_at, self.side, self.is_in_doubt) = (now, side, is_in_doubt);
        let is_outsider = |hello: &Hello| hello.is_in_doubt || !hello.side.fits(side);
        let outsiders = self.peers.values().filter(|peer| peer.hello.as_ref().is_some_and(is_outsider));
        self.met_outsider_after = outsiders.map(|peer| peer.met_after).max();
        self.is_verified =
            !is_in_doubt && (self.is_verified || self.has_enough_support(now, own_disk, members));
        self.review_replay(members);
    }

    fn has_enough_support(&self, now: Duration, own_disk: DiskId, members: &Members) -> bool {
        // No majority needs a disk that has no vote, so it can wait until some peer has come far enough to check its log.
        // But a peer that has yet to apply our removal still counts us among its voters, and may need us for that very slot.
        let mut hellos = self.peers.values().filter_map(|peer| peer.hello.as_ref());
        let is_voter = members.voters().any(|(_, disk)| disk == own_disk)
            || hellos.any(|hello| hello.voters.contains(&own_disk) && hello.supporters.contains(&own_disk));
        if !is_voter && !self.peers.values().any(|peer| peer.theirs().is_compared) {
            return false;
        }
        let supporters = self.supporters(own_disk);
        let has_majority =
            members.voters().filter(|(_, disk)| supporters.contains(disk)).count() >= members.quorum();
        let has_waited = now >= self.started_at + OBJECTION_WAIT;
        // A verified peer differs from us. Our supporters may only lack its evidence, so give them time to hear it.
        if self.peers.values().any(|peer| peer.has_diverged() && peer.is_verified()) {
            return has_majority && has_waited;
        }
        let speaks_for_us = |peer: &Handshake| {
            peer.is_verified() && peer.supports(self.side) && (has_waited || peer.theirs().is_compared)
        };
        has_majority || self.peers.values().any(speaks_for_us)
    }

    /// Our disk, and those of the peers that support us. A majority may lack some of its links, so their supporters count too,
    /// unless we differ from those.
    pub fn supporters(&self, own_disk: DiskId) -> BTreeSet<DiskId> {
        let hellos = self
            .peers
            .values()
            .filter(|peer| peer.supports(self.side))
            .filter_map(|peer| peer.hello.as_ref());
        let mut disks: BTreeSet<_> =
            hellos.flat_map(|hello| hello.supporters.iter().copied().chain([hello.disk])).collect();
        for peer in self.peers.values().filter(|peer| !peer.fits(self.side)) {
            peer.hello.as_ref().inspect(|hello| _ = disks.remove(&hello.disk));
        }
        disks.insert(own_disk);
        disks
    }

    /// Whether a peer is waiting for something that our last hello to it did not say.
    pub fn has_news(&self) -> bool {
        self.peers.iter().any(|(id, peer)| self.is_unfinished(*id, peer) && self.has_news_for(peer))
    }

    fn is_unfinished(&self, id: MemberId, peer: &Handshake) -> bool {
        let believes_us_unverified = peer.sent.is_some_and(|(_, is_verified, _)| !is_verified);
        (peer.owes_hello || believes_us_unverified || self.wants_answer(peer)) && !self.is_waived_for(id)
    }

    fn wants_answer(&self, peer: &Handshake) -> bool {
        let has_answered = peer.has_answered_after(self.met_outsider_after.unwrap_or(0))
            && self.is_replay_checked(self.replay.shown.0);
        !(self.is_verified && peer.knows_us && peer.is_open(self.side) && has_answered)
    }

    fn has_news_for(&self, peer: &Handshake) -> bool {
        peer.sent
            .is_none_or(|(answer, is_verified, _)| (answer, is_verified) != (peer.answer(), self.is_verified))
    }

    /// The peers that are due a hello, because we have news for them or the last one may have been lost.
    pub fn due(&self, now: Duration) -> Vec<MemberId> {
        let is_due = |peer: &Handshake| {
            self.has_news_for(peer) || peer.sent.is_some_and(|(.., at)| now >= at + HELLO_INTERVAL)
        };
        let peers = self.peers.iter().filter(|(id, peer)| self.is_unfinished(**id, peer));
        peers.filter(|(_, peer)| is_due(peer)).map(|(id, _)| *id).collect()
    }

    /// Completes a hello for a peer that is [due](Self::due) one.
    pub fn address(&mut self, now: Duration, to: MemberId, hello: Hello) -> Hello {
        self.hellos += 1;
        let wants_answer = self.wants_answer(&self.peers[&to]);
        let peer = self.peers.get_mut(&to).expect("it is due a hello");
        let (answer, is_verified) = (peer.answer(), self.is_verified);
        (peer.owes_hello, peer.sent) = (false, Some((answer, is_verified, now)));
        let (process, number) = (self.process, self.hellos);
        let answered = peer.hello.as_ref().map_or(0, |hello| hello.number);
        Hello { process, number, is_verified, answer, answered, wants_answer, ..hello }
    }

    /// A majority of the voters that agree with each other and not with us, if there is one, and its history.
    ///
    /// A clone of the cluster may have changed its members, so that too few of its voters exist here to form a
    /// majority. So a process that nobody has verified also yields to a single voter that works with a majority of its
    /// own members.
    pub fn majority_against_us(&self, now: Duration, members: &Members) -> Option<(Vec<MemberId>, Side)> {
        let objection = |id: MemberId| self.peers.get(&id)?.objection();
        let is_alone = !self.is_verified && now >= self.started_at + OBJECTION_WAIT;
        let objectors = self.peers.values().filter_map(Handshake::objection).count();
        members.voters().find_map(|(id, _)| {
            let hello = objection(id)?;
            let is_credible = self.peers[&id].is_credible_among(objectors);
            let alike = members.voters().map(|(id, _)| id).filter(|id| hello.allies.contains(id));
            let majority: Vec<_> = alike.filter(|id| objection(*id).is_some()).collect();
            let by_its_members =
                (is_alone && hello.has_majority && is_credible).then(|| hello.allies.clone());
            Some(((majority.len() >= members.quorum()).then_some(majority).or(by_its_members)?, hello.side))
        })
    }
}
