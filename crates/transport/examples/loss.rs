//! What error correction costs and buys, on a virtual clock.
//!
//!     cargo run --release -p quorumline-transport --example loss

use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use quorumline_transport::live::{Receiver, Sender};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const DATAGRAM_BYTES: usize = 1438;
/// IP, UDP, QUIC's header and tag, and the datagram frame.
const PACKET_OVERHEAD_BYTES: usize = 28 + 7 + 16 + 3;
const CALL_SPACING_MS: u64 = 3;
const MESSAGES: u64 = 2_000_000;

trait Code {
    fn send(&mut self, now: Instant, messages: Vec<Bytes>, datagrams: &mut Vec<Bytes>);
    fn receive(&mut self, now: Instant, datagram: Bytes, messages: &mut Vec<Bytes>);
}

struct Sliding(Sender, Receiver);

impl Code for Sliding {
    fn send(&mut self, now: Instant, mut messages: Vec<Bytes>, datagrams: &mut Vec<Bytes>) {
        datagrams.extend(self.0.send(now, &mut messages, DATAGRAM_BYTES));
    }

    fn receive(&mut self, now: Instant, datagram: Bytes, messages: &mut Vec<Bytes>) {
        self.1.handle_datagram(datagram, messages).unwrap();
        if let Some(report) = self.1.poll_report(now) {
            let report = self.1.handle_datagram(report, messages).unwrap().unwrap();
            self.0.handle_report(now, report);
        }
    }
}

// BLOCK
use quorumline_transport::live::packing::{Unpacker, pack};

/// Reed-Solomon over blocks that close at 64 symbols or after `delay`, each with `repairs(count)` repairs.
struct Block {
    delay: Duration,
    repairs: Box<dyn Fn(usize) -> usize>,
    open: Vec<Bytes>,
    due: Option<Instant>,
    end: u64,
    unpacker: Unpacker,
    sources: std::collections::BTreeMap<u64, Bytes>,
    held: (u64, Vec<(usize, Bytes)>),
}

fn padded(symbol: &[u8], length: usize) -> Vec<u8> {
    let mut symbol = symbol.to_vec();
    symbol.resize(length, 0);
    symbol
}

fn framed(count: usize, repairs: usize, index: usize, number: u64, body: &[u8]) -> Bytes {
    [&[count as u8, repairs as u8, index as u8], &number.to_be_bytes()[3..], body].concat().into()
}

impl Block {
    fn new(delay_ms: u64, repairs: impl Fn(usize) -> usize + 'static) -> Block {
        let (unpacker, sources, held) = Default::default();
        let (delay, repairs) = (Duration::from_millis(delay_ms), Box::new(repairs));
        Block { delay, repairs, open: Vec::new(), due: None, end: 0, unpacker, sources, held }
    }

    fn close(&mut self, datagrams: &mut Vec<Bytes>) {
        let (block, _) = (std::mem::take(&mut self.open), self.due.take());
        let (count, repairs) = (block.len(), (self.repairs)(block.len()));
        if repairs > 0 {
            let length = block.iter().map(Bytes::len).max().unwrap().next_multiple_of(2);
            let shards = reed_solomon_simd::encode(count, repairs, block.iter().map(|s| padded(s, length)));
            for (index, shard) in shards.unwrap().iter().enumerate() {
                datagrams.push(framed(count, repairs, index, self.end - count as u64, shard));
            }
        }
    }
}

impl Code for Block {
    fn send(&mut self, now: Instant, messages: Vec<Bytes>, datagrams: &mut Vec<Bytes>) {
        for symbol in pack(&messages, DATAGRAM_BYTES - 8) {
            datagrams.push(framed(0, 0, 0, self.end, &symbol));
            self.end += 1;
            self.open.push(symbol);
            self.due.get_or_insert(now + self.delay);
            if self.open.len() == 64 {
                self.close(datagrams);
            }
        }
        if self.due.is_some_and(|due| due <= now) {
            self.close(datagrams);
        }
    }

