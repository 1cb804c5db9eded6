//! Applies commands in groups. Each is decoded first, so that the waits for memory of all its commands overlap.

use std::collections::VecDeque;

use bytes::Bytes;
use prefetch_index::prefetch_index;

use super::{ApplyError, Machine};
use crate::codec::{self, Plain};
use crate::{Answer, Command, Keys, Ledger, Op, Operation, Request};

/// About how many keys the ledger is told of at once.
const PREFETCHED_KEYS: usize = 32;
/// How much of a command is fetched into the processor's cache ahead. The processor follows a longer one by itself.
const PREFETCHED_BYTES: usize = 4096;
const CACHE_LINE_BYTES: usize = 64;

impl Machine {
    /// Does as [`Self::apply`] for each of these commands, but sooner.
    pub fn apply_all<'a, L: Ledger>(
        &mut self,
        commands: impl IntoIterator<Item = &'a Bytes>,
        ledger: &mut L,
    ) -> Result<Vec<Option<Answer>>, ApplyError<L::Error>> {
        let mut commands = commands.into_iter().peekable();
        let mut answers = Vec::with_capacity(commands.size_hint().0);
        // Until the log is versioned, decoding a command can change the machine, so do not decode ahead.
        while let Some(command) = commands.next_if(|_| self.is_unversioned) {
            answers.push(self.apply(command, ledger)?);
        }
        let mut next =
            VecDeque::from_iter(commands.by_ref().take(PREFETCHED_KEYS).inspect(|it| prefetch(it)));
        // Each command of the group, and those of them that are not plain.
        let (mut group, mut others) = (Vec::<(_, Option<Plain>)>::with_capacity(next.len()), VecDeque::new());
        let (mut puts, mut cleared) = (Vec::with_capacity(next.len()), None);
        while !next.is_empty() {
            let mut count = 0;
            puts.clear();
            while let Some(command) = next.pop_front_if(|_| count + puts.len() < PREFETCHED_KEYS) {
                let likely = group.last().and_then(|(_, last)| Some(&last.as_ref()?.key.service));
                let plain = Plain::read(command, likely, &mut puts);
                if plain.is_none() {
                    let decoded = codec::decode(command);
                    count += decoded.as_ref().map_or(0, |(command, ..)| write_count(command)).max(1);
                    others.push_back(decoded);
                }
                group.push((command, plain));
            }
            let mut keys = Vec::with_capacity(count + puts.len());
            keys.extend(puts.iter().filter_map(|(key, _)| *key));
            for (command, ..) in others.iter().flatten() {
                add_keys_of(command, |key| keys.push(&key[..]));
                if let Command::Request(request) = command {
                    self.requests.prefetch(&request.service, request.id);
                }
            }
            ledger.prefetch(&keys);
            let mut last_client = None;
            for Plain { key, .. } in group.iter().flat_map(|(_, plain)| plain) {
                if last_client.replace(key.id.client) != Some(key.id.client) {
                    self.requests.prefetch(&key.service, key.id);
                }
            }
            for (command, plain) in group.drain(..) {
                next.extend(commands.next().inspect(|later| prefetch(later)));
                let decoded = match plain {
                    None => others.pop_front().expect("it has been decoded"),
                    Some(plain) => {
                        let puts = &puts[plain.puts.clone()];
                        if self
                            .is_unhindered(&plain, puts, &mut cleared, ledger)
                            .map_err(ApplyError::Ledger)?
                        {
                            answers.push(self.apply_plain(plain, puts, ledger)?);
                            continue;
                        }
                        codec::decode(command)
                    }
                };
                cleared = None;
                answers.push(self.apply_decoded(decoded?, ledger)?);
            }
        }
        Ok(answers)
    }

    /// The keys of which applying this command would tell [`Ledger::prefetch`].
    pub fn likely_keys(command: &Bytes) -> Vec<Bytes> {
        let mut keys = Vec::new();
        if let Ok((command, ..)) = codec::decode(command) {
            add_keys_of(&command, |key| keys.push(key.clone()));
        }
        keys
    }
}

/// A command has waited for its decision, and has left the processor's cache.
#[inline]
fn prefetch(command: &[u8]) {
    let end = command.len().min(PREFETCHED_BYTES);
    (0..end).step_by(CACHE_LINE_BYTES).chain([end]).for_each(|at| prefetch_index(command, at));
}

/// Adds the single keys that a command is likely to look up, and at most [`PREFETCHED_KEYS`] of a transaction.
fn add_keys_of<'a>(command: &'a Command, add: impl FnMut(&'a Bytes)) {
    let Command::Request(request) = command else { return };
    match &request.operation {
        Operation::Append(batch) => batch.writes.iter().filter_map(|write| write.key.as_ref()).for_each(add),
        Operation::Txn { txn, .. } => {
            let keys = txn.then.iter().take(PREFETCHED_KEYS).filter_map(|op| match op {
                Op::Put { write, .. } => write.key.as_ref(),
                Op::Delete { keys: Keys::One(key), .. } => Some(key),
                _ => None,
            });
            keys.for_each(add);
        }
        _ => {}
    }
}

fn write_count(command: &Command) -> usize {
    match command {
        Command::Request(Request { operation: Operation::Append(batch), .. }) => batch.writes.len(),
        Command::Request(Request { operation: Operation::Txn { txn, .. }, .. }) => txn.then.len(),
        _ => 0,
    }
}
