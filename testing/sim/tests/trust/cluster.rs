//! Replicas on a perfect network and perfect disks. Two clusters that are given the same calls do the same.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorumline_replica::consensus::{
    Checkpoint, Consensus, Coverage, DiskId, Keyring, Malformed, Member, MemberId, Members, Mode, Settings,
    SimulatedKeyring, Start, Status, describe, genesis_record,
};

pub struct Node {
    pub replica: Consensus,
    /// The commands that it has applied, and its checkpoint after them.
    pub log: Vec<Bytes>,
    pub checkpoint: Checkpoint,
    /// Its WAL.
    pub records: Vec<Bytes>,
    /// Every message that was sent to it.
    pub received: Vec<Bytes>,
    /// What it has sent to each peer that was not up.
    pub missed_by: BTreeMap<u32, Vec<Bytes>>,
    /// While this is false it takes no turn and gets no message.
    pub is_up: bool,
}

pub struct Cluster {
    pub now: Duration,
    pub nodes: BTreeMap<u32, Node>,
    /// What was sent to IDs that no node has.
    pub leaked: Vec<Bytes>,
    /// The links that lose everything, from the first ID to the second.
    pub cuts: BTreeSet<(u32, u32)>,
    /// The links to this replica lose every batch.
    pub starved: Option<u32>,
    mode: Mode,
    /// If this is an attacker's cluster, the only keys that its replicas can sign with.
    stolen_keys: Vec<u32>,
}

/// An attacker's replica signs with a stolen key, and lets any signature pass.
#[derive(Debug)]
struct Forger(SimulatedKeyring);

impl Keyring for Forger {
    fn sign(&self, statement: &[u8]) -> Option<Vec<u8>> {
        self.0.sign(statement)
    }

    fn verify(&self, _: MemberId, _: &[u8], _: &[u8]) -> bool {
        true
    }
}

pub fn member(id: u32) -> Member {
    let [peer_address, client_address] = Default::default();
    Member {
        id: MemberId(id),
        name: id.to_string(),
        peer_address,
        client_address,
        disk: Some(DiskId(id.into())),
    }
}

impl Cluster {
    /// Voters 1 to `size`, which have applied one command.
    pub fn new(size: u32, mode: Mode) -> Self {
        Self::of(&Vec::from_iter(1..=size), mode)
    }

    pub fn of(ids: &[u32], mode: Mode) -> Self {
        Self::with_keys(ids, mode, &[])
    }

    pub fn with_keys(ids: &[u32], mode: Mode, stolen_keys: &[u32]) -> Self {
        let (now, nodes, leaked, cuts) = Default::default();
        let (mut cluster, ids) = (
            Self { now, nodes, leaked, cuts, starved: None, mode, stolen_keys: stolen_keys.into() },
            ids.iter().copied(),
        );
        let genesis = Checkpoint::genesis(Members { version: 0, list: ids.clone().map(member).collect() });
        ids.for_each(|id| cluster.start(id, genesis.clone(), vec![genesis_record(DiskId(id.into()))]));
        cluster.run(1000);
        cluster.append(1, "first");
        cluster
    }

    pub fn start(&mut self, id: u32, checkpoint: Checkpoint, records: Vec<Bytes>) {
        let keyring: Arc<dyn Keyring> = match self.stolen_keys.iter().min_by_key(|key| **key != id) {
            Some(key) => Arc::new(Forger(SimulatedKeyring(MemberId(*key)))),
            None => Arc::new(SimulatedKeyring(MemberId(id))),
        };
        let start = Start {
            me: MemberId(id),
            keyring,
            settings: Settings { mode: self.mode, ..Settings::default() },
            seed: [(id as usize + records.len() * 100) as u8; 32],
            checkpoint: checkpoint.clone(),
            first_record: 0,
            disk: Default::default(),
            records: records.clone(),
        };
        let replica = Consensus::start(start, self.now).unwrap();
        let (log, received, missed_by) = Default::default();
        self.nodes.insert(id, Node { replica, log, checkpoint, records, received, missed_by, is_up: true });
    }

