//! An asker and a source, over real links and a model of one wire each way.

mod neighbours;
mod requests;
mod speed;

use std::collections::VecDeque;

use quorumline_flow::{Class, Links, packet_bytes};
use quorumline_store::Request;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const STEP: Duration = Duration::from_millis(1);
const VERSION: ClusterVersion = ClusterVersion::OLDEST;
const ASKER: usize = 0;
const SOURCE: usize = 1;
/// What the store asks for at once: see its `Limits`.
const REQUESTS: u64 = 16;
const RESPONSE_BYTES: usize = 512 << 10;

fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

#[derive(Clone, Copy)]
struct Wire {
    round_trip: Duration,
    bytes_per_s: f64,
    /// Each packet is delayed by up to this much more, and may be overtaken.
    jitter: Duration,
    /// A delay that all packets share, and that is drawn anew in each 10 ms, as on a busy host.
    noise: Duration,
    packet_loss: f64,
    /// The share of whole messages that is lost after the link has repaired what it can.
    message_loss: f64,
}

const QUEUE_MAX: Duration = Duration::from_millis(200);
const WIRE: Wire = Wire {
    round_trip: Duration::from_millis(40),
    bytes_per_s: 5e6,
    jitter: Duration::ZERO,
    noise: Duration::ZERO,
    packet_loss: 0.0,
    message_loss: 0.0,
};

struct End {
    bulk: Bulk,
    links: Links<MemberId>,
    /// What its clock showed at the start.
    age: Duration,
    is_welcome: bool,
    /// When its outgoing wire will be idle, and the datagrams on their way to it.
    idle_at: Duration,
    inbound: BTreeMap<(Duration, u64), Bytes>,
}

impl End {
    fn new(name: u32, peer: usize, age: Duration) -> End {
        let mut links = Links::new(name << 8);
        links.handle_connected(age, MemberId(peer as u32), 1438);
        End {
            bulk: Bulk::new(name),
            links,
            age,
            is_welcome: true,
            idle_at: Duration::ZERO,
            inbound: BTreeMap::new(),
        }
    }
}

struct View<'a>(Duration, &'a Links<MemberId>, bool);

impl Peers for View<'_> {
    fn capacity(&self, _: MemberId) -> Option<Capacity> {
        self.1.capacities(self.0).next().map(|(_, capacity)| capacity)
    }

    fn may_catch_up(&self, _: MemberId) -> bool {
        self.2
    }

    fn may_serve(&self, _: MemberId) -> bool {
        self.2
    }
}

/// A request is the length of its response, in eight bytes, or else it is held for ever.
struct Pair {
    now: Duration,
    ends: [End; 2],
    wire: Wire,
    random: ChaCha8Rng,
    noise: Duration,
    packets: u64,
    next_id: u64,
    /// Each response that the source makes differs from all before it, in its every byte.
    answers: u8,
    /// The source's lane: its rate, its unsent batches, and how long each batch has waited to arrive.
    lane_bytes_per_s: f64,
    lane: VecDeque<Duration>,
    lane_waits: Vec<Duration>,
    /// The bytes of pieces that the source has sent, the sum of its wire's queue over all steps, and its wire's busy time.
    piece_bytes: usize,
    queued: Duration,
    busy: Duration,
}

/// Of one stretch of copying at full speed.
#[derive(Debug)]
struct Figures {
    /// The share of the time in which the wire was busy, and the share of its rate that the responses came at.
    used: f64,
    useful: f64,
    /// The pieces that were sent, over the bytes of the responses.
    sent: f64,
    queue_ms: f64,
}

impl Pair {
    fn new(wire: Wire) -> Pair {
        Self::with_ages(wire, [Duration::ZERO; 2])
    }

