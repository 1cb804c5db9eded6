//! An entry as a block. It is encoded once, on apply, and is the same in memory, on disk and on the wire.
//!
//! | part of the payload | bytes | present |
//! |---|---|---|
//! | position | 7 | always |
//! | more flags, which are all clear in formats 1 to 6 | 1 | always |
//! | flags, and the key's length in the low 11 bits | 2 | always |
//! | the length of a longer key | 2 | `LONG_KEY` |
//! | key | | always |
//! | fence | 16 | `HAS_FENCE` |
//! | payer | 4 | `HAS_PAYER` |
//! | the metadata's length, and then varints: revision, time, create revision and version, lease, purge, [`PLACE_MARK`] with a place, and [`LONE_MARK`] or [`LENGTH_MARK`] with a length. Then the author. | | `HAS_META` |
//! | value | | always |

use std::num::NonZeroU32;

use bytes::{Buf, Bytes};
use quorumline_pack::Item;
use quorumline_state::{Charge, Entry, Fence, Latest, LeaseEnd, LeaseId, Meta, Payer, Place, Text};

use super::block::{Block, HEADER_BYTES};
use super::varint;

const PREFIX_BYTES: usize = 10;
/// No entry has this position or a later one.
pub const POSITION_END: u64 = 1 << 56;
const FENCE_BYTES: usize = 16;
const PAYER_BYTES: usize = 4;

/// No flag is left to announce a place, and no author's name begins with this byte.
const PLACE_MARK: u8 = 0;
/// Likewise, from cluster version 4 on: the entry is its request's only one, or else the request's length follows.
const LONE_MARK: u8 = 1;
const LENGTH_MARK: u8 = 2;

const LONG_KEY: u32 = 1 << 0;
const HAS_META: u32 = 1 << 1;
/// If this flag is clear, a put is the first version of its key.
const HAS_VERSION: u32 = 1 << 2;
const TOKEN_LEASE: u32 = 1 << 3;
const GRANTED_LEASE: u32 = 1 << 4;
const EXPIRED: u32 = 1 << 5;
const RELEASED: u32 = 1 << 6;
const PURGED: u32 = 1 << 7;
const KEY_LENGTH_SHIFT: u32 = 8;
const SHORT_KEY_BYTES_MAX: usize = (1 << 11) - 1;
const HAS_FENCE: u32 = 1 << 19;
/// The previous entry is from the same command.
const CONTINUES: u32 = 1 << 20;
/// The next entry is from the same command.
const CONTINUED: u32 = 1 << 21;
const HAS_PAYER: u32 = 1 << 22;
const DELETE: u32 = 1 << 23;

const _: () = assert!(quorumline_state::limits::KEY_BYTES_MAX <= u16::MAX as usize);

#[derive(Clone, Debug)]
pub(crate) struct Frame(Block);

/// What a segment's writer, and the tracking of live entries, need to know of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Mark {
    pub position: u64,
    pub size: u32,
    pub has_key: bool,
    pub is_delete: bool,
    pub continues: bool,
    pub is_continued: bool,
}

impl Mark {
    fn of(position: u64, size: usize, flags: u32) -> Self {
        let has = |flag: u32| flags & flag != 0;
        Self {
            position,
            size: size as u32,
            has_key: has(LONG_KEY | (SHORT_KEY_BYTES_MAX as u32) << KEY_LENGTH_SHIFT),
            is_delete: has(DELETE),
            continues: has(CONTINUES),
            is_continued: has(CONTINUED),
        }
    }
}

/// A frame's payload, cut into its parts. An absent part is empty.
struct Parts<'a> {
    key: &'a [u8],
    fence: &'a [u8],
    payer: &'a [u8],
    meta: &'a [u8],
    value: &'a [u8],
}

fn flag(flag: u32, is_set: bool) -> u32 {
    if is_set { flag } else { 0 }
}

fn prefix(position: u64, flags: u32) -> [u8; PREFIX_BYTES] {
    assert!(position < POSITION_END);
    let bytes = (u128::from(flags) << 56 | u128::from(position)).to_le_bytes();
    *bytes.first_chunk().expect("it is longer")
}

fn flags_in(payload: &[u8]) -> u32 {
    (&payload[PREFIX_BYTES - 4..]).get_u32_le() >> 8
}

/// The create revision and the version that need not be written.
fn first_version(revision: u64, is_put: bool) -> (u64, u64) {
    if is_put { (revision, 1) } else { (0, 0) }
}