    fn receive(&mut self, _: Instant, mut datagram: Bytes, messages: &mut Vec<Bytes>) {
        let [count, repairs, index] = [(); 3].map(|()| usize::from(datagram.get_u8()));
        let (first, length) = (datagram.get_uint(5), datagram.len());
        if count == 0 {
            self.sources.insert(first, datagram.clone());
            if self.sources.len() > 128 {
                self.sources.pop_first();
            }
            return self.unpacker.unpack(first, datagram, messages).unwrap();
        }
        if self.held.0 != first {
            self.held = (first, Vec::new());
        }
        self.held.1.push((index, datagram));
        let have = self.sources.range(first..first + count as u64);
        let missing = count - have.clone().count();
        if (1..=self.held.1.len()).contains(&missing) {
            let have = have.map(|(number, symbol)| ((number - first) as usize, padded(symbol, length)));
            for (index, symbol) in
                reed_solomon_simd::decode(count, repairs, have, self.held.1.clone()).unwrap()
            {
                self.sources.insert(first + index as u64, symbol.clone().into());
                self.unpacker.unpack(first + index as u64, symbol.into(), messages).unwrap();
            }
        }
    }
}

/// The fewest repairs that leave a symbol lost with a chance under 1e-5, given the true rate of loss.
fn enough(count: usize, loss: f64) -> usize {
    let fails = |repairs: usize| {
        let others = count + repairs - 1;
        let choose = |k: usize| (0..k).map(|i| (others - i) as f64 / (i + 1) as f64).product::<f64>();
        let fewer =
            (0..repairs).map(|k| choose(k) * loss.powi(k as i32) * (1.0 - loss).powi((others - k) as i32));
        loss * (1.0 - fewer.sum::<f64>())
    };
    (1..).find(|repairs| fails(*repairs) <= 1e-5).unwrap()
}
// END

fn main() {
    println!("| MB/s | loss | code | messages lost | late by, ms: mean, p99 | overhead | CPU, ms a MB |");
    println!("|---|---|---|---|---|---|---|");
    for mb_per_s in [0.8, 8.0] {
        for loss in [0.001, 0.01, 0.05] {
            // BLOCK
            run("none", &mut Block::new(6, |_| 0), mb_per_s, loss);
            for delay_ms in [6, 18] {
                let table: Vec<_> = (0..=64).map(|count| enough(count.max(1), loss)).collect();
                let mut block = Block::new(delay_ms, move |count| table[count]);
                run(&format!("block, {delay_ms} ms"), &mut block, mb_per_s, loss);
            }
            // END
            let now = Instant::now();
            run("sliding", &mut Sliding(Sender::new(now), Receiver::new(now)), mb_per_s, loss);
        }
    }
}

/// Each call has a 200-byte status and batches of up to 8 KiB. A message starts with when it was sent.
fn run(name: &str, code: &mut impl Code, mb_per_s: f64, loss: f64) {
    let (mut random, start) = (ChaCha8Rng::seed_from_u64(1), Instant::now());
    let batch_bytes_mean = (mb_per_s * 1000.0) as usize * CALL_SPACING_MS as usize - 200;
    let (mut sent, mut received, mut message_bytes, mut wire_bytes, mut stop_ms) = (0, 0, 0, 0, 0);
    let (mut datagrams, mut delivered, mut delays) = (Vec::new(), Vec::new(), Vec::new());
    for ms in 0u64.. {
        let (now, mut messages) = (start + Duration::from_millis(ms), Vec::new());
        if sent < MESSAGES && ms % CALL_SPACING_MS == 0 {
            let bytes = random.random_range(0..=2 * batch_bytes_mean);
            for length in std::iter::repeat_n(8192, bytes / 8192).chain([(bytes % 8192).max(8), 200]) {
                let mut message = vec![7; length];
                message[..8].copy_from_slice(&ms.to_be_bytes());
                messages.push(message.into());
                (sent, message_bytes, stop_ms) = (sent + 1, message_bytes + length, ms + 100);
            }
        } else if ms > stop_ms {
            break;
        }
        code.send(now, messages, &mut datagrams);
        for datagram in datagrams.drain(..) {
            wire_bytes += datagram.len() + PACKET_OVERHEAD_BYTES;
            if !random.random_bool(loss) {
                code.receive(now, datagram, &mut delivered);
            }
        }
        received += delivered.len() as u64;
        delays.extend(
            delivered.drain(..).map(|mut message: Bytes| ms - message.get_u64()).filter(|late| *late > 0),
        );
    }
    delays.sort_unstable();
    println!(
        "| {mb_per_s} | {}% | {name} | {:.1e} | {:.1}, {} | {:.0}% | {:.1} |",
        loss * 100.0,
        (sent - received) as f64 / sent as f64,
        delays.iter().sum::<u64>() as f64 / delays.len().max(1) as f64,
        delays.get(delays.len() * 99 / 100).unwrap_or(&0),
        (wire_bytes as f64 / message_bytes as f64 - 1.0) * 100.0,
        start.elapsed().as_secs_f64() * 1e9 / message_bytes as f64,
    );
}
