//! Everything that other threads have for the replica loop, behind one lock.
//!
//! The loop takes it all in one swap, so a burst of inputs costs one wake-up and yields one batch of
//! outputs. Posting never blocks. Each kind of input has its own bound and its own answer to overflow:
//! datagrams and messages are dropped, calls and changes are refused, and of progress only the latest is kept.

use std::collections::BTreeMap;
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
pub use quorumline_driver::Token;
use quorumline_flow::limits::RETRY_AFTER_MIN;
use quorumline_replica::consensus::{ChangeRefused, MemberId};
use quorumline_replica::limits::{ITEM_OVERHEAD_BYTES, MARKS_MESSAGES_MAX};
use quorumline_replica::{Append, Call, Change, Reply, Report};
use quorumline_transport::{Bell, Event};
use tokio::sync::oneshot;

use crate::limits::{BURST_WAIT_MAX, CALLS_BYTES_MAX, CHANGES_MAX, INBOX_BYTES_MAX, TURN_DATAGRAMS_MAX};

/// Too much is waiting already. Nothing was submitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this replica is overloaded; try again shortly")]
pub struct Busy;

pub type VerdictSender = oneshot::Sender<Result<(), ChangeRefused>>;

#[derive(Default)]
pub struct Inputs {
    pub events: Vec<(MemberId, Event)>,
    /// In the order in which they were made.
    pub calls: Vec<(Call, Token)>,
    pub changes: Vec<(Change, VerdictSender)>,
    /// Messages about sessions' marks, each for one peer or else for all.
    pub marks: Vec<(Option<MemberId>, Bytes)>,
    /// The replica bounds the work that these report on.
    pub reports: Vec<Report>,
    /// The latest reports of the WAL's syncs and of the store's.
    pub synced: Option<Report>,
    pub stored: Option<Report>,
}

pub struct Mailbox {
    contents: Mutex<Contents>,
    bell: Bell,
}

#[derive(Default)]
struct Contents {
    inputs: Inputs,
    /// Something was posted since the last take.
    has_inputs: bool,
    /// The loop is waiting for the bell.
    is_asleep: bool,
    is_closed: bool,
    datagram_bytes: usize,
    call_bytes: usize,
}

impl Mailbox {
    pub fn new(bell: Bell) -> Self {
        Self { contents: Mutex::default(), bell }
    }

    /// Queues an event. Events about connections are never dropped: each takes a
    /// handshake or a search for the path's packet size, which bounds their rate.
    pub fn post_event(&self, peer: MemberId, event: Event) -> Result<(), Busy> {
        self.post(|contents| {
            if let weight @ 1.. = weight(&event) {
                charge(&mut contents.datagram_bytes, weight, INBOX_BYTES_MAX)?;
            }
            contents.inputs.events.push((peer, event));
            Ok(())
        })
    }

    /// Queues calls without waking the replica loop.
    pub fn post_calls(&self, calls: impl IntoIterator<Item = (Call, Token)>) {
        let mut refused = Vec::new();
        self.post_quietly(|contents| {
            for (call, token) in calls {
                let bytes = match &call {
                    Call::Append { append: Append { command, .. }, .. } | Call::Own(command) => command.len(),
                    Call::Read | Call::Barrier => 0,
                };
                if contents.is_closed
                    || charge(&mut contents.call_bytes, bytes + ITEM_OVERHEAD_BYTES, CALLS_BYTES_MAX).is_err()
                {
                    refused.push((token, Reply::Busy { retry_after: RETRY_AFTER_MIN }));
                } else {
                    contents.inputs.calls.push((call, token));
                }
            }
        });
        Token::answer_all(refused);
    }

    pub fn post_change(&self, change: Change, sender: VerdictSender) -> Result<(), Busy> {
        self.post(|Contents { inputs, .. }| {
            (inputs.changes.len() < CHANGES_MAX).then(|| inputs.changes.push((change, sender))).ok_or(Busy)
        })
    }

