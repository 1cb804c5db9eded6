//! The keys that make up a large object, as far as deletes and rollbacks must know them to keep an object whole.
//!
//! | key | value |
//! |---|---|
//! | `KEY` | The manifest: JSON that begins with the number of the published upload |
//! | `KEY/.object/UPLOAD/NUMBER` | A chunk. The numbers have 20 and 6 digits. |
//! | `KEY/.object/upload` | The marker of an upload that is under way |

const INFIX: &[u8] = b"/.object/";
const MARKER: &[u8] = b"upload";
const CHUNK_NAME_BYTES: usize = 20 + 1 + 6;

/// A chunk or a marker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ObjectPart<'a> {
    /// The key of the object's manifest.
    pub object: &'a [u8],
    /// `None` for the marker.
    pub upload: Option<u64>,
}

impl<'a> ObjectPart<'a> {
    pub fn of(key: &'a [u8]) -> Option<Self> {
        if let Some(rest) = key.strip_suffix(MARKER) {
            return Some(Self { object: rest.strip_suffix(INFIX)?, upload: None });
        }
        let (rest, name) = key.split_last_chunk::<CHUNK_NAME_BYTES>()?;
        let object = rest.strip_suffix(INFIX)?;
        let (upload, _) = str::from_utf8(name).ok()?.split_once('/')?;
        Some(Self { object, upload: Some(upload.parse().ok()?) })
    }

    /// The last of an object's keys.
    pub fn marker_of(object: &[u8]) -> Vec<u8> {
        [object, INFIX, MARKER].concat()
    }

    /// What all of an object's parts begin with.
    pub fn prefix_of(object: &[u8]) -> Vec<u8> {
        [object, INFIX].concat()
    }
}

/// The upload whose chunks a value names, if it is a manifest.
pub fn published_upload(value: &[u8]) -> Option<u64> {
    let digits = value.strip_prefix(br#"{"object_upload":"#)?.split(|byte| *byte == b',').next()?;
    str::from_utf8(digits).ok()?.parse().ok()
}