    pub fn node(&mut self, id: u32) -> &mut Node {
        self.nodes.get_mut(&id).unwrap()
    }

    pub fn status(&self, id: u32) -> Status {
        self.nodes[&id].replica.status(self.now)
    }

    pub fn has_applied(&self, id: u32, command: &str) -> bool {
        self.nodes[&id].log.iter().any(|applied| applied == command)
    }

    pub fn submit(&mut self, id: u32, command: &'static str) {
        let now = self.now;
        self.node(id).replica.submit(now, 0, command.into()).unwrap();
    }

    pub fn append(&mut self, id: u32, command: &'static str) {
        self.submit(id, command);
        self.run(1000);
        assert!(self.has_applied(id, command), "replica {id} did not commit {command:?}");
    }

    /// Has replica `id` edit the list of members.
    pub fn change(&mut self, id: u32, edit: impl FnOnce(&mut Vec<Member>)) {
        let (now, replica) = (self.now, &mut self.node(id).replica);
        let Members { version, mut list } = replica.members().clone();
        edit(&mut list);
        replica.change_members(now, version, list, Default::default()).unwrap();
        self.run(1000);
        assert!(self.node(id).replica.members().version > version);
    }

    pub fn sync_stores(&mut self) {
        self.nodes.values_mut().for_each(|node| node.replica.handle_durable(node.checkpoint.slot()));
        self.run(1000);
    }

    pub fn remove(&mut self, by: u32, id: u32) {
        self.change(by, |list| list.retain(|member| member.id.0 != id));
    }

    /// Appends a command, and gives every message that was sent meanwhile.
    pub fn record(&mut self, id: u32, command: &'static str) -> Vec<Bytes> {
        self.nodes.values_mut().for_each(|node| node.received.clear());
        self.append(id, command);
        self.nodes.values().flat_map(|node| node.received.clone()).collect()
    }

    /// Hands messages to replica `to` as the holder of the certificate of `from` would, and gives the errors.
    pub fn inject(&mut self, from: u32, to: u32, messages: &[Bytes]) -> Vec<Malformed> {
        let (now, replica) = (self.now, &mut self.node(to).replica);
        let refusal = |message: &Bytes| replica.handle_message(now, MemberId(from), message.clone()).err();
        messages.iter().filter_map(refusal).collect()
    }

    pub fn run(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds / 2 {
            self.now += Duration::from_millis(2);
            let up: Vec<_> = self.nodes.iter().filter(|(_, node)| node.is_up).map(|(id, _)| *id).collect();
            up.into_iter().for_each(|id| self.take_turn(id));
        }
    }

    fn take_turn(&mut self, id: u32) {
        let (now, node) = (self.now, self.node(id));
        node.replica.handle_coverage(Coverage { whole_to: 0, is_whole: true });
        node.replica.tick(now);
        while let Some(write) = node.replica.poll_write() {
            node.records.extend(write.records);
            node.replica.handle_synced(now, write.end);
        }
        while let Some(applied) = node.replica.poll_applied() {
            node.log.extend(applied.commands.into_iter().map(|command| command.bytes));
            node.replica.handle_results(applied.checkpoint.slot(), 0);
            node.checkpoint = applied.checkpoint;
        }
        for mut transmit in self.node(id).replica.take_transmits() {
            if self.starved == Some(transmit.to.0) {
                transmit.messages.retain(|message| !describe(message).starts_with("batch"));
            }
            if !self.nodes.get(&transmit.to.0).is_some_and(|to| to.is_up) {
                self.node(id).missed_by.entry(transmit.to.0).or_default().extend(transmit.messages.clone());
            }
            match self.nodes.get_mut(&transmit.to.0) {
                Some(_) if self.cuts.contains(&(id, transmit.to.0)) => {}
                Some(to) if to.is_up => {
                    to.received.extend(transmit.messages.clone());
                    self.inject(id, transmit.to.0, &transmit.messages);
                }
                Some(_) => {}
                None => self.leaked.extend(transmit.messages),
            }
        }
    }
}
