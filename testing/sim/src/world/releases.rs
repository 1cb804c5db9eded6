//! Which release each host has installed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quorumline_replica::consensus::MemberId;
use quorumline_version::rehearsal::Playing;

use crate::event::ProcessId;

#[derive(Default)]
pub struct Upgrade {
    /// The hosts that have the next release installed.
    pub upgraded: BTreeSet<MemberId>,
    pub next_restart_at: Duration,
    /// Each host's latest advertisement or raise. As in the server, it submits no other until that is answered.
    pub submitted: BTreeMap<MemberId, (ProcessId, u64)>,
}

impl Upgrade {
    /// Makes this thread the release that the host has installed.
    pub fn play(&self, host: MemberId) -> Playing {
        Playing::next_if(self.upgraded.contains(&host))
    }
}
