//! Makes random requests at random nodes, and works out what each must leave.

use std::time::Duration;

use quorumline_client::Consistency::Stale;
use quorumline_client::{Append, Error, LeaseId, Past, Range, ReadOp, Txn};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::*;

/// Keys that are rolled back, and keys that end with the lease.
const FLAGS: &str = "app/flags/";
const LEASED: &str = "app/leased/";

#[derive(Debug, PartialEq)]
enum Outcome {
    Appended(u64),
    /// The number of keys that changed.
    RolledBack(u64),
}

pub struct Writer<'a> {
    random: ChaCha8Rng,
    record: &'a Record,
    /// Each node's address, and a client that knows no other.
    nodes: Vec<(&'a str, Client)>,
    spared: Client,
    keys: Keys,
    lease: Option<LeaseId>,
    sent: Vec<(Append, Outcome)>,
}

impl<'a> Writer<'a> {
    pub async fn new(random: ChaCha8Rng, addresses: &'a [(&str, String)], record: &'a Record) -> Self {
        let all = Vec::from_iter(addresses.iter().map(|(_, address)| address.as_str()));
        let nodes = all.iter().map(|&address| (address, client_of(address))).collect();
        let spared = client_of(all[0]);
        let writer = Self { random, record, nodes, spared, keys: Keys::new(), lease: None, sent: Vec::new() };
        writer.note_state().await;
        writer
    }

    pub async fn step(&mut self) {
        match self.random.random_range(0..20) {
            0..8 => self.batch().await,
            8..11 => self.etcd_txn().await,
            11..13 => self.http_put().await,
            13 => self.grant_or_revoke().await,
            14..16 => self.roll_back().await,
            16 => self.purge().await,
            _ => self.retry().await,
        }
        self.note_state().await;
    }

    pub async fn finish(&mut self) {
        self.spared.append(Append::new().put(END, "")).await.unwrap();
        self.apply(END, Some(""));
        self.note_state().await;
    }

    /// Puts a secret, then [`NOISE_BYTES`] of other values, and then purges the secret. Returns the positions of the put and the purge.
    pub async fn purge_after_noise(&mut self) -> (u64, u64) {
        let key = self.draw_key(&[SECRETS]);
        let written = self.spared.append(Append::new().put(&key, "secret")).await.unwrap();
        self.note_state().await;
        for _ in 0..NOISE_BYTES / 20_000 {
            self.spared
                .append(Append::new().put("z/noise", crate::harness::incompressible(20_000)))
                .await
                .unwrap();
            self.note_state().await;
        }
        let purged = self.spared.purge(&key).await.unwrap();
        self.note_state().await;
        (written, purged)
    }

    async fn note_state(&self) {
        let now = self.spared.query(Txn::new().then(ReadOp::new(END)), None, Linearizable).await.unwrap();
        let last = self.spared.read(Range::from(now.position.max(1)).with_meta(), Stale).await.unwrap();
        let time_ms = last.entries.first().map_or(0, |entry| entry.meta.as_ref().unwrap().time_ms);
        let state =
            State { position: now.position, revision: now.revision, time_ms, keys: self.keys.clone() };
        let mut states = self.record.states.lock().unwrap();
        if let Some(last) = states.last() {
            let revisions = u64::from(last.keys != state.keys)..=1;
            assert!(revisions.contains(&(state.revision - last.revision)), "a request has one revision");
        }
        states.push(state);
    }

    fn apply(&mut self, key: &str, value: Option<&str>) {
        match value {
            Some(value) if key.starts_with(APP) => self.keys.insert(key.into(), label(value.as_bytes())),
            _ => self.keys.remove(key),
        };
    }

    fn draw_key(&mut self, prefixes: &[&str]) -> String {
        format!("{}{}", prefixes.choose(&mut self.random).unwrap(), self.random.random_range(0..4))
    }

    /// Puts and deletes of distinct keys, inside and outside the prefix. Some are so large that responses are cut short.
    fn draw_writes(&mut self) -> Vec<(String, Option<String>)> {
        let mut writes = Vec::<(String, Option<String>)>::new();
        for _ in 0..self.random.random_range(1..8) {
            let key = self.draw_key(&["a/", APP, FLAGS, "z/"]);
            let sizes = if key.starts_with(APP) { [0, 0, 0, 5_000] } else { [0, 20_000, 60_000, 60_000] };
            let size = *sizes.choose(&mut self.random).unwrap();
            let value = self.random.random_bool(0.85).then(|| format!("{:<size$}", self.record.requests()));
            if writes.iter().all(|(other, _)| *other != key) {
                self.apply(&key, value.as_deref());
                writes.push((key, value));
            }
        }
        writes
    }

