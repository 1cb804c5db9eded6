//! Lists, verifies and restores an archive. No piece is parsed before its signature has been checked.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::io::{self, BufReader, Read, Seek, Write};

use quorumline_store::{BackupContents, Store};

use crate::catalog::{Catalog, Listed, Plan, Span, Target};
use crate::error::{Error, Result};
use crate::later::Later;
use crate::name::{Kind, Name};
use crate::piece::{PieceReader, Seal, Signed};
use crate::replay::Replay;
use crate::restrictions::{Fork, Restrictions};
use crate::slots::Slots;

/// How often a listing or a verification begins again, because all its snapshots were pruned meanwhile.
const ATTEMPTS_MAX: usize = 4;
/// A verification has no room on disk. So of a larger piece it checks only that every byte is as it was signed.
const PARSED_BYTES_MAX: u64 = 64 << 20;
/// The retention of a store that is never to trim its log.
const UNLIMITED_BYTES: u64 = 1 << 50;
const BUFFER_BYTES: usize = 64 << 10;

/// Where the pieces lie, and whose signatures count.
pub trait Files {
    /// The pieces that end at this position or later.
    fn list(&self, kind: Kind, from: u64) -> Result<Vec<Listed>>;
    /// Starts to fetch these, which are then taken in this order.
    fn fetch<'a>(&'a self, pieces: &[&Listed]) -> Box<dyn Fetched + 'a>;
    /// Fails unless a member of the piece's cluster has signed it. `None` if signatures are not checked.
    fn signer(&self, name: &Name, signed: &Signed) -> Result<Option<Signer>>;
}

pub trait Fetched {
    /// The next piece's bytes, decrypted.
    fn next<'a>(&'a mut self, piece: &Listed) -> Result<Box<dyn Read + 'a>>;
}

pub struct Signer {
    /// The name of its cluster.
    pub cluster: String,
    /// The fingerprint of its key.
    pub key: String,
}

/// Holds a piece's body while its signature is unknown.
pub trait Spool: Read + Write + Seek {}

impl<T: Read + Write + Seek> Spool for T {}

/// Where a restore works.
pub trait Import {
    fn spool(&self) -> Box<dyn Spool>;
    /// Makes a store from a backup, in place of any earlier one. It keeps `retained_bytes` of log, unless the backup names a retention.
    fn import(&self, backup: &mut dyn Read, retained_bytes: u64) -> Result<Store>;
}

pub struct Archive<F> {
    pub files: F,
    pub catalog: Catalog,
    cluster: OnceCell<String>,
}

pub struct Verified {
    /// What the sound pieces can restore.
    pub spans: Vec<Span>,
    pub pieces: usize,
    pub bytes: u64,
    pub faults: Vec<Error>,
}

impl Catalog {
    /// Lists an archive while others add to it and prune it.
    ///
    /// A piece is stored after the restrictions that it needs, so those are listed later. A snapshot is deleted before its log, so
    /// one that is still there afterwards had all of that.
    pub fn list(list: impl Fn(Kind, u64) -> Result<Vec<Listed>>) -> Result<Self> {
        let mut attempts = 0;
        loop {
            attempts += 1;
            let (mut snapshots, mut pieces) = (list(Kind::Snapshot, 0)?, list(Kind::Log, 0)?);
            pieces.extend(list(Kind::Restrictions, 0)?);
            let (count, still) = (snapshots.len(), list(Kind::Snapshot, 0)?);
            snapshots.retain(|it| still.iter().any(|later| later.path == it.path));
            let is_overtaken = snapshots.is_empty() && count > 0;
            pieces.extend(snapshots);
            let catalog = Self::new(pieces)?;
            // A folder is listed in no order, so it can show a new piece and miss the one before it.
            let has_gap = attempts == 1 && catalog.plan(Target::Latest).is_err();
            if !is_overtaken && !has_gap || attempts == ATTEMPTS_MAX {
                return Ok(catalog);
            }
        }
    }
}

impl<F: Files> Archive<F> {
    pub fn open(files: F) -> Result<Self> {
        let catalog = Catalog::list(|kind, from| files.list(kind, from))?;
        Ok(Self { files, catalog, cluster: OnceCell::new() })
    }

    /// The name of the cluster, once a signature has been checked.
    pub fn cluster(&self) -> Option<&str> {
        self.cluster.get().map(String::as_str)
    }

    /// Copies the next piece's body to `spool`, and checks it.
    fn check(
        &self,
        fetched: &mut dyn Fetched,
        piece: &Listed,
        later: &Later,
        spool: &mut dyn Write,
    ) -> Result<Seal> {
        let mut body = PieceReader::new(fetched.next(piece)?)?;
        io::copy(&mut body, spool)?;
        let signed = body.finish(&piece.name)?;
        if let Some(Signer { cluster, key }) = self.files.signer(&piece.name, &signed)? {
            later.check_signer(&key, piece.name.end.position)?;
            _ = self.cluster.set(cluster);
        }
        Ok(signed.seal)
    }

