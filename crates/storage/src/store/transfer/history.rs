//! Keeps a transfer to one history, though a member's address may lead to a copy of the cluster at any time.
//!
//! Each request names the history on which all that was received depends, and each reply shows the source's own at that
//! position. A reply counts only if the two are known to be the same. One that depends on more of the log names that
//! longer history, which the next requests then carry. So all that a transfer takes is of one log.

use std::collections::VecDeque;

use quorumline_state::Epoch;
use serde::{Deserialize, Serialize};

use super::wire::Reply;
use crate::store::Store;
use crate::store::error::Result;
use crate::store::files::History;

/// How many histories a source remembers for its receivers. Each receiver needs one at a time.
const RECALLED_MAX: usize = 256;

/// What goes with every request.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Held {
    /// That of the store which a catch-up adds to. A source may have forgotten it, but must not contradict it.
    pub base: History,
    pub history: History,
}

/// What goes with every reply.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Shown {
    /// The source has the history that the request named.
    Same,
    /// Its log ends before that, with this history.
    Shorter(History),
    /// It has another, or has forgotten which.
    Other,
}

impl History {
    fn differs_from(self, other: Self) -> bool {
        let [ours, theirs] = [self, other].map(|it| Epoch { first: 0, name: it.epoch });
        ours.differs_from(theirs)
    }

    /// Whether a log with these epochs is known to have this history.
    pub(super) fn is_among(self, epochs: &[Epoch]) -> bool {
        match Epoch::at(epochs, self.position) {
            Some(epoch) => !self.differs_from(Self { epoch: epoch.name, ..self }),
            None => self.epoch == Epoch::UNNAMED.name,
        }
    }
}

impl Held {
    /// Whether a reply is of our history, which it may lengthen. Its request `named` that history or a part of it.
    /// `is_ours` judges a shorter one.
    pub fn admit(
        &mut self,
        named: History,
        shown: Shown,
        reply: &Reply,
        is_ours: impl FnOnce(History) -> bool,
    ) -> bool {
        match (shown, reply.history().filter(|longer| longer.position > named.position)) {
            (Shown::Same, None) => true,
            (Shown::Same, Some(longer)) if named == self.history => {
                self.history = longer;
                true
            }
            // Two replies may have lengthened the same history in different ways.
            (Shown::Same, Some(longer)) => longer == self.history,
            (Shown::Shorter(theirs), _) => is_ours(theirs),
            (Shown::Other, _) => false,
        }
    }
}

/// The histories that receivers have lately named or been told, latest last. A long round can outlast the machine's
/// memory of its epoch, and a store's log only grows.
#[derive(Default)]
pub(in crate::store) struct Recalled {
    histories: VecDeque<History>,
    /// A source has given us rows, so it did not contradict our own log.
    is_accepted: bool,
}

impl Recalled {
    fn keep(&mut self, history: History) {
        self.histories.retain(|old| *old != history);
        self.histories.push_back(history);
        if self.histories.len() > RECALLED_MAX {
            self.histories.pop_front();
        }
    }
}

impl Store {
    /// Whether the log is empty, or a catch-up's source has compared its epoch since the store was opened and not objected.
    pub fn is_accepted(&self) -> bool {
        self.head().position == 0 || self.0.recalled.lock().is_accepted
    }

    pub(super) fn handle_accepted(&self) {
        self.0.recalled.lock().is_accepted = true;
    }

    /// If the epoch at this position is forgotten or yet to come, the head's history stands in.
    pub(super) fn history_to(&self, position: u64) -> Result<History> {
        self.with_machine(|machine| {
            let at = |position| {
                Epoch::at(&machine.epochs(position, position), position)
                    .map(|epoch| History { position, epoch: epoch.name })
            };
            at(position.min(machine.position())).or_else(|| at(machine.position())).unwrap_or_default()
        })
    }

    /// The history of a reply that depends on our log up to `position`, for a receiver that has `held`.
    pub(super) fn lengthen(&self, held: History, position: u64) -> Result<History> {
        if position <= held.position {
            return Ok(held);
        }
        self.history_to(position).inspect(|longer| self.0.recalled.lock().keep(*longer))
    }

    pub(super) fn show(&self, Held { base, history }: Held) -> Result<Shown> {
        let (our_base, ours) = (self.history_to(base.position)?, self.history_to(history.position)?);
        if our_base.position == base.position && our_base.differs_from(base) {
            return Ok(Shown::Other);
        }
        if ours.position < history.position {
            return Ok(Shown::Shorter(ours));
        }
        let mut recalled = self.0.recalled.lock();
        let is_same = match ours.position == history.position {
            true => !ours.differs_from(history),
            false => history.epoch == Epoch::UNNAMED.name || recalled.histories.contains(&history),
        };
        if !is_same {
            return Ok(Shown::Other);
        }
        recalled.keep(history);
        Ok(Shown::Same)
    }
}
