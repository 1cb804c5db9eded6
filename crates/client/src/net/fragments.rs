//! Joins the fragments in which a node sends a large response.

use bytes::Bytes;
use prost::Message;
use quorumline_api::{FRAGMENTS_HEADER, limits::MESSAGE_BYTES_MAX};
use tonic::{Request, Status, metadata::MetadataValue};

#[derive(Default)]
pub struct Fragments(Vec<u8>);

impl Fragments {
    /// A request whose responses may come in fragments.
    pub fn request<T>(body: T) -> Request<T> {
        let mut request = Request::new(body);
        request.metadata_mut().insert(FRAGMENTS_HEADER, MetadataValue::from_static("1"));
        request
    }

    /// Gives the response once it is whole.
    pub fn push<M: Message + Default>(
        &mut self,
        fragment: &[u8],
        is_last: bool,
    ) -> Result<Option<M>, Status> {
        if self.0.len() + fragment.len() > MESSAGE_BYTES_MAX {
            return Err(Status::unavailable("it sent a response that does not end"));
        }
        self.0.extend_from_slice(fragment);
        // The response's values keep the buffer, and so it should have no spare room.
        let whole = is_last.then(|| M::decode(Bytes::from(std::mem::take(&mut self.0).into_boxed_slice())));
        whole.transpose().map_err(|error| Status::internal(error.to_string()))
    }
}
