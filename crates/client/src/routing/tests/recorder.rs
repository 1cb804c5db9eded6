//! A router that writes down its inputs and decisions, in the format of `clients/recordings/README.md`.

use std::{collections::VecDeque, time::Duration};

use quorumline_api::{Answer, PipelineResponse, Pulse, answer::Response};

use crate::routing::{CallId, Failure, Order, Output, Router, call::call_of};

pub struct Recorder {
    pub lines: Vec<String>,
    router: Router,
    outputs: VecDeque<Output>,
    /// The favourite and the time of the next tick are written only when they change.
    favourite: usize,
    next_tick: Option<Duration>,
    resting: String,
}

impl Recorder {
    pub fn new(replicas: usize) -> Self {
        let (lines, router) = (vec![format!("replicas {replicas}")], Router::new(replicas));
        Self {
            lines,
            router,
            outputs: VecDeque::new(),
            favourite: 0,
            next_tick: None,
            resting: String::new(),
        }
    }

    pub fn is_favourite_serving(&self) -> bool {
        self.router.source().is_some_and(|source| source.serving)
    }

    pub fn favourite(&self) -> usize {
        self.router.favourite()
    }

    pub fn is_resting(&self, replica: usize) -> bool {
        self.router.is_resting(replica)
    }

    /// Changes with each review of all calls.
    pub fn paused_until(&self) -> Duration {
        self.router.paused_until
    }

    pub fn next_tick(&self) -> Duration {
        self.router.next_tick()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn handle_order(&mut self, now: Duration, id: CallId, order: Order) {
        let (bytes, follows) = (order.request.encoded_len(), order.follows.unwrap_or(0));
        let input = format!("call {id} {bytes} {follows} {}", order.give_up_at.map_or("never".into(), time));
        self.router.handle_order(now, id, order);
        self.record(now, input);
    }

    pub fn handle_doubt(&mut self, now: Duration) {
        self.router.handle_doubt(now);
        self.record(now, "doubt".into());
    }

    pub fn handle_connected(&mut self, now: Duration, replica: usize, round_trip: Duration, first: &Pulse) {
        self.router.handle_connected(now, replica, round_trip, first);
        self.record(now, format!("connected {replica} {} {}", heartbeat(first), time(round_trip)));
    }

    pub fn handle_disconnected(&mut self, now: Duration, replica: usize) {
        self.router.handle_disconnected(replica);
        self.record(now, format!("disconnected {replica}"));
    }

    pub fn handle_response(&mut self, now: Duration, replica: usize, response: PipelineResponse) {
        let answers = String::from_iter(response.answers.iter().map(answer));
        let input = format!("response {replica} {}{answers}", heartbeat(&response.pulse.unwrap_or_default()));
        self.router.handle_response(now, replica, response);
        self.record(now, input);
    }

    pub fn handle_fragment(&mut self, now: Duration, replica: usize) {
        self.router.handle_fragment(now, replica);
        self.record(now, format!("fragment {replica}"));
    }

    pub fn handle_feed_fragment(&mut self, now: Duration, replica: usize) {
        self.router.handle_feed_fragment(now, replica);
        self.record(now, format!("feed_fragment {replica}"));
    }

    pub fn tick(&mut self, now: Duration) {
        self.router.tick(now);
        self.record(now, "tick".into());
        if std::mem::replace(&mut self.favourite, self.router.favourite()) != self.favourite {
            self.lines.push(format!("  favourite {}", self.favourite));
        }
        let resting = self.router.replicas.all().filter(|&replica| self.is_resting(replica));
        let resting = String::from_iter(resting.map(|replica| format!(" {replica}")));
        if std::mem::replace(&mut self.resting, resting) != self.resting {
            self.lines.push(format!("  resting{}", self.resting));
        }
        if self.next_tick.replace(self.next_tick()) != self.next_tick {
            self.lines.push(format!("  next {}", time(self.next_tick())));
        }
    }

    fn record(&mut self, now: Duration, input: String) {
        self.lines.push(format!("{} {input}", time(now)));
        while let Some(output) = self.router.poll_output() {
            self.lines.push(format!("  {}", decision(&output)));
            self.outputs.push_back(output);
        }
    }
}

fn decision(output: &Output) -> String {
    match output {
        Output::Send { replica, message } if message.calls.is_empty() => format!("probe {replica}"),
        Output::Send { replica, message } => {
            let calls = message.calls.iter();
            let calls =
                calls.map(|call| format!(" {}{}", tag(call.tag), if call.backlog { "*" } else { "" }));
            format!("send {replica}{}", String::from_iter(calls))
        }
        Output::HangUp { replica } => format!("hang_up {replica}"),
        Output::Finished { call, result: Ok(_) } => format!("answered {call}"),
        Output::Finished { call, result: Err(failure) } => {
            let (verb, error, in_doubt) = match failure {
                Failure::Refused { error, may_have_happened } => ("refused", Some(error), may_have_happened),
                Failure::GaveUp { last_refusal, may_have_happened } => {
                    ("gave_up", last_refusal.as_ref(), may_have_happened)
                }
            };
            let code = error.map_or("-", |error| error.code().as_str_name());
            format!("{verb} {call} {code} {}", if *in_doubt { "in_doubt" } else { "not_written" })
        }
    }
}

fn answer(answer: &Answer) -> String {
    let outcome = match &answer.response {
        Some(Response::Error(error)) => {
            let mark = if error.not_kept { "/not_kept" } else { "" };
            format!("{}/{}{mark}", error.code().as_str_name(), error.retry_after_ms)
        }
        Some(_) => "ok".into(),
        None => "unreadable".into(),
    };
    format!(" {}={outcome}", tag(answer.tag))
}

fn heartbeat(heartbeat: &Pulse) -> String {
    let state = if heartbeat.serving { "serving" } else { "stranded" };
    let load = if heartbeat.overloaded { ",overloaded" } else { "" };
    format!("{state}{load} {} {} {}", heartbeat.position, heartbeat.expected_wait_us, heartbeat.received)
}

fn tag(tag: u64) -> String {
    format!("{}.{}", call_of(tag), tag as u16)
}

/// In milliseconds, exact to the nanosecond.
fn time(time: Duration) -> String {
    match time.as_nanos() % 1_000_000 {
        0 => time.as_millis().to_string(),
        nanoseconds => format!("{}.{nanoseconds:06}", time.as_millis()),
    }
}
