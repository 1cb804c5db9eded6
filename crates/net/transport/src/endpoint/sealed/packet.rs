//! The format of a sealed packet, and its cryptography.
//!
//! ```text
//! header   0: 2 bits, name: 22 bits, number: 40 bits
//! payload  (length: u16, datagram)*, encrypted
//! tag      16 bytes
//! ```
//!
//! Each direction of a connection has a secret of its own, which TLS exports (RFC 8446, 7.5). HKDF derives from it the name, by
//! which the receiver finds the connection, and a key for each [`KEY_PACKETS`] numbers. The cipher is AES-256-GCM, with the
//! header as associated data and the number as the nonce. Numbers begin at 1 and only rise, so no nonce is used twice.

use quorumline_flow::Outgoing;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce};
use ring::hkdf::{HKDF_SHA256, Prk};

use crate::endpoint::window::Window;

const HEADER_BYTES: usize = 8;
const LENGTH_BYTES: usize = 2;
const TAG_BYTES: usize = 16;
/// What a packet adds to one datagram. It is less than QUIC allows for, so a datagram that fits there fits here.
const OVERHEAD_BYTES: usize = HEADER_BYTES + LENGTH_BYTES + TAG_BYTES;

const NAME_BITS: u32 = 22;
const NUMBER_BITS: u32 = 40;
/// Half of what RFC 9001 (6.6) allows one key of this cipher.
pub(super) const KEY_PACKETS: u64 = 1 << 22;

pub type Secret = [u8; 32];

/// Tells the connections of one port apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name(u32);

impl Name {
    /// `None` for a packet of QUIC's, in which one of the first two bits is set.
    pub fn of(packet: &[u8]) -> Option<Name> {
        let name = (u64::from_be_bytes(*packet.first_chunk()?) >> NUMBER_BITS) as u32;
        (name >> NAME_BITS == 0).then_some(Name(name))
    }
}

/// One key, and which packets it is for.
struct Key {
    epoch: u64,
    cipher: LessSafeKey,
}

impl Key {
    fn derive(secret: &Prk, epoch: u64) -> Key {
        let label = [b"key".as_slice(), &epoch.to_be_bytes()];
        let key = secret.expand(&label, &AES_256_GCM).expect("a key is short enough");
        Key { epoch, cipher: LessSafeKey::new(key.into()) }
    }
}

fn expand(secret: &Secret) -> (Prk, Name) {
    let (secret, mut bytes) = (Prk::new_less_safe(HKDF_SHA256, secret), [0; 32]);
    secret.expand(&[b"name"], HKDF_SHA256).and_then(|it| it.fill(&mut bytes)).expect("it is one hash long");
    let [a, b, c, d, ..] = bytes;
    (secret, Name(u32::from_be_bytes([a, b, c, d]) >> (32 - NAME_BITS)))
}

fn nonce(number: u64) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[NONCE_LEN - 8..].copy_from_slice(&number.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

/// Packets that the kernel takes in one call: all but the last have one size.
pub struct Burst {
    pub datagrams: usize,
    pub packets: usize,
    pub packet_bytes: usize,
}

pub struct Sealer {
    secret: Prk,
    name: Name,
    key: Key,
    pub(super) next: u64,
}

impl Sealer {
    pub fn new(secret: &Secret) -> Sealer {
        let (secret, name) = expand(secret);
        Sealer { key: Key::derive(&secret, 0), secret, name, next: 1 }
    }

    /// Adds to `out` up to `packets_max` packets with the first of these datagrams. Small ones share a packet. It stops at one
    /// that is longer than `datagram_bytes`, and for good once the numbers have run out.
    pub fn seal(
        &mut self,
        datagrams: &[Outgoing],
        datagram_bytes: usize,
        packets_max: usize,
        out: &mut Vec<u8>,
    ) -> Option<Burst> {
        let mut burst = Burst { datagrams: 0, packets: 0, packet_bytes: 0 };
        while burst.packets < packets_max && self.next >> NUMBER_BITS == 0 {
            let rest = &datagrams[burst.datagrams..];
            let sizes = rest.iter().scan(HEADER_BYTES + TAG_BYTES, |bytes, datagram| {
                *bytes += LENGTH_BYTES + datagram.bytes();
                (*bytes <= datagram_bytes + OVERHEAD_BYTES).then_some(*bytes)
            });
            let Some((count, bytes)) = (1..).zip(sizes).last() else { break };
            if burst.packets == 0 {
                burst.packet_bytes = bytes;
            } else if bytes > burst.packet_bytes {
                break;
            }
            self.seal_packet(&rest[..count], out);
            (burst.datagrams, burst.packets) = (burst.datagrams + count, burst.packets + 1);
            if bytes < burst.packet_bytes {
                break;
            }
        }
        (burst.packets > 0).then_some(burst)
    }

    fn seal_packet(&mut self, datagrams: &[Outgoing], out: &mut Vec<u8>) {
        let number = self.next;
        self.next += 1;
        if self.key.epoch != number / KEY_PACKETS {
            self.key = Key::derive(&self.secret, number / KEY_PACKETS);
        }
        let header = (u64::from(self.name.0) << NUMBER_BITS | number).to_be_bytes();
        out.extend_from_slice(&header);
        let start = out.len();
        for datagram in datagrams {
            out.extend_from_slice(&(datagram.bytes() as u16).to_be_bytes());
            datagram.write(out);
        }
        let tag =
            self.key.cipher.seal_in_place_separate_tag(nonce(number), Aad::from(header), &mut out[start..]);
        out.extend_from_slice(tag.expect("a packet is short enough").as_ref());
    }
}

pub struct Opener {
    secret: Prk,
    pub name: Name,
    /// That of the newest packet. Any other is derived for each packet that needs it.
    key: Key,
    window: Window,
}

impl Opener {
    pub fn new(secret: &Secret) -> Opener {
        let (secret, name) = expand(secret);
        Opener { key: Key::derive(&secret, 0), secret, name, window: Window::default() }
    }

    /// Decrypts a packet in place, and returns its payload if it is authentic and new. Any other packet changes nothing.
    pub fn open<'a>(&mut self, packet: &'a mut [u8]) -> Option<&'a [u8]> {
        let (header, sealed) = packet.split_first_chunk_mut::<HEADER_BYTES>()?;
        let number = u64::from_be_bytes(*header) % (1 << NUMBER_BITS);
        if number <= self.window.newest() && !self.window.has_missed(number) {
            return None;
        }
        let epoch = number / KEY_PACKETS;
        let other = (epoch != self.key.epoch).then(|| Box::new(Key::derive(&self.secret, epoch)));
        let cipher = &other.as_deref().unwrap_or(&self.key).cipher;
        let payload = cipher.open_in_place(nonce(number), Aad::from(*header), sealed).ok()?;
        self.window.insert(number);
        if let Some(later) = other.filter(|other| other.epoch > self.key.epoch) {
            self.key = *later;
        }
        Some(payload)
    }
}

/// The datagrams in a payload, up to the first that is cut short.
pub fn datagrams(mut payload: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (length, rest) = payload.split_first_chunk()?;
        let datagram;
        (datagram, payload) = rest.split_at_checked(u16::from_be_bytes(*length).into())?;
        Some(datagram)
    })
}
