//! Taking in what a source sends, and knowing how stale the result is.
//!
//! Staleness is proved, not estimated. A barrier that was requested at time `t` returns a position that includes
//! everything acknowledged before `t`, so a mirror that has reached it was *current at* `t`. That compares no two
//! hosts' clocks, and holds however long the chain of sources, even if it is a circle.

use std::sync::Arc;
use std::time::Duration;

use quorumline_disk::Disk;
use quorumline_state::limits::{KEY_BYTES_MAX, SERVICE_NAME_BYTES_MAX, TXN_VALUE_BYTES_MAX};
use quorumline_state::{Entry, Epoch, Jump, RIGHTS_PREFIX, Revisions};
use quorumline_store::{self as store, Limits, POSITION_END, Rebuild, Store};

use crate::audit::looks_old;
use crate::history::{self, Barrier, Standing};
use crate::limits::CLOCK_NOISE;
use crate::note::{Note, Uptime};
use crate::{Error, Prefixes};

/// Revisions jump with positions, and an operator can skip as many again.
const REVISION_END: u64 = 1 << 56;

/// Times are by a steady clock that starts from the wall clock, and counts suspensions.
pub struct Follower {
    store: Store,
    note: Note,
    /// What it was told to keep. The mirror holds the note's prefixes, which may be fewer.
    wanted: Prefixes,
    /// The present subscription is for a snapshot of all of `wanted`, since the mirror holds less, or is wrong.
    is_gaining: bool,
    has_gained: bool,
    is_audited: bool,
    /// Its [audit](crate::audit) has failed.
    is_wrong: bool,
    /// See [`Self::abandon`].
    is_abandoned: bool,
    /// The last position with something that an audit must look at.
    suspect_until: u64,
    /// Whether the source of the next message is a replica, or a follower that [is checked](Self::is_checked).
    is_source_checked: bool,
    /// The mirror's revision is from such a source. Release 0.2.0 may have left one that is too high.
    is_revision_checked: bool,
    position: u64,
    /// The note has the same moment by the wall clock, from which the next run's steady clock starts.
    current_at: Option<Duration>,
    /// One moment by the steady clock and by the wall clock.
    clocks: (Duration, Duration),
    /// One moment by the steady clock and by the machine's uptime.
    uptime: Option<(Duration, Uptime)>,
    snapshot: Option<Snapshot>,
    jumps: Vec<Jump>,
    revisions: Option<Revisions>,
    /// A barrier whose position the mirror has yet to reach: when it was asked for, and what it found.
    awaited: Option<(Duration, Barrier)>,
}

struct Snapshot {
    rebuild: Rebuild,
    /// Its position, and the epochs of its first part. Later parts name only the last of those.
    log: Barrier,
    /// The position of its first part. If it has moved on since, its log has the epochs on the way too.
    first_position: u64,
    is_source_checked: bool,
}

impl Follower {
    /// Opens the mirror on this disk, or makes an empty one if there is none. The mirror may lack some of the prefixes,
    /// and then [wants a snapshot](Self::wants_snapshot).
    pub fn open(disk: Arc<dyn Disk>, limits: Limits, prefixes: &Prefixes) -> Result<Self, Error> {
        let mut follower = match Store::open(disk.clone(), limits) {
            Err(store::Error::Missing) => return Self::create(disk, limits, prefixes),
            opened => Self::over(opened?)?,
        };
        follower.wanted = with_rights(prefixes);
        if !follower.note.prefixes.as_slice().iter().all(|held| follower.wanted.cover(held.as_bytes())) {
            return Err(Error::OtherPrefixes(follower.note.prefixes));
        }
        if follower.position == 0 {
            follower.note.prefixes = follower.wanted.clone();
            follower.store.set_leaves_out_keys(!follower.wanted.cover(b""));
        }
        Ok(follower)
    }

