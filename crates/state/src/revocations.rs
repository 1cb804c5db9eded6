//! The list of revoked certificates.
//!
//! It is the value of one key, which only an admin of the whole log may write. The machine checks its syntax and nothing
//! more: replicas and followers read it from their stores. It lies among the rights, so every follower has it.

use std::collections::BTreeSet;

use crate::Invalid;

pub const REVOKED_KEY: &str = ".rights/revoked/certificates";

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
