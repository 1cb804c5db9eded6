//! The values of a run's entries. The seed and an entry's number fix each, and no two are alike as far as their size allows.

use std::io::Write;

use bytes::Bytes;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::scenario::Values;

const EVENTS: [&str; 6] = ["created", "updated", "deleted", "scheduled", "retried", "completed"];
const SERVICES: [&str; 5] = ["billing", "checkout", "inventory", "search", "shipping"];
const REGIONS: [&str; 4] = ["us-east-1", "eu-west-2", "ap-southeast-1", "sa-east-1"];
const JSON_END: &[u8] = b"]}";

pub fn value(kind: Values, seed: u64, number: u64, bytes: usize) -> Bytes {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    rng.set_stream(number);
    match kind {
        Values::Random => {
            let mut value = vec![0; bytes];
            rng.fill_bytes(&mut value);
            marked(value, number)
        }
        Values::Json => json(&mut rng, number, bytes).unwrap_or_else(|| marked(vec![b' '; bytes], number)),
    }
}

/// Overwrites the first eight bytes with a mark that no other number has.
pub fn marked(mut value: Vec<u8>, number: u64) -> Bytes {
    value.iter_mut().zip(mark(number).to_le_bytes()).for_each(|(byte, mark)| *byte = mark);
    value.into()
}

/// An odd multiplier permutes the low bytes, so even short values do not repeat by chance.
fn mark(number: u64) -> u64 {
    number.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// A list of events, whose names and words repeat and whose numbers do not. `None` if not even an empty list fits.
fn json(rng: &mut ChaCha8Rng, number: u64, bytes: usize) -> Option<Bytes> {
    let room = bytes.checked_sub(JSON_END.len())?;
    let mut text = Vec::with_capacity(bytes + 256);
    write!(text, r#"{{"id":"{:016x}","events":["#, mark(number)).ok().filter(|()| text.len() <= room)?;
    let (start, mut end) = (text.len(), text.len());
    while text.len() <= room {
        end = text.len();
        write!(
            text,
            r#"{}{{"type":"{}","service":"{}","region":"{}","user":{},"trace":"{:08x}","amount":{},"ok":{}}}"#,
            if end == start { "" } else { "," },
            EVENTS.choose(rng)?,
            SERVICES.choose(rng)?,
            REGIONS.choose(rng)?,
            rng.random_range(0..1_000_000),
            rng.next_u32(),
            rng.random_range(0..10_000),
            rng.random_bool(0.9),
        )
        .ok()?;
    }
    text.truncate(end);
    text.resize(room, b' ');
    text.extend(JSON_END);
    Some(text.into())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::process::Command;

    use super::*;

    #[test]
    fn short_values_do_not_repeat() {
        for kind in [Values::Random, Values::Json] {
            assert_eq!(
                BTreeSet::from_iter((0..65_536).map(|number| value(kind, 1, number, 2))).len(),
                65_536
            );
        }
    }

    #[test]
    fn json_values_have_the_size_asked_for_and_parse_from_37_bytes_on() {
        for bytes in 0..1500 {
            let value = value(Values::Json, 1, 7, bytes);
            assert_eq!(value.len(), bytes);
            assert!(bytes < 37 || serde_json::from_slice::<serde_json::Value>(&value).is_ok(), "{value:?}");
        }
    }

    #[test]
    fn json_values_shrink_to_about_a_fifth_and_random_ones_not_at_all() {
        let ratio = |kind| {
            let mut file = tempfile::NamedTempFile::new().unwrap();
            (0..64).for_each(|number| file.write_all(&value(kind, 1, number, 1024)).unwrap());
            65_536.0 / Command::new("gzip").arg("-c").arg(file.path()).output().unwrap().stdout.len() as f64
        };
        assert!(ratio(Values::Random) < 1.0);
        assert!((4.0..7.0).contains(&ratio(Values::Json)), "{}", ratio(Values::Json));
    }
}
