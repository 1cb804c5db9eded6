//! `quorumline followers`. Each replica knows only the followers below it, so this asks them all.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::io::{self, Write};
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use futures::future::join_all;
use quorumline_api::{FollowerView, FollowersRequest, FollowersResponse, StatusRequest};

use super::remote::{Remote, is_denial};
use super::table::print_table;
use crate::client::Target;
use crate::text;

/// The wait for each member, so that one that hangs does not hold up the list.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct Arguments {
    /// Print JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Arguments { json, mut target }: Arguments) -> Result<()> {
    let status = Remote::status_of_any(&target).await?;
    let mut unheard = Vec::from_iter(status.replicas.into_iter().filter_map(|replica| replica.member));
    // The endpoints may be the only way to the members, as from outside a NAT.
    let addresses = unheard.iter().map(|member| member.client_address.clone()).chain(target.endpoints);
    target.endpoints = BTreeSet::from_iter(addresses.filter(|it| !it.is_empty())).into_iter().collect();
    target.timeout = target.timeout.min(PATIENCE);
    let ask = async |client| {
        let remote = Remote::new(&client, &target).await?;
        let name = remote.answer(remote.cluster().status(StatusRequest {})).await?.into_inner().name;
        anyhow::Ok((name, remote.answer(remote.cluster().followers(FollowersRequest {})).await?.into_inner()))
    };
    let mut answers = join_all(target.each()?.into_iter().map(ask)).await;
    if answers.iter().all(Result::is_err) {
        let denied = answers.iter().position(|answer| answer.as_ref().is_err_and(is_denial));
        return answers.swap_remove(denied.unwrap_or(0)).map(drop);
    }
    let mut followers = Vec::new();
    for (name, answer) in answers.into_iter().flatten() {
        unheard.retain(|member| member.name != name);
        followers.extend(answer.followers);
    }
    for member in unheard {
        eprintln!(
            "warning: {} did not answer, so followers below it may be missing",
            text::field(&member.name)
        );
    }
    followers.sort_by_cached_key(|view| (view.name.clone(), view.address.clone(), view.age_ms));
    followers.dedup_by(|older, newer| (&older.name, &older.address) == (&newer.name, &newer.address));
    followers.sort_by_key(|view| (!view.silent, Reverse(view.staleness_ms.unwrap_or(u64::MAX))));
    if json {
        return Ok(writeln!(io::stdout(), "{}", text::json(&FollowersResponse { followers })?)?);
    }
    let header = ["NAME", "ADDRESS", "STATE", "STALENESS", "POSITION", "SOURCE", "RELEASE", "HEARD"];
    let rows = [header.map(String::from).to_vec()].into_iter().chain(followers.into_iter().map(row));
    Ok(print_table(&Vec::from_iter(rows))?)
}

fn row(view: FollowerView) -> Vec<String> {
    let state = match view.obstacle {
        _ if view.silent => "silent".into(),
        obstacle if obstacle.is_empty() => "serving".into(),
        obstacle => obstacle,
    };
    let staleness = view.staleness_ms.filter(|_| !view.silent);
    vec![
        view.name,
        view.address,
        state,
        staleness.map_or("-".into(), |ms| format!("{:.1} s", ms as f64 / 1e3)),
        view.position.to_string(),
        view.source,
        view.release,
        format!("{} s ago", view.age_ms / 1000),
    ]
}
