//! Everything that can be scheduled in a seeded world.

use bytes::Bytes;
use quorumline_replica::consensus::MemberId;

use crate::follower_events;

/// One run of one host's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProcessId {
    pub host: MemberId,
    pub start: u64,
}

pub enum Event {
    Packet {
        from: MemberId,
        to: MemberId,
        messages: Vec<Bytes>,
        progress: Option<Progress>,
    },
    /// Messages that this host has had before.
    Repeat {
        from: MemberId,
        to: MemberId,
        messages: Vec<Bytes>,
    },
    /// Void if the process has ended since.
    Input(ProcessId, Input),
    Start(MemberId),
    Follower(usize, follower_events::Input),
    Request,
    Fault,
    /// The disks of some replicas begin to fail their syncs.
    FailedSync,
    /// A fault that was waiting for a [`Moment`], which this host has reached.
    Ambush(MemberId),
}

/// How many votes a process's disk had synced when it sent a packet.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub of: ProcessId,
    pub votes: u64,
}

pub enum Input {
    /// The replica loop wakes, unless it has done so already.
    Turn,
    /// The WAL writer finishes its group.
    Synced,
    Checkpoint,
}
