//! Which log a session has seen. A clone of a cluster's folders has the cluster's ID, so that alone does not say.

use std::sync::Arc;

use parking_lot::Mutex;
use quorumline_api::{Code, Error, Gap, Mark};

use crate::routing::Losses;

/// The highest mark that a session has been given. Clones share it. A follower keeps none, since it checks its sources
/// against its own copy.
#[derive(Clone)]
pub struct History(Option<Arc<Mutex<Mark>>>, pub Option<Losses>);

impl History {
    pub const UNCHECKED: Self = Self(None, None);

    pub fn after(mark: Mark) -> Self {
        Self(Some(Arc::new(Mutex::new(mark))), Some(Losses::default()))
    }

    pub fn mark(&self) -> Option<Mark> {
        self.0.as_ref().map(|mark| *mark.lock()).filter(|mark| mark.position > 0)
    }

    pub fn handle_gaps(&self, gaps: &[Gap]) {
        self.1.iter().for_each(|losses| losses.handle_gaps(gaps));
    }

    /// Takes a response's mark. The replica has checked ours, but only the one that we had when we asked.
    pub fn admit(&self, theirs: Option<Mark>) -> Result<(), Error> {
        let Some((ours, theirs)) = self.0.as_ref().zip(theirs) else { return Ok(()) };
        let mut ours = ours.lock();
        if theirs.contradicts(&ours) {
            let error = Error::new(Code::Unavailable, "it is of another history than this session has seen");
            return Err(Error { other_history: true, ..error });
        }
        if theirs.position > ours.position {
            *ours = theirs;
        }
        Ok(())
    }
}
