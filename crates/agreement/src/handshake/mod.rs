//! No process is believed until its history has been shown to be the cluster's. Until then it sends and is sent only
//! [`Hello`]s, which [`crate::forks`] checks and which change nothing else.
//!
//! A process starts unverified. It is **verified**, for the rest of its life, as soon as one of these holds:
//!
//! - A verified peer that votes *vouches* for it: its log is a prefix of that peer's, and its counts of votes accuse nobody.
//! - A majority of the voters *support* it: they have found nothing wrong. This is how a whole cluster starts.
//! - It has waited for [`FIRST_HAND_ONLY`], and a verified peer supports it. It may have no link to any other.
//!
//! While a peer remembers votes that our disk lacks, only those who doubt that peer count in all three; see [`accusers`].
//!
//! We listen to a peer once it is verified and one of us has compared the two logs. Only a hello says which process
//! sent it, so a sender must also hold back: it speaks once the peer has answered a hello of this very process.
//!
//! Two replicas that differ ignore each other. Neither can tell which is wrong, and if either stopped on that evidence, one
//! faulty replica could stop all the others. So a replica stops only when a majority agrees against it.

mod accusers;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::forks::Judgement;
use crate::limits::STATUS_LIFETIME;
use crate::members::{DiskId, Member, MemberId, Members};
use crate::message::{Answer, Finding, Hello, Unprovable};
use crate::vouching::Vouching;

/// An unanswered hello is sent again after this long. Each loss delays a start by as much.
const HELLO_INTERVAL: Duration = Duration::from_millis(100);
/// For this long after a start, we expect to hear from a majority ourselves.
const FIRST_HAND_ONLY: Duration = Duration::from_secs(2);

/// Our handshake with the latest process of one peer.
#[derive(Debug, Default)]
struct Handshake {
    /// Its latest hello, with an `answer` only if that is to this process of ours.
    hello: Option<Hello>,
    /// When its first hello came, and its latest.
    met_at: Duration,
    heard_at: Duration,
    ours: Judgement,
    /// One of us has compared the logs.
    is_compared: bool,
    /// Some process of this peer has accepted ours, so none can take our messages for those of an earlier one.
    knows_us: bool,
    owes_hello: bool,
    /// What our last hello said, and when it left.
    sent: Option<(Option<Answer>, bool, Duration)>,
}

impl Handshake {
    fn theirs(&self) -> Finding {
        self.hello.as_ref().and_then(|hello| hello.answer).map(|answer| answer.finding).unwrap_or_default()
    }

    fn has_diverged(&self) -> bool {
        self.ours.finding.differs || self.theirs().differs
    }

    fn is_open(&self) -> bool {
        self.is_compared && !self.has_diverged() && self.hello.as_ref().is_some_and(|hello| hello.is_verified)
    }

    fn supports_us(&self) -> bool {
        self.theirs().supports && self.is_compared && !self.has_diverged()
    }

    /// Whether the peer is starting, and one of us has missed a move after which the other has run.
    fn is_across_a_move(&self, ours: Vouching) -> bool {
        let is_across = |theirs: Vouching| ours.has_missed(theirs) || theirs.has_missed(ours);
        self.hello.as_ref().is_some_and(|hello| !hello.is_verified && is_across(hello.vouching))
    }

    /// Whether the peer has had time to answer us and has not, and its hello gave no sign that either of us is wrong. Our link
    /// has then failed, perhaps in one direction only, so we treat it like a peer that we have never heard.
    fn is_out_of_reach(&self, now: Duration) -> bool {
        let has_answered = self.hello.as_ref().is_some_and(|hello| hello.answer.is_some());
        let is_disputed = self.has_diverged() || self.ours.accuses.is_some();
        !has_answered && !is_disputed && now > self.met_at + STATUS_LIFETIME
    }

    fn answer(&self) -> Option<Answer> {
        let process = self.hello.as_ref()?.process;
        Some(Answer { process, finding: self.ours.finding, has_diverged: self.has_diverged() })
    }

    /// Its hello, if the peer knows that we differ. We wait for that before we stop, since the peer raises the alert.
    fn objection(&self) -> Option<&Hello> {
        let hello = self.hello.as_ref().filter(|_| self.has_diverged())?;
        hello.answer?.has_diverged.then_some(hello)
    }
}

