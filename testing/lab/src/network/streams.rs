//! Relays TCP with the link's delay, jitter and cap. Connecting costs a round trip. A cut in either
//! direction holds the stream, whose acknowledgements need both, and it resumes as soon as the cut ends.
//!
//! A stream is spared what only packets can suffer: loss, slow start and the back-off after a cut.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use tokio::io::AsyncWriteExt;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc};

use super::{Port, Subnet, Wires, listen};
use crate::limits::{BURST_BYTES_MAX, LINK_QUEUE_TIME_MAX, PACKET_BYTES_MAX, STREAM_WINDOW_BYTES};
use crate::scenario::Site;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Traffic {
    Clients,
    Peers,
}

/// One direction of the connections between two sites.
#[derive(Clone)]
struct Direction {
    wires: Arc<Wires>,
    from: Site,
    to: Site,
    traffic: Traffic,
}

pub fn relay_clients(wires: &Arc<Wires>, subnet: &Subnet, from: Site, to: Site) -> Result<()> {
    let listener = listen(subnet.route(from, to, Port::Client))?;
    relay_from(listener, wires, from, to, subnet.address(to, Port::Client));
    Ok(())
}

pub fn relay_from(listener: TcpListener, wires: &Arc<Wires>, from: Site, to: Site, destination: SocketAddr) {
    let outward = Direction { wires: wires.clone(), from, to, traffic: Traffic::Clients };
    tokio::spawn(wires.stopped.clone().run_until_cancelled_owned(accept(listener, destination, outward)));
}

pub fn relay_peer(wires: &Arc<Wires>, subnet: &Subnet, from: Site, to: Site, caller: TcpStream) {
    let outward = Direction { wires: wires.clone(), from, to, traffic: Traffic::Peers };
    let relaying = relay(caller, subnet.address(to, Port::Peer), outward);
    tokio::spawn(wires.stopped.clone().run_until_cancelled_owned(relaying));
}

async fn accept(listener: TcpListener, destination: SocketAddr, outward: Direction) {
    loop {
        match listener.accept().await {
            Ok((caller, _)) => {
                let relaying = relay(caller, destination, outward.clone());
                tokio::spawn(outward.wires.stopped.clone().run_until_cancelled_owned(relaying));
            }
            Err(_) => {
                outward.wires.lock(outward.from, outward.to).tally.overrun += 1;
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
    }
}

async fn relay(mut caller: TcpStream, destination: SocketAddr, outward: Direction) -> io::Result<()> {
    let back = Direction { from: outward.to, to: outward.from, ..outward.clone() };
    outward.arrive(outward.depart(0).await).await;
    let callee = TcpStream::connect(destination).await;
    back.arrive(back.depart(0).await).await;
    let mut callee = callee?;

    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.split(), callee.split());
    tokio::join!(outward.carry(from_caller, to_callee), back.carry(from_callee, to_caller));
    Ok(())
}

impl Direction {
    /// Carries the stream, and then its end.
    async fn carry(&self, source: ReadHalf<'_>, mut sink: WriteHalf<'_>) {
        let window = Semaphore::new(STREAM_WINDOW_BYTES);
        // Bounded by the window.
        let (departures, mut in_flight) = mpsc::unbounded_channel();
        let sending = async {
            while let Some(piece) = self.read(&source).await {
                let Ok(room) = window.acquire_many(piece.len() as u32).await else { break };
                let _ = departures.send((self.depart(piece.len()).await, Some((piece, room))));
            }
            let _ = departures.send((self.depart(0).await, None));
            std::future::pending().await
        };
        let receiving = async {
            while let Some((due, piece)) = in_flight.recv().await {
                self.arrive(due).await;
                let Some((piece, _room)) = piece else { break };
                sink.write_all(&piece).await?;
            }
            sink.shutdown().await
        };
        // Either end may be gone by now, and then there is nobody to tell.
        let _ = tokio::select! { ended = sending => ended, ended = receiving => ended };
    }

    /// The next bytes to send; on a thin link, few enough not to hog its queue.
    async fn read(&self, source: &ReadHalf<'_>) -> Option<Bytes> {
        loop {
            source.readable().await.ok()?;
            let cap = self.wires.lock(self.from, self.to).link.conditions.bytes_per_s;
            let share =
                cap.map_or(usize::MAX, |rate| (rate * LINK_QUEUE_TIME_MAX.as_secs_f64() / 10.0) as usize);
            let mut piece = Vec::with_capacity(share.clamp(PACKET_BYTES_MAX, BURST_BYTES_MAX));
            match source.try_read_buf(&mut piece) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(_) | Ok(0) => return None,
                Ok(_) => return Some(Bytes::copy_from_slice(&piece)),
            }
        }
    }

    /// Waits until the link takes `bytes`, and says when they are due.
    async fn depart(&self, bytes: usize) -> Instant {
        loop {
            self.outlast_cut().await;
            let retry_at = {
                let mut wire = self.wires.lock(self.from, self.to);
                match wire.link.send_stream(Instant::now(), bytes) {
                    Ok(due) => {
                        wire.tally.peer_bytes +=
                            if self.traffic == Traffic::Peers { bytes as u64 } else { 0 };
                        return due;
                    }
                    Err(retry_at) => retry_at,
                }
            };
            self.wires.alarm.sleep_until(retry_at).await;
        }
    }

    /// Waits until what was due at `due` has arrived. If a cut took it, it makes the trip again.
    async fn arrive(&self, mut due: Instant) {
        // What is overdue already was held up by its receiver, or by a cut.
        let on_time = due >= Instant::now();
        self.wires.alarm.sleep_until(due).await;
        if on_time {
            self.wires.lock(self.from, self.to).tally.lateness.record(due.elapsed());
        }
        while self.is_cut() {
            due = self.depart(0).await;
            self.wires.alarm.sleep_until(due).await;
        }
    }

    async fn outlast_cut(&self) {
        if self.is_cut() {
            let _ = self.wires.changes.subscribe().wait_for(|()| !self.is_cut()).await;
        }
    }

    fn is_cut(&self) -> bool {
        let is_cut = |from, to| self.wires.lock(from, to).link.conditions.is_cut();
        is_cut(self.from, self.to) || is_cut(self.to, self.from)
    }
}
