//! Turns differences into changes, and groups those into steps. It follows the same rules as a replica's own plan.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use bytes::Bytes;
use quorumline_client::{DeleteOp, Entry, Error, Keys, Op, PutOp};
use quorumline_state::limits::{BATCH_BYTES_MAX, BATCH_WRITES_MAX, KEY_BYTES_MAX};
use quorumline_state::{ObjectPart, REVOKED_KEY, published_upload};

use super::differences::{Difference, Differences, Scope, Then};
use crate::text;

/// A step also reads its range of keys, which takes one operation and the bytes of two bounds.
const STEP_KEYS_MAX: usize = BATCH_WRITES_MAX - 1;
const STEP_BYTES_MAX: usize = BATCH_BYTES_MAX - 2 * (KEY_BYTES_MAX + 1);

/// What happens to one key, and to its parts if it is an object's. No step splits it.
pub struct Change {
    pub key: Bytes,
    pub ops: Vec<Op>,
    bytes: usize,
    /// The keys of the parts that it writes.
    parts: Vec<Bytes>,
    /// The value that the key is to have.
    pub value: Option<Bytes>,
    /// The chunks that it puts back, in order.
    pub chunks: Vec<(Bytes, Bytes)>,
    /// The key's entry as it was seen.
    pub seen: Option<Entry>,
}

/// In the order of the keys.
pub struct Plan {
    pub changes: Vec<Change>,
}

impl Plan {
    pub fn new(scope: &Scope, differences: Differences) -> Result<Self> {
        let is_named_alone = matches!(scope, Scope::Key(_));
        if is_named_alone && ObjectPart::of(scope.text().as_bytes()).is_some() {
            return Err(refusal(scope.text().as_bytes(), "is a part of an object; name the object's key"));
        }
        let (mut keys, mut parts) = (Vec::new(), BTreeMap::<Bytes, Vec<_>>::new());
        for (key, difference) in differences {
            match ObjectPart::of(&key).map(|part| key.slice_ref(part.object)) {
                Some(object) => parts.entry(object).or_default().push((key, difference)),
                // Undoing a grant must not give a stolen key its rights back.
                None if key == REVOKED_KEY && !is_named_alone => {}
                None if is_leased(&difference) && is_named_alone => {
                    bail!(Error::Invalid("not rolled back: the key has a lease, or had one then".into()))
                }
                None if is_leased(&difference) => {}
                None => keys.push((key, difference)),
            }
        }
        let mut changes = Vec::new();
        for (key, difference) in keys {
            let own_parts = parts.remove(&key).unwrap_or_default();
            changes.extend(Some(Change::new(key, difference, own_parts)?).filter(|it| !it.ops.is_empty()));
        }
        Ok(Self { changes })
    }

    /// How many keys it writes, and their size with their values.
    pub fn size(&self) -> (usize, usize) {
        self.changes.iter().fold((0, 0), |(keys, bytes), it| (keys + it.ops.len(), bytes + it.bytes))
    }

    pub fn fits_one_step(&self) -> bool {
        fits(self.size())
    }

    /// The changes that fit a step, in groups that do. A step fails if any key from its first to its last was written after it was
    /// seen. So no step spans a part that an earlier one has written.
    pub fn steps(&self) -> Vec<Vec<&Change>> {
        let (mut steps, mut size) = (Vec::<Vec<&Change>>::new(), (0, 0));
        let mut written = BTreeSet::<&Bytes>::new();
        for change in self.changes.iter().filter(|it| it.fits_a_step()) {
            size = (size.0 + change.ops.len(), size.1 + change.bytes);
            let spans_written =
                |step: &Vec<&Change>| written.range::<&Bytes, _>(&step[0].key..&change.key).next().is_some();
            if steps.last().is_none_or(|step| !fits(size) || spans_written(step)) {
                written.extend(steps.last().into_iter().flatten().flat_map(|it| &it.parts));
                steps.push(Vec::new());
                size = (change.ops.len(), change.bytes);
            }
            steps.last_mut().expect("one was pushed").push(change);
        }
        steps
    }
}

impl Change {
    fn new(key: Bytes, difference: Difference, parts: Vec<(Bytes, Difference)>) -> Result<Self> {
        let (value, seen) = (old_value(&key, &difference)?, difference.now);
        let mut change =
            Self { key, ops: Vec::new(), bytes: 0, parts: Vec::new(), value, chunks: Vec::new(), seen };
        let is_same_object = change.is_same_object(&parts);
        let published = change.value.as_deref().and_then(published_upload);
        for (key, difference) in parts {
            // An upload that was under way then does not come back.
            let is_published =
                published.is_some() && ObjectPart::of(&key).and_then(|it| it.upload) == published;
            let value = if is_published { old_value(&key, &difference)? } else { None };
            if change.write(&key, value.clone(), difference.now.as_ref()) {
                change.chunks.extend(value.map(|value| (key.clone(), value)));
                change.parts.push(key);
            }
        }
        change.write(&change.key.clone(), change.value.clone(), change.seen.clone().as_ref());
        // It would be uploaded under a new number, and so differ again in each repeat of the command.
        if is_same_object && !change.fits_a_step() {
            change.ops.clear();
        }
        Ok(change)
    }

