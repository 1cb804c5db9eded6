//! `quorumline dev --wan`: wide-area round trips between replicas on loopback, and a little load.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use quorumline_client::{Append, Client, Config};
use quorumline_setup::config::Contact;
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep_until};

const SITES: [&str; 7] =
    ["London", "Virginia", "California", "Frankfurt", "Singapore", "São Paulo", "Sydney"];
/// Those of `scenarios/weather.toml`. Further replicas share these sites.
const ROUND_TRIPS_MS: [[u64; SITES.len()]; SITES.len()] = [
    [0, 76, 135, 20, 165, 185, 260],
    [76, 0, 62, 90, 215, 115, 200],
    [135, 62, 0, 150, 170, 175, 140],
    [20, 90, 150, 0, 155, 200, 250],
    [165, 215, 170, 155, 0, 300, 92],
    [185, 115, 175, 200, 300, 0, 300],
    [260, 200, 140, 250, 92, 300, 0],
];
/// On one link, each way. More are lost.
const PACKETS_MAX: usize = 4096;
const APPEND_INTERVAL: Duration = Duration::from_millis(100);
const APPEND_PATIENCE: Duration = Duration::from_secs(1);
pub const LOAD_PREFIX: &str = "dev/load/";

pub fn site(index: usize) -> &'static str {
    SITES[index % SITES.len()]
}

/// In a cluster that is founded with `--wan`.
pub fn member_name(index: usize) -> String {
    let name = site(index).to_lowercase().replace("ão ", "ao-");
    if index < SITES.len() { name } else { format!("{name}-{}", index / SITES.len() + 1) }
}

/// Starts a relay for each pair of members. Returns each member's `[routes]`.
pub async fn connect(members: &[Contact]) -> Result<Vec<BTreeMap<String, String>>> {
    let mut routes = vec![BTreeMap::new(); members.len()];
    for (one, other) in (0..members.len()).flat_map(|one| (0..one).map(move |other| (one, other))) {
        let bind = async || UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await.map(Arc::new);
        let (ones, others) = (bind().await?, bind().await?);
        let delay = Duration::from_millis(ROUND_TRIPS_MS[one % SITES.len()][other % SITES.len()]) / 2;
        for (from, to, entrance, exit) in [(one, other, &ones, &others), (other, one, &others, &ones)] {
            routes[from].insert(members[to].name.clone(), entrance.local_addr()?.to_string());
            let destination =
                members[to].peer_address.parse().context("--wan needs members with IP addresses")?;
            tokio::spawn(relay(entrance.clone(), delay, exit.clone(), destination));
        }
    }
    Ok(routes)
}

async fn relay(entrance: Arc<UdpSocket>, delay: Duration, exit: Arc<UdpSocket>, destination: SocketAddr) {
    let (sender, mut in_flight) = mpsc::channel(PACKETS_MAX);
    tokio::spawn(async move {
        let mut buffer = vec![0; u16::MAX.into()];
        while let Ok(size) = entrance.recv(&mut buffer).await {
            _ = sender.try_send((Instant::now() + delay, buffer[..size].to_vec()));
        }
    });
    while let Some((due, packet)) = in_flight.recv().await {
        sleep_until(due).await;
        _ = exit.send_to(&packet, destination).await;
    }
}

/// Starts a writer at each site. It appends through its own replica, or else through any.
pub fn start_load(addresses: &[String]) -> Result<()> {
    let client = Client::new(Config { patience: Some(APPEND_PATIENCE), ..Config::new(addresses) })?;
    let (count, mut ticks) = (addresses.len(), interval(APPEND_INTERVAL / addresses.len() as u32));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    tokio::spawn(async move {
        for (number, index) in (0..count).cycle().enumerate() {
            ticks.tick().await;
            let client = client.clone();
            let append =
                move || Append::new().put(format!("{LOAD_PREFIX}r{}", index + 1), number.to_string());
            tokio::spawn(async move {
                if client.via(index).append(append()).await.is_err() {
                    _ = client.append(append()).await;
                }
            });
        }
    });
    Ok(())
}