    pub fn post_marks(&self, to: Option<MemberId>, message: Bytes) {
        self.post(|Contents { inputs, .. }| {
            if inputs.marks.len() < MARKS_MESSAGES_MAX {
                inputs.marks.push((to, message));
            }
        });
    }

    pub fn post_synced(&self, report: Report) {
        self.post(|contents| contents.inputs.synced = Some(report));
    }

    pub fn post_stored(&self, report: Report) {
        self.post(|contents| contents.inputs.stored = Some(report));
    }

    pub fn post_report(&self, report: Report) {
        self.post(|contents| contents.inputs.reports.push(report));
    }

    /// The loop has ended. Refuses the calls that it did not take, and all later ones.
    pub fn close(&self) {
        let calls = self.post(|contents| {
            contents.is_closed = true;
            std::mem::take(&mut contents.inputs.calls)
        });
        calls.into_iter().for_each(|(_, token)| token.answer(Reply::Busy { retry_after: RETRY_AFTER_MIN }));
    }

    /// Makes the loop take a turn, with or without inputs.
    pub fn wake(&self) {
        self.post(|_| ());
    }

    fn post<T>(&self, put: impl FnOnce(&mut Contents) -> T) -> T {
        let (result, was_asleep) =
            self.post_quietly(|contents| (put(contents), std::mem::take(&mut contents.is_asleep)));
        if was_asleep {
            self.bell.ring();
        }
        result
    }

    fn post_quietly<T>(&self, put: impl FnOnce(&mut Contents) -> T) -> T {
        let mut contents = self.contents.lock();
        contents.has_inputs = true;
        put(&mut contents)
    }

    /// Unless something has been posted, calls `wait` with the bell that the next post rings. Returns whether it did.
    pub fn wait_if_empty(&self, wait: impl FnOnce(&Bell)) -> bool {
        let mut contents = self.contents.lock();
        if contents.has_inputs {
            return false;
        }
        contents.is_asleep = true;
        drop(contents);
        wait(&self.bell);
        self.contents.lock().is_asleep = false;
        true
    }

    /// Takes whatever has come, except the rest of a peer's burst of datagrams.
    pub fn take(&self, now: Instant) -> Inputs {
        let contents = &mut *self.contents.lock();
        // The next turn will probably have as many, and growing the lists would copy them.
        let Inputs { events, calls, .. } = &contents.inputs;
        let (events, calls) = (Vec::with_capacity(2 * events.len()), Vec::with_capacity(2 * calls.len()));
        let mut inputs =
            std::mem::replace(&mut contents.inputs, Inputs { events, calls, ..Inputs::default() });
        let left = &mut contents.inputs.events;
        hold_back_bursts(now, &mut inputs.events, left);
        contents.datagram_bytes = left.iter().map(|(_, event)| weight(event)).sum();
        (contents.has_inputs, contents.call_bytes) = (!left.is_empty(), 0);
        inputs
    }
}

/// When a spike of delay ends, seconds of one peer's lane arrive at once. A turn that took them all would keep this replica
/// silent for so long that some peers would hedge against it. See `journal/bursts-and-split-slots.md`.
fn hold_back_bursts(now: Instant, events: &mut Vec<(MemberId, Event)>, left: &mut Vec<(MemberId, Event)>) {
    if events.iter().map(|(_, event)| datagrams(event).len()).sum::<usize>() <= TURN_DATAGRAMS_MAX {
        return;
    }
    // For each peer, how many it has been given, and whether its events are being held back.
    let mut peers = BTreeMap::<MemberId, (usize, bool)>::new();
    left.extend(events.extract_if(.., |(peer, event)| {
        let (taken, is_held) = peers.entry(*peer).or_default();
        if let Event::Datagrams { datagrams, arrived_at, .. } = event {
            *is_held |= *taken >= TURN_DATAGRAMS_MAX && now < *arrived_at + BURST_WAIT_MAX;
            *taken += datagrams.len();
        }
        *is_held
    }));
}

