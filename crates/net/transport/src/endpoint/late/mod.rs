//! Delivers the datagrams of packets that come too late for QUIC.
//!
//! QUIC remembers which of the last 128 packets it has seen, and drops any older one as a possible duplicate. At
//! 20 Mbit/s that is a packet that was overtaken by 70 ms. So live connections remember a longer window themselves, at
//! the one place where QUIC shows a packet to its caller, which is decryption. If a packet is authentic, new and too old
//! for QUIC, we take its datagrams, and tell QUIC that it did not decrypt. Its other frames are lost, as they would have been.
//!
//! No packet waits for another, and a connection's window takes 4 KiB once its peer has sent a packet with the final keys.

mod session;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use bytes::{Buf, Bytes, BytesMut};
use parking_lot::Mutex;
use quinn_proto::VarInt;
use quinn_proto::coding::Codec;
use quinn_proto::crypto::{CryptoError, PacketKey};

pub use self::session::{Patient, protocol_of};
use super::window::Window;
use crate::limits::LATE_GUESSES_MAX;

/// How far behind the newest packet QUIC still takes one.
const QUIC_WINDOW_PACKETS: u64 = 128;

/// What one connection's keys share.
#[derive(Clone, Default)]
pub struct Late(Arc<Mutex<Arrived>>);

#[derive(Default)]
struct Arrived {
    window: Window,
    datagrams: Vec<Bytes>,
}

impl Late {
    /// The datagrams of the late packet that the connection has just been given. Call it after each packet.
    pub fn take(&self) -> Vec<Bytes> {
        std::mem::take(&mut self.0.lock().datagrams)
    }

    fn decrypt(
        &self,
        key: &dyn PacketKey,
        number: u64,
        header: &[u8],
        payload: &mut BytesMut,
    ) -> Result<(), CryptoError> {
        // A long header is the handshake's, which numbers its packets apart.
        let Some(first) = header.first().filter(|first| *first & 0x80 == 0) else {
            return key.decrypt(number, header, payload);
        };
        let Arrived { window, datagrams: taken } = &mut *self.0.lock();
        // A packet may carry only the last byte of its number, which QUIC takes for the nearest number that ends so.
        let earlier = (1..).map_while(|steps| number.checked_sub(256 * steps).filter(|_| first & 3 == 0));
        let earlier = earlier.take(LATE_GUESSES_MAX).filter(|guess| window.has_missed(*guess));
        let mut guesses = earlier.collect::<Vec<_>>().into_iter();
        // A failed attempt spoils the payload.
        let (sealed, mut guess) = ((guesses.len() > 0).then(|| payload.clone()), number);
        while key.decrypt(guess, header, payload).is_err() {
            (guess, *payload) = guesses.next().zip(sealed.clone()).ok_or(CryptoError)?;
        }
        let is_late = guess != number || guess + QUIC_WINDOW_PACKETS < window.newest();
        if is_late && window.has_missed(guess) {
            *taken = datagrams(payload);
        }
        window.insert(guess);
        if is_late { Err(CryptoError) } else { Ok(()) }
    }
}

/// The datagrams among a packet's frames, up to the first frame that a live connection does not send all the time.
fn datagrams(mut frames: &[u8]) -> Vec<Bytes> {
    let mut datagrams = Vec::new();
    while read_frame(&mut frames, &mut datagrams).is_some() {}
    datagrams
}

/// The frames are those of RFC 9000, RFC 9221 and the extension for the frequency of acknowledgements.
fn read_frame(frames: &mut &[u8], datagrams: &mut Vec<Bytes>) -> Option<()> {
    const PADDING: u64 = 0x00;
    const PING: u64 = 0x01;
    const ACK: u64 = 0x02;
    const ACK_WITH_ECN: u64 = 0x03;
    const IMMEDIATE_ACK: u64 = 0x1f;
    const LAST_DATAGRAM: u64 = 0x30;
    const DATAGRAM: u64 = 0x31;
    const ACK_FREQUENCY: u64 = 0xaf;
    let number = |frames: &mut &[u8]| VarInt::decode(frames).ok().map(u64::from);
    let skip = |frames: &mut &[u8], count: u64| (0..count).try_for_each(|_| number(frames).map(drop));
    match number(frames)? {
        PADDING | PING | IMMEDIATE_ACK => Some(()),
        ACK_FREQUENCY => skip(frames, 4),
        kind @ (ACK | ACK_WITH_ECN) => {
            skip(frames, 2)?;
            let ranges = number(frames)?;
            skip(frames, 1 + 2 * ranges + if kind == ACK { 0 } else { 3 })
        }
        kind @ (LAST_DATAGRAM | DATAGRAM) => {
            let length = if kind == DATAGRAM { number(frames)?.try_into().ok()? } else { frames.len() };
            (length <= frames.len()).then(|| datagrams.push(frames.copy_to_bytes(length)))
        }
        _ => None,
    }
}
