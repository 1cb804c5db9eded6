//! What an open request keeps, in case it turns out to be slow. It allocates nothing.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Instant;

use super::kind::Kind;

const KEY_BYTES_MAX: usize = 95;

/// The beginning of a request's first key.
#[derive(Clone, Copy)]
pub struct KeyStart {
    length: u8,
    bytes: [u8; KEY_BYTES_MAX],
}

impl KeyStart {
    pub fn of(key: impl AsRef<[u8]>) -> Self {
        let (length, mut bytes) = (key.as_ref().len().min(KEY_BYTES_MAX), [0; KEY_BYTES_MAX]);
        bytes[..length].copy_from_slice(&key.as_ref()[..length]);
        Self { length: length as u8, bytes }
    }

    pub fn text(&self) -> Cow<'_, str> {
        String::from_utf8_lossy(&self.bytes[..self.length.into()])
    }
}

#[derive(Clone, Copy)]
pub struct Timer {
    pub began: Instant,
    pub kind: Kind,
    pub key: KeyStart,
}

/// A slow request, for its line in the log.
pub struct Slow {
    pub timer: Timer,
    pub ended: Instant,
    pub service: Arc<str>,
    pub forwarded_for: String,
    pub outcome: &'static str,
    /// How many of its service's slow requests have had no line since the last that had.
    pub omitted: u64,
}
