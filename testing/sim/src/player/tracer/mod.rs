//! The one object that the actors tell what they do. It keeps the ledger, and follows whatever is being traced.

mod books;
pub mod messages;
mod story;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use quorumline_api::answer::Response;
use quorumline_api::{AppendRequest, PipelineRequest, PipelineResponse};
use quorumline_client::routing::{CallId, call_of};
use quorumline_flow::Ledger;
use quorumline_lab::history::Append;
use quorumline_lab::load::script::PlannedAppend;
use quorumline_lab::scenario::Site;
use quorumline_network::Time;
use quorumline_network::shortcut::Channel;
use quorumline_network::tcp::End;
use quorumline_replica::ReplicaStatus;
use quorumline_replica::consensus::{Applied, Consensus};

use self::books::Books;
use self::messages::{CONTENTS, Sorter};
use self::story::Story;
use super::Journey;
use super::frame::Frame;
use crate::memory::Uncounted;

/// A story begins this long before its append is due, since what delays the append may have begun earlier.
const LEAD_IN: Duration = Duration::from_secs(2);

pub struct Tracer {
    names: Vec<String>,
    /// For each opened link, the bytes of each of [`CONTENTS`] that have arrived on it.
    pub(super) contents: BTreeMap<(Site, Site), [u64; CONTENTS.len()]>,
    /// For the site at the end of each opened link.
    sorters: BTreeMap<Site, Sorter>,
    story: Option<Story>,
    pub(super) books: Books,
}

impl Tracer {
    pub fn new(names: &[String], opened_links: &[(Site, Site)]) -> Tracer {
        Tracer {
            names: names.to_vec(),
            contents: opened_links.iter().map(|&link| (link, Default::default())).collect(),
            sorters: opened_links.iter().map(|&(_, to)| (to, Sorter::default())).collect(),
            story: None,
            books: Books::new(names.len()),
        }
    }

    pub fn follow(&mut self, zero: Time, due: Time, journey: &Journey) {
        self.story = Some(Story::new(self.names.clone(), *journey, zero, due, due.saturating_sub(LEAD_IN)));
    }

    pub fn is_following(&self) -> bool {
        self.story.as_ref().is_some_and(|story| story.ended_at.is_none())
    }

    pub fn story(&mut self) -> String {
        self.story.take().map(Story::tell).unwrap_or_default()
    }

    fn current(&mut self, now: Time) -> Option<&mut Story> {
        self.story.as_mut().filter(|story| now >= story.begins_at && story.ended_at.is_none())
    }

    /// The story, if the tag is that of an attempt at its append.
    fn about(&mut self, tag: u64) -> Option<&mut Story> {
        self.story.as_mut().filter(|story| story.call == Some(call_of(tag)) && story.ended_at.is_none())
    }

    pub fn note(&mut self, now: Time, line: impl FnOnce() -> String) {
        if let Some(story) = self.current(now) {
            story.add(now, None, line());
        }
    }

    pub fn note_replica(&mut self, now: Time, site: Site, what: &str) {
        if let Some(story) = self.current(now) {
            story.add(now, Some(site), what.into());
        }
    }

    /// Something that a client did, to the replica at `site`.
    pub fn note_client(&mut self, now: Time, client: usize, site: Site, what: &str) {
        if let Some(story) = self.current(now).filter(|story| story.journey.writer == client) {
            story.add(now, None, format!("the client {what} {}", story.names[site]));
        }
    }

    pub fn handle_due(&mut self, now: Time, plan: &PlannedAppend, call: CallId, request: &AppendRequest) {
        if let Some(story) = self.current(now).filter(|story| story.journey.request == plan.request) {
            story.call = Some(call);
            let bytes: usize = request.writes.iter().map(|write| write.value.len()).sum();
            story.add(now, None, format!("THE APPEND IS DUE, with {bytes} bytes"));
        }
    }

    pub fn handle_calls_sent(
        &mut self,
        now: Time,
        site: Site,
        calls: &PipelineRequest,
        tcp: Option<&Channel<Frame>>,
    ) {
        for call in &calls.calls {
            if let Some(story) = self.about(call.tag) {
                let backlog = if call.backlog { ", marked as backlog" } else { "" };
                let (attempt, name, tcp) =
                    (call.tag as u16, &story.names[site], describe_tcp(now, tcp, End::Client));
                story.add(now, None, format!("the client sends attempt {attempt} to {name}{backlog}{tcp}"));
            }
        }
    }

