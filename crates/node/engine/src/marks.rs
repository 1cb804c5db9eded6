//! Asks the peers for the epochs of positions that our store has not reached, and answers them likewise.
//!
//! A replica that lags needs those to check a session's mark before it takes the session's appends. Whichever peer can
//! send it an append's outcome has passed that mark, so it can answer this question too.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use parking_lot::Mutex;
use prost::Message;
use quorumline_api::Mark;
use quorumline_replica::consensus::MemberId;
use quorumline_state::Machine;
use quorumline_store::Store;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::sleep;

use super::mailbox::Mailbox;
use crate::limits::{MARKS_ASK_INTERVAL, MARKS_ASKED_MAX, MARKS_KEPT_MAX, MARKS_OFFERED_MAX};

/// A question has only positions. An answer has the marks of those that the store has reached, and the epochs that
/// follow the lowest, which settle the questions that have come up meanwhile.
#[derive(Message)]
struct Exchange {
    #[prost(uint64, repeated, tag = "1")]
    positions: Vec<u64>,
    #[prost(message, repeated, tag = "2")]
    marks: Vec<Mark>,
}

#[derive(Default)]
pub struct PeersMarks {
    state: Mutex<State>,
    is_wanted: Notify,
}

#[derive(Default)]
struct State {
    /// The latest that peers have told us, by their first positions.
    known: BTreeMap<u64, Mark>,
    /// At most one for each pipeline. They take turns to be asked about.
    waiting: VecDeque<(u64, oneshot::Sender<Mark>)>,
}

impl PeersMarks {
    /// A mark of our history that includes `position`, once some peer has come that far.
    pub async fn including(&self, position: u64) -> Mark {
        let (sender, answer) = oneshot::channel();
        {
            let mut state = self.state.lock();
            if let Some((_, mark)) = state.known.range(..=position).next_back()
                && mark.includes(position)
            {
                return *mark;
            }
            state.waiting.push_back((position, sender));
        }
        self.is_wanted.notify_one();
        answer.await.expect("a waiter is dropped only once it has given up")
    }

    /// Never returns. Any message may be lost, so a question is repeated for as long as someone waits.
    pub(super) async fn keep_asking(&self, mailbox: &Mailbox) {
        loop {
            let question = self.state.lock().next_question();
            question.into_iter().for_each(|question| mailbox.post_marks(None, question));
            sleep(MARKS_ASK_INTERVAL).await;
            if self.state.lock().waiting.is_empty() {
                self.is_wanted.notified().await;
            }
        }
    }

    pub(super) async fn listen(
        &self,
        store: &Store,
        mailbox: &Mailbox,
        mut messages: mpsc::Receiver<(MemberId, Bytes)>,
    ) {
        while let Some((from, message)) = messages.recv().await {
            super::listings::handle_message(store, &message);
            let Ok(Exchange { positions, marks }) = Exchange::decode(message) else { continue };
            self.state.lock().handle_marks(&marks);
            if !positions.is_empty()
                && let Some(Ok(Some(answer))) =
                    store.with_machine_unless_hung(|machine| answer(machine, &positions))
            {
                mailbox.post_marks(Some(from), answer);
            }
        }
    }
}

impl State {
    fn next_question(&mut self) -> Option<Bytes> {
        self.waiting.retain(|(_, waiter)| !waiter.is_closed());
        let positions = Vec::from_iter(self.waiting.iter().map(|(at, _)| *at).take(MARKS_ASKED_MAX));
        self.waiting.rotate_left(positions.len());
        (!positions.is_empty()).then(|| Exchange { positions, marks: Vec::new() }.encode_to_vec().into())
    }

    fn handle_marks(&mut self, marks: &[Mark]) {
        if marks.is_empty() {
            return;
        }
        let marks = &marks[..marks.len().min(MARKS_ASKED_MAX + MARKS_OFFERED_MAX)];
        for (position, waiter) in std::mem::take(&mut self.waiting) {
            match marks.iter().find(|mark| mark.includes(position)) {
                Some(mark) => _ = waiter.send(*mark),
                None => self.waiting.push_back((position, waiter)),
            }
        }
        for mark in marks {
            let known = self.known.entry(mark.first).or_insert(*mark);
            if mark.position > known.position {
                *known = *mark;
            }
        }
        while self.known.len() > MARKS_KEPT_MAX {
            self.known.pop_first();
        }
    }
}

