//! Everything that other threads have for the consensus loop, behind one lock.
//!
//! The loop takes it all in one swap, so a burst of inputs costs one wake-up and yields one batch of
//! outputs. Posting never blocks. Each kind of input has its own bound and its own answer to overflow:
//! messages are dropped, commands and changes are refused, and of progress only the latest is kept.

use std::time::Instant;

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use quorumline_consensus::{ChangeRefused, Checkpoint, Coverage, Member, MemberId};
use tokio::sync::oneshot;

use crate::limits::{CHANGES_MAX, INBOX_BYTES_MAX, ITEM_OVERHEAD_BYTES, SUBMITTED_BYTES_MAX};

/// Too much is waiting already. Nothing was submitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this replica is overloaded; try again shortly")]
pub struct Busy;

pub struct Change {
    pub base_version: u64,
    pub list: Vec<Member>,
    pub reply: oneshot::Sender<Result<(), ChangeRefused>>,
}

#[derive(Default)]
pub struct Inputs {
    pub messages: Vec<(MemberId, Vec<Bytes>)>,
    /// With their tickets, in the order of submission.
    pub commands: Vec<(u64, Bytes)>,
    /// How many of those should draw the first proposer our way.
    pub demand: usize,
    /// Admission is holding the lane back for full links.
    pub is_overloaded: bool,
    pub changes: Vec<Change>,
    /// Every WAL record numbered below this is synced.
    pub synced: Option<u64>,
    /// The slot of the Store's latest synced checkpoint, and what its log then held.
    pub durable: Option<(u64, Coverage)>,
    /// Where the Store stands after a catch-up.
    pub restored: Option<Checkpoint>,
}

#[derive(Default)]
pub struct Mailbox {
    contents: Mutex<Contents>,
    posted: Condvar,
}

#[derive(Default)]
struct Contents {
    inputs: Inputs,
    has_news: bool,
    message_bytes: usize,
    /// Counts a command until the lane has taken it, which may be several turns after it left here.
    command_bytes: usize,
}

/// What some byte strings count for against a queue's bound.
pub fn weight<'a>(items: impl IntoIterator<Item = &'a Bytes>) -> usize {
    items.into_iter().map(|bytes| bytes.len() + ITEM_OVERHEAD_BYTES).sum()
}

impl Mailbox {
    pub fn post_messages(&self, from: MemberId, messages: Vec<Bytes>) -> Result<(), Busy> {
        self.post(|contents| {
            charge(&mut contents.message_bytes, weight(&messages), INBOX_BYTES_MAX)?;
            contents.inputs.messages.push((from, messages));
            Ok(())
        })
    }

    pub fn post_command(&self, ticket: u64, command: Bytes, is_demand: bool) -> Result<(), Busy> {
        self.post(|contents| {
            charge(&mut contents.command_bytes, weight([&command]), SUBMITTED_BYTES_MAX)?;
            contents.inputs.commands.push((ticket, command));
            contents.inputs.demand += usize::from(is_demand);
            Ok(())
        })
    }

    pub fn post_change(&self, change: Change) -> Result<(), Busy> {
        self.post(|Contents { inputs, .. }| {
            (inputs.changes.len() < CHANGES_MAX).then(|| inputs.changes.push(change)).ok_or(Busy)
        })
    }

    pub fn post_overload(&self) {
        self.post(|contents| contents.inputs.is_overloaded = true);
    }

    pub fn post_synced(&self, records_end: u64) {
        self.post(|contents| contents.inputs.synced = Some(records_end));
    }

    pub fn post_durable(&self, slot: u64, coverage: Coverage) {
        self.post(|contents| contents.inputs.durable = Some((slot, coverage)));
    }

    pub fn post_restored(&self, checkpoint: Checkpoint) {
        self.post(|contents| contents.inputs.restored = Some(checkpoint));
    }

    /// Makes the loop take a turn, with or without inputs.
    pub fn wake(&self) {
        self.post(|_| ());
    }

    fn post<T>(&self, put: impl FnOnce(&mut Contents) -> T) -> T {
        let mut contents = self.contents.lock();
        let result = put(&mut contents);
        contents.has_news = true;
        drop(contents);
        self.posted.notify_one();
        result
    }

    /// Waits for news or for the deadline, and takes whatever has come.
    pub fn take(&self, deadline: Instant) -> Inputs {
        let mut contents = self.contents.lock();
        self.posted.wait_while_until(&mut contents, |contents| !contents.has_news, deadline);
        contents.has_news = false;
        contents.message_bytes = 0;
        std::mem::take(&mut contents.inputs)
    }

    /// The lane has taken commands of this weight, which makes room for more.
    pub fn release_commands(&self, weight: usize) {
        self.contents.lock().command_bytes -= weight;
    }
}

/// Refuses only once the bound is reached, so that small items cannot starve a large one.
fn charge(used: &mut usize, weight: usize, bound: usize) -> Result<(), Busy> {
    (*used < bound).then(|| *used += weight).ok_or(Busy)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commands_count_until_the_lane_takes_them_and_messages_until_the_loop_does() {
        let mailbox = Mailbox::default();
        let large = Bytes::from(vec![0; SUBMITTED_BYTES_MAX.max(INBOX_BYTES_MAX)]);
        let post = || {
            let message = mailbox.post_messages(MemberId(1), vec![large.clone()]);
            (message.is_ok(), mailbox.post_command(1, large.clone(), false).is_ok())
        };
        assert_eq!(post(), (true, true));
        assert_eq!(post(), (false, false));
        assert_eq!(mailbox.take(Instant::now()).commands.len(), 1);
        assert_eq!(post(), (true, false));
        mailbox.release_commands(weight([&large]));
        assert_eq!(post(), (false, true));
    }
}
