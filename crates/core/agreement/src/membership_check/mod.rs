//! Guards against a member whose removal we have missed, and a key whose revocation we have missed. The certificate is
//! still good, and our log still lists the member, so whoever holds the key could tell us anything, and read what we send.
//!
//! When a peer's process first speaks, this replica sends a **call** to every member: a fresh random number, which each
//! answers with its membership view. The process is believed once half of the other voters, including this one, have
//! answered with views that still list it. With the peer, those are a majority. A removal is reported only once a
//! majority of the others have it on disk, so any such half includes one that knows of it.
//!
//! - **Revoked keys.** A revocation is a change of members too. An answer lists the revoked keys, and does not count for a
//!   process that uses one. [`recipients`] covers a process that was confirmed before the change.
//! - **Stars and chains.** Each member that answers is asked to relay the call to those that have not. Answers that are
//!   relayed are signed, so a relay can only pass them on or drop them.
//! - **A replica that lags** may know too few of the present voters. It may count by a later list, but only one to which a
//!   [`Chain`] of signatures leads from its own.
//! - **A new connection needs no call**, since a thief who has the disk and the key still runs a new process. We also call
//!   when a process returns after [`ABSENCE`], because it may have been resumed from an image of its memory.
//!
//! An answer counts however late it comes, and a peer that keeps pausing is checked only once. So no timer here can
//! keep a connected majority from believing each other. `journal/roll-call.md` has the options and what remains
//! impossible.

mod endorsement;
mod message;
mod recipients;
#[cfg(test)]
mod tests;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use self::message::{Challenge, Content};
pub(crate) use self::message::{Routed, Statement};
use self::witnesses::{Subject, Wait, Witness, Witnesses};
use crate::checkpoint::Checkpoint;
use crate::keyring::Keyring;
use crate::limits::{MEMBERS_MAX, MEMBERSHIP_CHECK_MESSAGES_MAX, STATUS_INTERVAL_MAX, UNCONFIRMED_BYTES_MAX};
use crate::members::{Change, MemberId};
use crate::membership_view::MembershipView;
use crate::removals::Removals;
use crate::revoked_keys::{KeyId, RevokedKeys};
use crate::signed_views;
use crate::signed_views::Chain;

/// A peer that we have not heard for this long is absent, and is not believed.
const ABSENCE: Duration = Duration::from_secs(3);
/// After one absence, a further one triggers a new check only if the peer was present for this long in between.
const STEADY_AFTER: Duration = Duration::from_secs(5);
/// A call is repeated after a quarter of the time that its peer has waited, but no sooner than this.
const CALL_INTERVAL_MIN: Duration = Duration::from_millis(100);
/// How many earlier processes of a peer we remember.
const EARLIER_PROCESSES_MAX: usize = 4;

/// One process of a peer.
#[derive(Debug)]
struct Process {
    /// The random name that the link layer gives the process, if the caller has a link layer.
    name: Option<u64>,
    /// The key with which it last sent, if the caller has a transport.
    key: Option<KeyId>,
    /// The latest version of the members that it has reported, and the wait for others that this news calls for.
    version: Option<(u64, Wait)>,
    heard_at: Duration,
    /// `None` once the membership check has confirmed it.
    wait: Option<Wait>,
    /// If it has ever been absent, since when it has been both present and believed.
    back_since: Option<Duration>,
    /// The batches that it has sent while it waits, and their size.
    held: (Vec<Bytes>, usize),
}

/// What the transport has said of one peer's keys, and how far the answers have cleared them.
#[derive(Debug, Default)]
struct Recipient {
    /// The key of the connection that its last packet came on.
    sending_key: Option<KeyId>,
    /// The keys of its open connections, or of its last ones, and the wait that the newest of those keys began.
    keys: Vec<KeyId>,
    new_key: Option<Wait>,
    /// Calls from this one on have cleared it.
    cleared_from: u64,
    wait: Option<Wait>,
}

impl Process {
    fn is_present(&self, now: Duration) -> bool {
        now <= self.heard_at + ABSENCE
    }
}

/// When to repeat a request that was first needed at `since`, and last sent at `sent_at`.
fn repeat_at(since: Duration, sent_at: Duration) -> Duration {
    sent_at + (sent_at.saturating_sub(since) / 4).clamp(CALL_INTERVAL_MIN, STATUS_INTERVAL_MAX)
}

