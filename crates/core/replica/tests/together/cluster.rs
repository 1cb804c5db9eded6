//! A few replicas on perfect disks, with links that take 10 ms unless they are cut.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorumline_replica::consensus::{
    Checkpoint, Consensus, Coverage, DiskId, KeyId, Member, MemberId, Members, Settings, SimulatedKeyring,
    Start, Status, describe, genesis_record,
};
use quorumline_version::ClusterVersion;

const STEP: Duration = Duration::from_millis(2);
const DELAY: Duration = Duration::from_millis(10);

pub struct Node {
    pub replica: Consensus,
    pub wal: Vec<Bytes>,
    /// The commands that its store has taken, and its checkpoint after them.
    pub log: Vec<Bytes>,
    pub checkpoint: Checkpoint,
    pub is_store_hung: bool,
    pub is_wal_hung: bool,
    /// Whether its store says that it lacks no entry.
    pub is_whole: bool,
    /// Every message that it has sent, with the receiver.
    sent: Vec<(u32, Bytes)>,
}

#[derive(Default)]
pub struct Cluster {
    pub now: Duration,
    pub settings: Settings,
    pub nodes: BTreeMap<u32, Node>,
    /// The key with which each replica sends. If there are any, the cluster is at version 4.
    pub keys: BTreeMap<u32, KeyId>,
    /// A message is lost if its link is among these when it arrives.
    cuts: BTreeSet<(u32, u32)>,
    under_way: VecDeque<(Duration, u32, u32, Bytes)>,
    starts: u8,
}

pub fn founders(ids: impl IntoIterator<Item = u32>) -> Members {
    let member = |id: u32| Member {
        id: MemberId(id),
        name: id.to_string(),
        peer_address: String::new(),
        client_address: String::new(),
        disk: Some(DiskId(id.into())),
    };
    Members { version: 0, list: ids.into_iter().map(member).collect() }
}

impl Cluster {
    /// Voters 1 to `size`, which have settled on an order and applied one command.
    pub fn new(size: u32, settings: Settings) -> Self {
        Self::found(size, Self { settings, ..Self::default() })
    }

    /// The same at cluster version 4, where each replica's key is its ID.
    pub fn with_keys(size: u32) -> Self {
        Self::found(
            size,
            Self { keys: (1..=size).map(|id| (id, KeyId(id.into()))).collect(), ..Self::default() },
        )
    }

    fn found(size: u32, mut cluster: Self) -> Self {
        let genesis = Checkpoint::genesis(founders(1..=size));
        (1..=size).for_each(|id| cluster.start(id, genesis.clone(), vec![genesis_record(DiskId(id.into()))]));
        cluster.run(3000);
        cluster.append(1, "first", 1000);
        cluster.run(100);
        cluster
    }

    pub fn start(&mut self, id: u32, checkpoint: Checkpoint, wal: Vec<Bytes>) {
        self.starts += 1;
        let start = Start {
            me: MemberId(id),
            keyring: Arc::new(SimulatedKeyring(MemberId(id))),
            settings: self.settings.clone(),
            seed: [self.starts; 32],
            checkpoint: checkpoint.clone(),
            first_record: 0,
            disk: Default::default(),
            records: wal.clone(),
        };
        let mut replica = Consensus::start(start, self.now).unwrap();
        if !self.keys.is_empty() {
            replica.handle_cluster_version(ClusterVersion::V4);
        }
        let (log, sent, is_store_hung, is_wal_hung) = Default::default();
        self.nodes.insert(
            id,
            Node { replica, wal, log, checkpoint, is_store_hung, is_wal_hung, is_whole: true, sent },
        );
    }

    pub fn restart(&mut self, id: u32) {
        let Node { checkpoint, wal, .. } = self.nodes.remove(&id).unwrap();
        self.start(id, checkpoint, wal);
    }

    pub fn node(&mut self, id: u32) -> &mut Node {
        self.nodes.get_mut(&id).unwrap()
    }

    pub fn status(&self, id: u32) -> Status {
        self.nodes[&id].replica.status(self.now)
    }

    /// The hedging order, as replica 1 has it.
    pub fn order<const N: usize>(&self) -> [u32; N] {
        self.status(1).order.iter().map(|id| id.0).collect::<Vec<_>>().try_into().unwrap()
    }

