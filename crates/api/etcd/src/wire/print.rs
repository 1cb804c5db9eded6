//! Turns an encoded message into JSON, piece by piece. Decoded by reflection, a whole one could take thirty times its size.

use std::iter::{from_fn, once};

use bytes::Bytes;
use prost::encoding::{DecodeContext, decode_key, decode_varint, skip_field};
use prost_reflect::{DynamicMessage, FieldDescriptor, Kind, MessageDescriptor, SerializeOptions};

use crate::limits::JSON_PIECE_BYTES;

const OURS: &str = "it was just encoded";

type Pieces = Box<dyn Iterator<Item = Vec<u8>> + Send>;

pub fn pieces(message: MessageDescriptor, mut encoded: Bytes) -> Pieces {
    if encoded.len() <= JSON_PIECE_BYTES {
        return Box::new(once(whole(message, encoded)));
    }
    let mut last = None;
    let fields = from_fn(move || {
        let (number, bytes) = take_field(&mut encoded)?;
        let field = message.get_field(number).expect(OURS);
        let before = match last.replace(number) {
            Some(last) if last == number => ",".into(),
            last => {
                let (start, list) =
                    (if last.is_none() { "{" } else { "," }, if field.is_list() { "[" } else { "" });
                format!("{start}\"{}\":{list}", field.name())
            }
        };
        let next = decode_key(&mut &encoded[..]).ok().map(|(next, _)| next);
        let ends =
            [(field.is_list() && next != Some(number)).then_some(b']'), next.is_none().then_some(b'}')];
        Some(
            once(before.into_bytes())
                .chain(value(&field, bytes))
                .chain(once(ends.into_iter().flatten().collect())),
        )
    });
    Box::new(fields.flatten())
}

/// The next pieces, until they have so many bytes.
pub fn join(pieces: &mut Pieces, bytes: usize) -> Vec<u8> {
    let mut text = pieces.next().unwrap_or_default();
    while text.len() < bytes
        && let Some(piece) = pieces.next()
    {
        text.extend(piece);
    }
    text
}

/// Its number, and all its bytes. Each item of a list is a field of its own.
fn take_field(encoded: &mut Bytes) -> Option<(u32, Bytes)> {
    let mut rest = &encoded[..];
    let (number, wire_type) = decode_key(&mut rest).ok()?;
    skip_field(wire_type, number, &mut rest, DecodeContext::default()).expect(OURS);
    Some((number, encoded.split_to(encoded.len() - rest.len())))
}

fn value(field: &FieldDescriptor, mut bytes: Bytes) -> Pieces {
    if let Kind::Message(inner) = field.kind() {
        decode_key(&mut bytes).and_then(|_| decode_varint(&mut bytes)).expect(OURS);
        return pieces(inner, bytes);
    }
    let (text, brackets) = (whole(field.parent_message().clone(), bytes), usize::from(field.is_list()));
    Box::new(once(text[r#"{"":"#.len() + field.name().len() + brackets..text.len() - 1 - brackets].to_vec()))
}

fn whole(message: MessageDescriptor, encoded: Bytes) -> Vec<u8> {
    let (mut text, options) = (Vec::new(), SerializeOptions::new().use_proto_field_name(true));
    let message = DynamicMessage::decode(message, encoded).expect(OURS);
    let printed = message.serialize_with_options(&mut serde_json::Serializer::new(&mut text), &options);
    printed.expect("a vector takes any write");
    text
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mvccpb::KeyValue;
    use crate::pb::response_op::Response::ResponseRange;
    use crate::pb::*;
    use crate::wire::json::descriptor;

    fn check<R: prost::Name>(response: &R) {
        let encoded = Bytes::from(response.encode_to_vec());
        assert!(encoded.len() > JSON_PIECE_BYTES);
        assert!(
            join(&mut pieces(descriptor::<R>(), encoded.clone()), usize::MAX)
                == whole(descriptor::<R>(), encoded)
        );
    }

    #[test]
    fn the_pieces_of_a_large_message_make_up_its_json() {
        let kv = |bytes| KeyValue {
            key: "k".into(),
            version: 1,
            value: vec![7; bytes].into(),
            ..Default::default()
        };
        let header = Some(ResponseHeader::default());
        let range =
            RangeResponse { header, kvs: vec![kv(0), kv(JSON_PIECE_BYTES), kv(1)], more: true, count: 9 };
        let responses = vec![ResponseOp { response: Some(ResponseRange(range)) }; 2];
        check(&TxnResponse { header, succeeded: true, responses });
        check(&LeaseTimeToLiveResponse { ttl: -1, keys: vec![kv(1000).value; 300], ..Default::default() });
    }
}
