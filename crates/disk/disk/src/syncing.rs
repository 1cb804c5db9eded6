//! A sync that has begun. On a slow disk, several at once take as long as one.

use std::{fs, io};

use crate::failed_sync;

type Wait = Box<dyn FnOnce() -> io::Result<()> + Send>;

/// Nothing is durable until [`Self::wait`] has succeeded. The default has ended already.
#[derive(Default)]
#[must_use]
pub struct Syncing(Option<Wait>);

impl Syncing {
    pub fn new(wait: impl FnOnce() -> io::Result<()> + Send + 'static) -> Self {
        Self(Some(Box::new(wait)))
    }

    /// Syncs on a thread of its own. A process that is out of threads or descriptors syncs at once.
    pub(crate) fn of(file: &fs::File, sync: fn(&fs::File) -> io::Result<()>) -> io::Result<Self> {
        let spawn = |file| std::thread::Builder::new().name("sync".into()).spawn(move || sync(&file));
        match file.try_clone().and_then(spawn) {
            Ok(thread) => {
                Ok(Self::new(|| thread.join().expect("a sync does not panic").map_err(failed_sync)))
            }
            Err(_) => sync(file).map(|()| Self::default()).map_err(failed_sync),
        }
    }

    pub fn wait(self) -> io::Result<()> {
        self.0.map_or(Ok(()), |wait| wait())
    }
}
