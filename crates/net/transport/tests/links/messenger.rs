//! A transport with [`Links`] to each peer, driven by one thread as the server drives them.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use quorumline_flow::{Class, Control, LinkStats, Links};
use quorumline_transport::{Credentials, Event, PeerId, Transport};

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
    links: Arc<Mutex<Links<PeerId>>>,
}

impl Messenger {
    pub fn start(
        address: SocketAddr,
        credentials: &Credentials,
        deliver: impl Fn(PeerId, Vec<Bytes>) + Send + 'static,
    ) -> Messenger {
        let (epoch, (inputs, received)) = (Instant::now(), mpsc::channel());
        let events = inputs.clone();
        let post = move |peer, event| _ = events.send(Input::Event(peer, event));
        let transport = Transport::start(address, credentials, post).unwrap();
        let links = Arc::new(Mutex::new(Links::new(RandomState::new().hash_one(()) as u32)));
        let messenger = Messenger { transport: transport.clone(), inputs, links };
        let links = messenger.links.clone();
        std::thread::spawn(move || run(epoch, &transport, &links, &received, deliver));
        messenger
    }

    /// Sends messages, where [`Transport::send`] sends datagrams.
    pub fn send(&self, to: PeerId, messages: Vec<Bytes>) {
        self.inputs.send(Input::Send(to, messages)).unwrap();
    }

    pub fn link_stats(&self, peer: PeerId) -> LinkStats {
        self.links
            .lock()
            .stats()
            .into_iter()
            .find(|(id, _)| *id == peer)
            .map(|(_, stats)| stats)
            .unwrap_or_default()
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
    links: &Mutex<Links<PeerId>>,
    inputs: &Receiver<Input>,
    deliver: impl Fn(PeerId, Vec<Bytes>),
) {
    let mut waiting = BTreeMap::<PeerId, VecDeque<Bytes>>::new();
    loop {
        let due = links.lock().next_transmit().unwrap_or(Duration::MAX);
        let input = inputs.recv_timeout(due.saturating_sub(epoch.elapsed()));
        let (now, mut links) = (epoch.elapsed(), links.lock());
        let mut control = BTreeMap::new();
        match input {
            Ok(Input::Stop) => return,
            Ok(Input::Send(to, messages)) => {
                let (short, long): (Vec<_>, _) =
                    messages.into_iter().partition(|message| message.len() <= CONTROL_BYTES_MAX);
                control.insert(to, Control { messages: short, status: Vec::new() });
                let waiting = waiting.entry(to).or_default();
                waiting.extend(long);
                waiting.drain(..waiting.len().saturating_sub(WAITING_MAX));
            }
            Ok(Input::Event(peer, event)) => match event {
                Event::Connected { datagram_bytes } => links.handle_connected(now, peer, datagram_bytes),
                Event::Disconnected => links.handle_disconnected(peer),
                Event::Encrypted(_) | Event::Decrypted(..) | Event::Keys(_) => {}
                Event::Datagrams { datagrams, arrived_at, .. } => {
                    let mut messages = Vec::new();
                    for datagram in datagrams {
                        if let Err(error) =
                            links.handle_datagram(now, peer, arrived_at - epoch, datagram, &mut messages)
                        {
                            transport.disconnect(peer, &error.to_string());
                        }
                    }
                    deliver(peer, messages);
                }
            },
            Err(_timeout) => {}
        }
        let source = |peer, class| waiting.get_mut(&peer).filter(|_| class == Class::Lane)?.pop_front();
        for transmit in links.transmit(now, control, source) {
            transport.send(transmit.to, transmit.datagrams);
        }
    }
}