    /// Makes an empty mirror in place of any on this disk, such as a damaged one.
    pub fn create(disk: Arc<dyn Disk>, limits: Limits, prefixes: &Prefixes) -> Result<Self, Error> {
        let prefixes = with_rights(prefixes);
        let note = Note { prefixes, cluster: 0, current_at: None, current_at_uptime: None };
        Self::over(Store::create(disk, limits, 0, note.encode_marked(true))?)
    }

    fn over(store: Store) -> Result<Self, Error> {
        let head = store.head();
        let note = Note::decode(&head.checkpoint).ok_or(Error::Foreign)?;
        store.set_leaves_out_keys(!note.prefixes.cover(b""));
        store.set_may_lag_earlier_purges(head.position > 0);
        let (current_at, clocks) = (note.current_at, Default::default());
        Ok(Self {
            store,
            wanted: note.prefixes.clone(),
            is_gaining: false,
            has_gained: false,
            is_audited: Note::is_marked_audited(&head.checkpoint),
            is_wrong: false,
            is_abandoned: false,
            suspect_until: 0,
            is_source_checked: true,
            is_revision_checked: false,
            note,
            current_at,
            clocks,
            uptime: None,
            position: head.position,
            snapshot: None,
            jumps: Vec::new(),
            revisions: None,
            awaited: None,
        })
    }

    /// For reading, and for its maintenance. Hand over no entries while it has no room.
    ///
    /// What the disk has no room for fails with [`store::Error::OutOfSpace`]. Ask the source for it again later.
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// What the mirror holds, and so what may be read from it.
    pub fn prefixes(&self) -> &Prefixes {
        &self.note.prefixes
    }

    /// Whether it was opened with more prefixes than the mirror holds, or the mirror has been found wrong.
    pub fn wants_snapshot(&self) -> bool {
        self.wanted != self.note.prefixes || self.is_wrong || self.is_abandoned
    }

    /// The mirror has entries that its cluster's successor lacks. It then wants a snapshot, which need not continue it.
    pub fn abandon(&mut self) {
        self.is_abandoned = true;
    }

    /// The position after which to subscribe. A snapshot that replaces an abandoned mirror must bring all epochs.
    pub fn resumes_after(&self) -> u64 {
        if self.is_replacing() { 0 } else { self.position }
    }

    fn is_replacing(&self) -> bool {
        self.is_abandoned && self.is_gaining
    }

    /// Says whether the next subscription is to gain the snapshot that it wants, if any. Such a one must begin with a
    /// snapshot. Hand over nothing more of earlier subscriptions.
    pub fn set_gaining(&mut self, is_gaining: bool) {
        (self.is_gaining, self.snapshot) = (is_gaining && self.wants_snapshot(), None);
    }

    /// Whether it has installed such a snapshot. Nothing that was read from the mirror before may be used any more.
    pub fn has_gained(&self) -> bool {
        self.has_gained
    }

    /// Whether the mirror is known to hold nothing that an earlier release got wrong.
    pub fn is_checked(&self) -> bool {
        self.is_audited && self.is_revision_checked
    }

    pub fn wants_audit(&self) -> bool {
        !self.is_audited && !self.is_wrong
    }

    /// The result of an [audit](crate::audit) that began when the mirror was at this position.
    pub fn handle_audit(&mut self, position: u64, is_sound: bool) {
        self.is_wrong = !is_sound;
        self.is_audited = is_sound && self.suspect_until <= position;
    }

    /// Says whether the source of the next messages is a replica, or a follower that [is checked](Self::is_checked).
    pub fn expect_checked_source(&mut self, is_checked: bool) {
        self.is_source_checked = is_checked;
    }

    pub fn is_gaining(&self) -> bool {
        self.is_gaining
    }

    /// What to subscribe to.
    pub fn subscribed(&self) -> &Prefixes {
        if self.is_gaining { &self.wanted } else { &self.note.prefixes }
    }

    pub fn position(&self) -> u64 {
        self.position
    }

    /// The cluster that sources must belong to; 0 if any will do.
    pub fn cluster(&self) -> u64 {
        self.note.cluster
    }

