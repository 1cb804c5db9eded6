//! All that a store holds at the end of a run, in the form that the lab's checker wants.

use quorumline_lab::history::{Digest, Excerpt, ReadBack};
use quorumline_lab::scenario::Site;
use quorumline_lab::system::key_number;
use quorumline_state::Entry;
use quorumline_store::{ReadError, Store};

const PAGE_ENTRIES: usize = 4096;
const PAGE_BYTES: usize = 256 << 10;

pub fn read_back(site: Site, store: &Store) -> Result<ReadBack, ReadError> {
    let (status, mut log) = (store.status(), Excerpt::default());
    let mut next = status.first;
    while next <= status.position {
        let page = store.read(next, PAGE_ENTRIES, PAGE_BYTES)?;
        next += page.entries.len() as u64;
        page.entries.iter().for_each(|entry| log.push(entry.position, digest(entry)));
    }

    let (mut keys, mut after) = (Vec::new(), None);
    loop {
        let page = store.list(b"", after.as_deref(), Some(status.position), PAGE_ENTRIES, PAGE_BYTES)?;
        for entry in &page.entries {
            let key = entry.key.as_deref().and_then(|key| key_number(str::from_utf8(key).ok()?));
            keys.push((
                key.expect("a store holds only keys that were written"),
                entry.position,
                digest(entry),
            ));
            after.clone_from(&entry.key);
        }
        if !page.more {
            return Ok(ReadBack { site, log, position: status.position, keys });
        }
    }
}

fn digest(entry: &Entry) -> Digest {
    Digest::of(entry.key.as_deref().unwrap_or_default(), entry.value.as_deref().unwrap_or_default())
}
