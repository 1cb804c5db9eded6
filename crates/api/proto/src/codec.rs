//! Protobuf, with a bound on how far a request can swell.
//!
//! An empty write or call takes two bytes on the wire and about a hundred once decoded, so a limit
//! on a message's size is no limit on its memory. The parts of a large request are therefore counted before it is decoded.

use std::any::TypeId;
use std::marker::PhantomData;

use bytes::{Buf, Bytes};
use prost::{DecodeError, Message};
use tonic::Status;
use tonic::codec::{BufferSettings, DecodeBuf, Decoder};
use tonic_prost::ProstEncoder;

use crate::limits::MESSAGE_PARTS_MAX;
use crate::schema::of;
use crate::{
    AppendRequest, Code, Error, PipelineRequest, QueryRequest, SubscribePacedRequest, SubscribeRequest,
};

pub struct Codec<T, U>(PhantomData<(T, U)>);

impl<T, U> Default for Codec<T, U> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<T: Message + 'static, U: Message + Default + 'static> tonic::codec::Codec for Codec<T, U> {
    type Encode = T;
    type Decode = U;
    type Encoder = ProstEncoder<T>;
    type Decoder = Self;

    fn encoder(&mut self) -> Self::Encoder {
        ProstEncoder::new(Default::default())
    }

    fn decoder(&mut self) -> Self {
        Self::default()
    }
}

impl<T, U: Message + Default + 'static> Decoder for Codec<T, U> {
    type Item = U;
    type Error = Status;

    /// Each open subscription keeps its buffer, and reads only empty acknowledgements.
    fn buffer_settings(&self) -> BufferSettings {
        match TypeId::of::<U>() == TypeId::of::<SubscribePacedRequest>() {
            true => BufferSettings::new(256, 256),
            false => BufferSettings::default(),
        }
    }

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<U>, Status> {
        decode(buffer.copy_to_bytes(buffer.remaining())).map(Some)
    }
}

/// Decodes a request, unless it has too many parts or is an append with an unknown field.
pub fn decode<U: Message + Default + 'static>(bytes: Bytes) -> Result<U, Status> {
    if bytes.len() / 2 > MESSAGE_PARTS_MAX && count_parts::<U>(&bytes) > MESSAGE_PARTS_MAX {
        let problem = format!("a message may hold {MESSAGE_PARTS_MAX} calls, writes and conditions in all");
        return Err(Error::new(Code::Invalid, problem).into());
    }
    let mut message = U::decode(bytes.clone()).map_err(garbled)?;
    crate::unknown_fields::screen(&mut message, &bytes)?;
    Ok(message)
}

/// The status for an undecodable message. It has no details, since on a stream the error says nothing of the calls that
/// came before.
fn garbled(error: DecodeError) -> Status {
    Status::internal(error.to_string())
}

fn count_parts<U: 'static>(bytes: &[u8]) -> usize {
    let is = |other: TypeId| TypeId::of::<U>() == other;
    let schema = if is(TypeId::of::<AppendRequest>()) {
        &of::AppendRequest
    } else if is(TypeId::of::<PipelineRequest>()) {
        &of::PipelineRequest
    } else if is(TypeId::of::<QueryRequest>()) {
        &of::QueryRequest
    } else if is(TypeId::of::<SubscribeRequest>()) || is(TypeId::of::<SubscribePacedRequest>()) {
        // No valid one is large, and its strings are parts too.
        return bytes.len() / 2;
    } else {
        return 0;
    };
    schema.count(bytes, &[&of::Call, &of::Write, &of::Condition, &of::Compare, &of::Op], 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_of_nested_transactions_are_counted() {
        let inner = crate::Txn {
            compares: vec![Default::default(); 2],
            then: vec![Default::default(); 3],
            otherwise: vec![],
        };
        let txn = crate::Txn { otherwise: vec![inner.into(); 2], ..Default::default() };
        assert_eq!(
            count_parts::<QueryRequest>(
                &QueryRequest { txn: Some(txn), ..Default::default() }.encode_to_vec()
            ),
            12
        );
    }

    #[test]
    fn the_skeletons_match_the_messages() {
        let (writes, conditions) = (vec![Default::default(); 3], vec![Default::default(); 4]);
        let append = AppendRequest { writes, conditions, ..AppendRequest::default() };
        assert_eq!(count_parts::<AppendRequest>(&append.encode_to_vec()), 7);
        let calls = vec![
            crate::Call {
                tag: 1,
                request: Some(crate::call::Request::Append(append)),
                ..Default::default()
            };
            2
        ];
        assert_eq!(
            count_parts::<PipelineRequest>(&PipelineRequest { calls, ..Default::default() }.encode_to_vec()),
            16
        );
    }
}
