//! What a whole replica tells its clients when its store skips slots in a catch-up, or hangs.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quorumline_budget::{Budget, Purpose};
use quorumline_replica::consensus::{
    Checkpoint, DiskId, MemberId, Settings, SimulatedKeyring, Start, genesis_record,
};
use quorumline_replica::{
    Append, Call, Input, Job, Price, Ready, Replica, ReplicaStatus, Reply, Report, SlotAnswers, Urgency,
    Writer,
};
use quorumline_state::{Answer, ClientId, Outcome, RequestId, RequestKey, ServiceName};

use crate::cluster::{Cluster, founders};

/// The only member of its cluster, on a perfect WAL. The test plays its store.
struct Lone {
    replica: Replica<()>,
    ready: Ready<()>,
    now: Duration,
}

impl Lone {
    fn start() -> Lone {
        let start = Start {
            me: MemberId(1),
            keyring: Arc::new(SimulatedKeyring(MemberId(1))),
            settings: Settings::default(),
            seed: [1; 32],
            checkpoint: Checkpoint::genesis(founders([1])),
            first_record: 0,
            disk: Default::default(),
            records: vec![genesis_record(DiskId(1))],
        };
        Lone {
            replica: Replica::start(start, Budget::default(), Duration::ZERO).unwrap(),
            ready: Ready::default(),
            now: Duration::ZERO,
        }
    }

    fn append(&mut self, request: &RequestKey) {
        let (command, price) = (Bytes::from_static(b"append"), Price { bytes: 0, purpose: Purpose::Grow });
        let append = Append {
            key: request.clone(),
            command,
            price,
            work: 0,
            has_predecessor: false,
            is_divisible: false,
        };
        self.feed(Input::Call(
            Call::Append { writer: Writer::Connection(1), urgency: Urgency::Fresh, append },
            (),
        ));
    }

    fn feed(&mut self, input: Input<()>) {
        self.replica.feed(self.now, [input], &mut self.ready, &mut ()).unwrap();
    }

    fn step(&mut self) {
        self.now += Duration::from_millis(2);
        assert!(self.now < Duration::from_secs(60), "the append was never decided");
        self.replica.turn(self.now, [], &mut self.ready, &mut ()).unwrap();
        while let Some(write) = self.ready.writes.pop_front() {
            self.feed(Input::Report(Report::Synced { records_end: write.end }));
        }
    }

    /// Runs until a slot has a command. Returns the checkpoint after it, and the slot's answers from a store that
    /// has forgotten the request.
    fn decide(&mut self, request: &RequestKey) -> (Checkpoint, SlotAnswers) {
        loop {
            self.step();
            let Some(Job::Apply(slot)) = self.ready.jobs.pop_front() else { continue };
            let too_old = Answer { request: request.clone(), outcome: Outcome::TooOld };
            let answers = SlotAnswers {
                cost: 0,
                results_hash: 0,
                time_ms: 0,
                slot: slot.checkpoint.slot(),
                position: 0,
                tickets: slot.commands.iter().map(|command| command.ticket).collect(),
                answers: vec![Some(too_old); slot.commands.len()],
                parts: slot.parts,
            };
            if !slot.commands.is_empty() {
                return (slot.checkpoint, answers);
            }
            self.feed(Input::Report(Report::Applied(answers)));
        }
    }

    fn reply_to(&mut self, answers: SlotAnswers) -> Reply {
        self.feed(Input::Report(Report::Applied(answers)));
        self.ready.answers.pop_front().expect("the append is answered").1
    }
}

#[test]
fn an_append_that_was_waiting_during_a_catch_up_is_never_called_too_old() {
    let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence: 0 };
    let request = RequestKey { service: ServiceName::root(), id, fingerprint: 0 };
    let mut lone = Lone::start();
    lone.append(&request);
    let (checkpoint, answers) = lone.decide(&request);
    assert!(matches!(lone.reply_to(answers), Reply::Outcome { outcome: Outcome::TooOld, .. }));

    // The state that the store copies may hold the append, and may have forgotten its ID since.
    lone.append(&request);
    lone.feed(Input::Report(Report::CaughtUp { checkpoint, is_out_of_space: false }));
    let (_, answers) = lone.decide(&request);
    assert_eq!(lone.reply_to(answers), Reply::Unknown { reason: "catching up" });
}

#[test]
fn a_replica_whose_store_has_hung_sends_its_subscribers_away_until_the_store_moves() {
    let current_peers = Cluster::new(3, Settings::default()).status(1).peers;
    let refuses = |lone: &Lone| {
        let mut status = ReplicaStatus::clone(lone.replica.status());
        status.consensus.peers.clone_from(&current_peers);
        status.lag().refuses_subscriptions()
    };
    let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence: 0 };
    let request = RequestKey { service: ServiceName::root(), id, fingerprint: 0 };
    let mut lone = Lone::start();
    lone.append(&request);
    let (_, answers) = lone.decide(&request);
    (0..1000).for_each(|_| lone.step());
    assert!(!refuses(&lone), "two seconds may be a slow disk");
    (0..2000).for_each(|_| lone.step());
    assert!(refuses(&lone));
    lone.reply_to(answers);
    (0..50).for_each(|_| lone.step());
    assert!(!refuses(&lone));
}
