//! Applies a decided slot to the store in memory.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use quorumline_budget::Purpose;
use quorumline_state::{Answer, ApplyError, Ledger, Machine, Parting};

use super::Store;
use super::error::{Error, Result};
use super::head::Head;
use super::look_ahead::{Helpers, Job, LookAhead};
use super::memory::{Appender, Memory, row_cost};

type Answers = std::result::Result<Vec<Option<Answer>>, ApplyError<Error>>;

impl Store {
    /// Whether to apply another slot now. If not, wait for [`Store::checkpoint`] and [`Store::maintain`] to catch up.
    pub fn has_room(&self) -> bool {
        let (unwritten_bytes, limits) = (self.unwritten_bytes(), &self.fitted_limits());
        // On a full disk, checkpoints and maintenance may be unable to run, so only the memory limit applies. The
        // budget admits no further slot then, and those that it has admitted must not block the catch-up or discard
        // that is queued behind them.
        if self.is_too_full_to_tidy() {
            return unwritten_bytes < self.0.limits.unwritten_bytes_max;
        }
        unwritten_bytes < limits.unwritten_bytes_max.max(1)
            && self.overview(|_, files, _, _| {
                !self.is_log_overgrown(files.log_bytes(), limits) || !files.can_trim(limits)
            })
    }

    pub(super) fn is_too_full_to_tidy(&self) -> bool {
        self.budget().balance().free_space.spare(Purpose::Apply) == 0
    }

    /// Lets applying share its searches of the index with up to `count` other threads. `start` must not block. It may run a job
    /// late or never, and no answer depends on that. Only the first call counts.
    pub fn set_helpers(&self, count: usize, start: impl Fn(Job) + Send + Sync + 'static) {
        _ = self.0.helpers.set(Helpers::new(count, start));
    }

    pub(super) fn unwritten_bytes(&self) -> u64 {
        self.overview(|_, _, unwritten_bytes, _| unwritten_bytes)
    }

    /// `keys` are those that it is likely to write, in order. They are a hint, and are seldom asked for.
    pub(super) fn appender<'a>(
        &'a self,
        memory: &'a mut Memory,
        keys: &'a mut dyn Iterator<Item = Bytes>,
    ) -> (Appender<'a>, &'a mut Machine) {
        let has_spare = self.0.has_spare_memory.load(Relaxed);
        let look_ahead = LookAhead::new(self.0.helpers.get(), keys);
        Appender::of(memory, &self.0.cache, &self.0.memory.lookups, look_ahead, &self.0.limits, has_spare)
    }

    /// Applies the next slot atomically for readers, and returns each command's answer.
    ///
    /// `checkpoint` is opaque to the store, which saves it with the state at this slot.
    pub fn apply<'a>(
        &self,
        slot: u64,
        parting: Option<Parting>,
        checkpoint: Bytes,
        commands: impl IntoIterator<Item = &'a Bytes, IntoIter: Clone>,
    ) -> Result<Vec<Option<Answer>>> {
        let commands = commands.into_iter();
        let (count, mut keys) = (commands.size_hint().0, commands.clone().flat_map(Machine::likely_keys));
        let apply = |machine: &mut Machine, ledger: &mut Appender| machine.apply_all(commands, ledger);
        self.apply_slot((slot, parting, checkpoint), count, &mut keys, apply)
    }

    /// Gives a store that is being restored a next slot, which is whatever `apply` does.
    pub fn apply_with(
        &self,
        apply: impl FnOnce(&mut Machine, &mut dyn Ledger<Error = Error>) -> Answers,
    ) -> Result<Vec<Option<Answer>>> {
        let slot = (self.head().slot + 1, None, Bytes::new());
        self.apply_slot(slot, 1, &mut std::iter::empty(), |machine, ledger| apply(machine, ledger))
    }

    fn apply_slot(
        &self,
        (slot, parting, checkpoint): (u64, Option<Parting>, Bytes),
        commands: usize,
        keys: &mut dyn Iterator<Item = Bytes>,
        apply: impl FnOnce(&mut Machine, &mut Appender) -> Answers,
    ) -> Result<Vec<Option<Answer>>> {
        let _applying = self.0.applying.lock();
        let memory = &mut *self.0.memory.write_slot(commands);
        memory.check()?;
        assert!(slot > memory.head.slot, "slot {slot} was applied after slot {}", memory.head.slot);
        let lease_rows_before = memory.lease_row_bytes();
        memory.machine.begin_slot(parting);
        let (mut ledger, machine) = self.appender(memory, keys);
        let applied = apply(machine, &mut ledger).and_then(|answers| {
            machine.end_slot(parting, &mut ledger).map(|()| answers).map_err(ApplyError::Ledger)
        });
        drop(ledger);
        match applied {
            Ok(answers) => {
                memory.pending.spend(answers.iter().flatten().map(row_cost).sum());
                memory.pending.unwritten_cost += memory.lease_row_bytes().saturating_sub(lease_rows_before);
                self.follow_retention(&memory.machine);
                self.budget().set_store_needs(memory.needs());
                memory.head = Head { slot, position: memory.machine.position(), checkpoint };
                Ok(answers)
            }
            Err(ApplyError::Ledger(error)) => Err(memory.failure.insert(error).clone()),
            Err(ApplyError::Malformed(error)) => Err(memory.failure.insert(error.into()).clone()),
        }
    }
}
