//! The messages that strategies exchange. Each supersedes all earlier ones of its kind, so lost messages are not
//! resent.

use std::time::Duration;

use quorumline_agreement::limits::{LANES_MAX, PEERS_MAX};
use quorumline_agreement::{Malformed, MemberId, Prefix};
use quorumline_version::ClusterVersion;
use quorumline_version::codec::{self, Since};
use serde::{Deserialize, Serialize};

const HEARTBEAT: u8 = 0;
const MEASUREMENTS: u8 = 1;

#[derive(Debug)]
pub(crate) enum Message {
    Heartbeat(Heartbeat),
    Measurements(Measurements),
}

/// Goes with every transmission.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub sent: Stamp,
    /// The next heartbeat will follow within this time.
    #[serde(with = "micros")]
    pub next_within: Duration,
    /// The receiver's last stamp plus the time that we have held it, from which it measures the round trip.
    pub echo: Option<Stamp>,
    /// The sender has unapplied work, and wants frequent heartbeats so that a failure shows early.
    pub working: bool,
    /// The sender has caught up, and could open slots.
    pub current: bool,
    /// The peers that the sender suspects.
    pub suspects: Vec<MemberId>,
    /// How much longer than this message the batches of the sender's lane may take, because peers pass them on.
    #[serde(with = "micros")]
    pub detour: Duration,
    /// The first batch of that lane which has yet to leave for the receiver, if any is waiting.
    pub unsent: Option<u64>,
    /// For each lane, the first batch that the sender has under way to the receiver, or will send next.
    pub owed: Vec<Prefix>,
    /// The lanes that the receiver should pass on as they arrive.
    pub relay: Vec<RelayOrder>,
    /// Another peer supplies the sender with the receiver's lane, so the receiver should not.
    pub declines_lane: bool,
    /// The sender's budget for hedges is ample, so the receiver may send it the end of a lane whose owner both have lost.
    pub welcomes_hedges: bool,
}

/// Names the receiver as a supplier of a lane, from this count on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RelayOrder {
    pub from: Prefix,
    /// The lane's owner goes on sending it too.
    pub is_hedge: bool,
}

/// A time on the clock of one process.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Stamp {
    /// Drawn at each start, since the clock starts again too.
    #[serde(with = "postcard::fixint::le")]
    pub clock: u32,
    #[serde(with = "micros")]
    pub time: Duration,
}

/// What changes slowly, and is sent a few times a second.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Measurements {
    /// Its links to the members that it hears.
    pub links: Vec<LinkMeasurement>,
    pub sync_us: u32,
    pub commands_per_s: u32,
    pub strain: Since<5, Strain>,
}

/// It leaves out what an earlier cluster version does not send.
impl std::fmt::Debug for Measurements {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self { links, sync_us, commands_per_s, strain: Since(strain) } = self;
        let mut fields = formatter.debug_struct("Measurements");
        fields.field("links", links).field("sync_us", sync_us).field("commands_per_s", commands_per_s);
        if *strain != Strain::default() {
            fields.field("strain", strain);
        }
        fields.finish()
    }
}

/// What a replica's disk has to bear. Its peers admit appends by that of a majority.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Strain {
    /// The part of a sync of the WAL that fewer bytes would not shorten.
    pub sync_latency_ms: u16,
    /// See [`Agreement::unstored_bytes`](quorumline_agreement::Agreement::unstored_bytes).
    pub unstored_mib: Option<u16>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LinkMeasurement {
    pub to: MemberId,
    #[serde(with = "micros")]
    pub round_trip: Duration,
    /// How long a batch waits at the sender for room on the link.
    #[serde(with = "micros")]
    pub wait: Duration,
    pub headroom: Headroom,
}

/// What a link has left, which takes the sender's uplink and the receiver's downlink into account.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Headroom {
    /// How much more it would carry, in kilobytes a second.
    pub idle_kb_per_s: u32,
    /// It is so full that the sender saves on statuses and error correction.
    pub is_busy: bool,
}

impl Default for Headroom {
    /// An unmeasured link is assumed to have unlimited headroom.
    fn default() -> Self {
        Self { idle_kb_per_s: u32::MAX, is_busy: false }
    }
}

impl Measurements {
    pub fn link_to(&self, to: MemberId) -> Option<&LinkMeasurement> {
        self.links.iter().find(|link| link.to == to)
    }
}

impl Message {
    pub fn encode(&self, version: ClusterVersion) -> Vec<u8> {
        match self {
            Self::Heartbeat(heartbeat) => codec::encode_message(HEARTBEAT, version, heartbeat),
            Self::Measurements(measurements) => codec::encode_message(MEASUREMENTS, version, measurements),
        }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        let message = match codec::split_message(bytes)? {
            (HEARTBEAT, version, body) => Self::Heartbeat(codec::decode(version, body)?),
            (MEASUREMENTS, version, body) => Self::Measurements(codec::decode(version, body)?),
            _ => return Err(Malformed::Garbled),
        };
        let in_range = match &message {
            Self::Heartbeat(beat) => {
                beat.relay.len().max(beat.owed.len()) <= LANES_MAX && beat.suspects.len() <= PEERS_MAX
            }
            Self::Measurements(measured) => measured.links.len() <= PEERS_MAX,
        };
        in_range.then_some(message).ok_or(Malformed::OutOfRange)
    }
}

/// What a strategy's message says, as one line for a trace.
pub fn describe(message: &[u8]) -> String {
    match Message::decode(message) {
        Ok(Message::Heartbeat(Heartbeat { working, current, suspects, relay, .. })) => {
            let suspects: Vec<_> = suspects.iter().map(|id| id.0).collect();
            let relay: Vec<_> =
                relay.iter().map(|lane| (lane.from.incarnation.member.0, lane.from.count)).collect();
            format!("heartbeat: working {working}, current {current}, suspects {suspects:?}, relay {relay:?}")
        }
        Ok(Message::Measurements(measured)) => {
            format!("measurements: {} commands/s", measured.commands_per_s)
        }
        Err(error) => error.to_string(),
    }
}

/// A duration as microseconds, which is half the size of serde's own form.
mod micros {
    use std::time::Duration;

    use quorumline_agreement::limits::COUNTER_MAX;
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(duration: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u64(duration.as_micros() as u64)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
        let micros = u64::deserialize(deserializer)?;
        (micros <= COUNTER_MAX)
            .then(|| Duration::from_micros(micros))
            .ok_or_else(|| D::Error::custom("too large"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_messages() {
        quorumline_golden::check("strategy", |page, version| {
            page.add_samples(|it: &Heartbeat| Message::Heartbeat(it.clone()).encode(version));
            page.add_samples(|it: &Measurements| Message::Measurements(it.clone()).encode(version));
        });
    }
}
