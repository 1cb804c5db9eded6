use super::packet::{KEY_PACKETS, datagrams};
use super::*;
use crate::limits::LATE_PACKETS_MAX;

const SECRET: Secret = [7; 32];

fn packet(sealer: &mut Sealer, datagram: &'static [u8]) -> Vec<u8> {
    let mut packet = Vec::new();
    sealer.seal(&[Bytes::from_static(datagram).into()], 1438, 1, &mut packet).unwrap();
    packet
}

fn numbered(number: u64) -> Vec<u8> {
    let mut sealer = Sealer::new(&SECRET);
    sealer.next = number;
    packet(&mut sealer, b"datagram")
}

fn opens(opener: &mut Opener, packet: &[u8]) -> bool {
    opener.open(&mut packet.to_vec()).is_some()
}

/// The bytes were computed apart from this code, by Python's `cryptography`. Peers of other releases depend on them.
#[test]
fn a_packet_has_the_bytes_that_the_format_describes() {
    let hex = |packet: Vec<u8>| String::from_iter(packet.iter().map(|byte| format!("{byte:02x}")));
    assert_eq!(hex(numbered(1)), "181d5000000000019c242f52ccf30f239418c49130f92f7be18f1d0e0f097ac604a2");
    assert_eq!(
        hex(numbered(3 * KEY_PACKETS + 5)),
        "181d500000c000052c905f7c79f4b044677815e26064b565d4dd3807ac41c84c1edd"
    );
}

#[test]
fn a_packet_that_is_changed_cut_or_of_another_secret_is_refused_and_changes_nothing() {
    let (mut opener, packet) = (Opener::new(&SECRET), numbered(9));
    for bit in 0..8 * packet.len() {
        let mut changed = packet.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert!(!opens(&mut opener, &changed), "bit {bit}");
    }
    assert!((0..packet.len()).all(|length| !opens(&mut opener, &packet[..length])));
    assert!(!opens(&mut Opener::new(&[8; 32]), &packet));
    assert_eq!(Name::of(&packet), Some(opener.name));
    assert!(opens(&mut opener, &packet) && opens(&mut opener, &numbered(1)));
}

#[test]
fn each_packet_opens_once_in_any_order_and_across_keys_unless_it_is_too_old() {
    let mut opener = Opener::new(&SECRET);
    let (first, later) = (KEY_PACKETS + 1, 9 * KEY_PACKETS);
    let new = [2, 1, first, first - 2, first - 1, first + 1 - LATE_PACKETS_MAX, later, later - 1];
    for (index, number) in new.iter().enumerate() {
        assert!(opens(&mut opener, &numbered(*number)), "{number}");
        assert!(new[..=index].iter().all(|again| !opens(&mut opener, &numbered(*again))));
    }
    assert!(!opens(&mut opener, &numbered(later - LATE_PACKETS_MAX)));
}

#[test]
fn no_number_is_used_twice() {
    let mut sealer = Sealer::new(&SECRET);
    assert_ne!(packet(&mut sealer, b"same")[8..], packet(&mut sealer, b"same")[8..]);
    sealer.next = (1 << 40) - 1;
    assert!(opens(&mut Opener::new(&SECRET), &packet(&mut sealer, b"last")));
    assert!(sealer.seal(&[Bytes::from_static(b"more").into()], 1438, 1, &mut Vec::new()).is_none());
}

#[test]
fn a_burst_has_packets_of_one_size_but_the_last_and_stops_at_a_datagram_that_is_too_long() {
    let lengths = [1438, 1438, 1438, 1438, 700, 80, 1438, 0, 1437, 1439, 5];
    let all = Vec::from_iter(lengths.map(|length| Bytes::from(vec![length as u8; length])));
    let (mut sealer, mut opener) = (Sealer::new(&SECRET), Opener::new(&SECRET));
    let (mut out, mut arrived, mut sizes) = (Vec::new(), Vec::new(), Vec::new());
    let outgoing = Vec::from_iter(all.iter().cloned().map(Outgoing::from));
    while let Some(burst) = sealer.seal(&outgoing[arrived.len()..], 1438, 3, &mut out) {
        sizes.push(Vec::from_iter(out.chunks(burst.packet_bytes).map(<[u8]>::len)));
        for packet in out.chunks_mut(burst.packet_bytes) {
            arrived.extend(datagrams(opener.open(packet).unwrap()).map(Bytes::copy_from_slice));
        }
        out.clear();
    }
    assert_eq!(arrived, all[..9]);
    assert_eq!(sizes, [&[1464, 1464, 1464][..], &[1464, 808], &[1464, 26], &[1463]]);
}

#[test]
fn a_payload_ends_at_a_datagram_that_is_cut_short() {
    assert!(datagrams(&[0, 1, 7, 0, 0, 0, 2, 7]).eq([&[7][..], &[]]));
    assert_eq!(datagrams(&[0]).count(), 0);
}

#[test]
fn quic_gets_a_large_datagram_often_and_then_a_small_packet_and_otherwise_little() {
    let (mut samples, start) = (Samples::default(), Instant::now());
    let mut sample = |ms, lengths: &[usize]| {
        let burst = Vec::from_iter(lengths.iter().map(|length| Bytes::from(vec![0; *length]).into()));
        lengths[samples.take(start + Duration::from_millis(ms), &burst, 1438)..].to_vec()
    };
    assert!((0..600).filter(|ms| sample(*ms, &[200, 80]) == [200, 80]).eq([0, 250, 500]));
    assert!((600..630).filter(|ms| sample(*ms, &[1438, 1438, 200]) == [1438, 200]).eq([600, 610, 620]));
    assert!(sample(629, &[200]).is_empty());
    // These two share a packet.
    assert_eq!(sample(700, &[1300, 80]), [1300, 80]);
    assert!(sample(701, &[1438]).is_empty());
    assert_eq!(sample(702, &[1438, 200]), [200]);
    assert!(sample(703, &[200]).is_empty());
}
