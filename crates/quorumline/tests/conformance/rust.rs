//! The Rust client's adapter, which the other two imitate. An absent argument is zero, false or empty.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{FutureExt, join_all, pending, ready};
use quorumline_client::{
    Append, Change, Client, Config, Consistency, Consumer, Credentials, Entry, Error, Event, Leader, Lease,
    LeaseId, Lock, Mark, Mirror, Observer, Range, Session, Start, Subscription, Watch,
};
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::{adapter::items, rust_model, rust_past};

#[derive(Default)]
pub struct Adapter {
    client: Option<Client>,
    config: Option<Config>,
    mirror: Option<Mirror>,
    subscription: Option<Subscription>,
    lock: Option<Lock>,
    observer: Option<Observer>,
    consumer: Option<Consumer>,
    stream: Option<quorumline_client::OrderedStream>,
}

impl Adapter {
    pub async fn obey(&mut self, command: &Value) -> Result<Value, Error> {
        let Some(client) = &self.client else {
            assert_eq!(command["op"], "connect");
            self.client = Some(Client::new(self.config.insert(config_of(command)?).clone())?);
            return Ok(Value::Null);
        };
        if let Some(result) = rust_past::obey(client, &mut self.consumer, command).await? {
            return Ok(result);
        }
        let (key, prefix) = (text(&command["key"]), text(&command["prefix"]));
        let consistency =
            if command["stale"] == true { Consistency::Stale } else { Consistency::Linearizable };
        let (lease, ttl) = (lease(&command["lease"]), Duration::from_millis(number(&command["ttl_ms"])));
        Ok(match command["op"].as_str().unwrap() {
            "session" => session(client.session()),
            "request_id" => client.request_id().await?.to_string().into(),
            "append" => {
                append_all(client, items(&command["batches"]), command["ordered"] == true).await.into()
            }
            "send" => self.send(key).await?.into(),
            "get" => {
                let found = client.get(key, consistency).await?;
                answer(found.entry.as_slice(), found.position, found.staleness_ms)
            }
            "read" => {
                let range = rust_past::time_of(command)
                    .map_or_else(|| Range::from(number(&command["from"])), Range::since)
                    .limit(number(&command["limit"]) as u32)
                    .prefix(prefix);
                let range = if command["with_meta"] == true { range.with_meta() } else { range };
                let found = client.read(range, consistency).await?;
                let mut page = answer(&found.entries, found.position, found.staleness_ms);
                page["next"] = found.next.into();
                page
            }
            "list" => {
                let found = client.list(&prefix, consistency).await?;
                answer(&found.entries, found.position, found.staleness_ms)
            }
            "acquire" => client.acquire(key, text(&command["value"]), ttl).await?.token.into(),
            "renew" => client.renew(lease).await?.into(),
            "release" => client.release(lease).await?.into(),
            "campaign" => {
                let lock = client.election(key).campaign(text(&command["value"]), ttl).await?;
                self.lock.insert(lock).lease().token.into()
            }
            "give_up" => self.give_up(key, ttl, command).await,
            "give_up_upload" => give_up_upload(client, key).await,
            "try_lock" => {
                token_of(self.lock.insert(client.try_lock(key, text(&command["value"]), ttl).await?))
            }
            "fences" => fences(self.lock.as_ref().unwrap(), client.election(key).leader().await?),
            "valid_ms" => ms_until(self.lock.as_ref().unwrap().valid_until()?),
            // Work that never ends by itself, guarded as the language's documentation says.
            "work" => self.lock.as_ref().unwrap().guard(pending()).await?,
            // The same, and the lock then goes out of scope.
            "work_and_leave" => self.lock.take().unwrap().guard(pending()).await?,
            "unlock" => self.lock.take().unwrap().unlock().await?.into(),
            // The lock goes out of scope, in a language that has such a thing.
            "leave" => self.lock.take().map(drop).into(),
            "leader" => leader(client.election(key).leader().await?),
            "observe" => {
                leader(self.observer.get_or_insert_with(|| client.election(key).observe()).next().await?)
            }
            "subscribe" | "watch" => {
                self.subscription.replace(subscribe(client, command).await?).map(drop).into()
            }
            "progress" => progress(self.subscription.as_ref().unwrap()),
            "next" => next(self.subscription.as_mut().unwrap()).await?,
            op if op.starts_with("mirror") => self.obey_mirror(command).await?,
            _ => rust_model::obey(client, command, consistency).await?,
        })
    }

