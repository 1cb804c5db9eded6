//! What a store says of the past: a position's revision, and the history that has not been compacted.

use quorumline_state::Entry;
use quorumline_store::{self as store, Keys, ReadError, Store};
use rand::RngExt;

use crate::env::Env;
use crate::reference::Reference;

pub fn check_store(env: &mut Env, reference: &Reference, store: &Store) -> Result<(), store::Error> {
    match check_revision(env, reference, store).and_then(|()| check_uncompacted(env, reference, store)) {
        Ok(()) => Ok(()),
        Err(ReadError::Failed(error)) => Err(error),
        Err(error) => panic!("a store has lost some of the past: {error}"),
    }
}

/// A store may not know a revision, but never names a wrong one.
fn check_revision(env: &mut Env, reference: &Reference, store: &Store) -> Result<(), ReadError> {
    let log = reference.entries(1..=store.head().position.saturating_sub(1));
    let Some(entry) = log.get(env.rng.random_range(0..=log.len())) else { return Ok(()) };
    let revision = store.revision_at(entry.position)?;
    assert!(
        revision.is_none_or(|it| it == entry.revision()),
        "{revision:?} is not the revision at {}",
        entry.position
    );
    Ok(())
}

fn check_uncompacted(env: &Env, reference: &Reference, store: &Store) -> Result<(), ReadError> {
    // A store that has caught up has no more than its source had kept, which may have been further on.
    let floors =
        store.with_machine(|it| it.uncompacted().floor())?.zip(reference.machine.uncompacted().floor());
    let Some(((floor, revision), _)) = floors.filter(|(own, latest)| own == latest) else { return Ok(()) };
    if env.may_have_full_disks() && store.history_start(Keys::default()) > floor {
        return Ok(());
    }
    assert!(store.position_at_revision(b"", revision)? >= floor);
    let page = store.read_uncompacted(floor + 1, 200, usize::MAX)?.expect("it begins there");
    let all = Vec::from_iter(
        reference.entries(floor + 1..=page.position).iter().filter(|it| it.key.is_some()).take(201),
    );
    assert!(page.more || page.entries.len() == all.len(), "the history lacks entries after {floor}");
    for (held, made) in page.entries.into_iter().zip(all) {
        let held = Entry { continued: held.continued || made.continued, ..held };
        assert!(reference.is_mirror(&held, made), "the history is wrong at {}", made.position);
    }
    Ok(())
}
