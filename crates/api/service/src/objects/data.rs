//! The bytes of an upload, in chunks, and their size and hash.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Bytes, BytesMut};
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use quorumline_api::Error;
use quorumline_api::object::OBJECT_BYTES_MAX;
use quorumline_port::errors::invalid;
use xxhash_rust::xxh3::Xxh3;

use crate::objects::limits::OBJECT_CHUNK_BYTES;

pub struct Data<'a> {
    chunks: stream::Fuse<BoxStream<'a, Result<Bytes, Error>>>,
    size: u64,
    hash: Box<Xxh3>,
}

impl<'a> Data<'a> {
    pub fn new(pieces: impl Stream<Item = Result<Bytes, Error>> + Send + 'a) -> Self {
        let next = |(mut pieces, mut rest): (stream::Fuse<BoxStream<'a, _>>, Bytes)| async move {
            let mut chunk = BytesMut::with_capacity(OBJECT_CHUNK_BYTES);
            while chunk.len() < OBJECT_CHUNK_BYTES {
                if rest.is_empty() {
                    let Some(more) = pieces.try_next().await? else { break };
                    rest = more;
                }
                chunk.extend_from_slice(&rest.split_to(rest.len().min(OBJECT_CHUNK_BYTES - chunk.len())));
            }
            Ok::<_, Error>((!chunk.is_empty()).then(|| (chunk.freeze(), (pieces, rest))))
        };
        let chunks = stream::try_unfold((pieces.boxed().fuse(), Bytes::new()), next).boxed().fuse();
        Self { chunks, size: 0, hash: Box::default() }
    }

    /// Reads what is left, and returns the size and the hash of the whole.
    pub async fn finish(&mut self) -> Result<(u64, String), Error> {
        while self.try_next().await?.is_some() {}
        Ok((self.size, format!("{:016x}", self.hash.digest())))
    }
}

/// Each chunk with its number. Only the last is short.
impl Stream for Data<'_> {
    type Item = Result<(u64, Bytes), Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let Some(chunk) = ready!(self.chunks.poll_next_unpin(context)?) else { return Poll::Ready(None) };
        let number = self.size / OBJECT_CHUNK_BYTES as u64;
        self.size += chunk.len() as u64;
        self.hash.update(&chunk);
        Poll::Ready(Some(match self.size <= OBJECT_BYTES_MAX {
            true => Ok((number, chunk)),
            false => Err(invalid(format!("not written: an object may have up to {OBJECT_BYTES_MAX} bytes"))),
        }))
    }
}
