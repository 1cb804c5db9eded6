//! A fencing token that also sorts across restores.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Names one lease among all that a cluster and its restores have granted. A later holder's fence is greater.
///
/// Tokens are positions, and two restores of one backup that both keep running come to use the same positions.
/// The time at which each history began tells them apart, and puts every lease of the later one last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fence {
    /// When the history that granted the lease began, or 0 for the founding history.
    pub began_at_micros: u64,
    pub token: u64,
}

impl Fence {
    /// The inverse of `to_string`.
    pub fn parse(text: &str) -> Option<Self> {
        let (began_at_micros, token) = text.split_once('-')?;
        Some(Self { began_at_micros: began_at_micros.parse().ok()?, token: token.parse().ok()? })
    }
}

/// Both numbers have 20 digits, so the strings sort as the fences do.
impl fmt::Display for Fence {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:020}-{:020}", self.began_at_micros, self.token)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_strings_sort_as_the_fences_do() {
        let fences = [(0, 9), (0, 10), (0, u64::MAX), (9, 1), (10, 0), (u64::MAX, 1)]
            .map(|(began_at_micros, token)| Fence { began_at_micros, token });
        assert!(fences.is_sorted() && fences.map(|fence| fence.to_string()).is_sorted());
        assert!(fences.iter().all(|fence| Fence::parse(&fence.to_string()) == Some(*fence)));
    }
}
