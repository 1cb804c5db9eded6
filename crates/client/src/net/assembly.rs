//! Puts the responses of one call together, so that none ends within a request.
//!
//! A large request comes in pieces. A follower needs more than whole requests: its readers are told its position and the
//! revision there, so it may stand only at a *stop*, which lies between two requests. Its source names those.

use quorumline_api::subscribe_response::Part;
use quorumline_api::{Code, Entry, Error, SubscribeRequest, SubscribeResponse};

use crate::limits::{ENTRY_OVERHEAD_BYTES, REQUEST_BYTES_MAX};

/// A position, and the log's revision there.
type Stop = (u64, u64);

pub struct Assembly {
    /// For a follower, the last stop. Its revision is 0 until a response has told it.
    stop: Option<Stop>,
    rest: Option<SubscribeResponse>,
    rest_bytes: usize,
    with_previous: bool,
}

impl Assembly {
    pub fn new(request: &SubscribeRequest) -> Self {
        let stop = (!request.prefixes.is_empty()).then_some((request.from.saturating_sub(1), 0));
        Self { stop, rest: None, rest_bytes: 0, with_previous: request.with_previous }
    }

    pub fn holds_entries(&self) -> bool {
        self.rest.as_ref().is_some_and(|rest| !rest.entries.is_empty())
    }

    /// Takes the next response, and gives what can now be delivered.
    pub fn push(&mut self, response: SubscribeResponse) -> Result<Option<SubscribeResponse>, Error> {
        self.rest_bytes += bytes_of(&response.entries);
        let mut response = merge(self.rest.take(), response);
        let next = response.entries.last().map_or(0, |last| last.position.saturating_add(1));
        let whole = match self.stop {
            Some(last) if response.part() == Part::Tail => {
                let too_old =
                    || Error::new(Code::Invalid, "the source runs a release before 0.3.0: upgrade it");
                let stop = (response.stop_position.ok_or_else(too_old)?, response.stop_revision);
                if stop.0 == response.position && stop.0 >= last.0 {
                    Some(SubscribeResponse { revision: stop.1, ..response })
                } else {
                    let is_within = (last.0 + 1..response.position).contains(&stop.0);
                    let whole = is_within.then(|| split_off_until(&mut response, stop));
                    self.rest = Some(response);
                    whole
                }
            }
            _ if is_piece(&response) => {
                self.rest = Some(response);
                None
            }
            _ => Some(response),
        };
        if let Some(whole) = &whole {
            self.stop = self.stop.and(Some((whole.position, whole.revision)));
            self.rest_bytes -= bytes_of(&whole.entries);
        }
        match self.rest_bytes <= REQUEST_BYTES_MAX {
            true => Ok(whole),
            // Only previous values make a request this large, and they do so at every node.
            false if self.with_previous => Err(Error {
                first_position: next,
                ..Error::new(Code::Trimmed, "the previous values of one request are too large for an event")
            }),
            false => Err(Error::new(Code::Unavailable, "the replica sent a request that does not end")),
        }
    }
}

fn is_piece(response: &SubscribeResponse) -> bool {
    response.entries.last().is_some_and(|last| last.continued)
}

/// Leaves in `rest` what follows the stop.
fn split_off_until(rest: &mut SubscribeResponse, (position, revision): Stop) -> SubscribeResponse {
    let later = rest.entries.split_off(rest.entries.partition_point(|entry| entry.position <= position));
    let entries = std::mem::take(&mut rest.entries);
    let mut whole = SubscribeResponse { entries, position, revision, ..rest.clone() };
    whole.epochs.retain(|epoch| epoch.first <= position);
    whole.gaps.retain(|gap| gap.end <= position + 1);
    rest.epochs.drain(..whole.epochs.len().saturating_sub(1));
    rest.gaps.retain(|gap| gap.end > position + 1);
    rest.entries = later;
    whole
}

pub fn bytes_of(entries: &[Entry]) -> usize {
    let previous = |entry: &Entry| entry.previous.as_ref().map_or(0, |previous| previous.value.len());
    entries
        .iter()
        .map(|entry| entry.key.len() + entry.value.len() + previous(entry) + ENTRY_OVERHEAD_BYTES)
        .sum()
}

pub fn merge(earlier: Option<SubscribeResponse>, mut response: SubscribeResponse) -> SubscribeResponse {
    if let Some(mut earlier) = earlier {
        earlier.entries.append(&mut response.entries);
        // Each response begins with the epoch that the one before ended in.
        earlier.epochs.extend(response.epochs.iter().skip(1));
        earlier.gaps.append(&mut response.gaps);
        (response.entries, response.epochs, response.gaps) = (earlier.entries, earlier.epochs, earlier.gaps);
        // The source may have forgotten the revision of a snapshot's position by its later parts.
        if earlier.position == response.position {
            response.revision = response.revision.max(earlier.revision);
        }
    }
    response
}

#[cfg(test)]
mod tests {
    use quorumline_api::{Epoch, Meta};

    use super::*;

    fn of_follower() -> Assembly {
        Assembly::new(&SubscribeRequest { from: 1, prefixes: vec!["a".into()], ..Default::default() })
    }

    /// From a source that is at position 99. Each entry has its position and its revision.
    fn response(entries: &[Stop], (position, revision): Stop) -> SubscribeResponse {
        let entry = |&(position, revision): &Stop| {
            let meta = Some(Box::new(Meta { revision, ..Meta::default() }));
            Entry { position, meta, ..Entry::default() }
        };
        let entries = entries.iter().map(entry).collect();
        SubscribeResponse { entries, position, revision, head: 99, ..Default::default() }
    }

    fn shown(whole: Option<SubscribeResponse>) -> Option<(Vec<u64>, Stop)> {
        whole.map(|it| (it.entries.iter().map(|entry| entry.position).collect(), (it.position, it.revision)))
    }

    #[test]
    fn a_follower_gets_the_entries_and_the_epochs_up_to_each_stop() {
        let mut assembly = of_follower();
        let mut push = |response, (position, stop_revision), epochs: &[u64]| {
            let epochs = epochs.iter().map(|&first| Epoch { first, name: first }).collect();
            let response =
                SubscribeResponse { stop_position: Some(position), stop_revision, epochs, ..response };
            let whole = assembly.push(response).unwrap();
            let epochs = whole.iter().flat_map(|it| &it.epochs).map(|epoch| epoch.first).collect::<Vec<_>>();
            (shown(whole), epochs)
        };
        assert_eq!(push(response(&[(1, 2)], (1, 2)), (0, 0), &[0]), (None, vec![]));
        let (second, third) = (response(&[(5, 4)], (5, 4)), response(&[], (9, 5)));
        assert_eq!(push(second, (3, 3), &[0, 2, 4]), (Some((vec![1], (3, 3))), vec![0, 2]));
        assert_eq!(push(third, (9, 5), &[4, 7]), (Some((vec![5], (9, 5))), vec![2, 4, 7]));
    }

    #[test]
    fn a_follower_refuses_a_source_that_names_no_stop() {
        let refusal = of_follower().push(response(&[(2, 2)], (3, 3))).unwrap_err();
        assert!(refusal.message.contains("before 0.3.0"), "{refusal:?}");
    }
}
