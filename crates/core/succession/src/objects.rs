//! Keeps large objects whole. An upload or a rollback writes an object in many requests, and a survivor may lack any of them.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorumline_state::limits::PURGED_PARTS_MAX;
use quorumline_state::{KeyRange, ObjectPart, Operation, View, published_upload, stated_object_size};

use crate::doubts::writes;

/// An object that this guess would seal or publish without all its chunks, or whose published chunks it would delete.
pub fn broken_by<V: View>(operation: &Operation, view: &mut V) -> Result<Option<Bytes>, V::Error> {
    // Whoever copies an object's keys one by one may write its manifest first.
    if !matches!(operation, Operation::Txn { .. } | Operation::RollBack { .. }) {
        return Ok(None);
    }
    let writes = BTreeMap::from_iter(writes(operation));
    for (key, value) in &writes {
        let object = key.slice_ref(ObjectPart::owner_of(key));
        let is_broken = match (value, ObjectPart::of(key).and_then(|part| part.upload)) {
            (Some(value), _) => match stated_object_size(key, value) {
                Some(size @ 1..) => chunk_bytes(&object, published_upload(value), &writes, view)? != size,
                _ => false,
            },
            (None, Some(upload)) if !writes.contains_key(&object) => {
                let manifest = view.latest(&object)?.map(|it| view.value(&object, &it)).transpose()?;
                manifest.is_some_and(|it| published_upload(&it) == Some(upload))
            }
            (None, _) => false,
        };
        if is_broken {
            return Ok(Some(object));
        }
    }
    Ok(None)
}

/// The size of this upload's chunks after the `writes`, or else of the last upload's.
fn chunk_bytes<V: View>(
    object: &[u8],
    upload: Option<u64>,
    writes: &BTreeMap<Bytes, Option<Bytes>>,
    view: &mut V,
) -> Result<u64, V::Error> {
    let upload_of = |key: &[u8]| ObjectPart::of(key).filter(|part| part.object == object)?.upload;
    let KeyRange { start, end } = KeyRange::of_prefix(ObjectPart::prefix_of(object).into());
    let stored = view.range(&start, end.as_deref(), PURGED_PARTS_MAX)?;
    let Some(upload) = upload.or_else(|| stored.iter().rev().find_map(|(key, _)| upload_of(key))) else {
        return Ok(0);
    };
    let written = writes.iter().filter(|(key, _)| upload_of(key) == Some(upload));
    let mut bytes = written.filter_map(|(_, value)| value.as_ref()).map(Bytes::len).sum::<usize>();
    for (key, latest) in
        stored.iter().filter(|(key, _)| upload_of(key) == Some(upload) && !writes.contains_key(key))
    {
        bytes += view.value(key, latest)?.len();
    }
    Ok(bytes as u64)
}
