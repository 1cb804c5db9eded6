//! Reading the present in several steps. The store may give up that position between them: when a catch-up or a follower's
//! snapshot ends, or when others overwrite much while the disk is slow. The caller named no position, so a later one will do.

use quorumline_api::{Code, Error};
use quorumline_port::errors;
use quorumline_state::Revisions;
use quorumline_store::Store;

use super::role::with_machine;

const ATTEMPTS_MAX: usize = 4;

/// Runs `read` with the head's position and revisions, and again with the new ones if that position has been given up.
pub async fn read_present<T, F: Future<Output = Result<T, Error>>>(
    store: &Store,
    read: impl Fn(u64, Revisions) -> F,
) -> Result<T, Error> {
    for attempt in 0..ATTEMPTS_MAX {
        let (head, revisions) = with_machine(store, |machine| (machine.position(), machine.revisions()))?;
        let _hold = (attempt > 0).then(|| store.hold(head));
        match read(head, revisions).await {
            Err(error) if error.code() == Code::PageExpired => {}
            Err(error) if error.code() == Code::Trimmed && error.first_position > head => {}
            answer => return answer,
        }
    }
    Err(errors::unavailable("changing its keys faster than it can read them"))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use quorumline_disk::SimDisk;
    use quorumline_state::Entry;
    use quorumline_store::Limits;

    use super::*;

    #[tokio::test]
    async fn a_read_ends_although_each_attempt_takes_longer_than_old_values_are_kept() {
        let limits = Limits { compaction_point_checkpoints: 30, ..Limits::tiny() };
        let store = &Store::create(Arc::new(SimDisk::new()), limits, 0, "".into()).unwrap();
        let slowly = |head, _| async move {
            for position in head + 1..head + 10 {
                let entry = Entry {
                    position,
                    key: Some("key".into()),
                    value: Some(vec![0; 200].into()),
                    ..Entry::default()
                };
                store.extend(&[], &[entry], position, "".into()).and_then(|()| store.checkpoint()).unwrap();
            }
            store.get_at(b"key", Some(head)).map_err(errors::unreadable)
        };
        assert_eq!(read_present(store, slowly).await.unwrap().entry.unwrap().position, 9);
    }
}
