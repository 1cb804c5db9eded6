//! A cluster and its clients, up to the loss of its majority. The real machine applies real batches, in slots that are drawn at random.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use quorumline_agreement::{Checkpoint, Cut, Incarnation, Member, MemberId, Members, Prefix, Scribe};
use quorumline_state::*;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

pub const LANES: usize = 3;
const CLIENTS: usize = 8;
pub const RIGHTS: &str = ".rights/tenant";

#[derive(Clone)]
pub struct State {
    pub machine: Machine,
    pub ledger: MemoryLedger,
}

impl State {
    pub fn value(&self, key: &[u8]) -> Option<Bytes> {
        self.ledger.keys.get(key).and_then(|it| it.value.clone())
    }

    pub fn apply(&mut self, request: &Request) -> Outcome {
        let command = request.encode_at(self.machine.cluster_version()).1;
        self.machine.apply(&command, &mut self.ledger).unwrap().unwrap().outcome
    }
}

/// What a client has sent and been told.
pub struct Call {
    pub request: Request,
    pub began_ms: u64,
    pub copies: usize,
    /// The slot in which it got its outcome, that, and its entries.
    pub applied: Option<(u64, Outcome, Vec<Entry>)>,
    pub answered_ms: Option<u64>,
    is_given_up: bool,
}

pub struct Record {
    pub bytes: Bytes,
    pub at_ms: u64,
    /// `None` for a decision.
    pub lane: Option<usize>,
    /// The calls of which it has a part. Those of one batch have one number, which is the slot in a decision.
    pub calls: Vec<usize>,
    pub number: u64,
}

#[derive(Default)]
struct Client {
    id: Option<RequestId>,
    waits: Option<(usize, u64)>,
    token: Option<u64>,
}

pub struct World {
    pub rng: ChaCha8Rng,
    /// Its clients also upload, and delete in transactions and each other's keys. Its survivors have heard how far they lag.
    pub is_varied: bool,
    pub now_ms: u64,
    pub state: State,
    pub calls: Vec<Call>,
    /// Those of the present cluster.
    pub records: Vec<Record>,
    /// The state after each of its slots, and when that was decided.
    pub slots: Vec<(State, Checkpoint, u64)>,
    clients: [Client; CLIENTS],
    /// The copies that are under way: when and where each arrives, and its call.
    copies: Vec<(u64, usize, usize)>,
}

fn bytes(text: impl Into<String>) -> Bytes {
    text.into().into()
}

impl World {
    pub fn new(rng: ChaCha8Rng, version: ClusterVersion) -> Self {
        let mut state = State { machine: Machine::default(), ledger: MemoryLedger::default() };
        state.machine.adopt_cluster_version(version).unwrap();
        let (calls, records, slots, clients, copies) = Default::default();
        Self {
            rng,
            is_varied: false,
            now_ms: 1_800_000_000_000,
            state,
            calls,
            records,
            slots,
            clients,
            copies,
        }
    }

    /// Founds a cluster on the present state, and runs it.
    pub fn run(&mut self, for_ms: u64) {
        let member = |id| {
            let [name, peer_address, client_address] = Default::default();
            Member { id: MemberId(id), name, peer_address, client_address, disk: None }
        };
        let genesis =
            Checkpoint::genesis(Members { version: 0, list: (0..LANES as u32).map(member).collect() });
        let version = self.state.machine.cluster_version();
        let mut scribe = Scribe::new(genesis.clone(), version);
        (self.records, self.slots) = (Vec::new(), vec![(self.state.clone(), genesis, self.now_ms)]);
        // In one room, or across regions.
        let delay_ms_max = [1, 4, 60][self.rng.random_range(0..3)];
        let delays_ms = [(); LANES].map(|()| self.rng.random_range(0..delay_ms_max));
        let (mut stamped_ms, mut ends, mut arrived) =
            ([0; LANES], Vec::<(u64, Prefix)>::new(), Cut::default());
        let (pace, mut answers) = (self.rng.random_range(0.02..0.3), Vec::new());
        for _ in 0..for_ms {
            self.now_ms += 1;
            let now = self.now_ms;
            for (_, call) in answers.extract_if(.., |(at, _): &mut (u64, usize)| *at <= now) {
                let call = &mut self.calls[call];
                call.answered_ms = call.answered_ms.or((!call.is_given_up).then_some(now));
            }
            (0..CLIENTS).for_each(|client| self.act(client, pace));
            for lane in 0..LANES {
                let due = self.copies.extract_if(.., |(at, to, _)| *at <= now && *to == lane);
                let calls = Vec::from_iter(due.map(|(.., call)| call));
                if calls.is_empty() {
                    continue;
                }
                let mut commands = Vec::new();
                if now >= stamped_ms[lane] + 20 {
                    stamped_ms[lane] = now;
                    commands.push(Command::Time { ms: now }.encode_at(version));
                }
                commands.extend(calls.iter().map(|call| self.calls[*call].request.encode_at(version).1));
                let owner = Incarnation { member: MemberId(lane as u32), generation: 1, nonce: 0 };
                let (records, end) = scribe.send(owner, &commands, Duration::from_millis(now));
                let number = self.records.len() as u64;
                let record =
                    |bytes| Record { bytes, at_ms: now, lane: Some(lane), calls: calls.clone(), number };
                self.records.extend(records.into_iter().map(record));
                ends.push((now + delays_ms[lane], end));
            }
            ends.extract_if(.., |(at, _)| *at <= now).for_each(|(_, end)| arrived.extend(end));
            if arrived != *scribe.applied.cut() && self.rng.random_bool(0.5) {
                let cut = arrived.prefixes().filter(|_| self.rng.random_bool(0.8)).collect();
                for call in self.decide(&mut scribe, cut) {
                    answers.push((now + 1 + self.rng.random_range(0..delay_ms_max), call));
                }
            }
        }
    }

