//! Calls over UDP: the datagrams, and the frames on TCP. A client with a valid certificate has the token, and may send anything.

use std::time::Duration;

use quorumline_shortcut::limits::{DATAGRAM_BYTES_MAX, WINDOW_BYTES_MAX};
use quorumline_shortcut::{Crossed, Shortcut, Side};
use rand::RngExt;

use crate::Dice;

pub fn calls_over_udp(dice: &mut Dice) {
    let (mut now, mut crossed, mut datagram) = (Duration::ZERO, Crossed::default(), Vec::new());
    crossed.extend(b"handshake");
    let mut ends =
        [Side::Client, Side::Server].map(|side| Shortcut::new(side, 1, crossed.clone(), crossed.clone()));
    for step in 0..120 {
        if dice.is_spent() {
            break;
        }
        now += Duration::from_millis(*dice.pick(&[5, 5, 5, 0, 1, 13, 30, 300]));
        let [ours, theirs] = ends.get_disjoint_mut([step % 2, 1 - step % 2]).expect("two ends");
        ours.hurry(now);
        ours.write(&vec![0xff; [0, 9, 1_200, 12_000][dice.world.random_range(0..4)].min(ours.room())]);
        while ours.poll_datagram(now, &mut datagram) {
            assert!(datagram.len() <= DATAGRAM_BYTES_MAX);
            if dice.world.random_ratio(1, 8) {
                continue;
            }
            let sent = if dice.chance(0.1) { mangle(dice, &datagram, 9) } else { datagram.clone() };
            theirs.handle_datagram(now, &sent);
        }
        while let output @ [_, ..] = ours.tcp_output(now) {
            let count = output.len();
            let sent = if dice.chance(0.03) { mangle(dice, output, 0) } else { output.to_vec() };
            ours.handle_tcp_written(count);
            if theirs.handle_tcp(now, &sent).is_err() {
                return;
            }
        }
        theirs.consume(now, dice.world.random_range(0..=theirs.readable().len()));
        assert!(ours.next_tick(now).is_none_or(|tick| tick > now), "its task would spin");
        assert!(theirs.memory_bytes() < 6 * WINDOW_BYTES_MAX as usize);
    }
}

/// The header is most of what there is to decode. The first bytes are `spared`, since they only name the connection.
fn mangle(dice: &mut Dice, bytes: &[u8], spared: usize) -> Vec<u8> {
    let (header, rest) = bytes.split_at(bytes.len().min(*dice.pick(&[20, 48, 88])));
    [&header[..spared], &dice.mangle(&header[spared..]), rest].concat()
}
