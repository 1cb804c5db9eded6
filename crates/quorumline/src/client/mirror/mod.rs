//! `mirror`: the library's [`Mirror`], for programs that read files.

mod audit;
mod folder;
mod hook;
mod names;
mod seal;
mod tree;
mod writes;

use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use clap::Args;
use parking_lot::Mutex;
use quorumline_client::{Error, Mirror};
use tokio::time::{Instant, timeout_at};

use self::audit::{Audit, Sample};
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
/// The status is written more rarely if checking the tree would take more than a fifth of the time.
const AUDIT_PAUSE_FACTOR: u32 = 4;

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
    /// Something has come since the last report.
    is_unreported: bool,
}

impl MirrorCommand {
    pub async fn run(self) -> Result<()> {
        let (config, unusable) = (self.target.config()?, || format!("cannot use {}", self.dir.display()));
        let folder = Folder::open(&self.dir).with_context(unusable)?;
        let mirror = Mirror::open(config, &self.prefixes, Some(&folder.copy_file())).await?;
        let (now, shown) = (Instant::now(), folder.shown_position());
        let mut run = Run {
            command: &self,
            source: Source { mirror, heard_at: now, reported: String::new(), reported_at: now },
            pending: Pending::default(),
            audit: Audit::default(),
            trust: Trust::Unchecked,
            shown,
            // An earlier process's previous version may still have readers.
            switch_at: folder.age().map_or(now, |age| later(self.interval.saturating_sub(age))),
            report_at: now,
            exec_at: shown.map(|_| now),
            folder: Arc::new(Mutex::new(folder)),
        };
        loop {
            let next_tick = Instant::now() + TICK;
            let until = if run.switch_at > Instant::now() { run.switch_at.min(next_tick) } else { next_tick };
            run.source.gather(&mut run.pending, until).await?;
            run.step().await.with_context(unusable)?;
        }
    }
}

/// How the current version is known to stand to the copy.
#[derive(Clone, Copy, PartialEq)]
enum Trust {
    /// It lacks only the pending changes.
    Checked,
    /// It is an earlier process's, or is damaged. The next switch compares every file.
    Unchecked,
    /// Likewise, and the copy that we began with did not fit. The keys may have shrunk since, so it catches up first.
    Outgrown,
}

struct Run<'a> {
    command: &'a MirrorCommand,
    folder: Arc<Mutex<Folder>>,
    source: Source,
    pending: Pending,
    audit: Audit,
    trust: Trust,
    /// The position of the current version.
    shown: Option<u64>,
    switch_at: Instant,
    report_at: Instant,
    exec_at: Option<Instant>,
}

