//! Walking an encoded message without decoding it.

use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};

/// Protobuf's decoder refuses a message that nests deeper.
const DEPTH_MAX: usize = 100;

/// A message's field numbers, each with the field's own schema if that is a message too.
pub struct Schema(&'static [(u32, Option<&'static Schema>)]);

#[allow(dead_code, non_upper_case_globals, reason = "there is one for each message, under its name")]
pub mod of {
    use super::Schema;

    include!(concat!(env!("OUT_DIR"), "/schemas.rs"));
}

impl Schema {
    fn field(&self, number: u32) -> Option<Option<&'static Self>> {
        self.0.iter().find(|(known, _)| *known == number).map(|(_, inner)| *inner)
    }

    /// The first field that it lacks, at any depth, in a message that is known to decode.
    pub fn unknown_field(&self, bytes: &[u8]) -> Option<u32> {
        fields(bytes).find_map(|(number, value)| match self.field(number) {
            Some(inner) => inner?.unknown_field(value),
            None => Some(number),
        })
    }

    /// How many messages of these kinds lie within one, at any depth.
    pub fn count(&self, bytes: &[u8], kinds: &[&Self], depth: usize) -> usize {
        let within = fields(bytes).filter_map(|(number, value)| Some((self.field(number)??, value)));
        let count = |(inner, value): (&Self, _)| {
            usize::from(kinds.iter().any(|kind| std::ptr::eq(*kind, inner)))
                + inner.count(value, kinds, depth + 1)
        };
        if depth > DEPTH_MAX { 0 } else { within.map(count).sum() }
    }
}

pub fn values_of(field: u32, bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    fields(bytes).filter_map(move |(number, value)| (number == field).then_some(value))
}

/// Each field's number and value, up to the first that is garbled.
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