    async fn obey_mirror(&mut self, command: &Value) -> Result<Value, Error> {
        if command["op"] == "mirror" {
            self.mirror = None;
            let (prefixes, file) = (items(&command["prefixes"]).iter().map(text), command["file"].as_str());
            let opening = Mirror::open(self.config.clone().unwrap(), prefixes, file.map(AsRef::as_ref));
            self.mirror = Some(opening.await?);
            return Ok(Value::Null);
        }
        let mirror = self.mirror.as_mut().unwrap();
        if command["op"] == "mirror_next" {
            let entry = |Change { key, value }| Entry {
                deleted: value.is_none(),
                value: value.unwrap_or_default(),
                ..Entry::with_key(&key)
            };
            return Ok(json!(rust_model::rows(&Vec::from_iter(mirror.next().await?.into_iter().map(entry)))));
        }
        let (contents, lossy) = (mirror.read(), String::from_utf8_lossy);
        let values = BTreeMap::from_iter(contents.list("").map(|(key, value)| (lossy(key), lossy(value))));
        let staleness_ms = contents.staleness().map(|staleness| staleness.as_millis());
        Ok(json!({
            "ready": contents.is_ready(), "position": contents.position(), "staleness_ms": staleness_ms, "values": values,
        }))
    }

    /// The ordered stream lasts as long as the adapter.
    async fn send(&mut self, key: String) -> Result<u64, Error> {
        let stream = self.stream.get_or_insert_with(|| self.client.as_ref().unwrap().ordered());
        stream.send(Append::new().put(key, "")).await?.await
    }

    /// Waits for a lock in vain, and with `close` closes the client at once.
    async fn give_up(&mut self, key: String, ttl: Duration, command: &Value) -> Value {
        let wait = Duration::from_millis(number(&command["patience_ms"]));
        let client = self.client.as_ref().unwrap();
        match command["once"] == true {
            true => assert!(tokio::time::timeout(wait, client.try_lock(key, "", ttl)).await.is_err()),
            false => assert!(tokio::time::timeout(wait, client.lock(key, "", ttl)).await.is_err()),
        }
        self.client.take_if(|_| command["close"] == true).map(drop).into()
    }
}

async fn give_up_upload(client: &Client, key: String) -> Value {
    let upload = client.put_object(quorumline_client::PutObject::new(key, ""));
    tokio::time::timeout(Duration::from_secs(1), upload).await.is_ok().into()
}

fn token_of(lock: &Lock) -> Value {
    lock.lease().token.into()
}

fn session(Session { cluster, position, mark }: Session) -> Value {
    let mark = json!({ "first": mark.first, "position": mark.position, "epoch": mark.epoch });
    json!({ "cluster": cluster, "position": position, "mark": mark })
}

fn config_of(command: &Value) -> Result<Config, Error> {
    let session = &command["session"];
    let [first, position, epoch] = ["first", "position", "epoch"].map(|name| number(&session["mark"][name]));
    let mark = Mark { first, position, epoch };
    Ok(Config {
        patience: Some(Duration::from_millis(number(&command["patience_ms"]))),
        credentials: command["credentials"].as_str().map(Credentials::load).transpose()?,
        session: Session {
            cluster: number(&session["cluster"]),
            position: number(&session["position"]),
            mark,
        },
        ..Config::new(items(&command["addresses"]).iter().map(text))
    })
}

/// All are open at once, and each gets a reply of its own.
async fn append_all(client: &Client, batches: &[Value], ordered: bool) -> Vec<Value> {
    let (mut stream, mut open) = (client.ordered(), Vec::new());
    for batch in batches.iter().map(append_of) {
        open.push(match ordered {
            true => stream.send(batch).await.map_or_else(|error| ready(Err(error)).boxed(), FutureExt::boxed),
            false => client.append(batch).boxed(),
        });
    }
    join_all(open).await.into_iter().map(|result| reply(result.map(Value::from))).collect()
}

