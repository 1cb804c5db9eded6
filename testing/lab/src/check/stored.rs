//! The bytes that Quorumline's entries count for against its retention.

use std::ops::RangeInclusive;

use foldhash::{HashMap, HashMapExt};

use super::log::{Log, expiries};
use crate::history::{History, LeaseUse, Position};
use crate::system::{key_name, lease_name};

/// What it adds to a key and a value to store them as an entry.
const ENTRY_OVERHEAD_BYTES: u64 = 18;
/// What it adds besides if the entry has both: the number of the service whose quota is charged.
const PAYER_BYTES: u64 = 4;
/// The metadata's length, and the time.
const META_BYTES: u64 = 1 + 6;
/// What comes before an entry's place in its batch.
const PLACE_MARK_BYTES: u64 = 1;
/// From this cluster version on, an entry says how many its request has: with a mark, and then a number unless that is 1.
const LENGTHS_VERSION: u32 = 4;
const LENGTH_MARK_BYTES: u64 = 1;
/// The lab's clusters are open, so every request has this author.
const AUTHOR: &str = "root";

/// The size of the log from each of these positions on, as what the known entries come to and the most that it can be.
///
/// The two differ if the cluster version is not known, or after a hole, which may have been a write of any key.
pub fn bytes_from(history: &History, log: &Log, firsts: &[Position]) -> Vec<RangeInclusive<u64>> {
    let (expiries, versions) = (expiries(history), &history.run.cluster_versions);
    let [must_have_lengths, may_have_lengths] =
        [versions.start(), versions.end()].map(|it| *it >= LENGTHS_VERSION);
    // For each key that exists, the revision that created it and its version.
    let mut keys: HashMap<String, (u64, u64)> = HashMap::new();
    let (mut revision, mut revised_by, mut totals) = (1, None, vec![0..=0; firsts.len()]);
    for (known, (position, slot)) in (1..).zip(log.slots()) {
        let (mut bytes, mut length_bytes) = (ENTRY_OVERHEAD_BYTES + META_BYTES, LENGTH_MARK_BYTES);
        let mut version_bytes = 0;
        if let Some(origin) = slot.origin {
            let append = log.requests[origin.request].append;
            let key = match append.lease {
                Some(LeaseUse::Acquire { lease }) => {
                    bytes += varint_bytes(position);
                    lease_name(lease)
                }
                _ => key_name(log.entry(origin).key),
            };
            bytes += (key.len() + AUTHOR.len()) as u64 + u64::from(log.entry(origin).bytes);
            if append.entries.len() > 1 {
                bytes += PLACE_MARK_BYTES + varint_bytes(2 * origin.entry as u64 + 1);
                length_bytes += varint_bytes(append.entries.len() as u64);
            }
            if !key.is_empty() {
                revision += u64::from(revised_by.replace(origin.request) != Some(origin.request));
                let (created, version) = keys.entry(key).or_insert((revision, 0));
                *version += 1;
                bytes += PAYER_BYTES;
                if *version > 1 {
                    version_bytes = distance_bytes(revision, *created) + varint_bytes(*version);
                }
            }
        } else if let Some(&lease) = expiries.get(&slot.digest) {
            revision += 1;
            keys.remove(&lease_name(lease));
            bytes += lease_name(lease).len() as u64;
        }
        let counted = distance_bytes(position, revision) + version_bytes;
        let most = match known < position {
            true => distance_bytes(position, revision) + distance_bytes(position, 0) + varint_bytes(position),
            false => counted,
        };
        let counted = bytes + counted + u64::from(must_have_lengths) * length_bytes;
        let most = bytes + most + u64::from(may_have_lengths) * length_bytes;
        for (total, _) in totals.iter_mut().zip(firsts).filter(|(_, first)| position >= **first) {
            *total = total.start() + counted..=total.end() + most;
        }
    }
    totals
}

fn varint_bytes(number: u64) -> u64 {
    u64::from(number.max(1).ilog2() / 7 + 1)
}

/// A number that is near another is stored as their distance, with a sign.
fn distance_bytes(base: u64, number: u64) -> u64 {
    varint_bytes(2 * base.abs_diff(number))
}