#[derive(Debug)]
pub(crate) struct MembershipCheck {
    me: MemberId,
    /// Without one, every peer is believed.
    keyring: Option<Arc<dyn Keyring>>,
    secret: [u8; 32],
    /// How many calls we have made, and when the last.
    calls: u64,
    called_at: Duration,
    /// The process of each peer that sent its last packet, and those before it, oldest first.
    processes: BTreeMap<MemberId, Process>,
    earlier: BTreeMap<MemberId, VecDeque<Process>>,
    recipients: BTreeMap<MemberId, Recipient>,
    witnesses: Witnesses,
    /// The voters that have said that we are removed.
    notifiers: BTreeSet<MemberId>,
    endorsement: Option<Endorsement>,
    removals: Removals,
    outbox: Vec<(MemberId, Routed)>,
}

impl MembershipCheck {
    pub fn new(me: MemberId, secret: [u8; 32], keyring: Option<Arc<dyn Keyring>>) -> Self {
        Self {
            me,
            keyring,
            secret,
            calls: 0,
            called_at: Duration::ZERO,
            processes: BTreeMap::new(),
            earlier: BTreeMap::new(),
            recipients: BTreeMap::new(),
            witnesses: Witnesses::default(),
            notifiers: BTreeSet::new(),
            endorsement: None,
            removals: Removals::default(),
            outbox: Vec::new(),
        }
    }

    pub fn keyring(&self) -> Option<&dyn Keyring> {
        self.keyring.as_deref()
    }

    pub fn believes(&self, now: Duration, id: MemberId) -> bool {
        self.keyring.is_none()
            || self.processes.get(&id).is_some_and(|it| it.wait.is_none() && it.is_present(now))
    }

    /// Whether the last process that we heard of this peer was confirmed, however long ago.
    pub fn was_confirmed(&self, id: MemberId) -> bool {
        self.processes.get(&id).is_some_and(|process| process.wait.is_none())
    }

    /// Whether we do not believe this member, and a peer that we do believe has said that it is removed, or that its
    /// key is revoked.
    pub fn is_said_to_be_removed(&self, now: Duration, id: MemberId, applied: &Checkpoint) -> bool {
        !self.believes(now, id)
            && self.has_objector(id, self.key_of(id), applied, |objector| self.believes(now, objector))
    }

    /// Whether our own log, or the log of a confirmed peer, has removed this member or revoked this key.
    pub fn is_shut_out(&self, id: MemberId, key: Option<KeyId>, applied: &Checkpoint) -> bool {
        applied.was_removed(id)
            || applied.revoked.has_any(key.as_slice())
            || self.has_objector(id, key, applied, |objector| self.was_confirmed(objector))
    }

    fn has_objector(
        &self,
        id: MemberId,
        key: Option<KeyId>,
        applied: &Checkpoint,
        counts: impl Fn(MemberId) -> bool,
    ) -> bool {
        let (peer, own) = (Subject { id, keys: key.as_slice() }, MembershipView::of(applied));
        self.witnesses.objections(peer, &own).any(|(objector, _)| counts(objector))
    }

    /// Whether a majority's signatures lead from our own list to one without us. It does not matter who has sent them.
    pub fn proves_our_removal(&self, chain: &Chain, applied: &Checkpoint) -> bool {
        let follow = |keyring| chain.follow(self.me, &MembershipView::of(applied), keyring);
        self.keyring.as_deref().and_then(follow).is_some_and(|view| view.has_removed(self.me))
    }

    /// A peer says that we are removed. Returns whether to believe it. Nobody answers a removed member's calls, so a process
    /// that was not confirmed before needs as many voters that say the same as a call would need answers.
    pub fn handle_notice(&mut self, from: MemberId, applied: &Checkpoint) -> bool {
        let own = MembershipView::of(applied);
        self.notifiers.insert(from);
        self.notifiers.retain(|id| own.voters.contains(id));
        self.keyring.is_none()
            || self.was_confirmed(from)
            || own.rules_out_removal(from, |id| id == self.me || self.notifiers.contains(&id))
    }

    /// Notes that this peer's next messages come from the process with this name.
    ///
    /// A dead process's delayed packets mix with its successor's. Each process keeps its own state, or every delayed
    /// packet would cancel the check under way and begin another.
    pub fn handle_process(&mut self, now: Duration, from: MemberId, name: u64) {
        if self.processes.get(&from).is_some_and(|process| process.name == Some(name)) {
            return;
        }
        let met = Process { key: self.key_of(from), ..self.meet(now, Some(name)) };
        let earlier = self.earlier.entry(from).or_default();
        let known = earlier.iter().position(|it| it.name == Some(name)).and_then(|at| earlier.remove(at));
        if let Some(last) = self.processes.insert(from, known.unwrap_or(met)) {
            earlier.push_back(Process { held: Default::default(), ..last });
            earlier.drain(..earlier.len().saturating_sub(EARLIER_PROCESSES_MAX));
        }
    }

