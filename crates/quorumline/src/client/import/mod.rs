//! `quorumline import-etcd`: copies a running etcd's keys and leases, each key with the revisions that it has there.
//! journal/etcd-import.md has the reasons.

mod copy;
mod last_deletes;
mod leases;
mod source;
mod tls;

use std::{io::Write, pin::pin, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::Args;
use tokio::signal::unix::{SignalKind, signal};

use self::{copy::Copier, leases::Leases, source::Source};
use super::{exit::Unfinished, target::Target};

/// How often an import that follows looks for leases that have ended. A watch does not show the end of one without keys.
const ENDED_LEASES_CHECK: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct ImportCommand {
    /// Go on copying etcd's changes until Ctrl-C or SIGTERM, so that its clients need to stop only for a moment
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    source: source::Options,
    #[command(flatten)]
    target: Target,
}

impl ImportCommand {
    pub async fn run(self) -> Result<()> {
        let source = self.source.connect(self.target.timeout).await?;
        let client = self.target.connect().await?;
        let leases = Leases::new(&source, &client);
        let mut copier = Copier::new(&source, &client, &leases).await?;
        let result = tokio::select! {
            result = self.import(&source, &mut copier, &leases) => result,
            error = leases.keep_alive() => Err(error),
        };
        match result {
            Err(error) if copier.has_begun => Err(Unfinished(format!("{error:#}")).into()),
            result => result,
        }
    }

    async fn import(&self, source: &Source, copier: &mut Copier<'_>, leases: &Leases<'_>) -> Result<()> {
        copier.begin().await?;
        let mut changes = source.changes_after(copier.revision);
        if self.follow {
            let mut stop = pin!(stop_signal()?);
            eprintln!(
                "Following etcd from revision {}. Stop its clients, and then press Ctrl-C.",
                copier.revision
            );
            let mut lease_checks = tokio::time::interval(ENDED_LEASES_CHECK);
            loop {
                tokio::select! {
                    events = changes.next() => copier.apply(events?).await?,
                    _ = lease_checks.tick() => {
                        leases.revoke_ended().await?;
                        lease_checks.reset();
                    }
                    () = &mut stop => break,
                }
            }
        }
        copier.catch_up(&mut changes).await?;
        let keys = copier.compare().await.context("the copy is not exact")?;
        // The leases of clients that have stopped may have expired during the comparison.
        copier.catch_up(&mut changes).await?;
        let (leases, revision) = (leases.match_source().await?, copier.revision);
        let latest = source.revision().await?;
        ensure!(
            latest == revision,
            "all up to revision {revision} is imported, but etcd has gone on to {latest}. Stop its clients, and run this again"
        );
        Ok(writeln!(
            std::io::stdout(),
            "Imported up to revision {revision}. Keys: {keys}. Leases: {leases}."
        )?)
    }
}

fn stop_signal() -> Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
