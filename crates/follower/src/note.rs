//! What a follower must remember besides entries. The store saves it atomically with them.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Prefixes;

const MAGIC_AND_VERSION: &[u8] = b"follower 1\n";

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
        postcard::from_bytes(bytes.strip_prefix(MAGIC_AND_VERSION)?).ok()
    }
}
