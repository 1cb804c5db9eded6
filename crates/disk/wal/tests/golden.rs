//! The bytes of a small WAL.

use std::sync::Arc;

use quorumline_disk::{Disk, SimDisk};
use quorumline_wal::Wal;

#[test]
fn golden_wal() {
    quorumline_golden::check("wal", |page, _| {
        let disk = SimDisk::new();
        let (mut wal, _) = Wal::open(Arc::new(disk.clone()), 1 << 20).unwrap();
        wal.append(&["first".into(), "second".into()]).unwrap();
        wal.append(&["third".into()]).unwrap();
        for name in disk.list().unwrap() {
            page.add(&name, disk.open(&name).unwrap().read_all().unwrap());
        }
    });
}
