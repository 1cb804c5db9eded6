//! Telling a cluster's log from that of a copy of its folders.

use std::fmt;
use std::str::FromStr;

use crate::Mark;

/// The bits of an epoch's name that name its series. A replica merges the old epochs of a series into one, whose other bits are zero.
const SERIES: u64 = 0xffff_ffff_0000_0000;

impl Mark {
    /// The header that carries an encoded mark when a pipeline opens.
    pub const HEADER: &str = "quorumline-mark-bin";

    /// A position that names no history.
    pub fn bare(position: u64) -> Self {
        Self { first: position, position, epoch: 0 }
    }

    pub fn is_bare(&self) -> bool {
        self.epoch == 0
    }

    pub fn includes(&self, position: u64) -> bool {
        (self.first..=self.position).contains(&position)
    }

    /// Whether the two are known to be of different logs.
    pub fn contradicts(&self, other: &Self) -> bool {
        let overlap = self.first.max(other.first) <= self.position.min(other.position);
        let covers = |one: &Self, other: &Self| [0, other.epoch, other.epoch & SERIES].contains(&one.epoch);
        overlap && !covers(self, other) && !covers(other, self)
    }
}

/// The form that HTTP and the command line use: `POSITION-FIRST-EPOCH`, or only the position if it is bare.
impl fmt::Display for Mark {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { first, position, epoch } = self;
        match self.is_bare() {
            true => write!(formatter, "{position}"),
            false => write!(formatter, "{position}-{first}-{epoch:016x}"),
        }
    }
}

impl FromStr for Mark {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let Some((position, rest)) = text.split_once('-') else {
                return text.parse().ok().map(Self::bare);
            };
            // A mark that was cut short must not pass for one of another history.
            let (first, epoch) = rest.split_once('-').filter(|(_, epoch)| epoch.len() == 16)?;
            let epoch = u64::from_str_radix(epoch, 16).ok()?;
            Some(Self { first: first.parse().ok()?, position: position.parse().ok()?, epoch })
        };
        parse()
            .filter(|mark| mark.first <= mark.position)
            .ok_or("expected a position such as 42, or a whole mark such as 42-7-9f3c62d1a07be455")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_is_read_back_from_its_text_and_a_garbled_one_is_refused() {
        for mark in [Mark::bare(0), Mark::bare(42), Mark { first: 7, position: u64::MAX, epoch: 5 }] {
            assert_eq!(mark.to_string().parse(), Ok(mark));
        }
        for text in [
            "",
            "-1",
            "4.2",
            "42-7",
            "42-7-9f3c62d1a07be45",
            "7-42-9f3c62d1a07be455",
            "42-7-9f3c62d1a07be45g",
        ] {
            assert!(text.parse::<Mark>().is_err(), "{text}");
        }
    }

    #[test]
    fn a_merged_epoch_agrees_with_those_of_its_series_and_with_no_other() {
        let contradict = |a, b| {
            let [a, b] = [a, b].map(|epoch| Mark { first: 1, position: 9, epoch });
            assert_eq!(a.contradicts(&b), b.contradicts(&a));
            a.contradicts(&b)
        };
        let others = [7 << 32 | 1, 7 << 32, 7 << 32 | 3, 9 << 32, 9 << 32 | 1];
        assert_eq!(others.map(|other| contradict(7 << 32 | 1, other)), [false, false, true, true, true]);
    }
}
