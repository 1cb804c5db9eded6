//! Routing tables: a large one is published with one call, and a point of presence swaps to it whole.
//!
//! Start `quorumline dev`, then `cargo run --example routing`.

use anyhow::{Context, Result, ensure};
use quorumline_client::{Client, Config, Consistency, PutObject};

const TABLE: &str = "routes/table";

#[tokio::main]
async fn main() -> Result<()> {
    run(Config::from_env()?).await
}

pub async fn run(config: Config) -> Result<()> {
    let (controller, edge) = (Client::new(config.clone())?, Client::new(config)?);
    let first = controller.put_object(PutObject::new(TABLE, table_for("pool-a"))).await?;
    let serving = edge.get_object(TABLE, Consistency::Linearizable).await?.context("there is no table")?;
    println!("the edge starts with {} bytes, from position {}", serving.data.len(), serving.position);

    // A real edge waits in a loop, and its old table serves until the next has arrived whole.
    let next = edge.next_object(TABLE, serving.position);
    // If another controller has published meanwhile, this fails.
    let second = controller.put_object(PutObject::new(TABLE, table_for("pool-b")).if_at(first));
    let (next, second) = tokio::try_join!(next, second)?;

    let serving = next.context("the table was deleted")?;
    println!("it swaps to the one that {} published at position {}", serving.meta.author, serving.position);
    ensure!(serving.position == second && serving.data == table_for("pool-b"));
    Ok(())
}

fn table_for(pool: &str) -> String {
    (0..200_000).map(|site| format!("site-{site}.example {pool}\n")).collect()
}
