//! How many request IDs a cluster remembers. An operator raises that by writing one key, as for a quota.

use std::fmt;

use crate::{Invalid, Limits};

pub const REQUEST_IDS_KEY: &str = ".quotas/request_ids";
/// The machine deletes this key, which never exists, to move a quiet log on.
pub const FILLER_KEY: &str = ".quotas/request_ids/filler";

const RULE: &str = "the value of .quotas/request_ids is \"outcomes N clients M\", with 1,400,000 to 100,000,000 outcomes \
                    and 50,000 to 5,000,000 clients";

/// See the fields of [`Limits`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestIdLimits {
    pub outcomes: usize,
    pub clients: usize,
}

impl Default for RequestIdLimits {
    fn default() -> Self {
        Self { outcomes: Limits::default().outcomes_max, clients: Limits::default().clients_max }
    }
}

impl RequestIdLimits {
    const MAX: Self = Self { outcomes: 100_000_000, clients: 5_000_000 };

    /// No text gives the defaults, which are also the least.
    pub fn parse(text: &[u8]) -> Result<Self, Invalid> {
        let within =
            |word: &str, least, most| word.parse().ok().filter(|count| (least..=most).contains(count));
        let (least, words) = (Self::default(), String::from_utf8_lossy(text));
        let counts = match Vec::from_iter(words.split_ascii_whitespace())[..] {
            [] => return Ok(least),
            ["outcomes", outcomes, "clients", clients] => within(
                outcomes,
                least.outcomes,
                Self::MAX.outcomes,
            )
            .zip(within(clients, least.clients, Self::MAX.clients)),
            _ => None,
        };
        counts.map(|(outcomes, clients)| Self { outcomes, clients }).ok_or(Invalid::Malformed(RULE))
    }

    pub(crate) fn apply_to(self, limits: &mut Limits) {
        (limits.outcomes_max, limits.clients_max) = (self.outcomes, self.clients);
    }
}

impl fmt::Display for RequestIdLimits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "outcomes {}\nclients {}\n", self.outcomes, self.clients)
    }
}