#[derive(Debug)]
pub(crate) struct Handshakes {
    /// Names this process. Our run cannot, since a process may begin several.
    process: u64,
    hellos: u64,
    started_at: Duration,
    is_verified: bool,
    /// Since when a majority has supported us, and how long the other voters then get to object.
    supported_at: Option<Duration>,
    grace: Duration,
    /// A majority of the voters, not counting us, are verified, have checked our log and have had time to object.
    is_cleared: bool,
    peers: BTreeMap<MemberId, Handshake>,
    /// Tests of other parts count every peer as met.
    #[cfg(test)]
    pub is_waived: bool,
}

impl Handshakes {
    pub fn new(now: Duration, process: u64, grace: Duration) -> Self {
        Self {
            process,
            hellos: 0,
            started_at: now,
            is_verified: false,
            supported_at: None,
            grace,
            is_cleared: false,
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
        // What we hear could make us take a new disk ID and drop the evidence against us. So until we are verified, the
        // peer must first have checked our whole log.
        let has_checked_us =
            |peer: &Handshake| self.is_verified || (peer.theirs().is_compared && !self.is_suspect());
        self.peers.get(&id).is_some_and(|peer| peer.is_open() && has_checked_us(peer))
            || self.is_waived_for(id)
    }

    pub fn speaks_to(&self, id: MemberId) -> bool {
        let is_welcome = self.peers.get(&id).is_some_and(|peer| peer.knows_us && !peer.has_diverged());
        (self.is_verified && is_welcome) || self.is_waived_for(id)
    }

    /// Whether we may tell this sender, with which we have no handshake, that it is removed.
    pub fn may_notify(&self, id: MemberId) -> bool {
        self.is_verified || self.is_waived_for(id)
    }

    pub fn has_diverged(&self, id: MemberId) -> bool {
        self.peers.get(&id).is_some_and(Handshake::has_diverged)
    }

    pub fn has_other_log(&self, id: MemberId) -> bool {
        self.peers.get(&id).is_some_and(|peer| peer.ours.logs_differ)
    }

    /// Whether peers that have checked our log show that a majority works without us: by being one, or by saying so.
    pub fn hears_that_we_are_spare(&self, hears_majority: bool) -> bool {
        let says_so = |(id, peer): (&MemberId, &Handshake)| {
            let is_answer = |hello: &Hello| hello.answer.is_some() && hello.is_receiver_spare;
            self.listens_to(*id) && peer.hello.as_ref().is_some_and(is_answer)
        };
        (hears_majority && !self.is_suspect()) || self.peers.iter().any(says_so)
    }

    pub fn hears_of_missed_move(&self, ours: Vouching) -> bool {
        self.peers
            .values()
            .filter_map(|peer| peer.hello.as_ref())
            .any(|hello| hello.is_from_missed_move(ours))
    }

    /// The peers that have just answered this process, and still count all of these members as voters.
    pub fn keeping(&self, now: Duration, members: &Members) -> impl Iterator<Item = MemberId> {
        let keeps_all = |hello: &Hello| {
            let is_kept = |member: &Member| member.disk.is_some_and(|disk| hello.voters.contains(&disk));
            hello.answer.is_some() && members.list.iter().all(is_kept)
        };
        let heard = self
            .peers
            .iter()
            .filter(move |(_, peer)| now <= peer.heard_at + STATUS_LIFETIME && !peer.has_diverged());
        heard.filter(move |(_, peer)| peer.hello.as_ref().is_some_and(keeps_all)).map(|(id, _)| *id)
    }

    /// The mark that we show, if our disk has this one.
    pub fn vouching(&self, ours: Vouching) -> Vouching {
        let hellos = self.peers.values().filter_map(|peer| peer.hello.as_ref());
        ours.beside(
            hellos.filter(|hello| !hello.is_verified && !self.is_verified).map(|hello| hello.vouching),
        )
    }

    pub fn diverged(&self) -> impl Iterator<Item = MemberId> + '_ {
        self.peers.iter().filter(|(_, peer)| peer.has_diverged()).map(|(id, _)| *id)
    }

