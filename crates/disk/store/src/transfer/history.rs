//! Keeps a transfer to one history, though a member's address may lead to a clone of the cluster at any time.
//!
//! Each request names the history on which all that was received depends, and each reply shows the source's own at that
//! position. A reply counts only if the two are known to be the same. One that depends on more of the log names that
//! longer history, which the next requests then carry. So all that a transfer takes is of one log.

use std::sync::atomic::Ordering::Relaxed;

use quorumline_state::{Epoch, Verdict};
use serde::{Deserialize, Serialize};

use super::wire::Reply;
use crate::Store;
use crate::error::Result;
use crate::files::LogName;

/// What goes with every request.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Held {
    /// The history of the store that a catch-up adds to. The source must share it.
    pub base: LogName,
    pub history: LogName,
    /// The receiver has run out of space before, and does without the uncompacted history.
    pub lacks_space: bool,
}

/// What goes with every reply.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Shown {
    /// The source has the history that the request named.
    Same,
    /// The source's log ends before the named position, and has this history.
    Shorter(LogName),
    /// The source has another history at that position, or has forgotten which.
    Other,
    /// The source's log differs from that of the store which the catch-up adds to.
    OtherBase,
    /// That store is so old that the source cannot tell.
    UnknownBase,
}

impl LogName {
    /// Whether a log with these epochs is known to have this history.
    pub(super) fn is_among(self, epochs: &[Epoch]) -> bool {
        Verdict::of(Epoch::name_at(epochs, self.position), Some(self.epoch)) == Verdict::Same
    }
}

impl Held {
    /// Whether a reply belongs to our history, which it may extend. Its request `named` that history or a prefix of it.
    /// `is_ours` judges a source whose log is shorter.
    pub fn admit(
        &mut self,
        named: LogName,
        shown: Shown,
        reply: &Reply,
        is_ours: impl FnOnce(LogName) -> bool,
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
            (Shown::Other | Shown::OtherBase | Shown::UnknownBase, _) => false,
        }
    }
}

impl Store {
    /// Whether the log is empty, or a catch-up's source has found it to be a part of its own since the store was opened.
    pub fn is_accepted(&self) -> bool {
        self.head().position == 0 || self.0.is_accepted.load(Relaxed)
    }

    pub(super) fn handle_accepted(&self) {
        self.0.is_accepted.store(true, Relaxed);
    }

    /// If the epoch at this position is forgotten or yet to come, the head's history stands in.
    pub(super) fn history_to(&self, position: u64) -> Result<LogName> {
        self.with_machine(|machine| {
            let at = |position| LogName::of(machine, position);
            at(position.min(machine.position())).or_else(|| at(machine.position())).unwrap_or_default()
        })
    }

    /// The history of a reply that depends on our log up to `position`, for a receiver that has `held`.
    pub(super) fn lengthen(&self, held: LogName, position: u64) -> Result<LogName> {
        if position <= held.position { Ok(held) } else { self.history_to(position) }
    }

    pub(super) fn show(&self, Held { base, history, .. }: Held) -> Result<Shown> {
        let head = self.history_to(u64::MAX)?;
        let [base, history] = self.with_machine(|machine| {
            let compare = |theirs: LogName| machine.compare(theirs.position, Some(theirs.epoch));
            [base, history].map(|theirs| (theirs.position <= head.position).then(|| compare(theirs)))
        })?;
        Ok(match (base, history) {
            (Some(Verdict::Different), _) => Shown::OtherBase,
            (Some(Verdict::Unknown), _) => Shown::UnknownBase,
            (_, None) => Shown::Shorter(head),
            (_, Some(Verdict::Same)) => Shown::Same,
            (_, Some(Verdict::Different | Verdict::Unknown)) => Shown::Other,
        })
    }
}