    /// Returns the calls that have got their outcomes.
    fn decide(&mut self, scribe: &mut Scribe, cut: Cut) -> Vec<usize> {
        let ((bytes, commands), mut settled) = (scribe.decide(cut), Vec::new());
        let (State { machine, ledger }, slot) = (&mut self.state, scribe.applied.slot());
        for command in commands {
            let before = ledger.log.len();
            let Some(Answer { request, outcome }) = machine.apply(&command, ledger).unwrap() else {
                continue;
            };
            let index = self.calls.iter().rposition(|it| it.request.id == request.id).unwrap();
            let (call, entries) = (&mut self.calls[index], ledger.log[before..].to_vec());
            // A denial holds only for one copy, so its client knows no more than if it had given up.
            call.is_given_up |= outcome == Outcome::Denied;
            if call.applied.is_none() || !entries.is_empty() {
                call.applied = Some((slot, outcome, entries));
                settled.push(index);
            }
        }
        self.records.push(Record { bytes, at_ms: self.now_ms, lane: None, calls: Vec::new(), number: slot });
        self.slots.push((self.state.clone(), scribe.applied.clone(), self.now_ms));
        settled
    }

    /// A client sends its next request once the last is answered or given up.
    fn act(&mut self, number: usize, pace: f64) {
        let (client, rng, now) = (&mut self.clients[number], &mut self.rng, self.now_ms);
        if let Some((call, until)) = client.waits {
            let call = &mut self.calls[call];
            if call.answered_ms.is_none() && !call.is_given_up && now < until {
                return;
            }
            call.is_given_up |= call.answered_ms.is_none();
            if let (Some(_), Some((_, Outcome::Held { fence }, _))) = (call.answered_ms, &call.applied) {
                client.token = Some(fence.token);
            }
            client.waits = None;
        }
        if !rng.random_bool(pace) {
            return;
        }
        // One is a program that is started for each write.
        let born = ClientId { issued_at: self.state.machine.position(), nonce: rng.random() };
        let last = client.id.filter(|_| number != 3).unwrap_or(RequestId { client: born, sequence: 0 });
        let id = *client.id.insert(RequestId { sequence: last.sequence + 1, ..last });

        let (operation, rng) = (self.operation(number, id), &mut self.rng);
        let service = if number == 7 { ServiceName::parse(b"tenant").unwrap() } else { ServiceName::root() };
        let request = Request { service, operation, ..Request::append(id, Vec::new()) };
        request.validate().unwrap();

        // A hedged copy may be held up for longer than the cluster lasts.
        let (call, copies) = (self.calls.len(), 1 + usize::from(number > 2 && rng.random_bool(0.2)));
        for delay_ms in [0, rng.random_range(0..400)].into_iter().take(copies) {
            self.copies.push((now + delay_ms, rng.random_range(0..LANES), call));
        }
        let gives_up = number > 2 && rng.random_bool(0.05);
        self.clients[number].waits = Some((call, now + if gives_up { 2 } else { 300 }));
        self.calls.push(Call {
            request,
            began_ms: now,
            copies,
            applied: None,
            answered_ms: None,
            is_given_up: false,
        });
    }

