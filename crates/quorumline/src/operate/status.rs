//! `quorumline status`: one replica's view of the cluster.

use std::io::{self, Write};
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use indicatif::{DecimalBytes, HumanDuration};
use quorumline_api::{CatchUp, CertificateView, ReplicaView, StatusResponse};
use quorumline_tls::date;

use super::remote::Remote;
use super::table::print_table;
use crate::client::Target;
use crate::text;

#[derive(Args)]
pub struct Arguments {
    /// Print JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    target: Target,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let status = Remote::status_of_any(&arguments.target).await?;
    if arguments.json {
        writeln!(io::stdout(), "{}", text::json(&status)?)?;
        return Ok(());
    }
    print_summary(&status)?;
    let header = ["ORDER", "NAME", "ADDRESS", "STATE", "ROUND TRIP", "SLOTS BEHIND", "LINK", "RELEASE"]
        .map(String::from)
        .to_vec();
    let mut replicas: Vec<_> = status.replicas.iter().collect();
    replicas.sort_by_key(|replica| (replica.rank == 0, replica.rank));
    let rows = replicas.iter().map(|replica| row(replica, &status));
    writeln!(io::stdout())?;
    print_table(&[header].into_iter().chain(rows).collect::<Vec<_>>())?;
    Ok(())
}

fn print_summary(status: &StatusResponse) -> io::Result<()> {
    let StatusResponse { name, cluster, position, first_position, .. } = status;
    let (name, cluster) = (text::field(name), text::field(cluster));
    let state = if status.obstacle.is_empty() { "serving" } else { &status.obstacle };
    writeln!(
        io::stdout(),
        "{name} of {cluster}: {state}{}",
        if status.voting { "" } else { ", without a vote" }
    )?;
    let kept = if position < first_position {
        "no entries".into()
    } else {
        format!("{first_position} to {position}")
    };
    writeln!(io::stdout(), "log       {kept}, {} on disk", DecimalBytes(status.disk_bytes))?;
    print_retention(status)?;
    writeln!(io::stdout(), "release   {}", describe_versions(status))?;
    let (expected, floor) = (milliseconds(status.expected_wait_ms), milliseconds(status.floor_ms));
    if status.expected_wait_ms > 0.0 {
        writeln!(io::stdout(), "wait      {expected} expected; a round trip to a majority takes {floor}")?;
    }
    for reason in &status.slow_because {
        writeln!(io::stdout(), "SLOW      {}", text::line(reason))?;
    }
    print_certificates(status)?;
    if let Some(CatchUp { backfill, done, total, received_bytes, seconds_left }) = status.catch_up {
        let what = if backfill { "the older log" } else { "the keyed state" };
        let left = seconds_left.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
        let left = left.map(|left| format!(", about {} left", HumanDuration(left))).unwrap_or_default();
        writeln!(
            io::stdout(),
            "fetching  {what}: {done} of {total} positions, {}{left}",
            DecimalBytes(received_bytes)
        )?;
    }
    Ok(())
}

fn print_retention(status: &StatusResponse) -> io::Result<()> {
    let retained = DecimalBytes(status.retained_bytes);
    match status.promised_bytes.filter(|bytes| *bytes < status.retained_bytes).map(DecimalBytes) {
        // A replica of release 0.3.0 does not say.
        _ if status.retained_bytes == 0 => {}
        Some(promised) => {
            writeln!(io::stdout(), "retention {retained}, but a majority of the disks holds only {promised}")?
        }
        None => writeln!(io::stdout(), "retention {retained}")?,
    }
    if status.history_can_fill {
        writeln!(
            io::stdout(),
            "advice    etcd's puts are refused once its history fills the quota: see `quorumline quota compaction --help`"
        )?;
    }
    let Some(ignored) = status.ignored_retained_bytes else { return Ok(()) };
    writeln!(
        io::stdout(),
        "WARNING   `retained_bytes = {ignored}` in its configuration has no effect: use `quorumline set-retention`, and delete the line"
    )
}

/// Each certificate that needs attention, or else the date on which the first of the replica's own expires.
fn print_certificates(status: &StatusResponse) -> io::Result<()> {
    let troubled: Vec<_> = status.certificates.iter().filter(|it| !it.trouble.is_empty()).collect();
    for it in &troubled {
        let CertificateView { role, holder, trouble, .. } = it;
        let (from, until) = (date(it.not_before), date(it.not_after));
        let warning = format!("the {role} certificate {trouble}: {holder}, valid from {from} until {until}");
        writeln!(io::stdout(), "WARNING   {}", text::line(&warning))?;
    }
    match status.certificates.iter().filter(|it| it.role != "caller").map(|it| it.not_after).min() {
        Some(first) if troubled.is_empty() => writeln!(io::stdout(), "tls       valid until {}", date(first)),
        _ => Ok(()),
    }
}

fn describe_versions(StatusResponse { release, cluster_version, replicas, .. }: &StatusResponse) -> String {
    let advice = match replicas.iter().map(|replica| replica.newest_cluster_version).min() {
        Some(common) if common > *cluster_version => {
            format!(
                "; every member supports {common}, so `quorumline raise-version {common}` can finish the upgrade"
            )
        }
        _ => String::new(),
    };
    format!("{}, at cluster version {cluster_version}{advice}", release.escape_debug())
}

fn row(replica: &ReplicaView, status: &StatusResponse) -> Vec<String> {
    let member = replica.member.clone().unwrap_or_default();
    let mine =
        status.replicas.iter().find(|view| view.member.as_ref().is_some_and(|me| me.name == status.name));
    let round_trip = mine.and_then(|mine| mine.round_trips_ms.get(&member.name));
    let state = match (replica.silent, member.voting, replica.connected) {
        (true, ..) => "silent",
        _ if status.members_version == 0 => "up",
        (_, false, _) => "joining",
        (.., false) => "voting, through others",
        _ => "voting",
    };
    vec![
        if replica.rank == 0 { "-".into() } else { replica.rank.to_string() },
        member.name,
        member.client_address,
        state.into(),
        milliseconds(round_trip.copied().unwrap_or(0.0)),
        replica.lag_slots.to_string(),
        replica
            .link
            .as_ref()
            .map_or("-".into(), |link| format!("{:.1} Mbit/s", link.capacity_bytes_per_s * 8e-6)),
        if replica.release.is_empty() { "-".into() } else { replica.release.clone() },
    ]
}

fn milliseconds(time: f64) -> String {
    if time == 0.0 { "-".into() } else { format!("{time:.1} ms") }
}
