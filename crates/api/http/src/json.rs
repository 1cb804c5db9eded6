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
use quorumline_port::errors::invalid;
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};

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
    #[serde(deserialize_with = "lease_id")]
    lease_id: i64,
    #[serde(deserialize_with = "ttl_ms")]
    ttl_ms: u64,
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

pub fn lease_id<'de, D: Deserializer<'de>>(deserializer: D) -> Result<i64, D::Error> {
    let id = Some(i64::deserialize(deserializer)?).filter(|id| *id != 0);
    id.ok_or_else(|| de::Error::custom("no lease has the ID 0"))
}

pub fn ttl_ms<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    let ttl_ms = Some(u64::deserialize(deserializer)?).filter(|ms| *ms != 0);
    ttl_ms.ok_or_else(|| de::Error::custom("a time to live cannot be 0: leave it out for a key that stays"))
}

/// A query parameter that is a time, as milliseconds since 1970. It is never 0, which means no time.
pub fn time<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    let text = String::deserialize(deserializer)?;
    let as_date = || humantime::parse_rfc3339(&text).ok()?.duration_since(std::time::UNIX_EPOCH).ok();
    let ms = text.parse().ok().or_else(|| as_date().map(|since| since.as_millis() as u64));
    ms.map(|ms| ms.max(1))
        .ok_or_else(|| de::Error::custom("a time is like 2030-01-31T12:00:00Z, or milliseconds since 1970"))
}

/// A null value is most likely a variable that was never set, and must not blank the key.
pub fn not_null<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<String>, D::Error> {
    let problem = r#"a value cannot be null: give "" for an empty one, or "delete": true to delete a key"#;
    Option::deserialize(deserializer)?.map(Some).ok_or_else(|| de::Error::custom(problem))
}

/// Likewise a null bound, which must not make a range endless.
pub fn names_keys<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<String>, D::Error> {
    let problem = "a key, a prefix or a bound cannot be null: leave it out";
    Option::deserialize(deserializer)?.map(Some).ok_or_else(|| de::Error::custom(problem))
}

/// Some editors begin a file with one, and RFC 8259 lets a parser ignore it.
pub fn without_byte_order_mark(text: &[u8]) -> &[u8] {
    text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text)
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
        let write = |Write { key, value: text, value_base64, delete, lease, lease_id, ttl_ms }| {
            if delete && (text.is_some() || value_base64.is_some()) {
                return Err(invalid("a delete cannot have a value"));
            }
            Ok(api::Write { key, value: value(text, value_base64)?, delete, lease, lease_id, ttl_ms })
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
    bytes_of("value", text, base64).map(Option::unwrap_or_default)
}

/// The bytes that came as `name` or as `name_base64`.
pub fn bytes_of(name: &str, text: Option<String>, base64: Option<String>) -> Result<Option<Bytes>, Error> {
    match (text, base64) {
        (text, None) => Ok(text.map(Bytes::from)),
        (None, Some(base64)) => match STANDARD.decode(base64) {
            Ok(bytes) => Ok(Some(bytes.into())),
            Err(error) => Err(invalid(format!("{name}_base64: {error}"))),
        },
        _ => Err(invalid(format!("give `{name}` or `{name}_base64`, not both"))),
    }
}

pub fn set_bytes(json: &mut Value, name: &str, bytes: &[u8]) {
    match str::from_utf8(bytes) {
        Ok(text) => json[name] = text.into(),
        Err(_) => json[format!("{name}_base64")] = STANDARD.encode(bytes).into(),
    }
}

pub fn entry(entry: &api::Entry) -> Value {
    let mut json = json!({ "position": entry.position });
    if !entry.key_bytes().is_empty() {
        set_bytes(&mut json, "key", entry.key_bytes());
    }
    if entry.token != 0 {
        json["token"] = entry.token.into();
        json["fence"] = entry.fence.as_str().into();
    }
    if entry.purged_by != 0 {
        json["purged_by"] = entry.purged_by.into();
    }
    if entry.continued {
        json["continued"] = true.into();
    }
    match entry.deleted {
        true => json["deleted"] = true.into(),
        false => set_bytes(&mut json, "value", &entry.value),
    }
    entry.meta.iter().for_each(|meta| add_meta(&mut json, meta));
    if let Some(previous) = &entry.previous {
        json["previous"] = self::entry(previous);
    }
    json
}

/// What is 0 or empty is left out.
fn add_meta(json: &mut Value, meta: &api::Meta) {
    let lease_end = match meta.lease_end() {
        api::meta::LeaseEnd::None => "",
        api::meta::LeaseEnd::Expired => "expired",
        api::meta::LeaseEnd::Released => "released",
    };
    let fields: [(_, Value); 8] = [
        ("revision", meta.revision.into()),
        ("create_revision", meta.create_revision.into()),
        ("version", meta.version.into()),
        ("author", meta.author.as_str().into()),
        ("time_ms", meta.time_ms.into()),
        ("lease_id", meta.lease_id.into()),
        ("lease_token", meta.lease_token.into()),
        ("lease_end", lease_end.into()),
    ];
    fields
        .into_iter()
        .filter(|(_, value)| *value != 0 && *value != "")
        .for_each(|(name, value)| json[name] = value);
}

pub fn entries(entries: &[api::Entry]) -> Value {
    entries.iter().map(entry).collect()
}

pub fn error(error: &Error) -> Value {
    let mut json = json!({ "code": error.code().as_str_name(), "message": error.message });
    match error.code() {
        Code::Busy => json["retry_after_ms"] = error.retry_after_ms.into(),
        Code::Trimmed => json["first_position"] = error.first_position.into(),
        Code::Compacted | Code::FutureRevision => json["revision"] = error.revision.into(),
        Code::Unavailable if error.other_history => json["other_history"] = true.into(),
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
            Code::Invalid | Code::TooManyKeys => StatusCode::BAD_REQUEST,
            Code::Denied => StatusCode::FORBIDDEN,
            Code::ConditionFailed | Code::LeaseGone | Code::KeyAbsent => StatusCode::PRECONDITION_FAILED,
            Code::Trimmed | Code::PageExpired | Code::IdTooOld | Code::Compacted => StatusCode::GONE,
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
