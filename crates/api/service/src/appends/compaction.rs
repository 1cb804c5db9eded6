//! A node answers a compaction once its own store has it, so that a watch from before it is refused there.

use tokio::{runtime::Handle, time::timeout};

use super::Appends;
use super::limits::COMPACTION_WAIT_MAX;
use crate::role::{Reply, with_summary};

impl Appends {
    /// A compaction has no position to wait for, and a follower would hear of it only with its source's next heartbeat.
    pub(super) fn with_own_compaction(&self, revision: u64, reply: Reply) -> Reply {
        let (reads, runtime) = (self.reads.clone(), Handle::current());
        Box::new(move |result| {
            let Ok(compacted) = result else { return reply(result) };
            runtime.spawn(async move {
                if with_summary(reads.role.store(), |it| it.revisions.compacted < revision) == Ok(true) {
                    _ = timeout(COMPACTION_WAIT_MAX, reads.barriers.pass()).await;
                }
                reply(Ok(compacted));
            });
        })
    }
}
