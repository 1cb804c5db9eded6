//! The two ends of a tunnel: control messages to datagrams, and back.
//!
//! A datagram is `process: u32, number: u32, symbol`, with the symbols of a link. It needs no error correction or
//! reports of its own, since each link on its route has both.

use std::time::Duration;

use bytes::{Buf, Bytes};
use quorumline_agreement::Malformed;
use quorumline_flow::limits::DATAGRAM_BYTES_MIN;
use quorumline_flow::{Control, Unpacker, pack};

use super::bounds::Bucket;
use crate::limits::{TUNNEL_KEPT_BYTES_MAX, TUNNEL_STATUS_SPACING_MAX};

/// About what encryption and forwarding add to a datagram.
const OVERHEAD_BYTES: usize = 48;

#[derive(Default)]
pub struct Entrance {
    next_number: u32,
    messages: Bucket,
    /// When the last status was sent, and how long the next must wait after it.
    status_at: Duration,
    status_spacing: Duration,
}

impl Entrance {
    /// The datagrams for as much of `control` as fits this rate. Statuses get half of it, and each makes up for the earlier ones.
    pub fn send(&mut self, now: Duration, process: u32, control: &Control, bytes_per_s: f64) -> Vec<Bytes> {
        let size = |messages: &[Bytes]| OVERHEAD_BYTES + messages.iter().map(Bytes::len).sum::<usize>();
        let mut messages = Vec::new();
        if !control.messages.is_empty() && self.messages.take(now, size(&control.messages), bytes_per_s / 2.0)
        {
            messages.extend_from_slice(&control.messages);
        }
        if !control.status.is_empty() && now >= self.status_at + self.status_spacing {
            let spacing = Duration::from_secs_f64(size(&control.status) as f64 / (bytes_per_s / 2.0));
            (self.status_at, self.status_spacing) = (now, spacing.min(TUNNEL_STATUS_SPACING_MAX));
            messages.extend_from_slice(&control.status);
        }
        pack(messages, DATAGRAM_BYTES_MIN, || {
            let number = self.next_number;
            self.next_number = number.wrapping_add(1);
            (u64::from(process) << 32 | u64::from(number)).to_be_bytes()
        })
    }

    pub fn status_spacing(&self) -> Duration {
        self.status_spacing
    }
}

#[derive(Default)]
pub struct Exit {
    process: u32,
    unpacker: Unpacker,
}

impl Exit {
    /// Adds the messages that this datagram completes, and returns the number that names its sender's process.
    pub fn unpack(&mut self, mut datagram: Bytes, messages: &mut Vec<Bytes>) -> Result<u32, Malformed> {
        let header = datagram.try_get_u64().map_err(|_| Malformed::Garbled)?;
        let (process, number) = ((header >> 32) as u32, header as u32);
        if process != self.process {
            *self = Self { process, ..Self::default() };
        }
        self.unpacker.unpack(number.into(), datagram, messages).map_err(|_| Malformed::Garbled)?;
        while self.unpacker.kept_bytes() > TUNNEL_KEPT_BYTES_MAX {
            self.unpacker.forget_oldest();
        }
        Ok(process)
    }
}
