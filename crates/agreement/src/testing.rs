//! Short names for what the unit tests build most.

use std::sync::Arc;

use crate::cut::{Cut, Prefix, Run};
use crate::era::Value;
use crate::members::{DiskId, Member, MemberId, Members};

pub fn run(member: u32, generation: u64) -> Run {
    Run { member: MemberId(member), generation, nonce: 0 }
}

pub fn cut(run: Run, count: u64) -> Cut {
    let mut cut = Cut::default();
    cut.extend(Prefix { run, count });
    cut
}

pub fn value(run: Run, count: u64) -> Arc<Value> {
    Arc::new(Value { cut: cut(run, count), next: None })
}

/// Voters whose disks are numbered as they are.
pub fn members(ids: impl IntoIterator<Item = u32>) -> Members {
    let member = |id: u32| Member {
        id: MemberId(id),
        name: id.to_string(),
        peer_address: String::new(),
        client_address: String::new(),
        disk: Some(DiskId(id.into())),
    };
    Members { version: 0, list: ids.into_iter().map(member).collect() }
}
