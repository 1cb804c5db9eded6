//! The fixture: we are member 0, with a real [`Agreement`] and with peers that say what a test tells them to.
//!
//! Each peer has a real agreement too, which makes its batches and votes. But what our strategy hears of a peer
//! is its [`Script`], so a test can make a peer claim anything, or fall silent.

mod handshakes;
mod replicas;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quorumline_agreement::{
    Agreement, Checkpoint, DiskId, Heard, Incarnation, Member, MemberId, Members, Moves, Start, Status,
    describe, genesis_record,
};

use crate::lanes::Arrivals;
use crate::message::{Headroom, Heartbeat, LinkMeasurement, Measurements, Message, Stamp};
use crate::order::Ordering;
use crate::peers::Peers;
use crate::proposer::Evidence;
use crate::situation::Situation;
use crate::{Settings, Strategy};

/// The slack of a peer whose heartbeats are never late.
pub const SLACK: u64 = 12;
/// The retry delay when the round trip to a majority is 50 ms: `2 × 50 + 8 × slack + hedging delay`.
pub const RETRY_DELAY: u64 = 216;
/// The cluster has run for this long at a test's time 0, so no peer is on probation.
const EPOCH: Duration = Duration::from_secs(10);

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// What one peer tells our strategy before each tick.
pub struct Script {
    pub status: Status,
    pub heartbeat: Heartbeat,
    pub measurements: Measurements,
    round_trip: Duration,
    /// The time of its last message, and whether that has been sent.
    last_word: Option<(Duration, bool)>,
}

pub struct Scene {
    pub settings: Settings,
    pub peers: Peers,
    pub situation: Situation,
    pub arrivals: Arrivals,
    pub ordering: Ordering,
    pub wal_bytes_per_s: f64,
    replicas: Vec<Agreement>,
    scripts: BTreeMap<u32, Script>,
    now: Duration,
}

impl Scene {
    /// Five voters with this hedging order. The round trips to peers 1 to 4 are 100, 20, 50 and 60 ms.
    pub fn five(order: &[u32]) -> Self {
        Self::new(&[100, 20, 50, 60], order)
    }

    /// One peer for each round trip, numbered from 1. All have applied slot 1, which set the hedging order.
    pub fn new(round_trips: &[u64], order: &[u32]) -> Self {
        Self::with_joiners(round_trips, order, &[])
    }

    /// The same, but the `joiners` are members without a vote.
    pub fn with_joiners(round_trips: &[u64], order: &[u32], joiners: &[u32]) -> Self {
        let ids: Vec<_> = (0..=round_trips.len() as u32).collect();
        let member = |&id: &u32| Member {
            id: MemberId(id),
            name: id.to_string(),
            peer_address: String::new(),
            client_address: String::new(),
            disk: (!joiners.contains(&id)).then_some(DiskId(id.into())),
        };
        let genesis = Checkpoint::genesis(Members { version: 0, list: ids.iter().map(member).collect() });
        let mut scene = Self {
            wal_bytes_per_s: 0.0,
            settings: Settings::default(),
            peers: Peers::default(),
            situation: Situation::default(),
            arrivals: Arrivals::default(),
            ordering: Ordering::default(),
            replicas: ids.iter().map(|id| start(*id, genesis.clone())).collect(),
            scripts: BTreeMap::new(),
            now: Duration::ZERO,
        };
        scene.settle(&ids);
        let order = order.iter().map(|id| scene.incarnation(*id)).collect();
        scene.act(1, |moves| moves.propose(Some(order)));
        scene.settle(&ids);
        assert_eq!(scene.us().applied().slot(), 1, "the founders have agreed on the order");
        (1..).zip(round_trips).for_each(|(id, round_trip)| scene.add_script(id, *round_trip));
        scene.now = EPOCH / 2;
        scene.hear_scripts();
        scene.at(0);
        scene
    }

    fn add_script(&mut self, id: u32, round_trip: u64) {
        let script = Script {
            status: self.real_status(id),
            heartbeat: Heartbeat { current: true, ..Heartbeat::default() },
            measurements: Measurements::default(),
            round_trip: ms(round_trip),
            last_word: None,
        };
        self.scripts.insert(id, script);
    }

    /// Adds a nearby peer that is no member, and gives its ID. Our agreement forgets it after 1,750 ms.
    pub fn add_stranger(&mut self) -> u32 {
        let id = self.replicas.len() as u32;
        let mut stranger = self.verified(start(id, self.us().applied().clone()));
        handshakes::shake(self.now, &mut [&mut stranger, self.replica(0)]);
        self.replicas.push(stranger);
        self.exchange(&[id], &[0]);
        self.add_script(id, 1);
        id
    }

