//! `mirror`: the library's [`Mirror`], for programs that read files.

mod folder;
mod hook;
mod names;
mod tree;

use std::io::{self, Write};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use clap::Args;
use quorumline_client::{Error, Mirror};
use tokio::time::{Instant, timeout_at};

use self::folder::Folder;
use self::names::path_of;
use self::tree::Changes;
use super::output::Format;
use super::{Target, parse};
use crate::text;

/// A node that is in touch with the cluster is heard every second.
const SILENCE_BEFORE_REPORT: Duration = Duration::from_secs(5);
/// Until a command that has failed runs again, if nothing changes.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// How often it looks at its timers while nothing comes, and at most how often it writes the status without a switch.
const TICK: Duration = Duration::from_millis(500);

#[derive(Args)]
pub struct MirrorCommand {
    /// Up to 64. A request that writes under several of them is shown whole
    #[arg(value_name = "PREFIX", required = true, value_parser = parse::mirrored_prefix)]
    prefixes: Vec<String>,
    /// A folder of the mirror's own. If it must be made, only this user can read it
    #[arg(required = true)]
    dir: PathBuf,
    /// A shell command to run at the start and after each switch, and again after 5 s if it fails
    ///
    /// Nothing changes while it runs. QUORUMLINE_MIRROR has the version's folder, and QUORUMLINE_POSITION its position.
    #[arg(long, value_name = "COMMAND")]
    exec: Option<String>,
    /// Kill that command if it takes longer than this
    #[arg(long, value_name = "TIME", default_value = "1m", value_parser = humantime::parse_duration)]
    exec_timeout: Duration,
    /// The least time between two switches, for which the previous version stays readable
    #[arg(long, value_name = "TIME", default_value = "1s", value_parser = humantime::parse_duration)]
    interval: Duration,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

/// What the library has given, and the folder has yet to show.
#[derive(Default)]
struct Pending {
    changes: Changes,
    /// `None` until there is a copy.
    position: Option<u64>,
    /// The copy's staleness, and when that was.
    staleness: Option<(SystemTime, Duration)>,
}

impl Pending {
    fn report(&self, folder: &Folder, position: u64) -> io::Result<()> {
        let (then, staleness) = self.staleness.unzip();
        folder.report(position, then.unwrap_or_else(SystemTime::now), staleness)
    }
}

impl MirrorCommand {
    pub async fn run(self) -> Result<()> {
        let (config, unusable) = (self.target.config()?, || format!("cannot use {}", self.dir.display()));
        let mut folder = Folder::open(&self.dir).with_context(unusable)?;
        let mirror = Mirror::open(config, &self.prefixes, Some(&folder.copy_file())).await?;
        let mut source =
            Source { mirror, heard_at: Instant::now(), reported: String::new(), reported_at: Instant::now() };
        // A loss of power can take the library's file back a little, and the folder must not follow it.
        let (floor, mut pending) = (folder.shown_position().unwrap_or(0), Pending::default());
        let (mut switch_at, mut report_at, mut retry_at) = (Instant::now(), Instant::now(), None);
        loop {
            let next_tick = Instant::now() + TICK;
            let until = if switch_at > Instant::now() { switch_at.min(next_tick) } else { next_tick };
            source.gather(&mut pending, until).await?;
            let Some(position) = pending.position.filter(|position| *position >= floor) else {
                if pending.position.is_some() {
                    source.say(format!(
                        "the folder already shows position {floor}; empty it to show an earlier one"
                    ));
                }
                continue;
            };
            if source.heard_at > source.reported_at {
                source.reported.clear();
            }
            let is_due = Instant::now() >= switch_at;
            if is_due && (!pending.changes.is_empty() || folder.current().is_none()) {
                let changes = std::mem::take(&mut pending.changes);
                folder =
                    on_disk(folder, move |it| it.switch(changes, position)).await.with_context(unusable)?;
                // The files must stay current even if nobody reads our output.
                _ = self.format.number("position", position);
                pending.report(&folder, position).with_context(unusable)?;
                retry_at = self.exec(&folder).await;
                // What has come meanwhile needs time to be gathered, or a slow command would leave us ever further behind.
                switch_at = later(self.interval);
                continue;
            } else if is_due {
                folder = on_disk(folder, Folder::reuse_previous).await.with_context(unusable)?;
            }
            if pending.changes.is_empty() && Instant::now() >= report_at {
                pending.report(&folder, position).with_context(unusable)?;
                report_at = Instant::now() + TICK;
            }
            if retry_at.is_some_and(|at| Instant::now() >= at) {
                retry_at = self.exec(&folder).await;
            }
        }
    }

    /// Returns when to try again.
    async fn exec(&self, folder: &Folder) -> Option<Instant> {
        let (script, tree) = self.exec.as_ref().zip(folder.current())?;
        let error = hook::run(script, tree, folder.shown_position()?, self.exec_timeout).await.err()?;
        _ = writeln!(io::stderr(), "the command has failed, and will run again: {error:#}");
        Some(Instant::now() + RETRY_INTERVAL)
    }
}

fn later(interval: Duration) -> Instant {
    Instant::now() + interval.min(Duration::from_secs(u32::MAX.into()))
}

/// The client's connections need the runtime meanwhile.
async fn on_disk(
    mut folder: Folder,
    work: impl FnOnce(&mut Folder) -> io::Result<()> + Send + 'static,
) -> Result<Folder> {
    Ok(tokio::task::spawn_blocking(move || work(&mut folder).map(|()| folder)).await??)
}

struct Source {
    mirror: Mirror,
    heard_at: Instant,
    /// The last reason that was given for waiting.
    reported: String,
    reported_at: Instant,
}

impl Source {
    /// Takes the next update, if it comes in time.
    async fn gather(&mut self, pending: &mut Pending, until: Instant) -> Result<(), Error> {
        match timeout_at(until, self.mirror.next()).await {
            Ok(changes) => {
                pending
                    .changes
                    .extend(changes?.into_iter().map(|change| (path_of(&change.key).into(), change.value)));
                let (now, contents) = (SystemTime::now(), self.mirror.read());
                pending.position = Some(contents.position());
                pending.staleness = contents.staleness().map(|staleness| (now, staleness));
                self.heard_at = Instant::now();
            }
            Err(_) if self.heard_at.max(self.reported_at).elapsed() > SILENCE_BEFORE_REPORT => {
                self.say(self.mirror.trouble())
            }
            Err(_) => {}
        }
        Ok(())
    }

    fn say(&mut self, reason: String) {
        if reason != self.reported {
            _ = writeln!(io::stderr(), "waiting, because {}", text::lines(&reason));
        }
        (self.reported, self.reported_at) = (reason, Instant::now());
    }
}
