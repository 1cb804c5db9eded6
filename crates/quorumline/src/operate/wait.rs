//! `quorumline wait`: whether a change has reached the followers, by what they report.
//!
//! The risk is to count too few in all. A region that is cut off takes along the replica that knew its followers.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use futures::future::select_ok;
use futures::{StreamExt, stream};
use quorumline_api::{FollowerView, FollowersResponse};
use quorumline_client::{Client, Consistency, Error, Txn};
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use super::everyone::Everyone;
use super::followers;
use super::remote::is_denial;
use crate::client::{Exited, Target};
use crate::text;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const LOSS_CHECK_TIME_MAX: Duration = Duration::from_secs(5);
const TOO_FEW: Exited = Exited(13);

#[derive(Args)]
pub struct Arguments {
    #[command(flatten)]
    goal: Goal,
    /// Print JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

#[derive(Args)]
struct Goal {
    /// The position of the change, as `quorumline put` or `append` has printed it.
    #[arg(long, value_name = "POSITION")]
    position: quorumline_client::Bookmark,
    /// The share of the followers that must have applied it, such as 0.9.
    #[arg(long, default_value = "1", value_parser = parse_fraction)]
    fraction: f64,
    /// There are at least so many followers. With this, it does not need an answer from every member.
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    of: Option<u32>,
    /// Count only the followers with this name, or with a final * those whose names begin so, as in 'pop-*'.
    #[arg(long, value_name = "PATTERN")]
    only: Option<String>,
}

fn parse_fraction(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|it| *it > 0.0 && *it <= 1.0)
        .ok_or("give a number above 0 and up to 1, such as 0.9")
}

struct Count {
    applied: usize,
    total: usize,
    behind: Vec<FollowerView>,
}

impl Goal {
    fn count(&self, mut followers: Vec<FollowerView>, waited: Duration) -> Count {
        followers.retain(|view| !view.proxy && self.is_meant(&view.name));
        let (known, mut places) = (followers.len(), BTreeMap::<_, usize>::new());
        let place = |view: &FollowerView| (view.name.clone(), view.address.clone());
        followers.iter().for_each(|view| *places.entry(place(view)).or_default() += 1);
        // Of two rows in one place, one may be of a folder that has since been emptied. Only a new report shows that it is not.
        let may_be_gone =
            |view: &FollowerView| places[&place(view)] > 1 && Duration::from_millis(view.age_ms) > waited;
        followers.retain(|view| view.silent || view.position < self.position.position || may_be_gone(view));
        let total = known.max(self.of.unwrap_or(0) as usize);
        Count { applied: known - followers.len(), total, behind: followers }
    }

    fn is_meant(&self, name: &str) -> bool {
        self.only
            .as_ref()
            .is_none_or(|only| only.strip_suffix('*').map_or(only == name, |it| name.starts_with(it)))
    }

    /// A product could round past a whole number, as 0.07 times 100 does. A quotient rounds as the fraction itself has.
    fn is_met(&self, count: &Count) -> bool {
        count.total > 0 && count.applied as f64 / count.total as f64 >= self.fraction
    }
}

pub async fn run(Arguments { goal, json, target }: Arguments) -> Result<()> {
    let began = Instant::now();
    let everyone = &Everyone::find(&target).await?;
    // Each member is asked at its own pace, so that one that hangs delays no other's answers.
    let mut polls = stream::select_all(everyone.clients.iter().enumerate().map(|(index, client)| {
        Box::pin(stream::unfold(Duration::ZERO, move |pause| async move {
            sleep(pause).await;
            Some(((index, everyone.ask_one(client, followers::list).await), POLL_INTERVAL))
        }))
    }));
    let mut answers = BTreeMap::<String, (Instant, FollowersResponse)>::new();
    // An endpoint that has not answered may be a follower, which can still be in the lost history.
    let mut replicas = BTreeMap::new();
    let (count, unheard, is_met) = loop {
        let next = timeout(target.timeout.saturating_sub(began.elapsed()), polls.next()).await.ok().flatten();
        let is_over = next.is_none() || began.elapsed() > target.timeout;
        match next {
            Some((index, Ok((member, answer)))) => {
                answers.insert(member, (Instant::now(), answer));
                replicas.insert(index, &everyone.clients[index]);
            }
            Some((_, Err(error))) if is_denial(&error) => return Err(error),
            _ => {}
        }
        let aged = Vec::from_iter(answers.values().map(|(at, answer)| aged(answer, at.elapsed())));
        let (count, unheard) =
            (goal.count(followers::merge(aged.iter()), began.elapsed()), everyone.unheard(&answers));
        let is_met = goal.is_met(&count) && (unheard.is_empty() || goal.of.is_some());
        if is_met || is_over {
            break (count, unheard, is_met);
        }
    };
    if is_met {
        check_not_lost(replicas.into_values(), goal.position.position).await?;
    }
    // The exit code is the result, even if nobody reads the output.
    _ = report(&goal, &count, &unheard, json);
    if is_met {
        return Ok(());
    }
    let time = humantime::format_duration(target.timeout);
    _ = match goal.is_met(&count) {
        true => writeln!(
            io::stderr(),
            "error: {} did not answer in {time}, and may know followers that are cut off\nhint: say how many there are with --of",
            text::field(unheard.join(", "))
        ),
        false if count.total == 0 => writeln!(io::stderr(), "error: no such follower has reported in {time}"),
        false => writeln!(io::stderr(), "error: that is too few, after {time}"),
    };
    Err(TOO_FEW.into())
}

