//! The list of revoked certificates.
//!
//! It is the value of one key, which only an admin of the whole log may write. The machine denies a request that came
//! with a listed key, and nodes read the list from their stores for all else. It lies among the rights, so every follower has it.

use std::collections::BTreeSet;

use crate::Invalid;

pub const REVOKED_KEY: &str = ".rights/revoked/certificates";

/// The first 64 bits of a key's fingerprint, which name it in a request. A key gains nothing by sharing them with another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct KeyPrint(pub u64);

impl KeyPrint {
    pub fn of(fingerprint: &str) -> Option<Self> {
        u64::from_str_radix(fingerprint.get(..16)?, 16).ok().map(Self)
    }

    pub fn is_among(self, fingerprints: &BTreeSet<String>) -> bool {
        !fingerprints.is_empty()
            && fingerprints.range(format!("{:016x}", self.0)..).next().and_then(|it| Self::of(it))
                == Some(self)
    }
}

/// The fingerprints in a list. Each line begins with one, and the rest of the line is a note for people.
pub fn revoked_in(list: &[u8]) -> Result<BTreeSet<&str>, Invalid> {
    const SYNTAX: Invalid = Invalid::Malformed(
        "each line of revoked certificates begins with a key's fingerprint: 64 lower-case hexadecimal digits",
    );
    let is_fingerprint =
        |word: &str| word.len() == 64 && word.bytes().all(|digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f'));
    let lines = str::from_utf8(list).map_err(|_| SYNTAX)?.lines();
    let words = lines.filter_map(|line| line.split_ascii_whitespace().next());
    words.map(|word| is_fingerprint(word).then_some(word).ok_or(SYNTAX)).collect()
}
