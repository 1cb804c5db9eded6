//! Applies log pieces to a store that was made from a snapshot, up to a target.

use std::io::Read;

use bytes::Bytes;
use quorumline_state::{Answer, Command, Machine, Parting};
use quorumline_store::Store;

use crate::catalog::Target;
use crate::error::{Error, Result};
use crate::name::{Name, Point};
use crate::piece::Seal;
use crate::slots::{Slot, Slots};

pub struct Replay<'a> {
    store: &'a Store,
    target: Target,
    /// The number and checksum of the last slot that was applied.
    last: (u64, u64),
    has_stopped: bool,
}

impl<'a> Replay<'a> {
    pub fn new(store: &'a Store, snapshot: &Point, target: Target) -> Self {
        Self { store, target, last: (snapshot.slot, snapshot.checksum), has_stopped: false }
    }

    /// Applies the next piece of a [plan](crate::Plan). Call [`Self::check`] afterwards.
    pub fn apply(&mut self, name: &Name, body: impl Read) -> Result<()> {
        let (mut slots, mut before) = (Slots::new(name, body), (name.start.slot, name.start.checksum));
        let holds_target = self.target.is_settled_at(&name.end);
        while let Some(slot) = slots.read()?.filter(|_| !self.has_stopped) {
            let previous = std::mem::replace(&mut before, (slot.number, slot.checksum));
            if slot.number <= self.last.0 {
                continue;
            }
            if previous != self.last {
                return Err(Error::OtherLog);
            }
            match holds_target {
                true => self.has_stopped = !self.apply_up_to_target(slot)?,
                false => drop(apply(self.store, slot.parting, &slot.commands)?),
            }
            self.last = before;
        }
        Ok(())
    }

    /// Checks that a piece which was applied whole has given the results that it gave at its signer.
    pub fn check(&self, name: &Name, seal: &Seal) -> Result<()> {
        let results = self.store.with_machine(|it| (it.position(), it.results_hash()))?;
        let is_same = self.has_stopped || results == (name.end.position, seal.results_hash);
        if is_same { Ok(()) } else { Err(Error::OtherResult) }
    }

    /// Refuses a target at which the log never stood.
    pub fn finish(self) -> Result<()> {
        let Target::Position(position) = self.target else { return Ok(()) };
        match self.store.with_machine(|it| it.histories().end_of_gap(position))? {
            Some(next) => Err(Error::Unrestorable(format!(
                "the log has no position {position}, since a restore or a move made it jump to {next}"
            ))),
            None => Ok(()),
        }
    }

    /// Applies one command at a time, and returns whether the whole slot lies before the target.
    fn apply_up_to_target(&self, Slot { parting, commands, .. }: Slot) -> Result<bool> {
        apply(self.store, parting.map(|it| Parting { history: None, ..it }), &[])?;
        for command in commands {
            if self.is_at_target(Some(&command))? {
                return Ok(false);
            }
            apply(self.store, None, &[command])?;
        }
        if self.is_at_target(None)? {
            return Ok(false);
        }
        if parting.is_some_and(|it| it.history.is_some()) {
            apply(self.store, parting, &[])?;
        }
        Ok(true)
    }

    /// Only a stamp moves the log's time.
    fn is_at_target(&self, next: Option<&Bytes>) -> Result<bool> {
        Ok(match self.target {
            Target::Latest => false,
            Target::Position(position) => self.store.with_machine(Machine::position)? >= position,
            Target::TimeMs(target_ms) => matches!(
                next.map(Command::decode),
                Some(Ok(Command::Time { ms } | Command::MeasuredTime { ms, .. })) if ms > target_ms
            ),
        })
    }
}

/// The store's slots are its own here. They are dropped when it is copied to the new members.
pub fn apply(store: &Store, parting: Option<Parting>, commands: &[Bytes]) -> Result<Vec<Option<Answer>>> {
    make_room(store)?;
    Ok(store.apply(store.head().slot + 1, parting, Bytes::new(), commands)?)
}

/// Call it before each slot.
pub fn make_room(store: &Store) -> Result<()> {
    if store.wants_checkpoint() || !store.has_room() { tidy(store) } else { Ok(()) }
}

/// Does what a replica's background threads would: writes, trims, and erases purged values.
pub fn tidy(store: &Store) -> Result<()> {
    store.checkpoint()?;
    while store.maintain()? {}
    Ok(())
}
