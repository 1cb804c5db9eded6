//! Seven replicas' agreement, with real handshakes and no forged message: a vote's batches must outlast a restart.

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::DiskSpace;

const ALL: [usize; 7] = [0, 1, 2, 3, 4, 5, 6];

struct Node {
    agreement: Agreement,
    /// The WAL, whose records are numbered from `first`.
    first: u64,
    records: Vec<Bytes>,
    is_disk_slow: bool,
    /// The commands that the store has been given, with their tickets.
    log: Vec<(Bytes, Option<u64>)>,
    /// The store's last synced checkpoint, and the length of its log there.
    stored: (Checkpoint, usize),
}

struct Cluster {
    now: Duration,
    nodes: Vec<Node>,
    starts: u8,
}

impl Cluster {
    fn new() -> Self {
        let mut cluster = Self { now: NOW, nodes: Vec::new(), starts: 0 };
        for id in ALL {
            let (genesis, records) =
                (Checkpoint::genesis(members(0..7)), vec![genesis_record(DiskId(id as u64))]);
            let agreement = cluster.start(id, genesis.clone(), 0, records.clone());
            let (log, stored) = (Vec::new(), (genesis, 0));
            cluster.nodes.push(Node { agreement, first: 0, records, is_disk_slow: false, log, stored });
        }
        cluster.run(&ALL, 40);
        assert!(cluster.nodes.iter().all(|node| node.agreement.is_voter()));
        // Slot 1 makes member 0 the first proposer. Everyone applies it, and no store has synced it yet.
        let order = vec![cluster.nodes[0].agreement.incarnation()];
        cluster.nodes[0].agreement.play(|moves| moves.propose(Some(order)));
        cluster.run(&ALL, 10);
        cluster.append(0, b"first", &ALL);
        cluster
    }

    fn start(&mut self, id: usize, checkpoint: Checkpoint, first: u64, records: Vec<Bytes>) -> Agreement {
        self.starts += 1;
        let start = starting(checkpoint, first, records);
        let start = Start { me: MemberId(id as u32), seed: [self.starts; 32], ..start };
        let mut agreement = Agreement::start(start, self.now).unwrap();
        ALL.iter()
            .filter(|peer| **peer != id)
            .for_each(|peer| agreement.handle_connected(MemberId(*peer as u32)));
        agreement
    }

    /// Ticks one replica, and does the work of its disks.
    fn tick(&mut self, id: usize) {
        let node = &mut self.nodes[id];
        node.agreement.tick(self.now, |_| {});
        while let Some(slot) = node.agreement.poll_applied() {
            node.log.extend(slot.commands.into_iter().map(|command| (command.bytes, command.ticket)));
        }
        if let Some(write) = (!node.is_disk_slow).then(|| node.agreement.poll_write()).flatten() {
            node.records.extend(write.records);
            node.records.drain(..(write.keep_from - node.first) as usize);
            node.first = write.keep_from;
            node.agreement.handle_synced(write.end);
        }
    }

    /// Lets these replicas run and talk, for steps of 20 ms.
    fn run(&mut self, up: &[usize], steps: usize) {
        for _ in 0..steps {
            self.now += ms(20);
            up.iter().for_each(|id| self.tick(*id));
            for &from in up {
                let sender = &mut self.nodes[from].agreement;
                let mut sent = sender.take_hellos();
                for (to, messages) in sender.take_messages() {
                    for is_applied in [false, true] {
                        while let Some((incarnation, index)) = sender.poll_requested_batch(to, is_applied) {
                            sent.push((
                                to,
                                sender.lanes.get(incarnation).unwrap().get(index).unwrap().message().clone(),
                            ));
                        }
                    }
                    sent.extend(messages.into_iter().map(|message| (to, message)));
                }
                for (to, message) in sent.into_iter().filter(|(to, _)| up.contains(&(to.0 as usize))) {
                    let receiver = &mut self.nodes[to.0 as usize].agreement;
                    receiver.handle_message(self.now, MemberId(from as u32), &message).unwrap();
                }
            }
        }
    }

    /// Member 0 opens a slot with a command, whose batch reaches only these replicas. It is acknowledged.
    fn append(&mut self, ticket: u64, command: &'static [u8], reached: &[usize]) {
        let owner = &mut self.nodes[0].agreement;
        owner.submit(ticket, Bytes::from_static(command)).unwrap();
        let opening = Opening { limit: Cut::default(), next_order: None };
        let batches = owner.batches_made(|moves| moves.extend_lane(Some(opening)));
        for (&to, batch) in reached.iter().filter(|to| **to != 0).zip(batches.iter().cycle()) {
            self.nodes[to].agreement.handle_message(self.now, MemberId(0), batch).unwrap();
        }
        self.run(&ALL, 4);
        assert_eq!(self.nodes[0].log.last(), Some(&(Bytes::from_static(command), Some(ticket))));
    }

    fn sync_store(&mut self, id: usize) {
        let node = &mut self.nodes[id];
        node.stored = (node.agreement.applied().clone(), node.log.len());
        node.agreement.handle_durable(node.stored.0.slot);
        self.tick(id);
    }

