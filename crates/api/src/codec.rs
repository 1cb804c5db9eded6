//! Protobuf, with a bound on how far a request can swell.
//!
//! An empty write or call takes two bytes on the wire and about a hundred once decoded, so a limit
//! on a message's size is no limit on its memory. A large request is therefore first decoded as a
//! skeleton whose parts take no space at all, just to count them.

use std::any::TypeId;
use std::marker::PhantomData;

use bytes::Buf;
use prost::{DecodeError, Message};
use tonic::Status;
use tonic::codec::{DecodeBuf, Decoder};
use tonic_prost::ProstEncoder;

use crate::limits::MESSAGE_PARTS_MAX;
use crate::{AppendRequest, Code, Error, PipelineRequest, SubscribePacedRequest, SubscribeRequest};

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

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<U>, Status> {
        let bytes = buffer.copy_to_bytes(buffer.remaining());
        if bytes.len() / 2 > MESSAGE_PARTS_MAX
            && count_parts::<U>(&bytes).map_err(garbled)? > MESSAGE_PARTS_MAX
        {
            let problem =
                format!("a message may hold {MESSAGE_PARTS_MAX} calls, writes and conditions in all");
            return Err(Error::new(Code::Invalid, problem).into());
        }
        let mut message = U::decode(bytes.clone()).map_err(garbled)?;
        crate::unknown_fields::screen(&mut message, &bytes)?;
        Ok(Some(message))
    }
}

/// Without details, since on a stream it says nothing of the calls that came before.
fn garbled(error: DecodeError) -> Status {
    Status::internal(error.to_string())
}

fn count_parts<U: 'static>(bytes: &[u8]) -> Result<usize, DecodeError> {
    let count = |append: Append| append.writes.len() + append.conditions.len();
    if TypeId::of::<U>() == TypeId::of::<AppendRequest>() {
        Append::decode(bytes).map(count)
    } else if TypeId::of::<U>() == TypeId::of::<PipelineRequest>() {
        let appends = MergedCalls::decode(bytes)?.calls.and_then(|calls| calls.append);
        Ok(Calls::decode(bytes)?.calls.len() + appends.map_or(0, count))
    } else if [TypeId::of::<SubscribeRequest>(), TypeId::of::<SubscribePacedRequest>()]
        .contains(&TypeId::of::<U>())
    {
        // No valid one is large, and a string has no skeleton.
        Ok(bytes.len() / 2)
    } else {
        Ok(0)
    }
}

#[derive(Message)]
struct Part {}

#[derive(Message)]
struct Append {
    #[prost(message, repeated, tag = 2)]
    writes: Vec<Part>,
    #[prost(message, repeated, tag = 3)]
    conditions: Vec<Part>,
}

#[derive(Message)]
struct Calls {
    #[prost(message, repeated, tag = 1)]
    calls: Vec<Part>,
}

/// Protobuf merges the repeats of a field that is declared single: here, all calls into one.
#[derive(Message)]
struct MergedCalls {
    #[prost(message, optional, tag = 1)]
    calls: Option<Call>,
}

#[derive(Message)]
struct Call {
    #[prost(message, optional, tag = 2)]
    append: Option<Append>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_skeletons_match_the_messages() {
        let (writes, conditions) = (vec![Default::default(); 3], vec![Default::default(); 4]);
        let append = AppendRequest { writes, conditions, ..AppendRequest::default() };
        assert_eq!(count_parts::<AppendRequest>(&append.encode_to_vec()), Ok(7));
        let calls =
            vec![
                crate::Call { tag: 1, request: Some(crate::call::Request::Append(append)), backlog: false };
                2
            ];
        assert_eq!(
            count_parts::<PipelineRequest>(&PipelineRequest { calls, mark: None }.encode_to_vec()),
            Ok(16)
        );
    }
}