impl Run<'_> {
    async fn step(&mut self) -> io::Result<()> {
        if self.pending.position.is_none() && self.source.mirror.read().is_ready() {
            return Ok(());
        }
        // A loss of power can take the library's file back a little, and the folder must not follow it.
        let is_behind = self.pending.position.is_some_and(|position| Some(position) < self.shown);
        let must_catch_up = self.trust == Trust::Outgrown && self.pending.staleness.is_none();
        if let Some(shown) = self.shown.filter(|_| is_behind && self.pending.staleness.is_some()) {
            self.source.say(format!("the folder shows position {shown}, which the node has yet to reach"));
        } else if self.source.heard_at > self.source.reported_at {
            self.source.reported.clear();
        }
        let position = self.pending.position.filter(|_| !is_behind && !must_catch_up);
        if let Some(position) = position.filter(|_| Instant::now() >= self.switch_at) {
            if self.trust != Trust::Checked || !self.pending.changes.is_empty() {
                return self.switch(position).await;
            }
            if self.on_disk(Folder::reuse_previous).await.is_err() {
                self.trust = Trust::Unchecked;
            }
        }
        if Instant::now() >= self.report_at {
            self.audit_and_report().await?;
        }
        if self.exec_at.is_some_and(|at| Instant::now() >= at) {
            self.exec().await;
        }
        Ok(())
    }

    async fn switch(&mut self, position: u64) -> io::Result<()> {
        let (mut changes, trust) = (std::mem::take(&mut self.pending.changes), self.trust);
        let sample = if trust == Trust::Checked {
            self.audit.next(&self.source.mirror.read())
        } else {
            changes.clear();
            self.folder.lock().distrust();
            Sample::whole(&self.source.mirror.read())
        };
        self.trust = match self.on_disk(move |folder| folder.switch(changes, sample, position)).await {
            Ok(true) => Trust::Checked,
            Err(error)
                if is_full(&error) && trust == Trust::Unchecked && self.pending.staleness.is_none() =>
            {
                self.source.say(format!("the copy does not fit, and may be out of date: {error}"));
                Trust::Outgrown
            }
            Err(error) if is_full(&error) || trust != Trust::Checked => return Err(error),
            // A file that it expected may be gone.
            Ok(false) | Err(_) => Trust::Unchecked,
        };
        if self.trust == Trust::Checked {
            self.shown = Some(position);
            // The files must stay current even if nobody reads our output.
            _ = self.command.format.number("position", position);
            self.report(position, self.pending.staleness).await?;
            self.exec().await;
            // What has come meanwhile needs time to be gathered, or a slow command would leave us ever further behind.
            self.switch_at = later(self.command.interval);
        }
        Ok(())
    }

    async fn audit_and_report(&mut self) -> io::Result<()> {
        if self.trust == Trust::Checked {
            let is_due = self.pending.is_unreported || self.report_at.elapsed() > SILENCE_BEFORE_REPORT;
            if !is_due || !self.pending.changes.is_empty() {
                return Ok(());
            }
            let (sample, began) = (self.audit.next(&self.source.mirror.read()), Instant::now());
            let mut is_whole = self.on_disk(|folder| Ok(folder.shows(sample))).await?;
            if is_whole.is_none() {
                let sample = Sample::whole(&self.source.mirror.read());
                is_whole = self.on_disk(|folder| Ok(folder.shows(sample))).await?;
            }
            if is_whole == Some(true) {
                let pause = AUDIT_PAUSE_FACTOR * began.elapsed();
                self.report(self.pending.position.unwrap_or(0), self.pending.staleness).await?;
                self.report_at = self.report_at.max(later(pause));
                return Ok(());
            }
            _ = writeln!(
                io::stderr(),
                "a file of the current version has been removed or changed, and will be put back"
            );
            self.trust = Trust::Unchecked;
        }
        let Some(shown) = self.shown else { return Ok(()) };
        // If that fails, so does the switch that is to come, unless it makes room.
        _ = self.report(shown, None).await;
        self.report_at = later(RETRY_INTERVAL);
        Ok(())
    }

    async fn report(&mut self, position: u64, staleness: Option<(SystemTime, Duration)>) -> io::Result<()> {
        (self.report_at, self.pending.is_unreported) = (Instant::now() + TICK, false);
        self.on_disk(move |folder| folder.report(position, staleness)).await
    }

    async fn exec(&mut self) {
        let (tree, MirrorCommand { exec, exec_timeout, .. }) =
            (self.folder.lock().shown_tree(), self.command);
        self.exec_at = None;
        if let (Some(script), Some(tree), Some(position)) = (exec, tree, self.shown)
            && let Err(error) = hook::run(script, &tree, position, *exec_timeout).await
        {
            _ = writeln!(io::stderr(), "the command has failed, and will run again: {error:#}");
            self.exec_at = Some(Instant::now() + RETRY_INTERVAL);
        }
    }

    /// The client's connections need the runtime meanwhile.
    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Folder) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let folder = self.folder.clone();
        tokio::task::spawn_blocking(move || work(&mut folder.lock())).await?
    }
}

fn later(interval: Duration) -> Instant {
    Instant::now() + interval.min(Duration::from_secs(u32::MAX.into()))
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge)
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
                (pending.position, pending.is_unreported) = (Some(contents.position()), true);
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
