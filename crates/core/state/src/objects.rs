//! The keys that make up a large object, as far as deletes and rollbacks must know them to keep an object whole.
//!
//! | key | value |
//! |---|---|
//! | `KEY` | The manifest: JSON that begins with the number of the published upload |
//! | `KEY/.object/UPLOAD/NUMBER` | A chunk. The numbers have 20 and 6 digits. |
//! | `KEY/.object/upload` | The marker of an upload that is under way |

use bytes::Bytes;

use crate::Keys;
use crate::limits::KEY_BYTES_MAX;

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

    /// The object's key for a part, and otherwise the key itself.
    pub fn owner_of(key: &'a [u8]) -> &'a [u8] {
        Self::of(key).map_or(key, |part| part.object)
    }

    /// What all chunks of an upload begin with.
    pub fn prefix_of_upload(object: &[u8], upload: u64) -> Vec<u8> {
        [object, INFIX, format!("{upload:020}/").as_bytes()].concat()
    }

    pub(crate) fn first_chunk_of(object: &[u8], upload: u64) -> Vec<u8> {
        [object, INFIX, format!("{upload:020}/000000").as_bytes()].concat()
    }

    /// Those of these keys, whether they exist or not, whose parts could lie beyond them.
    pub fn objects_cut_by(keys: &Keys) -> Vec<Bytes> {
        let ends = keys.parts().into_iter().filter_map(|part| part.end);
        let stems = ends.flat_map(|end| (1..end.len()).map(move |length| end.slice(..length)));
        let is_cut = |marker: Vec<u8>| marker.len() <= KEY_BYTES_MAX && !keys.contains(&marker);
        stems.filter(|key| keys.contains(key) && is_cut(Self::marker_of(key))).collect()
    }

    /// Whether some of an object's parts could begin with this prefix.
    pub fn may_begin_with(object: &[u8], prefix: &[u8]) -> bool {
        prefix.strip_prefix(object).is_some_and(|rest| INFIX.starts_with(rest) || rest.starts_with(INFIX))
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

/// The size that a manifest gives, or a marker once all chunks are written.
pub fn stated_object_size(key: &[u8], value: &[u8]) -> Option<u64> {
    let mut words = match ObjectPart::of(key) {
        None => {
            published_upload(value).and(str::from_utf8(value).ok())?.split_once(r#","size":"#)?.1.split(',')
        }
        Some(ObjectPart { upload: None, .. }) => str::from_utf8(value).ok()?.split_once(' ')?.1.split(' '),
        Some(_) => return None,
    };
    words.next()?.parse().ok()
}

/// The upload whose chunks a value names, if it is a manifest.
pub fn published_upload(value: &[u8]) -> Option<u64> {
    let digits = value.strip_prefix(br#"{"object_upload":"#)?.split(|byte| *byte == b',').next()?;
    str::from_utf8(digits).ok()?.parse().ok()
}