    pub fn handle_call_received(
        &mut self,
        now: Time,
        site: Site,
        tag: u64,
        command: &Bytes,
        status: &ReplicaStatus,
    ) {
        if let Some(story) = self.about(tag) {
            story.command = Some(command.clone());
            let (standing, kib) =
                (status.obstacle().unwrap_or("serving"), status.consensus.unapplied_bytes >> 10);
            story.add(
                now,
                Some(site),
                format!("receives attempt {} ({standing}; {kib} KiB in its lane)", tag as u16),
            );
        }
    }

    pub fn handle_admitted(&mut self, site: Site, tag: u64, at: Option<Time>) {
        if let Some((story, at)) = self.about(tag).zip(at) {
            story.add(at, Some(site), "admits it to its lane".into());
        }
    }

    pub fn handle_answer_sent(
        &mut self,
        now: Time,
        site: Site,
        tag: u64,
        answer: &Response,
        tcp: Option<&Channel<Frame>>,
    ) {
        if let Some(story) = self.about(tag) {
            story.add(
                now,
                Some(site),
                format!("answers {}{}", describe_answer(answer), describe_tcp(now, tcp, End::Server)),
            );
        }
    }

    pub fn handle_answers(&mut self, now: Time, client: usize, site: Site, response: &PipelineResponse) {
        let Some(story) = self.current(now).filter(|story| story.journey.writer == client) else { return };
        story.handle_heartbeat(now, site, response.pulse.unwrap_or_default());
        for answer in &response.answers {
            if let Some((story, response)) = self.about(answer.tag).zip(answer.response.as_ref()) {
                story.add(
                    now,
                    None,
                    format!("the client hears from {}: {}", story.names[site], describe_answer(response)),
                );
            }
        }
    }

    pub fn handle_finished(&mut self, now: Time, call: CallId, append: &Append) {
        if let Some(story) = self.current(now).filter(|story| story.call == Some(call)) {
            story.add(now, None, format!("THE APPEND ENDS: {:?}", append.outcome));
            story.ended_at = Some(now);
        }
    }

    pub fn handle_message(&mut self, now: Time, from: Site, to: Site, message: &[u8]) {
        if let Some(sorter) = self.sorters.get_mut(&to) {
            let content = sorter.sort(from, message);
            self.contents.entry((from, to)).and_modify(|bytes| bytes[content] += message.len() as u64);
        }
        if let Some(story) = self.current(now) {
            story.handle_message(now, from, to, message);
        }
    }

    /// A batch is written to the WAL as it is made, in the same encoding as it is sent in.
    pub fn handle_records(&mut self, now: Time, site: Site, records: &[Bytes]) {
        if let Some(story) = self.current(now) {
            records.iter().for_each(|record| story.handle_message(now, site, site, record));
        }
    }

    pub fn handle_turn(&mut self, now: Time, site: Site, consensus: &Consensus, ledger: Ledger) {
        self.books.handle_ledger(site, ledger);
        if let Some(story) = self.current(now).filter(|story| story.command.is_some()) {
            story.handle_votes(
                now,
                site,
                consensus.votes().steps.into_iter().map(|((slot, _), step)| (slot, step)),
            );
        }
    }

    pub fn handle_applied(&mut self, now: Time, site: Site, slot: &Applied) {
        let _watching = Uncounted::begin();
        self.books.handle_applied(slot);
        if let Some(story) = self.current(now) {
            story.handle_applied(now, site, slot);
        }
    }
}

fn describe_answer(response: &Response) -> String {
    match response {
        Response::Append(appended) => format!("position {}", appended.position),
        Response::Error(error) => format!("{:?} ({})", error.code(), error.message),
        _ => "a read".into(),
    }
}

fn describe_tcp(now: Time, tcp: Option<&Channel<Frame>>, from: End) -> String {
    if tcp.is_some_and(|channel| channel.connection.shortcut(from).is_on_udp(now)) {
        return " (over UDP)".into();
    }
    tcp.map(|channel| channel.connection.tcp.statistics(from)).map_or_else(String::new, |tcp| {
        format!(
            " (TCP: {} bytes ahead, window {}, round trip {} ms, {} resent, {} timeouts)",
            tcp.unacknowledged_bytes,
            tcp.congestion_window,
            tcp.smoothed_rtt.as_millis(),
            tcp.retransmissions,
            tcp.timeouts
        )
    })
}
