//! Short names for what the unit tests build most.

use std::sync::Arc;
use std::time::Duration;

use crate::batch::{Batch, Header};
use crate::cut::{Cut, Incarnation, Prefix};
use crate::era::Value;
use crate::identity::{Quorum, Trust};
use crate::members::{DiskId, Member, MemberId, Members};
use crate::message::{Holding, Status};
use crate::timeline::Side;

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn incarnation(member: u32, generation: u64) -> Incarnation {
    Incarnation { member: MemberId(member), generation, nonce: 0 }
}

pub fn cut(incarnation: Incarnation, count: u64) -> Cut {
    let mut cut = Cut::default();
    cut.extend(Prefix { incarnation, count });
    cut
}

pub fn value(incarnation: Incarnation, count: u64) -> Arc<Value> {
    Arc::new(Value { cut: cut(incarnation, count), next: None })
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

/// When a test flushes a lane.
pub const AT_START: (quorumline_version::ClusterVersion, std::time::Duration) =
    (quorumline_version::ClusterVersion::NEWEST, std::time::Duration::ZERO);

pub fn header(incarnation: Incarnation, index: u64) -> Header {
    Header { incarnation, index, continued: false, opens: None, change: None, start: Default::default() }
}

pub fn batch(incarnation: Incarnation, index: u64) -> Arc<Batch> {
    Batch::new(header(incarnation, index), &[b"command"])
}

/// A batch whose command goes on in the next.
pub fn half_batch(incarnation: Incarnation, index: u64) -> Arc<Batch> {
    Batch::new(Header { continued: true, ..header(incarnation, index) }, &[b"half"])
}

/// A healthy peer's status.
pub fn status(member: u32, applied: u64) -> Status {
    Status {
        incarnation: incarnation(member, 1),
        number: 0,
        disk: DiskId(member.into()),
        votes: None,
        voting: true,
        trust: Trust { proven_from: Some(0), quorum: Quorum::ALL },
        side: Side::After { moves: 0, id: Some(0) },
        applied,
        members_version: 0,
        history_from: 1,
        lanes: Vec::new(),
        backed: Default::default(),
        backers: Default::default(),
        decided: Default::default(),
        is_idle: false,
        comparison: None,
        knows_receiver: true,
        probing: Default::default(),
    }
}

/// What a status says of a lane of which its sender has applied some batches, and holds `more`.
pub fn holding(incarnation: Incarnation, applied: u64, more: u64) -> Holding {
    Holding { applied: Prefix { incarnation, count: applied }, more }
}
