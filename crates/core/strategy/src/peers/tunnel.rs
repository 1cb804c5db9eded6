//! What we hear of a peer through a tunnel. That shows that it is running, and nothing about our link to it.

use std::time::Duration;

use super::link::DOWN_AFTER;
use super::pace::Pace;
use crate::message::Heartbeat;

/// A route to a peer through its neighbours, which carries control messages and no batches.
#[derive(Clone, Copy, Debug)]
pub struct Tunnel {
    /// The sum of its links' round trips.
    pub round_trip: Duration,
    /// The least time between two of our statuses in it. The peer's are spaced much alike.
    pub status_spacing: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct Tunnelled {
    pub tunnel: Option<Tunnel>,
    /// The latest heartbeat that came through the tunnel, and when. It is dropped once it is stale.
    heartbeat: Option<(Heartbeat, Duration)>,
    is_overdue: bool,
}

impl Tunnelled {
    pub fn handle_heartbeat(&mut self, now: Duration, heartbeat: Heartbeat) {
        self.heartbeat = Some((heartbeat, now));
    }

    pub fn tick(&mut self, now: Duration, pace: &Pace) {
        let spacing = self.tunnel.map_or(Duration::ZERO, |tunnel| pace.bound(tunnel.status_spacing.into()));
        let due_at = |(heartbeat, at): &(Heartbeat, Duration)| {
            *at + heartbeat.next_within + 2 * spacing + pace.slack_max()
        };
        self.heartbeat.take_if(|last| now > due_at(last) + DOWN_AFTER);
        self.is_overdue = self.heartbeat.as_ref().is_none_or(|last| now > due_at(last));
    }

    pub fn heartbeat(&self) -> Option<&Heartbeat> {
        self.heartbeat.as_ref().map(|(heartbeat, _)| heartbeat)
    }

    pub fn is_responsive(&self) -> bool {
        self.heartbeat.is_some() && !self.is_overdue
    }
}
