//! Live datagrams: sources, repairs and reports. Bulk requests have no framing but QUIC's, and carry `transfers`.

use std::time::{Duration, Instant};

use bytes::Bytes;
use quorumline_transport::live::{Receiver, Sender};
use rand::RngExt;

use crate::Dice;

pub fn datagrams(dice: &mut Dice) {
    let mut now = Instant::now();
    // A link to itself, so that its reports come back to its sender.
    let (mut sender, mut receiver) = (Sender::new(now), Receiver::new(now));
    for _ in 0..60 {
        if dice.is_spent() {
            break;
        }
        now += Duration::from_millis(*dice.pick(&[5, 0, 1, 60, 2_000]));
        let length = [0, 9, 200, 4_000][dice.world.random_range(0..4)];
        let mut datagrams = sender.send(now, &mut vec![Bytes::from(vec![7; length])], 1438);
        datagrams.extend(receiver.poll_report(now));
        datagrams.extend(dice.world.random_ratio(1, 10).then(|| sender.probe(now)));
        for mut datagram in datagrams {
            if dice.world.random_ratio(1, 5) {
                continue;
            }
            if dice.chance(0.3) {
                // The header is a small part of a full datagram, and most of what there is to decode.
                let rest = datagram.split_off(datagram.len().min(*dice.pick(&[12, 32, usize::MAX])));
                datagram = [dice.mangle(&datagram), rest].concat().into();
            }
            if let Ok(Some(report)) = receiver.handle_datagram(now, datagram, &mut Vec::new()) {
                sender.handle_report(now, report);
            }
        }
        _ = (sender.next_send(), sender.loss(), sender.capacity_bytes_per_s(), sender.silence(now));
    }
}
