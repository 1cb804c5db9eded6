//! Certificate rotation: a chain and its key change together, once, even if the rotator crashes. Both go when they expire.
//!
//! Start `quorumline dev`, then `cargo run --example certificates`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quorumline_client::{Append, Client, Compare, Config, Consistency, Mirror, PutOp, Txn};

const CHAIN: &str = "certificates/shop.example/chain";
const KEY: &str = "certificates/shop.example/key";
const VALIDITY: Duration = Duration::from_secs(90 * 24 * 3600);

#[tokio::main]
async fn main() -> Result<()> {
    run(Config::from_env()?).await
}

pub async fn run(config: Config) -> Result<()> {
    let rotator = Client::new(config.clone())?;
    let old = rotator.get_many([CHAIN], Consistency::Linearizable).await?.remove(0);
    let replaces = old.and_then(|chain| chain.meta).map_or(0, |meta| meta.revision);
    let lease_id = rotator.grant(VALIDITY).await?.0;
    let rotation = Txn::new()
        // If another rotator gets there first, ours writes nothing.
        .when(Compare::revision_is(CHAIN, replaces))
        .then(PutOp { lease_id, ..PutOp::new(CHAIN, format!("the chain after revision {replaces}")) })
        .then(PutOp { lease_id, ..PutOp::new(KEY, "its private key") });

    // A real rotator saves this text beside the new certificate before it sends anything.
    let saved_id = rotator.request_id().await?.to_string();
    let rotated = rotator.txn(Append::from(rotation.clone()).with_id(saved_id.parse()?)).await?;
    println!("rotated at revision {}", rotated.revision);

    // Suppose that it crashed before hearing the answer. It sends the same again, and is told the first outcome.
    let restarted = Client::new(config.clone())?;
    ensure!(
        rotated.succeeded
            && rotated == restarted.txn(Append::from(rotation).with_id(saved_id.parse()?)).await?
    );

    // A mirror changes by whole requests, so an edge never pairs a new chain with an old key.
    let mut edge =
        Mirror::open(Config { session: restarted.session(), ..config }, ["certificates/"], None).await?;
    edge.next().await?;
    ensure!(edge.read().list("certificates/shop.example/").count() == 2);
    ensure!(edge.read().get(CHAIN).is_some_and(|chain| chain.ends_with(replaces.to_string().as_bytes())));

    let lease = restarted.lease_of(CHAIN).await?.context("it has no lease")?;
    println!("it expires in {} hours", lease.left_ms / 3_600_000);
    Ok(())
}
