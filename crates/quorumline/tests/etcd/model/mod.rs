//! Random requests and faults, with every node compared to a model through the native, HTTP and etcd interfaces.
//!
//! One writer makes all requests, so the model knows each state of the keys. Readers note what they are shown, and as of which
//! position, revision or time. A seed fixes the requests and the faults, though not their timing. `QUORUMLINE_MODEL_SEED` picks others.

mod faults;
mod past;
mod readers;
mod writer;

use std::collections::BTreeMap;
use std::sync::Mutex;

use futures::future::join_all;
use quorumline_client::Config;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde_json::Value;

use self::faults::Nodes;
use self::writer::Writer;
use super::*;

/// What the readers look at, and what the followers of a prefix keep.
const APP: &str = "app/";
/// Keys that are purged.
const SECRETS: &str = "secrets/";
/// Well within the retention.
const NOISE_BYTES: usize = 600_000;
/// The writer's last key.
const END: &str = "app/end";

/// The keys under [`APP`], with each value's [`label`].
type Keys = BTreeMap<String, String>;

/// Values are padded with spaces.
fn label(value: &[u8]) -> String {
    format!("{} of {} bytes", str::from_utf8(value).unwrap().trim_end(), value.len())
}

#[derive(Clone, Copy, Debug)]
enum At {
    Position(u64),
    /// A position that a read has named, which must be the last of a request.
    Point(u64),
    Revision(u64),
    TimeMs(u64),
}

/// What one request has left.
struct State {
    position: u64,
    revision: u64,
    time_ms: u64,
    keys: Keys,
}

struct Sight {
    who: String,
    at: At,
    keys: Keys,
    /// How many of the states had been acknowledged, if it was a linearizable read.
    acknowledged: usize,
}

#[derive(Default)]
struct Record {
    states: Mutex<Vec<State>>,
    sights: Mutex<Vec<Sight>>,
    /// Each reader's first fault.
    faults: Mutex<BTreeMap<String, String>>,
}

impl Record {
    fn requests(&self) -> usize {
        self.states.lock().unwrap().len()
    }

    fn has_ended(&self) -> bool {
        self.states.lock().unwrap().last().unwrap().keys.contains_key(END)
    }

    fn position(&self) -> u64 {
        self.states.lock().unwrap().last().unwrap().position
    }

    fn note(&self, who: &str, at: At, keys: &Keys, acknowledged: usize) {
        self.sights.lock().unwrap().push(Sight { who: who.into(), at, keys: keys.clone(), acknowledged });
    }

    fn require(&self, holds: bool, who: &str, fault: impl FnOnce() -> String) {
        if !holds {
            self.faults.lock().unwrap().entry(who.into()).or_insert_with(fault);
        }
    }

    /// Checks and forgets each sight that the states have reached.
    fn check(&self) {
        let states = self.states.lock().unwrap();
        self.sights.lock().unwrap().retain(|Sight { who, at, keys, acknowledged }| {
            let is_earlier = |state: &State| match *at {
                At::Position(position) | At::Point(position) => state.position < position,
                At::Revision(revision) => state.revision < revision,
                At::TimeMs(time_ms) => state.time_ms <= time_ms,
            };
            let index = states.partition_point(is_earlier);
            if index == states.len() {
                return true;
            }
            // Only a later request shows which was the last one by a time.
            let state = &states[index - usize::from(matches!(at, At::TimeMs(_)))];
            self.require(*keys == state.keys, who, || {
                format!("at {at:?}: {keys:?} in place of {:?}", state.keys)
            });
            let is_within = matches!(at, At::Point(position) if *position != state.position);
            self.require(!is_within, who, || format!("{at:?} lies within a request"));
            let is_stale = states[..*acknowledged].last().is_some_and(|last| match *at {
                At::Position(position) | At::Point(position) => last.position > position,
                At::Revision(revision) => last.revision > revision,
                At::TimeMs(_) => false,
            });
            self.require(!is_stale, who, || format!("stale at {at:?}"));
            false
        });
    }
}

fn client_of(address: &str) -> Client {
    Client::new(Config { patience: Some(PATIENCE), ..Config::new([address]) }).unwrap()
}

/// `None` unless the answer is a success.
async fn http(address: &str, path: &str, arguments: &[&str]) -> Option<Value> {
    let mut curl = tokio::process::Command::new("curl");
    curl.args(["--silent", "--fail", "--noproxy", "*", "--max-time", "30"]).args(arguments);
    let output = curl.arg(format!("http://{address}/v1/{path}")).kill_on_drop(true).output().await.unwrap();
    output.status.success().then(|| serde_json::from_slice(&output.stdout).unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn every_node_and_interface_agrees_with_a_model_under_random_requests_and_faults() {
    let first = std::env::var("QUORUMLINE_MODEL_SEED").map_or(1, |seed| seed.parse().unwrap());
    for seed in first..first + 2 {
        eprintln!("seed {seed}");
        play(seed).await;
    }
}

async fn play(seed: u64) {
    let (mut nodes, record) = (Nodes::start().await, Record::default());
    let addresses = nodes.addresses();
    let writer =
        tokio::sync::Mutex::new(Writer::new(ChaCha8Rng::seed_from_u64(seed), &addresses, &record).await);
    let writing = async {
        let has_ended = std::cell::Cell::new(false);
        let faults = async {
            nodes.play(ChaCha8Rng::seed_from_u64(!seed), &record, &writer).await;
            has_ended.set(true);
        };
        let requests = async {
            while !has_ended.get() {
                writer.lock().await.step().await;
                record.check();
            }
            writer.lock().await.finish().await;
        };
        tokio::join!(faults, requests);
    };
    let reading = addresses.iter().map(|(name, address)| readers::run(name, address, &record));
    let looking_back = addresses.iter().map(|(name, address)| past::run(name, address, &record, seed));
    tokio::join!(writing, join_all(reading), join_all(looking_back));
    record.check();
    let faults = record.faults.lock().unwrap();
    assert!(faults.is_empty(), "some readers differ from the model: {faults:#?}");
    let beyond = record.sights.lock().unwrap().pop().map(|sight| (sight.who, sight.at));
    assert!(beyond.is_none(), "{beyond:?} lies beyond the last request");
}
