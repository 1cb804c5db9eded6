//! The bytes of a small store and its backup.

use std::sync::Arc;

use quorumline_disk::{Disk, SimDisk};
use quorumline_golden::Page;
use quorumline_state::{ClientId, Operation, Request, RequestId, Write};
use quorumline_store::{Limits, Store};

fn add_files(page: &mut Page, disk: &SimDisk) {
    let mut names = disk.list().unwrap();
    names.sort();
    names.iter().for_each(|name| page.add(name, disk.open(name).unwrap().read_all().unwrap()));
}

#[test]
fn golden_store() {
    // Nothing writes the stores of earlier versions any more. The fixtures of the cluster tests show that they open.
    quorumline_golden::check_at(quorumline_version::supported(), "store", |page, version| {
        let disk = SimDisk::new();
        let store = Store::create(Arc::new(disk.clone()), Limits::new(1 << 30), 0, "genesis".into()).unwrap();
        store.follow_cluster_version(version).unwrap();
        let id = |sequence| RequestId { client: ClientId { issued_at: 0, nonce: 1 }, sequence };
        let put = |key: Option<&'static str>| Write::put(key.map(Into::into), "value".into());
        let batch = Request::append(id(1), vec![put(Some("key")), put(None), Write::delete("gone".into())]);
        let operation =
            Operation::Acquire { key: "lock".into(), value: "me".into(), ttl_ms: 1000, guarded: false };
        let lock = Request { operation, ..Request::append(id(2), Vec::new()) };
        let commands = [batch, lock].map(|request| request.encode_at(version).1);
        store.apply(1, None, "checkpoint".into(), &commands).unwrap();
        let mut backup = Vec::new();
        store.export(&mut backup).unwrap();
        add_files(page, &disk);
        page.add("its backup", backup);
    });
}
