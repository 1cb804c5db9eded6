//! Turns a JSON request into an encoded message, by the rules of Go's `protojson`, which etcd's gateway uses.
//!
//! `prost-reflect` has a parser, but it refuses what ordinary clients send: base64 with line breaks, and integers written as
//! `1.0` or `"1e3"`. It also takes what etcd refuses, such as a field that is given twice.

use std::fmt;

use base64::Engine;
use base64::alphabet::{STANDARD, URL_SAFE};
use base64::engine::DecodePaddingMode::{RequireCanonical, RequireNone};
use base64::engine::{GeneralPurpose, GeneralPurposeConfig};
use prost::encoding::{WireType, encode_key, encode_varint};
use prost_reflect::{FieldDescriptor, Kind, MessageDescriptor};
use serde::Deserialize;
use serde::de::{DeserializeSeed, Deserializer, Error, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;

/// Whatever follows the first value is ignored, as are unknown fields and unknown names of enums.
pub fn encode(message: MessageDescriptor, text: &[u8]) -> serde_json::Result<Vec<u8>> {
    serde_json::Deserializer::from_slice(text).deserialize_map(Message(message))
}

struct Message(MessageDescriptor);

impl<'de> Visitor<'de> for Message {
    type Value = Vec<u8>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "an object for {}", self.0.name())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Result<Vec<u8>, A::Error> {
        let (mut encoded, mut seen, mut choices) = (Vec::new(), Vec::new(), Vec::new());
        while let Some(name) = members.next_key::<String>()? {
            let Some(field) =
                self.0.get_field_by_json_name(&name).or_else(|| self.0.get_field_by_name(&name))
            else {
                members.next_value::<IgnoredAny>()?;
                continue;
            };
            let is_set = members.next_value_seed(Field { field: &field, out: &mut encoded })?;
            let choice = field.containing_oneof().filter(|_| is_set);
            if seen.contains(&field.number()) || choice.as_ref().is_some_and(|it| choices.contains(it)) {
                return Err(A::Error::custom(format!("{name:?} or its alternative is given twice")));
            }
            seen.push(field.number());
            choices.extend(choice);
        }
        Ok(encoded)
    }
}

/// A field's value, which gives false if it is null.
struct Field<'a> {
    field: &'a FieldDescriptor,
    out: &'a mut Vec<u8>,
}

/// One item of a list, or the value of any other field.
struct Item<'a>(Field<'a>);

impl<'de> DeserializeSeed<'de> for Field<'_> {
    type Value = bool;

    fn deserialize<D: Deserializer<'de>>(self, value: D) -> Result<bool, D::Error> {
        value.deserialize_option(self)
    }
}

impl<'de> Visitor<'de> for Field<'_> {
    type Value = bool;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "a list for {}", self.field.name())
    }

    fn visit_none<E>(self) -> Result<bool, E> {
        Ok(false)
    }

    fn visit_some<D: Deserializer<'de>>(self, value: D) -> Result<bool, D::Error> {
        if self.field.is_list() {
            value.deserialize_seq(self)
        } else {
            Item(self).deserialize(value).map(|()| true)
        }
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<bool, A::Error> {
        while items.next_element_seed(Item(Field { field: self.field, out: self.out }))?.is_some() {}
        Ok(true)
    }
}

enum Scalar {
    Number(u64),
    Bytes(Vec<u8>),
    UnknownName,
}

impl<'de> DeserializeSeed<'de> for Item<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, value: D) -> Result<(), D::Error> {
        let Field { field, out } = self.0;
        let invalid = || D::Error::custom(format!("invalid value for {}", field.name()));
        let scalar = match field.kind() {
            Kind::Message(message) => Scalar::Bytes(value.deserialize_map(Message(message))?),
            kind => scalar(kind, <&RawValue>::deserialize(value)?.get()).ok_or_else(invalid)?,
        };
        match scalar {
            Scalar::Number(number) => {
                encode_key(field.number(), WireType::Varint, out);
                encode_varint(number, out);
            }
            Scalar::Bytes(bytes) => prost::encoding::bytes::encode(field.number(), &bytes, out),
            Scalar::UnknownName => {}
        }
        Ok(())
    }
}

fn scalar(kind: Kind, json: &str) -> Option<Scalar> {
    let string = json.starts_with('"').then(|| serde_json::from_str::<String>(json)).transpose().ok()?;
    let number = || integer(string.as_deref().unwrap_or(json));
    let signed = |number: i64| Scalar::Number(number.cast_unsigned());
    Some(match (kind, &string) {
        (Kind::Bool, _) => signed(json.parse::<bool>().ok()?.into()),
        (Kind::Int64, _) => signed(number()?.try_into().ok()?),
        (Kind::Uint64, _) => Scalar::Number(number()?.try_into().ok()?),
        (Kind::Enum(_), None) => signed(i32::try_from(number()?).ok()?.into()),
        (Kind::Enum(names), Some(name)) => {
            names.get_value_by_name(name).map_or(Scalar::UnknownName, |it| signed(it.number().into()))
        }
        (Kind::String, Some(text)) => Scalar::Bytes(text.clone().into()),
        (Kind::Bytes, Some(text)) => Scalar::Bytes(from_base64(text)?),
        _ => return None,
    })
}

/// A JSON number in any notation, if it is whole. A float would round a lease's ID.
fn integer(text: &str) -> Option<i128> {
    let is_number = serde_json::from_str::<&RawValue>(text).is_ok_and(|json| json.get().len() == text.len());
    let (digits, exponent) = is_number.then(|| text.split_once(['e', 'E']).unwrap_or((text, "0")))?;
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    let fraction = fraction.trim_end_matches('0');
    let mantissa: i128 = format!("{whole}{fraction}").parse().ok()?;
    let shift = exponent.parse::<i64>().ok()?.checked_sub(fraction.len() as i64)?;
    let power = || 10i128.checked_pow(shift.unsigned_abs().try_into().ok()?);
    match shift {
        _ if mantissa == 0 => Some(0),
        0.. => mantissa.checked_mul(power()?),
        _ => (mantissa % power()? == 0).then_some(mantissa / power()?),
    }
}

/// Go chooses the alphabet and the padding by the text as it is, and then skips its line breaks.
fn from_base64(text: &str) -> Option<Vec<u8>> {
    let alphabet = if text.contains(['-', '_']) { URL_SAFE } else { STANDARD };
    let padding = if text.len().is_multiple_of(4) { RequireCanonical } else { RequireNone };
    let config =
        GeneralPurposeConfig::new().with_decode_allow_trailing_bits(true).with_decode_padding_mode(padding);
    GeneralPurpose::new(&alphabet, config).decode(text.replace(['\r', '\n'], "")).ok()
}
