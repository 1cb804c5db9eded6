//! Reading the present in several steps. The store may give up that position between them: when a catch-up or a follower's
//! snapshot ends, or when others overwrite much while the disk is slow. The caller named no position, so a later one will do.

use quorumline_api::{Code, Error};
use quorumline_port::errors;
use quorumline_store::{Point, Store};

use super::role::present;

const ATTEMPTS_MAX: usize = 4;

/// Runs `read` with the head and its compacted revision, and again with the new ones if that position has been given up.
pub async fn read_present<T, F: Future<Output = Result<T, Error>>>(
    store: &Store,
    read: impl Fn(Point, u64) -> F,
) -> Result<T, Error> {
    for attempt in 0..ATTEMPTS_MAX {
        let (head, compacted) = present(store)?;
        let _hold = (attempt > 0).then(|| store.hold(head.position()));
        match read(head, compacted).await {
            Err(error) if error.code() == Code::PageExpired => {}
            Err(error) if error.code() == Code::Trimmed && error.first_position > head.position() => {}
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
        let slowly = |head: Point, _| async move {
            for position in head.position() + 1..head.position() + 10 {
                let entry = Entry {
                    position,
                    key: Some("key".into()),
                    value: Some(vec![0; 200].into()),
                    ..Entry::default()
                };
                store.extend(&[], &[entry], position, "".into()).and_then(|()| store.checkpoint()).unwrap();
            }
            store.get_at(b"key", head.into()).map_err(errors::unreadable)
        };
        assert_eq!(read_present(store, slowly).await.unwrap().entry.unwrap().position, 9);
    }
}
