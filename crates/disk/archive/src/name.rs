//! A piece's name: `FOLDER/END[_START].CLUSTER.vFORMAT`. Within a folder, names sort by the position at which they end.

use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use crate::error::{Error, Result};

/// Raise it for any change to names or pieces, and keep the code that reads the earlier formats.
pub(crate) const FORMAT: u32 = 1;
/// The last millisecond of the year 9999.
const TIME_MS_MAX: u64 = 253_402_300_799_999;

/// The log after one slot. Points sort in the order of the log, also across a move that has reused slots.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Point {
    pub position: u64,
    pub slot: u64,
    /// The log's time. A snapshot's may be a little later than that of its slot.
    pub time_ms: u64,
    /// Names all that was decided up to here, and so tells apart the logs of two copies of a cluster.
    pub checksum: u64,
}

impl Point {
    /// The form that it has in a name.
    pub fn encode(&self) -> String {
        let Self { position, slot, time_ms, checksum } = self;
        format!("{position:020}-{slot}-{time_ms}-{checksum:016x}")
    }

    pub fn decode(text: &str) -> Option<Self> {
        let [position, slot, time_ms, checksum] = Vec::from_iter(text.split('-'))[..] else { return None };
        let (position, slot, time_ms) = (position.parse().ok()?, slot.parse().ok()?, time_ms.parse().ok()?);
        let point = Self { position, slot, time_ms, checksum: u64::from_str_radix(checksum, 16).ok()? };
        (point.encode() == text).then_some(point)
    }

    /// What places it in the log.
    pub fn order(&self) -> (u64, u64) {
        (self.position, self.slot)
    }
}

impl fmt::Display for Point {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.time_ms {
            0 => write!(f, "the log's beginning (position {})", self.position),
            ms => write!(f, "{} (position {})", show_time(ms), self.position),
        }
    }
}

pub fn show_time(ms: u64) -> impl fmt::Display {
    humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(ms.min(TIME_MS_MAX)))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Snapshot,
    Log,
    Restrictions,
}

impl Kind {
    pub const ALL: [Self; 3] = [Self::Snapshot, Self::Log, Self::Restrictions];

    pub fn folder(self) -> &'static str {
        match self {
            Self::Snapshot => "snapshots",
            Self::Log => "log",
            Self::Restrictions => "restrictions",
        }
    }
}

/// The part of a file's name that its signature covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Name {
    pub kind: Kind,
    /// The ID by which clients know the cluster.
    pub cluster: u64,
    /// A log piece holds the slots after this point. For the other kinds it equals `end`.
    pub start: Point,
    pub end: Point,
}

impl Name {
    pub fn at(kind: Kind, cluster: u64, point: Point) -> Self {
        Self { kind, cluster, start: point, end: point }
    }

    /// Reads the start of a path, and returns the rest too. A file that is no piece gives `None`.
    pub fn parse(path: &str) -> Result<Option<(Self, &str)>> {
        let Some((folder, file)) = path.split_once('/') else { return Ok(None) };
        let kind = Kind::ALL.into_iter().find(|kind| kind.folder() == folder);
        let (Some(kind), [points, cluster, format, rest @ ..]) =
            (kind, &Vec::from_iter(file.splitn(4, '.'))[..])
        else {
            return Ok(None);
        };
        if let Some(later) = format.strip_prefix('v').and_then(|it| it.parse().ok()).filter(|it| *it > FORMAT)
        {
            return Err(Error::LaterFormat(path.escape_debug().to_string(), later));
        }
        let (end, start) = points.split_once('_').unwrap_or((points, points));
        let read = || {
            let (start, end) = (Point::decode(start)?, Point::decode(end)?);
            Some(Self { kind, cluster: u64::from_str_radix(cluster, 16).ok()?, start, end })
        };
        let is_sound =
            |name: &Self| path.starts_with(&name.to_string()) && name.start.order() <= name.end.order();
        Ok(read().filter(is_sound).map(|name| (name, rest.first().copied().unwrap_or_default())))
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.kind.folder(), self.end.encode())?;
        if self.kind == Kind::Log {
            write!(f, "_{}", self.start.encode())?;
        }
        write!(f, ".{:016x}.v{FORMAT}", self.cluster)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_reads_back_a_foreign_file_is_no_piece_and_a_later_format_is_refused() {
        let point = |slot| Point { position: 7 * slot, slot, time_ms: 1000, checksum: 0xab };
        let name = Name { kind: Kind::Log, cluster: 3, start: point(1), end: point(2) };
        let text = "log/00000000000000000014-2-1000-00000000000000ab_00000000000000000007-1-1000-00000000000000ab.\
            0000000000000003.v1";
        assert_eq!(name.to_string(), text);
        assert_eq!(Name::parse(&format!("{text}.rest.age")).unwrap(), Some((name, "rest.age")));
        for foreign in ["verified", "log/notes.txt", "log/a.b.v1", &text.replace("log/", "snapshots/")] {
            assert_eq!(Name::parse(foreign).unwrap(), None);
        }
        assert!(matches!(Name::parse("log/any.thing.v2"), Err(Error::LaterFormat(_, 2))));
    }
}
