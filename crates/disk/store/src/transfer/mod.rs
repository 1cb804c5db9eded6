//! Fetching from peers what this store has missed.
//!
//! A [`CatchUp`] jumps to a peer's present state by fetching only each key's latest entry. A
//! [`Backfill`] then fetches the retained log that the jump skipped. Both ask for ranges of positions,
//! which mean the same on every replica. So any peer can answer any request, and a source keeps
//! nothing for a receiver but, for a while, a snapshot of rows that take several pages, and the files of its index.
//! A catch-up from nothing copies those whole, so that it need not build its own.
//!
//! Neither does network I/O or has a timer. Whoever drives one carries each request to
//! [`Store::serve`](super::Store::serve) on the named peer, and decides when to give up on it.

mod backfill;
mod catch_up;
mod download;
mod fetch;
mod history;
mod index;
mod keepers;
mod missing_ranges;
mod new_rows;
mod offer;
mod offers;
mod pages;
mod peers;
mod regain;
mod silence;
mod snapshots;
mod source;
mod staging;
mod stretch;
mod tail;
#[cfg(test)]
mod tests;
mod unfilled;
mod wire;

use bytes::Bytes;

pub use self::backfill::Backfill;
pub use self::catch_up::CatchUp;
pub(super) use self::offer::Offers;
pub use self::regain::Regain;
pub(super) use self::snapshots::Snapshots;
pub(super) use self::unfilled::Unfilled;
use super::Error;

#[derive(Clone, Debug)]
pub struct Request {
    pub id: u64,
    pub peer: u32,
    pub bytes: Bytes,
    /// The last attempt came to nothing. Wait a moment before sending, so as not to spin.
    pub retry: bool,
}

/// How far a transfer has come. The total grows if the goal moves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub positions_done: u64,
    pub positions_total: u64,
    pub received_bytes: u64,
}

/// Dropping a transfer cancels it. The next goes on from the last segment that this one filled.
pub trait Transfer: Send {
    /// The next request to send. Call until it gives none, at the start and after each response.
    fn poll_request(&mut self) -> Option<Request>;

    /// Says how many requests it takes to fill the links. The transfer keeps as many under way, within its [limits](crate::Limits::requests_max).
    fn set_window(&mut self, requests: usize);

    /// Takes the response to a request, or `None` if it failed or took too long. Every request needs
    /// one; further ones are ignored. This writes to the disk, and fails only if the store has.
    fn handle_response(&mut self, id: u64, response: Option<Bytes>) -> Result<(), Error>;

    /// Call this before dropping a transfer that has not ended. It keeps what the next one need not fetch again.
    fn abandon(&mut self) -> Result<(), Error> {
        Ok(())
    }

    /// Whether it has ended, which it also does when the budget refuses a write.
    fn is_done(&self) -> bool;

    /// Whether it has ended for that reason. A catch-up has then given back all the space that it took.
    fn is_out_of_space(&self) -> bool;

    fn progress(&self) -> Progress;
}
