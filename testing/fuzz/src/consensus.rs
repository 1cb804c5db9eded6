//! Messages, WAL records and checkpoints, taken from three running replicas and fed back to them.

use std::sync::Arc;
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use quorumline_replica::consensus::{
    Checkpoint, Consensus, DiskId, Member, MemberId, Members, Mode, Settings, SimulatedKeyring, Start,
    describe, genesis_record,
};
use rand::RngExt;

use crate::Dice;

struct Cluster<'a> {
    dice: &'a mut Dice,
    settings: Settings,
    now: Duration,
    replicas: Vec<Consensus>,
    /// The first replica's WAL, and a checkpoint that goes with it.
    records: Vec<Bytes>,
    checkpoint: Checkpoint,
    /// What was sent to the first replica.
    heard: Vec<(MemberId, Bytes)>,
}

impl<'a> Cluster<'a> {
    fn new(dice: &'a mut Dice) -> Self {
        let member = |id| Member {
            id: MemberId(id),
            name: id.to_string(),
            peer_address: String::new(),
            client_address: String::new(),
            disk: Some(DiskId(id.into())),
        };
        let mode = if dice.seed.is_multiple_of(3) { Mode::Symmetric } else { Mode::Hedged };
        let mut cluster = Self {
            dice,
            settings: Settings { mode, history_bytes: 4 << 10, catch_up_bytes_min: 0, ..Settings::default() },
            now: Duration::ZERO,
            replicas: Vec::new(),
            heard: Vec::new(),
            records: vec![genesis_record(DiskId(0))],
            checkpoint: Checkpoint::genesis(Members { version: 0, list: (0..3).map(member).collect() }),
        };
        for id in 0..3 {
            let founder =
                cluster.start(id, cluster.checkpoint.clone(), vec![genesis_record(DiskId(id.into()))]);
            cluster.replicas.push(founder.unwrap());
        }
        cluster
    }

    fn start(&mut self, id: u32, checkpoint: Checkpoint, records: Vec<Bytes>) -> Option<Consensus> {
        let (me, settings, seed) = (MemberId(id), self.settings.clone(), self.dice.world.random());
        Consensus::start(
            Start {
                me,
                keyring: Arc::new(SimulatedKeyring(me)),
                settings,
                seed,
                checkpoint,
                first_record: 0,
                disk: Default::default(),
                records,
            },
            self.now,
        )
        .ok()
    }

    /// Gives each replica this many turns. A tenth of the messages are lost, and a share mangled.
    fn run(&mut self, turns: usize, mangled: f64) {
        for index in (0..self.replicas.len()).cycle().take(self.replicas.len() * turns) {
            self.now += Duration::from_millis(2);
            let (now, replica) = (self.now, &mut self.replicas[index]);
            if self.dice.world.random_ratio(1, 4) {
                _ = replica.submit(now, 0, "command".into());
            }
            replica.tick(now);
            replica.status(now);
            replica.behind();
            while let Some(write) = replica.poll_write() {
                self.records.extend(write.records.into_iter().filter(|_| index == 0));
                replica.handle_synced(now, write.end);
            }
            while let Some(applied) = replica.poll_applied() {
                if applied.checkpoint.slot().is_multiple_of(8) {
                    replica.handle_durable(applied.checkpoint.slot());
                    self.checkpoint = applied.checkpoint;
                }
            }
            for transmit in self.replicas[index].take_transmits() {
                let Some(to) = self.replicas.get_mut(transmit.to.0 as usize) else { continue };
                for mut message in transmit.messages {
                    if transmit.to == MemberId(0) {
                        self.heard.push((MemberId(index as u32), message.clone()));
                    }
                    if self.dice.chance(mangled) {
                        message = self.dice.mangle(&message);
                        describe(&message);
                    }
                    if self.dice.world.random_ratio(9, 10) {
                        _ = to.handle_message(now, MemberId(index as u32), message);
                    }
                }
            }
        }
    }
}

pub fn messages(dice: &mut Dice) {
    let seed = dice.seed;
    let mut cluster = Cluster::new(dice);
    cluster.run(120, 0.0);
    assert!(cluster.checkpoint.slot() > 0, "seed {seed} never got going");
    cluster.run(100, [0.02, 0.3][seed as usize % 2]);
}

/// One replica hears what it once did, in any order. A fuzzer gets through far more of these than of `messages`.
pub fn replayed_messages(dice: &mut Dice) {
    static HEARD: LazyLock<[Vec<(MemberId, Bytes)>; 3]> = LazyLock::new(|| {
        [0, 1, 2].map(|seed| {
            let dice = &mut Dice::seeded(seed);
            let mut cluster = Cluster::new(dice);
            cluster.run(120, 0.0);
            cluster.heard
        })
    });
    let heard = &HEARD[dice.seed as usize % 3];
    let mut cluster = Cluster::new(dice);
    // It believes nothing until its handshakes are done.
    while !(1..3).all(|id| cluster.replicas[0].agreement().listens_to(MemberId(id))) {
        cluster.run(1, 0.0);
    }
    cluster.replicas.truncate(1);
    for _ in 0..40 {
        if cluster.dice.is_spent() {
            break;
        }
        let (from, mut message) = cluster.dice.pick(heard).clone();
        if cluster.dice.chance(0.5) {
            message = cluster.dice.mangle(&message);
            describe(&message);
        }
        _ = cluster.replicas[0].handle_message(cluster.now, from, message);
        cluster.run(1, 0.0);
    }
}

pub fn records_and_checkpoints(dice: &mut Dice) {
    let mut cluster = Cluster::new(dice);
    cluster.run(120, 0.0);
    let (records, checkpoint) = (cluster.records.clone(), cluster.checkpoint.encode());
    for _ in 0..100 {
        if cluster.dice.is_spent() {
            break;
        }
        let (mut records, mut checkpoint) = (records.clone(), checkpoint.clone());
        let index = records.len() - 1 - cluster.dice.below(records.len().min(40));
        let part = if cluster.dice.chance(0.5) { &mut checkpoint } else { &mut records[index] };
        *part = cluster.dice.mangle(part);
        if let Some(replica) =
            Checkpoint::decode(&checkpoint).ok().and_then(|at| cluster.start(0, at, records))
        {
            cluster.replicas[0] = replica;
            cluster.run(8, 0.0);
        }
    }
}
