use super::*;
use crate::limits::LATE_PACKETS_MAX;

/// A payload is sealed by the number of its packet at its end. A failure spoils it, as with a real cipher.
struct Key;

impl PacketKey for Key {
    fn decrypt(&self, number: u64, _: &[u8], payload: &mut BytesMut) -> Result<(), CryptoError> {
        let tag = payload.split_off(payload.len().saturating_sub(8));
        if tag[..] == number.to_be_bytes() { Ok(()) } else { Err(CryptoError) }
    }

    fn encrypt(&self, _: u64, _: &mut [u8], _: usize) {}

    fn tag_len(&self) -> usize {
        8
    }

    fn confidentiality_limit(&self) -> u64 {
        u64::MAX
    }

    fn integrity_limit(&self) -> u64 {
        u64::MAX
    }
}

const ONE_BYTE: u8 = 0x40;
const TWO_BYTES: u8 = 0x41;
const HANDSHAKE: u8 = 0xe1;

/// Who gets the datagram of a packet whose number QUIC takes to be `taken_for`.
fn arrive(late: &Late, header: u8, number: u64, taken_for: u64) -> &'static str {
    let mut payload = BytesMut::from(&[&[0x31, 1, 7][..], &number.to_be_bytes()].concat()[..]);
    match (late.decrypt(&Key, taken_for, &[header], &mut payload).is_ok(), &late.take()[..]) {
        (true, []) => "QUIC",
        (false, []) => "nobody",
        (false, [datagram]) if datagram[..] == [7] => "we",
        other => panic!("{other:?}"),
    }
}

#[test]
fn each_packet_is_delivered_once_by_quic_or_by_us() {
    let late = Late::default();
    let arrive = |number| arrive(&late, TWO_BYTES, number, number);
    assert_eq!([5, 1000, 872, 871, 871, 5].map(arrive), ["QUIC", "QUIC", "QUIC", "we", "nobody", "nobody"]);
    // The bits are used again, for packets that have not come.
    let max = LATE_PACKETS_MAX;
    assert_eq!([max + 900, 872, 901, 1000].map(arrive), ["QUIC", "nobody", "we", "nobody"]);
    assert_eq!([max + 5, max + 2000, max + 871, max + 872].map(arrive), ["we", "QUIC", "we", "we"]);
    assert_eq!([1 << 40, (1 << 40) - max + 1, (1 << 40) - max].map(arrive), ["QUIC", "we", "nobody"]);
}

#[test]
fn a_late_packet_that_carries_one_byte_of_its_number_is_recognised() {
    let late = Late::default();
    assert_eq!(arrive(&late, ONE_BYTE, 2000, 2000), "QUIC");
    assert_eq!(arrive(&late, ONE_BYTE, 2010 - 3 * 256, 2010), "we");
    assert_eq!(arrive(&late, ONE_BYTE, 2010 - 3 * 256, 2010), "nobody");
    assert_eq!(arrive(&late, ONE_BYTE, 2010, 2010), "QUIC");
}

#[test]
fn forged_packets_and_the_handshake_leave_the_window_alone() {
    let late = Late::default();
    assert_eq!(arrive(&late, ONE_BYTE, 1, 9000), "nobody");
    assert_eq!([9000, 1].map(|number| arrive(&late, HANDSHAKE, number, number)), ["QUIC"; 2]);
    assert!(late.0.lock().window.is_empty());
}

#[test]
fn datagrams_are_found_behind_other_frames_and_a_packet_that_is_cut_short_gives_only_whole_ones() {
    let frames: [&[u8]; 7] = [
        &[0x01, 0x1f],
        &[0x02, 0x41, 0x00, 9, 1, 3, 4, 5],
        &[0x03, 9, 9, 0, 3, 1, 1, 1],
        &[0x40, 0xaf, 1, 2, 3, 4],
        &[0x31, 2, b'a', b'b'],
        &[0x00, 0x00],
        &[0x30, b'c'],
    ];
    let packet = frames.concat();
    assert_eq!(datagrams(&packet), ["ab", "c"]);
    for length in 0..packet.len() - 4 {
        assert_eq!(datagrams(&packet[..length]), [""; 0]);
    }
    assert_eq!(datagrams(&[0x02, 1, 1, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1]), [""; 0]);
}

/// QUIC asks the key with which it sends.
#[test]
fn every_guess_counts_towards_the_limit_on_forgeries() {
    let keys =
        Late::default().watch(quinn_proto::crypto::KeyPair { local: Box::new(Key), remote: Box::new(Key) });
    assert_eq!(keys.local.integrity_limit(), u64::MAX / (1 + LATE_GUESSES_MAX as u64));
}
