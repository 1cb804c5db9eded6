//! The list of revoked certificates.
//!
//! It is the value of one key, which only an admin of the whole log may write. The machine denies a request that came
//! with a listed key, and nodes read the list from their stores for all else. It lies among the rights, so every follower has it.

use std::collections::BTreeSet;

use crate::{ClusterVersion, Invalid};

pub const REVOKED_KEY: &str = ".rights/revoked/certificates";
/// The word after the date in the note of a key that an outside authority has certified.
pub const OUTSIDE_NOTE: &str = "outside";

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

/// The keys in a list that may be peers', in its order, and each with whether it is known to be one. `certificate revoke` notes the
/// date and then the holder, so those are all but the keys whose note names a service, an identity or an outside certificate.
fn possible_peers(list: &[u8], version: ClusterVersion) -> impl Iterator<Item = (KeyPrint, bool)> {
    let lines = str::from_utf8(list).unwrap_or_default().lines().map(str::split_ascii_whitespace);
    lines.filter_map(move |mut words| {
        let key = KeyPrint::of(words.next()?)?;
        match Vec::from_iter(words)[..] {
            [.., "service", _, "of", "cluster", _] | [_, "identity", _, ..] => None,
            [_, OUTSIDE_NOTE, ..] if version >= ClusterVersion::V5 => None,
            ref note => Some((key, matches!(note, [.., "member", _, "of", "cluster", _]))),
        }
    })
}

/// Up to `max` of the keys in a list that may be peers', in its order. Replicas must agree on them, so the choice goes by the
/// cluster version. Version 4 takes the last. Later ones take the last of the members', and then the first of the others, so that no
/// key of an unknown holder displaces another.
pub fn revoked_peers_in(list: &[u8], version: ClusterVersion, max: usize) -> Vec<KeyPrint> {
    let mut keys = Vec::from_iter(possible_peers(list, version));
    if version >= ClusterVersion::V5 {
        let mut room = max.saturating_sub(keys.iter().filter(|(_, is_members)| *is_members).count());
        keys.retain(|(_, is_members)| {
            *is_members || room.checked_sub(1).inspect(|left| room = *left).is_some()
        });
    }
    keys[keys.len().saturating_sub(max)..].iter().map(|(key, _)| *key).collect()
}

/// The list with the members' keys last, where version 4 too lets no other key displace them.
pub fn with_members_last(list: &str) -> String {
    let mut lines = Vec::from_iter(list.lines());
    lines.sort_by_cached_key(|line| {
        possible_peers(line.as_bytes(), ClusterVersion::V5).any(|(_, is_members)| is_members)
    });
    lines.into_iter().map(|line| format!("{line}\n")).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn peers(notes: &[&str], version: ClusterVersion, max: usize) -> Vec<u64> {
        let list =
            String::from_iter((1..).zip(notes).map(|(key, note)| format!("{key:016x}{:048} {note}\n", 0)));
        revoked_peers_in(list.as_bytes(), version, max).into_iter().map(|key| key.0).collect()
    }

    #[test]
    fn a_key_may_be_a_peers_unless_its_note_names_a_service() {
        let notes = [
            "2027-01-01 member 1 of cluster c",
            "2027-01-01 service web of cluster c",
            "",
            "out of service",
            "2027-01-01 identity cn:A B",
            "2027-01-01 outside CN=web",
        ];
        assert_eq!(peers(&notes, ClusterVersion::V4, 9), [1, 3, 4, 6]);
        assert_eq!(peers(&notes, ClusterVersion::V5, 9), [1, 3, 4]);
    }

    #[test]
    fn keys_of_unknown_holders_push_out_neither_a_members_key_nor_each_other() {
        let (member, unknown) = ("2027-01-01 member 1 of cluster c", "2027-01-01");
        let notes = [member, unknown, unknown, member, unknown, unknown];
        assert_eq!(peers(&notes, ClusterVersion::V5, 3), [1, 2, 4]);
        assert_eq!(peers(&notes, ClusterVersion::V5, 1), [4]);
        assert_eq!(peers(&notes, ClusterVersion::V4, 3), [4, 5, 6]);
    }
}
