//! Runs reads of the store, which may wait for the disk, on threads that can afford to.

use std::sync::Arc;

use prost::Message;
use quorumline_api::Error;
use quorumline_storage::store::{ReadError, Store};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use crate::disk_calls::DiskCalls;
use crate::errors;
use crate::limits::STORE_READS_MAX;
use crate::port::Caller;

/// Clones share the same few threads.
#[derive(Clone)]
pub struct StoreReader {
    store: Store,
    calls: DiskCalls,
    threads: Arc<Semaphore>,
}

impl StoreReader {
    pub fn new(store: Store, calls: DiskCalls) -> Self {
        Self { store, calls, threads: Arc::new(Semaphore::new(STORE_READS_MAX)) }
    }

    /// Reads in the caller's turn, and charges the caller for the response. If the caller leaves before a thread is
    /// free, nothing is read.
    pub async fn read_for<T: Message + 'static>(
        &self,
        caller: &Caller,
        read: impl FnOnce(&Store) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, Error> {
        let (account, meter, reader) = (caller.account.clone(), caller.meter.clone(), self.clone());
        // A read that has begun cannot be stopped, so it keeps the turn and the account even if its caller leaves.
        let turn = (account.store_turn().await, account);
        let read = move |store: &Store| Ok((read(store)?, turn));
        // The caller's own task may wait long for a service thread, and must not hold one of ours meanwhile.
        let reading = AbortOnDropHandle::new(tokio::spawn(async move {
            reader.read(read).await.inspect(|(response, _)| meter.handle_outbound(response.encoded_len()))
        }));
        Ok(reading.await.map_err(|_| errors::unavailable("shutting down"))??.0)
    }

    /// Reads on nobody's account.
    pub async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Store) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, Error> {
        let (thread, store) = (self.threads.clone().acquire_owned().await, self.store.clone());
        let calls = self.calls.clone();
        let reading = tokio::task::spawn_blocking(move || {
            let _thread = thread;
            calls.watch(|| read(&store))
        });
        reading.await.map_err(|_| errors::unavailable("shutting down"))?.map_err(errors::unreadable)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use futures::FutureExt;
    use quorumline_storage::disk::{RealDisk, SimDisk};
    use quorumline_storage::store::Limits;

    use super::*;
    use crate::limits::DISK_CALL_AGE_MAX;

    #[tokio::test]
    async fn a_read_whose_caller_leaves_while_it_waits_for_a_thread_is_dropped() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Arc::new(RealDisk::lock(&folder).unwrap());
        let reader = StoreReader::new(
            Store::create(disk, Limits::tiny(), 0, "".into()).unwrap(),
            DiskCalls::default(),
        );
        let all_threads = reader.threads.acquire_many(STORE_READS_MAX as u32).await.unwrap();
        let (began, has_begun) = tokio::sync::oneshot::channel();
        let read = |_: &Store| Ok(began.send(()).is_ok());
        assert!(reader.read_for(&Caller::alone(), read).now_or_never().is_none());
        drop(all_threads);
        assert!(has_begun.await.is_err(), "it was read for nobody");
    }

    #[tokio::test]
    async fn a_read_that_hangs_is_an_obstacle_until_it_ends() {
        let store = Store::create(Arc::new(SimDisk::new()), Limits::tiny(), 0, "".into()).unwrap();
        let calls = DiskCalls::default();
        let later = || Instant::now() + 2 * DISK_CALL_AGE_MAX;
        let (reader, seen) = (StoreReader::new(store, calls.clone()), calls.clone());
        let meanwhile = reader.read(move |_| Ok([seen.obstacle(), seen.obstacle_at(later())])).await.unwrap();
        assert_eq!(meanwhile, [None, Some("its disk does not answer")]);
        assert_eq!(calls.obstacle_at(later()), None);
    }
}
