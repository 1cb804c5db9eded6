//! Sleeping to a tenth of a millisecond. Tokio's timer rounds up to whole ones, which would make every
//! relayed round trip about 2 ms longer than the scenario says.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::sync::oneshot;

use crate::host;

type Sleeper = (Instant, oneshot::Sender<()>);

/// Its queue holds at most one entry for each task that sleeps.
pub struct Alarm(Sender<Sleeper>);

impl Alarm {
    pub fn start() -> Result<Alarm> {
        let (sender, receiver) = mpsc::channel();
        host::spawn_punctual("alarm", move || serve(&receiver))?;
        Ok(Alarm(sender))
    }

    pub async fn sleep_until(&self, time: Instant) {
        if time > Instant::now() {
            let (wake, woken) = oneshot::channel();
            self.0.send((time, wake)).expect("the thread outlives its alarm");
            woken.await.expect("the thread outlives its alarm");
        }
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