    /// Restarts a replica from what is synced. Before it hears a peer, its store applies what the WAL has, and syncs.
    fn restart(&mut self, id: usize, wal_bytes: u64) {
        let Node { first, ref records, stored: (ref checkpoint, length), .. } = self.nodes[id];
        let agreement = self.start(id, checkpoint.clone(), first, records.clone());
        let node = &mut self.nodes[id];
        (node.agreement, node.is_disk_slow) = (agreement, false);
        node.log.truncate(length);
        node.agreement.handle_disk_space(DiskSpace { wal_bytes, ..DiskSpace::default() });
        self.tick(id);
        self.sync_store(id);
        // From here on the disk has all the room that it could want.
        self.nodes[id].agreement.handle_disk_space(DiskSpace::default());
    }

    fn disks_with(&self, command: &[u8]) -> Vec<usize> {
        let has = |record: &Bytes| record.windows(command.len()).any(|bytes| bytes == command);
        ALL.into_iter().filter(|id| self.nodes[*id].records.iter().any(has)).collect()
    }

    /// Gives these replicas a minute, a restart with room, and five more to apply the `acknowledged` command and a new one.
    fn assert_recovers(&mut self, up: &[usize], acknowledged: &[u8]) {
        self.run(up, 3000);
        for &id in up {
            self.sync_store(id);
            self.restart(id, u64::MAX);
        }
        let last = *up.last().unwrap();
        self.nodes[last].agreement.submit(9, Bytes::from_static(b"later")).unwrap();
        self.run(up, 15_000);
        assert!(up.iter().all(|id| self.nodes[*id].agreement.is_voter()));
        let has = |command: &[u8]| self.nodes[last].log.iter().any(|(bytes, _)| bytes == command);
        let disks = self.disks_with(acknowledged);
        assert!(
            has(acknowledged) && has(b"later"),
            "stuck at slot {}; the acknowledged append is in the WALs of {disks:?}",
            self.nodes[last].agreement.applied().slot
        );
    }
}

/// Member 3 misses one batch, and votes for the next. It restarts, and the other three voters of that slot are down.
fn lose_three_replicas(wal_bytes: u64) {
    let mut cluster = Cluster::new();
    cluster.append(1, b"missed", &[0, 1, 2, 4]);
    cluster.append(2, b"acknowledged", &[0, 1, 2, 3]);
    cluster.restart(3, wal_bytes);
    cluster.assert_recovers(&[3, 4, 5, 6], b"acknowledged");
}

/// Each of a slot's four voters has missed some earlier batch. All seven lose power, and all seven disks survive.
fn lose_power(wal_bytes: u64) {
    let mut cluster = Cluster::new();
    cluster.append(1, b"missed by 3 and 4", &[0, 1, 2, 5]);
    cluster.append(2, b"missed by 1 and 2", &[0, 3, 4, 6]);
    cluster.nodes[0].is_disk_slow = true;
    cluster.append(3, b"acknowledged", &[1, 2, 3, 4]);
    assert_eq!(cluster.disks_with(b"acknowledged"), [1, 2, 3, 4]);
    ALL.into_iter().for_each(|id| cluster.restart(id, wal_bytes));
    cluster.assert_recovers(&ALL, b"acknowledged");
}

#[test]
fn a_bare_majority_goes_on_after_a_restart_with_room() {
    lose_three_replicas(u64::MAX);
}

#[test]
fn a_bare_majority_goes_on_after_a_restart_with_a_full_wal() {
    lose_three_replicas(0);
}

#[test]
fn an_acknowledged_append_survives_a_power_loss_with_room() {
    lose_power(u64::MAX);
}

#[test]
fn an_acknowledged_append_survives_a_power_loss_with_full_wals() {
    lose_power(0);
}

#[test]
fn any_majority_has_every_acknowledged_append_whoever_missed_which_batch_and_restarts_with_a_full_wal() {
    const COMMANDS: [&[u8]; 5] = [b"one", b"two", b"three", b"four", b"five"];
    for seed in 0..100 {
        let (mut cluster, mut rng) = (Cluster::new(), ChaCha8Rng::seed_from_u64(seed));
        let mut order = ALL;
        let count = rng.random_range(2..=COMMANDS.len());
        for (ticket, command) in (1..).zip(&COMMANDS[..count]) {
            order.shuffle(&mut rng);
            let reached =
                Vec::from_iter(order.into_iter().filter(|id| *id != 0).take(rng.random_range(3..5)));
            cluster.append(ticket, command, &reached);
        }
        for _ in 0..rng.random_range(1..4) {
            order.shuffle(&mut rng);
            order[..rng.random_range(1..=7)].iter().for_each(|id| cluster.restart(*id, 0));
            cluster.run(&order[..rng.random_range(1..4)], rng.random_range(0..30));
        }
        order.shuffle(&mut rng);
        let up = &order[..4];
        up.iter().for_each(|id| cluster.restart(*id, 0));
        let has_all =
            |node: &Node| COMMANDS[..count].iter().all(|it| node.log.iter().any(|(bytes, _)| bytes == it));
        let recovers = (0..300).any(|_| {
            cluster.run(up, 50);
            up.iter().any(|id| has_all(&cluster.nodes[*id]))
        });
        assert!(recovers, "seed {seed}: {up:?} are stuck");
    }
}