    /// Starts our agreement again from this checkpoint. It may not vote, since nobody confirms its disk.
    pub fn restart(&mut self, checkpoint: Checkpoint) {
        self.replicas[0] = self.verified(start_with(0, checkpoint, 0, self.settings.history_bytes));
    }

    /// Sets the clock.
    pub fn at(&mut self, now: u64) -> &mut Self {
        self.now = EPOCH + ms(now);
        self
    }

    pub fn now(&self) -> Duration {
        self.now
    }

    pub fn us(&self) -> &Agreement {
        &self.replicas[0]
    }

    pub fn replica(&mut self, id: u32) -> &mut Agreement {
        &mut self.replicas[id as usize]
    }

    pub fn incarnation(&self, id: u32) -> Incarnation {
        self.replicas[id as usize].incarnation()
    }

    /// How many votes we have cast, as the test's disk has synced them.
    pub fn votes(&mut self) -> u64 {
        sync(self.replica(0));
        self.us().synced_votes().expect("it was just synced")
    }

    /// Takes our messages to the peers, each as its receiver and its line in a trace.
    pub fn sent(&mut self) -> Vec<(u32, String)> {
        let all = self.replica(0).take_messages();
        all.iter().flat_map(|(to, messages)| messages.iter().map(|bytes| (to.0, describe(bytes)))).collect()
    }
}

/// What the peers tell our strategy.
impl Scene {
    pub fn script(&mut self, id: u32) -> &mut Script {
        self.scripts.get_mut(&id).expect("no such peer")
    }

    /// The peer's last message comes at `at - SLACK`, so we suspect it from `at + 1` on.
    pub fn silence(&mut self, id: u32, at: u64) {
        self.script(id).last_word = Some((EPOCH + ms(at) - ms(SLACK), false));
    }

    /// The peer sends nothing more, and its last heartbeat has promised nothing soon.
    pub fn idle(&mut self, id: u32) {
        self.script(id).last_word = Some((self.now, true));
    }

    pub fn revive(&mut self, id: u32) {
        self.script(id).last_word = None;
    }

    /// Each of these peers says that it suspects `suspect`.
    pub fn suspect(&mut self, ids: &[u32], suspect: u32) {
        ids.iter().for_each(|id| self.script(*id).heartbeat.suspects.push(MemberId(suspect)));
    }

    /// The peer says that batches wait this long for its link to `to`.
    pub fn queue(&mut self, id: u32, to: u32, wait: u64) {
        let script = self.script(id);
        let link = LinkMeasurement {
            to: MemberId(to),
            round_trip: script.round_trip,
            wait: ms(wait),
            headroom: Default::default(),
        };
        script.measurements.links.insert(0, link);
    }

    /// Every peer says that its link to us has no idle capacity.
    pub fn fill_links(&mut self) {
        for script in self.scripts.values_mut() {
            let (round_trip, headroom) = (script.round_trip, Headroom { idle_kb_per_s: 0, is_busy: true });
            script.measurements.links =
                vec![LinkMeasurement { to: MemberId(0), round_trip, wait: ms(0), headroom }];
        }
    }

    /// Each of these peers says that it holds `count` batches of the `owner`'s lane.
    pub fn claim(&mut self, ids: &[u32], owner: u32, count: u64) {
        for id in ids {
            // Only an agreement can write the lanes of a status, so a spare one is given those batches.
            let mut spare = self.verified(start(0, self.us().applied().clone()));
            let old = self.script(*id).status.clone();
            let others = old.held_lanes().map(|prefix| (prefix.incarnation.member.0, prefix.count));
            for (owner, count) in others.filter(|(other, _)| *other != owner).chain([(owner, count)]) {
                for index in 0..count {
                    let batch = self.batch(owner, index);
                    spare.handle_message(self.now, MemberId(owner), &batch.into()).unwrap();
                }
            }
            let mut new = status_of(&mut spare);
            (new.incarnation, new.voting, new.applied, new.history_from) =
                (old.incarnation, old.voting, old.applied, old.history_from);
            self.script(*id).status = new;
        }
    }

    /// The peer gets our whole lane, and says so.
    pub fn give_own_lane(&mut self, id: u32) {
        let (now, lane) =
            (self.now, self.us().lanes().get(self.incarnation(0)).expect("we have made a batch"));
        for batch in Vec::from_iter(lane.from(0).map(|(_, held)| held.message().clone())) {
            self.replica(id).handle_message(now, MemberId(0), &batch).unwrap();
        }
        self.script(id).status = self.real_status(id);
    }

