//! Between the API's messages and the state's, for the kinds of call that a scenario makes.

use std::time::Duration;

use bytes::Bytes;
use quorumline_api::answer::Response;
use quorumline_api::call::Request as Call;
use quorumline_api::{self as api, AppendRequest, AppendResponse, Code, Error, GetResponse, ReadResponse};
use quorumline_state::{
    Batch, ClientId, Condition, Operation, Outcome, Request, RequestId, ServiceName, Write,
};
use quorumline_store::{ReadError, Store};

/// The server's limits on one response.
const RESPONSE_BYTES_MAX: usize = 1 << 20;
pub const RESPONSE_ENTRIES_MAX: usize = 4096;
const RETRY_AFTER_MIN: Duration = Duration::from_millis(20);

pub fn request(append: AppendRequest) -> Request {
    let id = append.id.expect("the client library gives every append an ID");
    let write = |write: api::Write| Write {
        origin: None,
        key: (!write.key.is_empty()).then(|| Bytes::from(write.key)),
        value: Some(write.value),
        lease: None,
    };
    let condition = |api::Condition { key, position }| Condition { key: key.into(), position };
    let batch = Batch {
        writes: append.writes.into_iter().map(write).collect(),
        conditions: append.conditions.into_iter().map(condition).collect(),
        ..Batch::default()
    };
    Request {
        service: ServiceName::root(),
        id: RequestId { client: ClientId { issued_at: id.born, nonce: id.client }, sequence: id.sequence },
        forwarders: Vec::new(),
        key_prints: Vec::new(),
        after: None,
        operation: Operation::Append(batch),
    }
}

pub fn outcome(outcome: Outcome, as_of: u64) -> Response {
    let error = match outcome {
        Outcome::Written { first } => {
            return Response::Append(AppendResponse { position: first, as_of, ..Default::default() });
        }
        Outcome::ConditionFailed { current } => Error {
            current: current
                .into_iter()
                .map(|position| api::Condition { key: String::new(), position })
                .collect(),
            ..Error::new(Code::ConditionFailed, "not written: a key is not where it was required to be")
        },
        Outcome::TooOld => Error::new(Code::IdTooOld, "the request ID is too old to check"),
        Outcome::Early => busy(RETRY_AFTER_MIN),
        other => Error::new(Code::Invalid, format!("not written: {other:?}")),
    };
    Response::Error(Error { as_of, ..error })
}

pub fn busy(retry_after: Duration) -> Error {
    let retry_after_ms = retry_after.as_millis() as u32;
    let message = format!("not done: this replica is overloaded; try again in {retry_after_ms} ms");
    Error { retry_after_ms, ..Error::new(Code::Busy, message) }
}

pub fn unavailable(reason: &str) -> Error {
    Error::new(Code::Unavailable, format!("not done: this replica is {reason}; try another"))
}

pub fn consistency(call: &Call) -> api::Consistency {
    match call {
        Call::Get(get) => get.consistency.unwrap_or_default(),
        Call::Read(read) => read.consistency.unwrap_or_default(),
        _ => unreachable!("a scenario reads only keys and ranges"),
    }
}

/// Answers a read from the store as it stands.
pub fn read(store: &Store, call: &Call) -> Response {
    let result = match call {
        Call::Get(get) => store.get(get.key.as_bytes()).map_err(unreadable).map(|found| {
            let entry = found.entry.map(entry);
            Response::Get(GetResponse { entry, position: found.position, ..GetResponse::default() })
        }),
        Call::Read(read) => {
            read_log(store, read.from, read.limit as usize, RESPONSE_BYTES_MAX).map(Response::Read)
        }
        _ => unreachable!("a scenario reads only keys and ranges"),
    };
    result.unwrap_or_else(Response::Error)
}

pub fn read_log(store: &Store, from: u64, count_max: usize, bytes_max: usize) -> Result<ReadResponse, Error> {
    let position = store.head().position;
    if from > position {
        return Ok(ReadResponse { position, next: from, ..ReadResponse::default() });
    }
    let page = store.read(from, count_max, bytes_max).map_err(unreadable)?;
    let next = from + page.entries.len() as u64;
    let entries = page.entries.into_iter().map(entry).collect();
    Ok(ReadResponse { entries, position, next, ..ReadResponse::default() })
}

fn entry(entry: quorumline_state::Entry) -> api::Entry {
    api::Entry {
        position: entry.position,
        key: String::from_utf8_lossy(entry.key.as_deref().unwrap_or_default()).into_owned(),
        deleted: entry.value.is_none(),
        value: entry.value.unwrap_or_default(),
        ..Default::default()
    }
}

fn unreadable(error: ReadError) -> Error {
    match error {
        ReadError::Trimmed { first } => {
            Error { first_position: first, ..Error::new(Code::Trimmed, error.to_string()) }
        }
        _ => Error::new(Code::Unavailable, error.to_string()),
    }
}
