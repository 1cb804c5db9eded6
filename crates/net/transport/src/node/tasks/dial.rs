//! Keeps a link connected: probes it, and dials while the peer does not answer.
//!
//! QUIC backs off exponentially within a handshake, so after a long cut an old attempt would wake up
//! late; yet any fixed limit on an attempt would never connect over a slower path. So attempts
//! overlap, with lifetimes of 1, 2, 1, 4, 1, 2, 1, 8... seconds: there is always a fresh one, always
//! a patient one, and only logarithmically many.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::{sleep, timeout};

use super::adopt::adopt;
use crate::link::path::{Path, is_suspect};
use crate::link::{Link, hang_up};
use crate::node::Node;
use crate::quic::{IDLE_TIMEOUT, Purpose};

const TICK: Duration = Duration::from_millis(250);
/// A connection that may yet come back makes dialling less urgent.
const REDIAL_SPACING: Duration = Duration::from_secs(1);
const ATTEMPT_LIFETIME_MIN: Duration = Duration::from_secs(1);
/// Silence, beyond two round trips, after which we probe, and after which we also dial.
const PROBE_AFTER: Duration = Duration::from_millis(250);
/// An idle link is probed this often, which also keeps address translators open.
const KEEP_ALIVE: Duration = Duration::from_secs(10);
const LOOKUP_SPACING: Duration = Duration::from_secs(2);
/// A tunnel that has carried nothing for this long is closed.
const TUNNEL_IDLE_MAX: Duration = Duration::from_secs(10);

/// Returns once the link is no longer needed.
pub async fn keep_connected(node: Arc<Node>, link: Arc<Link>) {
    let mut dialler = Dialler::default();
    loop {
        let is_tunnel = link.purpose == Purpose::Tunnel;
        if is_tunnel && link.used_at.lock().elapsed() > TUNNEL_IDLE_MAX {
            link.set_address(None);
            link.connections().iter().for_each(|connection| hang_up(connection, "no longer needed"));
        }
        link.review(&node.deliver);
        let (now, path, address) = (Instant::now(), link.current(), link.address.lock().clone());
        if let Some(path) = &path {
            probe(path, now);
        }
        match address {
            Some(address) if path.as_ref().is_none_or(|path| is_suspect(path, now)) => {
                // A tunnel's handshakes take their bytes from other members' links, which may be thin.
                if (path.is_none() && !is_tunnel)
                    || dialler.last_attempt.is_none_or(|last| now - last >= REDIAL_SPACING)
                {
                    dialler.attempt(&node, &link, &address).await;
                }
            }
            None if path.is_none() && node.forget_if_unused(&link) => return,
            _ => dialler = Dialler { lookup: dialler.lookup, ..Dialler::default() },
        }
        sleep(TICK).await;
    }
}

fn probe(path: &Path, now: Instant) {
    let round_trip = path.connection.rtt();
    let (silence, idle) = (path.silence(now), now - path.answered());
    if silence > IDLE_TIMEOUT {
        // After a one-way cut QUIC would not time out, and would remember our packets for ever.
        hang_up(&path.connection, "nothing that we send arrives");
    } else if silence > PROBE_AFTER + 2 * round_trip || idle > KEEP_ALIVE {
        // An empty datagram is never delivered, but it is acknowledged.
        path.handle_sent(now);
        path.connection.send_datagram(Bytes::new());
    }
}

/// Which of the addresses this attempt goes to, and its lifetime. Each address gets the whole sequence of lifetimes.
fn plan(attempt: u32, addresses: u32) -> (usize, Duration) {
    // Attempt 0 has the most trailing zeros, and so the longest lifetime. A slow path thus connects on the first try.
    let doublings = (attempt / addresses).trailing_zeros().min(10);
    ((attempt % addresses) as usize, ATTEMPT_LIFETIME_MIN * (1 << doublings))
}

/// One search for a connection. Dropping it abandons the attempts.
#[derive(Default)]
struct Dialler {
    attempts: JoinSet<()>,
    count: u32,
    last_attempt: Option<Instant>,
    last_lookup: Option<(Instant, String)>,
    /// A lookup holds a thread and cannot be cancelled, so it outlives the search, and a link has one at a time.
    lookup: Option<JoinHandle<()>>,
}