    /// The heartbeats that are due, each with its sender and the time of its arrival.
    fn heartbeats(&mut self) -> Vec<(u32, Stamp, Heartbeat)> {
        let (now, clock) = (self.now, self.incarnation(0).nonce as u32);
        let due = |(id, script): (&u32, &mut Script)| {
            let (time, next_within) = match &mut script.last_word {
                Some((at, is_sent)) if *at <= now => {
                    (!std::mem::replace(is_sent, true)).then_some((*at, Duration::ZERO))?
                }
                // A long promise lets a test skip time without making the peer late.
                _ => (now, EPOCH),
            };
            let echo = Some(Stamp { clock, time: time - script.round_trip });
            Some((*id, Stamp { clock, time }, Heartbeat { next_within, echo, ..script.heartbeat.clone() }))
        };
        self.scripts.iter_mut().filter_map(due).collect()
    }

    fn hear_scripts(&mut self) {
        for (id, arrival, heartbeat) in self.heartbeats() {
            let script = &self.scripts[&id];
            self.peers.handle_heard(arrival.time, MemberId(id), Some(Arc::new(script.status.clone())));
            self.peers.handle_heartbeat(arrival, MemberId(id), &heartbeat);
            self.peers.handle_measurements(MemberId(id), script.measurements.clone());
        }
    }

    /// Hears the peers and judges them as a strategy does, and then runs the part under test.
    pub fn tick(&mut self, now: u64, part: impl FnOnce(&mut Moves, &Evidence)) {
        self.at(now).hear_scripts();
        let link = |(id, script): (&u32, &Script)| LinkMeasurement {
            to: MemberId(*id),
            round_trip: script.round_trip,
            wait: Duration::ZERO,
            headroom: Default::default(),
        };
        let own = Measurements { links: self.scripts.iter().map(link).collect(), ..Measurements::default() };
        let Self { settings, peers, situation, arrivals, ordering, now, wal_bytes_per_s, .. } = self;
        self.replicas[0].tick(*now, |moves| {
            peers.tick(*now, moves, settings.hedging_delay);
            *situation = Situation {
                wal_bytes_per_s: *wal_bytes_per_s,
                ..Situation::assess(*now, moves, peers, settings)
            };
            if ordering.should_update(*now, moves.tip()) {
                ordering.update(settings.mode, moves, peers, situation, &own);
            }
            let hedging_delay = settings.hedging_delay;
            part(moves, &Evidence { situation, peers, arrivals, ordering, hedging_delay });
        });
    }

    /// A tick in which we make no move.
    pub fn observe(&mut self, now: u64) -> &Situation {
        self.tick(now, |_, _| {});
        &self.situation
    }

    /// A tick of a whole strategy in place of the scene's own parts. Returns whether it would send.
    pub fn tick_strategy(&mut self, now: u64, strategy: &mut Strategy) -> bool {
        for (id, arrival, heartbeat) in self.at(now).heartbeats() {
            let status = Heard::Status(Arc::new(self.scripts[&id].status.clone()));
            strategy.handle_heard(arrival.time, MemberId(id), status, &[], self.us());
            let message = Message::Heartbeat(heartbeat).encode(Default::default());
            strategy.handle_message(arrival.time, MemberId(id), &message, self.us()).unwrap();
        }
        let (now, mut sends) = (self.now, false);
        self.replica(0).tick(now, |moves| sends = strategy.tick(now, moves));
        sends
    }
}

fn start(id: u32, checkpoint: Checkpoint) -> Agreement {
    start_with(id, checkpoint, id as u8, Settings::default().history_bytes)
}

fn start_with(id: u32, checkpoint: Checkpoint, seed: u8, history_bytes: usize) -> Agreement {
    let start = Start {
        me: MemberId(id),
        seed: [seed; 32],
        checkpoint,
        first_record: 0,
        disk: Default::default(),
        records: vec![genesis_record(DiskId(id.into()))],
        start_grace: Duration::ZERO,
        keyring: None,
        history_bytes,
    };
    let mut agreement = Agreement::start(start, Duration::ZERO).unwrap();
    // This puts off the backstop for longer than any test lasts, so that every move is the strategy's.
    agreement.tick(Duration::ZERO, |moves| moves.set_retry_delay(Duration::MAX));
    agreement
}

fn sync(agreement: &mut Agreement) {
    if let Some(write) = agreement.poll_write() {
        agreement.handle_synced(write.end);
    }
}

/// The status that this agreement would send.
pub fn status_of(agreement: &mut Agreement) -> Status {
    let (_, messages) = agreement.take_messages().swap_remove(0);
    quorumline_agreement::status_shown(messages.last().unwrap()).expect("the last message is a status")
}