    /// This peer has sent us a message, of any kind.
    pub fn handle_contact(&mut self, now: Duration, from: MemberId) {
        let (met, key) = (self.meet(now, None), self.key_of(from));
        let process = self.processes.entry(from).or_insert(met);
        process.key = key;
        if !process.is_present(now) {
            // Do not restart a check that is under way, or a peer that keeps pausing might never complete one.
            if process.back_since.replace(now).is_none_or(|since| process.heard_at >= since + STEADY_AFTER) {
                process.wait.get_or_insert(Wait { first_call: self.calls + 1, since: now });
            }
        }
        process.heard_at = now;
    }

    fn meet(&self, now: Duration, name: Option<u64>) -> Process {
        let wait = Some(Wait { first_call: self.calls + 1, since: now });
        Process {
            name,
            key: None,
            version: None,
            heard_at: now,
            wait,
            back_since: None,
            held: Default::default(),
        }
    }

    /// Sets aside a batch from a process that waits. Two peers seldom confirm each other at the same moment, and a batch that
    /// was dropped in between would hold up its lane until it had been missed and sent again.
    pub fn hold(&mut self, from: MemberId, batch: &[u8]) {
        let Some(Process { wait: Some(_), held: (batches, bytes), .. }) = self.processes.get_mut(&from)
        else {
            return;
        };
        if *bytes < UNCONFIRMED_BYTES_MAX {
            *bytes += batch.len() + size_of::<Bytes>();
            batches.push(Bytes::copy_from_slice(batch));
        }
    }

    /// The batches that were set aside, of the processes that have been confirmed since.
    pub fn take_held(&mut self) -> Vec<(MemberId, Bytes)> {
        let confirmed = self.processes.iter_mut().filter(|(_, process)| process.wait.is_none());
        confirmed
            .flat_map(|(id, process)| std::mem::take(&mut process.held).0.into_iter().map(|it| (*id, it)))
            .collect()
    }

    /// Relays, answers or counts a message from a peer, which we need not believe.
    pub fn handle_message(&mut self, now: Duration, from: MemberId, message: Routed, applied: &Checkpoint) {
        let Routed { behind: mut route, ahead, content } = message;
        let Some(keyring) =
            self.keyring.clone().filter(|_| self.outbox.len() < MEMBERSHIP_CHECK_MESSAGES_MAX)
        else {
            return;
        };
        route.push(from);
        match content {
            Content::Endorsement(_) if !self.believes(now, from) => {}
            _ if !ahead.is_empty() => self.send(route, ahead, content),
            Content::Endorsement(view) => {
                if let Some(signature) = keyring.sign(&signed_views::text(&view)) {
                    self.removals.note(route[0], &MembershipView::of(applied), &view);
                    self.send(Vec::new(), route, Content::Signature(signature.into()));
                }
            }
            Content::Signature(signature) => self.handle_signature(route, signature),
            Content::Call { challenge, version, wants_chain } => {
                let statement = Statement { challenge, view: MembershipView::of(applied), signature: None };
                let statement =
                    if route.len() > 1 { statement.signed(&applied.revoked, &*keyring) } else { statement };
                let chain = if wants_chain { applied.chain.after(version) } else { Chain::default() };
                self.send(Vec::new(), route, Content::answer(statement, chain, applied.revoked.clone()));
            }
            Content::Answer { statement, chain } => {
                self.handle_answer(now, route, (statement, chain, RevokedKeys::default()), applied)
            }
            Content::AnswerWithKeys { statement, chain, revoked } => {
                self.handle_answer(now, route, (statement, chain, revoked), applied)
            }
        }
    }

    fn handle_answer(
        &mut self,
        now: Duration,
        route: Vec<MemberId>,
        (statement, chain, revoked): (Statement, Chain, RevokedKeys),
        applied: &Checkpoint,
    ) {
        let (author, call) = (route[0], statement.challenge.number);
        let is_news = call <= self.calls && !self.witnesses.has_answered(author, call) && author != self.me;
        let Some(keyring) =
            self.keyring.as_deref().filter(|_| is_news && statement.challenge == self.challenge(call))
        else {
            return;
        };
        if route.last() == Some(&author) || statement.is_signed_by(author, &revoked, keyring) {
            let own = MembershipView::of(applied);
            let proven = chain.follow(self.me, &own, keyring).map(|view| (view, own.version));
            let witness = Witness { call, view: statement.view, revoked, proven, heard_at: now };
            self.count(now, route, witness, applied);
        }
    }

