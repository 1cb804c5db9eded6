//! A follower's subscription, one message at a time, read from the source's store as the server reads it.

use quorumline_follower::{Error, Follower, Prefixes};
use quorumline_replica::consensus::MemberId;
use quorumline_state::Epoch;
use quorumline_store::{Page, ReadError, Scan, Store};

use crate::env::Env;
use crate::follower_events::{Body, Cursor, Message};
use crate::pick::Pick;

impl Message {
    /// `None` if this source cannot help.
    pub fn answer(env: &mut Env, source: &Store, follower: &Follower, cursor: &Cursor) -> Option<Self> {
        let (prefixes, count_max) = (follower.subscribed(), env.rng.pick(&[1, 3, 1000, 1000]));
        let from = follower.position();
        let epochs = |to| source.with_machine(|machine| machine.epochs(from, to)).ok();
        let part = |mut page: Page, next: Option<Cursor>| {
            page.entries.iter_mut().for_each(|entry| entry.continued = false);
            let next = next.filter(|_| page.more).unwrap_or(Cursor::Tail);
            Some(Body::Snapshot(epochs(page.position).filter(|epochs| !epochs.is_empty())?, page, next))
        };
        let list = |after, at| {
            let page = prefixes.list(source, after, at, count_max, usize::MAX, || true).ok()?;
            let next = page.last_key.clone().map(|after| Cursor::Snapshot { position: page.position, after });
            part(page, next)
        };
        let is_wanted = |key: &[u8]| prefixes.cover(key);
        let list_by_position = |scan| {
            let (page, scan) = source.list_by_position(is_wanted, scan, count_max, usize::MAX).ok()?;
            part(page, Some(Cursor::SnapshotByPosition(scan)))
        };
        // These stores are too small for one order to be the cheaper.
        let is_by_position = env.rng.pick(&[false, true]);
        let begin = || if is_by_position { list_by_position(Scan::default()) } else { list(None, None) };
        let body = match cursor {
            Cursor::Snapshot { position, after } => list(Some(after), Some(*position)),
            Cursor::Tail if follower.is_gaining() => begin().filter(|_| source.head().position >= from),
            Cursor::SnapshotByPosition(scan) => list_by_position(*scan),
            Cursor::Tail => match read_whole(prefixes, source, from + 1, count_max) {
                Ok((page, next)) => match epochs(next - 1)? {
                    epochs if Epoch::at(&epochs, from).is_none() => begin(),
                    epochs => Some(Body::Tail { epochs, entries: page.entries, position: next - 1 }),
                },
                Err(ReadError::Trimmed { .. }) => begin(),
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
        let (Body::Tail { position, .. } | Body::Snapshot(_, Page { position, .. }, _)) = self.body;
        to.expect_jumps(self.jumps.into_iter().filter(|jump| jump.gap.end <= position + 1).collect());
        let (epochs, Page { position, entries, .. }, next) = match self.body {
            Body::Tail { epochs, entries, position } => {
                return to.handle_entries(&epochs, &entries, position);
            }
            Body::Snapshot(epochs, page, next) => (epochs, page, next),
        };
        if let Cursor::Tail = cursor {
            to.handle_snapshot_begin();
        }
        if to.snapshot_log().is_some_and(|log| log.position < position) {
            env.note(name, "moves its snapshot on", format_args!("to {position}"));
        }
        to.handle_snapshot(&epochs, &entries, position)?;
        *cursor = next;
        if !matches!(cursor, Cursor::Tail) {
            return Ok(());
        }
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
