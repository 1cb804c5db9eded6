//! What the index knows of one entry of a key, and how a leaf stores that.
//!
//! A version is its position (a varint) and a byte of flags. A put goes on with varints: its live bytes, and then what
//! the flags name of payer, revision, create revision and version, and lease.

use std::num::NonZeroU32;

use bytes::Buf;
use quorumline_state::{Charge, Entry, Latest, LeaseId, Payer, Text};

use crate::blocks::{Frame, varint};

const DELETE: u8 = 1 << 0;
const HAS_PAYER: u8 = 1 << 1;
/// If this flag is clear, the revision equals the position.
const HAS_REVISION: u8 = 1 << 2;
/// If this flag is clear, this is the key's first version.
const HAS_VERSION: u8 = 1 << 3;
const TOKEN_LEASE: u8 = 1 << 4;
const GRANTED_LEASE: u8 = 1 << 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Version {
    /// Kept here so that overwriting a key need not read its value. Of a delete, only the position means anything.
    pub latest: Latest,
    /// What a put would count for in a quota, or 0 if an earlier format did not note that.
    pub bytes: u32,
    pub is_delete: bool,
}

impl Version {
    pub fn of(frame: &Frame) -> Self {
        match frame.is_delete() {
            true => Self::delete(frame.position()),
            false => Self { latest: frame.latest(), bytes: frame.live_bytes(), is_delete: false },
        }
    }

    /// The same as [`Self::of`] the frame of this entry, which has a key.
    pub fn of_entry(entry: &Entry<impl Text>, payer: Option<Payer>) -> Self {
        let Some(value) = &entry.value else { return Self::delete(entry.position) };
        let bytes = Charge::bytes_of(entry.key.as_deref().unwrap_or_default(), value);
        Self {
            latest: Latest::of(entry, payer.map(|payer| Charge { payer, bytes })),
            bytes,
            is_delete: false,
        }
    }

    pub fn delete(position: u64) -> Self {
        Self { latest: Latest::without_meta(position, None), bytes: 0, is_delete: true }
    }

    pub fn position(&self) -> u64 {
        self.latest.position
    }

    pub fn value_bytes(&self, key: &[u8]) -> usize {
        self.bytes.saturating_sub(Charge::bytes_of(key, &[])) as usize
    }

    /// `None` for a delete.
    pub fn live(self) -> Option<Latest> {
        (!self.is_delete).then_some(self.latest)
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        let Latest { position, revision, create_revision, version, lease, charge } = self.latest;
        varint::put(out, position);
        if self.is_delete {
            return out.push(DELETE);
        }
        let (flags_at, mut flags) = (out.len(), 0);
        out.push(0);
        varint::put(out, self.bytes.into());
        if let Some(charge) = charge {
            flags |= HAS_PAYER;
            varint::put(out, charge.payer.0.get().into());
        }
        if revision != position {
            flags |= HAS_REVISION;
            varint::put_near(out, position, revision);
        }
        if (create_revision, version) != (revision, 1) {
            flags |= HAS_VERSION;
            varint::put_near(out, revision, create_revision);
            varint::put(out, version);
        }
        if let Some(lease @ (LeaseId::Token(number) | LeaseId::Granted(number))) = lease {
            flags |= if matches!(lease, LeaseId::Token(_)) { TOKEN_LEASE } else { GRANTED_LEASE };
            varint::put(out, number);
        }
        out[flags_at] = flags;
    }

    #[inline]
    pub fn is_encoded_delete(mut encoded: &[u8]) -> bool {
        varint::take(&mut encoded).is_some() && encoded.first() == Some(&DELETE)
    }

    pub fn decode(mut encoded: &[u8]) -> Option<Self> {
        let rest = &mut encoded;
        let (position, flags) = (varint::take(rest)?, rest.try_get_u8().ok()?);
        if flags == DELETE {
            return Some(Self::delete(position));
        }
        let bytes = varint::take(rest)?.try_into().ok()?;
        let mut latest = Latest::without_meta(position, None);
        if flags & HAS_PAYER != 0 {
            let payer = Payer(NonZeroU32::new(varint::take(rest)?.try_into().ok()?)?);
            latest.charge = Some(Charge { payer, bytes });
        }
        if flags & HAS_REVISION != 0 {
            latest.revision = varint::take_near(rest, position)?;
        }
        (latest.create_revision, latest.version) = match flags & HAS_VERSION {
            0 => (latest.revision, 1),
            _ => (varint::take_near(rest, latest.revision)?, varint::take(rest)?),
        };
        latest.lease = match flags & !(HAS_PAYER | HAS_REVISION | HAS_VERSION) {
            0 => None,
            TOKEN_LEASE => Some(LeaseId::Token(varint::take(rest)?)),
            GRANTED_LEASE => Some(LeaseId::Granted(varint::take(rest)?)),
            _ => return None,
        };
        Some(Self { latest, bytes, is_delete: false })
    }
}
