//! When [uncompacted history](crate::Uncompacted) is compacted without a client's asking.
//!
//! The machine has no rule for this. Each replica decides by its own clock, and submits an ordinary compaction. The setting is the
//! value of a key, as a quota is.

use std::fmt;
use std::time::Duration;

use crate::Invalid;

pub const COMPACTION_KEY: &str = ".quotas/compaction";

const RULE: &str = "the value of .quotas/compaction is \"off\", or \"spare_ms N\" and then perhaps \"age_ms M\". N is at least \
                    1000, and M at least N";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AutoCompaction {
    Off,
    On {
        /// The history of so long is never compacted.
        spare: Duration,
        /// Older history is compacted even if the quota has room.
        age: Option<Duration>,
    },
}

impl AutoCompaction {
    pub const SPARE_DEFAULT: Duration = Duration::from_secs(300);

    /// No text is no setting.
    pub fn parse(text: &[u8]) -> Result<Option<Self>, Invalid> {
        let at_least =
            |word: &str, least| word.parse().ok().map(Duration::from_millis).filter(|it| *it >= least);
        let spare = |word| at_least(word, Duration::from_secs(1));
        let setting = match Vec::from_iter(String::from_utf8_lossy(text).split_ascii_whitespace())[..] {
            [] => return Ok(None),
            ["off"] => Some(Self::Off),
            ["spare_ms", ms] => spare(ms).map(|spare| Self::On { spare, age: None }),
            ["spare_ms", ms, "age_ms", age_ms] => {
                spare(ms).and_then(|spare| Some(Self::On { spare, age: Some(at_least(age_ms, spare)?) }))
            }
            _ => None,
        };
        setting.map(Some).ok_or(Invalid::Malformed(RULE))
    }
}

impl fmt::Display for AutoCompaction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self::On { spare, age } = self else { return writeln!(f, "off") };
        writeln!(f, "spare_ms {}", spare.as_millis())?;
        age.map_or(Ok(()), |age| writeln!(f, "age_ms {}", age.as_millis()))
    }
}
