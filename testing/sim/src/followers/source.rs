//! A follower's subscription, one message at a time, read from the source's store as the server reads it.

use bytes::Bytes;
use quorumline_follower::{Error, Follower, Prefixes};
use quorumline_replica::consensus::MemberId;
use quorumline_state::{Entry, Epoch, Jump};
use quorumline_storage::store::{Page, ReadError, Store};

use crate::env::{Env, Pick};

/// What the follower will ask for next.
pub enum Cursor {
    Tail,
    Snapshot { position: u64, after: Bytes },
}

pub struct Message {
    /// All of the source's.
    jumps: Vec<Jump>,
    body: Body,
}

enum Body {
    Tail { epochs: Vec<Epoch>, entries: Vec<Entry>, position: u64 },
    Snapshot(Vec<Epoch>, Page),
}

impl Message {
    /// `None` if this source cannot help.
    pub fn answer(env: &mut Env, source: &Store, follower: &Follower, cursor: &Cursor) -> Option<Self> {
        let (prefixes, count_max) = (follower.subscribed(), env.rng.pick(&[1, 3, 1000, 1000]));
        let from = follower.position();
        let epochs = |to| source.with_machine(|machine| machine.epochs(from, to)).ok();
        let list = |after, at| {
            let mut page = prefixes.list(source, after, at, count_max, usize::MAX, || true).ok()?;
            page.entries.iter_mut().for_each(|entry| entry.continued = false);
            Some(Body::Snapshot(epochs(page.position).filter(|epochs| !epochs.is_empty())?, page))
        };
        let body = match cursor {
            Cursor::Snapshot { position, after } => list(Some(after), Some(*position)),
            Cursor::Tail if follower.is_gaining() => {
                list(None, None).filter(|_| source.head().position >= from)
            }
            Cursor::Tail => match read_whole(prefixes, source, from + 1, count_max) {
                Ok((page, next)) => match epochs(next - 1)? {
                    epochs if Epoch::at(&epochs, from).is_none() => list(None, None),
                    epochs => Some(Body::Tail { epochs, entries: page.entries, position: next - 1 }),
                },
                Err(ReadError::Trimmed { .. }) => list(None, None),
                Err(_) => None,
            },
        }?;
        Some(Self { jumps: source.with_machine(|machine| machine.histories().jumps().to_vec()).ok()?, body })
    }

    pub fn deliver(
        self,
        env: &mut Env,
        name: MemberId,
        to: &mut Follower,
        cursor: &mut Cursor,
    ) -> Result<(), Error> {
        let (Body::Tail { position, .. } | Body::Snapshot(_, Page { position, .. })) = self.body;
        to.expect_jumps(self.jumps.into_iter().filter(|jump| jump.gap.end <= position + 1).collect());
        let (epochs, Page { position, entries, more, last_key }) = match self.body {
            Body::Tail { epochs, entries, position } => {
                return to.handle_entries(&epochs, &entries, position);
            }
            Body::Snapshot(epochs, page) => (epochs, page),
        };
        if let Cursor::Tail = cursor {
            to.handle_snapshot_begin();
        }
        to.handle_snapshot(&epochs, &entries, position)?;
        if let Some(after) = last_key.filter(|_| more) {
            *cursor = Cursor::Snapshot { position, after };
            return Ok(());
        }
        *cursor = Cursor::Tail;
        env.note(name, "installs a snapshot", format_args!("at {position}"));
        if to.is_gaining() {
            env.note(name, "gains prefixes", format_args!("{}", to.subscribed()));
        }
        to.handle_snapshot_end()
    }
}

/// Puts pages together until one ends with a request, as the client library does.
fn read_whole(
    prefixes: &Prefixes,
    source: &Store,
    from: u64,
    count_max: usize,
) -> Result<(Page, u64), ReadError> {
    let (mut page, mut next) = prefixes.read(source, from, count_max, usize::MAX)?;
    while page.entries.last().is_some_and(|last| last.continued) {
        let (more, after) = prefixes.read(source, next, count_max, usize::MAX)?;
        assert!(after > next, "a store ends within a request");
        page.entries.extend(more.entries);
        next = after;
    }
    Ok((page, next))
}