    fn read<T>(
        &self,
        fetched: &mut dyn Fetched,
        piece: &Listed,
        later: &Later,
        mut spool: Box<dyn Spool>,
        parse: impl FnOnce(&mut dyn Read, &Seal) -> Result<T>,
    ) -> Result<(T, Seal)> {
        let read = || {
            let seal = self.check(fetched, piece, later, &mut spool)?;
            spool.rewind()?;
            Ok((parse(&mut BufReader::with_capacity(BUFFER_BYTES, spool), &seal)?, seal))
        };
        read().map_err(of(piece))
    }

    pub fn seal_of(&self, piece: &Listed, later: &Later) -> Result<Seal> {
        self.check(&mut *self.files.fetch(&[piece]), piece, later, &mut io::sink()).map_err(of(piece))
    }

    /// All the restrictions, and the pieces of them that cannot be used.
    fn read_restrictions(&self, spool: impl Fn() -> Box<dyn Spool>) -> (Later, Vec<(&Listed, Error)>) {
        let (pieces, mut later, mut faults) =
            (Vec::from_iter(&self.catalog.restrictions), Later::default(), Vec::new());
        let mut fetched = self.files.fetch(&pieces);
        for piece in pieces {
            let parse = |body: &mut dyn Read, _: &Seal| match Restrictions::read(body)? {
                it if it.position == piece.name.end.position => Ok(it),
                _ => Err(Error::Damaged("its position is not the one that its name says")),
            };
            let read = self.read(&mut *fetched, piece, &later, spool(), parse);
            let added = read.and_then(|(it, _)| later.add(&piece.path, it).map_err(of(piece)));
            faults.extend(added.err().map(|error| (piece, error)));
        }
        (later, faults)
    }

    /// Drops the faults of pieces that have been pruned since the listing, and gives a new listing if there were any.
    fn forgive_pruned(&self, faults: &mut Vec<(&Listed, Error)>) -> Result<Option<Catalog>> {
        if faults.is_empty() {
            return Ok(None);
        }
        let (count, present) = (faults.len(), Catalog::list(|kind, from| self.files.list(kind, from))?);
        faults.retain(|(piece, _)| !present.has_pruned(piece));
        Ok((faults.len() < count).then_some(present))
    }

    /// What holds in a restore that begins with this snapshot, or else with a state beyond the archive's end.
    pub fn later(&self, snapshot: Option<&Listed>, place: &dyn Import) -> Result<Later> {
        let (mut later, mut faults) = self.read_restrictions(|| place.spool());
        // An old piece may be under a key that is lost or revoked. One that was replaced before the snapshot is not needed.
        let base = snapshot.or(self.catalog.snapshots.last()).map(|it| it.name.end).unwrap_or_default();
        let needless = BTreeSet::from_iter(self.catalog.before(base).map(|it| &it.path));
        faults.retain(|(piece, _)| !needless.contains(&piece.path));
        self.forgive_pruned(&mut faults)?;
        faults.into_iter().try_for_each(|(_, error)| Err(error))?;

        let Catalog { snapshots, log, .. } = &self.catalog;
        let mut jumps = self.catalog.jumps();
        jumps.retain(|(_, first)| snapshot.is_some_and(|it| it.name.end.order() < first.order()));
        // Release 0.4.0 named a history only in its snapshots.
        for piece in snapshots.iter().filter(|it| jumps.iter().any(|(_, first)| *first == it.name.end)) {
            if !later.knows_forks_at(piece.name.end.position) {
                let import = |body: &mut dyn Read, _: &Seal| place.import(body, UNLIMITED_BYTES);
                let (store, _) =
                    self.read(&mut *self.files.fetch(&[piece]), piece, &later, place.spool(), import)?;
                later.add_forks(store.with_machine(Fork::all_of)?);
            }
        }
        self.catalog
            .jumps_of_restrictions()
            .for_each(|(last, first)| later.add_jump(last.position, first.position));
        // The last piece of each history vouches that none of its restrictions has been deleted.
        let ending_at = |end: (u64, u64)| log.iter().chain(snapshots).find(|it| it.name.end.order() == end);
        let ends = jumps.iter().map(|(last, _)| last.order()).chain(self.end());
        for piece in ends.filter_map(ending_at).filter(|it| Some(*it) != snapshot) {
            let restrictions_at = self.seal_of(piece, &later)?.restrictions_at;
            later.check_reaches(restrictions_at)?;
            later.add_end(piece.name.end.position, restrictions_at);
        }
        if let Some(last) = snapshot.and_then(|it| self.catalog.log_after(it.name.end).last()) {
            later.add_end(last.name.end.position, last.name.end.position);
        }
        Ok(later)
    }

    /// The position and the slot at which its log ends, unless it is empty.
    pub fn end(&self) -> Option<(u64, u64)> {
        self.catalog.newest().map(|it| it.name.end.order())
    }

    /// Fails if the restrictions show that the archive has had more of the log than it has now.
    fn check_end(&self, later: &Later) -> Result<()> {
        let (end, claimed) = (self.end().unwrap_or_default().0, later.archived_to);
        // The restrictions were listed last, and so may be newer.
        if claimed <= end
            || !self.files.list(Kind::Log, claimed)?.is_empty()
            || !self.files.list(Kind::Snapshot, claimed)?.is_empty()
        {
            return Ok(());
        }
        Err(Error::Unrestorable(format!(
            "the log after position {end} is missing, though the archive has had it up to position {claimed}. In a bucket with \
             versions, remove the delete markers. `--to {end}` restores the state before that"
        )))
    }

