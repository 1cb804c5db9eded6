//! Calibration. Throughout a run an echo crosses every link and returns, through the same sockets and
//! threads as the replicas' packets. Whatever it takes beyond the scenario's round trip is the lab's error.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;

use super::{Port, Subnet, Wires};
use crate::host;

/// Each site sends one echo this often, to each of the others in turn.
const PERIOD: Duration = Duration::from_millis(25);
const OUTWARD: u8 = 0;
const RETURNING: u8 = 1;

pub fn start(wires: &Arc<Wires>, subnet: &Subnet) -> Result<()> {
    for site in 0..wires.layout.sites.len() {
        let socket = UdpSocket::bind(subnet.address(site, Port::Echo))?;
        socket.set_read_timeout(Some(PERIOD))?;
        let round_trip = |to: usize| Duration::from_secs_f64(wires.layout.rtt_ms[site][to] / 1e3);
        let links: Vec<_> = (wires.pairs().filter(|&(from, _)| from == site))
            .map(|(from, to)| (subnet.route(from, to, Port::Peer), round_trip(to)))
            .collect();
        let wires = wires.clone();
        host::spawn_punctual(&format!("echo {site}"), move || serve(&wires, &socket, &links))?;
    }
    Ok(())
}

/// An echo is its direction, then the time at which it ought to be back.
fn serve(wires: &Wires, socket: &UdpSocket, links: &[(SocketAddr, Duration)]) {
    let start = Instant::now();
    let mut next_send = start;
    for &(route, round_trip) in links.iter().cycle().take_while(|_| !wires.stopped.is_cancelled()) {
        let mut echo = [OUTWARD; 17];
        echo[1..].copy_from_slice(&(start.elapsed() + round_trip).as_nanos().to_le_bytes());
        let _ = socket.send_to(&echo, route);

        next_send += PERIOD;
        while Instant::now() < next_send {
            let Ok((_, from)) = socket.recv_from(&mut echo) else { continue };
            let [direction, due @ ..] = echo;
            if direction == OUTWARD {
                echo[0] = RETURNING;
                let _ = socket.send_to(&echo, from);
            } else {
                let due = Duration::from_nanos(u128::from_le_bytes(due) as u64);
                wires.echoes.lock().record(start.elapsed().abs_diff(due));
            }
        }
    }
}
