//! Which thread reads and writes the peer port.
//!
//! Usually `core` does. While that is [nearly full](quorumline_driver::Workload), it lends the port to the `wire` thread for one turn
//! at a time. `wire` then encrypts and sends what the last turn has yielded, and reads the next turn's datagrams into the mailbox.
//! The port has one user at a time, so datagrams keep their order, and no more than one turn's ever wait.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{Builder, Scope};

use quorumline_replica::Transmit;
use quorumline_transport::{PeerId, Reader, Transport};

type Transmits = VecDeque<Transmit>;

pub struct PeerPort<'a> {
    transport: &'a Transport,
    /// `None` while it is lent.
    reader: Option<&'a mut Reader>,
    loans: SyncSender<(&'a mut Reader, Transmits)>,
    returns: Receiver<(&'a mut Reader, bool)>,
    /// Whether the last read left nothing in the socket.
    pub is_emptied: bool,
}

impl<'a> PeerPort<'a> {
    /// Starts the `wire` thread, which ends when this is dropped.
    pub fn new(scope: &'a Scope<'a, '_>, transport: &'a Transport, reader: &'a mut Reader) -> Self {
        let (loans, lent) = sync_channel::<(&mut Reader, Transmits)>(1);
        let (returned, returns) = sync_channel(1);
        let wire = move || {
            for (reader, mut transmits) in lent {
                send(transport, &mut transmits);
                let is_emptied = reader.read();
                _ = returned.send((reader, is_emptied));
            }
        };
        Builder::new().name("wire".into()).spawn_scoped(scope, wire).expect("the system can start a thread");
        Self { transport, reader: Some(reader), loans, returns, is_emptied: false }
    }

    /// Reads what has arrived and returns the port, unless it is lent.
    pub fn read(&mut self) -> Option<&Reader> {
        let reader = self.reader.as_deref_mut()?;
        self.is_emptied = reader.read();
        Some(reader)
    }

    /// Waits for the port if it is lent, and sends these. If the caller `is_busy`, it lends the port for that.
    ///
    /// Only the turn that has taken in a peer's new `keys` may write to them, and the last one's datagrams may be leaving until then.
    pub fn send(&mut self, transmits: &mut Transmits, keys: &[(PeerId, Vec<u64>)], is_busy: bool) {
        let reader = self.reader.take().unwrap_or_else(|| {
            let reader;
            (reader, self.is_emptied) = self.returns.recv().expect("a panic ends the process");
            reader
        });
        keys.iter().for_each(|(peer, keys)| self.transport.accept_keys(*peer, keys));
        if is_busy && !transmits.is_empty() {
            _ = self.loans.send((reader, std::mem::take(transmits)));
        } else {
            send(self.transport, transmits);
            self.reader = Some(reader);
        }
    }
}

fn send(transport: &Transport, transmits: &mut Transmits) {
    transmits.drain(..).for_each(|transmit| transport.send(transmit.to.0, transmit.datagrams));
}
