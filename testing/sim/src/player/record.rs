//! What a run leaves behind: the lab's history, and the way that each append took.

use std::path::Path;

use anyhow::Result;
use quorumline_lab::history::{Append, Event, History, Outcome, Run, Writer};
use quorumline_lab::report::HISTORY_FILE;

use super::env::Env;
use super::frame::Timing;
use super::journey::{Journey, JourneyEnd};

pub struct Record {
    history: History,
    file: Option<Writer>,
    journeys: Vec<Journey>,
}

impl Record {
    /// With a folder, the history is also written there.
    pub fn new(run: Run, folder: Option<&Path>) -> Result<Record> {
        let file =
            folder.map(|folder| Writer::create(&folder.join(HISTORY_FILE), run.clone())).transpose()?;
        Ok(Record { history: History::new(run), file, journeys: Vec::new() })
    }

    pub fn add(&mut self, event: Event) {
        self.file.as_ref().inspect(|file| file.recorder().record(event.clone()));
        self.history.add(event).expect("the player records only valid events");
    }

    pub fn add_append(&mut self, env: &Env, writer: usize, append: Append, timing: Option<Timing>) {
        let (request, site, due) = (append.request, append.call.site, append.call.due);
        let end = match (&append.outcome, timing) {
            (Outcome::Written(_) | Outcome::Mismatch(_), Some(timing)) => {
                let Timing { sent_at, received_at, admitted_at, answered_at, .. } = timing;
                let mut last = due;
                let stages = [sent_at, received_at, admitted_at, answered_at, env.now]
                    .map(|time| env.micros_at(time) - std::mem::replace(&mut last, env.micros_at(time)));
                JourneyEnd::Answered { replica: timing.replica, stages }
            }
            _ => JourneyEnd::Unanswered,
        };
        if !append.copy {
            self.journeys.push(Journey { request, writer, site, due, is_hog: append.hog, end });
        }
        self.add(Event::Append(append));
    }

    /// The journeys come in the order in which they were due.
    pub fn finish(mut self) -> Result<(History, Vec<Journey>)> {
        self.file.map_or(Ok(()), Writer::finish)?;
        self.journeys.sort_by_key(|journey| (journey.due, journey.request));
        Ok((self.history, self.journeys))
    }
}
