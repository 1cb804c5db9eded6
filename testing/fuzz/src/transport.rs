//! Live datagrams: sources, repairs and reports. Bulk requests have no framing but QUIC's, and carry `transfers`.

use std::time::Duration;

use bytes::Bytes;
use quorumline_flow::Link;
use rand::RngExt;

use crate::Dice;

pub fn datagrams(dice: &mut Dice) {
    let mut now = Duration::ZERO;
    // A link to itself, so that its reports come back to its sender.
    let mut link = Link::new(now, 1);
    link.handle_connection(Some(1438));
    for _ in 0..60 {
        if dice.is_spent() {
            break;
        }
        now += Duration::from_millis(*dice.pick(&[5, 0, 1, 60, 2_000]));
        let length = [0, 9, 200, 4_000][dice.world.random_range(0..4)];
        let mut message = Some(Bytes::from(vec![7; length]));
        let control = Vec::from_iter(message.take_if(|message| message.len() <= 200));
        for mut datagram in link.transmit(now, control, |_| message.take()) {
            if dice.world.random_ratio(1, 5) {
                continue;
            }
            if dice.chance(0.3) {
                // The header is a small part of a full datagram, and most of what there is to decode.
                let rest = datagram.split_off(datagram.len().min(*dice.pick(&[16, 64, usize::MAX])));
                datagram = [dice.mangle(&datagram), rest].concat().into();
            }
            _ = link.handle_datagram(now, now, datagram, &mut Vec::new());
        }
        _ = (link.next_transmit(), link.room(now), link.stats());
    }
}
