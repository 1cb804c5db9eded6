//! Freeing a call from the message that it came in, before it waits.
//!
//! A decoded call's bytes are slices of a buffer that may hold megabytes of other calls and of fields that were ignored. And a text
//! that was sent twice keeps the room of the longer. Its caller is charged for neither.

use bytes::Bytes;
use prost::Message;

/// A copy that holds only what its encoding does.
pub fn detached<M: Message + Default>(message: M) -> M {
    M::decode(Bytes::from(message.encode_to_vec())).expect("it has been decoded before")
}
