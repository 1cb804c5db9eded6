//! A successor's name is the founding cluster's, followed by the position at which its own log begins:
//! `edge-3f09a1c27b5e8d46.from-1799531230000000`.

const SEPARATOR: &str = ".from-";

/// The two parts of a cluster's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lineage<'a> {
    /// The name of the cluster that `init` or a plain restore has founded. All its successors share it, and so its ID.
    pub founder: &'a str,
    /// The first position after the succession, or 0 for the founder.
    pub first_position: u64,
}

impl<'a> Lineage<'a> {
    pub fn of(cluster: &'a str) -> Self {
        let parts = cluster.split_once(SEPARATOR).and_then(|(founder, at)| Some((founder, at.parse().ok()?)));
        let (founder, first_position) = parts.unwrap_or((cluster, 0));
        Self { founder, first_position }
    }

    pub fn name(self) -> String {
        match self.first_position {
            0 => self.founder.into(),
            first => format!("{}{SEPARATOR}{first}", self.founder),
        }
    }

    pub fn succeeds(self, other: Lineage) -> bool {
        self.founder == other.founder && self.first_position > other.first_position
    }
}