fn answer(machine: &Machine, positions: &[u64]) -> Option<Bytes> {
    let mark_at = |position| {
        let epoch = machine.epoch_at(position)?;
        Some(Mark { first: epoch.first, position, epoch: epoch.name })
    };
    let reached = || positions.iter().copied().take(MARKS_ASKED_MAX).filter(|at| *at <= machine.position());
    let lowest = reached().min()?;
    let epochs = machine.epochs(lowest, machine.position());
    let lasts = epochs.iter().skip(1).map(|next| next.first - 1).chain([machine.position()]);
    let whole = epochs.iter().zip(lasts).take(MARKS_OFFERED_MAX);
    let mut marks = Vec::from_iter(whole.map(|(epoch, position)| Mark {
        first: epoch.first,
        position,
        epoch: epoch.name,
    }));
    for position in reached() {
        if !marks.iter().any(|mark| mark.includes(position)) {
            marks.push(mark_at(position).unwrap_or(Mark::bare(position)));
        }
    }
    Some(Exchange { positions: Vec::new(), marks }.encode_to_vec().into())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures::FutureExt;
    use quorumline_disk::SimDisk;
    use quorumline_state::Epoch;
    use quorumline_store::Limits;

    use super::*;

    #[test]
    fn every_position_that_a_peer_has_reached_gets_its_turn_beside_any_number_that_none_has() {
        let mut limits = Limits::tiny();
        limits.machine.outcomes_max = 16 * 100;
        let peer = Store::create(Arc::new(SimDisk::new()), limits, 0, "".into()).unwrap();
        for first in (1..400).step_by(2) {
            peer.extend(&[Epoch { first, name: 1 << 32 | first }], &[], first + 1, "".into()).unwrap();
        }
        let mut state = State::default();
        let mut wait = |position| {
            let (sender, answer) = oneshot::channel();
            state.waiting.push_back((position, sender));
            (position, answer)
        };
        let (hopeless, reached): (Vec<_>, Vec<_>) =
            ((401..900).map(&mut wait).collect(), (1..=400).map(&mut wait).collect());
        for _ in 0..900 / MARKS_ASKED_MAX + 1 {
            let question = Exchange::decode(state.next_question().unwrap()).unwrap();
            if let Some(answer) = peer.with_machine(|machine| answer(machine, &question.positions)).unwrap() {
                state.handle_marks(&Exchange::decode(answer).unwrap().marks);
            }
        }
        for (position, mut answer) in reached {
            let is_merged = position <= 200;
            let name = 1 << 32 | if is_merged { 0 } else { (position - 1) | 1 };
            assert_eq!(answer.try_recv().map(|mark| mark.epoch), Ok(name), "at {position}");
        }
        assert_eq!(state.waiting.len(), hopeless.len());
    }

    /// A pipeline asks about one message's mark at a time, and each question takes a round trip.
    #[test]
    fn a_pipeline_whose_messages_have_piled_up_works_them_off_many_epochs_at_a_time() {
        let mut limits = Limits::tiny();
        limits.machine.outcomes_max = 16 * 1000;
        let peer = Store::create(Arc::new(SimDisk::new()), limits, 0, "".into()).unwrap();
        for first in (1..400).step_by(2) {
            peer.extend(&[Epoch { first, name: 1 << 32 | first }], &[], first + 1, "".into()).unwrap();
        }
        let (marks, mut questions) = (PeersMarks::default(), 0);
        for position in 1..=400 {
            let mut mark = std::pin::pin!(marks.including(position));
            let found = mark.as_mut().now_or_never().unwrap_or_else(|| {
                questions += 1;
                let answer = peer.with_machine(|machine| answer(machine, &[position])).unwrap().unwrap();
                marks.state.lock().handle_marks(&Exchange::decode(answer).unwrap().marks);
                mark.now_or_never().unwrap()
            });
            assert_eq!(found.epoch, 1 << 32 | (position - 1) | 1);
        }
        assert!(questions <= 200 / MARKS_OFFERED_MAX + 1, "it took {questions} round trips");
    }
}
