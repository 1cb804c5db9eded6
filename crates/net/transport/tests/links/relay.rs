//! A UDP relay between two addresses that delays, loses and caps what passes, in order unless told otherwise.

use std::collections::BTreeMap;
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, OnceLock, Weak, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// The longest that a packet waits at the cap before it is dropped.
const QUEUE_MAX: Duration = Duration::from_millis(100);

/// The conditions in one direction.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub delay: Duration,
    pub jitter: Duration,
    /// Jitter lets packets overtake each other.
    pub reorders: bool,
    pub loss: f64,
    pub mbit_s: Option<f64>,
    pub packet_bytes_max: Option<usize>,
}

impl Weather {
    pub fn round_trip_ms(ms: u64) -> Weather {
        Weather { delay: Duration::from_millis(ms) / 2, ..Weather::default() }
    }

    pub fn cut() -> Weather {
        Weather { loss: 1.0, ..Weather::default() }
    }
}

/// Copies of the packets that have reached the relay.
pub type Tape = Arc<Mutex<Vec<Vec<u8>>>>;

pub struct Relay {
    /// Where each end finds the other.
    pub addresses: [SocketAddr; 2],
    /// For what each end sends.
    weather: [Arc<Mutex<Weather>>; 2],
    tapes: [Arc<OnceLock<Tape>>; 2],
}

impl Relay {
    pub fn start(ends: [SocketAddr; 2], weather: Weather) -> Relay {
        let sockets = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let weather = [(); 2].map(|()| Arc::new(Mutex::new(weather)));
        let tapes: [Arc<OnceLock<Tape>>; 2] = Default::default();
        for (from, to) in [(0, 1), (1, 0)] {
            let (inlet, outlet) = (sockets[from].try_clone().unwrap(), sockets[to].try_clone().unwrap());
            let (in_flight, due) = mpsc::channel::<(Instant, Vec<u8>)>();
            let (weather, tape) = (Arc::downgrade(&weather[from]), tapes[from].clone());
            thread::spawn(move || schedule(&inlet, &weather, &tape, &in_flight, from as u64));
            thread::spawn(move || deliver(&due, &outlet, ends[to]));
        }
        Relay { addresses: sockets.map(|socket| socket.local_addr().unwrap()), weather, tapes }
    }

    /// From now on, keeps a copy of all that this end sends.
    pub fn record(&self, end: usize) -> Tape {
        self.tapes[end].get_or_init(Tape::default).clone()
    }

    pub fn set(&self, weather: Weather) {
        self.set_from(0, weather);
        self.set_from(1, weather);
    }

    pub fn set_from(&self, end: usize, weather: Weather) {
        *self.weather[end].lock() = weather;
    }
}

fn deliver(due: &mpsc::Receiver<(Instant, Vec<u8>)>, outlet: &UdpSocket, to: SocketAddr) {
    let mut in_flight = BTreeMap::new();
    for number in 0u64.. {
        let next = in_flight.keys().next().map(|&(arrival, _): &(Instant, u64)| arrival);
        match due
            .recv_timeout(next.map_or(Duration::MAX, |next| next.saturating_duration_since(Instant::now())))
        {
            Ok((arrival, packet)) => drop(in_flight.insert((arrival, number), packet)),
            Err(mpsc::RecvTimeoutError::Timeout) => {}
            Err(mpsc::RecvTimeoutError::Disconnected) => return,
        }
        while let Some(first) = in_flight.first_entry().filter(|first| first.key().0 <= Instant::now()) {
            let _ = outlet.send_to(&first.remove(), to);
        }
    }
}

fn schedule(
    inlet: &UdpSocket,
    weather: &Weak<Mutex<Weather>>,
    tape: &OnceLock<Tape>,
    in_flight: &mpsc::Sender<(Instant, Vec<u8>)>,
    seed: u64,
) {
    inlet.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    let _ = socket2::SockRef::from(inlet).set_recv_buffer_size(16 << 20);
    let (mut random, mut buffer, mut free_at) = (ChaCha8Rng::seed_from_u64(seed), [0; 2048], Instant::now());
    let mut last_arrival = free_at;
    while let Some(weather) = weather.upgrade() {
        let Ok(length) = inlet.recv(&mut buffer) else { continue };
        tape.get().inspect(|tape| tape.lock().push(buffer[..length].to_vec()));
        let (now, weather, packet_bytes) = (Instant::now(), *weather.lock(), length + 28);
        let is_too_large = packet_bytes > weather.packet_bytes_max.unwrap_or(1500);
        if is_too_large || free_at > now + QUEUE_MAX || random.random_bool(weather.loss) {
            continue;
        }
        let seconds = weather.mbit_s.map_or(0.0, |mbit_s| packet_bytes as f64 * 8e-6 / mbit_s);
        free_at = free_at.max(now) + Duration::from_secs_f64(seconds);
        let arrival = free_at + weather.delay + weather.jitter.mul_f64(random.random());
        last_arrival = if weather.reorders { arrival } else { arrival.max(last_arrival) };
        in_flight.send((last_arrival, buffer[..length].to_vec())).unwrap();
    }
}
