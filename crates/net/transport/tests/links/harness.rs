//! Transports to test with, and ways to wait for what they do.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use quorumline_transport::{Authority, Credentials, LinkStats, PeerId};

use crate::messenger::Messenger;
use crate::relay::{Relay, Weather};

/// Only so that a broken test ends. Nothing should come near it.
pub const FOR_EVER: Duration = Duration::from_secs(90);

pub struct Peer {
    pub transport: Messenger,
    pub inbox: Arc<Mutex<Vec<(PeerId, Bytes)>>>,
}

impl Peer {
    pub fn start(credentials: &Credentials) -> Peer {
        Peer::start_at(([127, 0, 0, 1], 0).into(), credentials)
    }

    pub fn start_at(address: SocketAddr, credentials: &Credentials) -> Peer {
        let inbox = Arc::new(Mutex::new(Vec::new()));
        let sink = inbox.clone();
        let deliver =
            move |from, messages: Vec<Bytes>| sink.lock().extend(messages.into_iter().map(|m| (from, m)));
        let transport = Messenger::start(address, credentials, deliver);
        Peer { transport, inbox }
    }

    pub fn dial(&self, other: &Peer) {
        self.transport.set_peers([(other.transport.member(), other.transport.local_address().to_string())]);
    }

    /// Of its only link.
    pub fn stats(&self) -> LinkStats {
        self.transport.stats().pop().unwrap_or_default()
    }

    /// Repeats a message until it arrives.
    pub async fn reach(&self, other: &Peer, text: &'static str) {
        let expected = (self.transport.member(), Bytes::from(text));
        until(text, || {
            self.transport.send(other.transport.member(), vec![Bytes::from(text)]);
            other.inbox.lock().contains(&expected)
        })
        .await;
    }
}

/// Members 1 and 2, which dial each other through a relay.
pub struct Pair {
    pub authority: Authority,
    pub one: Peer,
    pub two: Peer,
    pub relay: Relay,
}

impl Pair {
    pub async fn connect(weather: Weather) -> Pair {
        let authority = Authority::generate("test").unwrap();
        let [one, two] = [1, 2].map(|member| Peer::start(&authority.issue_peer(member).unwrap()));
        let relay = Relay::start([one.transport.local_address(), two.transport.local_address()], weather);
        one.transport.set_peers([(2, relay.addresses[0].to_string())]);
        two.transport.set_peers([(1, relay.addresses[1].to_string())]);
        tokio::join!(one.reach(&two, "hello"), two.reach(&one, "hello"));
        one.inbox.lock().clear();
        two.inbox.lock().clear();
        Pair { authority, one, two, relay }
    }
}

/// Calls `is_done` every few milliseconds until it says yes.
pub async fn until(what: &str, mut is_done: impl FnMut() -> bool) {
    let wait = async {
        while !is_done() {
            tokio::time::sleep(Duration::from_millis(3)).await;
        }
    };
    tokio::time::timeout(FOR_EVER, wait).await.unwrap_or_else(|_| panic!("never happened: {what}"));
}

/// Bytes that depend on their length, so that any mix-up shows.
pub fn pattern(length: usize) -> Bytes {
    (0..length).map(|index| ((index * 31 + length) % 251) as u8).collect()
}
