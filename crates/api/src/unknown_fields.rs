//! Refusing an append that has a field which this release does not know.
//!
//! Protobuf drops such a field in silence. If it was a condition, from a newer client or follower, the append would
//! then be written without it. Other calls change nothing, so they may have unknown fields as usual.

use std::any::Any;

use prost::Message;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};

use crate::{AppendRequest, Code, Error, PipelineRequest};

/// A message's field numbers, each with the field's own schema if that is a message too.
struct Schema(&'static [(u32, Option<Schema>)]);

const APPEND: Schema = include!(concat!(env!("OUT_DIR"), "/append_schema.rs"));
/// The numbers of `PipelineRequest.calls` and `Call.append`.
const CALLS_FIELD: u32 = 1;
const APPEND_FIELD: u32 = 2;

/// Checks a `message` that was decoded from `bytes`. In a pipeline, such an append becomes a call of no known kind, so
/// that it alone is refused.
pub fn screen(message: &mut (impl Message + Any), bytes: &[u8]) -> Result<(), Error> {
    let message: &mut dyn Any = message;
    // What was dropped shows in the length, so most messages need no second look.
    if let Some(append) = message.downcast_ref::<AppendRequest>()
        && append.encoded_len() != bytes.len()
        && let Some(number) = unknown_field(&APPEND, bytes)
    {
        let problem =
            format!("not written: the append has a field ({number}) that this release does not know");
        return Err(Error::new(Code::Invalid, problem));
    }
    if let Some(pipeline) = message.downcast_mut::<PipelineRequest>()
        && pipeline.encoded_len() != bytes.len()
    {
        for (call, bytes) in pipeline.calls.iter_mut().zip(values_of(CALLS_FIELD, bytes)) {
            if values_of(APPEND_FIELD, bytes).any(|append| unknown_field(&APPEND, append).is_some()) {
                call.request = None;
            }
        }
    }
    Ok(())
}

fn unknown_field(schema: &Schema, bytes: &[u8]) -> Option<u32> {
    fields(bytes).find_map(|(number, value)| match schema.0.iter().find(|(known, _)| *known == number) {
        Some((_, inner)) => unknown_field(inner.as_ref()?, value),
        None => Some(number),
    })
}

fn values_of(field: u32, bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    fields(bytes).filter_map(move |(number, value)| (number == field).then_some(value))
}

/// Each field's number and value, in a message that is known to decode.
fn fields(mut bytes: &[u8]) -> impl Iterator<Item = (u32, &[u8])> {
    std::iter::from_fn(move || {
        let (number, wire_type) = (!bytes.is_empty()).then(|| decode_key(&mut bytes))?.ok()?;
        let start = bytes;
        skip_field(wire_type, number, &mut bytes, DecodeContext::default()).ok()?;
        let mut value = &start[..start.len() - bytes.len()];
        if wire_type == WireType::LengthDelimited {
            decode_varint(&mut value).ok()?;
        }
        Some((number, value))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Write;

    /// Field 1000, set to 1.
    const UNKNOWN: [u8; 3] = [0xc0, 0x3e, 1];
    /// Field 4, set to 0, which some encoders write and ours leaves out.
    const EXPLICIT_DEFAULT: [u8; 2] = [0x20, 0];

    fn field(number: u32, value: &[u8]) -> Vec<u8> {
        let mut bytes = Vec::new();
        prost::encoding::bytes::encode(number, &value.to_vec(), &mut bytes);
        bytes
    }

    fn append(in_write: &[u8], in_append: &[u8]) -> Vec<u8> {
        let write = Write { key: "key".into(), value: UNKNOWN.to_vec().into(), ..Write::default() };
        [&field(2, &[&write.encode_to_vec(), in_write].concat()), in_append].concat()
    }

    #[test]
    fn only_an_append_with_an_unknown_field_is_refused_alone_or_in_a_pipeline() {
        let appends = [
            append(&[], &[]),
            append(&UNKNOWN, &[]),
            append(&EXPLICIT_DEFAULT, &EXPLICIT_DEFAULT),
            append(&[], &UNKNOWN),
        ];
        let is_taken =
            |bytes: &Vec<u8>| screen(&mut AppendRequest::decode(&bytes[..]).unwrap(), bytes).is_ok();
        assert_eq!(appends.each_ref().map(is_taken), [true, false, true, false]);

        let bytes = appends.map(|append| field(CALLS_FIELD, &field(APPEND_FIELD, &append))).concat();
        let mut pipeline = PipelineRequest::decode(&bytes[..]).unwrap();
        screen(&mut pipeline, &bytes).unwrap();
        assert!(pipeline.calls.iter().map(|call| call.request.is_some()).eq([true, false, true, false]));
    }
}
