//! A queue from the consensus loop to a worker thread.
//!
//! The loop must never block, so pushing always succeeds and the loop keeps the bound itself: it asks
//! `is_full` before taking on more. An item counts until the worker has finished with it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc;

pub fn queue<T>(bytes_max: usize) -> (Producer<T>, Consumer<T>) {
    let (sender, receiver) = mpsc::channel();
    let bytes = Arc::new(AtomicUsize::new(0));
    (Producer { sender, bytes: bytes.clone(), bytes_max }, Consumer { receiver, bytes, bytes_max })
}

pub struct Producer<T> {
    sender: mpsc::Sender<(T, usize)>,
    bytes: Arc<AtomicUsize>,
    bytes_max: usize,
}

impl<T> Producer<T> {
    pub fn push(&self, item: T, bytes: usize) {
        self.bytes.fetch_add(bytes, SeqCst);
        // A worker only leaves when the whole replica is stopping.
        let _ = self.sender.send((item, bytes));
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(SeqCst)
    }

    pub fn is_full(&self) -> bool {
        self.bytes() >= self.bytes_max
    }
}

pub struct Consumer<T> {
    receiver: mpsc::Receiver<(T, usize)>,
    bytes: Arc<AtomicUsize>,
    bytes_max: usize,
}

impl<T> Consumer<T> {
    /// Waits for an item, and takes all that there are, with their size. `None` once the loop has ended.
    pub fn take_all(&self) -> Option<(Vec<T>, usize)> {
        let (first, mut bytes) = self.receiver.recv().ok()?;
        let mut items = vec![first];
        for (item, size) in self.receiver.try_iter() {
            items.push(item);
            bytes += size;
        }
        Some((items, bytes))
    }

    /// Gives back the room of finished items. Says whether the loop may have been waiting for it.
    pub fn release(&self, bytes: usize) -> bool {
        self.bytes.fetch_sub(bytes, SeqCst) >= self.bytes_max
    }
}
