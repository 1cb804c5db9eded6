//! `quorumline top`: the busiest services and keys over all replicas, and who is behind.

use std::io::{self, Write};

use anyhow::Result;
use clap::Args;
use indicatif::DecimalBytes;
use quorumline_api::{FollowerView, StatusRequest, StatusResponse, TopRequest, TopResponse};
use serde_json::json;
use tonic::Response;

use super::everyone::Everyone;
use super::followers;
use super::remote::Remote;
use super::table::print_table;
use crate::client::Target;
use crate::text;

/// A healthy follower reports under a second.
const STALENESS_MS_MAX: u64 = 5000;

#[derive(Args)]
pub struct Arguments {
    /// How many rows each table has at most.
    #[arg(short = 'n', long, default_value_t = 10)]
    rows: usize,
    /// Print JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Arguments { rows, json, target }: Arguments) -> Result<()> {
    let everyone = Everyone::find(&target).await?;
    let ask = async |remote: &Remote| {
        let (mut one, mut other) = (remote.cluster(), remote.cluster());
        let (top, status, followers) =
            tokio::join!(one.top(TopRequest {}), other.status(StatusRequest {}), followers::list(remote));
        // That takes another right.
        Ok(Response::new((top?.into_inner(), status?.into_inner(), followers.ok().map(Response::into_inner))))
    };
    let answers = everyone.ask(ask, "its clients are left out").await?;
    let top = TopResponse::sum(answers.values().map(|it| it.0.clone())).busiest(rows);
    let silent = everyone.unheard(&answers).into_iter().map(|name| (name, "does not answer".into()));
    let troubled = answers.iter().filter_map(|(name, it)| Some((&**name, trouble_of(&it.1)?)));
    let replicas = Vec::from_iter(silent.chain(troubled));
    let mut behind = followers::merge(answers.values().filter_map(|it| it.2.as_ref()));
    behind.retain(|it| {
        !(it.proxy && it.silent) && (it.silent || it.staleness_ms.is_none_or(|ms| ms > STALENESS_MS_MAX))
    });
    if json {
        let replicas = Vec::from_iter(
            replicas.iter().map(|(name, trouble)| json!({ "name": name, "trouble": trouble })),
        );
        let all =
            json!({ "services": top.services, "keys": top.keys, "replicas": replicas, "followers": behind });
        return Ok(writeln!(io::stdout(), "{}", text::json(&all)?)?);
    }
    print_load(top)?;
    let lists_followers = answers.values().any(|it| it.2.is_some());
    Ok(print_behind(replicas, lists_followers.then_some(behind), rows)?)
}

fn trouble_of(status: &StatusResponse) -> Option<String> {
    let catch_up = status.catch_up.map(|it| format!("catching up: {} of {} positions", it.done, it.total));
    let obstacle = Some(status.obstacle.clone()).filter(|it| !it.is_empty());
    catch_up.or(obstacle).or_else(|| status.slow_because.first().cloned())
}

fn print_load(TopResponse { services, keys }: TopResponse) -> io::Result<()> {
    let rate = |rate: f64| format!("{rate:.*}", usize::from(rate > 0.0 && rate < 10.0));
    let loads = |name, writes, bytes: f64, reads| {
        vec![name, rate(writes), DecimalBytes(bytes as u64).to_string(), rate(reads)]
    };
    let header =
        |titles: &[&str]| [Vec::from_iter(titles.iter().map(|title| (*title).to_owned()))].into_iter();
    let services = services.into_iter().map(|it| {
        let more = vec![rate(it.errors), rate(it.slow), it.subscriptions.to_string()];
        [loads(it.name, it.writes, it.written_bytes, it.reads), more].concat()
    });
    let titles = ["SERVICE", "WRITES/S", "WRITTEN/S", "READS/S", "ERRORS/S", "SLOW/S", "SUBSCRIPTIONS"];
    print_table(&Vec::from_iter(header(&titles).chain(services)))?;
    writeln!(io::stdout())?;
    let keys = keys.into_iter().map(|it| loads(it.prefix, it.writes, it.written_bytes, it.reads));
    print_table(&Vec::from_iter(header(&["KEY OR PREFIX", "WRITES/S", "WRITTEN/S", "READS/S"]).chain(keys)))
}

fn print_behind(
    replicas: Vec<(&str, String)>,
    followers: Option<Vec<FollowerView>>,
    rows: usize,
) -> io::Result<()> {
    writeln!(io::stdout(), "{}", if replicas.is_empty() { "\nNo replica is behind or slow." } else { "" })?;
    for (name, trouble) in replicas {
        writeln!(io::stdout(), "Replica {}: {}", text::field(name), text::line(&trouble))?;
    }
    match followers {
        None => writeln!(io::stdout(), "Showing followers takes the right to read .rights/."),
        Some(behind) if behind.is_empty() => writeln!(io::stdout(), "No follower is behind."),
        Some(behind) => {
            writeln!(io::stdout(), "Followers that are silent or over 5 s behind: {}", behind.len())?;
            followers::print(behind.into_iter().take(rows).collect())
        }
    }
}
