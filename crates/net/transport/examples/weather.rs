//! Real transports on loopback under the weather that they are built for, a line a second.
//!
//!     cargo run --release -p quorumline-transport --example weather -- CASE

#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/links/messenger.rs"]
mod messenger;
#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/links/relay.rs"]
mod relay;

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use messenger::Messenger;
use parking_lot::Mutex;
use quorumline_transport::Authority;
use relay::{Relay, Weather};

const CALL_SPACING: Duration = Duration::from_millis(3);
const STATUS_BYTES: usize = 200;

struct Case {
    live_mb_per_s: f64,
    /// Seconds of each weather, in turn.
    phases: Vec<(u64, Weather)>,
}

fn case(name: &str) -> Option<Case> {
    let ocean =
        Weather { jitter: Duration::from_millis(5), mbit_s: Some(200.0), ..Weather::round_trip_ms(200) };
    let (calm, lossy) = (Weather::round_trip_ms(80), Weather { loss: 0.01, ..ocean });
    let between = |seconds, weather| vec![(3, calm), (seconds, weather), (8, calm)];
    let (live_mb_per_s, phases) = match name {
        "lossy" => (0.8, vec![(20, lossy)]),
        "tenfold" => (8.0, vec![(20, lossy)]),
        "spike" => (0.8, between(8, Weather::round_trip_ms(3000))),
        "blackout" => (8.0, between(900, Weather::cut())),
        "thin" => (0.8, between(15, Weather { mbit_s: Some(2.0), ..calm })),
        "very-lossy" => (0.8, between(15, Weather { loss: 0.3, ..calm })),
        "very-thin" => (0.8, between(15, Weather { mbit_s: Some(0.25), ..calm })),
        "very-slow" => (0.008, vec![(60, Weather::round_trip_ms(30_000))]),
        _ => return None,
    };
    Some(Case { live_mb_per_s, phases })
}

/// What arrived in one second.
#[derive(Default)]
struct Seen {
    status_delays: Vec<Duration>,
    first_status: Option<Instant>,
    live_bytes: usize,
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let case = std::env::args().nth(1).and_then(|name| case(&name)).expect("name one of the cases");
    let (authority, seen, zero) =
        (Authority::generate("test").unwrap(), Arc::new(Mutex::new(Seen::default())), Instant::now());
    let sink = seen.clone();
    let deliver = move |_, messages: Vec<Bytes>| {
        let mut seen = sink.lock();
        seen.live_bytes += messages.iter().map(Bytes::len).sum::<usize>();
        for mut status in messages.into_iter().filter(|message| message.len() == STATUS_BYTES) {
            seen.status_delays.push(zero.elapsed() - Duration::from_micros(status.get_u64()));
            seen.first_status.get_or_insert_with(Instant::now);
        }
    };
    let any = ([127, 0, 0, 1], 0).into();
    let source = Messenger::start(any, &authority.issue_peer(1).unwrap(), |_, _| {});
    let target = Messenger::start(any, &authority.issue_peer(2).unwrap(), deliver);
    let (source, target) = (Arc::new(source), Arc::new(target));
    let relay = Relay::start([source.local_address(), target.local_address()], case.phases[0].1);
    source.set_peers([(2, relay.addresses[0].to_string())]);
    target.set_peers([(1, relay.addresses[1].to_string())]);

    tokio::spawn(send(source.clone(), 2, case.live_mb_per_s, zero));
    tokio::spawn(send(target.clone(), 1, case.live_mb_per_s, zero));
    for (seconds, weather) in case.phases {
        relay.set(weather);
        println!("-- {seconds} s of {weather:?}");
        for _ in 0..seconds {
            print_second(&source, &seen).await;
        }
    }
}

async fn send(from: Arc<Messenger>, to: u32, mb_per_s: f64, zero: Instant) {
    let batch_bytes = ((mb_per_s * 1e6 * CALL_SPACING.as_secs_f64()) as usize).saturating_sub(STATUS_BYTES);
    let (batch, mut ticks) = (Bytes::from(vec![7; batch_bytes]), tokio::time::interval(CALL_SPACING));
    loop {
        ticks.tick().await;
        let mut status = vec![0; STATUS_BYTES];
        status[..8].copy_from_slice(&(zero.elapsed().as_micros() as u64).to_be_bytes());
        from.send(
            to,
            batch.chunks(8192).map(|chunk| batch.slice_ref(chunk)).chain([status.into()]).collect(),
        );
    }
}

async fn print_second(source: &Messenger, seen: &Mutex<Seen>) {
    let (start, before) = (Instant::now(), source.stats().remove(0));
    tokio::time::sleep(Duration::from_secs(1)).await;
    let (mut seen, after) = (std::mem::take(&mut *seen.lock()), source.stats().remove(0));
    seen.status_delays.sort();
    let count = seen.status_delays.len();
    let delay_ms =
        |percent: usize| seen.status_delays.get(count * percent / 100).map_or(0, Duration::as_millis);
    println!(
        "statuses {count:3} (first at {:3} ms), delay p50 {:4} p99 {:4} ms; live {:.2} MB; \
         sent {:.2} MB, capacity {:.2} MB, loss {:.3}, connections {}",
        seen.first_status.map_or(0, |first| (first - start).as_millis()),
        delay_ms(50),
        delay_ms(99),
        seen.live_bytes as f64 / 1e6,
        (after.sent_bytes - before.sent_bytes) as f64 / 1e6,
        source.link_stats(2).capacity_bytes_per_s / 1e6,
        source.link_stats(2).loss,
        after.connections_opened,
    );
}
