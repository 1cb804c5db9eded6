//! Our registers, one for each slot that is not retired, and what we have heard of those slots.
//!
//! Nobody sees a register before it is synced. Each slot therefore has two: `register`, on which our next
//! vote builds, and `synced`, which we tell the others and count ourselves.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use crate::codec::encode;
use crate::cut::Prefix;
use crate::era::{Era, EraId, SlotId, Value};
use crate::identity::Quorum;
use crate::lane::Lanes;
use crate::limits::SLOTS_MAX;
use crate::members::DiskId;
use crate::message::Vote;
use crate::slot::{OPENING, Register, Step};
use crate::spans::Spans;
use crate::wal::{Place, Record, Wal};

type ValueRegister = Register<Arc<Value>>;

/// One slot. Only the [`Recorder`] can change it, since it hands out no mutable reference.
#[derive(Debug, Default)]
pub(crate) struct Slot {
    pub known_since: Duration,
    /// The first proposer's value, and whether we hold its cut.
    pub opening: Option<Arc<Value>>,
    pub opening_held: bool,
    pub register: ValueRegister,
    pub synced: ValueRegister,
    pub decided: Option<Arc<Value>>,
    /// The record of the decision, if it was read from the WAL. Nothing keeps that from being deleted.
    pub decided_at: Option<Place>,
    heard: Vec<Heard>,
    /// A peer has hedged here, and needs us to vote one way or the other.
    must_vote: bool,
    /// The strategy expects a handover here. Any real information about the slot overrides that guess.
    expects_handover: bool,
    place: Option<Place>,
}

/// The latest register of another disk. It counts as delivered once we hold the cuts that it names.
#[derive(Debug)]
struct Heard {
    disk: DiskId,
    register: ValueRegister,
    quorum: Quorum,
    held: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Recorder {
    slots: BTreeMap<SlotId, Slot>,
    /// The slots with news that their register has not taken in yet.
    undelivered: BTreeSet<SlotId>,
    syncing: VecDeque<(Place, SlotId, ValueRegister)>,
    votes: u64,
    /// The highest number of a slot in which a register was ever synced, in any era.
    last_voted: u64,
    backed: Spans,
    /// The slots numbered below this have been dropped.
    first_kept: u64,
}

impl Recorder {
    pub fn get(&self, id: SlotId) -> Option<&Slot> {
        self.slots.get(&id)
    }

    pub fn decisions(&self) -> impl Iterator<Item = (SlotId, &Arc<Value>)> {
        self.slots.iter().filter_map(|(id, slot)| Some((*id, slot.decided.as_ref()?)))
    }

    pub fn is_full(&self) -> bool {
        self.slots.len() >= SLOTS_MAX
    }

    /// How many times this disk's registers have changed under its present ID.
    pub fn votes(&self) -> u64 {
        self.votes
    }

    pub fn synced_votes(&self) -> u64 {
        self.votes - self.syncing.len() as u64
    }

    pub fn last_voted(&self) -> u64 {
        self.last_voted
    }

    pub fn synced_steps(&self) -> impl Iterator<Item = (SlotId, Step)> {
        self.slots.iter().map(|(id, slot)| (*id, slot.synced.step)).filter(|(_, step)| *step > 0)
    }

    /// Every prefix that a register names, synced or not.
    pub fn prefixes(&self) -> impl Iterator<Item = Prefix> {
        let values = self.slots.values().flat_map(|slot| slot.register.values());
        values.flat_map(|value| value.cut.prefixes()).chain(self.synced_prefixes())
    }

    /// Every prefix that a synced register names.
    pub fn synced_prefixes(&self) -> impl Iterator<Item = Prefix> {
        self.slots.values().flat_map(|slot| slot.synced.values()).flat_map(|value| value.cut.prefixes())
    }

    /// The recent slots in which our synced register backed the first proposer's value.
    pub fn backed(&self) -> &Spans {
        &self.backed
    }

    pub fn forget_backed_through(&mut self, number: u64) {
        self.backed.forget_through(number);
    }

    fn slot(&mut self, now: Duration, id: SlotId) -> &mut Slot {
        self.slots.entry(id).or_insert_with(|| Slot { known_since: now, ..Slot::default() })
    }

    /// Takes a count of votes from the WAL.
    pub fn recover_votes(&mut self, votes: u64) {
        self.votes = self.votes.max(votes);
    }

    /// Notes a register in the WAL, whether or not it is read into memory.
    pub fn recover_voted(&mut self, id: SlotId) {
        self.last_voted = self.last_voted.max(id.number);
    }

    /// Takes a register from the WAL.
    pub fn recover(&mut self, now: Duration, id: SlotId, register: ValueRegister, place: Place) {
        if register.backed().is_some() {
            self.backed.add(id);
        }
        self.restore(now, id, register, place);
    }

