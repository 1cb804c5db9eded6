//! `quorumline rollback`.
//!
//! A replica plans a rollback by itself if that fits one transaction, and the old values are in its history. Otherwise this
//! command finds the `differences`, from the history, the log or an archive, makes a `plan` of them, and commits it in `steps`.

mod differences;
mod plan;
mod steps;

use std::io::{self, Write};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use indicatif::DecimalBytes;
use quorumline_client::{Append, Client, Consistency, Error, Past, Range, RequestId, RolledBack};
use serde_json::json;

use self::differences::{Scope, Wish, end_of_request};
use self::plan::{Change, Plan, count_keys};
use self::steps::Committer;
use crate::client::{Format, InDoubt, Target, after_write, of_read, parse_key, past, print_json};
use crate::operate::{PastArguments, PastKeys};
use crate::text;

#[derive(Args)]
pub struct Arguments {
    #[arg(value_parser = parse_key, value_name = "KEY", required_unless_present = "prefix")]
    named: Option<String>,
    /// All keys that begin with this. Those that did not exist then are deleted, and those with a lease are left alone
    #[arg(long, value_parser = parse_key, conflicts_with = "named")]
    prefix: Option<String>,
    /// A position, a time like 2030-01-31T12:00:00Z, or how long ago, like 90m
    #[arg(long, value_name = "WHEN", value_parser = past)]
    to: Past,
    /// Print what would change, and change nothing
    #[arg(long, conflicts_with = "id")]
    dry_run: bool,
    /// If it does not fit one transaction, use several. Readers can see it half done, but never half of an object
    #[arg(long, conflicts_with = "id")]
    in_steps: bool,
    /// Fail if a key has been written after this position [default: the present one]
    #[arg(long, value_name = "POSITION")]
    seen: Option<u64>,
    /// The request ID: however often the command is repeated with it, it writes once
    #[arg(long, requires = "seen")]
    id: Option<RequestId>,
    #[command(flatten)]
    format: Format,
    /// Take the old values from this archive of `backup --follow`, which reaches further back than the cluster
    #[arg(long, value_name = "ARCHIVE", help_heading = "Archive")]
    archive: Option<PathBuf>,
    #[command(flatten)]
    reading: PastArguments,
    #[command(flatten)]
    target: Target,
}

impl Arguments {
    pub async fn run(self) -> Result<()> {
        let client = self.target.connect().await?;
        let scope = match (&self.named, &self.prefix) {
            (Some(key), _) => Scope::Key(key.clone()),
            (_, prefix) => Scope::Prefix(prefix.clone().unwrap_or_default()),
        };
        let archived = match &self.archive {
            Some(path) => Some(self.reading.replay(path, self.to, &self.target, &client).await?),
            None => None,
        };
        // A replay can outlast the retained log, which must reach back to this position.
        let seen = match self.seen {
            Some(seen) => seen,
            None => end_of_request(&client, scope.keys(), None).await?,
        };
        // "90m" would mean another moment in a retry, so hints name a position.
        let to = match (&archived, self.to) {
            (_, Past::Position(position)) => position,
            (Some(archived), _) => archived.position().min(seen),
            (None, Past::Time(time)) => match position_at(&client, &scope, time).await {
                Err(error @ Error::Trimmed { .. }) if self.id.is_some() => {
                    return Err(
                        InDoubt(format!("an earlier attempt may have rolled back, but now {error}")).into()
                    );
                }
                position => position.map_err(differences::explain_trimmed)?.min(seen),
            },
        };
        // A request's ID stands for all that it asks, so a repeat must name the same position however the archive has grown.
        let known = archived.as_ref().filter(|_| self.id.is_none()).map(PastKeys::purges_known_to);
        let wish =
            Wish { scope, to, seen, purges_known_to: known.map_or(to, |known| known.min(seen).max(to)) };
        match self.roll_back(&client, &wish, archived).await.map_err(|error| wish.explain(error))? {
            Some(done) => self.report(done, seen),
            None => Ok(()),
        }
    }

