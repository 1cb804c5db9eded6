//! Routing tables: a point of presence keeps its own copy, from a snapshot and then every change.
//!
//! Start `quorumline dev`, then `cargo run --example routing`.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use quorumline_client::{Append, Client, Config, Entry, Event, Start, Subscription};

type Table = BTreeMap<String, String>;

#[tokio::main]
async fn main() -> Result<()> {
    run(Config::from_env()?).await
}

pub async fn run(config: Config) -> Result<()> {
    let controller = Client::new(config.clone())?;
    let routes = Append::new().put("routes/shop.example", "pool-a").put("routes/blog.example", "pool-a");
    controller.append(routes).await?;

    let mut edge = Edge::new(&Client::new(config)?);
    edge.follow_until(|table| table.contains_key("routes/blog.example")).await?;
    println!("the edge starts with {:?}", edge.table);

    // One batch is written whole or not at all.
    controller
        .append(Append::new().put("routes/shop.example", "pool-b").delete("routes/blog.example"))
        .await?;
    edge.follow_until(|table| !table.contains_key("routes/blog.example")).await?;
    println!("and now has {:?}", edge.table);
    ensure!(edge.table["routes/shop.example"] == "pool-b");
    Ok(())
}

struct Edge {
    changes: Subscription,
    table: Table,
    /// A snapshot on its way. The old table serves until it is complete.
    arriving: Table,
}

impl Edge {
    fn new(client: &Client) -> Self {
        Self {
            changes: client.subscribe(Start::Snapshot, "routes/"),
            table: Table::new(),
            arriving: Table::new(),
        }
    }

    /// A real edge follows for ever. The subscription moves between replicas by itself, and starts from a
    /// new snapshot if it was away for longer than the log is kept.
    async fn follow_until(&mut self, done: impl Fn(&Table) -> bool) -> Result<()> {
        while !done(&self.table) {
            match self.changes.next().await? {
                Event::SnapshotBegin => self.arriving.clear(),
                Event::Snapshot { entries, .. } => apply(&mut self.arriving, entries),
                Event::SnapshotEnd { .. } => self.table = std::mem::take(&mut self.arriving),
                Event::Entries(entries) => apply(&mut self.table, entries),
            }
        }
        Ok(())
    }
}

fn apply(table: &mut Table, entries: Vec<Entry>) {
    for entry in entries {
        if entry.deleted {
            table.remove(&entry.key);
        } else {
            table.insert(entry.key, String::from_utf8_lossy(&entry.value).into());
        }
    }
}