    /// Counts an answer that came by this `route`, and asks its author to relay the call to those who have not answered.
    fn count(&mut self, now: Duration, route: Vec<MemberId>, witness: Witness, applied: &Checkpoint) {
        let own = &MembershipView::of(applied);
        let (call, mut voters) = (witness.call, [&own.voters[..], &witness.view.voters].concat());
        if let Some(version) = witness.view.version {
            self.note_version(route[0], version, Wait { first_call: call, since: now });
        }
        self.witnesses.insert(route[0], witness);
        self.confirm(now, applied);
        if route.len() <= MEMBERS_MAX && self.waits(now).any(|wait| wait.first_call <= call) {
            voters.sort();
            voters.dedup();
            voters.retain(|id| *id != self.me && !self.witnesses.has_answered(*id, call));
            let content = self.call(call, own);
            for id in voters {
                self.send(Vec::new(), [&[id], &route[..]].concat(), content.clone());
            }
        }
    }

    /// Forgets members that are no longer `peers`, confirms processes that now have enough evidence, and sends a call
    /// if one is due.
    pub fn review(
        &mut self,
        now: Duration,
        applied: &Checkpoint,
        peers: impl Iterator<Item = MemberId> + Clone,
    ) {
        self.processes.retain(|id, _| peers.clone().any(|peer| peer == *id));
        self.earlier.retain(|id, _| self.processes.contains_key(id));
        self.forget_removed(applied);
        for process in self.processes.values_mut().filter(|it| applied.revoked.has_any(it.key.as_slice())) {
            process.wait.get_or_insert(Wait { first_call: self.calls + 1, since: now });
        }
        if self.next_call(now).is_some() {
            self.confirm(now, applied);
        }
        self.review_recipients(now, applied);
        if self.next_call(now).is_some_and(|at| now >= at) {
            (self.calls, self.called_at) = (self.calls + 1, now);
            let content = self.call(self.calls, &MembershipView::of(applied));
            peers.for_each(|peer| self.send(Vec::new(), vec![peer], content.clone()));
        }
    }

    /// When the next call or request for signatures is due.
    pub fn next_tick(&self, now: Duration) -> Option<Duration> {
        self.next_call(now).into_iter().chain(self.endorsement.as_ref().map(Endorsement::next_request)).min()
    }

    /// When the next call is due, if a peer waits for one.
    fn next_call(&self, now: Duration) -> Option<Duration> {
        let due = |wait: Wait| {
            if wait.first_call > self.calls { now } else { repeat_at(wait.since, self.called_at) }
        };
        self.waits(now).map(due).min().filter(|_| self.keyring.is_some())
    }

    fn waits(&self, now: Duration) -> impl Iterator<Item = Wait> {
        self.processes.iter().filter_map(move |(id, process)| match process.wait {
            Some(wait) => process.is_present(now).then_some(wait),
            None => self.recipients.get(id)?.wait,
        })
    }

    fn confirm(&mut self, now: Duration, applied: &Checkpoint) {
        let own = &MembershipView::of(applied);
        for (&id, process) in &mut self.processes {
            let peer = Subject { id, keys: process.key.as_slice() };
            if !applied.revoked.has_any(peer.keys)
                && process.wait.is_some_and(|wait| self.witnesses.clear(now, peer, wait, self.me, own))
            {
                (process.wait, process.back_since) = (None, process.back_since.map(|_| now));
            }
        }
    }

    /// A chain can take many packets and is seldom needed, so every other call asks for answers that fit in one.
    fn call(&self, number: u64, own: &MembershipView) -> Content {
        let wants_chain = number.is_multiple_of(2);
        Content::Call { challenge: self.challenge(number), version: own.version, wants_chain }
    }

    /// Each nonce is derived from our secret, so that we can check an answer to any earlier call without keeping a list.
    fn challenge(&self, number: u64) -> Challenge {
        let (mut stream, mut nonce) = (ChaCha20Rng::from_seed(self.secret), [0; 16]);
        stream.set_stream(number);
        stream.fill_bytes(&mut nonce);
        Challenge { number, nonce }
    }

    fn send(&mut self, behind: Vec<MemberId>, mut ahead: Vec<MemberId>, content: Content) {
        let to = ahead.pop().expect("a route has an end");
        self.outbox.push((to, Routed { behind, ahead, content }));
    }

    pub fn take_messages(&mut self) -> Vec<(MemberId, Routed)> {
        std::mem::take(&mut self.outbox)
    }
}

#[derive(Debug)]
pub(super) struct Endorsement {
    change: Change,
    /// The present members, and those after the change.
    base: MembershipView,
    next: MembershipView,
    signatures: BTreeMap<MemberId, Bytes>,
    since: Duration,
    /// When we last asked everyone, and who has answered since.
    asked_at: Option<Duration>,
    answered: BTreeSet<MemberId>,
}

impl Endorsement {
    pub fn next_request(&self) -> Duration {
        self.asked_at.map_or(self.since, |at| repeat_at(self.since, at))
    }
}
