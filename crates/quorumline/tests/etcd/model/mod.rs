//! Random requests and faults, with every node compared to a model through the native, HTTP and etcd interfaces.
//!
//! One writer makes all requests, so the model knows each state of the keys. Readers note what they are shown, and as of which
//! position or revision. A seed fixes the requests and the faults, though not their timing. `QUORUMLINE_MODEL_SEED` picks others.

mod faults;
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
    Revision(u64),
}

/// What one request has left.
struct State {
    position: u64,
    revision: u64,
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
}

impl Record {
    fn requests(&self) -> usize {
        self.states.lock().unwrap().len()
    }

    fn position(&self) -> u64 {
        self.states.lock().unwrap().last().unwrap().position
    }

    fn note(&self, who: &str, at: At, keys: &Keys, acknowledged: usize) {
        self.sights.lock().unwrap().push(Sight { who: who.into(), at, keys: keys.clone(), acknowledged });
    }

    /// Checks and forgets each sight that the states have reached.
    fn check(&self) {
        let states = self.states.lock().unwrap();
        self.sights.lock().unwrap().retain(|Sight { who, at, keys, acknowledged }| {
            let order = |state: &State| match *at {
                At::Position(position) => state.position.cmp(&position),
                At::Revision(revision) => state.revision.cmp(&revision),
            };
            let Some(state) = states.get(states.partition_point(|state| order(state).is_lt())) else {
                return true;
            };
            assert_eq!(*keys, state.keys, "{who} differs from the model at {at:?}");
            assert!(
                states[..*acknowledged].last().is_none_or(|last| order(last).is_le()),
                "{who} was stale at {at:?}"
            );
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
    let mut writer = Writer::new(ChaCha8Rng::seed_from_u64(seed), &addresses, &record).await;
    let writing = async {
        let has_ended = std::cell::Cell::new(false);
        let faults = async {
            nodes.play(ChaCha8Rng::seed_from_u64(!seed), &record).await;
            has_ended.set(true);
        };
        let requests = async {
            while !has_ended.get() {
                writer.step().await;
                record.check();
            }
            writer.finish().await;
        };
        tokio::join!(faults, requests);
    };
    let reading = addresses.iter().map(|(name, address)| readers::run(name, address, &record));
    tokio::join!(writing, join_all(reading));
    record.check();
    let beyond = record.sights.lock().unwrap().pop().map(|sight| (sight.who, sight.at));
    assert!(beyond.is_none(), "{beyond:?} lies beyond the last request");
}
