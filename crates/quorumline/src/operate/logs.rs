//! A daemon's standard error, behind a bounded queue.
//!
//! The consensus loop logs, so a collector that stops reading would otherwise stop the replica. One thread does all
//! the writing. When it is stuck the queue fills, and further lines are dropped and counted.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

const QUEUED_BYTES_MAX: usize = 1 << 20;
/// While the queue keeps up, a thread waits this long for its line, so that a kill just afterwards does not lose it.
const LINE_WAIT_MAX: Duration = Duration::from_millis(20);
/// How long a process that is ending waits for its last lines.
pub const LAST_LINES_WAIT_MAX: Duration = Duration::from_secs(5);

/// Each `write` is one line, which is kept whole or dropped.
#[derive(Clone, Default)]
pub struct Logs(Arc<(Mutex<Queue>, Condvar)>);

#[derive(Default)]
struct Queue {
    lines: VecDeque<Vec<u8>>,
    /// Includes the line that is being written.
    bytes: usize,
    dropped: u64,
}

impl Logs {
    pub fn start(out: impl Write + Send + 'static) -> io::Result<Self> {
        let logs = Self::default();
        let writer = logs.clone();
        std::thread::Builder::new().name("logs".into()).spawn(move || writer.write_to(out))?;
        Ok(logs)
    }

    pub fn wait_for_last_lines(&self) {
        let (queue, changed) = &*self.0;
        changed.wait_while_for(&mut queue.lock(), |queue| queue.bytes > 0, LAST_LINES_WAIT_MAX);
    }

    fn write_to(&self, mut out: impl Write) {
        let (queue, changed) = &*self.0;
        loop {
            let mut waiting = queue.lock();
            changed.wait_while(&mut waiting, |queue| queue.lines.is_empty());
            let line = waiting.lines.pop_front().expect("we waited for one");
            let dropped = if waiting.lines.is_empty() { std::mem::take(&mut waiting.dropped) } else { 0 };
            drop(waiting);
            // If the logs' disk is full or their pipe is closed, there is nowhere to complain.
            let _ = out.write_all(&line);
            if dropped > 0 {
                tracing::warn!(dropped, "dropped log lines, because standard error was not being read");
            }
            queue.lock().bytes -= line.len();
            changed.notify_all();
        }
    }
}

impl Write for Logs {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let (queue, changed) = &*self.0;
        let mut queue = queue.lock();
        if queue.bytes >= QUEUED_BYTES_MAX {
            queue.dropped += 1;
        } else if !line.is_empty() {
            let keeps_up = queue.bytes == 0;
            queue.bytes += line.len();
            queue.lines.push_back(line.to_vec());
            changed.notify_all();
            changed.wait_while_for(&mut queue, |queue| keeps_up && queue.bytes > 0, LINE_WAIT_MAX);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn lines_that_nobody_reads_are_bounded_and_the_first_come_out_whole() {
        let (mut reader, pipe) = io::pipe().unwrap();
        let mut logs = Logs::start(pipe).unwrap();
        (0..=255).for_each(|byte| logs.write_all(&[byte; 10_000]).unwrap());
        assert!(logs.0.0.lock().bytes < QUEUED_BYTES_MAX + 10_000);
        for byte in 0..100 {
            let mut line = [0; 10_000];
            reader.read_exact(&mut line).unwrap();
            assert_eq!(line, [byte; 10_000]);
        }
    }
}
