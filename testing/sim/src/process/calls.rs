//! The commands that a process has taken, and the checks on how each comes back.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use quorumline_consensus::{Applied, MemberId};
use quorumline_replica::{Reply, Urgency, Writer};
use quorumline_state::{Answer, Command};

use super::Replica;
use crate::env::Env;

/// Calls are numbered in the order in which they were taken, and that number is their token.
#[derive(Default)]
pub struct Calls {
    /// Those that await their reply, or whose own command is still in the lane.
    open: BTreeMap<u64, Call>,
    taken: u64,
}

struct Call {
    command: Command,
    bytes: Bytes,
    /// The last slot that anyone had applied when it was taken.
    after_slot: u64,
    /// `None` once its command has come back, and while it has none.
    ticket: Option<u64>,
    has_reply: bool,
    /// When to offer it again, after a refusal.
    retry_at: Option<Duration>,
}

impl Calls {
    pub fn taken(&self) -> u64 {
        self.taken
    }

    pub fn oldest_open(&self) -> Option<u64> {
        self.open.keys().next().copied()
    }

    pub fn open_count(&self) -> usize {
        self.open.len()
    }

    pub fn submit(&mut self, now: Duration, replica: &mut Replica, bytes: Bytes, after_slot: u64) {
        let command = Command::decode(&bytes).expect("clients send commands that decode");
        let mut call = Call { command, bytes, after_slot, ticket: None, has_reply: false, retry_at: None };
        call.offer(now, replica, self.taken);
        self.open.insert(self.taken, call);
        self.taken += 1;
    }

    /// A refusal is no answer: the call stays open until some attempt has come back.
    pub fn retry(&mut self, now: Duration, replica: &mut Replica) {
        for (&number, call) in &mut self.open {
            if call.retry_at.take_if(|at| *at <= now).is_some() {
                call.offer(now, replica, number);
            }
        }
    }

    pub fn check_tickets(&mut self, me: MemberId, applied: &Applied) {
        for command in &applied.commands {
            let Some(ticket) = command.ticket else { continue };
            // Several reads may share one barrier.
            let mut calls = self.open.values_mut().filter(|call| call.ticket == Some(ticket)).peekable();
            assert!(calls.peek().is_some(), "replica {me} hands back ticket {ticket}, which is not out");
            for call in calls {
                assert!(call.bytes == command.bytes, "replica {me} gives ticket {ticket} to another command");
                // This is what makes a barrier a linearizable read, and orders appends in real time.
                assert!(
                    applied.checkpoint.slot() > call.after_slot,
                    "replica {me} answers ticket {ticket} from the past"
                );
                call.ticket = None;
            }
        }
    }

    /// Takes the replica's replies. `answers` are those of the slot that it has just applied, if it has.
    pub fn check_replies(
        &mut self,
        env: &mut Env,
        me: MemberId,
        now: Duration,
        replica: &mut Replica,
        answers: &[Option<Answer>],
    ) {
        while let Some((number, reply)) = replica.poll_answer() {
            let call =
                self.open.get_mut(&number).filter(|call| !call.has_reply).expect("a token comes back once");
            match (&reply, &call.command) {
                (Reply::Busy { retry_after }, _) => {
                    env.note(me, "refuses", format_args!("call {number}"));
                    (call.ticket, call.retry_at) = (None, Some(now + *retry_after));
                    continue;
                }
                (Reply::Outcome(outcome), Command::Request(request)) => {
                    let answer = Some(Answer { request: request.encode().0, outcome: outcome.clone() });
                    assert!(answers.contains(&answer), "replica {me} makes up {outcome:?} for call {number}");
                }
                (Reply::Applied, Command::Barrier | Command::Expire { .. }) => {
                    assert!(call.ticket.is_none(), "replica {me} answers call {number} before it is applied");
                }
                (Reply::Unknown { .. }, _) => {}
                (reply, command) => panic!("replica {me} replies {reply:?} to {command:?}"),
            }
            // A command that was still queued when another copy was applied never enters the lane.
            call.ticket.take_if(|ticket| replica.admitted_at(*ticket).is_none());
            call.has_reply = true;
        }
        for (number, _) in self.open.extract_if(.., |_, call| call.has_reply && call.ticket.is_none()) {
            env.note(me, "answers", format_args!("call {number}"));
        }
    }
}

impl Call {
    fn offer(&mut self, now: Duration, replica: &mut Replica, number: u64) {
        self.ticket = Some(match &self.command {
            Command::Barrier => replica.barrier(number),
            Command::Expire { .. } | Command::DiskSpace { .. } => {
                replica.submit(now, self.bytes.clone(), number)
            }
            Command::Request(request) => {
                let (writer, (key, bytes)) = (Writer::Connection(request.id.client.nonce), request.encode());
                replica.append(now, writer, Urgency::Fresh, key, bytes, number)
            }
        });
    }
}
