//! What a process that adds to an archive decides: where to go on, what is a hole, when to take a snapshot, and what to delete.
//!
//! It fetches pieces ahead of storing them, so each step of the log is reported twice: when it is fetched, and when it is stored.

use std::collections::VecDeque;
use std::time::Duration;

use crate::catalog::{Catalog, Listed};
use crate::name::{Kind, Name, Point};

/// A replica that has sent neither slots nor word of a majority for this long is left. It is longer than a piece's age, so that the last
/// piece still arrives from a replica that has lost its majority.
const PATIENCE: Duration = Duration::from_secs(4);
const PATIENCE_MAX: Duration = Duration::from_secs(512);
/// How many reports of progress wait for their slots to be stored.
const REPORTS_MAX: usize = 64;
/// How often the replicas are asked again for slots that some lack, while another is busy or does not answer.
const DOUBTS_MAX: usize = 10;
/// A snapshot is due once the log after the last one is so many times its size, and at least `LOG_BYTES_MIN`. That
/// bounds the time of a restore, and snapshots add at most a quarter to the archive.
const LOG_PER_SNAPSHOT: u64 = 4;
const LOG_BYTES_MIN: u64 = 1 << 30;
/// A longer pause between two pieces may be a jump of the clock, unless snapshots are that rare.
const PAUSE_MS_MAX: u64 = 86_400_000;

#[derive(Clone, Debug)]
pub struct Settings {
    pub keep_ms: Option<u64>,
    pub snapshot_every_ms: u64,
    /// The end of the job's paths, which shows the keys that decrypt them.
    pub ending: String,
}

/// How a replica's stream of the log begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// Where the archive's log ends.
    Resumed(Point),
    /// It follows nothing in the archive, whose log ends at `lost_from` if it has any.
    Break { start: Point, lost_from: Option<Point> },
}

#[derive(Debug)]
pub struct Job {
    settings: Settings,
    /// Where to go on from, best first.
    ends: Vec<Point>,
    /// No replica has the slots after those.
    is_gone: bool,
    doubts: usize,
    patience: Duration,
    /// Where the log that this process has stored ends.
    stored: Option<Point>,
    /// Nothing can be restored from this point on, until a snapshot at or after it is stored.
    unrestorable_from: Option<Point>,
    /// The archive's end before a break that has cost no entry so far.
    paused_at: Option<Point>,
    /// The log up to each slot has all that was acknowledged before that time.
    reports: VecDeque<(u64, u64)>,
    /// The last point that a replica has named.
    heard: Point,
    /// When the archive's last piece was stored, and since when this process has seen no later one.
    unchanged: Option<(u64, u64)>,
    /// A restore has all that was acknowledged before this time.
    pub complete_at_ms: u64,
    /// The last position that can be restored.
    pub position: u64,
    /// The archive's end before each hole that has not been reported yet.
    holes: Vec<Point>,
}

impl Job {
    pub fn new(settings: Settings, catalog: &Catalog) -> Self {
        let ends = catalog.ends();
        let end = ends.last().copied().unwrap_or_default();
        Self {
            settings,
            ends,
            is_gone: false,
            doubts: 0,
            patience: PATIENCE,
            stored: None,
            unrestorable_from: None,
            paused_at: None,
            reports: VecDeque::new(),
            heard: end,
            unchanged: None,
            complete_at_ms: end.time_ms,
            position: end.position,
            holes: Vec::new(),
        }
    }

    /// The points to ask a replica for. Without any it starts at the present.
    pub fn resume_from(&self) -> &[Point] {
        if self.is_gone { &[] } else { &self.ends }
    }

    /// Some replicas lack those slots, and all do if that `is_certain`. Once it is time to give them up, this returns the
    /// position from which to list the log for [`Self::handle_gone`].
    pub fn handle_trimmed(&mut self, is_certain: bool) -> Option<u64> {
        self.doubts += 1;
        self.ends.last().filter(|_| is_certain || self.doubts > DOUBTS_MAX).map(|end| end.position)
    }

    /// The replicas could not be asked.
    pub fn handle_failure(&mut self) {
        self.doubts = 0;
    }

    /// Another process may have stored the slots that are gone, which the archive's `log` then shows.
    pub fn handle_gone(&mut self, log: &Catalog) {
        match self.ends.last().and_then(|end| log.log_after(*end).last()) {
            Some(piece) => (self.ends, self.doubts) = (vec![piece.name.end], 0),
            None => self.is_gone = true,
        }
    }

    pub fn handle_start(&mut self, start: Point) -> Start {
        let begun = match self.resume_from() {
            [] => Start::Break { start, lost_from: self.ends.last().copied() },
            _ => Start::Resumed(start),
        };
        // A successor counts its slots afresh.
        self.reports.retain(|_| begun == Start::Resumed(start));
        (self.ends, self.is_gone, self.doubts, self.heard) = (vec![start], false, 0, start);
        begun
    }

    /// How long to wait for the replica's next message.
    pub fn patience(&self) -> Duration {
        self.patience
    }

