//! Feature flags: changed without losing anyone's update, and read without leaving the site.
//!
//! Start `quorumline dev`, then `cargo run --example flags`.

use anyhow::{Result, ensure};
use quorumline_client::{Append, Client, Config, Consistency, Error};

const FLAG: &str = "flags/http3-percent";

#[tokio::main]
async fn main() -> Result<()> {
    run(Config::from_env()?).await
}

pub async fn run(config: Config) -> Result<()> {
    let client = Client::new(config)?;
    client.append(Append::new().put(FLAG, "0")).await?;

    // Three operators widen the rollout at the same moment.
    tokio::try_join!(widen(&client, 5), widen(&client, 10), widen(&client, 20))?;

    // A stale read takes no trip across the world, yet never shows less than this client has seen.
    let (percent, _) = read(&client, Consistency::Stale).await?;
    println!("HTTP/3 is on for {percent}% of visitors");
    ensure!(percent == 35);
    Ok(())
}

/// Compare and set: the write goes in only if the flag is still the entry that we read.
async fn widen(client: &Client, by: u32) -> Result<()> {
    loop {
        let (percent, position) = read(client, Consistency::Linearizable).await?;
        match client.append(Append::new().put(FLAG, (percent + by).to_string()).if_at(FLAG, position)).await {
            Err(Error::ConditionFailed { .. }) => println!("adding {by}: someone else was first, so again"),
            result => return Ok(result.map(drop)?),
        }
    }
}

async fn read(client: &Client, consistency: Consistency) -> Result<(u32, u64)> {
    match client.get(FLAG, consistency).await?.entry {
        Some(entry) => Ok((str::from_utf8(&entry.value)?.parse()?, entry.position)),
        None => Ok((0, 0)),
    }
}
