//! What agreement asserts, in release builds too. A replica that stops is safer than one that goes on with a broken rule.
//!
//! | invariant | checked when | in |
//! |---|---|---|
//! | A register only moves to a later step, or to a better proposal in its step | it changes, and it is synced | `recorder` |
//! | A retired slot gets no vote | a register changes | `recorder` |
//! | Peers see only synced registers | a vote is sent | `agreement` |
//! | A slot is decided with one value | it is decided | `recorder` |
//! | The first proposer opens a slot once | it opens one | `agreement/moves` |
//! | Our own lane has no gap, unless we were removed | it grows | `agreement/moves` |
//! | A lane is held as far as it is applied, and no further than its first gap | it grows | `lane` |
//! | No batch for which we may have voted is dropped before it is applied | one is dropped | `lane` |
//! | A slot adds exactly the batches between two cuts, each once and in order | it is applied | here |
//! | The applied cut never goes back | a slot is applied | `checkpoint` |
//! | The store gets every slot once, in order | it gets one | `store` |
//! | Only written records are synced, and the last is never released | the WAL is synced or trimmed | `wal` |
//!
//! Each check costs no more than the change that it follows. None may depend on a peer's good behaviour: the decoders
//! and `agreement/receive` refuse what would break one, with a [`Malformed`](crate::Malformed) error.

use std::sync::Arc;

use crate::batch::Batch;
use crate::cut::{Cut, Prefix};

/// Asserts that `batches` are those that lead from the `applied` cut to the `decided` one.
pub(crate) fn check_contiguous(applied: &Cut, decided: &Cut, batches: &[Arc<Batch>]) {
    let added = |Prefix { incarnation, count }| {
        (applied.count(incarnation)..count).map(move |index| (incarnation, index))
    };
    let found = batches.iter().map(|batch| (batch.header.incarnation, batch.header.index));
    let is_each_once = found.clone().is_sorted_by(|one, next| one < next);
    assert!(
        is_each_once && found.eq(decided.prefixes().flat_map(added)),
        "a slot skips or repeats a batch between {applied:?} and {decided:?}"
    );
}
