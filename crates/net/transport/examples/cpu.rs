//! The CPU that one replica's transport takes with six peers, each sent and sending so many MB/s. Linux only.
//!
//!     cargo run --release -p quorumline-transport --example cpu -- MB_PER_S LOSS

#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/links/messenger.rs"]
mod messenger;
#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/links/relay.rs"]
mod relay;

use std::time::{Duration, Instant};

use bytes::Bytes;
use messenger::Messenger;
use quorumline_transport::Authority;
use relay::{Relay, Weather};

const CALL_SPACING: Duration = Duration::from_millis(3);
const SECONDS: u32 = 10;

fn main() {
    let argument = |index| std::env::args().nth(index).and_then(|text| text.parse::<f64>().ok());
    let (mb_per_s, loss) = argument(1).zip(argument(2)).expect("give MB/s and loss, such as 0.8 0.01");
    let authority = Authority::generate("test").unwrap();
    let start = |member| {
        Messenger::start(([127, 0, 0, 1], 0).into(), &authority.issue_peer(member).unwrap(), |_, _| {})
    };
    let hub = start(0);
    // All threads but the first are the hub's: two run its transport, and one its links.
    let tasks = std::fs::read_dir("/proc/self/task").unwrap();
    let hub_threads: Vec<_> = tasks.skip(1).map(|task| task.unwrap().path()).collect();
    let peers: Vec<_> = (1..=6).map(start).collect();
    let weather = Weather { loss, jitter: Duration::from_millis(2), ..Weather::round_trip_ms(100) };
    let relays: Vec<_> =
        peers.iter().map(|peer| Relay::start([hub.local_address(), peer.local_address()], weather)).collect();
    hub.set_peers((1..).zip(relays.iter().map(|relay| relay.addresses[0].to_string())));
    for (peer, relay) in peers.iter().zip(&relays) {
        peer.set_peers([(0, relay.addresses[1].to_string())]);
    }

    let batch = Bytes::from(vec![7; (mb_per_s * 1e6 * CALL_SPACING.as_secs_f64()) as usize]);
    let messages: Vec<_> = batch.chunks(8192).map(|chunk| batch.slice_ref(chunk)).collect();
    let mut due = Instant::now();
    let end = due + Duration::from_secs(SECONDS.into());
    while due < end {
        for peer in &peers {
            hub.send(peer.member(), messages.clone());
            peer.send(0, messages.clone());
        }
        due += CALL_SPACING;
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
    }

    let schedules =
        hub_threads.iter().map(|thread| std::fs::read_to_string(thread.join("schedstat")).unwrap());
    let nanos: f64 =
        schedules.map(|schedule| schedule.split(' ').next().unwrap().parse::<f64>().unwrap()).sum();
    let stats = hub.stats();
    let sent = stats.iter().map(|link| link.sent_bytes).sum::<u64>() as f64;
    let received = stats.iter().map(|link| link.received_bytes).sum::<u64>() as f64;
    let [cores, sent, received] =
        [nanos / 1e9, sent / 1e6, received / 1e6].map(|total| total / f64::from(SECONDS));
    println!("{cores:.2} cores; {sent:.1} MB/s out and {received:.1} MB/s in, as packets");
}