    /// Three clients keep to a chain or a lock. The others share some keys.
    fn operation(&mut self, number: usize, id: RequestId) -> Operation {
        let (client, rng) = (&mut self.clients[number], &mut self.rng);
        let length = if rng.random_bool(0.03) { rng.random_range(16_000..40_000) } else { 0 };
        let value = bytes(format!("{}{:length$}", self.calls.len(), ""));
        let (shared, own) =
            (bytes(format!("shared/{}", rng.random_range(0..12))), bytes(format!("own/{number}")));
        let put = |key: &Bytes| Write::put(Some(key.clone()), value.clone());
        let latest = |key: &Bytes| self.state.ledger.keys.get(key).map(|it| Latest::of(it, None));
        let append = |write, conditions, holding| {
            Operation::Append(Batch { writes: vec![write], conditions, holding })
        };
        let if_unchanged = |key: &Bytes| {
            let position = latest(key).map_or(0, |it| it.position);
            append(put(key), vec![Condition { key: key.clone(), position }], None)
        };
        let transact = |txn: Txn| Operation::Txn {
            allowance: txn.first_allowance(),
            txn,
            holding: None,
            keeps_history: false,
        };
        match (number, rng.random_range(0..40)) {
            (0, _) if self.is_varied => crate::uploads::next_step(&self.state),
            (3, 20..24) if self.is_varied => append(Write::delete(bytes("own/5")), Vec::new(), None),
            (4, 20..24) if self.is_varied => Operation::Purge { key: bytes("own/6") },
            (5, 20..26) if self.is_varied => {
                transact(Txn::of(vec![Op::Delete { keys: Keys::One(own), limit: None }]))
            }
            (6, 20..26) if self.is_varied => {
                transact(Txn::of(vec![Op::Delete { keys: Keys::prefix(own), limit: None }]))
            }
            (0, _) => if_unchanged(&bytes("chain/position")),
            (1, _) => {
                let key = bytes("chain/revision");
                let operand =
                    Operand::Number(Field::Revision, latest(&key).map_or(0, |it| it.revision as i64));
                let compares =
                    vec![Compare { keys: Keys::One(key.clone()), relation: Relation::Equal, operand }];
                transact(Txn { compares, ..Txn::of(vec![Op::put(put(&key))]) })
            }
            (2, choice) => match client.token {
                None => Operation::Acquire {
                    key: bytes(format!("lock/{}", id.sequence)),
                    value,
                    ttl_ms: 60_000,
                    guarded: false,
                },
                Some(token) if choice < 30 => append(put(&bytes("locked")), Vec::new(), Some(token)),
                Some(_) => Operation::Release { token: client.token.take().unwrap(), force: false },
            },
            (4, 0 | 13 | 14) => Operation::Purge { key: shared },
            (4, 1) => append(Write::delete(bytes(RIGHTS)), Vec::new(), None),
            (4, 2..5) => append(Write::put(Some(bytes(RIGHTS)), bytes("write shared/\n")), Vec::new(), None),
            (5, 0) => {
                transact(Txn::of(vec![Op::Delete { keys: Keys::prefix(bytes("shared/1")), limit: None }]))
            }
            (_, 5..8) => append(Write::delete(if number == 5 { own } else { shared }), Vec::new(), None),
            (_, 8..13) => if_unchanged(&shared),
            (3..7, 28..) => append(put(&bytes("unconditional")), Vec::new(), None),
            (5 | 6, 13..) => append(put(&own), Vec::new(), None),
            (3, 13..) => append(put(&bytes(format!("once/{}", self.calls.len()))), Vec::new(), None),
            _ => append(put(&shared), Vec::new(), None),
        }
    }

    /// The clients go over to a successor. No call of theirs is open any more, but copies may still arrive.
    pub fn go_over(&mut self, successor: State, outage_ms: u64) {
        (self.state, self.now_ms) = (successor, self.now_ms + outage_ms);
        self.clients.iter_mut().for_each(|client| (client.waits, client.token) = (None, None));
        self.copies.iter_mut().for_each(|(at, ..)| *at += outage_ms);
        self.calls.iter_mut().for_each(|call| (call.applied, call.is_given_up) = (None, true));
    }

    /// The rights and purges that an archive would have after this slot.
    pub fn restrictions(&self, slot: usize) -> quorumline_succession::Later {
        let state = &self.slots[slot].0;
        let purges = state.machine.purges().with_times().map(|(key, at, ms)| (key.clone(), (at, ms)));
        let rights = BTreeMap::from_iter(state.value(RIGHTS.as_bytes()).map(|value| (bytes(RIGHTS), value)));
        quorumline_succession::Later { position: state.machine.position(), rights, purges: purges.collect() }
    }
}
