//! A sync that has begun. On a slow disk, several at once take as long as one.

use std::io;

type Wait = Box<dyn FnOnce() -> io::Result<()> + Send>;

/// Nothing is durable until [`Self::wait`] has succeeded. The default has ended already.
#[derive(Default)]
#[must_use]
pub struct Syncing(Option<Wait>);

impl std::fmt::Debug for Syncing {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_tuple("Syncing").field(&self.0.is_some()).finish()
    }
}

impl Syncing {
    pub fn new(wait: impl FnOnce() -> io::Result<()> + Send + 'static) -> Self {
        Self(Some(Box::new(wait)))
    }

    pub fn wait(self) -> io::Result<()> {
        self.0.map_or(Ok(()), |wait| wait())
    }
}
