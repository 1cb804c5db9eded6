//! What a store must know of the streams.

use std::sync::Arc;

use bytes::Bytes;

/// Each stream's floor, as of one moment. A floor only rises, so older floors ask for more to be kept, never for less,
/// except for a stream that has begun since. It is cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Floors(Arc<[(Bytes, u64)]>);

impl Floors {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The position from which this key must stay readable, if a stream has it. Given a prefix, it answers for every
    /// key that begins with that.
    pub fn of(&self, key: &[u8]) -> Option<u64> {
        let (prefix, floor) = self.0[..self.0.partition_point(|(prefix, _)| prefix[..] <= *key)].last()?;
        key.starts_with(prefix).then_some(*floor)
    }

    /// Each prefix and its floor, in order.
    pub fn iter(&self) -> impl Iterator<Item = &(Bytes, u64)> {
        self.0.iter()
    }
}

/// No prefix may begin with another.
impl FromIterator<(Bytes, u64)> for Floors {
    fn from_iter<I: IntoIterator<Item = (Bytes, u64)>>(floors: I) -> Self {
        let mut floors = Vec::from_iter(floors);
        floors.sort();
        Self(floors.into())
    }
}