    /// Both ends have had the time to measure their link.
    fn with_ages(wire: Wire, ages: [Duration; 2]) -> Pair {
        let mut pair = Pair {
            now: Duration::ZERO,
            ends: [End::new(1, SOURCE, ages[0]), End::new(2, ASKER, ages[1])],
            wire,
            random: ChaCha8Rng::seed_from_u64(std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap())),
            noise: Duration::ZERO,
            packets: 0,
            next_id: 0,
            answers: 0,
            lane_bytes_per_s: 0.0,
            lane: VecDeque::new(),
            lane_waits: Vec::new(),
            piece_bytes: 0,
            queued: Duration::ZERO,
            busy: Duration::ZERO,
        };
        pair.run(ms(1000) + 4 * wire.round_trip);
        pair
    }

    fn ask_with(&mut self, bytes: Bytes) -> u64 {
        self.next_id += 1;
        let request = Request { id: self.next_id, peer: SOURCE as u32, bytes, retry: false };
        self.ends[ASKER].bulk.asker.ask(self.now + self.ends[ASKER].age, request);
        self.next_id
    }

    fn ask(&mut self, length: usize) -> u64 {
        self.ask_with(Bytes::copy_from_slice(&length.to_be_bytes()))
    }

    /// The next response's request and length, and how long it took.
    fn response(&mut self) -> (u64, Option<usize>, Duration) {
        let began = self.now;
        loop {
            if let Some((id, length)) = self.poll_response() {
                return (id, length, self.now - began);
            }
            assert!(self.now < began + ms(200_000), "no response");
            self.step();
        }
    }

    fn poll_response(&mut self) -> Option<(u64, Option<usize>)> {
        let response = self.ends[ASKER].bulk.asker.poll_response()?;
        let (id, body) = (response.id, response.into_body());
        let is_sound = |body: &Bytes| *body == pattern(body.len(), body.first().copied().unwrap_or(0));
        assert!(body.as_ref().is_none_or(is_sound), "pieces were mixed up");
        Some((id, body.map(|body| body.len())))
    }

    fn start_copy(&mut self) {
        (0..REQUESTS).for_each(|_| _ = self.ask(RESPONSE_BYTES));
    }

    /// Asks again after each response, as a store does.
    fn step_copy(&mut self) -> usize {
        let mut bytes = 0;
        self.step();
        while let Some((_, length)) = self.poll_response() {
            bytes += length.unwrap_or(0);
            self.ask(RESPONSE_BYTES);
        }
        bytes
    }

    fn copy(&mut self, seconds: u64) -> Figures {
        self.copy_while(seconds, |_, _| {})
    }

    /// `change` is called in each millisecond, with its number.
    fn copy_while(&mut self, seconds: u64, mut change: impl FnMut(&mut Wire, u64)) -> Figures {
        let mut bytes = 0;
        (self.piece_bytes, self.queued, self.busy, self.lane_waits) = Default::default();
        for ms in 0..1000 * seconds {
            change(&mut self.wire, ms);
            bytes += self.step_copy();
        }
        Figures {
            used: self.busy.as_secs_f64() / seconds as f64,
            useful: bytes as f64 / seconds as f64 / self.wire.bytes_per_s,
            sent: self.piece_bytes as f64 / bytes as f64,
            queue_ms: self.queued.as_secs_f64() / seconds as f64,
        }
    }

    fn run(&mut self, time: Duration) {
        (0..time.as_millis()).for_each(|_| self.step());
    }

    fn step(&mut self) {
        self.now += STEP;
        if self.now.as_millis().is_multiple_of(10) {
            self.noise = self.wire.noise.mul_f64(-(1.0 - self.random.random::<f64>()).ln());
        }
        self.lane.extend(
            (self.lane_bytes_per_s > 0.0 && self.now.as_millis().is_multiple_of(4)).then_some(self.now),
        );
        self.queued += self.ends[SOURCE].idle_at.saturating_sub(self.now);
        for me in [ASKER, SOURCE] {
            self.receive(me);
            self.send(me);
        }
    }

    fn receive(&mut self, me: usize) {
        let (end, from, mut messages) = (&mut self.ends[me], MemberId(1 - me as u32), Vec::new());
        let now = self.now + end.age;
        while let Some(first) = end.inbound.first_entry().filter(|first| first.key().0 <= self.now) {
            let ((at, _), datagram) = first.remove_entry();
            end.links.handle_datagram(now, from, at + end.age, datagram, &mut messages).unwrap();
        }
        for message in messages.iter().filter(|_| !self.random.random_bool(self.wire.message_loss)) {
            if is_bulk_message(message) {
                end.bulk.handle_message(now, from, message, &View(now, &end.links, end.is_welcome)).unwrap();
            } else if let Some(micros) = message.first_chunk() {
                self.lane_waits.push(self.now - Duration::from_micros(u64::from_be_bytes(*micros)));
            }
        }
        while let Some(Question { ticket, body }) = end.bulk.source.poll_question(now) {
            if let Ok(length) = body[..].try_into() {
                self.answers = self.answers.wrapping_add(1);
                end.bulk.source.handle_answer(ticket, pattern(usize::from_be_bytes(length), self.answers));
            }
        }
    }

    fn send(&mut self, me: usize) {
        let (end, to) = (&mut self.ends[me], MemberId(1 - me as u32));
        let (now, status) =
            (self.now + end.age, self.now.as_millis().is_multiple_of(8).then(|| "status".into()));
        let mut control =
            BTreeMap::from([(to, Control { messages: Vec::new(), status: Vec::from_iter(status) })]);
        end.bulk.tick(now, VERSION, &View(now, &end.links, end.is_welcome), &mut control);
        let source = |_, class| match class {
            Class::Bulk => {
                end.bulk.source.poll_piece(now, VERSION, to).inspect(|it| self.piece_bytes += it.len())
            }
            Class::Lane if me == SOURCE => {
                let mut batch = (self.lane.pop_front()?.as_micros() as u64).to_be_bytes().to_vec();
                batch.resize((self.lane_bytes_per_s / 250.0) as usize, 0);
                Some(batch.into())
            }
            _ => None,
        };
        for datagram in end.links.transmit(now, control, source).into_iter().flat_map(|it| it.into_bytes()) {
            let Wire { round_trip, bytes_per_s, jitter, packet_loss, .. } = self.wire;
            let idle_at = &mut self.ends[me].idle_at;
            if *idle_at < self.now + QUEUE_MAX && !self.random.random_bool(packet_loss) {
                let time = Duration::from_secs_f64(packet_bytes(&datagram) as f64 / bytes_per_s);
                *idle_at = self.now.max(*idle_at) + time;
                self.busy += time * u32::from(me == SOURCE);
                let mut at = *idle_at + round_trip / 2 + self.noise + jitter.mul_f64(self.random.random());
                let inbound = &mut self.ends[1 - me].inbound;
                if let Some(((last, _), _)) = inbound.last_key_value().filter(|_| !self.wire.noise.is_zero())
                {
                    at = at.max(*last);
                }
                self.packets += 1;
                inbound.insert((at, self.packets), datagram);
            }
        }
    }
}

/// Bytes that depend on their place and on the first of them, so that any mix-up shows.
fn pattern(length: usize, first: u8) -> Bytes {
    let cycle = Vec::from_iter((0..251u8).map(|index| index.wrapping_add(first)));
    Bytes::from(cycle.repeat(length.div_ceil(251))).slice(..length)
}
