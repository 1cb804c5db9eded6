//! Feature flags: changed without losing anyone's update, mirrored at the edge, and rolled back after a mistake.
//!
//! Start `quorumline dev`, then `cargo run --example flags`.

use anyhow::{Result, ensure};
use quorumline_client::{
    Append, Client, Compare, Config, Consistency, Keys, Mirror, Past, PutOp, ReadOp, Retention, Txn,
};

const FLAG: &str = "flags/http3-percent";

#[tokio::main]
async fn main() -> Result<()> {
    run(Config::from_env()?).await
}

pub async fn run(config: Config) -> Result<()> {
    let client = Client::new(config.clone())?;
    // A real edge names a file too, so that it can start while it is cut off.
    let mut edge = Mirror::open(config, ["flags/"], None).await?;
    // No other service's traffic can now push out the flags' history.
    client.retain("flags/", Retention { bytes: 10 << 20, age: None }).await?;
    let known_good = client.append(Append::new().put(FLAG, "0")).await?;

    // Three operators widen the rollout at the same moment.
    tokio::try_join!(widen(&client, 5), widen(&client, 10), widen(&client, 20))?;

    // A stale read takes no trip across the world, yet never shows less than this client has seen.
    let history = client.history(FLAG, None, 4, Consistency::Stale).await?;
    ensure!(history.entries[0].value == "35");
    for entry in history.entries {
        let meta = entry.meta.unwrap_or_default();
        println!("{} set it to {:?} at {} ms", meta.author, entry.value, meta.time_ms);
    }

    // It goes badly. This puts every flag back, unless someone has changed one since we looked.
    let undo = Append::roll_back(Keys::prefix("flags/"), Past::Position(known_good), history.position);
    println!("rolled back {} flag", client.roll_back(undo).await?.changed_keys);

    // A real edge runs this loop for ever, while its other threads look flags up through `edge.reader()`.
    while edge.read().position() < client.session().position {
        for change in edge.next().await? {
            println!("the edge now has {:?} at {:?}", change.key, change.value);
        }
    }
    ensure!(edge.read().get(FLAG).is_some_and(|flag| flag == "0"));
    Ok(())
}

/// Compare and set. Whoever loses the race gets the winner's value from the same transaction.
async fn widen(client: &Client, by: u32) -> Result<()> {
    let mut flag = client.range(ReadOp::new(FLAG), Consistency::Stale).await?;
    loop {
        let old = flag.entries.remove(0).value;
        let new = str::from_utf8(&old)?.parse::<u32>()? + by;
        let txn = Txn::new().when(Compare::value_is(FLAG, old)).then(PutOp::new(FLAG, new.to_string()));
        let mut outcome = client.txn(txn.otherwise(ReadOp::new(FLAG))).await?;
        if outcome.succeeded {
            return Ok(());
        }
        flag = outcome.results.remove(0);
    }
}
