//! The API's messages as JSON. A value is text under `value` if it is UTF-8, else under `value_base64`.

use std::fmt;

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use quorumline_api::limits::MESSAGE_PARTS_MAX;
use quorumline_api::{self as api, Code, Error};
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};

use crate::errors::invalid;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Batch {
    #[serde(deserialize_with = "bounded")]
    writes: Vec<Write>,
    #[serde(default, deserialize_with = "bounded")]
    conditions: Vec<Condition>,
    #[serde(default, deserialize_with = "token")]
    holding: u64,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Write {
    #[serde(deserialize_with = "key")]
    key: String,
    #[serde(default, deserialize_with = "not_null")]
    value: Option<String>,
    #[serde(default, deserialize_with = "not_null")]
    value_base64: Option<String>,
    delete: bool,
    #[serde(deserialize_with = "token")]
    lease: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Condition {
    key: String,
    position: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Acquire {
    key: String,
    #[serde(default, deserialize_with = "not_null")]
    value: Option<String>,
    #[serde(default, deserialize_with = "not_null")]
    value_base64: Option<String>,
    ttl_ms: u64,
    #[serde(default)]
    guarded: bool,
}

/// In protobuf an empty key means none. Here a client can leave the field out, so an empty one is a mistake,
/// such as a shell variable that was never set.
fn key<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    let key = Some(String::deserialize(deserializer)?).filter(|key| !key.is_empty());
    key.ok_or_else(|| de::Error::custom("a key cannot be empty: leave `key` out for an entry without one"))
}

/// Likewise a token of 0 would mean no lease, and the write would silently lose its guard.
pub fn token<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    let token = Some(u64::deserialize(deserializer)?).filter(|token| *token != 0);
    token.ok_or_else(|| de::Error::custom("no lease has the token 0"))
}

/// A null value is most likely a variable that was never set, and must not blank the key.
fn not_null<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<String>, D::Error> {
    let problem = r#"a value cannot be null: give "" for an empty one, or "delete": true to delete a key"#;
    Option::deserialize(deserializer)?.map(Some).ok_or_else(|| de::Error::custom(problem))
}

/// Stops at a length that no valid list has: `{},` is three bytes, and thirty times that as a write.
fn bounded<'de, D: Deserializer<'de>, T: Deserialize<'de>>(deserializer: D) -> Result<Vec<T>, D::Error> {
    struct Bounded<T>(Vec<T>);

    impl<'de, T: Deserialize<'de>> Visitor<'de> for Bounded<T> {
        type Value = Vec<T>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("a list")
        }

        fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<Vec<T>, A::Error> {
            while let Some(item) = items.next_element()? {
                if self.0.len() == MESSAGE_PARTS_MAX {
                    return Err(de::Error::custom("the list is far too long for one batch"));
                }
                self.0.push(item);
            }
            Ok(self.0)
        }
    }

    deserializer.deserialize_seq(Bounded(Vec::new()))
}

impl Batch {
    pub fn into_append(self) -> Result<api::AppendRequest, Error> {
        let write = |Write { key, value: text, value_base64, delete, lease }| {
            if delete && (text.is_some() || value_base64.is_some()) {
                return Err(invalid("a delete cannot have a value"));
            }
            Ok(api::Write { key, value: value(text, value_base64)?, delete, lease })
        };
        let condition = |Condition { key, position }| api::Condition { key, position };
        Ok(api::AppendRequest {
            writes: self.writes.into_iter().map(write).collect::<Result<_, Error>>()?,
            conditions: self.conditions.into_iter().map(condition).collect(),
            holding: self.holding,
            ..api::AppendRequest::default()
        })
    }
}

impl Acquire {
    pub fn into_acquire(self) -> Result<api::Acquire, Error> {
        Ok(api::Acquire {
            key: self.key,
            value: value(self.value, self.value_base64)?,
            ttl_ms: self.ttl_ms,
            guarded: self.guarded,
        })
    }
}

fn value(text: Option<String>, base64: Option<String>) -> Result<Bytes, Error> {
    match (text, base64) {
        (text, None) => Ok(text.unwrap_or_default().into()),
        (None, Some(base64)) => STANDARD
            .decode(base64)
            .map(Bytes::from)
            .map_err(|error| invalid(format!("value_base64: {error}"))),
        _ => Err(invalid("give `value` or `value_base64`, not both")),
    }
}

pub fn format_id(id: api::RequestId) -> String {
    format!("{:016x}-{}-{}", id.client, id.born, id.sequence)
}

pub fn parse_id(text: &str) -> Result<api::RequestId, Error> {
    let parse = || {
        let (client, rest) = text.split_once('-')?;
        let (born, sequence) = rest.split_once('-')?;
        let client = u64::from_str_radix(client, 16).ok()?;
        Some(api::RequestId { client, born: born.parse().ok()?, sequence: sequence.parse().ok()? })
    };
    parse().ok_or_else(|| invalid(format!("{text:?} is not a request ID: POST /v1/ids gives one")))
}

pub fn entry(entry: &api::Entry) -> Value {
    let mut json = json!({ "position": entry.position });
    if !entry.key.is_empty() {
        json["key"] = entry.key.as_str().into();
    }
    if entry.token != 0 {
        json["token"] = entry.token.into();
        json["fence"] = entry.fence.as_str().into();
    }
    if entry.continued {
        json["continued"] = true.into();
    }
    match str::from_utf8(&entry.value) {
        _ if entry.deleted => json["deleted"] = true.into(),
        Ok(text) => json["value"] = text.into(),
        Err(_) => json["value_base64"] = STANDARD.encode(&entry.value).into(),
    }
    json
}

pub fn entries(entries: &[api::Entry]) -> Value {
    entries.iter().map(entry).collect()
}

pub fn error(error: &Error) -> Value {
    let mut json = json!({ "code": error.code().as_str_name(), "message": error.message });
    match error.code() {
        Code::Busy => json["retry_after_ms"] = error.retry_after_ms.into(),
        Code::Trimmed => json["first_position"] = error.first_position.into(),
        Code::ConditionFailed => {
            let current = error.current.iter().map(|key| json!({ "key": key.key, "position": key.position }));
            json["current"] = current.collect();
        }
        _ => {}
    }
    json
}

/// The header that gives the position as of which the outcome of a write, or an error, is true. 0 gives none.
pub fn as_of_header(position: u64) -> Option<[(&'static str, u64); 1]> {
    (position > 0).then_some([("quorumline-as-of", position)])
}

pub type Reply = Result<Json<Value>, Refusal>;

/// An error as an HTTP response.
pub struct Refusal(pub Error);

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        Self(error)
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let status = match self.0.code() {
            Code::Invalid => StatusCode::BAD_REQUEST,
            Code::Denied => StatusCode::FORBIDDEN,
            Code::ConditionFailed | Code::LeaseGone => StatusCode::PRECONDITION_FAILED,
            Code::Trimmed | Code::PageExpired | Code::IdTooOld => StatusCode::GONE,
            Code::Busy => StatusCode::TOO_MANY_REQUESTS,
            Code::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            Code::QuotaExceeded | Code::DiskFull => StatusCode::INSUFFICIENT_STORAGE,
            Code::OutcomeUnknown => StatusCode::GATEWAY_TIMEOUT,
            _ => StatusCode::CONFLICT,
        };
        let mut response =
            (status, as_of_header(self.0.position_shown()), Json(error(&self.0))).into_response();
        if self.0.code() == Code::Busy {
            let seconds = HeaderValue::from(self.0.retry_after_ms.div_ceil(1000));
            response.headers_mut().insert(header::RETRY_AFTER, seconds);
        }
        response
    }
}
