//! Certificate rotation: a chain and its key change together, once, even if the rotator crashes.
//!
//! Start `quorumline dev`, then `cargo run --example certificates`.

use anyhow::{Result, ensure};
use quorumline_client::{Append, Client, Config, Consistency};

const SITE: &str = "certificates/shop.example/";

#[tokio::main]
async fn main() -> Result<()> {
    run(Config::from_env()?).await
}

pub async fn run(config: Config) -> Result<()> {
    let rotator = Client::new(config.clone())?;
    let (chain, key) = (format!("{SITE}chain"), format!("{SITE}key"));
    let replaces = rotator.get(&chain, Consistency::Linearizable).await?.entry.map_or(0, |old| old.position);
    let rotation = Append::new()
        .put(&chain, format!("the chain that replaces the one at {replaces}"))
        .put(&key, "its private key")
        // If another rotator gets there first, ours writes nothing.
        .if_at(&chain, replaces);

    // A real rotator saves this text beside the new certificate before it sends anything.
    let saved_id = rotator.request_id().await?.to_string();
    let position = rotator.append(rotation.clone().with_id(saved_id.parse()?)).await?;
    println!("rotated at position {position}");

    // Suppose that it crashed before hearing the answer. It starts again and sends the same thing.
    let restarted = Client::new(config)?;
    let again = restarted.append(rotation.with_id(saved_id.parse()?)).await?;
    println!("the retry wrote nothing, and was told the first outcome: position {again}");
    ensure!(again == position);

    // A listing is of one position, so it never pairs a new chain with an old key.
    for entry in restarted.list(SITE, Consistency::Linearizable).await?.entries {
        println!("{} is at position {}", entry.key, entry.position);
        ensure!(entry.position >= position);
    }
    Ok(())
}
