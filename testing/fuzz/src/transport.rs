//! A link's datagrams: sources, repairs and reports. And the sealed packets that carry them.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use quorumline_flow::{Control, Links};
use quorumline_transport::sealed_packet::{self, Name, Opener, Sealer};
use rand::RngExt;

use crate::Dice;

pub fn datagrams(dice: &mut Dice) {
    let mut now = Duration::ZERO;
    // Two links, each to itself, so that its reports come back to its sender and reach the uplink's estimate too.
    let mut links = Links::new(1);
    (0..2).for_each(|peer| links.handle_connected(now, peer, 1438));
    for _ in 0..60 {
        if dice.is_spent() {
            break;
        }
        now += Duration::from_millis(*dice.pick(&[5, 0, 1, 60, 2_000]));
        let length = [0, 9, 200, 4_000][dice.world.random_range(0..4)];
        let mut message = Some(Bytes::from(vec![7; length]));
        let messages = Vec::from_iter(message.take_if(|message| message.len() <= 200));
        let control = (0..2).map(|peer| (peer, Control { messages: messages.clone(), status: Vec::new() }));
        let mut pulled = [message.clone(), message];
        let transmits = links.transmit(now, control.collect(), |peer: usize, _| pulled[peer].take());
        let datagrams = transmits.into_iter().flat_map(|sent| {
            sent.datagrams.into_iter().map(move |datagram| (sent.to, Bytes::from(datagram)))
        });
        for (peer, mut datagram) in datagrams {
            if dice.world.random_ratio(1, 5) {
                continue;
            }
            if dice.chance(0.3) {
                // The header is a small part of a full datagram, and most of what there is to decode.
                let rest = datagram.split_off(datagram.len().min(*dice.pick(&[16, 64, usize::MAX])));
                datagram = [dice.mangle(&datagram), rest].concat().into();
            }
            _ = links.handle_datagram(now, peer, now, datagram, &mut Vec::new());
        }
        _ = (links.next_transmit(), links.capacities(now).count(), links.stats());
    }
}

/// Packets arrive late, twice and mangled. Each that was sent opens exactly once, and nothing else does.
pub fn sealed_packets(dice: &mut Dice) {
    let secret = dice.world.random();
    let (mut sealer, mut opener) = (Sealer::new(&secret), Opener::new(&secret));
    let (mut sent, mut opened) = (Vec::new(), BTreeSet::new());
    for _ in 0..40 {
        if dice.is_spent() {
            break;
        }
        let count = 1 + dice.below(3);
        let datagrams =
            Vec::from_iter((0..count).map(|_| Bytes::from(vec![7; *dice.pick(&[0, 9, 700, 1438])])));
        let mut packet = Vec::new();
        let burst = sealer
            .seal(&Vec::from_iter(datagrams.iter().cloned().map(Into::into)), 1438, 1, &mut packet)
            .expect("the first datagram fits");
        sent.push((packet, datagrams[..burst.datagrams].to_vec()));

        let original = &dice.pick(&sent).0;
        let mut packet = if dice.chance(0.5) { dice.mangle(original).to_vec() } else { original.clone() };
        // A member can seal any payload.
        assert!(sealed_packet::datagrams(&packet).map(<[u8]>::len).sum::<usize>() <= packet.len());
        let new = sent.iter().position(|(it, _)| *it == packet).filter(|index| opened.insert(*index));
        assert!(new.is_none() || Name::of(&packet) == Some(opener.name));
        let found =
            opener.open(&mut packet).map(|it| sealed_packet::datagrams(it).map(Bytes::copy_from_slice));
        assert_eq!(found.map(Vec::from_iter).as_ref(), new.map(|index| &sent[index].1));
    }
}
