//! A client's connection: the shipped [`Shortcut`] at both ends, over the model of TCP and the links' datagrams.

use std::collections::VecDeque;

use quorumline_shortcut::{Crossed, Shortcut, Side};

use crate::tcp::{self, End, Status};
use crate::{Carrier, Inbound, Kind, Links, Site, Time, UDP_HEADER_BYTES};

/// The datagrams that wait in the socket of a process that does not run.
const SOCKET_DATAGRAMS_MAX: usize = 1024;
const TOKEN: u64 = 1;

/// [`Connection::advance`] plays the network and the kernels. Each process does its own part in [`Connection::run`], so one
/// that is paused neither acknowledges nor resends datagrams.
pub struct Connection {
    pub tcp: tcp::Connection,
    kind: Kind,
    /// By [`End`].
    hosts: [Host; 2],
    is_open: bool,
    advanced_to: Time,
}

struct Host {
    site: Site,
    shortcut: Shortcut,
    next_tick: Option<Time>,
    /// What is on its way to this end.
    tcp_bytes: VecDeque<u8>,
    datagrams: Inbound<Vec<u8>>,
    socket: Vec<Vec<u8>>,
}

impl Connection {
    pub fn connect(now: Time, client: Site, server: Site, kind: Kind, links: &mut Links) -> Connection {
        let host = |(site, side)| Host {
            site,
            shortcut: Shortcut::new(side, TOKEN, Crossed::default(), Crossed::default()),
            next_tick: None,
            tcp_bytes: VecDeque::new(),
            datagrams: Inbound::default(),
            socket: Vec::new(),
        };
        Connection {
            tcp: tcp::Connection::connect(now, client, server, kind, links),
            kind,
            hosts: [(client, Side::Client), (server, Side::Server)].map(host),
            is_open: false,
            advanced_to: now,
        }
    }

    /// The client has been given the token. Until then this is plain TCP.
    pub fn open(&mut self) {
        self.is_open = true;
    }

    pub fn shortcut(&self, end: End) -> &Shortcut {
        &self.hosts[end as usize].shortcut
    }

    /// Call [`Connection::run`] after changing it.
    pub fn shortcut_mut(&mut self, end: End) -> &mut Shortcut {
        &mut self.hosts[end as usize].shortcut
    }

    /// Whether a write would leave at once, or find room in a buffer.
    pub fn has_room(&self, from: End) -> bool {
        if self.is_open { self.shortcut(from).room() > 0 } else { self.tcp.room(from) > 0 }
    }

    /// Takes the datagrams that have arrived at one end, and sends what is due there.
    pub fn run(&mut self, now: Time, end: End, links: &mut Links) {
        let [host, peer] =
            self.hosts.get_disjoint_mut([end as usize, end.other() as usize]).expect("two ends");
        if self.tcp.status(end).has_ended() {
            return;
        }
        host.socket.drain(..).for_each(|datagram| _ = host.shortcut.handle_datagram(now, &datagram));
        let mut datagram = Vec::new();
        while self.is_open && host.shortcut.poll_datagram(now, &mut datagram) {
            let bytes = datagram.len() + UDP_HEADER_BYTES;
            if let Ok(landing) = links.send_udp(now, host.site, peer.site, self.kind, bytes) {
                peer.datagrams.push(landing, bytes, std::mem::take(&mut datagram));
            }
        }
        while self.tcp.room(end) > 0
            && let bytes @ [_, ..] = host.shortcut.tcp_output(now)
        {
            let count = bytes.len();
            peer.tcp_bytes.extend(bytes);
            self.tcp.write(now, end, count, links);
            host.shortcut.handle_tcp_written(count);
        }
        host.next_tick = host.shortcut.next_tick(now).filter(|_| self.is_open);
        assert!(host.next_tick.is_none_or(|tick| tick > now), "a shortcut has left work undone");
    }

    /// The bytes that one end can read. [`Shortcut::consume`] takes them.
    pub fn readable(&mut self, now: Time, at: End, links: &mut Links) -> &[u8] {
        let (host, count) = (&mut self.hosts[at as usize], self.tcp.readable(at));
        if host.shortcut.readable().is_empty() && count > 0 {
            let bytes = Vec::from_iter(host.tcp_bytes.drain(..count));
            host.shortcut.handle_tcp(now, &bytes).expect("both ends follow the protocol");
            self.tcp.read(now, at, count, links);
        }
        host.shortcut.readable()
    }

    pub fn advance(&mut self, now: Time, links: &mut Links) {
        self.tcp.advance(now, links);
        self.advanced_to = now;
        for end in End::BOTH {
            let (from, host) = (self.hosts[end.other() as usize].site, &mut self.hosts[end as usize]);
            let mut land = |at, bytes| links.land(at, from, host.site, self.kind, bytes);
            while let Some((_, datagram)) = host.datagrams.pop_due(now, &mut land) {
                host.socket.extend((host.socket.len() < SOCKET_DATAGRAMS_MAX).then_some(datagram));
            }
        }
    }

    pub fn next_wake(&self) -> Option<Time> {
        let of_end = |end: End| {
            let host = &self.hosts[end as usize];
            // A process that has let its tick pass is not running.
            let tick = host.next_tick.filter(|tick| *tick > self.advanced_to);
            [host.datagrams.next_wake(), tick.filter(|_| self.tcp.status(end) == Status::Open)]
        };
        End::BOTH.into_iter().flat_map(of_end).chain([self.tcp.next_wake()]).flatten().min()
    }
}

/// A [`Connection`] that carries messages of any type, each of which takes some bytes of the stream.
pub struct Channel<M> {
    pub connection: Connection,
    /// By the [`End`] that will receive them: each message, and how many of its bytes have not been read.
    messages: [VecDeque<(M, usize)>; 2],
}

impl<M> Channel<M> {
    pub fn new(connection: Connection) -> Channel<M> {
        Channel { connection, messages: Default::default() }
    }

    pub fn send(&mut self, now: Time, from: End, message: M, bytes: usize, links: &mut Links) {
        self.messages[from.other() as usize].push_back((message, bytes));
        self.connection.shortcut_mut(from).write(&vec![0; bytes]);
        self.connection.run(now, from, links);
    }

    /// The next whole message. An end runs only while it calls this, or sends.
    pub fn receive(&mut self, now: Time, at: End, links: &mut Links) -> Option<M> {
        self.connection.run(now, at, links);
        let messages = &mut self.messages[at as usize];
        loop {
            let bytes = self.connection.readable(now, at, links).len();
            let Some((_, unread)) = messages.front_mut().filter(|_| bytes > 0) else {
                self.connection.run(now, at, links);
                return None;
            };
            self.connection.shortcut_mut(at).consume(now, bytes.min(*unread));
            *unread = unread.saturating_sub(bytes);
            if *unread == 0 {
                return messages.pop_front().map(|(message, _)| message);
            }
        }
    }
}
