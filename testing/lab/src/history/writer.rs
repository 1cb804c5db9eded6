//! Writes a history on a thread of its own, so that recording never holds up the load.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::Mutex;

use super::{Event, Run};

/// About a minute of the heaviest load. Past it the run fails; it neither waits nor drops quietly.
const QUEUED_EVENTS_MAX: usize = 4 << 20;
/// The thread polls, since waking it would cost the load a system call for each event.
const DRAIN_PERIOD: Duration = Duration::from_millis(20);

#[derive(Default)]
struct Queue {
    events: Vec<Event>,
    overflowed: bool,
    closed: bool,
}

/// The handle through which the load records events. Cheap to clone.
#[derive(Clone)]
pub struct Recorder(Arc<Mutex<Queue>>);

impl Recorder {
    pub fn record(&self, event: Event) {
        let mut queue = self.0.lock();
        if queue.events.len() < QUEUED_EVENTS_MAX {
            queue.events.push(event);
        } else {
            queue.overflowed = true;
        }
    }
}

pub struct Writer {
    recorder: Recorder,
    thread: Option<JoinHandle<io::Result<()>>>,
}

impl Writer {
    pub fn create(path: &Path, run: Run) -> Result<Writer> {
        let file = File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        let recorder = Recorder(Arc::default());
        recorder.record(Event::Run(Box::new(run)));
        let queue = Arc::clone(&recorder.0);
        let thread = thread::Builder::new().name("history".into()).spawn(move || drain(&queue, file))?;
        Ok(Writer { recorder, thread: Some(thread) })
    }

    pub fn recorder(&self) -> Recorder {
        self.recorder.clone()
    }

    /// Writes out everything recorded so far, and closes the file.
    pub fn finish(mut self) -> Result<()> {
        self.close()
    }

    fn close(&mut self) -> Result<()> {
        let Some(thread) = self.thread.take() else { return Ok(()) };
        self.recorder.0.lock().closed = true;
        thread
            .join()
            .map_err(|_| anyhow!("the history's thread panicked"))?
            .context("cannot write the history")?;
        ensure!(
            !self.recorder.0.lock().overflowed,
            "the history came faster than the disk took it: use a faster disk"
        );
        Ok(())
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        // Only a run that has already failed gets here without `finish`; its error matters more.
        let _ = self.close();
    }
}

fn drain(queue: &Mutex<Queue>, file: File) -> io::Result<()> {
    let mut out = BufWriter::with_capacity(1 << 20, file);
    let mut events = Vec::new();
    loop {
        let closed = {
            let mut queue = queue.lock();
            std::mem::swap(&mut events, &mut queue.events);
            queue.closed
        };
        for event in events.drain(..) {
            serde_json::to_writer(&mut out, &event)?;
            out.write_all(b"\n")?;
        }
        if closed {
            return out.flush();
        }
        thread::sleep(DRAIN_PERIOD);
    }
}