    /// Cuts the links from each of `senders` to each of `receivers`, in that direction only.
    pub fn cut(&mut self, senders: &[u32], receivers: &[u32]) {
        self.cuts.extend(senders.iter().flat_map(|from| receivers.iter().map(|to| (*from, *to))));
    }

    pub fn deafen(&mut self, id: u32) {
        self.cut(&Vec::from_iter(0..10), &[id]);
    }

    pub fn isolate(&mut self, id: u32) {
        self.deafen(id);
        self.cut(&[id], &Vec::from_iter(0..10));
    }

    pub fn heal(&mut self) {
        self.cuts.clear();
    }

    pub fn submit(&mut self, id: u32, command: &'static str) {
        let now = self.now;
        self.node(id).replica.submit(now, 0, command.into()).unwrap();
    }

    pub fn has_applied(&self, id: u32, command: &str) -> bool {
        self.nodes[&id].log.iter().any(|applied| applied == command)
    }

    #[track_caller]
    pub fn append(&mut self, id: u32, command: &'static str, within_ms: u64) {
        self.submit(id, command);
        self.run_until(within_ms, |cluster| cluster.has_applied(id, command));
    }

    /// Submits this many commands, far enough apart for each to get a batch and a slot of its own.
    pub fn write(&mut self, id: u32, count: u64) {
        for _ in 0..count {
            self.submit(id, "one of many");
            self.run(10);
        }
    }

    /// Takes the messages that replica `id` has sent whose descriptions contain `words`, with their receivers.
    pub fn take_sent(&mut self, id: u32, words: &str) -> Vec<(u32, String)> {
        let sent = self.node(id).sent.drain(..).map(|(to, message)| (to, describe(&message)));
        sent.filter(|(_, line)| line.contains(words)).collect()
    }

    #[track_caller]
    pub fn run_until(&mut self, within_ms: u64, is_reached: impl Fn(&Self) -> bool) {
        let deadline = self.now + Duration::from_millis(within_ms);
        while !is_reached(self) {
            assert!(self.now < deadline, "not within {within_ms} ms");
            self.step();
        }
    }

    pub fn run(&mut self, milliseconds: u64) {
        (0..milliseconds / STEP.as_millis() as u64).for_each(|_| self.step());
    }

    fn step(&mut self) {
        self.now += STEP;
        let now = self.now;
        while let Some((_, from, to, message)) = self.under_way.pop_front_if(|(at, ..)| *at <= now) {
            if let Some(node) = self.nodes.get_mut(&to).filter(|_| !self.cuts.contains(&(from, to))) {
                if let Some(&key) = self.keys.get(&from) {
                    node.replica.handle_sending_key(MemberId(from), key);
                }
                node.replica.handle_message(now, MemberId(from), message).unwrap();
            }
        }
        for (&from, node) in &mut self.nodes {
            for (to, message) in node.take_turn(now) {
                self.under_way.push_back((now + DELAY, from, to, message.clone()));
                node.sent.push((to, message));
            }
        }
    }
}

impl Node {
    fn take_turn(&mut self, now: Duration) -> Vec<(u32, Bytes)> {
        self.replica.handle_coverage(Coverage { whole_to: 0, is_whole: self.is_whole });
        self.replica.tick(now);
        while let Some(write) = (!self.is_wal_hung).then(|| self.replica.poll_write()).flatten() {
            self.wal.extend(write.records);
            self.replica.handle_synced(now, write.end);
        }
        if let Some(read) = self.replica.poll_read() {
            let records =
                read.records.iter().cloned().flatten().map(|number| self.wal[number as usize].clone());
            self.replica.handle_read(&read, &records.collect::<Vec<_>>()).unwrap();
        }
        while let Some(applied) = (!self.is_store_hung).then(|| self.replica.poll_applied()).flatten() {
            self.log.extend(applied.commands.into_iter().map(|command| command.bytes));
            self.replica.handle_results(applied.checkpoint.slot(), 0);
            self.replica.handle_durable(applied.checkpoint.slot());
            self.checkpoint = applied.checkpoint;
        }
        let mut sent = Vec::new();
        for transmit in self.replica.take_transmits() {
            sent.extend(transmit.messages.into_iter().map(|message| (transmit.to.0, message)));
        }
        sent
    }
}
