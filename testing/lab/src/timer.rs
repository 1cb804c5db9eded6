//! Sleeping to a tenth of a millisecond. Tokio's timer rounds up to whole ones, which would make every
//! relayed round trip about 2 ms longer than the scenario says.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::sync::oneshot;

use crate::host;

type Sleeper = (Instant, oneshot::Sender<()>);

/// A task is woken at most this often, so a fast stream is served in batches and not segment by segment.
const WAKE_INTERVAL_MIN: Duration = Duration::from_micros(250);

/// Its queue holds one entry for each time that a [`Timer`] was set and that has not come yet.
pub struct Alarm(Sender<Sleeper>);

impl Alarm {
    pub fn start() -> Result<Alarm> {
        let (sender, receiver) = mpsc::channel();
        host::spawn_punctual("alarm", move || serve(&receiver))?;
        Ok(Alarm(sender))
    }
}

/// One task's use of the alarm. It stays set when a wait is cancelled, which spares the alarm's thread a
/// request for every deadline that merely moves later.
#[derive(Default)]
pub struct Timer {
    set: Option<(Instant, oneshot::Receiver<()>)>,
    last_rang: Option<Instant>,
}

impl Timer {
    /// Waits until `time`, or until an earlier time for which the timer is still set.
    pub async fn wait(&mut self, alarm: &Alarm, time: Instant) {
        let time = self.last_rang.map_or(time, |rang| time.max(rang + WAKE_INTERVAL_MIN));
        if time > Instant::now() {
            self.set.take_if(|(set_for, _)| *set_for > time);
            let (_, woken) = self.set.get_or_insert_with(|| {
                let (wake, woken) = oneshot::channel();
                alarm.0.send((time, wake)).expect("the thread outlives its alarm");
                (time, woken)
            });
            woken.await.expect("the thread outlives its alarm");
        }
        *self = Timer { set: None, last_rang: Some(Instant::now()) };
    }
}

fn serve(requests: &Receiver<Sleeper>) {
    let mut sleepers: BTreeMap<Instant, Vec<oneshot::Sender<()>>> = BTreeMap::new();
    loop {
        let now = Instant::now();
        while let Some(due) = sleepers.first_entry().filter(|first| *first.key() <= now) {
            for wake in due.remove() {
                let _ = wake.send(());
            }
        }
        let wait = sleepers.first_key_value().map_or(Duration::MAX, |(time, _)| *time - now);
        match requests.recv_timeout(wait) {
            Ok((time, wake)) => sleepers.entry(time).or_default().push(wake),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}
