//! Messages to and from one peer, over datagrams that may be lost.
//!
//! A [`Sender`] packs messages into numbered *symbols*, one to a datagram, and follows them with
//! *repairs*, from which a [`Receiver`] rebuilds lost symbols within milliseconds. The receiver's
//! *reports* say how much arrived; from them the sender learns how many repairs the link needs,
//! whether it is thinner than the load, and whether anyone is listening. When loss sets in
//! faster than that, the reports also name what is missing, and it is sent again.
//!
//! A message is delivered whole, as soon as its own symbols are there. It may be lost or overtaken,
//! and is repeated only if datagrams from before and after a restart get mixed up.
//!
//! A [`Link`] is our sender and our receiver for one peer. It outlives the connections that carry its
//! datagrams, so it cannot count on a new connection to tell it that the peer has restarted. Instead
//! each datagram starts with its link's random ID, and a new ID means that the peer has started afresh.
//!
//! | module | holds |
//! |---|---|
//! | `outbox` | the order in which waiting messages are packed |
//! | `wire`, `packing`, `fec` | the datagrams, the messages in them, and the code that repairs them |
//! | `receiver`, `gaps` | reports, and what they ask for |
//! | `sender`, `sent`, `gauge` | when to repair or resend, and how lossy the link is |
//! | `throttle`, `pacer` | what a thin link is given, and how evenly |

mod fec;
mod gaps;
mod gauge;
mod outbox;
mod pacer;
mod packing;
mod receiver;
mod sender;
mod sent;
#[cfg(test)]
mod tests;
mod throttle;
mod wire;

use std::time::Duration;

use bytes::{Buf, Bytes};
use outbox::Outbox;
pub use receiver::Receiver;
pub use sender::Sender;
pub use wire::{Malformed, Report, packet_bytes};

use crate::limits::DATAGRAM_BYTES_MIN;

const ID_BYTES: usize = size_of::<u32>();

/// A link's state, and its totals since it was made.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkStats {
    /// The share of our packets that the path has lately lost, before repair.
    pub loss: f64,
    /// If the link has proved thinner than its load, the rate of messages that it takes. A caller that
    /// keeps to this chooses what waits; otherwise chance chooses what is shed.
    pub capacity_bytes_per_s: Option<f64>,
    /// Without headers and repairs.
    pub message_bytes_sent: u64,
    /// Messages not sent, because the link was down, thin or too far behind.
    pub messages_shed: u64,
    /// The peer's packets that were lost and rebuilt from repairs.
    pub packets_recovered: u64,
}

/// Both directions of the link to one peer.
///
/// Call [`Self::transmit`] after [`Self::send`] or [`Self::handle_datagram`], and at [`Self::next_transmit`].
pub struct Link {
    id: u32,
    peer_id: Option<u32>,
    /// The zero of the clock in our reports. It stays the same when the receiver is replaced.
    started: Duration,
    /// The most that the connection takes in one datagram, less our ID. `None` while there is no connection.
    payload_bytes: Option<usize>,
    outbox: Outbox,
    sender: Sender,
    receiver: Receiver,
    stats: LinkStats,
}

impl Link {
    /// A link that is not connected yet. `id` must be random, and fresh for each link.
    pub fn new(now: Duration, id: u32) -> Link {
        Link {
            id,
            peer_id: None,
            started: now,
            payload_bytes: None,
            outbox: Outbox::default(),
            sender: Sender::new(now),
            receiver: Receiver::new(now),
            stats: LinkStats::default(),
        }
    }

    /// Says how large a datagram the connection takes, or that there is no connection.
    pub fn handle_connection(&mut self, datagram_bytes: Option<usize>) {
        let payload_bytes = datagram_bytes.map(|bytes| bytes.saturating_sub(ID_BYTES));
        self.payload_bytes = payload_bytes.filter(|bytes| *bytes >= DATAGRAM_BYTES_MIN);
    }

    pub fn is_connected(&self) -> bool {
        self.payload_bytes.is_some()
    }

    /// Queues messages of up to [`MESSAGE_BYTES_MAX`](crate::limits::MESSAGE_BYTES_MAX) each. With no
    /// connection they are dropped.
    pub fn send(&mut self, messages: Vec<Bytes>) {
        self.stats.messages_shed +=
            if self.is_connected() { self.outbox.push(messages) } else { messages.len() as u64 };
    }

    /// Adds to `messages` those that this datagram completes. It came off the socket at `arrived_at`.
    pub fn handle_datagram(
        &mut self,
        now: Duration,
        arrived_at: Duration,
        mut datagram: Bytes,
        messages: &mut Vec<Bytes>,
    ) -> Result<(), Malformed> {
        let peer_id = datagram.try_get_u32().map_err(|_| Malformed("datagram length"))?;
        if self.peer_id.replace(peer_id).is_some_and(|earlier| earlier != peer_id) {
            self.receiver = Receiver::new(self.started);
            self.sender.handle_new_receiver();
        }
        if let Some(report) = self.receiver.handle_datagram(arrived_at, datagram, messages)? {
            self.sender.handle_report(now, report);
        }
        self.stats.packets_recovered += self.receiver.take_recovered();
        Ok(())
    }

    /// The datagrams to send now. A backlog is packed a turn at a time, so that the caller can serve other
    /// links in between, and small messages can overtake it.
    pub fn transmit(&mut self, now: Duration) -> Vec<Bytes> {
        let is_due = self.next_transmit().is_some_and(|due| due <= now);
        let Some(payload_bytes) = self.payload_bytes.filter(|_| is_due) else { return Vec::new() };
        let mut messages = self.outbox.take_turn();
        let offered = messages.len();
        let mut payloads = self.sender.send(now, &mut messages, payload_bytes);
        self.stats.messages_shed += (offered - messages.len()) as u64;
        self.stats.message_bytes_sent += messages.iter().map(Bytes::len).sum::<usize>() as u64;
        // Last, since only the last packet of a batch that the kernel takes in one call may be short.
        payloads.extend(self.receiver.poll_report(now));

        let mut buffer = Vec::with_capacity(payloads.iter().map(|payload| ID_BYTES + payload.len()).sum());
        for payload in &payloads {
            buffer.extend_from_slice(&self.id.to_be_bytes());
            buffer.extend_from_slice(payload);
        }
        let mut buffer = Bytes::from(buffer);
        payloads.iter().map(|payload| buffer.split_to(ID_BYTES + payload.len())).collect()
    }

    /// When [`Self::transmit`] will have something. That time may have passed.
    pub fn next_transmit(&self) -> Option<Duration> {
        let backlog = (!self.outbox.is_empty()).then_some(Duration::ZERO);
        let due = [backlog, self.sender.next_send(), self.receiver.next_report()];
        due.into_iter().flatten().min().filter(|_| self.is_connected())
    }

    pub fn stats(&self) -> LinkStats {
        LinkStats {
            loss: self.sender.loss(),
            capacity_bytes_per_s: self.sender.capacity_bytes_per_s(),
            ..self.stats
        }
    }
}