    /// Makes the store as it was at the plan's target. `later` is for the plan's snapshot.
    pub fn replay(&self, plan: &Plan, target: Target, later: &Later, place: &dyn Import) -> Result<Store> {
        later.check_target(target)?;
        if target == Target::Latest {
            self.check_end(later)?;
        }
        let mut fetched = self.files.fetch(&[&[plan.snapshot][..], &plan.log].concat());
        let retained_bytes = later.retained_bytes().unwrap_or(UNLIMITED_BYTES);
        let import = |body: &mut dyn Read, _: &Seal| place.import(body, retained_bytes);
        let (store, mut seal) = self.read(&mut *fetched, plan.snapshot, later, place.spool(), import)?;
        let mut replay = Replay::new(&store, &plan.snapshot.name.end, target);
        for piece in &plan.log {
            let apply = |body: &mut dyn Read, seal: &Seal| {
                replay.apply(&piece.name, body).and_then(|()| replay.check(&piece.name, seal))
            };
            let ((), next) = self.read(&mut *fetched, piece, later, place.spool(), apply)?;
            seal.restrictions_at = seal.restrictions_at.max(next.restrictions_at);
        }
        replay.finish()?;
        later.check_reaches(seal.restrictions_at).map(|()| store)
    }

    /// Reads every piece that a restore to the archive's `last_ms` needs, or else all.
    pub fn verify(&mut self, last_ms: Option<u64>) -> Result<Verified> {
        let mut attempts = 0;
        loop {
            attempts += 1;
            last_ms.into_iter().for_each(|ms| self.catalog.keep_last(ms));
            match self.verify_listed()? {
                (verified, Some(present)) if verified.spans.is_empty() && attempts < ATTEMPTS_MAX => {
                    self.catalog = present
                }
                (verified, _) => return Ok(verified),
            }
        }
    }

    /// Also gives a new listing, if pieces were pruned meanwhile.
    fn verify_listed(&self) -> Result<(Verified, Option<Catalog>)> {
        let in_memory = || Box::new(io::Cursor::new(Vec::new())) as Box<dyn Spool>;
        let (later, mut faults) = self.read_restrictions(in_memory);
        // The newest come first, since they are the last to be pruned.
        let mut pieces = Vec::from_iter(self.catalog.snapshots.iter().chain(&self.catalog.log));
        pieces.sort_by_key(|it| std::cmp::Reverse(it.name.end.order()));
        let (mut fetched, mut needs) = (self.files.fetch(&pieces), Vec::new());
        for piece in pieces {
            let parse = |body: &mut dyn Read, _: &Seal| read_through(&piece.name, body);
            let seal = match piece.bytes <= PARSED_BYTES_MAX {
                true => self.read(&mut *fetched, piece, &later, in_memory(), parse).map(|((), seal)| seal),
                false => self.check(&mut *fetched, piece, &later, &mut io::sink()).map_err(of(piece)),
            };
            match seal {
                Ok(seal) => needs.push((piece, seal.restrictions_at)),
                Err(error) => faults.push((piece, error)),
            }
        }
        let unread = BTreeSet::from_iter(faults.iter().map(|(piece, _)| &piece.path));
        let mut sound =
            Catalog::new(self.catalog.pieces().filter(|it| !unread.contains(&it.path)).cloned().collect())?;
        let present = self.forgive_pruned(&mut faults)?;
        let first =
            present.as_ref().and_then(|it| it.snapshots.first()).map_or((0, 0), |it| it.name.end.order());
        sound.snapshots.retain(|it| it.name.end.order() >= first);

        let mut faults = Vec::from_iter(faults.into_iter().map(|(_, error)| error));
        let needed = BTreeSet::from_iter(
            needs.iter().filter(|(it, _)| it.name.end.order() >= first).map(|(_, at)| *at),
        );
        faults.extend(needed.into_iter().rev().find_map(|at| later.check_reaches(at).err()));
        let is_overtaken = sound.snapshots.is_empty() && faults.is_empty();
        faults.extend(if is_overtaken { &sound } else { &self.catalog }.plan(Target::Latest).err());
        faults.extend(self.check_end(&later).err());
        let (pieces, bytes) = (sound.pieces().count(), sound.pieces().map(|it| it.bytes).sum());
        Ok((Verified { spans: sound.spans(), pieces, bytes, faults }, present))
    }
}

fn of(piece: &Listed) -> impl FnOnce(Error) -> Error {
    |error| Error::Piece(piece.path.clone(), error.into())
}

fn read_through(name: &Name, body: &mut dyn Read) -> Result<()> {
    if name.kind == Kind::Snapshot {
        return Ok(BackupContents::verify(body).map(drop)?);
    }
    let mut slots = Slots::new(name, body);
    while slots.read()?.is_some() {}
    Ok(())
}
