//! What a listing of an archive shows: which points it can restore, from which pieces, and what it no longer needs.
//!
//! Log pieces may overlap each other and the snapshots, since each process that adds to the archive cuts its own.

use std::collections::BTreeSet;
use std::iter;

use crate::error::{Error, Result};
use crate::name::{Kind, Name, Point, show_time};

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

    /// The last restrictions, given the position that another piece's seal has for them.
    pub fn restrictions_from(&self, position: u64) -> Result<&Listed> {
        let last = self.restrictions.last().filter(|it| it.name.end.position >= position);
        last.ok_or_else(|| Error::Unrestorable(format!("the piece restrictions/{position:020}-* is missing")))
    }

    /// Forgets the pieces that no restore to the archive's last `ms` needs.
    pub fn keep_last(&mut self, ms: u64) {
        let Some(newest) = self.newest().cloned() else { return };
        let expired = BTreeSet::from_iter(self.expired(&newest, ms).map(|it| it.path.clone()));
        for pieces in [&mut self.snapshots, &mut self.log, &mut self.restrictions] {
            pieces.retain(|it| !expired.contains(&it.path));
        }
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
                spans
                    .push(Span { first, last: self.log_after(first).last().map_or(first, |it| it.name.end) });
            }
        }
        spans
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
        if is_close || target.is_settled_at(&reached) {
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

    /// The pieces that no restore to the last `keep_ms` before `own` needs, snapshots first.
    ///
    /// `own` is a snapshot that the caller has just stored. It always stays, whatever names others have put in the archive.
    pub fn expired<'a>(&'a self, own: &'a Listed, keep_ms: u64) -> impl Iterator<Item = &'a Listed> {
        let now = own.name.end;
        let old = now
            .time_ms
            .checked_sub(keep_ms)
            .into_iter()
            .flat_map(|ms| self.snapshots_up_to(Target::TimeMs(ms)));
        let base =
            old.map(|it| it.name.end.order()).filter(|end| *end <= now.order()).last().unwrap_or_default();
        // An idle cluster's log has no time that passes, so its snapshots expire by when they were stored.
        let is_repeated = move |it: &Listed| {
            own.name.kind == Kind::Snapshot
                && it.name.end == own.name.end
                && it.stored_at_ms.saturating_add(keep_ms) < own.stored_at_ms
        };
        let snapshots = self.snapshots.iter().filter(move |it| it.name.end.order() < base || is_repeated(it));
        let log = self.log.iter().filter(move |it| it.name.end.order() <= base);
        let replaced =
            self.restrictions.partition_point(|it| it.name.end.position <= base.0).saturating_sub(1);
        snapshots.chain(log).chain(&self.restrictions[..replaced])
    }
}

#[cfg(test)]
mod tests;
