//! The path of a key's file. Different keys get different paths, and none leaves its tree.

use std::fmt::Write;
use std::path::PathBuf;

use ring::digest::{SHA256, digest};

use crate::text::is_unsafe;

/// The file, within its folder, of a key that other keys continue with a slash.
pub const VALUE: &str = "%value";
const EMPTY: &str = "%empty";
const NAME_BYTES_MAX: usize = 255;
/// Both leave room for the tree's own path, and for programs that walk it with a descriptor for each level.
const PATH_BYTES_MAX: usize = 1024;
const DEPTH_MAX: usize = 64;

pub fn path_of(key: &[u8]) -> PathBuf {
    let mut path = PathBuf::new();
    for (depth, name) in key.split(|byte| *byte == b'/').map(name_of).enumerate() {
        if name.len() > NAME_BYTES_MAX
            || path.as_os_str().len() + name.len() >= PATH_BYTES_MAX
            || depth == DEPTH_MAX
        {
            let hash = digest(&SHA256, key);
            return path.join(String::from_iter(
                ["%sha256-".to_owned()]
                    .into_iter()
                    .chain(hash.as_ref().iter().map(|byte| format!("{byte:02x}"))),
            ));
        }
        path.push(name);
    }
    path
}

/// A `%` in the result is followed by two upper-case hex digits, unless it begins one of our own names.
fn name_of(part: &[u8]) -> String {
    if part.is_empty() {
        return EMPTY.into();
    }
    let (mut name, is_dots) = (String::with_capacity(part.len()), matches!(part, b"." | b".."));
    let escape =
        |name: &mut String, bytes: &[u8]| bytes.iter().for_each(|byte| _ = write!(name, "%{byte:02X}"));
    for chunk in part.utf8_chunks() {
        for character in chunk.valid().chars() {
            match is_dots || character == '%' || is_unsafe(character) {
                true => escape(&mut name, character.encode_utf8(&mut [0; 4]).as_bytes()),
                false => name.push(character),
            }
        }
        escape(&mut name, chunk.invalid());
    }
    name
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::path::Component;

    use super::*;

    #[test]
    fn ordinary_keys_keep_their_names() {
        for (key, path) in [
            (&b"certs/*.shop.example/.key"[..], "certs/*.shop.example/.key"),
            ("städte/São Paulo".as_bytes(), "städte/São Paulo"),
            (b"/a//../", "%empty/a/%empty/%2E%2E/%empty"),
            (b"100%\n\0\xff", "100%25%0A%00%FF"),
        ] {
            assert_eq!(path_of(key).to_str(), Some(path));
        }
    }

    #[test]
    fn no_two_keys_share_a_path_and_every_path_is_plain_and_short() {
        let (long, deep) = ("x".repeat(255), "/".repeat(70));
        let parts = ["", "/", ".", "%", "%2E", VALUE, EMPTY, "\0", "a", &long, &deep].map(str::as_bytes);
        let mut keys = BTreeSet::from([vec![0xff; 4096], [long.as_bytes(), b"/"].concat().repeat(16)]);
        for number in 0..parts.len().pow(4) {
            keys.insert(
                [0, 1, 2, 3].map(|place| parts[number / parts.len().pow(place) % parts.len()]).concat(),
            );
        }
        let paths = BTreeSet::from_iter(keys.iter().map(|key| path_of(key)));
        assert_eq!(paths.len(), keys.len());
        let is_plain = |part| matches!(part, Component::Normal(name) if name.len() <= 255 && name != VALUE);
        for path in &paths {
            assert!(path.components().all(is_plain) && path.as_os_str().len() < 1100, "{path:?}");
        }
    }
}
