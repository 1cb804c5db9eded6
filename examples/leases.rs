//! Leases: a registry that drops a node when it dies, and an election with a fence that stops the old leader after a long pause.
//!
//! Start `quorumline dev`, then `cargo run --example leases`.

use std::time::Duration;

use anyhow::{Result, ensure};
use quorumline_client::{Append, Client, Config, Error, Event, Keys, LeaseEnd, Start, Watch};

const SCHEDULER: &str = "leaders/purge-scheduler";

#[tokio::main]
async fn main() -> Result<()> {
    run(Config::from_env()?).await
}

pub async fn run(config: Config) -> Result<()> {
    let (first, second) = (Client::new(config.clone())?, Client::new(config)?);
    registry(&first, &second).await?;
    election(&first, &second).await
}

async fn registry(node: &Client, balancer: &Client) -> Result<()> {
    // A real node runs `node.keep(lease)` for as long as it lives. This one dies at once.
    let lease = node.grant(Duration::from_secs(3)).await?;
    let joined = node.append(Append::new().put_granted("nodes/fra-1", "192.0.2.7", lease)).await?;

    // A real balancer begins with `Start::Snapshot`, which first gives it the nodes that there are.
    let mut nodes = balancer.watch(Start::Position(joined), Watch::new(Keys::prefix("nodes/")));
    while let Event::Entries(entries) = nodes.next().await? {
        for entry in entries {
            if entry.meta.is_some_and(|meta| meta.lease_end() == LeaseEnd::Expired) {
                println!("{} has died", entry.key);
                return Ok(());
            }
            println!("{} has {}", entry.key, if entry.deleted { "left" } else { "joined" });
        }
    }
    Ok(())
}

async fn election(first: &Client, second: &Client) -> Result<()> {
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