    /// The link may be too slow for one message in that time, and no fixed limit suits every link.
    pub fn handle_silence(&mut self) {
        self.patience = PATIENCE_MAX.min(2 * self.patience);
    }

    pub fn handle_fetched(&mut self, name: &Name) {
        self.heard = name.end;
        if name.kind == Kind::Log {
            (self.ends, self.patience) = (vec![name.end], PATIENCE);
        }
    }

    /// The log up to `slot` has all that was acknowledged before this time.
    pub fn handle_report(&mut self, slot: u64, at_ms: u64) {
        if self.ends.last().is_some_and(|end| slot <= end.slot) {
            self.patience = PATIENCE;
        }
        self.reports.truncate(REPORTS_MAX - 1);
        self.reports.push_back((slot, at_ms));
        self.advance();
    }

    /// All that was fetched before this start has been stored.
    pub fn handle_begun(&mut self, start: Start) {
        match start {
            Start::Resumed(start) => self.stored = Some(start),
            Start::Break { start, lost_from } => {
                (self.stored, self.unrestorable_from) = (Some(start), Some(start));
                self.paused_at = self.paused_at.or(lost_from);
                self.holes.extend(self.paused_at.take_if(|end| end.position != start.position));
            }
        }
        self.advance();
    }

    pub fn handle_stored(&mut self, name: &Name) {
        match name.kind {
            Kind::Log => self.stored = Some(name.end),
            Kind::Snapshot
                if self.unrestorable_from.take_if(|it| it.order() <= name.end.order()).is_some() =>
            {
                self.holes.extend(self.paused_at.take().filter(|end| end.position != name.end.position));
            }
            _ => {}
        }
        self.advance();
    }

    fn advance(&mut self) {
        let (Some(stored), None) = (self.stored, self.unrestorable_from) else { return };
        self.position = stored.position;
        // Until the fetched pieces before a break are stored, `stored` counts another history's slots.
        let is_same_log = self.ends.last().is_some_and(|end| stored.slot <= end.slot);
        while let Some((_, at_ms)) =
            self.reports.pop_front_if(|(slot, _)| is_same_log && *slot <= stored.slot)
        {
            self.complete_at_ms = at_ms;
        }
    }

    /// Where the log that this process has stored ends, once it has begun.
    pub fn stored(&self) -> Option<Point> {
        self.stored
    }

    /// The archive's end before each hole that has been found since the last call.
    pub fn take_holes(&mut self) -> Vec<Point> {
        std::mem::take(&mut self.holes)
    }

    /// Whether a listing that began after `stored` lacks pieces that lead there.
    pub fn lacks_pieces(&self, catalog: &Catalog, stored: Point) -> bool {
        self.unrestorable_from.is_none()
            && catalog.ends().last().is_none_or(|end| end.order() < stored.order())
    }

    pub fn handle_missing(&mut self, catalog: &Catalog, stored: Point) {
        self.holes.push(catalog.ends().last().copied().unwrap_or_default());
        self.unrestorable_from.get_or_insert(stored);
    }

    pub fn is_snapshot_due(&self, catalog: &Catalog, now_ms: u64) -> bool {
        let Some(last) = catalog.snapshots.last() else { return true };
        let log_bytes: u64 = catalog.log_after(last.name.end).map(|it| it.bytes).sum();
        // A second process may have other keys, and a snapshot from a clock that was ahead must not put off the next.
        self.unrestorable_from.is_some()
            || now_ms.abs_diff(last.stored_at_ms) >= self.settings.snapshot_every_ms
            || log_bytes >= LOG_BYTES_MIN.max(last.bytes.saturating_mul(LOG_PER_SNAPSHOT))
            || !catalog.snapshots.iter().rev().take(2).any(|it| it.path.ends_with(&self.settings.ending))
    }

    /// What to delete, snapshots first. An interruption then leaves no snapshot without its log, which would look like a hole.
    ///
    /// `own` is the path of a snapshot that this process has just stored, and which stays whatever names others have put in the
    /// archive. Without one the destination may be full, and the newest stays. `elapsed_ms` is from a clock that never jumps.
    pub fn expired<'a>(
        &mut self,
        catalog: &'a Catalog,
        own: Option<&str>,
        elapsed_ms: u64,
    ) -> Vec<&'a Listed> {
        let is_own =
            |it: &&Listed| own.map_or(it.name.end.order() <= self.heard.order(), |path| it.path == path);
        let (Some(keep_ms), Some(own)) = (self.settings.keep_ms, catalog.snapshots.iter().rfind(is_own))
        else {
            return Vec::new();
        };
        let stored_at_ms = catalog.pieces().map(Listed::place).max().unwrap_or_default().1;
        let (_, since_ms) = *self.unchanged.insert(
            self.unchanged.filter(|(seen, _)| *seen == stored_at_ms).unwrap_or((stored_at_ms, elapsed_ms)),
        );
        let pause_ms_max = self.settings.snapshot_every_ms.saturating_mul(2).max(PAUSE_MS_MAX);
        catalog.expired(own, self.heard, keep_ms, pause_ms_max, elapsed_ms - since_ms).collect()
    }
}
