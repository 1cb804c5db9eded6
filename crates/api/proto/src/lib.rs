//! The gRPC API. The files in `proto/` are its definition and its documentation.

mod bookmark;
mod codec;
mod entry;
pub mod limits;
mod mark;
pub mod object;
mod schema;
mod shown;
mod status;
mod top;
mod txn;
mod unknown_fields;

pub use bookmark::Bookmark;
pub use codec::decode;
pub use generated::{error::Code, *};

#[allow(clippy::too_many_lines)]
mod generated {
    tonic::include_proto!("quorumline.v1");
}

/// The header of a pipeline or a subscription whose large responses may come in fragments.
pub const FRAGMENTS_HEADER: &str = "quorumline-fragments";

/// The header of a follower's pipeline, and of the response to it, that has the latest succession which the sender knows of.
pub const SUCCESSION_HEADER: &str = "quorumline-succession-bin";

/// The encoded descriptors of every file, for gRPC reflection.
pub const DESCRIPTORS: &[u8] = tonic::include_file_descriptor_set!("descriptors");
