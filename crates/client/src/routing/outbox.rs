//! What the router wants done. Calls for one replica are gathered into few messages.

use std::{collections::VecDeque, mem, time::Duration};

use prost::Message;
use quorumline_api::{self as api, PipelineRequest, answer::Response};

use super::{
    CallId,
    health::Health,
    replicas::{ByReplica, Replicas},
};
use crate::limits::MESSAGE_FILL_BYTES;

#[derive(Debug)]
pub enum Output {
    Send {
        replica: usize,
        message: PipelineRequest,
    },
    /// Close the connection and make another. The router already counts it as lost.
    HangUp {
        replica: usize,
    },
    Finished {
        call: CallId,
        result: Result<Response, Failure>,
    },
}

/// `may_have_happened` says that some other attempt is unaccounted for.
#[derive(Debug)]
pub enum Failure {
    Refused { error: api::Error, may_have_happened: bool },
    GaveUp { last_refusal: Option<api::Error>, may_have_happened: bool },
}

impl Failure {
    /// The error that the caller is told of, if a replica gave one.
    pub fn refusal(&self) -> Option<&api::Error> {
        match self {
            Self::Refused { error, .. } => Some(error),
            Self::GaveUp { last_refusal, .. } => last_refusal.as_ref(),
        }
    }
}

pub struct Outbox {
    unsent: ByReplica<Vec<api::Call>>,
    ready: VecDeque<Output>,
}

impl Outbox {
    pub fn new(replicas: usize) -> Self {
        Self { unsent: ByReplica::from_elem(Vec::new(), replicas), ready: VecDeque::new() }
    }

    pub fn send(&mut self, replica: usize, call: api::Call) {
        // A vector's first push would make room for four.
        let unsent = &mut self.unsent[replica];
        unsent.reserve_exact(usize::from(unsent.is_empty()));
        unsent.push(call);
    }

    pub fn probe(&mut self, now: Duration, replica: usize, health: &mut Health) {
        health.handle_sent(now, 0, 0);
        self.ready.push_back(Output::Send { replica, message: PipelineRequest::default() });
    }

    /// Drops what was meant for a lost connection, which would upset the next one's count of messages.
    pub fn discard(&mut self, lost: usize) {
        self.ready.retain(|output| !matches!(output, Output::Send { replica, .. } if *replica == lost));
    }

    pub fn hang_up(&mut self, replica: usize) {
        self.ready.push_back(Output::HangUp { replica });
    }

    pub fn finish(&mut self, call: CallId, result: Result<Response, Failure>) {
        self.ready.push_back(Output::Finished { call, result });
    }

    pub fn flush(&mut self, now: Duration, replicas: &mut Replicas) {
        for (replica, unsent) in self.unsent.iter_mut().enumerate().filter(|(_, it)| !it.is_empty()) {
            let mut unsent = VecDeque::from(mem::take(unsent));
            while !unsent.is_empty() {
                let (mut count, mut bytes) = (0, 0);
                while count < unsent.len() && bytes < MESSAGE_FILL_BYTES {
                    (count, bytes) = (count + 1, bytes + unsent[count].encoded_len());
                }
                replicas[replica].handle_sent(now, count, bytes);
                let calls = match count == unsent.len() {
                    true => mem::take(&mut unsent).into(),
                    false => unsent.drain(..count).collect(),
                };
                let message = PipelineRequest { calls, ..Default::default() };
                self.ready.push_back(Output::Send { replica, message });
            }
        }
    }

    pub fn poll(&mut self) -> Option<Output> {
        self.ready.pop_front()
    }
}
