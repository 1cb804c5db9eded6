//! An election: one scheduler at a time, and a fence that stops the old one after a long pause.
//!
//! Start `quorumline dev`, then `cargo run --example leases`.

use std::time::Duration;

use anyhow::{Result, ensure};
use quorumline_client::{Append, Client, Config, Error};

const SCHEDULER: &str = "leaders/purge-scheduler";

#[tokio::main]
async fn main() -> Result<()> {
    run(Config::from_env()?).await
}

pub async fn run(config: Config) -> Result<()> {
    let (first, second) = (Client::new(config.clone())?, Client::new(config)?);

    // The first takes the lease and never renews it, like a process that is paused.
    let old = first.acquire(SCHEDULER, "first", Duration::from_secs(1)).await?;
    println!("the first scheduler leads, with token {}", old.token);

    // The second waits its turn. Its lock then renews itself.
    let lock = second.election(SCHEDULER).campaign("second", Duration::from_secs(30)).await?;
    println!("the second scheduler leads, with token {}", lock.lease().token);

    // The guard drops the work before anyone else can be elected, and `holding` fences each write.
    let purge = Append::new().put("purges/next", "/images/*").holding(lock.lease());
    lock.guard(second.append(purge)).await??;

    // The first wakes, still believing that it is the scheduler.
    let late = first.append(Append::new().put("purges/next", "/*").holding(old)).await;
    println!("the first scheduler's late write: {late:?}");
    ensure!(late == Err(Error::LeaseGone));
    println!("it asks who leads: {:?}", first.election(SCHEDULER).leader().await?);
    Ok(lock.unlock().await?)
}
