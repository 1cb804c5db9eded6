//! `quorumline followers`. Each replica knows only the followers below it, so this asks them all.

use std::cmp::Reverse;
use std::io::{self, Write};

use anyhow::{Result, ensure};
use clap::Args;
use quorumline_api::{FollowerView, FollowersRequest, FollowersResponse, ForgetFollowersRequest};
use quorumline_service::speaks_for;
use tonic::{Response, Status};

use super::everyone::Everyone;
use super::remote::Remote;
use super::table::print_table;
use crate::client::Target;
use crate::text;

#[derive(Args)]
pub struct Arguments {
    /// Take a silent follower off the list, so that `quorumline wait` no longer counts it.
    #[arg(long, value_name = "NAME|ADDRESS")]
    forget: Option<String>,
    /// Print JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Arguments { forget, json, target }: Arguments) -> Result<()> {
    let everyone = Everyone::find(&target).await?;
    let mut followers = merge(everyone.ask(list, "followers below it may be missing").await?.values());
    if let Some(name_or_address) = forget {
        // No single member knows whether a follower is silent everywhere.
        followers.retain(|view| view.silent && [&view.name, &view.address].contains(&&name_or_address));
        ensure!(!followers.is_empty(), "no silent follower has that name or address");
        let request = ForgetFollowersRequest { name_or_address };
        let call = async |remote: &Remote| remote.cluster().forget_followers(request.clone()).await;
        everyone.ask(call, "it may still list that follower; repeat this later").await?;
    }
    match json {
        true => Ok(writeln!(io::stdout(), "{}", text::json(&FollowersResponse { followers })?)?),
        false => Ok(print(followers)?),
    }
}

pub async fn list(remote: &Remote) -> Result<Response<FollowersResponse>, Status> {
    remote.cluster().followers(FollowersRequest { with_missing: true }).await
}

/// Each follower's latest row, with the worst first.
pub fn merge<'a>(answers: impl Iterator<Item = &'a FollowersResponse>) -> Vec<FollowerView> {
    let mut followers = Vec::from_iter(answers.flat_map(|answer| answer.followers.iter().cloned()));
    followers.sort_by(|a, b| {
        (&a.name, &a.address, b.id, b.seal, a.age_ms).cmp(&(&b.name, &b.address, a.id, a.seal, b.age_ms))
    });
    // A row without an ID or a seal is from before the upgrade of one that has it, or from anybody who has read the list.
    followers.dedup_by(|later, kept| {
        let is_same = (&later.name, &later.address) == (&kept.name, &kept.address)
            && [(0, 0), (kept.id, 0), (kept.id, kept.seal)].contains(&(later.id, later.seal));
        if is_same && speaks_for(later, kept) && later.age_ms < kept.age_ms {
            *kept = FollowerView { seal: kept.seal, ..later.clone() };
        }
        is_same
    });
    followers.sort_by_key(|view| (!view.silent, Reverse(view.staleness_ms.unwrap_or(u64::MAX))));
    followers
}

pub fn print(followers: Vec<FollowerView>) -> io::Result<()> {
    let header = ["NAME", "ADDRESS", "STATE", "STALENESS", "POSITION", "SOURCE", "RELEASE", "HEARD"];
    let rows = [header.map(String::from).to_vec()].into_iter().chain(followers.into_iter().map(row));
    print_table(&Vec::from_iter(rows))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_without_a_seal_replaces_one_with_it_only_if_the_follower_or_its_own_hub_has_brought_it() {
        for (depth, reporter, position) in [(1, "edge", 9), (2, "hub", 9), (2, "reader", 5), (3, "hub", 5)] {
            let sealed = FollowerView {
                id: 1,
                seal: 7,
                depth: 2,
                reporter: "hub".into(),
                position: 5,
                age_ms: 900,
                ..Default::default()
            };
            let plain =
                FollowerView { id: 1, depth, reporter: reporter.into(), position: 9, ..Default::default() };
            let answers = [plain, sealed].map(|view| FollowersResponse { followers: vec![view] });
            assert!(merge(answers.iter()).iter().map(|view| view.position).eq([position]));
        }
    }
}
