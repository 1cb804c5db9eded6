//! One live connection, and whether the peer hears what we send on it.
//!
//! The datagrams are opaque, so the evidence is QUIC's own acknowledgements.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::endpoint::Connection;

/// Whether the caller's datagrams may go to a connection.
pub type IsAccepted = std::sync::Arc<std::sync::atomic::AtomicBool>;

pub struct Path {
    pub connection: Connection,
    /// The fingerprint of the key that we had when it was opened.
    pub own_key: String,
    pub is_accepted: IsAccepted,
    opened: Instant,
    /// When we first sent something that no acknowledgement has followed, as of the last look.
    asked: Mutex<Option<Instant>>,
}

impl Path {
    pub fn new(connection: Connection, own_key: String, is_accepted: IsAccepted) -> Path {
        let now = Instant::now();
        Path { connection, own_key, is_accepted, opened: now, asked: Mutex::default() }
    }

    /// We have sent something that the peer will acknowledge, no sooner than `at`.
    pub fn handle_sent(&self, at: Instant) {
        self.asked.lock().get_or_insert(at);
    }

    /// The last proof that the peer hears us.
    pub fn answered(&self) -> Instant {
        self.connection.acknowledged_at().map_or(self.opened, |at| at.max(self.opened))
    }

    /// How long we have been waiting for any acknowledgement.
    pub fn silence(&self, now: Instant) -> Duration {
        let (answered, mut asked) = (self.answered(), self.asked.lock());
        asked.take_if(|asked| *asked <= answered);
        asked.map_or(Duration::ZERO, |asked| now - asked)
    }
}

const SUSPECT_AFTER: Duration = Duration::from_secs(1);

pub fn is_suspect(path: &Path, now: Instant) -> bool {
    path.silence(now) > SUSPECT_AFTER + 2 * path.connection.rtt()
}