/// Encodes an entry's metadata, and returns the flags that describe it.
#[inline]
fn put_meta<B: Text>(out: &mut Vec<u8>, entry: &Entry<B>, meta: &Meta<B>) -> u32 {
    let is_put = entry.key.is_some() && entry.value.is_some();
    let has_version = (meta.create_revision, meta.version) != first_version(meta.revision, is_put);
    varint::put_near(out, entry.position, meta.revision);
    varint::put(out, meta.time_ms);
    if has_version {
        varint::put_near(out, meta.revision, meta.create_revision);
        varint::put(out, meta.version);
    }
    if let Some(LeaseId::Token(number) | LeaseId::Granted(number)) = meta.lease {
        varint::put(out, number);
    }
    if meta.purged_by != 0 {
        varint::put_near(out, entry.position, meta.purged_by);
    }
    if meta.place.to_number() != 0 {
        out.push(PLACE_MARK);
        varint::put(out, meta.place.to_number());
    }
    match meta.place.length {
        0 => {}
        1 => out.push(LONE_MARK),
        length => {
            out.push(LENGTH_MARK);
            varint::put(out, length.into());
        }
    }
    out.extend_from_slice(&meta.author);
    HAS_META
        | flag(HAS_VERSION, has_version)
        | flag(PURGED, meta.purged_by != 0)
        | flag(TOKEN_LEASE, matches!(meta.lease, Some(LeaseId::Token(_))))
        | flag(GRANTED_LEASE, matches!(meta.lease, Some(LeaseId::Granted(_))))
        | flag(EXPIRED, meta.lease_end == Some(LeaseEnd::Expired))
        | flag(RELEASED, meta.lease_end == Some(LeaseEnd::Released))
}

impl Frame {
    pub fn new(entry: &Entry, payer: Option<Payer>) -> Self {
        let mut bytes = Vec::with_capacity(crate::cost::log_cost(entry) as usize);
        Self::encode(entry, payer, false, &mut bytes);
        Self::encoded(bytes.into())
    }

    /// Bytes that [`Self::encode`] has made.
    pub fn encoded(bytes: Bytes) -> Self {
        Self(Block::checked(bytes))
    }

    /// Appends an entry's frame to `out`. See [`Self::continues`].
    pub fn encode(
        entry: &Entry<impl Text>,
        payer: Option<Payer>,
        continues: bool,
        out: &mut Vec<u8>,
    ) -> Mark {
        let key = entry.key.as_deref().unwrap_or_default();
        let mut flags = flag(DELETE, entry.value.is_none())
            | flag(CONTINUED, entry.continued)
            | flag(CONTINUES, continues)
            | flag(HAS_FENCE, entry.fence.is_some())
            | flag(HAS_PAYER, payer.is_some());
        let size = Block::append(out, |out| {
            let start = out.len();
            out.extend_from_slice(&[0; PREFIX_BYTES]);
            if key.len() <= SHORT_KEY_BYTES_MAX {
                flags |= (key.len() as u32) << KEY_LENGTH_SHIFT;
            } else {
                flags |= LONG_KEY;
                out.extend(u16::try_from(key.len()).expect("an invalid request was submitted").to_le_bytes());
            }
            out.extend_from_slice(key);
            if let Some(fence) = entry.fence {
                out.extend_from_slice(
                    [fence.began_at_micros, fence.token].map(u64::to_le_bytes).as_flattened(),
                );
            }
            if let Some(payer) = payer {
                out.extend_from_slice(&payer.0.get().to_le_bytes());
            }
            if let Some(meta) = &entry.meta {
                let length_at = out.len();
                out.push(0);
                flags |= put_meta(out, entry, meta);
                out[length_at] = u8::try_from(out.len() - length_at - 1).expect("an author's name is short");
            }
            out[start..start + PREFIX_BYTES].copy_from_slice(&prefix(entry.position, flags));
            out.extend_from_slice(entry.value.as_deref().unwrap_or_default());
        });
        Mark::of(entry.position, size, flags)
    }

    pub fn mark(&self) -> Mark {
        Mark::of(self.position(), self.0.bytes().len(), self.flags())
    }

    pub fn parse(block: Block) -> Option<Self> {
        let frame = (block.payload().len() >= PREFIX_BYTES).then_some(Self(block))?;
        let parts = frame.try_parts()?;
        let is_known = !frame.has(HAS_META | PURGED) || frame.try_meta(&parts).is_some();
        is_known.then_some(frame)
    }

    /// The position that a block which has not been checked claims, if it is a frame.
    pub fn claimed_position(block: &[u8]) -> Option<u64> {
        Some(u64::from_le_bytes(*block.get(HEADER_BYTES..)?.first_chunk()?) % POSITION_END)
    }

    /// The mark of a block whose checksum is right, if it is long enough for a frame.
    pub fn mark_of(block: &[u8]) -> Option<Mark> {
        let prefix: &[u8; PREFIX_BYTES] = block.get(HEADER_BYTES..)?.first_chunk()?;
        Some(Mark::of(Self::claimed_position(block)?, block.len(), flags_in(prefix)))
    }