/// Followers pass a position that a successor lacks by its jump, so one of these replicas must confirm that the log has had it.
async fn check_not_lost(replicas: impl Iterator<Item = &Client>, position: u64) -> Result<()> {
    let ask = async |client: &Client| match client.query(Txn::new(), Some(position), Consistency::Stale).await
    {
        Ok(_) | Err(Error::Trimmed { .. } | Error::Compacted { .. }) => Ok(Ok(())),
        Err(lost @ Error::WrongCluster(_)) => Ok(Err(lost)),
        Err(other) => Err(other),
    };
    let first = select_ok(replicas.map(|client| Box::pin(ask(client))));
    let unconfirmed = || format!("no replica has confirmed that the log has position {position}");
    let (verdict, _) = timeout(LOSS_CHECK_TIME_MAX, first)
        .await
        .ok()
        .with_context(unconfirmed)?
        .with_context(unconfirmed)?;
    Ok(verdict?)
}

/// The last answer of a member that has since gone must not hide what its followers now report elsewhere.
fn aged(answer: &FollowersResponse, by: Duration) -> FollowersResponse {
    let mut answer = answer.clone();
    answer.followers.iter_mut().for_each(|view| view.age_ms += by.as_millis() as u64);
    answer
}

fn report(
    goal: &Goal,
    Count { applied, total, behind }: &Count,
    unheard: &[&str],
    json: bool,
) -> io::Result<()> {
    let (position, unknown) = (goal.position.position, total - applied - behind.len());
    if json {
        let all = json!({ "applied": applied, "total": total, "behind": behind, "unknown": unknown, "unheard_members": unheard });
        return writeln!(io::stdout(), "{}", text::json(&all)?);
    }
    let unknown = if unknown > 0 { format!(", and {unknown} are not listed") } else { String::new() };
    writeln!(io::stdout(), "{applied} of {total} followers have applied position {position}{unknown}")?;
    if behind.is_empty() { Ok(()) } else { followers::print(behind.clone()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_position_that_no_replica_confirms_may_be_lost() {
        let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut config = quorumline_client::Config::new([silent.local_addr().unwrap().to_string()]);
        config.patience = Some(Duration::from_millis(100));
        let error = check_not_lost([&Client::new(config).unwrap()].into_iter(), 7).await.unwrap_err();
        assert!(error.to_string().contains("no replica has confirmed"), "{error}");
    }

    #[test]
    fn the_last_row_of_an_emptied_folder_does_not_count_beside_the_new_one() {
        let goal = Goal { position: Default::default(), fraction: 1.0, of: Some(2), only: None };
        let rows =
            [(1, 9000), (2, 100)].map(|(id, age_ms)| FollowerView { id, age_ms, ..Default::default() });
        let waited = Duration::from_secs(1);
        assert_eq!([&rows[..], &rows[..1]].map(|rows| goal.count(rows.into(), waited).applied), [1, 1]);
    }

    #[test]
    fn a_share_is_met_exactly_and_never_by_nobody() {
        let is_met = |fraction: &str, applied, total| {
            let goal = Goal {
                position: Default::default(),
                fraction: parse_fraction(fraction).unwrap(),
                of: None,
                only: None,
            };
            goal.is_met(&Count { applied, total, behind: Vec::new() })
        };
        for percent in 1..100 {
            let fraction = format!("0.{percent:02}");
            assert!(is_met(&fraction, percent, 100) && !is_met(&fraction, percent - 1, 100), "{fraction}");
        }
        assert!(!is_met("0.5", 0, 0));
        assert!(["0", "90", "90%", "NaN", "-1", ""].iter().all(|text| parse_fraction(text).is_err()));
    }
}
