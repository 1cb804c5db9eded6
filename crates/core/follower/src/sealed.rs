//! The form of a follower's small files: a first line, a value and a checksum.

use serde::Serialize;
use serde::de::DeserializeOwned;

pub fn encode(first_line: &[u8], value: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_extend(value, first_line.to_vec()).expect("a vector has room");
    bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
    bytes
}

pub fn decode<T: DeserializeOwned>(first_line: &[u8], bytes: &[u8]) -> Option<T> {
    let (bytes, _) =
        bytes.split_last_chunk().filter(|(bytes, sum)| crc32c::crc32c(bytes).to_le_bytes() == **sum)?;
    postcard::from_bytes(bytes.strip_prefix(first_line)?).ok()
}
