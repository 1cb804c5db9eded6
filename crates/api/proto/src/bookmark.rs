//! A position with its history, as one word of text, for callers of HTTP and the command line that keep no session.

use std::fmt;
use std::str::FromStr;

use crate::Mark;

/// Its text is `POSITION-FIRST-EPOCH`, followed by `-LAST` if the mark ends at another position. With no mark it is the
/// bare position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bookmark {
    pub position: u64,
    /// The history's mark. It ends before `position` for a write that was acknowledged ahead of the replica's store,
    /// and may end after it for an entry.
    pub mark: Option<Mark>,
}

impl Bookmark {
    pub fn new(position: u64, mark: Option<Mark>) -> Self {
        Self { position, mark: mark.filter(|mark| !mark.is_bare()) }
    }

    /// How far a store must have come to check the mark.
    pub fn marked_position(&self) -> u64 {
        self.mark.map_or(0, |mark| mark.position)
    }

    /// The highest position that its holder has seen.
    pub fn seen(&self) -> u64 {
        self.position.max(self.marked_position())
    }
}

impl fmt::Display for Bookmark {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}", self.position)?;
        let Some(Mark { first, position: last, epoch }) = self.mark else { return Ok(()) };
        write!(formatter, "-{first}-{epoch:016x}")?;
        if last == self.position { Ok(()) } else { write!(formatter, "-{last}") }
    }
}

impl FromStr for Bookmark {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let mut parts = text.splitn(4, '-');
            let position = parts.next()?.parse().ok()?;
            let Some(first) = parts.next() else { return Some(Self::new(position, None)) };
            // A name that was cut short must not pass for that of another history.
            let epoch = u64::from_str_radix(parts.next().filter(|epoch| epoch.len() == 16)?, 16).ok()?;
            let (first, last) = (first.parse().ok()?, parts.next().map_or(Ok(position), str::parse).ok()?);
            (first <= last).then(|| Self::new(position, Some(Mark { first, position: last, epoch })))
        };
        parse().ok_or("expected a position such as 42, or a whole bookmark such as 42-7-9f3c62d1a07be455")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bookmark_is_read_back_from_its_text_and_a_garbled_one_is_refused() {
        for text in
            ["0", "42", "42-7-0f3c62d1a07be455", "42-7-9f3c62d1a07be455-40", "5-7-9f3c62d1a07be455-40"]
        {
            assert_eq!(text.parse::<Bookmark>().unwrap().to_string(), text);
        }
        let endings =
            ["", "-9f3c62d1a07be45", "-9f3c62d1a07be45g", "-9f3c62d1a07be455-6", "-9f3c62d1a07be455-9-9"];
        let garbled = endings.map(|ending| format!("42-7{ending}"));
        for text in garbled.iter().map(String::as_str).chain(["", "-1", "4.2", "18446744073709551616"]) {
            assert!(text.parse::<Bookmark>().is_err(), "{text}");
        }
    }
}
