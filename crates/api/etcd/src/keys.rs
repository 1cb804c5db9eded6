//! etcd's ranges and key-values, in our terms.

use bytes::Bytes;
use quorumline_api::{self as api, Entry, keys::Kind};
use quorumline_state::{KeyRange, Keys, is_control_key};

use crate::errors::{PERMISSION_DENIED, Result};
use crate::limits::KEY_VALUE_OVERHEAD_BYTES;
use crate::mvccpb::KeyValue;

pub fn span(key: Bytes, range_end: Bytes) -> Keys {
    match *range_end {
        [] => Keys::One(key),
        [0] => Keys::Range(KeyRange { start: key, end: None }),
        _ => Keys::Range(KeyRange { start: key, end: Some(range_end) }),
    }
}

/// Rights and quotas raise no revision, so etcd's API treats them as absent. A wider range leaves them out by itself.
pub fn to_read(key: &Bytes, range_end: &Bytes) -> api::Keys {
    match span(key.clone(), range_end.clone()) {
        keys if is_control_key(keys.common_prefix()) => api::Keys::range(key, key),
        keys => to_api(keys),
    }
}

pub fn to_delete(key: &Bytes, range_end: &Bytes) -> Result<api::Keys> {
    let keys = span(key.clone(), range_end.clone());
    check_writable(keys.common_prefix()).map(|()| to_api(keys))
}

pub fn check_writable(prefix: &[u8]) -> Result<()> {
    match is_control_key(prefix) {
        true => Err(PERMISSION_DENIED.because("rights and quotas cannot be changed through etcd's API")),
        false => Ok(()),
    }
}

fn to_api(keys: Keys) -> api::Keys {
    let kind = match keys {
        Keys::One(key) => Kind::Key(key),
        Keys::Range(KeyRange { start, end }) => {
            Kind::Range(api::KeyRange { start, end: end.unwrap_or_default() })
        }
    };
    api::Keys { kind: Some(kind) }
}

/// `None` for a value that has been purged, whose key reads as deleted.
pub fn into_key_value(entry: Entry) -> Option<KeyValue> {
    let metadata = metadata(&entry);
    let key = if entry.binary_key.is_empty() { entry.key.into() } else { entry.binary_key };
    (!entry.deleted).then_some(KeyValue { key, value: entry.value, ..metadata })
}

/// A copy, because a slice would keep the entry's whole page alive.
pub fn copy_key_value(entry: &Entry) -> KeyValue {
    let [key, value] = [entry.key_bytes(), &entry.value].map(Bytes::copy_from_slice);
    KeyValue { key, value, ..metadata(entry) }
}

fn metadata(entry: &Entry) -> KeyValue {
    let Some(meta) = &entry.meta else { return KeyValue::default() };
    let [mod_revision, create_revision, version] =
        [meta.revision, meta.create_revision, meta.version].map(u64::cast_signed);
    match entry.deleted {
        true => KeyValue { mod_revision, ..KeyValue::default() },
        false => {
            KeyValue { mod_revision, create_revision, version, lease: meta.lease_id, ..KeyValue::default() }
        }
    }
}

pub fn memory_bytes(kv: &KeyValue) -> usize {
    kv.key.len() + kv.value.len() + KEY_VALUE_OVERHEAD_BYTES
}
