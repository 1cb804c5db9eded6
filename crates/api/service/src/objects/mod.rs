//! Large objects, made of ordinary keys. So rights, quotas, followers, backups and history need to know nothing of them.
//! [`quorumline_state::ObjectPart`] has their layout. An upload's number is the first position of its marker.

mod data;
mod get;
mod limits;
mod put;

use quorumline_api::object::INFIX;
use quorumline_api::{Entry, Error, Keys};
use quorumline_port::errors::invalid;
use serde::{Deserialize, Serialize};

pub use self::get::get;
pub use self::put::put;
use crate::objects::limits::OBJECT_KEY_BYTES_MAX;

/// It is stored as JSON, so that a plain `get` shows what the key is.
#[derive(Default, Serialize, Deserialize)]
struct Manifest {
    #[serde(rename = "object_upload")]
    upload: u64,
    size: u64,
    xxh3: String,
    /// The uploader's, by which a retry is known.
    id: String,
    /// The upload's `if_at` and `holding`. Release 0.2.0 did not record them.
    guards: Option<(Option<u64>, u64)>,
}

impl Manifest {
    fn of(entry: &Entry) -> Option<Self> {
        serde_json::from_slice(&entry.value).ok()
    }
}

pub fn check_key(key: &str) -> Result<(), Error> {
    match (1..=OBJECT_KEY_BYTES_MAX).contains(&key.len()) && !format!("{key}/").contains(INFIX) {
        true => Ok(()),
        false => Err(invalid(format!(
            "an object's key has 1 to {OBJECT_KEY_BYTES_MAX} bytes, and no part `.object`"
        ))),
    }
}

/// Uploads sort by their numbers, and all before the key that marks an upload.
fn chunks_prefix(key: &str, upload: u64) -> String {
    format!("{key}{INFIX}{upload:020}/")
}

fn chunks_of(key: &str, uploads: std::ops::Range<u64>) -> Keys {
    Keys::range(chunks_prefix(key, uploads.start), chunks_prefix(key, uploads.end))
}
