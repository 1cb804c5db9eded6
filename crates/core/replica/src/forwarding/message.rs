//! What neighbours say to each other in order to forward packets.

use std::time::Duration;

use bytes::Bytes;
use quorumline_agreement::limits::{MEMBERS_MAX, PEERS_MAX};
use quorumline_agreement::{Malformed, MemberId};
use quorumline_version::{ClusterVersion, codec};
use serde::{Deserialize, Serialize};

use crate::limits::FORWARDED_PACKET_BYTES_MAX;

/// The first byte of our messages, which holds the cluster version too.
const KIND: u8 = 0x84;

pub fn is_forwarding_message(message: &[u8]) -> bool {
    codec::split_message(message).is_ok_and(|(kind, ..)| kind == KIND)
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Message<'a> {
    Advert(Advert),
    /// An encrypted packet. The receiver sends it to the first of `onward`, or keeps it if that is empty.
    /// Nothing proves the `origin` until the packet has been decrypted.
    Packet {
        origin: MemberId,
        onward: Vec<MemberId>,
        bytes: &'a [u8],
    },
}

/// A neighbour's routing advertisement. Each replaces the sender's previous one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Advert {
    /// The peers to which the sender has no good link.
    pub sought: Vec<MemberId>,
    /// The sender's routes to those that the receiver seeks.
    pub routes: Vec<Route>,
}

/// A path of links that work both ways.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Route {
    /// The last is the destination.
    pub hops: Vec<MemberId>,
    /// The sum of the links' delays, each of which is a round trip.
    pub delay_ms: u32,
    /// What is added to that when routes are compared, because some of its links have lately stalled.
    pub penalty_ms: u32,
    /// The rate of its thinnest link.
    pub bytes_per_s: u32,
}

impl Route {
    pub fn leads_to(&self, peer: MemberId) -> bool {
        self.hops.last() == Some(&peer)
    }

    pub fn delay(&self) -> Duration {
        Duration::from_millis(self.delay_ms.into())
    }

    pub fn cost(&self) -> u32 {
        self.delay_ms.saturating_add(self.penalty_ms)
    }

    /// This route, followed by one that begins at its end.
    pub fn then(&self, rest: &Route) -> Route {
        Route {
            hops: [&self.hops[..], &rest.hops].concat(),
            delay_ms: self.delay_ms.saturating_add(rest.delay_ms),
            penalty_ms: self.penalty_ms.saturating_add(rest.penalty_ms),
            bytes_per_s: self.bytes_per_s.min(rest.bytes_per_s),
        }
    }
}

impl<'a> Message<'a> {
    pub fn encode(&self, version: ClusterVersion) -> Bytes {
        codec::encode_message(KIND, version, self).into()
    }

    pub fn decode(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let (_, version, body) = codec::split_message(bytes)?;
        let message = codec::decode(version, body)?;
        let is_in_range = match &message {
            Self::Advert(Advert { sought, routes }) => {
                sought.len().max(routes.len()) <= PEERS_MAX
                    && routes.iter().all(|route| route.hops.len() < MEMBERS_MAX)
            }
            Self::Packet { onward, bytes, .. } => {
                onward.len() < MEMBERS_MAX && bytes.len() <= FORWARDED_PACKET_BYTES_MAX
            }
        };
        is_in_range.then_some(message).ok_or(Malformed::OutOfRange)
    }
}

/// What a message says, as one line for a trace.
pub fn describe(message: &[u8]) -> String {
    let ids = |ids: &[MemberId]| Vec::from_iter(ids.iter().map(|id| id.0));
    match Message::decode(message) {
        Ok(Message::Advert(Advert { sought, routes })) => {
            let routes = Vec::from_iter(routes.iter().map(|route| (ids(&route.hops), route.delay_ms)));
            format!("seeks {:?}, and has routes {routes:?}", ids(&sought))
        }
        Ok(Message::Packet { origin, onward, bytes }) => {
            format!("a packet of {} bytes from {origin}, to forward by {:?}", bytes.len(), ids(&onward))
        }
        Err(error) => error.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_messages() {
        quorumline_golden::check("forwarding", |page, version| {
            page.add_samples(|it: &Advert| Message::Advert(it.clone()).encode(version));
            let packet = Message::Packet { origin: MemberId(1), onward: vec![MemberId(2)], bytes: b"sealed" };
            page.add(&packet, packet.encode(version));
        });
    }
}