fn datagrams(event: &Event) -> &[Bytes] {
    match event {
        Event::Datagrams { datagrams, .. } | Event::Encrypted(datagrams) | Event::Decrypted(datagrams, _) => {
            datagrams
        }
        Event::Connected { .. } | Event::Disconnected | Event::Keys(_) => &[],
    }
}

fn weight(event: &Event) -> usize {
    datagrams(event).iter().map(|datagram| datagram.len() + ITEM_OVERHEAD_BYTES).sum()
}

/// Refuses only once the bound is reached, so that small items cannot starve a large one.
fn charge(used: &mut usize, weight: usize, bound: usize) -> Result<(), Busy> {
    (*used < bound).then(|| *used += weight).ok_or(Busy)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_loop_never_sleeps_through_a_post() {
        let mailbox = Mailbox::new(Bell::new().unwrap());
        assert!(mailbox.wait_if_empty(|_| {
            assert!(mailbox.contents.lock().is_asleep);
            mailbox.post_event(MemberId(1), Event::Disconnected).unwrap();
            assert!(!mailbox.contents.lock().is_asleep, "the post has rung the bell");
        }));
        assert!(!mailbox.wait_if_empty(|_| panic!("it sleeps with an input waiting")));
        assert_eq!(mailbox.take(Instant::now()).events.len(), 1);
    }

    #[test]
    fn a_peers_burst_is_spread_over_turns_in_order_and_holds_up_no_other_peer() {
        let (mailbox, arrived_at) = (Mailbox::new(Bell::new().unwrap()), Instant::now());
        let post = |peer, key| {
            let datagrams = vec![Bytes::from_static(b"x"); TURN_DATAGRAMS_MAX / 2];
            mailbox.post_event(MemberId(peer), Event::Datagrams { datagrams, arrived_at, key }).unwrap();
        };
        let take = |now| {
            let key = |event| if let Event::Datagrams { key, .. } = event { key } else { 0 };
            Vec::from_iter(mailbox.take(now).events.into_iter().map(|(peer, event)| (peer.0, key(event))))
        };
        (1..=7).for_each(|key| post(1, key));
        mailbox.post_event(MemberId(1), Event::Disconnected).unwrap();
        post(2, 8);
        assert_eq!(take(arrived_at), [(1, 1), (1, 2), (2, 8)]);
        assert!(!mailbox.wait_if_empty(|_| panic!("it sleeps with datagrams waiting")));
        assert!(mailbox.contents.lock().datagram_bytes > 5 * TURN_DATAGRAMS_MAX / 2);
        post(2, 9);
        assert_eq!(take(arrived_at), [(1, 3), (1, 4), (2, 9)]);
        assert_eq!(
            take(arrived_at + BURST_WAIT_MAX),
            [(1, 5), (1, 6), (1, 7), (1, 0)],
            "an overload adds no queue"
        );
        assert!(mailbox.wait_if_empty(|_| {}));
    }

    #[test]
    fn calls_and_datagrams_count_until_the_loop_takes_them() {
        let mailbox = Mailbox::new(Bell::new().unwrap());
        let large = Bytes::from(vec![0; CALLS_BYTES_MAX.max(INBOX_BYTES_MAX)]);
        let post = || {
            let event =
                Event::Datagrams { datagrams: vec![large.clone()], arrived_at: Instant::now(), key: 0 };
            let (refusals, refused) = std::sync::mpsc::channel();
            mailbox.post_calls([(
                Call::Own(large.clone()),
                Token::callback(move |reply| refusals.send(reply).unwrap()),
            )]);
            (mailbox.post_event(MemberId(1), event).is_ok(), refused.try_recv().is_err())
        };
        assert_eq!(post(), (true, true));
        assert_eq!(post(), (false, false));
        assert_eq!(mailbox.post_event(MemberId(1), Event::Disconnected), Ok(()));
        assert_eq!(mailbox.take(Instant::now()).calls.len(), 1);
        assert_eq!(post(), (true, true));
    }
}
