//! Ranges of keys, and the control keys that they leave out.
//!
//! Rights and quotas are entries of the log, so that they are audited, followed and backed up like any other. But they
//! are no part of the users' keyspace: only a key or a range that names them reaches them, and writing one raises no revision.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::invalid::{at_most, validate_key};
use crate::limits::KEY_BYTES_MAX;
use crate::{Invalid, QUOTAS_PREFIX, RIGHTS_PREFIX};

/// In order.
const CONTROL_PREFIXES: [&str; 2] = [QUOTAS_PREFIX, RIGHTS_PREFIX];

/// Whether the key's value sets rights or a quota.
#[inline]
pub fn is_control_key(key: &[u8]) -> bool {
    CONTROL_PREFIXES.iter().any(|prefix| key.starts_with(prefix.as_bytes()))
}

/// One key, or a range of them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Keys {
    One(Bytes),
    Range(KeyRange),
}

/// The keys from `start` on and before `end`, compared as bytes. It is empty if `end` is not after `start`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyRange {
    pub start: Bytes,
    pub end: Option<Bytes>,
}

impl Keys {
    pub fn prefix(prefix: Bytes) -> Self {
        Self::Range(KeyRange::of_prefix(prefix))
    }

    /// The longest prefix that all of them have. A right to it is a right to all of them.
    pub fn common_prefix(&self) -> &[u8] {
        match self {
            Self::One(key) => key,
            Self::Range(range) => range.common_prefix(),
        }
    }

    /// The longest part of the common prefix that is UTF-8 and no longer than a key. The prefixes of rights and of
    /// followers are such text, so it matches the same ones as the whole prefix.
    pub fn text_prefix(&self) -> &str {
        let prefix = self.common_prefix();
        prefix[..prefix.len().min(KEY_BYTES_MAX)].utf8_chunks().next().map_or("", |chunk| chunk.valid())
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        match self {
            Self::One(one) => one == key,
            Self::Range(range) => {
                range.spans(key) && (!is_control_key(key) || is_control_key(range.common_prefix()))
            }
        }
    }

    /// Plain ranges, in order, that together hold just these keys.
    pub fn parts(&self) -> Vec<KeyRange> {
        let range = match self {
            Self::One(key) => return vec![KeyRange { start: key.clone(), end: Some(key_after(key)) }],
            Self::Range(range) => range,
        };
        let (mut parts, mut rest) = (Vec::new(), range.clone());
        if !is_control_key(range.common_prefix()) {
            for prefix in CONTROL_PREFIXES.map(Bytes::from) {
                let after = end_of_prefix(&prefix).expect("a control prefix is text");
                let end = rest.end.clone().map_or(prefix.clone(), |end| end.min(prefix));
                parts.push(KeyRange { start: rest.start.clone(), end: Some(end) });
                rest.start = rest.start.max(after);
            }
        }
        parts.push(rest);
        parts.retain(|part| part.spans(&part.start));
        parts
    }

    pub fn validate(&self) -> Result<(), Invalid> {
        match self {
            Self::One(key) => validate_key(key),
            // One more byte lets a range begin just after the longest key.
            Self::Range(range) => [&range.start].into_iter().chain(&range.end).try_for_each(|bound| {
                at_most("the size of a range's bound in bytes", bound.len(), KEY_BYTES_MAX + 1)
            }),
        }
    }

    pub fn bytes(&self) -> usize {
        match self {
            Self::One(key) => key.len(),
            Self::Range(KeyRange { start, end }) => start.len() + end.as_ref().map_or(0, Bytes::len),
        }
    }
}

impl KeyRange {
    pub fn of_prefix(prefix: Bytes) -> Self {
        Self { end: end_of_prefix(&prefix), start: prefix }
    }

    fn spans(&self, key: &[u8]) -> bool {
        *key >= self.start && self.end.as_ref().is_none_or(|end| *key < *end)
    }

    fn common_prefix(&self) -> &[u8] {
        let (start, Some(end)) = (&self.start[..], self.end.as_deref()) else {
            return &self.start[..self.start.iter().take_while(|byte| **byte == u8::MAX).count()];
        };
        if end <= start {
            return start;
        }
        let shared = start.iter().zip(end).take_while(|(a, b)| a == b).count();
        match (&start[shared..], &end[shared..]) {
            ([first, rest @ ..], [last]) if first + 1 == *last => {
                &start[..shared + 1 + rest.iter().take_while(|byte| **byte == u8::MAX).count()]
            }
            _ => &start[..shared],
        }
    }
}

/// The least key after this one.
pub fn key_after(key: &[u8]) -> Bytes {
    [key, &[0]].concat().into()
}

/// The least key after all that have this prefix, if there is one.
fn end_of_prefix(prefix: &[u8]) -> Option<Bytes> {
    let last = prefix.iter().rposition(|byte| *byte < u8::MAX)?;
    Some([&prefix[..last], &[prefix[last] + 1]].concat().into())
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::select;

    use super::*;

    fn key() -> impl Strategy<Value = Bytes> {
        let start = select(&["", "", ".", ".quotas", ".quotas/", ".r", ".rights/", ".rights0"][..]);
        (start, vec(select(&[0, 1, 2, 254, 255][..]), 0..4))
            .prop_map(|(start, rest)| [start.as_bytes(), &rest].concat().into())
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn a_range_agrees_with_its_parts_and_its_prefix(start in key(), end in prop::option::of(key()), key in key()) {
            let range = KeyRange { start, end };
            let keys = Keys::Range(range.clone());
            prop_assert_eq!(keys.contains(&key), keys.parts().iter().any(|part| part.spans(&key)));
            prop_assert!(!range.spans(&key) || key.starts_with(keys.common_prefix()));
        }

        #[test]
        fn a_prefix_holds_the_keys_that_begin_with_it(prefix in key(), key in key()) {
            let keys = Keys::prefix(prefix.clone());
            prop_assert_eq!(keys.common_prefix(), &prefix[..]);
            let is_hidden = is_control_key(&key) && !is_control_key(&prefix);
            prop_assert_eq!(keys.contains(&key), key.starts_with(&prefix) && !is_hidden);
        }
    }
}
