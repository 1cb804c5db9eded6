//! What a follower must remember besides entries. The store saves it atomically with them.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Prefixes;

const MAGIC_AND_VERSION: &[u8] = b"follower 2\n";
/// Such a copy may stand within a request, and the entries that it lacks do not say where theirs end. So it is read
/// only once it has passed another barrier, which lies beyond all of those.
const BEFORE_WHOLE_REQUESTS: &[u8] = b"follower 1\n";

#[derive(Serialize, Deserialize)]
pub struct Note {
    pub prefixes: Prefixes,
    /// Whose log this is a copy of; 0 until a source has said.
    pub cluster: u64,
    /// By the wall clock, as that last stood.
    pub current_at: Option<Duration>,
}

impl Note {
    pub fn encode(&self) -> Bytes {
        postcard::to_extend(self, MAGIC_AND_VERSION.to_vec()).expect("a vector has room").into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let decode = |magic| postcard::from_bytes::<Self>(bytes.strip_prefix(magic)?).ok();
        decode(MAGIC_AND_VERSION)
            .or_else(|| Some(Self { current_at: None, ..decode(BEFORE_WHOLE_REQUESTS)? }))
    }
}
