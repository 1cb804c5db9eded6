//! What a listing of an archive shows: which points it can restore, from which pieces, and what it no longer needs.
//!
//! Log pieces may overlap each other and the snapshots, since each process that adds to the archive cuts its own.

use std::collections::BTreeSet;
use std::iter;

use crate::error::{Error, Result};
use crate::name::{Kind, Name, Point, show_time};

/// More than slots have on average, and far less than a jump skips.
const ENTRIES_PER_SLOT: u64 = 1000;

/// One piece in a listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    pub name: Name,
    /// Within the archive. It begins with the name.
    pub path: String,
    pub bytes: u64,
    /// When it was stored, in milliseconds since 1970.
    pub stored_at_ms: u64,
}

impl Listed {
    /// Orders pieces by their ends, and those with one end by when they were stored.
    pub(crate) fn place(&self) -> ((u64, u64), u64) {
        (self.name.end.order(), self.stored_at_ms)
    }
}

/// Every point from `first` to `last` can be restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub first: Point,
    pub last: Point,
}

/// What a restore is to give.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    Latest,
    /// The end of this position's request.
    Position(u64),
    /// The end of the last request up to this time of the log.
    TimeMs(u64),
}

impl Target {
    /// Whether the state at `point` has nothing that the target lacks.
    pub(crate) fn includes(self, point: &Point) -> bool {
        match self {
            Self::Latest => true,
            Self::Position(position) => point.position <= position,
            Self::TimeMs(ms) => point.time_ms <= ms,
        }
    }

    /// Whether no request after `point` can belong to the target.
    pub(crate) fn is_settled_at(self, point: &Point) -> bool {
        self == Self::Position(point.position) || !self.includes(point)
    }
}

/// The pieces that a restore replays.
#[derive(Debug)]
pub struct Plan<'a> {
    pub snapshot: &'a Listed,
    pub log: Vec<&'a Listed>,
}

/// Each kind of piece, in the order of the log.
#[derive(Debug, Default)]
pub struct Catalog {
    pub snapshots: Vec<Listed>,
    /// By their starts.
    pub log: Vec<Listed>,
    pub restrictions: Vec<Listed>,
}

impl Catalog {
    pub fn new(mut pieces: Vec<Listed>) -> Result<Self> {
        if let Some(other) = pieces.iter().find(|it| it.name.cluster != pieces[0].name.cluster) {
            return Err(Error::TwoClusters(pieces[0].path.clone(), other.path.clone()));
        }
        pieces.sort_by_key(|it| (it.name.start.order(), it.stored_at_ms));
        let mut catalog = Self::default();
        for piece in pieces {
            match piece.name.kind {
                Kind::Snapshot => catalog.snapshots.push(piece),
                Kind::Log => catalog.log.push(piece),
                Kind::Restrictions => catalog.restrictions.push(piece),
            }
        }
        Ok(catalog)
    }

    pub fn pieces(&self) -> impl Iterator<Item = &Listed> {
        self.restrictions.iter().chain(&self.snapshots).chain(&self.log)
    }

    pub fn cluster(&self) -> Option<u64> {
        self.pieces().next().map(|it| it.name.cluster)
    }

    /// The snapshot or log piece that reaches furthest.
    pub fn newest(&self) -> Option<&Listed> {
        self.snapshots.iter().chain(&self.log).max_by_key(|it| it.name.end.order())
    }

    /// Forgets the pieces that no restore to the archive's last `ms` needs.
    pub fn keep_last(&mut self, ms: u64) {
        let Some(since) = self.newest().and_then(|it| it.name.end.time_ms.checked_sub(ms)) else { return };
        let Some(base) = self.snapshots_up_to(Target::TimeMs(since)).last() else { return };
        let unneeded = BTreeSet::from_iter(self.before(base.name.end).map(|it| it.path.clone()));
        self.retain(|it| !unneeded.contains(&it.path));
    }

    pub(crate) fn retain(&mut self, keeps: impl Fn(&Listed) -> bool) {
        for pieces in [&mut self.snapshots, &mut self.log, &mut self.restrictions] {
            pieces.retain(&keeps);
        }
    }