    /// When the mirror's history began, for [`Moves`](crate::Moves). `None` if it has never had a source.
    pub fn history(&self) -> Option<u64> {
        let began_at = self.store.with_machine(|machine| machine.history().began_at_micros);
        (self.note.cluster != 0).then(|| began_at.unwrap_or(0))
    }

    /// `None` until the mirror has once caught up. It should not be read before then: it would lack keys
    /// that have existed for any length of time.
    pub fn current_at(&self) -> Option<Duration> {
        self.current_at
    }

    /// Call it first. The wall clock may have been set back while we were stopped, so the mirror is as old as either clock
    /// says. After a reboot no clock can be trusted, and it may be of any age.
    pub fn handle_start(&mut self, now: Duration, uptime: Option<Uptime>) {
        let age = uptime.zip(self.note.current_at_uptime).filter(|(now, then)| now.boot == then.boot);
        let age = age.and_then(|(now, then)| now.elapsed.checked_sub(then.elapsed)).unwrap_or(now);
        self.current_at = self.current_at.map(|at| at.min(now.saturating_sub(age)));
        self.handle_uptime(now, uptime);
    }

    /// Call it before each barrier if the steady clock may have counted a pause that the uptime has not.
    pub fn handle_uptime(&mut self, now: Duration, uptime: Option<Uptime>) {
        self.uptime = uptime.map(|uptime| (now, uptime));
    }

    /// Call it at the start, and then often: the wall clock may be set at any time.
    pub fn handle_wall_clock(&mut self, now: Duration, wall: Duration) -> Result<(), Error> {
        self.clocks = (now, wall);
        match self.current_by_wall_clock().map(|at| at + CLOCK_NOISE) < self.note.current_at {
            true => self.save_current_at(),
            false => Ok(()),
        }
    }

    fn current_by_wall_clock(&self) -> Option<Duration> {
        let (now, wall) = self.clocks;
        Some((self.current_at? + wall).saturating_sub(now))
    }

    fn save_current_at(&mut self) -> Result<(), Error> {
        self.note.current_at = self.current_by_wall_clock();
        Ok(self.store.extend(&[], &[], self.position, self.note.encode_marked(self.is_audited))?)
    }

    /// Call it before handing over anything from a source.
    pub fn handle_source(&mut self, cluster: u64) -> Result<(), Error> {
        ensure([0, cluster].contains(&self.note.cluster), "another cluster's log")?;
        self.note.cluster = cluster;
        Ok(())
    }

    /// Takes all the wanted entries after the mirror's position, up to and including `position`, and the epochs from
    /// the mirror's position to there. Readers see them at once, so they must not end within a command.
    pub fn handle_entries(
        &mut self,
        epochs: &[Epoch],
        entries: &[Entry],
        position: u64,
    ) -> Result<(), Error> {
        let jumps = self.take_jumps(position)?;
        let positions = || [self.position].into_iter().chain(entries.iter().map(|entry| entry.position));
        ensure(positions().is_sorted_by(|earlier, later| earlier < later), "entries out of order")?;
        ensure(positions().last() <= Some(position) && position < POSITION_END, "a position out of order")?;
        ensure(entries.last().is_none_or(|last| !last.continued), "part of a request")?;
        self.check_wanted(entries)?;
        if !self.check_epochs(epochs, position)? || self.is_gaining {
            return Err(Error::Unchecked { position: self.position });
        }
        self.snapshot = None;
        let revisions = self.revisions.take();
        if !self.is_source_checked {
            self.is_revision_checked = false;
            if entries.iter().any(looks_old) {
                (self.is_audited, self.suspect_until) = (false, position);
            }
        } else if let Some(revisions) = revisions.filter(|_| !self.is_revision_checked) {
            self.store.limit_revision(revisions.current)?;
        }
        if position > self.position {
            self.store.extend_across(
                &jumps,
                epochs,
                entries,
                (position, revisions),
                self.note.encode_marked(self.is_audited),
            )?;
        } else if let Some(revisions) = revisions {
            self.store.confirm_revisions(revisions)?;
        }
        self.is_revision_checked |= self.is_source_checked && revisions.is_some();
        self.position = position;
        self.review_barrier()
    }