    /// Puts back a register that was [taken out](Self::take_out).
    pub fn restore(&mut self, now: Duration, id: SlotId, register: ValueRegister, place: Place) {
        if let Some(value) = register.backed() {
            self.hear_opening(now, id, value.clone());
        }
        let slot = self.slot(now, id);
        (slot.synced, slot.register, slot.place) = (register.clone(), register, Some(place));
    }

    /// Records the slot's opening, unless one is known. Conflicting messages are rejected before they get here.
    pub fn hear_opening(&mut self, now: Duration, id: SlotId, value: Arc<Value>) {
        self.slot(now, id).opening.get_or_insert(value);
        self.undelivered.insert(id);
    }

    pub fn expect_handover(&mut self, now: Duration, id: SlotId) {
        self.slot(now, id).expects_handover = true;
    }

    /// Takes another disk's register. If it is a hedge and we `must_vote`, we too will vote in the slot.
    pub fn hear(&mut self, now: Duration, vote: Vote, must_vote: bool) {
        let Vote { slot: id, disk, register, quorum } = vote;
        if let Some(value) = register.backed() {
            self.hear_opening(now, id, value.clone());
        }
        let slot = self.slot(now, id);
        slot.must_vote |= must_vote && register.step == OPENING && register.first.is_none();
        // The same register is news again once it counts in a smaller quorum.
        let is_newer = |old: &Heard| {
            (register.step, &register.best, old.quorum) > (old.register.step, &old.register.best, quorum)
        };
        match slot.heard.iter_mut().find(|heard| heard.disk == disk) {
            Some(old) if is_newer(old) => *old = Heard { disk, register, quorum, held: false },
            Some(_) => {}
            None => slot.heard.push(Heard { disk, register, quorum, held: false }),
        }
        self.undelivered.insert(id);
    }

    pub fn decide(&mut self, now: Duration, id: SlotId, value: Arc<Value>) {
        // Conflicting decisions from peers or the WAL are rejected earlier, so a conflict here is a bug in our
        // proposer.
        quorumline_version::trace::note(quorumline_version::trace::DECIDE, id.number, id.era.0, 0);
        let earlier = self.slot(now, id).decided.replace(value.clone());
        assert!(earlier.is_none_or(|earlier| earlier == value), "slot {id:?} was decided twice, differently");
    }

    /// Notes where the WAL has a slot's decision.
    pub fn note_decided_at(&mut self, now: Duration, id: SlotId, place: Place) {
        self.slot(now, id).decided_at = Some(place);
    }

    /// Applies received votes and openings to our registers, for slots after `settled` whose cuts we now hold. They
    /// stay pending while `unsynced_max` bytes or more are queued for the WAL.
    pub fn deliver(
        &mut self,
        settled: u64,
        unsynced_max: u64,
        lanes: &Lanes,
        wal: &mut Wal,
        mut draw: impl FnMut() -> u64,
    ) {
        for id in std::mem::take(&mut self.undelivered) {
            let Some(slot) =
                self.slots.get_mut(&id).filter(|slot| id.number > settled && slot.decided.is_none())
            else {
                continue;
            };
            slot.opening_held = slot.opening_held
                || slot.opening.as_ref().is_some_and(|value| lanes.may_vote_for(id.era, &value.cut));
            for heard in slot.heard.iter_mut().filter(|heard| !heard.held) {
                heard.held = heard.register.values().all(|value| lanes.may_vote_for(id.era, &value.cut));
            }
            let voting = wal.unsynced_bytes() < unsynced_max;
            if !voting
                || slot.opening_held != slot.opening.is_some()
                || slot.heard.iter().any(|heard| !heard.held)
            {
                self.undelivered.insert(id);
            }
            if voting && slot.take_in(&mut draw) {
                self.write(id, wal);
            }
        }
    }

    /// Changes a register of our own accord. The caller must hold every cut that it puts there.
    pub fn vote(
        &mut self,
        now: Duration,
        id: SlotId,
        wal: &mut Wal,
        change: impl FnOnce(&mut ValueRegister) -> bool,
    ) {
        if change(&mut self.slot(now, id).register) {
            self.write(id, wal);
        }
    }

    fn write(&mut self, id: SlotId, wal: &mut Wal) {
        let slot = self.slots.get_mut(&id).expect("a register was just changed");
        assert!(id.number >= self.first_kept, "voted in slot {id:?}, which is retired");
        assert!(slot.register.follows(&slot.synced), "the register of slot {id:?} went back");
        self.votes += 1;
        quorumline_version::trace::note(quorumline_version::trace::VOTE, id.number, id.era.0, slot.register.step as u64);
        let place = wal.add_urgent(&Record::Register {
            slot: id,
            register: slot.register.clone(),
            votes: self.votes,
        });
        slot.place = Some(place);
        self.syncing.push_back((place, id, slot.register.clone()));
    }