    pub fn block(&self) -> &Block {
        &self.0
    }

    pub fn size(&self) -> u64 {
        self.0.bytes().len() as u64
    }

    pub fn position(&self) -> u64 {
        Self::claimed_position(self.0.bytes()).expect("parsed already")
    }

    pub fn key(&self) -> Option<&[u8]> {
        Some(self.parts().key).filter(|key| !key.is_empty())
    }

    /// Whether this is its key's latest entry, given what the index says. A delete counts if the index has no entry,
    /// since the index forgets deleted keys long before peers stop needing the delete.
    pub fn is_named_by(&self, latest: Option<u64>) -> bool {
        latest.map_or(self.is_delete(), |position| position == self.position())
    }

    pub fn is_delete(&self) -> bool {
        self.has(DELETE)
    }

    /// What to pack. A delete counts as nobody's, since its key may be another service's.
    pub fn item(&self) -> Item<'_> {
        let meta = self.try_meta(&self.parts()).filter(|_| !self.is_delete());
        Item { author: meta.map_or(b"", |(_, author)| author), bytes: self.0.bytes() }
    }

    /// Whether its command made the next entry too.
    pub fn is_continued(&self) -> bool {
        self.has(CONTINUED)
    }

    /// Whether its command made the entry before it too. A log that has lost that one must not begin here.
    pub fn continues(&self) -> bool {
        self.has(CONTINUES)
    }

    /// The same entry, with other answers to [`Self::continues`] and [`Self::is_continued`].
    pub fn with_boundaries(&self, continues: bool, is_continued: bool) -> Self {
        let marks = flag(CONTINUES, continues) | flag(CONTINUED, is_continued);
        let prefix = prefix(self.position(), self.flags() & !(CONTINUES | CONTINUED) | marks);
        Self(Block::new(&[&prefix, &self.0.payload()[PREFIX_BYTES..]]))
    }

    /// See [`Meta::purged_by`].
    pub fn purged_by(&self) -> u64 {
        if self.has(PURGED) { self.entry().purged_by() } else { 0 }
    }

    /// This put, as the purge at that position leaves it.
    pub fn erased_by(&self, purge: u64) -> Self {
        Self::new(&self.entry().erased_by(purge), self.latest().charge.map(|charge| charge.payer))
            .with_boundaries(self.continues(), self.is_continued())
    }

    /// What the entry would count for in a quota.
    pub fn live_bytes(&self) -> u32 {
        let Parts { key, value, .. } = self.parts();
        Charge::bytes_of(key, value)
    }

    /// What the index says of it.
    pub fn latest(&self) -> Latest {
        let (position, mut parts) = (self.position(), self.parts());
        let payer = parts.payer.try_get_u32_le().ok().and_then(NonZeroU32::new).map(Payer);
        let charge = payer.map(|payer| Charge { payer, bytes: Charge::bytes_of(parts.key, parts.value) });
        match self.try_meta(&parts) {
            Some((Meta { revision, create_revision, version, lease, .. }, _)) => {
                Latest { position, revision, create_revision, version, lease, charge }
            }
            None => Latest::without_meta(position, charge),
        }
    }

    /// The entry shares the frame's memory.
    pub fn entry(&self) -> Entry {
        let (bytes, parts) = (self.0.bytes(), self.parts());
        let fence = |mut fence: &[u8]| {
            Some(Fence { began_at_micros: fence.try_get_u64_le().ok()?, token: fence.try_get_u64_le().ok()? })
        };
        Entry {
            position: self.position(),
            key: (!parts.key.is_empty()).then(|| bytes.slice_ref(parts.key)),
            value: (!self.is_delete()).then(|| bytes.slice_ref(parts.value)),
            continued: self.is_continued(),
            fence: fence(parts.fence),
            meta: self
                .try_meta(&parts)
                .map(|(meta, author)| Meta { author: bytes.slice_ref(author), ..meta }),
        }
    }

    pub fn detached(&self) -> Self {
        Self(self.0.detached())
    }

    fn flags(&self) -> u32 {
        flags_in(self.0.payload())
    }

    fn has(&self, flag: u32) -> bool {
        self.flags() & flag != 0
    }

    fn parts(&self) -> Parts<'_> {
        self.try_parts().expect("parsed already")
    }

    #[inline]
    fn try_parts(&self) -> Option<Parts<'_>> {
        let (flags, mut rest) = (self.flags(), &self.0.payload()[PREFIX_BYTES..]);
        let key_bytes = match flags & LONG_KEY {
            0 => (flags >> KEY_LENGTH_SHIFT) as usize & SHORT_KEY_BYTES_MAX,
            _ => rest.try_get_u16_le().ok()?.into(),
        };
        let key = rest.split_off(..key_bytes)?;
        let fence = rest.split_off(..if flags & HAS_FENCE == 0 { 0 } else { FENCE_BYTES })?;
        let payer = rest.split_off(..if flags & HAS_PAYER == 0 { 0 } else { PAYER_BYTES })?;
        let meta_bytes = if flags & HAS_META == 0 { 0 } else { rest.try_get_u8().ok()? };
        let meta = rest.split_off(..meta_bytes.into())?;
        Some(Parts { key, fence, payer, meta, value: rest })
    }

    /// The metadata, and its author apart.
    fn try_meta<'a>(&self, parts: &Parts<'a>) -> Option<(Meta, &'a [u8])> {
        let rest = &mut Some(parts.meta).filter(|meta| !meta.is_empty())?;
        let (revision, time_ms) = (varint::take_near(rest, self.position())?, varint::take(rest)?);
        let (create_revision, version) = match self.has(HAS_VERSION) {
            true => (varint::take_near(rest, revision)?, varint::take(rest)?),
            false => first_version(revision, !parts.key.is_empty() && !self.is_delete()),
        };
        let lease = match self.flags() & (TOKEN_LEASE | GRANTED_LEASE) {
            0 => None,
            TOKEN_LEASE => Some(LeaseId::Token(varint::take(rest)?)),
            GRANTED_LEASE => Some(LeaseId::Granted(varint::take(rest)?)),
            _ => return None,
        };
        let lease_end = match self.flags() & (EXPIRED | RELEASED) {
            0 => None,
            EXPIRED => Some(LeaseEnd::Expired),
            RELEASED => Some(LeaseEnd::Released),
            _ => return None,
        };
        let purged_by = if self.has(PURGED) { varint::take_near(rest, self.position())? } else { 0 };
        let take_mark =
            |rest: &mut &[u8], mark| rest.first() == Some(&mark) && rest.split_off_first().is_some();
        let number = if take_mark(rest, PLACE_MARK) { varint::take(rest)? } else { 0 };
        let length = match take_mark(rest, LENGTH_MARK) {
            true => varint::take(rest)?.try_into().ok()?,
            false => take_mark(rest, LONE_MARK).into(),
        };
        let place = Place::from_number(number, length);
        let author = Default::default();
        Some((
            Meta { revision, create_revision, version, lease, author, time_ms, lease_end, purged_by, place },
            *rest,
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_too_short_for_its_position_or_its_key_is_no_entry() {
        assert!(Frame::parse(Block::new(&[&[0; PREFIX_BYTES - 1]])).is_none());
        assert!(Frame::parse(Block::new(&[&[0; 8], &[2, 0], b"k"])).is_none());
    }

    #[test]
    fn every_field_reads_back_at_its_extremes() {
        let numbers = [0, 1, 300, (1 << 53) - 1, u64::MAX];
        for case in 0..2000 {
            let pick = |salt: u64, count: usize| {
                xxhash_rust::xxh3::xxh3_64_with_seed(&u64::to_le_bytes(case), salt) as usize % count
            };
            let number = |salt| numbers[pick(salt, numbers.len())];
            let meta = Meta {
                revision: number(0),
                create_revision: number(1),
                version: number(2),
                lease: [None, Some(LeaseId::Token(number(3))), Some(LeaseId::Granted(number(3)))][pick(4, 3)],
                author: vec![b'a'; [0, 64][pick(5, 2)]].into(),
                time_ms: number(6),
                lease_end: [None, Some(LeaseEnd::Expired), Some(LeaseEnd::Released)][pick(7, 3)],
                purged_by: number(17),
                place: Place::from_number(number(18), number(19) as u32),
            };
            let entry = Entry {
                position: numbers[1 + pick(8, 3)],
                key: [None, Some(1), Some(2047), Some(2048)][pick(9, 4)].map(|bytes| vec![255; bytes].into()),
                value: [None, Some(""), Some("value")][pick(10, 3)].map(Into::into),
                continued: pick(11, 2) == 0,
                fence: (pick(12, 2) == 0).then_some(Fence { began_at_micros: number(13), token: number(14) }),
                meta: (pick(15, 4) > 0).then_some(meta),
            };
            let payer = NonZeroU32::new(pick(16, 2) as u32).map(Payer);
            let frame = Frame::parse(Frame::new(&entry, payer).block().clone()).unwrap();
            let charge = payer.map(|payer| Charge { payer, bytes: frame.live_bytes() });
            assert_eq!((frame.latest(), frame.entry()), (Latest::of(&entry, charge), entry));
        }
    }
}
