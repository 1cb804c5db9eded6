//! A writer without the client library, for tests of what one replica does.
//!
//! It sends each append once, to its home replica, and takes a refusal as final. So no retry, hedge or failover
//! can hide a replica's fault, or add load of its own.

use std::collections::BTreeMap;

use quorumline_api::answer::Response;
use quorumline_api::{Answer, Call, Code, PipelineRequest};
use quorumline_client::routing::{CallId, Failure, Order, Output, call_of};
use quorumline_network::Time;

use crate::player::options::Marking;

pub struct Direct {
    marking: Marking,
    /// When to give up on each open call. Later calls have later times.
    open: BTreeMap<CallId, Time>,
}

impl Direct {
    pub fn new(marking: Marking) -> Direct {
        Direct { marking, open: BTreeMap::new() }
    }

    pub fn handle_order(&mut self, call: CallId, order: Order) -> Output {
        self.open.insert(call, order.give_up_at.unwrap_or(Time::MAX));
        let (tag, backlog) = (call << u16::BITS | 1, self.marking == Marking::Backlog);
        let calls = vec![Call { tag, backlog, request: Some(order.request), ..Call::default() }];
        Output::Send { replica: 0, message: PipelineRequest { calls, ..Default::default() } }
    }

    pub fn handle_answer(&mut self, answer: Answer) -> Option<Output> {
        let (call, _) = self.open.remove_entry(&call_of(answer.tag))?;
        let result = match answer.response.expect("every answer says something") {
            Response::Error(error) if error.code() == Code::Busy => {
                Err(Failure::GaveUp { last_refusal: Some(error), may_have_happened: false })
            }
            Response::Error(error) => Err(Failure::Refused { error, may_have_happened: true }),
            response => Ok(response),
        };
        Some(Output::Finished { call, result })
    }

    pub fn poll_expired(&mut self, now: Time) -> Option<Output> {
        let (call, _) = self.open.first_entry().filter(|oldest| *oldest.get() <= now)?.remove_entry();
        let result = Err(Failure::GaveUp { last_refusal: None, may_have_happened: true });
        Some(Output::Finished { call, result })
    }

    pub fn next_tick(&self) -> Time {
        self.open.first_key_value().map_or(Time::MAX, |(_, give_up_at)| *give_up_at)
    }
}
