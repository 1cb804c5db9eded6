//! Lets a reader's thread be watched while it waits for the disk, and at no other time.
//!
//! A read reaches the disk many calls deep. So the watcher is a thread-local value rather than a parameter.

use std::cell::RefCell;

/// What a read of the store waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    File,
    /// That reads files too.
    Applying,
}

/// It must run the call that it is given, once.
type Watcher = Box<dyn Fn(Wait, &mut dyn FnMut())>;

thread_local!(static WATCHER: RefCell<Option<Watcher>> = const { RefCell::new(None) });

/// Runs a read of the store. Each of its waits goes through `watcher`, which must run it once.
pub fn with_waits_watched<T>(
    watcher: impl Fn(Wait, &mut dyn FnMut()) + 'static,
    read: impl FnOnce() -> T,
) -> T {
    let outer = WATCHER.replace(Some(Box::new(watcher)));
    let result = read();
    WATCHER.set(outer);
    result
}

pub(super) fn watch<T>(kind: Wait, wait: impl FnOnce() -> T) -> T {
    WATCHER.with_borrow(|watcher| {
        let Some(watcher) = watcher else { return wait() };
        let (mut wait, mut result) = (Some(wait), None);
        watcher(kind, &mut || result = wait.take().map(|wait| wait()));
        result.expect("a watcher runs its call once")
    })
}
