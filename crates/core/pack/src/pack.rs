//! One pack, in memory.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize, Serializer};
use zstd::bulk::{Compressor, Decompressor};

use crate::limits::{AUTHOR_BYTES_MIN, DISTINCT_SAMPLES_MAX, LEVEL, SAMPLES, SAVING_DIVISOR};

/// The group of the items that are not compressed.
const STORED: usize = 0;

/// Some bytes of the input, such as one entry.
#[derive(Clone, Copy, Debug)]
pub struct Item<'a> {
    /// The service that chose or may read all of them. If it is empty, they are not compressed.
    pub author: &'a [u8],
    pub bytes: &'a [u8],
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("compressed data is garbled, or too large")]
pub struct Garbled;

/// The format, in postcard's encoding.
#[derive(Serialize, Deserialize)]
struct Pack<'a> {
    /// In the order of the input: the number of a group, and how many of its bytes come next.
    runs: Vec<(usize, usize)>,
    #[serde(borrow)]
    groups: Vec<Group<'a>>,
}

/// One author's bytes. They are a zstd frame if they are fewer than the group's runs take, and otherwise as they were.
#[derive(Serialize, Deserialize)]
struct Group<'a>(#[serde(borrow, serialize_with = "as_bytes")] Cow<'a, [u8]>);

/// Serde would write a slice one byte at a time.
fn as_bytes<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

/// `None` if that would save too little. With random values, it finds that out from a few bytes of each.
pub fn pack<'a>(items: impl IntoIterator<Item = Item<'a>>) -> Option<Vec<u8>> {
    let (mut numbers, mut groups, mut runs) = (BTreeMap::new(), vec![Vec::new()], Vec::new());
    let (mut plain_bytes, mut stored_bytes) = (0, 0);
    for Item { author, bytes } in items {
        let number = match author.is_empty() || looks_random(bytes) {
            true => STORED,
            false => *numbers.entry(author).or_insert(groups.len()),
        };
        groups.resize(groups.len().max(number + 1), Vec::new());
        groups[number].push(bytes);
        match runs.last_mut() {
            Some((last, length)) if *last == number => *length += bytes.len(),
            _ => runs.push((number, bytes.len())),
        }
        plain_bytes += bytes.len();
        stored_bytes += if number == STORED { bytes.len() } else { 0 };
    }
    let bytes_max = plain_bytes - plain_bytes / SAVING_DIVISOR;
    if stored_bytes >= bytes_max {
        return None;
    }
    let mut compressor = Compressor::new(LEVEL).expect("the level is valid");
    let group = |(number, items): (usize, &Vec<&'a [u8]>)| {
        let plain = if let [only] = items[..] { Cow::Borrowed(only) } else { items.concat().into() };
        let is_tried = number != STORED && plain.len() >= AUTHOR_BYTES_MIN;
        let frame = is_tried.then(|| compressor.compress(&plain).expect("it sizes its own buffer"));
        Group(frame.filter(|frame| frame.len() < plain.len()).map_or(plain, Cow::Owned))
    };
    let pack = Pack { runs, groups: groups.iter().enumerate().map(group).collect() };
    Some(postcard::to_stdvec(&pack).expect("it is plain data")).filter(|pack| pack.len() < bytes_max)
}

fn looks_random(bytes: &[u8]) -> bool {
    let (stride, mut seen) = (bytes.len() / SAMPLES, [0u64; 4]);
    // A short item is mostly its key and its metadata.
    if stride < 2 {
        return false;
    }
    for byte in bytes.iter().rev().step_by(stride).take(SAMPLES) {
        seen[usize::from(byte >> 6)] |= 1 << (byte & 63);
    }
    seen.iter().map(|bits| bits.count_ones()).sum::<u32>() > DISTINCT_SAMPLES_MAX
}

/// The bytes of a pack's items, joined. It fails before it allocates them if they are over `bytes_max`.
pub fn unpack(packed: &[u8], bytes_max: usize) -> Result<Vec<u8>, Garbled> {
    let Ok((Pack { runs, groups }, [])) = postcard::take_from_bytes(packed) else { return Err(Garbled) };
    let (mut lengths, mut plain_bytes) = (vec![0; groups.len()], 0usize);
    for &(number, length) in &runs {
        plain_bytes = plain_bytes.checked_add(length).filter(|sum| *sum <= bytes_max).ok_or(Garbled)?;
        *lengths.get_mut(number).ok_or(Garbled)? += length;
    }
    let mut decompressor = Decompressor::new().map_err(|_| Garbled)?;
    let open = |(Group(bytes), length): (Group<'_>, usize)| -> Option<Vec<u8>> {
        let plain =
            if bytes.len() < length { decompressor.decompress(&bytes, length).ok()? } else { bytes.into() };
        (plain.len() == length).then_some(plain)
    };
    let mut groups: Vec<_> =
        groups.into_iter().zip(lengths).map(open).collect::<Option<_>>().ok_or(Garbled)?;
    if let [(number, _)] = runs[..] {
        return Ok(groups.swap_remove(number));
    }
    let (mut left, mut plain) =
        (Vec::from_iter(groups.iter().map(Vec::as_slice)), Vec::with_capacity(plain_bytes));
    for (number, length) in runs {
        plain.extend_from_slice(left[number].split_off(..length).expect("the lengths were added up"));
    }
    Ok(plain)
}
