//! The promises, and what the checker found against each.

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::history::System;

/// One bug can break a promise a million times.
const EXAMPLES_MAX: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    NothingLost,
    NothingInvented,
    OneOrder,
    RealTimeOrder,
    AtMostOnce,
    WholeBatches,
    Conditions,
    Leases,
    LinearizableReads,
    Sessions,
    Subscribers,
    Staleness,
    Progress,
    NoCrash,
    /// The checker's own promise. If it is broken, the system may or may not have broken another.
    Conclusive,
}

impl Promise {
    pub const ALL: [Promise; 15] = {
        use Promise::*;
        [
            NothingLost,
            NothingInvented,
            OneOrder,
            RealTimeOrder,
            AtMostOnce,
            WholeBatches,
            Conditions,
            Leases,
            LinearizableReads,
            Sessions,
            Subscribers,
            Staleness,
            Progress,
            NoCrash,
            Conclusive,
        ]
    };

    pub fn statement(self) -> &'static str {
        match self {
            Promise::NothingLost => "Nothing acknowledged is lost or altered",
            Promise::NothingInvented => "Nothing is in the log that was not sent, or was refused",
            Promise::OneOrder => "Everyone sees the same entry at each position",
            Promise::RealTimeOrder => "An append comes after all that was seen before it was sent",
            Promise::AtMostOnce => "A request ID is appended at most once",
            Promise::WholeBatches => "A batch is written whole or not at all",
            Promise::Conditions => "A conditional append is written only if its condition holds",
            Promise::Leases => "Two holders of a lease never both write",
            Promise::LinearizableReads => "A linearizable read includes all that was acknowledged before it",
            Promise::Sessions => "A stale read is true at its position, and a session never goes backward",
            Promise::Subscribers => "A subscriber gets every entry once, in order",
            Promise::Staleness => "A follower is no staler than it says",
            Promise::Progress => "Appends and reads complete whenever a majority is connected",
            Promise::NoCrash => "No replica stops unless a fault stops it",
            Promise::Conclusive => "The history is enough to tell whether the other promises were kept",
        }
    }

    /// etcd has no request IDs and no sessions, needs a stable leader to progress, and stops a member
    /// whose data is old or damaged.
    pub fn is_made_by(self, system: System) -> bool {
        use Promise::*;
        system == System::Quorumline || !matches!(self, AtMostOnce | Sessions | Progress | NoCrash)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Verdict {
    pub promise: Promise,
    /// Breaches of a promise that the system does not make are shown, but not held against it.
    pub made: bool,
    /// How many things were checked. With none, the run says nothing about this promise.
    pub checked: u64,
    pub breaches: u64,
    /// For progress: the appends that got no answer, and are excused because the load was more than could
    /// be carried.
    #[serde(default)]
    pub shed: u64,
    pub examples: Vec<String>,
}

impl Verdict {
    pub fn is_broken(&self) -> bool {
        self.made && self.breaches > 0
    }

    pub fn word(&self) -> &'static str {
        match self {
            Verdict { made: false, .. } => "not promised",
            Verdict { breaches: 1.., .. } => "BROKEN",
            Verdict { checked: 0, .. } => "not exercised",
            _ => "kept",
        }
    }
}

/// In the order of [`Promise::ALL`].
pub struct Findings(Vec<Verdict>);

impl Findings {
    pub fn new(system: System) -> Findings {
        let blank = |promise: Promise| Verdict {
            promise,
            made: promise.is_made_by(system),
            checked: 0,
            breaches: 0,
            shed: 0,
            examples: Vec::new(),
        };
        Findings(Promise::ALL.map(blank).into())
    }

    /// Checks the items in parallel. The findings are the same as if they had been checked in turn.
    pub fn check_each<T: Sync>(
        &mut self,
        system: System,
        items: &[T],
        check: impl Fn(&T, &mut Findings) + Sync,
    ) {
        let apart = |item| {
            let mut findings = Findings::new(system);
            check(item, &mut findings);
            findings
        };
        items.par_iter().map(apart).collect::<Vec<_>>().into_iter().for_each(|later| self.extend(later));
    }

    fn extend(&mut self, later: Findings) {
        for (verdict, later) in self.0.iter_mut().zip(later.0) {
            verdict.checked += later.checked;
            verdict.breaches += later.breaches;
            verdict.shed += later.shed;
            verdict.examples.extend(later.examples);
            verdict.examples.truncate(EXAMPLES_MAX);
        }
    }

    pub fn require(&mut self, promise: Promise, holds: bool, breach: impl FnOnce() -> String) {
        let verdict = &mut self.0[promise as usize];
        verdict.checked += 1;
        if !holds {
            verdict.breaches += 1;
            if verdict.examples.len() < EXAMPLES_MAX {
                verdict.examples.push(breach());
            }
        }
    }

    pub fn count_shed(&mut self) {
        self.0[Promise::Progress as usize].shed += 1;
    }

    pub fn into_verdicts(self) -> Vec<Verdict> {
        self.0
    }
}
