//! Which keys to compare with their files next. Others can remove or change a file, as a cleaner of `/tmp` does.

use bytes::Bytes;
use quorumline_client::Contents;

use super::names::path_of;
use super::tree::Changes;

/// Reading this much takes some tens of milliseconds.
const KEYS_MAX: usize = 4096;
const BYTES_MAX: usize = 16 << 20;

/// Some of the keys, with their values.
pub struct Sample {
    pub puts: Changes,
    /// There is no other key.
    pub is_whole: bool,
}

impl Sample {
    pub fn whole(contents: &Contents) -> Self {
        let puts = contents.list("").map(|(key, value)| (path_of(key).into(), Some(value.clone())));
        Self { puts: puts.collect(), is_whole: true }
    }
}

/// Goes round a large copy, and takes a small one whole.
#[derive(Default)]
pub struct Audit {
    from: Bytes,
}

impl Audit {
    pub fn next(&mut self, contents: &Contents) -> Sample {
        let (from, mut puts, mut bytes) = (std::mem::take(&mut self.from), Changes::new(), 0);
        for (key, value) in contents.list_from(&from) {
            if puts.len() == KEYS_MAX || bytes > BYTES_MAX {
                self.from = key.clone();
                break;
            }
            bytes += value.len();
            puts.insert(path_of(key).into(), Some(value.clone()));
        }
        Sample { puts, is_whole: from.is_empty() && self.from.is_empty() }
    }
}
