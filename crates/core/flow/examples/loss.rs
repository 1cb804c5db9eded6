//! What error correction costs and buys, on a virtual clock.
//!
//!     cargo run --release -p quorumline-flow --example loss

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use quorumline_flow::Links;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const DATAGRAM_BYTES: usize = 1438;
/// IP, UDP, QUIC's header and tag, and the datagram frame.
const PACKET_OVERHEAD_BYTES: usize = 28 + 7 + 16 + 3;
const CALL_SPACING_MS: u64 = 3;
const MESSAGES: u64 = 2_000_000;

fn main() {
    println!("| MB/s | loss | messages lost | late by, ms: mean, p99 | overhead | CPU, ms a MB |");
    println!("|---|---|---|---|---|---|");
    for mb_per_s in [0.8, 8.0] {
        for loss in [0.001, 0.01, 0.05] {
            run(mb_per_s, loss);
        }
    }
}

/// Each call has a 200-byte status and batches of up to 8 KiB. A message starts with when it was sent.
fn run(mb_per_s: f64, loss: f64) {
    let (mut random, start, began) = (ChaCha8Rng::seed_from_u64(1), Duration::ZERO, Instant::now());
    let batch_bytes_mean = (mb_per_s * 1000.0) as usize * CALL_SPACING_MS as usize - 200;
    let (mut sent, mut received, mut message_bytes, mut wire_bytes, mut stop_ms) = (0, 0, 0, 0, 0);
    let [mut sender, mut receiver] = [1, 2].map(Links::new);
    sender.handle_connected(start, (), DATAGRAM_BYTES);
    receiver.handle_connected(start, (), DATAGRAM_BYTES);
    let mut messages = VecDeque::new();
    let (mut delivered, mut delays) = (Vec::new(), Vec::new());
    for ms in 0u64.. {
        let now = start + Duration::from_millis(ms);
        if sent < MESSAGES && ms % CALL_SPACING_MS == 0 {
            let bytes = random.random_range(0..=2 * batch_bytes_mean);
            for length in std::iter::repeat_n(8192, bytes / 8192).chain([(bytes % 8192).max(8), 200]) {
                let mut message = vec![7; length];
                message[..8].copy_from_slice(&ms.to_be_bytes());
                messages.push_back(message.into());
                (sent, message_bytes, stop_ms) = (sent + 1, message_bytes + length, ms + 100);
            }
        } else if ms > stop_ms {
            break;
        }
        let transmits = sender.transmit(now, BTreeMap::new(), |(), _| messages.pop_front());
        for datagram in transmits.into_iter().flat_map(|transmit| transmit.into_bytes()) {
            wire_bytes += datagram.len() + PACKET_OVERHEAD_BYTES;
            if !random.random_bool(loss) {
                receiver.handle_datagram(now, (), now, datagram, &mut delivered).unwrap();
            }
        }
        let transmits = receiver.transmit(now, BTreeMap::new(), |(), _| None);
        for report in transmits.into_iter().flat_map(|transmit| transmit.into_bytes()) {
            sender.handle_datagram(now, (), now, report, &mut Vec::new()).unwrap();
        }
        received += delivered.len() as u64;
        delays.extend(
            delivered.drain(..).map(|mut message: Bytes| ms - message.get_u64()).filter(|late| *late > 0),
        );
    }
    delays.sort_unstable();
    println!(
        "| {mb_per_s} | {}% |  {:.1e} | {:.1}, {} | {:.0}% | {:.1} |",
        loss * 100.0,
        (sent - received) as f64 / sent as f64,
        delays.iter().sum::<u64>() as f64 / delays.len().max(1) as f64,
        delays.get(delays.len() * 99 / 100).unwrap_or(&0),
        (wire_bytes as f64 / message_bytes as f64 - 1.0) * 100.0,
        began.elapsed().as_secs_f64() * 1e9 / message_bytes as f64,
    );
}