    /// Notes the log's revision and compaction point at the position of the next entries, or part of a snapshot.
    /// Entries of other prefixes raise the revision too. Readers see both move together.
    pub fn expect_revisions(&mut self, current: u64, compacted: u64) -> Result<(), Error> {
        ensure(current < REVISION_END, "a revision that no log reaches")?;
        self.revisions = Revisions::of_source(current, compacted);
        Ok(())
    }

    /// Forgets any snapshot that had not ended.
    pub fn handle_snapshot_begin(&mut self) {
        self.snapshot = None;
    }

    /// The log of the snapshot that is under way.
    pub fn snapshot_log(&self) -> Option<&Barrier> {
        self.snapshot.as_ref().map(|snapshot| &snapshot.log)
    }

    /// Notes the jumps that come with the next entries or part of a snapshot. They are kept only if those entries are
    /// accepted.
    pub fn expect_jumps(&mut self, jumps: Vec<Jump>) {
        self.jumps = jumps;
    }

    fn take_jumps(&mut self, position: u64) -> Result<Vec<Jump>, Error> {
        let jumps = std::mem::take(&mut self.jumps);
        let is_past = |Jump { gap, .. }: &Jump| !gap.is_empty() && gap.end - 1 <= position;
        ensure(jumps.iter().all(is_past), "a jump beyond its position").map(|()| jumps)
    }

    /// Takes some of the keys as of `position`, which may have [moved on](store::Scan) since the last part. This may write to the disk.
    ///
    /// The first part's epochs need not reach back to the mirror, since none of its entries are kept. If they do, the mirror's own
    /// epochs stay, so that it can still check old sessions.
    pub fn handle_snapshot(
        &mut self,
        epochs: &[Epoch],
        entries: &[Entry],
        position: u64,
    ) -> Result<(), Error> {
        let jumps = self.take_jumps(position)?;
        let first_position = self.snapshot.as_ref().map_or(position, |snapshot| snapshot.first_position);
        let is_needed =
            |entry: &Entry| entry.key.is_some() && (entry.value.is_some() || entry.position > first_position);
        let is_sound = |entry| is_needed(entry) && (1..=position).contains(&entry.position);
        ensure(entries.iter().all(is_sound), "an entry that no snapshot has")?;
        ensure(position < POSITION_END, "a position that no log reaches")?;
        ensure(position >= self.position.max(1), "a snapshot older than the copy")?;
        self.check_wanted(entries)?;
        let mut all_epochs = Vec::new();
        if self.check_epochs(epochs, position)? && self.snapshot.is_none() {
            ensure(position > self.position || self.is_gaining, "a snapshot no newer than the copy")?;
            all_epochs = self.store.with_machine(|machine| machine.epochs(0, self.position))?;
            all_epochs.retain(|own| own.first < epochs[0].first);
        }
        all_epochs.extend(epochs);
        let start = || Snapshot {
            rebuild: Rebuild::new(self.store.clone(), &all_epochs, position),
            log: Barrier::new(position, epochs.to_vec()),
            first_position,
            is_source_checked: true,
        };
        let snapshot = self.snapshot.get_or_insert_with(start);
        if position != snapshot.log.position {
            let (log, later) = (&mut snapshot.log, Barrier::new(position, epochs.to_vec()));
            ensure(later.includes(log), "a snapshot of two logs")?;
            snapshot.rebuild.move_on(epochs, position);
            log.epochs.extend(epochs.iter().filter(|epoch| epoch.first > log.position));
            log.position = position;
        }
        snapshot.rebuild.add_jumps(&jumps);
        self.revisions.take().into_iter().for_each(|revisions| snapshot.rebuild.set_revisions(revisions));
        snapshot.is_source_checked &= self.is_source_checked;
        Ok(snapshot.rebuild.push(entries).inspect_err(|_| self.snapshot = None)?)
    }

