//! The keys that a read or a retention rule applies to.

/// The keys from `start` on, and before `end` if there is one.
#[derive(Clone, Copy, Debug, Default)]
pub struct Keys<'a> {
    pub start: &'a [u8],
    pub end: Option<&'a [u8]>,
}

impl<'a> Keys<'a> {
    /// An empty range at `key`, for looking up that one key's floor.
    pub fn only(key: &'a [u8]) -> Self {
        Self { start: key, end: Some(key) }
    }

    pub fn contain(&self, key: &[u8]) -> bool {
        self.start <= key && self.end.is_none_or(|end| key < end)
    }

    /// The least key after all that begin with this prefix. `None` if there is none.
    pub fn end_of_prefix(prefix: &[u8]) -> Option<Vec<u8>> {
        let last = prefix.iter().rposition(|byte| *byte < u8::MAX)?;
        Some([&prefix[..last], &[prefix[last] + 1]].concat())
    }
}
