//! Refusing an append that has a field which this release does not know.
//!
//! Protobuf drops such a field in silence. If it was a condition, from a newer client or follower, the append would
//! then be written without it. Other calls change nothing, so they may have unknown fields as usual.

use std::any::Any;

use prost::Message;

use crate::schema::{of, values_of};
use crate::{AppendRequest, Code, Error, PipelineRequest};

/// The numbers of `PipelineRequest.calls` and `Call.append`.
const CALLS_FIELD: u32 = 1;
const APPEND_FIELD: u32 = 2;

/// Checks a `message` that was decoded from `bytes`. In a pipeline, such an append becomes a call of no known kind, so
/// that it alone is refused.
pub fn screen(message: &mut (impl Message + Any), bytes: &[u8]) -> Result<(), Error> {
    let message: &mut dyn Any = message;
    // A dropped field makes the decoded message shorter, so most messages need no second pass.
    if let Some(append) = message.downcast_ref::<AppendRequest>()
        && append.encoded_len() != bytes.len()
        && let Some(number) = of::AppendRequest.unknown_field(bytes)
    {
        let problem =
            format!("not written: the append has a field ({number}) that this release does not know");
        return Err(Error::new(Code::Invalid, problem));
    }
    if let Some(pipeline) = message.downcast_mut::<PipelineRequest>()
        && pipeline.encoded_len() != bytes.len()
    {
        for (call, bytes) in pipeline.calls.iter_mut().zip(values_of(CALLS_FIELD, bytes)) {
            if values_of(APPEND_FIELD, bytes).any(|append| of::AppendRequest.unknown_field(append).is_some())
            {
                call.request = None;
            }
        }
    }
    Ok(())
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