    /// Whether a piece that an earlier listing had is gone from this one, and no restore would need it.
    pub(crate) fn has_pruned(&self, piece: &Listed) -> bool {
        let end = piece.name.end;
        let is_unneeded = match piece.name.kind {
            Kind::Snapshot if self.snapshots.iter().any(|it| it.name.end == end) => true,
            _ => self.snapshots.first().is_some_and(|first| end.position <= first.name.end.position),
        };
        is_unneeded && self.pieces().all(|it| it.path != piece.path)
    }

    /// Log pieces that go on from `point` without a gap, as far as any do.
    pub fn log_after(&self, mut point: Point) -> impl Iterator<Item = &Listed> {
        let (mut unseen, mut begun) = (self.log.iter().peekable(), Vec::new());
        iter::from_fn(move || {
            begun.extend(iter::from_fn(|| unseen.next_if(|it| it.name.start.order() <= point.order())));
            begun.retain(|it: &&Listed| it.name.end.order() > point.order());
            let joins =
                |it: &Listed| (it.name.start.slot, it.name.start.checksum) == (point.slot, point.checksum);
            let spans = |it: &Listed| it.name.start.slot < point.slot && point.slot < it.name.end.slot;
            let candidates = begun.iter().copied().filter(|it| joins(it) || spans(it));
            let next = candidates.max_by_key(|it| (joins(it), it.name.end.order()))?;
            point = next.name.end;
            Some(next)
        })
    }

    /// What can be restored, in order. Between two spans lies a hole.
    pub fn spans(&self) -> Vec<Span> {
        let mut spans = Vec::<Span>::new();
        for first in self.snapshots.iter().map(|it| it.name.end) {
            if spans.last().is_none_or(|span| span.last.order() < first.order()) {
                // Slots without any entry, as those around a restart, leave out no position.
                let joined = spans.pop_if(|span| span.last.position == first.position);
                let last = self.log_after(first).last().map_or(first, |it| it.name.end);
                spans.push(Span { first: joined.map_or(first, |span| span.first), last });
            }
        }
        spans
    }

    /// The two ends of each hole in which a new history may have begun.
    pub(crate) fn jumps(&self) -> Vec<(Point, Point)> {
        self.spans().windows(2).map(|pair| (pair[0].last, pair[1].first)).filter(may_jump).collect()
    }

    /// The same between the pieces of restrictions.
    pub(crate) fn jumps_of_restrictions(&self) -> impl Iterator<Item = (Point, Point)> {
        self.restrictions.windows(2).map(|pair| (pair[0].name.end, pair[1].name.end)).filter(may_jump)
    }

    /// Where a process that adds to the archive should go on from, best first. The first mends the last hole, if that can
    /// still be done.
    pub fn ends(&self) -> Vec<Point> {
        let spans = self.spans();
        spans[spans.len().saturating_sub(2)..].iter().map(|span| span.last).collect()
    }

    /// The snapshots that hold nothing beyond the target. A successor that was restored to a point has that point's time, and
    /// comes after later ones.
    fn snapshots_up_to(&self, target: Target) -> impl Iterator<Item = &Listed> {
        let ends = self.snapshots.iter().chain(&self.log).map(|it| it.name.end);
        let beyond = ends.filter(|end| !target.includes(end)).map(|end| end.order()).min();
        self.snapshots.iter().filter(move |it| beyond.is_none_or(|beyond| it.name.end.order() < beyond))
    }

