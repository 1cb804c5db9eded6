//! The events of a simulated follower, and its source's messages.

use std::time::Duration;

use bytes::Bytes;
use quorumline_follower::Barrier;
use quorumline_state::{Entry, Epoch, Jump};
use quorumline_store::{Page, Scan};

/// What the follower will ask for next.
pub enum Cursor {
    Tail,
    Snapshot { position: u64, after: Bytes },
    SnapshotByPosition(Scan),
}

pub struct Message {
    /// All of the source's.
    pub jumps: Vec<Jump>,
    pub body: Body,
}

pub enum Body {
    Tail {
        epochs: Vec<Epoch>,
        entries: Vec<Entry>,
        position: u64,
    },
    /// With what to ask for next.
    Snapshot(Vec<Epoch>, Page, Cursor),
}

pub enum Input {
    Turn,
    /// Void if the connection has changed since.
    Message {
        connection: u64,
        message: Message,
    },
    Barrier {
        connection: u64,
        asked_at: Duration,
        barrier: Barrier,
    },
}
