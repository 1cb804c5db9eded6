//! Our registers, one for each slot that is not retired, and what we have heard of those slots.
//!
//! Nothing shows a register until it is synced: `register` is what the next vote builds on, and
//! `synced` is what we tell others and count ourselves.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use crate::era::{EraId, SlotId, Value};
use crate::lane::Lanes;
use crate::limits::SLOTS_MAX;
use crate::members::DiskId;
use crate::message::Spans;
use crate::slot::{OPENING, Register, Step};
use crate::wal::{Place, Record, Wal};

type ValueRegister = Register<Arc<Value>>;

#[derive(Debug, Default)]
pub(super) struct Slot {
    pub known_since: Duration,
    /// The first proposer's value, and whether we hold its cut.
    pub opening: Option<Arc<Value>>,
    pub opening_held: bool,
    pub register: ValueRegister,
    pub synced: ValueRegister,
    pub heard: Vec<Heard>,
    pub decided: Option<Arc<Value>>,
    /// When we last passed on a stuck peer's question.
    pub passed_on_at: Duration,
    /// A stuck peer has hedged here, and needs us to vote one way or the other.
    summoned: bool,
    place: Option<Place>,
}

/// The latest register of one disk. It counts as delivered once we hold the cuts that it names.
#[derive(Debug)]
pub(super) struct Heard {
    pub disk: DiskId,
    pub register: ValueRegister,
    pub held: bool,
}

#[derive(Debug, Default)]
pub(super) struct Recorder {
    slots: BTreeMap<SlotId, Slot>,
    /// Slots with news that their register has not yet taken in.
    undelivered: BTreeSet<SlotId>,
    syncing: VecDeque<(Place, SlotId, ValueRegister)>,
    /// How many times this disk's registers have changed.
    pub votes: u64,
    pub backed: Spans,
}

impl Recorder {
    pub fn get(&self, id: SlotId) -> Option<&Slot> {
        self.slots.get(&id)
    }

    pub fn is_full(&self) -> bool {
        self.slots.len() >= SLOTS_MAX
    }

    pub fn synced_votes(&self) -> u64 {
        self.votes - self.syncing.len() as u64
    }

    pub fn synced_steps(&self) -> impl Iterator<Item = (SlotId, Step)> {
        self.slots.iter().map(|(id, slot)| (*id, slot.synced.step)).filter(|(_, step)| *step > 0)
    }

    pub fn slot(&mut self, now: Duration, id: SlotId) -> &mut Slot {
        self.slots.entry(id).or_insert_with(|| Slot { known_since: now, ..Slot::default() })
    }

    pub fn recover(&mut self, now: Duration, id: SlotId, register: ValueRegister, place: Place) {
        if let Some(value) = register.backed() {
            self.backed.add(id);
            self.hear_opening(now, id, value.clone());
        }
        let slot = self.slot(now, id);
        (slot.synced, slot.register, slot.place) = (register.clone(), register, Some(place));
    }

    /// The first opening stands. [`super::Replica::handle_message`] reports one that contradicts it.
    pub fn hear_opening(&mut self, now: Duration, id: SlotId, value: Arc<Value>) {
        self.slot(now, id).opening.get_or_insert(value);
        self.undelivered.insert(id);
    }

    pub fn hear(&mut self, now: Duration, id: SlotId, disk: DiskId, register: ValueRegister, asking: bool) {
        if let Some(value) = register.backed() {
            self.hear_opening(now, id, value.clone());
        }
        let slot = self.slot(now, id);
        slot.summoned |= asking && register.step == OPENING && register.first.is_none();
        let is_newer =
            |old: &Heard| (register.step, &register.best) > (old.register.step, &old.register.best);
        match slot.heard.iter_mut().find(|heard| heard.disk == disk) {
            Some(old) if is_newer(old) => *old = Heard { disk, register, held: false },
            Some(_) => {}
            None => slot.heard.push(Heard { disk, register, held: false }),
        }
        self.undelivered.insert(id);
    }

    /// Delivers the news whose cuts we now hold, for slots after `settled`. It reaches the
    /// registers only if we are `voting`, and waits until then.
    pub fn deliver(
        &mut self,
        settled: u64,
        voting: bool,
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
            slot.opening_held =
                slot.opening_held || slot.opening.as_ref().is_some_and(|value| lanes.holds(&value.cut));
            for heard in slot.heard.iter_mut().filter(|heard| !heard.held) {
                heard.held = heard.register.values().all(|value| lanes.holds(&value.cut));
            }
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
        assert!(slot.register.step >= slot.synced.step, "the register of slot {id:?} went back a step");
        self.votes += 1;
        let place = wal.add_urgent(&Record::Register {
            slot: id,
            register: slot.register.clone(),
            votes: self.votes,
        });
        slot.place = Some(place);
        self.syncing.push_back((place, id, slot.register.clone()));
    }

    /// The next register that may now be shown.
    pub fn poll_synced(&mut self, wal: &Wal) -> Option<(SlotId, ValueRegister)> {
        let (_, id, register) = self.syncing.pop_front_if(|(place, ..)| wal.is_synced(*place))?;
        if let Some(slot) = self.slots.get_mut(&id) {
            slot.synced = register.clone();
        }
        if register.backed().is_some() {
            self.backed.add(id);
        }
        Some((id, register))
    }

    /// Drops the slots up to `number`, and gives the oldest record that the rest still need.
    pub fn retire(&mut self, number: u64) -> Option<u64> {
        let next = SlotId { number: number + 1, era: EraId(0) };
        self.slots = self.slots.split_off(&next);
        self.slots.values().filter_map(|slot| Some(slot.place?.number)).min()
    }
}

impl Slot {
    /// Puts the delivered news into our register. True if that changed it.
    fn take_in(&mut self, mut draw: impl FnMut() -> u64) -> bool {
        let mut changed = self.opening_held && self.register.open(self.opening.clone());
        for heard in self.heard.iter().filter(|heard| heard.held) {
            changed |= self.register.hear(&heard.register, &mut draw);
        }
        changed | (self.summoned && self.register.open(None))
    }
}
