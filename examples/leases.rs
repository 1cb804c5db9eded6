//! Leases: one scheduler at a time, and a fence that stops the old one after a long pause.
//!
//! Start `quorumline dev`, then `cargo run --example leases`.

use std::time::Duration;

use anyhow::{Result, ensure};
use quorumline_client::{Append, Client, Config, Error, Lease, Start};

const LEASE: &str = "leases/purge-scheduler";

#[tokio::main]
async fn main() -> Result<()> {
    run(Config::from_env()?).await
}

pub async fn run(config: Config) -> Result<()> {
    let (first, second) = (Client::new(config.clone())?, Client::new(config)?);

    // The first takes the lease and then freezes: it never renews.
    let old = wait_for_lease(&first, "first", Duration::from_secs(1)).await?;
    let ttl = Duration::from_secs(30);
    let new = wait_for_lease(&second, "second", ttl).await?;

    // Work goes on only while the renewals do, and each write is fenced.
    tokio::select! {
        lost = second.keep(new, ttl) => return Err(lost.into()),
        written = second.append(Append::new().put("purges/next", "/images/*").holding(new)) => written?,
    };

    // The first wakes, still believing that it is the scheduler.
    let late = first.append(Append::new().put("purges/next", "/*").holding(old)).await;
    println!("the first scheduler's late write: {late:?}");
    ensure!(late == Err(Error::LeaseGone));
    Ok(second.release(new).await?)
}

async fn wait_for_lease(client: &Client, name: &'static str, ttl: Duration) -> Result<Lease> {
    loop {
        match client.acquire(LEASE, name, ttl).await {
            Ok(lease) => {
                println!("the {name} scheduler holds the lease, with token {}", lease.token);
                return Ok(lease);
            }
            // Sleep until the key changes: its release or expiry is an entry like any other.
            Err(Error::ConditionFailed { current }) => {
                let taken_at = current.first().map_or(0, |key| key.position);
                match client.subscribe(Start::Position(taken_at + 1), LEASE).next().await {
                    // It has been held for longer than the log is kept.
                    Err(Error::Trimmed { .. }) => tokio::time::sleep(ttl / 3).await,
                    change => drop(change?),
                }
            }
            Err(error) => return Err(error.into()),
        }
    }
}
