//! The Rust adapter's calls for history, rollbacks, streams and objects.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use quorumline_client::{
    Append, Client, Consistency::Linearizable, Consumer, Error, Object, Past, PutObject, ReadOp, Retention,
};
use serde_json::{Value, json};

use crate::rust::{number, text};
use crate::rust_model::{keys_of, rows};

pub fn time_of(command: &Value) -> Option<SystemTime> {
    command["time_ms"].as_u64().map(|ms| UNIX_EPOCH + Duration::from_millis(ms))
}

pub fn past_of(command: &Value) -> Option<Past> {
    command["at_position"].as_u64().map(Past::Position).or(time_of(command).map(Past::Time))
}

fn summary(object: Option<Object>) -> Value {
    json!(object.map(|it| json!([it.position, it.meta.author, String::from_utf8_lossy(&it.data)])))
}

/// `None` if the operation is none of these.
pub async fn obey(
    client: &Client,
    consumer: &mut Option<Consumer>,
    command: &Value,
) -> Result<Option<Value>, Error> {
    let (key, prefix) = (text(&command["key"]), text(&command["prefix"]));
    Ok(Some(match command["op"].as_str().unwrap() {
        "history" => {
            let limit = number(&command["limit"]) as u32;
            let mut page = client.history(&key, None, limit, Linearizable).await?;
            let mut entries = std::mem::take(&mut page.entries);
            while page.next_at.is_some() && limit == 0 {
                page = client.history(&key, page.next_at, 0, Linearizable).await?;
                entries.append(&mut page.entries);
            }
            rows(&entries)
        }
        "roll_back" => {
            let keys = keys_of(&command["keys"])?;
            let seen = match command["seen"].as_u64() {
                Some(seen) => seen,
                None => client.range(ReadOp::new(keys.clone()), Linearizable).await?.position,
            };
            let append = Append::roll_back(keys, past_of(command).unwrap(), seen);
            let id = command["id"].as_str().map(|id| id.parse().unwrap());
            client.roll_back(id.into_iter().fold(append, Append::with_id)).await?.changed_keys.into()
        }
        "purge" => client.purge(key).await?.into(),
        "retain" => {
            let age = command["age_ms"].as_u64().map(Duration::from_millis);
            client.retain(&prefix, Retention { bytes: number(&command["bytes"]), age }).await?.into()
        }
        "stop_retaining" => client.stop_retaining(&prefix).await?.into(),
        "streams" => {
            let streams = client.streams(&prefix).await?;
            streams.iter().map(|it| json!([it.prefix, it.owner, it.bytes, it.age_ms, it.entries])).collect()
        }
        "put_object" => {
            let upload =
                PutObject::new(key, text(&command["value"]).repeat(number(&command["limit"]) as usize));
            client
                .put_object(command["if_at"].as_u64().into_iter().fold(upload, PutObject::if_at))
                .await?
                .into()
        }
        "get_object" => summary(match past_of(command) {
            Some(past) => client.get_object_at(&key, past).await?,
            None => client.get_object(&key, Linearizable).await?,
        }),
        "next_object" => summary(client.next_object(&key, number(&command["seen"])).await?),
        "delete_object" => client.delete_object(&key).await?.into(),
        "consumer" => {
            *consumer = Some(client.consumer(&prefix, &key).await?);
            Value::Null
        }
        "consume" => rows(&consumer.as_mut().unwrap().next().await?),
        "commit" => {
            consumer.as_mut().unwrap().commit(Append::new().put(key, text(&command["value"]))).await?.into()
        }
        _ => return Ok(None),
    }))
}
