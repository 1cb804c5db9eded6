//! The wait for new leases after a restore or a lossy move.
//!
//! The cluster that this one was copied from may have gone on, and granted leases that this one knows nothing of. Their holders act
//! until those leases would run out. So until then this cluster grants none.
//!
//! | new lease | waits for |
//! |---|---|
//! | With a token | The first stage, which covers every such lease that this log has seen, and its own time to live |
//! | Granted | The same, and the longest time to live of any granted lease, since etcd's locks are keys on such leases |
//! | A key's time to live | Nothing. It excludes nobody. |

use super::Machine;
use crate::LeaseId::Token;
use crate::format::Rules;
use crate::limits::LEASE_TTL_MS_MIN;
use crate::{HOLD_BACK_TOKEN, Operation, Outcome};

impl Machine {
    /// A transaction is judged again once it has become a batch, and an acquisition or a claim once its key is known to be free.
    pub(super) fn judge_hold_back(&self, operation: &Operation, rules: Rules) -> Option<Outcome> {
        self.leases.get(Token(HOLD_BACK_TOKEN)).filter(|_| rules >= Rules::V0_3)?;
        let total_ms = match operation {
            Operation::Grant { ttl_ms, .. } => self.grant_held_back_ms(rules.counted_ttl_ms(*ttl_ms)),
            _ => self.survivor_held_back_ms(operation),
        };
        total_ms.map(|total_ms| Outcome::HeldBack { total_ms })
    }

    pub(super) fn grant_held_back_ms(&self, ttl_ms: u64) -> Option<u64> {
        self.leases.held_back_ms(ttl_ms.max(self.leases.clock.longest_granted_ttl_ms).max(LEASE_TTL_MS_MIN))
    }
}
