//! An archive's names and pieces. Each piece is signed again after it is mangled, as by a thief of a key.

use std::io::{Cursor, Read, Write};
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use quorumline_archive::*;
use quorumline_disk::SimDisk;
use quorumline_pack as pack;
use quorumline_store::{Limits, Store};

use crate::Dice;
use crate::state::command;

/// Each piece's name, body and seal.
static SOUND: LazyLock<Vec<(Name, Vec<u8>, Seal)>> = LazyLock::new(|| {
    let store = Store::create(Arc::new(SimDisk::new()), Limits::tiny(), 0, Bytes::new()).unwrap();
    let (mut pieces, mut start) = (Vec::new(), Point::default());
    for slots in [1..3, 3..6, 6..9] {
        let mut log = pack::Writer::new(Vec::new()).unwrap();
        for number in slots {
            store.apply(number, None, Bytes::new(), [&command(number)]).unwrap();
            Slot { number, checksum: number, parting: None, commands: vec![command(number)] }
                .write(&mut log)
                .unwrap();
        }
        let (head, results_hash, time_ms) = store.head_with_results().unwrap();
        let end = Point { position: head.position, slot: head.slot, time_ms, checksum: head.slot };
        let (seal, mut body) =
            (Seal { restrictions_at: end.position, results_hash, epoch: None }, Vec::new());
        Restrictions::of(&store, start.position).unwrap().write(&mut body).unwrap();
        pieces.push((Name::at(Kind::Restrictions, 1, end), std::mem::take(&mut body), Seal::default()));
        if start.slot == 0 {
            store.export(&mut body).unwrap();
            pieces.push((Name::at(Kind::Snapshot, 1, end), body, seal));
        } else {
            // Unpacked, since a pack's checksums would stop every change.
            pack::Reader::new(&log.finish().unwrap()[..]).read_to_end(&mut body).unwrap();
            pieces.push((Name { kind: Kind::Log, cluster: 1, start, end }, body, seal));
        }
        start = end;
    }
    pieces
});

#[derive(Clone)]
struct Folder(Vec<(Listed, Bytes)>);

impl Files for Folder {
    fn list(&self, kind: Kind, _: u64) -> Result<Vec<Listed>> {
        Ok(self.0.iter().map(|(it, _)| it.clone()).filter(|it| it.name.kind == kind).collect())
    }

    fn fetch<'a>(&'a self, _: &[&Listed]) -> Box<dyn Fetched + 'a> {
        Box::new(self.clone())
    }

    fn signer(&self, _: &Name, _: &Signed) -> Result<Option<Signer>> {
        Ok(None)
    }
}

impl Fetched for Folder {
    fn next<'a>(&'a mut self, piece: &Listed) -> Result<Box<dyn Read + 'a>> {
        Ok(Box::new(&self.0.iter().find(|(it, _)| it == piece).unwrap().1[..]))
    }
}

impl Import for Folder {
    fn spool(&self) -> Box<dyn Spool> {
        Box::new(Cursor::new(Vec::new()))
    }

    fn import(&self, backup: &mut dyn Read, _: u64) -> Result<Store> {
        Ok(Store::import(Arc::new(SimDisk::new()), Limits::tiny(), backup, 0, Bytes::new())?)
    }
}

/// One of the pieces has its name, its body or its whole file mangled.
fn folder(mut mangle: impl FnMut(usize, &[u8]) -> Bytes) -> Folder {
    let file = |(index, (name, body, seal)): (usize, &(Name, Vec<u8>, Seal))| {
        let path = String::from_utf8_lossy(&mangle(3 * index, name.to_string().as_bytes())).into_owned();
        let ((name, _), mut bytes) = (Name::parse(&path).ok()??, Vec::new());
        let mut writer = PieceWriter::new(|chunk: Bytes| bytes.write_all(&chunk));
        writer.write_all(&mangle(3 * index + 1, body)).unwrap();
        writer.finish(&name, *seal, |_| Some(Vec::new())).unwrap();
        let listed = Listed { name, path, bytes: bytes.len() as u64, stored_at_ms: index as u64 };
        Some((listed, mangle(3 * index + 2, &bytes)))
    };
    Folder(SOUND.iter().enumerate().filter_map(file).collect())
}

fn restore(folder: Folder, target: Target) -> Result<()> {
    let mut archive = Archive::open(folder.clone())?;
    let settings = Settings { keep_ms: Some(0), snapshot_every_ms: 1, ending: String::new() };
    let mut job = Job::new(settings, &archive.catalog);
    _ = (job.is_snapshot_due(&archive.catalog, 0), job.expired(&archive.catalog, None, 0));
    archive.verify(None)?;
    let plan = archive.catalog.plan(target)?;
    let later = archive.later(Some(plan.snapshot), &folder)?;
    let store = archive.replay(&plan, target, &later, &folder)?;
    later.enforce(&store, store.head().position, &Default::default()).map(drop)
}

pub fn archives(dice: &mut Dice) {
    let chosen = dice.below(3 * SOUND.len());
    let folder =
        folder(|part, bytes| if part == chosen { dice.mangle(bytes) } else { bytes.to_vec().into() });
    _ = restore(
        folder,
        *dice.pick(&[Target::Latest, Target::Position(SOUND[2].0.end.position), Target::TimeMs(1)]),
    );
}

#[test]
fn the_archive_restores_before_it_is_mangled() {
    restore(folder(|_, bytes| bytes.to_vec().into()), Target::Latest).unwrap();
}