    /// The next register that has been synced, and so may be shown.
    pub fn poll_synced(&mut self, wal: &Wal) -> Option<(SlotId, ValueRegister)> {
        let (_, id, register) = self.syncing.pop_front_if(|(place, ..)| wal.is_synced(*place))?;
        self.last_voted = self.last_voted.max(id.number);
        quorumline_version::trace::note(quorumline_version::trace::VOTED, id.number, id.era.0, register.step as u64);
        if let Some(slot) = self.slots.get_mut(&id) {
            assert!(register.follows(&slot.synced), "the synced register of slot {id:?} went back");
            slot.synced = register.clone();
        }
        if register.backed().is_some() {
            self.backed.add(id);
        }
        Some((id, register))
    }

    /// Drops every slot, and counts the votes afresh. Only a disk that has just taken a new ID may do this.
    pub fn discard_slots(&mut self) {
        *self = Self::default();
    }

    /// The slots with this number, in any era.
    pub fn numbered(&self, number: u64) -> impl Iterator<Item = (&SlotId, &Slot)> {
        let first = |number| SlotId { number, era: EraId(0) };
        self.slots.range(first(number)..first(number + 1))
    }

    /// Takes these slots out of memory. The caller must take no part in them until their registers are restored.
    pub fn take_out(&mut self, numbers: Range<u64>) -> impl Iterator<Item = (SlotId, Slot)> {
        let first = |number| SlotId { number, era: EraId(0) };
        self.slots.extract_if(first(numbers.start)..first(numbers.end), |_, _| true)
    }

    /// Drops the slots up to `number`.
    pub fn retire(&mut self, number: u64) {
        let next = SlotId { number: number + 1, era: EraId(0) };
        self.slots = self.slots.split_off(&next);
        self.first_kept = self.first_kept.max(next.number);
    }

    /// The oldest record that holds a register.
    ///
    /// A register in a void era stays until the log reaches its number, which an idle cluster may never do. So the
    /// registers after the `applied` slot are written again once `rewrite_after_bytes` have followed them. That is no new
    /// vote. It waits until it frees twice what it writes, and until it leaves less than `unsynced_max` bytes on their way to the WAL.
    /// With `forced_before`, only the records before that number are written again, however little that frees.
    pub fn oldest_record(
        &mut self,
        applied: u64,
        wal: &mut Wal,
        rewrite_after_bytes: u64,
        forced_before: Option<u64>,
        unsynced_max: u64,
    ) -> Option<Place> {
        let (votes, mut freed) = (self.votes, 0);
        let due =
            self.slots.range_mut(SlotId { number: applied + 1, era: EraId(0) }..).filter_map(|(id, slot)| {
                let age = slot
                    .place
                    .filter(|place| forced_before.is_none_or(|number| place.number < number))
                    .map(|place| wal.bytes_since(place))
                    .filter(|age| *age > rewrite_after_bytes)?;
                freed = freed.max(age);
                Some((encode(&Record::Register { slot: *id, register: slot.register.clone(), votes }), slot))
            });
        let due: Vec<_> = due.collect();
        let bytes: u64 = due.iter().map(|(record, _)| record.len() as u64).sum();
        if (forced_before.is_some() || 2 * bytes <= freed) && wal.unsynced_bytes() + bytes < unsynced_max {
            due.into_iter().for_each(|(record, slot)| slot.place = Some(wal.add(record)));
        }
        self.slots.values().filter_map(|slot| slot.place).min_by_key(|place| place.number)
    }
}

impl Slot {
    /// The latest record of our register.
    pub fn place(&self) -> Option<Place> {
        self.place
    }

    /// The latest register of another disk and the quorum that it needs, if we hold every cut that it names.
    pub fn delivered(&self, disk: DiskId) -> Option<(&ValueRegister, Quorum)> {
        self.heard
            .iter()
            .find(|heard| heard.disk == disk && heard.held)
            .map(|heard| (&heard.register, heard.quorum))
    }

    pub fn has_heard_a_register(&self) -> bool {
        !self.heard.is_empty()
    }

    /// Whether any voter is known to have done more here than back the opening.
    pub fn is_contested(&self) -> bool {
        !self.heard.is_empty() || (self.register.step > 0 && self.register.backed().is_none())
    }

    /// The value that this slot is most likely to decide, if we know of any.
    pub fn likeliest_value(&self, era: &Era) -> Option<Cow<'_, Arc<Value>>> {
        let in_rounds = self.register.best.as_ref().map(|best| &best.value);
        // If we have hedged because we lack the opening's batches, most others probably lack them too.
        let opening = self.opening.as_ref().filter(|_| self.opening_held || self.register.step == 0);
        let known = self.decided.as_ref().or(in_rounds).or(opening);
        known.map(Cow::Borrowed).or_else(|| {
            (self.register.step == OPENING || self.expects_handover).then(|| Cow::Owned(era.handover()))
        })
    }

    /// Puts the delivered news into our register. Returns whether that changed it.
    fn take_in(&mut self, mut draw: impl FnMut() -> u64) -> bool {
        let mut changed = self.opening_held && self.register.open(self.opening.clone());
        for heard in self.heard.iter().filter(|heard| heard.held) {
            changed |= self.register.hear(&heard.register, &mut draw);
        }
        changed | (self.must_vote && self.register.open(None))
    }
}