impl Dialler {
    async fn attempt(&mut self, node: &Arc<Node>, link: &Arc<Link>, name: &str) {
        while self.attempts.try_join_next().is_some() {}
        self.look_up(node, link, name).await;
        let addresses = link.resolved.lock().clone();
        let (index, lifetime) = plan(self.count, addresses.len().max(1) as u32);
        let Some(&address) = addresses.get(index) else { return };
        self.count = self.count.wrapping_add(1);
        self.last_attempt = Some(Instant::now());
        let (node, link) = (node.clone(), link.clone());
        self.attempts.spawn(async move {
            if let Ok(Some(connection)) =
                timeout(lifetime, node.connect(link.peer, address, link.purpose)).await
            {
                adopt(&node, &link, connection);
            }
        });
    }

    /// Until a lookup succeeds, the addresses from the last one stay. A slow one goes on beside our attempts.
    async fn look_up(&mut self, node: &Arc<Node>, link: &Arc<Link>, name: &str) {
        if self.lookup.as_ref().is_some_and(|lookup| !lookup.is_finished())
            || self
                .last_lookup
                .as_ref()
                .is_some_and(|(at, last)| last == name && at.elapsed() < LOOKUP_SPACING)
        {
            return;
        }
        self.last_lookup = Some((Instant::now(), name.into()));
        let lookup = self.lookup.insert(tokio::spawn(resolve(node.clone(), link.clone(), name.into())));
        _ = timeout(TICK, lookup).await;
    }
}

async fn resolve(node: Arc<Node>, link: Arc<Link>, name: String) {
    let found = tokio::net::lookup_host(&name).await;
    match found.map(|found| found.filter(|address| node.can_reach(*address)).collect::<Vec<_>>()) {
        Ok(found) if found.is_empty() => node.warn(&name, "it has only IPv6 addresses: listen on [::]"),
        Ok(found) => *link.resolved.lock() = found,
        Err(error) => node.warn(&name, &format!("cannot resolve it as host:port: {error}")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::quic::{self, Tls};
    use crate::{Authority, Identity};

    /// Lookups run on the runtime's blocking threads. With its only one taken, they hang as if the name server were silent.
    #[test]
    fn a_peer_is_dialled_at_its_last_address_while_the_lookup_of_its_name_hangs() {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_all().max_blocking_threads(1).build().unwrap().block_on(async {
            let credentials = Authority::generate("test").unwrap().issue_peer(1).unwrap();
            let Some(Identity::Peer { cluster, member }) = credentials.identity() else { unreachable!() };
            let tls = Tls::new(&credentials).unwrap();
            let endpoint = quic::bind(([127, 0, 0, 1], 0).into(), &credentials, &tls).unwrap();
            let node = Arc::new(Node::new(cluster, member, endpoint, tls, Arc::new(|_, _| {})));
            let peer = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
            let name = format!("localhost:{}", peer.local_addr().unwrap().port());
            let (link, mut first) = (Arc::new(Link::new(2, Purpose::Live)), Dialler::default());
            while first.count == 0 {
                first.attempt(&node, &link, &name).await;
                sleep(TICK).await;
            }

            let (_release, released) = std::sync::mpsc::channel::<()>();
            tokio::task::spawn_blocking(move || released.recv());
            let mut second = Dialler::default();
            _ = timeout(Duration::from_secs(10), second.attempt(&node, &link, &name)).await;
            assert_eq!(second.count, 1, "the attempt waits for the lookup");
        });
    }

    #[test]
    fn every_address_of_a_name_keeps_getting_patient_attempts() {
        for addresses in 1..=4 {
            for address in 0..addresses as usize {
                let mut later = (100..400).map(|attempt| plan(attempt, addresses));
                assert!(
                    later.any(|(index, lifetime)| index == address && lifetime >= Duration::from_secs(60))
                );
            }
        }
    }
}