    /// Adds the operation that gives the key this value, unless it has that already.
    fn write(&mut self, key: &Bytes, value: Option<Bytes>, now: Option<&Entry>) -> bool {
        let is_changed = value.as_ref() != now.map(|it| &it.value);
        if is_changed {
            self.bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
            self.ops.push(
                value.map_or_else(|| DeleteOp::new(Keys::one(key)).into(), |it| PutOp::new(key, it).into()),
            );
        }
        is_changed
    }

    /// Whether a later upload has all of the same data, as after a rollback of a large object.
    fn is_same_object(&self, parts: &[(Bytes, Difference)]) -> bool {
        let [then, now] =
            [self.value.as_ref(), self.seen.as_ref().map(|it| &it.value)].map(|it| manifest(it?));
        then.zip(now).is_some_and(|(then, now)| {
            let (mut size, mut hash) = (0, xxhash_rust::xxh3::Xxh3::new());
            let is_chunk = |key: &Bytes| ObjectPart::of(key).is_some_and(|it| it.upload == Some(now.upload));
            for chunk in parts.iter().filter(|(key, _)| is_chunk(key)).filter_map(|(_, it)| it.now.as_ref()) {
                size += chunk.value.len() as u64;
                hash.update(&chunk.value);
            }
            let found = (size, format!("{:016x}", hash.digest()));
            then.upload != now.upload && [then, now].into_iter().all(|it| (it.size, it.xxh3) == found)
        })
    }

    pub fn fits_a_step(&self) -> bool {
        fits((self.ops.len(), self.bytes))
    }

    /// The size of the object that the key is to name.
    pub fn object_bytes(&self) -> Option<u64> {
        manifest(self.value.as_ref()?).map(|it| it.size)
    }

    /// A word for what happens to the key, and the value that it gets.
    pub fn describe(&self) -> (&'static str, Bytes) {
        match (self.object_bytes(), &self.value) {
            (Some(bytes), _) => ("put-object", format!("{bytes} bytes").into()),
            (None, Some(value)) => ("put", value.clone()),
            (None, None) => ("delete", Bytes::new()),
        }
    }
}

#[derive(serde::Deserialize)]
struct Manifest {
    #[serde(rename = "object_upload")]
    upload: u64,
    size: u64,
    xxh3: String,
}

fn manifest(value: &Bytes) -> Option<Manifest> {
    published_upload(value).and_then(|_| serde_json::from_slice(value).ok())
}

fn fits((keys, bytes): (usize, usize)) -> bool {
    keys <= STEP_KEYS_MAX && bytes <= STEP_BYTES_MAX
}

fn is_leased(Difference { then, now }: &Difference) -> bool {
    let has_lease =
        |entry: &Entry| entry.meta.as_ref().is_some_and(|it| it.lease_id != 0 || it.lease_token != 0);
    matches!(then, Then::Leased)
        || matches!(then, Then::Present(old) if has_lease(old))
        || now.as_ref().is_some_and(has_lease)
}

fn old_value(key: &[u8], Difference { then, now }: &Difference) -> Result<Option<Bytes>> {
    const MAY_BE_LOCK: &str = "was written by release 0.1.0, which did not record whether it had a lease";
    match then {
        _ if now.as_ref().is_some_and(Entry::predates_meta) => Err(refusal(key, MAY_BE_LOCK)),
        Then::Absent | Then::Leased => Ok(None),
        Then::Present(old) if old.purged_by != 0 => Err(refusal(key, "has been purged")),
        Then::Present(old) if old.predates_meta() => Err(refusal(key, MAY_BE_LOCK)),
        Then::Present(old) => Ok(Some(old.value.clone())),
        &Then::Unknown(first_position) => {
            let error = super::differences::explain_trimmed(Error::Trimmed { first_position });
            Err(error.context(format!("the old value of \"{}\" is gone", text::field(key))))
        }
    }
}

pub fn refusal(key: &[u8], why: &str) -> anyhow::Error {
    Error::Invalid(format!("not rolled back: {:?} {why}", String::from_utf8_lossy(key))).into()
}

pub fn count_keys(count: u64) -> String {
    format!("{count} {}", if count == 1 { "key" } else { "keys" })
}