fn append_of(batch: &Value) -> Append {
    let mut append = Append::new();
    if let Some(token) = batch.get("holding") {
        append = append.holding(lease(token));
    }
    for write in items(&batch["writes"]) {
        let (key, value) = (text(&write["key"]), text(&write["value"]));
        append = match write.get("lease") {
            _ if write["delete"] == true => append.delete(key),
            _ if write["keyless"] == true => append.value(value),
            _ if let Some(id) = write["lease_id"].as_i64() => append.put_granted(key, value, LeaseId(id)),
            _ if let Some(ms) = write["ttl_ms"].as_u64() => {
                append.put_expiring(key, value, Duration::from_millis(ms))
            }
            Some(token) => append.put_leased(key, value, lease(token)),
            None => append.put(key, value),
        };
    }
    for condition in items(&batch["conditions"]) {
        append = append.if_at(text(&condition["key"]), number(&condition["position"]));
    }
    match batch["id"].as_str() {
        Some(id) => append.with_id(id.parse().unwrap()),
        None => append,
    }
}

async fn subscribe(client: &Client, command: &Value) -> Result<Subscription, Error> {
    let start = match number(&command["from"]) {
        _ if command["snapshot"] == true => Start::Snapshot,
        _ if let Some(time) = rust_past::time_of(command) => {
            Start::Position(client.position_since(&text(&command["prefix"]), time).await?)
        }
        0 => Start::Now,
        from => Start::Position(from),
    };
    let (with_previous, from_revision) =
        (command["with_previous"] == true, number(&command["from_revision"]));
    let subscription = match command.get("keys") {
        Some(keys) => {
            client.watch(start, Watch { keys: rust_model::keys_of(keys)?, with_previous, from_revision })
        }
        None => client.subscribe(start, text(&command["prefix"])),
    };
    Ok(if command["progress"] == true { subscription.with_progress() } else { subscription })
}

fn progress(subscription: &Subscription) -> Value {
    let silence_ms = subscription.silence().as_millis();
    json!({ "position": subscription.position(), "lag": subscription.lag(), "silence_ms": silence_ms })
}

async fn next(subscription: &mut Subscription) -> Result<Value, Error> {
    let (name, entries, position) = match subscription.next().await? {
        Event::Entries(entries) => ("tail", entries, subscription.position()),
        Event::SnapshotBegin => ("snapshot_begin", Vec::new(), 0),
        Event::Snapshot { entries, position } => ("snapshot", entries, position),
        Event::SnapshotEnd { position } => ("snapshot_end", Vec::new(), position),
    };
    let mut event = answer(&entries, position, subscription.staleness().map(|age| age.as_millis() as u64));
    event["event"] = name.into();
    event["revision"] = subscription.revision().into();
    event["head"] = subscription.head().into();
    Ok(event)
}

fn ms_until(time: Instant) -> Value {
    (time.duration_since(Instant::now()).as_millis() as u64).into()
}

fn fences(lock: &Lock, leader: Option<Leader>) -> Value {
    json!([lock.fence(), leader.unwrap().fence])
}

fn leader(leader: Option<Leader>) -> Value {
    json!(leader.map(|leader| json!([leader.token, String::from_utf8_lossy(&leader.value)])))
}

fn answer(entries: &[Entry], position: u64, staleness_ms: Option<u64>) -> Value {
    json!({ "entries": rust_model::rows(entries), "position": position, "staleness_ms": staleness_ms })
}

pub fn reply(result: Result<Value, Error>) -> Value {
    let error = match result {
        Ok(result) => return json!({ "ok": result }),
        Err(error) => error,
    };
    let kind: String = format!("{error:?}").chars().take_while(char::is_ascii_alphabetic).collect();
    let mut reply = json!({ "error": kind, "message": error.to_string() });
    match error {
        Error::OutcomeUnknown { id, .. } => reply["id"] = id.to_string().into(),
        Error::Trimmed { first_position } => reply["first_position"] = first_position.into(),
        Error::Compacted { revision } | Error::FutureRevision { revision } => {
            reply["revision"] = revision.into()
        }
        Error::ConditionFailed { current } => {
            reply["current"] =
                json!(BTreeMap::from_iter(current.into_iter().map(|at| (at.key, at.position))));
        }
        _ => {}
    }
    reply
}

pub fn text(value: &Value) -> String {
    value.as_str().unwrap_or_default().into()
}

pub fn number(value: &Value) -> u64 {
    value.as_u64().unwrap_or_default()
}

pub fn lease(value: &Value) -> Lease {
    Lease { token: number(value) }
}
