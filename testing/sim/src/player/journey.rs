//! When one append reached each stage.

use quorumline_lab::history::Micros;
use quorumline_lab::scenario::Site;

/// The parts of an append's wait: in its client until the attempt that was answered was sent, on the way to the
/// replica, in the admission queue, from entering the lane until it was applied, and on the way back.
pub const STAGES: [&str; 5] = ["client", "way there", "admission", "commit", "way back"];

/// One append, not counting copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Journey {
    pub request: u64,
    /// The number of its client, among the scenario's writers.
    pub writer: usize,
    pub site: Site,
    pub due: Micros,
    /// It is a hog's, and so counts in none of the lab's figures.
    pub is_hog: bool,
    pub end: JourneyEnd,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JourneyEnd {
    /// `replica` gave the answer that counted. `stages` divides the wait as [`STAGES`] says.
    Answered {
        replica: Site,
        stages: [Micros; STAGES.len()],
    },
    Unanswered,
}

impl Journey {
    /// `Micros::MAX` if it was not answered.
    pub fn wait(&self) -> Micros {
        if let JourneyEnd::Answered { stages, .. } = self.end { stages.iter().sum() } else { Micros::MAX }
    }
}
