//! The entries that a source has compressed for a follower.

use bytes::Bytes;
use prost::Message;
use quorumline_api::limits::MESSAGE_BYTES_MAX;
use quorumline_api::subscribe_response::Part;
use quorumline_api::{Code, Error, SubscribeResponse};

/// The response as it would have come without packs. It may be no larger than that could have been.
pub fn unpack_entries(mut response: SubscribeResponse) -> Result<SubscribeResponse, Error> {
    let (mut bytes_left, is_mixed) =
        (MESSAGE_BYTES_MAX, !response.packs.is_empty() && !response.entries.is_empty());
    for pack in std::mem::take(&mut response.packs) {
        let garbled = || Error::new(Code::Unavailable, "the source sent a garbled pack of entries");
        let plain = quorumline_pack::unpack(&pack, bytes_left).map_err(|_| garbled())?;
        bytes_left -= plain.len();
        response
            .entries
            .extend(SubscribeResponse::decode(Bytes::from(plain)).map_err(|_| garbled())?.entries);
    }
    if is_mixed && response.part() == Part::Tail {
        response.entries.sort_by_key(|entry| entry.position);
    }
    Ok(response)
}

#[cfg(test)]
mod tests {
    use quorumline_api::Entry;
    use quorumline_pack::{Item, pack};

    use super::*;

    fn entries(positions: &[u64], bytes: usize) -> Vec<Entry> {
        positions
            .iter()
            .map(|&position| Entry { position, value: vec![7; bytes].into(), ..Entry::default() })
            .collect()
    }

    fn packed(entries: Vec<Entry>) -> Bytes {
        let bytes = &SubscribeResponse { entries, ..Default::default() }.encode_to_vec();
        pack([Item { author: b"a", bytes }]).unwrap().into()
    }

    #[test]
    fn packed_and_plain_entries_go_together_by_position() {
        let packs = vec![packed(entries(&[1, 2], 500)), packed(entries(&[5], 500))];
        let response = SubscribeResponse { entries: entries(&[3, 6], 500), packs, ..Default::default() };
        let whole = SubscribeResponse { entries: entries(&[1, 2, 3, 5, 6], 500), ..Default::default() };
        assert_eq!(unpack_entries(response).unwrap(), whole);
    }

    #[test]
    fn packs_that_are_garbled_or_swell_beyond_a_message_end_the_call() {
        let large = packed(entries(&[1], MESSAGE_BYTES_MAX / 2));
        for packs in [vec![large.slice(1..)], vec![large.clone(), large]] {
            let error = unpack_entries(SubscribeResponse { packs, ..Default::default() }).unwrap_err();
            assert_eq!(error.code(), Code::Unavailable);
        }
    }
}
