//! Relays the UDP that followers and clients send to a client port, and the answers.
//!
//! Many callers share one route, and the port must be able to tell them apart. So the relay works as a NAT does:
//! each address that sends to it gets a *flow*, with a socket of its own towards the destination. Clients' shortcuts are
//! thousands, and are told apart by their tokens. So they share one flow, which saves the lab a socket and a timer for each.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use quorumline_network::{Carrier, Inbound, Kind, Time};
use quorumline_shortcut::token_of;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::mpsc;

use super::Wires;
use super::socket::{Burst, Socket};
use super::streams::Route;
use super::wires::Packet;
use crate::limits::{FLOW_BURSTS_MAX, FLOW_IDLE_MAX, RELAY_WAKE_INTERVAL_MIN};
use crate::scenario::Site;
use crate::timer::Timer;

const KIND: Kind = "clients' datagrams";

/// Relays what comes to `socket` along the route, until the network stops.
pub fn serve(route: Route, socket: Socket) -> Result<()> {
    let front = Arc::new(Inlet::new(socket)?);
    tokio::spawn(route.wires.stopped.clone().run_until_cancelled_owned(async move {
        let mut flows = HashMap::<Option<SocketAddr>, mpsc::Sender<Burst>>::new();
        loop {
            let burst = front.receive().await;
            let is_shortcut = !flows.contains_key(&Some(burst.from)) && token_in(&burst).is_some();
            let key = (!is_shortcut).then_some(burst.from);
            if flows.get(&key).is_none_or(mpsc::Sender::is_closed) {
                flows.retain(|_, flow| !flow.is_closed());
                flows.extend(start_flow(&route, &front, burst.from, is_shortcut).map(|flow| (key, flow)));
            }
            if flows.get(&key).is_none_or(|flow| flow.try_send(burst).is_err()) {
                route.wires.lock(route.from, route.to).tally.overrun += 1;
            }
        }
    }));
    Ok(())
}

fn token_in(burst: &Burst) -> Option<u64> {
    token_of(&burst.packets().next()?)
}

fn start_flow(
    route: &Route,
    front: &Arc<Inlet>,
    caller: SocketAddr,
    is_shared: bool,
) -> Result<mpsc::Sender<Burst>> {
    let _its_task_goes_there = route.wires.relay_thread().enter();
    let back = Arc::new(Inlet::new(Socket::bind(SocketAddr::new(caller.ip(), 0))?)?);
    let mut there = Way::new(route.from, route.to, back.clone());
    let mut home = Way::new(route.to, route.from, front.clone());
    let (destination, mut callers) = (route.destination, HashMap::new());
    let (wires, (flow, mut from_caller)) = (route.wires.clone(), mpsc::channel(FLOW_BURSTS_MAX));
    tokio::spawn(wires.stopped.clone().run_until_cancelled_owned(async move {
        let (mut timer, mut overruns) = (Timer::at_most_every(RELAY_WAKE_INTERVAL_MIN), 0);
        loop {
            let due = [&there, &home].into_iter().filter_map(|way| way.packets.next_wake()).min();
            tokio::select! {
                () = wires.wait(&mut timer, due) => {}
                Some(burst) = from_caller.recv() => {
                    callers.extend(token_in(&burst).filter(|_| is_shared).map(|token| (token, burst.from)));
                    there.accept(&wires, &burst);
                }
                burst = back.receive() => {
                    wires.lock(home.from, home.to).tally.overrun += u64::from(burst.overruns.saturating_sub(overruns));
                    overruns = overruns.max(burst.overruns);
                    home.accept(&wires, &burst);
                }
                () = tokio::time::sleep(FLOW_IDLE_MAX), if due.is_none() => return,
            }
            there.deliver(&wires, |_| destination);
            home.deliver(&wires, |packet| *token_of(packet).and_then(|token| callers.get(&token)).unwrap_or(&caller));
            // A busy flow must not keep its thread from the other tasks.
            tokio::task::consume_budget().await;
        }
    }));
    Ok(flow)
}

/// A socket that a task can wait for.
struct Inlet(AsyncFd<Socket>);

impl Inlet {
    fn new(socket: Socket) -> Result<Inlet> {
        #[allow(deprecated, reason = "it is sound for a type that owns its descriptor, as `Socket` does")]
        Ok(Inlet(AsyncFd::with_interest(socket, Interest::READABLE)?))
    }

    async fn receive(&self) -> Burst {
        thread_local!(static BUFFER: std::cell::RefCell<Vec<u8>> = vec![0; 1 << 16].into());
        loop {
            let mut ready = self.0.readable().await.expect("the runtime outlives its tasks");
            match BUFFER.with_borrow_mut(|buffer| self.0.get_ref().receive(buffer)) {
                Some(burst) => return burst,
                None => ready.clear_ready(),
            }
        }
    }
}

/// One direction of one flow.
struct Way {
    from: Site,
    to: Site,
    outlet: Arc<Inlet>,
    packets: Inbound<Packet>,
}

impl Way {
    fn new(from: Site, to: Site, outlet: Arc<Inlet>) -> Way {
        Way { from, to, outlet, packets: Inbound::default() }
    }

    fn accept(&mut self, wires: &Wires, burst: &Burst) {
        wires.send_burst(self.from, self.to, KIND, burst, &mut self.packets);
    }

    fn deliver(&mut self, mut wires: &Wires, destination: impl Fn(&[u8]) -> SocketAddr) {
        let (from, to, now) = (self.from, self.to, wires.now());
        let due = std::iter::from_fn(|| {
            self.packets.pop_due(now, |at, bytes| wires.land(at, from, to, KIND, bytes))
        });
        let (dues, packets): (Vec<Time>, Vec<Bytes>) =
            due.map(|(due, Packet { slip, bytes })| (due - slip, bytes)).unzip();
        if packets.is_empty() {
            return;
        }
        let mut runs = packets.chunk_by(|a, b| destination(a) == destination(b));
        let is_sent = runs.all(|run| self.outlet.0.get_ref().send(run, destination(&run[0])).is_ok());
        let (now, tally) = (wires.now(), &mut wires.lock(from, to).tally);
        match is_sent {
            true => dues.into_iter().for_each(|due| tally.lateness.record(now - due)),
            false => tally.overrun += dues.len() as u64,
        }
    }
}
