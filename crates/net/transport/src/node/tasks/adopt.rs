//! Takes a connection into use. The port's reader delivers a member's datagrams, and a task those of tunnels and other peers.

use std::sync::Arc;
use std::time::Instant;

use futures::FutureExt;
use quinn_proto::ConnectionError;
use tokio::time::sleep;
use tracing::info;

use crate::Event;
use crate::endpoint::Connection;
use crate::event::KeyId;
use crate::limits::{CONNECTIONS_MAX, UNLISTED_DATAGRAM_SPACING};
use crate::link::path::Path;
use crate::link::{Link, hang_up};
use crate::node::Node;
use crate::node::keys::key_of;
use crate::quic::Purpose;

/// Datagrams read before they are delivered and other tasks get a turn.
const BURST_DATAGRAMS_MAX: usize = 256;

/// Delivers the datagrams that come while a connection is not direct, until it closes.
async fn read(node: &Node, link: &Link, path: &Path, key: KeyId) -> ConnectionError {
    loop {
        let first = match path.connection.read_datagram().await {
            Ok(first) => first,
            Err(reason) => return reason,
        };
        let arrived_at = Instant::now();
        let rest = std::iter::from_fn(|| path.connection.read_datagram().now_or_never()?.ok());
        let burst = std::iter::once(first).chain(rest).take(BURST_DATAGRAMS_MAX);
        let datagrams: Vec<_> = burst.filter(|datagram| !datagram.is_empty()).collect();
        let count = datagrams.len() as u32;
        if count > 0 {
            *link.used_at.lock() = arrived_at;
            let event = match link.purpose {
                Purpose::Tunnel => Event::Decrypted(datagrams, key),
                _ => Event::Datagrams { datagrams, arrived_at, key },
            };
            (node.deliver)(link.peer, event);
        }
        if !link.is_listed() {
            sleep(UNLISTED_DATAGRAM_SPACING * count).await;
        }
        tokio::task::consume_budget().await;
    }
}

/// Takes a connection into use, whichever end dialled it.
pub fn adopt(node: &Arc<Node>, link: &Arc<Link>, connection: Connection) {
    let Some(key) = key_of(&connection) else { return hang_up(&connection, "it has shown no key") };
    let is_accepted = node.open_keys.add(&node.deliver, link.peer, key);
    let (deliver, peer) = (node.deliver.clone(), link.peer);
    connection.set_sink(Box::new(move |mut datagrams, arrived_at| {
        datagrams.retain(|datagram| !datagram.is_empty());
        if !datagrams.is_empty() {
            deliver(peer, Event::Datagrams { datagrams, arrived_at, key });
        }
    }));
    link.tally.lock().add(connection.clone());
    let path = Arc::new(Path::new(connection, node.own_key(), is_accepted));
    let mut paths = link.paths.lock();
    if paths.is_empty() {
        match link.purpose {
            Purpose::Tunnel => info!(peer = link.peer, "linked through other replicas"),
            _ => info!(peer = link.peer, address = %path.connection.remote_address(), "linked"),
        }
    }
    if paths.len() == CONNECTIONS_MAX
        && let Some(stalest) = (1..paths.len()).min_by_key(|index| paths[*index].connection.heard_at())
    {
        hang_up(&paths.remove(stalest).connection, "replaced by a newer connection");
    }
    paths.push(path.clone());
    drop(paths);
    link.review(&node.deliver);
    let (node, link) = (node.clone(), link.clone());
    tokio::spawn(async move {
        let reason = read(&node, &link, &path, key).await;
        let mut paths = link.paths.lock();
        paths.retain(|other| !Arc::ptr_eq(other, &path));
        if paths.is_empty() && link.purpose == Purpose::Live {
            info!(peer = link.peer, %reason, "link lost");
        }
        drop(paths);
        link.review(&node.deliver);
        node.open_keys.remove(&node.deliver, link.peer, &path.is_accepted);
    });
}