    async fn roll_back(
        &self,
        client: &Client,
        wish: &Wish,
        archived: Option<PastKeys>,
    ) -> Result<Option<RolledBack>> {
        let whole = || {
            self.id.into_iter().fold(
                Append::roll_back(wish.scope.keys(), Past::Position(wish.to), wish.seen),
                Append::with_id,
            )
        };
        // Every replica would spend a commit on refusing what is beyond the history, so a read finds that out first.
        let is_for_replica = async || {
            let then = end_of_request(client, wish.scope.keys(), Some(wish.to));
            match (self.id, &archived) {
                (Some(_), None) => true,
                // The archive may have a history that the cluster has given up. Under an ID that refusal would leave the outcome unknown.
                (Some(_), Some(_)) => !matches!(then.await, Err(Error::WrongCluster(_))),
                (None, None) => !self.in_steps && !matches!(then.await, Err(Error::Trimmed { .. })),
                (None, Some(_)) => false,
            }
        };
        if !self.dry_run && is_for_replica().await {
            match client.roll_back(whole()).await {
                Err(Error::Trimmed { .. } | Error::TooManyKeys(_)) => {}
                done => return Ok(Some(done?)),
            }
        }
        let plan = Plan::new(&wish.scope, differences::find(client, wish, archived).await?)?;
        if self.dry_run {
            return of_read(self.print(&plan, wish).map_err(Into::into)).map(|()| None);
        }
        if plan.fits_one_step() {
            let ops = plan.changes.iter().flat_map(|change| change.ops.iter().cloned());
            return Ok(Some(match self.id {
                Some(_) => client.roll_back(whole().with_plan(ops)).await?,
                None => Committer::new(client, wish).commit(None, ops.collect()).await?,
            }));
        }
        if !self.in_steps {
            let (keys, bytes) = plan.size();
            anyhow::bail!(Error::Invalid(format!(
                "not rolled back: that changes {keys} keys and {}, and one transaction takes 999 keys and 4 MiB. Add --in-steps, \
                 with which readers can see it half done",
                DecimalBytes(bytes as u64)
            )));
        }
        steps::commit(client, wish, &plan).await.map(Some)
    }

    fn print(&self, plan: &Plan, Wish { to, seen, .. }: &Wish) -> io::Result<()> {
        let mut out = io::BufWriter::new(io::stdout());
        for change @ Change { key, .. } in &plan.changes {
            let (action, value) = change.describe();
            if self.format.json {
                let entry = quorumline_client::Entry { value, ..quorumline_client::Entry::with_key(key) };
                let mut object = crate::client::entry_json(&entry);
                object.as_object_mut().into_iter().for_each(|it| _ = it.remove("position"));
                object["action"] = action.into();
                writeln!(out, "{}", text::json(&object)?)?;
            } else {
                writeln!(out, "{action}\t{}\t{}", text::field(key), text::field(value))?;
            }
        }
        out.flush()?;
        let (keys, bytes) = plan.size();
        let steps = if plan.fits_one_step() { "" } else { " --in-steps" };
        eprintln!(
            "would change {}, {}; `--to {to} --seen {seen}{steps}` does just that",
            count_keys(keys as u64),
            DecimalBytes(bytes as u64)
        );
        Ok(())
    }

    fn report(&self, RolledBack { changed_keys, as_of }: RolledBack, seen: u64) -> Result<()> {
        let printed = match self.format.json {
            true => print_json(&json!({ "changed_keys": changed_keys, "as_of": as_of, "seen": seen })),
            false => {
                writeln!(io::stdout(), "changed {}; `--to {seen}` undoes that", count_keys(changed_keys))
            }
        };
        after_write(as_of, printed)
    }
}

/// A position at which the keys were as they were at this time. Beyond the history, it is the one before their next request.
async fn position_at(client: &Client, scope: &Scope, time: std::time::SystemTime) -> Result<u64, Error> {
    match client.position_of(scope.keys(), Past::Time(time), Consistency::Linearizable).await {
        Err(Error::Trimmed { .. }) => {}
        position => return position,
    }
    let mut range = Range::since(time + Duration::from_millis(1));
    loop {
        let page =
            client.read(range.limit(1).with_meta().prefix(scope.text()), Consistency::Linearizable).await?;
        match page.entries.first() {
            Some(next) => return Ok(differences::before_request(next)),
            None if page.next > page.position => return Ok(page.position),
            None => range = Range::from(page.next),
        }
    }
}