    /// Whether peers that vote can neither prove nor refute our log, and will not take our disk's word for it.
    ///
    /// One witness shows that a disk is old. But a disk votes once a majority has heard of it, so only a majority that
    /// has not shows that no promise rests on its votes.
    pub fn is_unprovable(&self, has_voted: bool, members: &Members) -> bool {
        let saying = |reason| {
            let peers = self.peers.iter().filter(|(_, peer)| !peer.has_diverged());
            peers.filter(move |(_, peer)| peer.theirs().unprovable == reason).map(|(id, _)| *id)
        };
        let is_unknown = match has_voted {
            true => {
                let is_voter = |id: &MemberId| members.voters().any(|(voter, _)| voter == *id);
                saying(Unprovable::UnknownDisk).filter(is_voter).count() >= members.quorum()
            }
            false => saying(Unprovable::UnknownDisk).next().is_some(),
        };
        !self.is_verified && (is_unknown || saying(Unprovable::OldDisk).next().is_some())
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

    /// Whether every status that still counts came after the first hello of this process.
    pub fn has_waited_for(&self, now: Duration, id: MemberId, process: u64) -> bool {
        self.peers.get(&id).is_some_and(|peer| {
            peer.hello.as_ref().is_some_and(|hello| hello.process == process)
                && now > peer.met_at + STATUS_LIFETIME
        })
    }

    pub fn handle_hello(&mut self, now: Duration, from: MemberId, mut hello: Hello, ours: Judgement) {
        let peer = self.peers.entry(from).or_default();
        match &peer.hello {
            Some(last) if last.process != hello.process => {
                *peer = Handshake { knows_us: peer.knows_us, ..Handshake::default() }
            }
            Some(last) if last.number >= hello.number => return,
            // It has taken a new disk ID and dropped the counts that gave it away, but it has kept its log.
            Some(last) if last.disk != hello.disk => peer.ours.stays_suspect = peer.ours.finding.differs,
            _ => {}
        }
        hello.answer.take_if(|answer| answer.process != self.process);
        peer.owes_hello |= hello.wants_answer || hello.answer.is_none();
        // We may no longer have the checksum that showed a difference. But a mere suspicion must end once the process
        // is verified, or two voters with one log would ignore each other for good.
        if !peer.ours.logs_differ && (hello.is_verified || !peer.ours.stays_suspect) {
            peer.ours = ours;
        }
        if peer.hello.is_none() {
            peer.met_at = now;
        }
        (peer.hello, peer.heard_at) = (Some(hello), now);
        peer.is_compared |= peer.ours.finding.is_compared || peer.theirs().is_compared;
        let has_answered = peer.hello.as_ref().is_some_and(|hello| hello.answer.is_some());
        peer.knows_us |= has_answered && peer.is_compared && !peer.has_diverged();
    }

    /// This peer's applied log has been found to differ from ours.
    pub fn handle_difference(&mut self, id: MemberId) {
        let finding = Finding { differs: true, is_compared: true, ..Finding::default() };
        self.peers.entry(id).or_default().ours =
            Judgement { finding, logs_differ: true, ..Judgement::default() };
    }

    /// Checks whether we are now verified.
    pub fn review(&mut self, now: Duration, own_disk: DiskId, vouching: Vouching, members: &Members) {
        if self.is_verified {
            return;
        }
        let has_waited = now >= self.started_at + FIRST_HAND_ONLY;
        let vouching = self.vouching(vouching);
        let is_witness =
            |peer: &Handshake| self.sides_with_us(now, own_disk, peer) && !peer.is_across_a_move(vouching);
        let supporters = self.supporters_among(now, own_disk, has_waited.then_some(vouching), is_witness);
        let count = members.voters().filter(|(_, disk)| supporters.contains(disk)).count();
        self.supported_at = (count >= members.quorum()).then(|| self.supported_at.unwrap_or(now));
        let has_checked = |peer: &Handshake| peer.is_open() && peer.theirs().is_compared;
        let checkers = members.voters().filter(|(id, _)| self.peers.get(id).is_some_and(has_checked));
        self.is_cleared = has_waited && checkers.count() >= members.quorum();
        // A supporter that is behind us has not seen all of our log, so the other voters get time to object.
        let is_unchecked = self.peers.values().any(|peer| peer.supports_us() && !peer.theirs().is_compared);
        let grace = match is_unchecked && count < members.voters().count() {
            // Our supporters may have just started, and will soon hear what the peer that differs knows.
            _ if self.is_suspect() => self.grace.max(FIRST_HAND_ONLY),
            true => self.grace,
            false => Duration::ZERO,
        };
        let speaks_for_us = |peer: &Handshake| {
            (peer.theirs().vouches || (has_waited && peer.theirs().supports))
                && self.sides_with_us(now, own_disk, peer)
        };
        // No majority needs a disk that has no vote, so it can wait until some peer has come far enough to check its log.
        // But a peer that has yet to apply our removal still counts us among its voters, and may need us for that very slot.
        let counts_on_us =
            |hello: &Hello| hello.voters.contains(&own_disk) && hello.supporters.contains(&own_disk);
        let is_voter = members.voters().any(|(_, disk)| disk == own_disk)
            || self.peers.values().filter_map(|peer| peer.hello.as_ref()).any(counts_on_us);
        if !is_voter && !self.peers.values().any(|peer| peer.theirs().is_compared) {
            return;
        }
        self.is_verified = self.supported_at.is_some_and(|at| now >= at + grace)
            || (!self.is_suspect() && self.peers.values().any(|peer| peer.is_open() && speaks_for_us(peer)));
    }

    /// A verified peer differs from us, and no majority has verified or cleared us. Other peers may only lack the evidence, so
    /// none of them can vouch for us alone, and we take nothing from them that could cover it up.
    fn is_suspect(&self) -> bool {
        let is_verified = |peer: &Handshake| peer.hello.as_ref().is_some_and(|hello| hello.is_verified);
        let is_disputed = self.peers.values().any(|peer| peer.has_diverged() && is_verified(peer));
        is_disputed && !self.is_verified && !self.is_cleared
    }

    /// The disks that support us or our supporters.
    pub fn supporters(&self, now: Duration, own_disk: DiskId, vouching: Vouching) -> BTreeSet<DiskId> {
        self.supporters_among(now, own_disk, Some(vouching), |peer| {
            self.is_verified || !peer.is_across_a_move(vouching)
        })
    }

    /// Our disk, and those of the peers that support us and that count. A majority may lack some of its links, so we may also count
    /// the `second_hand` supporters of those peers, unless they have told us otherwise themselves or may be about to. That takes
    /// the mark that we show: a peer that has yet to take it up may still list a disk that missed the move.
    fn supporters_among(
        &self,
        now: Duration,
        own_disk: DiskId,
        second_hand: Option<Vouching>,
        counts: impl Fn(&Handshake) -> bool + Copy,
    ) -> BTreeSet<DiskId> {
        let hellos = |supports: bool| {
            let peers =
                self.peers.values().filter(move |peer| (peer.supports_us() && counts(peer)) == supports);
            peers.filter(move |peer| !peer.is_out_of_reach(now)).filter_map(|peer| peer.hello.as_ref())
        };
        let has_our_mark = |hello: &Hello, ours| {
            self.is_verified
                || hello.is_verified
                || hello.vouching.beside([ours].into_iter()) == hello.vouching
        };
        let theirs = hellos(true).filter(|hello| second_hand.is_some_and(|ours| has_our_mark(hello, ours)));
        let theirs = theirs.flat_map(|hello| &hello.supporters).copied();
        let theirs = theirs.filter(|disk| hellos(false).all(|hello| hello.disk != *disk));
        theirs.chain(hellos(true).map(|hello| hello.disk)).chain([own_disk]).collect()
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
        !(self.is_verified && peer.knows_us && peer.is_open())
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
        let (process, number, is_receiver_spare) = (self.process, self.hellos, peer.ours.is_spare);
        Hello { process, number, is_verified, answer, wants_answer, is_receiver_spare, ..hello }
    }

    /// A majority of the voters that agree with each other and not with us, if there is one.
    ///
    /// A copy of the cluster may have changed its members, so that too few of its voters exist here. So a process that
    /// has found nobody to verify it also yields to one voter that has a majority of its own members behind it.
    pub fn majority_against_us(&self, now: Duration, members: &Members) -> Option<Vec<MemberId>> {
        let objection = |id: MemberId| self.peers.get(&id)?.objection();
        let is_alone =
            !self.is_verified && self.supported_at.is_none() && now >= self.started_at + FIRST_HAND_ONLY;
        members.voters().filter_map(|(id, _)| objection(id)).find_map(|hello| {
            let alike = members.voters().map(|(id, _)| id).filter(|id| hello.allies.contains(id));
            let majority: Vec<_> = alike.filter(|id| objection(*id).is_some()).collect();
            let by_its_members = (is_alone && hello.has_majority).then(|| hello.allies.clone());
            (majority.len() >= members.quorum()).then_some(majority).or(by_its_members)
        })
    }
}
