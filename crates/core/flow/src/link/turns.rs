//! While the site saves on overhead, a link sends only in *turns*. What comes between two turns shares the next one's packets,
//! and of the statuses only the newest leaves.

use std::time::Duration;

use bytes::Bytes;

/// Small messages for one peer, which go in the link's next turn or not at all.
#[derive(Debug, Default)]
pub struct Control {
    pub messages: Vec<Bytes>,
    /// Statuses are sent last. Each supersedes all earlier ones, so a full link may skip them.
    pub status: Vec<Bytes>,
}

/// How much of its overhead the site gives up.
#[derive(Clone, Copy, Debug, Default)]
pub struct Economy {
    pub is_starved: bool,
    /// The time between a link's turns, which is 0 unless the site saves.
    pub turn: Duration,
}

impl Economy {
    pub fn is_saving(&self) -> bool {
        !self.turn.is_zero()
    }
}

#[derive(Default)]
pub struct Turns {
    next_at: Duration,
    /// The messages for the next turn. It is `Some` if the link has been asked to send since its last.
    held: Option<Control>,
}

impl Turns {
    /// Returns all that is to be sent now, or `None` between turns.
    pub fn take(&mut self, now: Duration, mut control: Control) -> Option<Control> {
        if let Some(Control { mut messages, status }) = self.held.take() {
            messages.append(&mut control.messages);
            control =
                Control { messages, status: if control.status.is_empty() { status } else { control.status } };
        }
        if now >= self.next_at {
            return Some(control);
        }
        self.held = Some(control);
        None
    }

    pub fn wait_until(&mut self, time: Duration) {
        self.next_at = time;
    }

    /// When to send, if something else is due at this time.
    pub fn next(&self, due: Option<Duration>) -> Option<Duration> {
        if self.held.is_some() { Some(self.next_at) } else { due.map(|due| due.max(self.next_at)) }
    }
}