    /// Puts the snapshot in the place of the mirror, on the disk too. Its keys and its prefixes are one commit.
    pub fn handle_snapshot_end(&mut self) -> Result<(), Error> {
        let Snapshot { rebuild, log, is_source_checked, .. } =
            self.snapshot.take().ok_or(Error::BadFeed("the end of no snapshot"))?;
        let note = Note { prefixes: self.subscribed().clone(), ..self.note };
        rebuild.install(note.encode_marked(is_source_checked))?;
        self.store.set_leaves_out_keys(!note.prefixes.cover(b""));
        self.has_gained |= self.is_gaining || self.is_wrong;
        (self.note, self.is_gaining) = (note, false);
        (self.is_audited, self.is_wrong, self.is_abandoned) = (is_source_checked, false, false);
        (self.suspect_until, self.is_revision_checked) = (log.position, false);
        self.position = log.position;
        self.review_barrier()
    }

    /// This barrier was asked for no earlier than `asked_at`.
    pub fn handle_barrier(&mut self, asked_at: Duration, barrier: Barrier) -> Result<(), Error> {
        // Keep the barrier that is already awaited. A lagging mirror would never reach one that kept being replaced.
        self.awaited.get_or_insert((asked_at, barrier));
        self.review_barrier()
    }

    /// Notes it if the mirror has passed the awaited barrier. One of another history proves nothing, and is dropped.
    fn review_barrier(&mut self) -> Result<(), Error> {
        let Some((asked_at, barrier)) = self.awaited.take() else { return Ok(()) };
        match barrier.check(&self.store) {
            Ok(Standing::Behind) => self.awaited = Some((asked_at, barrier)),
            Ok(Standing::Passed) => {
                self.current_at = Some(asked_at);
                self.store.set_may_lag_earlier_purges(false);
                self.note.current_at_uptime = self.uptime.and_then(|(then, Uptime { boot, elapsed })| {
                    Some(Uptime { boot, elapsed: (elapsed + asked_at).checked_sub(then)? })
                });
                self.save_current_at()?;
            }
            Ok(Standing::Unknown) | Err(Error::OtherHistory { .. }) => {}
            Err(failure) => return Err(failure),
        }
        Ok(())
    }

    /// Checks the epochs of a message that ends at `position`, and says whether they reach back to the mirror.
    fn check_epochs(&self, epochs: &[Epoch], position: u64) -> Result<bool, Error> {
        let ends_there = epochs.last().is_some_and(|last| last.first <= position);
        ensure(ends_there && epochs.is_sorted_by_key(|epoch| epoch.first), "epochs out of order")?;
        if self.is_replacing() { Ok(false) } else { history::compare(&self.store, epochs, self.position) }
    }

    fn check_wanted(&self, entries: &[Entry]) -> Result<(), Error> {
        let fits = |Entry { key, value, meta, .. }: &Entry| {
            meta.as_ref().is_none_or(|meta| {
                meta.author.len() <= SERVICE_NAME_BYTES_MAX
                    && meta.author.iter().all(u8::is_ascii_graphic)
                    && meta.revision < REVISION_END
            }) && key.as_ref().map_or(value.is_some(), |key| (1..=KEY_BYTES_MAX).contains(&key.len()))
                && value.as_ref().is_none_or(|value| value.len() <= TXN_VALUE_BYTES_MAX)
        };
        ensure(entries.iter().all(fits), "an entry that no append can make")?;
        let wanted = self.subscribed().clone().with_purges_of_parts();
        ensure(entries.iter().all(|entry| wanted.include(entry)), "a key that was not asked for")
    }
}

fn with_rights(prefixes: &Prefixes) -> Prefixes {
    Prefixes::new(prefixes.as_slice().iter().map(String::as_str).chain([RIGHTS_PREFIX]))
}

fn ensure(holds: bool, otherwise: &'static str) -> Result<(), Error> {
    if holds { Ok(()) } else { Err(Error::BadFeed(otherwise)) }
}