    pub fn plan(&self, target: Target) -> Result<Plan<'_>> {
        let refusal = |text: String| Err(Error::Unrestorable(text));
        let (Some(oldest), Some(newest)) = (self.snapshots.first(), self.newest()) else {
            return refusal("it has no snapshot".into());
        };
        let wanted = match target {
            Target::Latest => "its end".into(),
            Target::Position(position) => format!("position {position}"),
            Target::TimeMs(ms) => show_time(ms).to_string(),
        };
        let Some(snapshot) = self.snapshots_up_to(target).last() else {
            return refusal(format!("{wanted} is before the archive, which begins at {}", oldest.name.end));
        };
        let (mut plan, mut reached) = (Plan { snapshot, log: Vec::new() }, snapshot.name.end);
        for piece in self.log_after(reached) {
            if target.is_settled_at(&reached) {
                break;
            }
            plan.log.push(piece);
            reached = piece.name.end;
        }
        let is_at_end = reached.order() == newest.name.end.order();
        let is_close = target == Target::TimeMs(reached.time_ms) || target == Target::Latest && is_at_end;
        let stands_still =
            |it: &Listed| it.name.end.position == reached.position && !target.includes(&it.name.end);
        if is_close || self.snapshots.iter().any(stands_still) || target.is_settled_at(&reached) {
            return Ok(plan);
        }
        if is_at_end {
            return refusal(format!(
                "{wanted} is after the archive, which ends at {reached}. Leave out --to for the latest state"
            ));
        }
        let later =
            self.snapshots.iter().chain(&self.log).filter(|it| it.name.start.order() > reached.order());
        let next = later.min_by_key(|it| it.name.start.order()).unwrap_or(newest);
        refusal(format!(
            "the log from {reached} to {} is missing, between {} and {}. `--to {}` restores the state before that",
            next.name.start,
            plan.log.last().unwrap_or(&snapshot).path,
            next.path,
            reached.position
        ))
    }

    /// The pieces that no restore to the last `keep_ms` needs, snapshots first. `own` is a snapshot that always stays.
    ///
    /// A piece must be that old by two clocks: the log's, which stands at `now`, and that of the archive's store. Both can be one
    /// host's, and it may have jumped between any two pieces. So the longest pause counts for nothing, and nor does any beyond
    /// `pause_ms_max`. The caller has itself measured `waited_ms` since the last piece.
    pub(crate) fn expired<'a>(
        &'a self,
        own: &'a Listed,
        now: Point,
        keep_ms: u64,
        pause_ms_max: u64,
        waited_ms: u64,
    ) -> impl Iterator<Item = &'a Listed> {
        let mut places = Vec::from_iter(self.pieces().map(Listed::place));
        places.sort_unstable();
        let (mut later_ms, mut age_ms, mut longest_ms) = (places.last().map_or(0, |it| it.1), waited_ms, 0);
        let last_old = places.into_iter().rfind(|&(_, ms)| {
            if ms.abs_diff(later_ms) > pause_ms_max {
                later_ms = ms;
            }
            // A piece that was stored late says nothing of those before it.
            let pause_ms = later_ms.saturating_sub(ms);
            (later_ms, age_ms, longest_ms) =
                (later_ms - pause_ms, age_ms.saturating_add(pause_ms), longest_ms.max(pause_ms));
            age_ms - longest_ms >= keep_ms
        });
        let is_old = move |it: &&Listed| Some(it.place()) <= last_old;
        let since = now.time_ms.checked_sub(keep_ms).map(Target::TimeMs);
        let old = since.into_iter().flat_map(|since| self.snapshots_up_to(since)).filter(is_old);
        let base = old.map(|it| it.name.end).filter(|end| end.order() <= own.name.end.order()).last();
        // An idle cluster's log has no time that passes, so its snapshots expire by when they were stored.
        let is_repeated =
            move |it: &&Listed| it.name.end == own.name.end && it.path != own.path && is_old(it);
        // What a successor of release 0.4.0 has changed shows best beside the rights at its start, which may lie before `base`.
        let base = base.unwrap_or_default();
        let is_last_history = self.jumps().iter().all(|(_, first)| first.order() <= base.order());
        let unneeded =
            self.before(base).filter(move |it| is_last_history || it.name.kind != Kind::Restrictions);
        self.snapshots.iter().filter(is_repeated).chain(unneeded)
    }

    /// The pieces that no restore to `base` or later needs, snapshots first.
    pub(crate) fn before(&self, base: Point) -> impl Iterator<Item = &Listed> {
        let snapshots = self.snapshots.iter().filter(move |it| it.name.end.order() < base.order());
        let log = self.log.iter().filter(move |it| it.name.end.order() <= base.order());
        let is_replaced = |it: &Listed| it.name.end.position <= base.position;
        let replaced = self.restrictions.partition_point(is_replaced).saturating_sub(1);
        snapshots.chain(log).chain(&self.restrictions[..replaced])
    }
}

/// A new history counts its slots afresh, and its positions jump.
fn may_jump((last, first): &(Point, Point)) -> bool {
    first.position.saturating_sub(last.position)
        > first.slot.saturating_sub(last.slot).saturating_mul(ENTRIES_PER_SLOT)
}

#[cfg(test)]
mod tests;
