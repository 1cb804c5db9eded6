//! The Rust adapter's transactions, ranges and granted leases. Transactions and keys come in the JSON of the HTTP API.

use std::time::Duration;

use quorumline_api::op::Kind;
use quorumline_client::{
    Append, Client, Consistency, Entry, Error, Keys, LeaseId, LeaseInfo, Op, OpResult, ReadOp, Txn,
};
use quorumline_http::documents::parse_txn;
use serde_json::{Value, json};

use crate::adapter::items;
use crate::rust::{lease, number, text};

pub async fn obey(client: &Client, command: &Value, consistency: Consistency) -> Result<Value, Error> {
    let id_of = |id: &Value| LeaseId(id.as_i64().unwrap_or_default());
    let lease_id = id_of(&command["lease_id"]);
    Ok(match command["op"].as_str().unwrap() {
        "txn" => {
            let txn = txn_of(&command["txn"])?;
            let mut append = Append::with_empty_bounds(txn.clone());
            append = command.get("holding").map(lease).into_iter().fold(append, Append::holding);
            append = command["id"]
                .as_str()
                .map(|id| id.parse().unwrap())
                .into_iter()
                .fold(append, Append::with_id);
            let committed = client.txn(append).await?;
            results(&txn, committed.succeeded, &committed.results, json!({ "revision": committed.revision }))
        }
        "query" => {
            let txn = txn_of(&command["txn"])?;
            let at = match crate::rust_past::past_of(command) {
                Some(past) => Some(
                    client
                        .position_of(keys_of(&command["txn"]["then"][0]["read"])?, past, consistency)
                        .await?,
                ),
                None => None,
            };
            let found = client.query_whole(txn.clone(), at, consistency).await?;
            let (shown, found) =
                (json!({ "revision": found.revision, "position": found.position }), found.txn.unwrap());
            results(&txn, found.succeeded, &found.results, shown)
        }
        "range" => {
            let OpResult { entries, count, next_key, position, .. } =
                client.range(read_of(&command["keys"])?, consistency).await?;
            json!({ "entries": rows(&entries), "count": count, "next_key": key_of(&next_key), "position": position })
        }
        "get_many" => {
            let found = client.get_many(items(&command["names"]).iter().map(text), consistency).await?;
            found.iter().map(|entry| json!(entry.as_ref().map(row))).collect()
        }
        "delete_all" => client.delete_all(keys_of(&command["keys"])?).await?.into(),
        "compact" => client.compact(number(&command["revision"])).await?.into(),
        "grant" => {
            client.grant_as(lease_id, Duration::from_millis(number(&command["ttl_ms"]))).await?.0.into()
        }
        "keep_alive_once" => {
            let ttls =
                client.keep_alive(&Vec::from_iter(items(&command["lease_ids"]).iter().map(id_of))).await?;
            ttls.iter().map(|ttl| ttl.unwrap_or_default().as_millis() as u64).collect()
        }
        "keep_alive" => return Err(client.keep(lease_id).await),
        "revoke" => client.revoke(lease_id).await?.into(),
        "lease_info" => client.lease_info(lease_id).await?.as_ref().map(lease_json).into(),
        "lease_of" => client.lease_of(text(&command["key"])).await?.as_ref().map(lease_json).into(),
        "leases" => client.leases().await?.iter().map(lease_json).collect(),
        other => panic!("no such operation: {other}"),
    })
}

/// Nesting is built here, since a JSON parser has a limit of its own.
fn txn_of(txn: &Value) -> Result<Txn, Error> {
    match items(&txn["then"]) {
        [only] if txn.as_object().unwrap().len() == 1 && only.get("txn").is_some() => {
            Ok(Txn::new().then(txn_of(&only["txn"])?))
        }
        _ => Ok(parse_txn(txn.to_string().as_bytes())?),
    }
}

fn read_of(read: &Value) -> Result<ReadOp, Error> {
    match txn_of(&json!({ "then": [{ "read": read }] }))?.then.remove(0).kind {
        Some(Kind::Read(read)) => Ok(read),
        _ => unreachable!(),
    }
}

pub fn keys_of(keys: &Value) -> Result<Keys, Error> {
    match keys["prefixes"].as_array() {
        Some(prefixes) => Ok(Keys::prefixes(prefixes.iter().filter_map(Value::as_str))),
        None => Ok(read_of(keys)?.keys.unwrap()),
    }
}

fn results(txn: &Txn, succeeded: bool, all: &[OpResult], mut shown: Value) -> Value {
    let one = |(op, result): (&Op, &OpResult)| match (&op.kind, &result.txn) {
        (Some(Kind::Txn(nested)), Some(inner)) => results(nested, inner.succeeded, &inner.results, json!({})),
        (kind, _) => json!({
            "position": result.position, "entries": rows(&result.entries), "count": result.count, "incomplete": result.expired,
            "more": result.more || matches!(kind, Some(Kind::Read(_))) && !result.next_key.is_empty(),
        }),
    };
    shown["succeeded"] = succeeded.into();
    shown["results"] = if succeeded { &txn.then } else { &txn.otherwise }.iter().zip(all).map(one).collect();
    shown
}

fn lease_json(lease: &LeaseInfo) -> Value {
    json!({
        "id": lease.id, "token": lease.token, "key": key_of(&lease.key), "owner": lease.owner, "ttl_ms": lease.ttl_ms,
        "left_ms": lease.left_ms, "keys": Value::from_iter(lease.keys.iter().map(|key| key_of(key))),
    })
}

fn key_of(key: &[u8]) -> Value {
    str::from_utf8(key).map_or_else(|_| json!(key), Value::from)
}

pub fn rows(entries: &[Entry]) -> Value {
    entries.iter().map(row).collect()
}

fn row(entry: &Entry) -> Value {
    let value = match entry.purged_by {
        0 => json!((!entry.deleted).then(|| String::from_utf8_lossy(&entry.value))),
        position => json!({ "purged_by": position }),
    };
    let meta = entry.meta.iter().map(|meta| json!({
        "revision": meta.revision, "create_revision": meta.create_revision, "version": meta.version, "author": meta.author,
        "time_ms": meta.time_ms, "lease_id": meta.lease_id, "lease_end": meta.lease_end, "previous": entry.previous.as_deref().map(row),
    }));
    [json!(entry.position), key_of(entry.key_bytes()), value].into_iter().chain(meta).collect()
}