    /// Makes a call at a random node. If that is slow or away, it gives the call up, and repeats it at the first replica.
    async fn anywhere<T>(&mut self, call: impl AsyncFn(&Client) -> Result<T, Error>) -> Result<T, Error> {
        let (_, client) = self.nodes.choose(&mut self.random).unwrap();
        match tokio::time::timeout(Duration::from_millis(200), call(client)).await {
            Ok(Err(Error::Unavailable { .. } | Error::OutcomeUnknown { .. })) | Err(_) => {
                call(&self.spared).await
            }
            Ok(outcome) => outcome,
        }
    }

    async fn batch(&mut self) {
        let mut append = Append::new().with_id(self.spared.request_id().await.unwrap());
        for (key, value) in self.draw_writes() {
            append = match value {
                Some(value) => append.put(key, value),
                None => append.delete(key),
            };
        }
        if let Some(lease) = self.lease {
            let key = self.draw_key(&["a/leased/", LEASED]);
            self.apply(&key, Some("leased"));
            append = append.put_granted(key, "leased", lease);
        }
        let position = self.anywhere(async |client| client.append(append.clone()).await).await.unwrap();
        self.sent.push((append, Outcome::Appended(position)));
    }

    /// etcd's requests have no IDs, so they go to the replica that is spared.
    async fn etcd_txn(&mut self) {
        let ops = self.draw_writes().into_iter().map(|(key, value)| match value {
            Some(value) => Request::RequestPut(put(&key, value)),
            None => Request::RequestDeleteRange(delete(&key)),
        });
        Etcd::of(&self.spared).await.txn(ops).await;
    }

    async fn http_put(&mut self) {
        let (key, value, spared) =
            (self.draw_key(&[APP, FLAGS]), self.record.requests().to_string(), self.nodes[0].0);
        let id = http(spared, "ids", &["-X", "POST"]).await.unwrap();
        let (path, arguments) =
            (format!("keys/{key}?id={}", id["id"].as_str().unwrap()), ["-X", "PUT", "-d", &value]);
        let (address, _) = self.nodes.choose(&mut self.random).unwrap();
        let first = tokio::time::timeout(Duration::from_millis(200), http(address, &path, &arguments)).await;
        let again = http(spared, &path, &arguments).await.unwrap();
        assert!(first.ok().flatten().is_none_or(|first| first["position"] == again["position"]));
        self.apply(&key, Some(&value));
    }

    async fn grant_or_revoke(&mut self) {
        match self.lease.take() {
            None => self.lease = Some(self.spared.grant(Duration::from_secs(3600)).await.unwrap()),
            Some(lease) => {
                self.spared.revoke(lease).await.unwrap();
                self.keys.retain(|key, _| !key.starts_with(LEASED));
            }
        }
    }

    async fn roll_back(&mut self) {
        let back = self.random.random_range(1..5);
        let (to, mut then) = {
            let states = self.record.states.lock().unwrap();
            let state = &states[states.len().saturating_sub(1 + back)];
            (state.position, state.keys.clone())
        };
        if to > 0 && self.send_rollback(FLAGS, to).await {
            then.retain(|key, _| key.starts_with(FLAGS));
            self.keys.retain(|key, _| !key.starts_with(FLAGS));
            self.keys.append(&mut then);
        }
    }

    /// False if the old values are trimmed.
    async fn send_rollback(&mut self, prefix: &str, to: u64) -> bool {
        let append = Append::roll_back(
            quorumline_client::Keys::prefix(prefix),
            Past::Position(to),
            self.record.position(),
        );
        let append = append.with_id(self.spared.request_id().await.unwrap());
        match self.spared.roll_back(append.clone()).await {
            Err(Error::Trimmed { .. }) => return false,
            outcome => self.sent.push((append, Outcome::RolledBack(outcome.unwrap().changed_keys))),
        }
        true
    }

    /// Rolls a key back and purges it, so that a retry cannot be planned again. A purge changes the past, so the model leaves it out.
    async fn purge(&mut self) {
        let (key, mut positions) = (self.draw_key(&[SECRETS]), Vec::new());
        for value in ["old", "new"] {
            positions.push(self.spared.append(Append::new().put(&key, value)).await.unwrap());
            self.note_state().await;
        }
        self.send_rollback(&key, positions[0]).await;
        self.note_state().await;
        self.spared.purge(&key).await.unwrap();
    }

    async fn retry(&mut self) {
        let index = self.random.random_range(0..=self.sent.len());
        let Some((append, first)) = self.sent.get(index) else { return };
        let (append, is_rollback) = (append.clone(), matches!(first, Outcome::RolledBack(_)));
        let again = self.anywhere(async |client| match is_rollback {
            true => client.roll_back(append.clone()).await.map(|it| Outcome::RolledBack(it.changed_keys)),
            false => client.append(append.clone()).await.map(Outcome::Appended),
        });
        assert_eq!(again.await.as_ref(), Ok(&self.sent[index].1), "a retry gets the first outcome");
    }
}
