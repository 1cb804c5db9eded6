//! Shows whether anybody has written into a file of a tree, which leaves the time of its folder as it was.

use std::collections::HashSet;
use std::fs;
use std::path::PathBuf;

use nix::sys::inotify::{AddWatchFlags, InitFlags, Inotify, WatchDescriptor};

const USERS_WATCHES_MAX: &str = "/proc/sys/fs/inotify/max_user_watches";
/// The user's other programs need watches too. Any folders beyond this share are left to the audit's turns.
const SHARE_DIVISOR: usize = 4;

pub struct Writes {
    inotify: Option<Inotify>,
    watches: HashSet<WatchDescriptor>,
    watches_max: usize,
}

impl Writes {
    pub fn new() -> Self {
        let users_max = fs::read_to_string(USERS_WATCHES_MAX).ok().and_then(|text| text.trim().parse().ok());
        Self {
            inotify: Inotify::init(InitFlags::IN_NONBLOCK | InitFlags::IN_CLOEXEC).ok(),
            watches: HashSet::new(),
            watches_max: users_max.unwrap_or(8192) / SHARE_DIVISOR,
        }
    }

    /// A folder stays watched under any name until it is removed.
    pub fn watch(&mut self, mut folders: impl Iterator<Item = PathBuf>) {
        let Some(inotify) = &self.inotify else { return };
        let flags = AddWatchFlags::IN_MODIFY | AddWatchFlags::IN_ONLYDIR | AddWatchFlags::IN_DONT_FOLLOW;
        while let Some(folder) = folders.next().filter(|_| self.watches.len() < self.watches_max) {
            self.watches.extend(inotify.add_watch(&folder, flags));
        }
    }

    /// Whether there may have been any since the last call.
    pub fn take(&mut self) -> bool {
        let mut has_any = false;
        while let Some(Ok(events)) = self.inotify.as_ref().map(Inotify::read_events) {
            for event in events {
                if event.mask.contains(AddWatchFlags::IN_Q_OVERFLOW) {
                    // The ends of watches may be among what was lost.
                    *self = Self::new();
                    return true;
                }
                match event.mask.contains(AddWatchFlags::IN_IGNORED) {
                    true => _ = self.watches.remove(&event.wd),
                    false => has_any = true,
                }
            }
        }
        has_any
    }
}
