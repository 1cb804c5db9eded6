//! One connection's worth of packets, drawn from a seed: any frame at any level, replayed, reordered and joined, from
//! before the handshake's end until after a close or a reset, and from changing addresses.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Target;
use super::caller::*;

/// The token with which we reset a connection, once a frame has named it.
const TOKEN: [u8; 16] = [9; 16];

struct Draws(ChaCha8Rng);

impl Draws {
    fn below(&mut self, bound: usize) -> usize {
        self.0.random_range(..bound)
    }

    /// Mostly small, and sometimes at an edge.
    fn number(&mut self) -> u64 {
        match self.below(12) {
            0 => (1 << self.below(63)) - 1,
            1 => self.below(20_000) as u64,
            2..6 => self.below(6) as u64,
            _ => 0,
        }
    }

    fn parameters(&mut self) -> Vec<u8> {
        // The idle timeout, flow control, acknowledgements, connection IDs and datagrams.
        let kinds = [0x01, 0x04, 0x05, 0x08, 0x0a, 0x0b, 0x0e, 0x20, 0xff04_de1b];
        let chosen = Vec::from_iter(kinds.into_iter().filter(|_| self.below(4) == 0));
        let encode = |kind| {
            let value = varint(self.number().max(2));
            frame(&[kind, value.len() as u64], &value)
        };
        chosen.into_iter().flat_map(encode).collect()
    }

    /// `is_tame` keeps to frames that seldom end a connection, so that the others meet one with a history.
    fn frame(&mut self, level: Level, is_tame: bool) -> Vec<u8> {
        let ([a, b, c], length) = ([(); 3].map(|()| self.number()), self.below(40));
        let data = vec![self.below(256) as u8; length];
        let kinds = match (level == Level::Data, is_tame) {
            (false, true) => 2,
            (false, false) => 4,
            (true, true) => 8,
            (true, false) => 18,
        };
        match self.below(kinds) {
            0 => PING.into(),
            1 if is_tame => frame(&[0x02, a.min(1), b, 0, 0], &[]),
            1 => frame(&[0x03, a, b, 0, a.min(c), c, b, a], &[]),
            2 if is_tame => frame(&[0x0e, 0, a % 20_000, length as u64], &data),
            2 => frame(&[0x06, a, length as u64], &data),
            3 if !is_tame => CLOSE.into(),
            3 | 4 => frame(&[0x1a + (a & 1)], &b.to_be_bytes()),
            5 => frame(&[0x18, 1 + a % 4, b.min(1), 4], &[&[a as u8; 4], &TOKEN[..]].concat()),
            6 => frame(&[0x19, a % 3], &[]),
            7 => frame(&[0xaf, a, b, c.max(1000), self.number()], &[]),
            8 => frame(&[0x0e + (c & 1), a, b, length as u64], &data),
            9 => frame(&[0x04, a, b, c], &[]),
            10 => frame(&[[0x05, 0x11, 0x15][length % 3], a, b], &[]),
            11 => frame(&[[0x10, 0x12, 0x13, 0x14, 0x16, 0x19][length % 6], a], &[]),
            12 => frame(&[0x18, a, b.min(a), 4], &[&[c as u8; 4], &TOKEN[..]].concat()),
            13 => frame(&[[0x07, 0x31][length % 2], length as u64], &data),
            14 => frame(&[0x1d, a, length as u64], &data),
            15 => frame(&[0x1e + (a & 1)], &[]),
            16 => frame(&[0xaf, a, b, c, self.number()], &[]),
            _ => data,
        }
    }
}

pub fn play(target: &Target, seed: u64) {
    let mut draws = Draws(ChaCha8Rng::seed_from_u64(seed));
    let parameters = if draws.below(3) == 0 { draws.parameters() } else { Vec::new() };
    let mut caller = Caller::new(&target.address, &target.tls, &parameters);
    // Without a pause the port would ignore most of these handshakes.
    std::thread::sleep(quorumline_transport::HANDSHAKE_SPACING * 3);
    if draws.below(8) == 0 || !caller.greet(2) {
        let frames = [caller.tls_frame(Level::Initial), draws.frame(Level::Initial, false)];
        caller.send_initial(&frames[draws.below(2)..].concat(), 1200);
    }
    let (finish_at, tame_until) = (draws.below(3) * draws.below(20), draws.below(60));
    let (mut sent, mut datagram) = (Vec::<Vec<u8>>::new(), Vec::new());
    for step in 0..80 {
        let is_tame = step < tame_until;
        let levels = [Level::Initial, Level::Handshake, Level::Data, Level::Data, Level::Data];
        let level =
            Some(levels[draws.below(5)]).filter(|level| caller.has_keys(*level)).unwrap_or(Level::Initial);
        let packet = match draws.below(16) {
            _ if step == finish_at && caller.has_keys(Level::Data) => {
                caller.finish_handshake();
                continue;
            }
            0 | 1 if !sent.is_empty() => sent[draws.below(sent.len())].clone(),
            2 if !is_tame => [&[0x40], &*caller.their_id, &[0; 20], &TOKEN].concat(),
            3 if level != Level::Data => caller.packet(level, 0, &caller.tls_frame(level)),
            // A long header's next two bits are its type, so these make 0-RTT and Retry packets too.
            4 if !is_tame => caller.packet(level, [RESERVED_BIT, KEY_PHASE_BIT, 0x10][draws.below(3)], PING),
            _ => {
                caller.number += [0, 0, 1, 200][draws.below(4)];
                let frames = Vec::from_iter((0..=draws.below(3)).flat_map(|_| draws.frame(level, is_tame)));
                caller.packet(level, 0, &frames)
            }
        };
        // Some packets are held back until they are replayed, and some share a datagram with the next.
        if draws.below(8) > 0 {
            datagram.extend(&packet);
        }
        if level == Level::Data || draws.below(3) > 0 {
            caller.send(&std::mem::take(&mut datagram));
        }
        sent.push(packet);
        if step > finish_at && draws.below(20) == 0 {
            caller.change_address();
        }
    }
}
