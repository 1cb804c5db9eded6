//! A transport with a [`Link`] to each peer, driven by one thread as the server drives them.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use quorumline_flow::{Class, Link, LinkStats};
use quorumline_transport::{Credentials, Event, PeerId, Request, Transport};

/// Messages up to this size are pushed, as statuses are. Longer ones wait for the link to pull them, as batches do.
const CONTROL_BYTES_MAX: usize = 200;
/// So many wait for one link. The oldest make room.
const WAITING_MAX: usize = 256;

enum Input {
    Event(PeerId, Event),
    Send(PeerId, Vec<Bytes>),
    Stop,
}

pub struct Messenger {
    transport: Transport,
    inputs: Sender<Input>,
    links: Arc<Mutex<BTreeMap<PeerId, Link>>>,
}

impl Messenger {
    pub fn start(
        address: SocketAddr,
        credentials: &Credentials,
        deliver: impl Fn(PeerId, Vec<Bytes>) + Send + 'static,
    ) -> (Messenger, tokio::sync::mpsc::Receiver<Request>) {
        let (epoch, (inputs, received)) = (Instant::now(), mpsc::channel());
        let events = inputs.clone();
        let post = move |peer, event| _ = events.send(Input::Event(peer, event));
        let (transport, requests) = Transport::start(address, credentials, post).unwrap();
        let messenger = Messenger { transport: transport.clone(), inputs, links: Arc::default() };
        let links = messenger.links.clone();
        std::thread::spawn(move || run(epoch, &transport, &links, &received, deliver));
        (messenger, requests)
    }

    /// Sends messages, where [`Transport::send`] sends datagrams.
    pub fn send(&self, to: PeerId, messages: Vec<Bytes>) {
        self.inputs.send(Input::Send(to, messages)).unwrap();
    }

    pub fn link_stats(&self, peer: PeerId) -> LinkStats {
        self.links.lock().get(&peer).map(Link::stats).unwrap_or_default()
    }
}

impl Deref for Messenger {
    type Target = Transport;

    fn deref(&self) -> &Transport {
        &self.transport
    }
}

impl Drop for Messenger {
    fn drop(&mut self) {
        _ = self.inputs.send(Input::Stop);
        self.transport.close();
    }
}

fn run(
    epoch: Instant,
    transport: &Transport,
    links: &Mutex<BTreeMap<PeerId, Link>>,
    inputs: &Receiver<Input>,
    deliver: impl Fn(PeerId, Vec<Bytes>),
) {
    let mut waiting = BTreeMap::<PeerId, VecDeque<Bytes>>::new();
    loop {
        let due = links.lock().values().filter_map(Link::next_transmit).min().unwrap_or(Duration::MAX);
        let input = inputs.recv_timeout(due.saturating_sub(epoch.elapsed()));
        let (now, mut links) = (epoch.elapsed(), links.lock());
        let mut control = BTreeMap::new();
        match input {
            Ok(Input::Stop) => return,
            Ok(Input::Send(to, messages)) => {
                let (short, long): (Vec<_>, _) =
                    messages.into_iter().partition(|message| message.len() <= CONTROL_BYTES_MAX);
                control.insert(to, short);
                let waiting = waiting.entry(to).or_default();
                waiting.extend(long);
                waiting.drain(..waiting.len().saturating_sub(WAITING_MAX));
            }
            Ok(Input::Event(peer, event)) => {
                let new_link = || Link::new(now, RandomState::new().hash_one(()) as u32);
                let link = links.entry(peer).or_insert_with(new_link);
                match event {
                    Event::Connected { datagram_bytes } => link.handle_connection(Some(datagram_bytes)),
                    Event::Disconnected => link.handle_connection(None),
                    Event::Datagrams { datagrams, arrived_at } => {
                        let mut messages = Vec::new();
                        for datagram in datagrams {
                            if let Err(error) =
                                link.handle_datagram(now, arrived_at - epoch, datagram, &mut messages)
                            {
                                transport.disconnect(peer, &error.to_string());
                            }
                        }
                        deliver(peer, messages);
                    }
                }
            }
            Err(_timeout) => {}
        }
        for (&peer, link) in links.iter_mut() {
            let datagrams = link.transmit(now, control.remove(&peer).unwrap_or_default(), |class| {
                waiting.get_mut(&peer).filter(|_| class == Class::Lane)?.pop_front()
            });
            if !datagrams.is_empty() {
                transport.send(peer, datagrams);
            }
        }
    }
}
