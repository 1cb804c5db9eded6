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

/// The keys in a list that may be peers', in its order. `certificate revoke` notes the date and then the holder, so those
/// are all but the keys whose note names a service or an identity.
pub fn revoked_peers_in(list: &[u8]) -> impl Iterator<Item = KeyPrint> {
    let lines = str::from_utf8(list).unwrap_or_default().lines().map(str::split_ascii_whitespace);
    lines.filter_map(|mut words| {
        let key = KeyPrint::of(words.next()?)?;
        let note = Vec::from_iter(words);
        (!matches!(note[..], [.., "service", _, "of", "cluster", _] | [_, "identity", _, ..])).then_some(key)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_may_be_a_peers_unless_its_note_names_a_service() {
        let notes = [
            "2027-01-01 member 1 of cluster c",
            "2027-01-01 service web of cluster c",
            "",
            "out of service",
            "2027-01-01 identity cn:A B",
        ];
        let list =
            String::from_iter((1..).zip(notes).map(|(key, note)| format!("{key:016x}{:048} {note}\n", 0)));
        assert!(revoked_peers_in(list.as_bytes()).eq([1, 3, 4].map(KeyPrint)));
    }
}
