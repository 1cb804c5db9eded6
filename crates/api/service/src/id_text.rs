//! Request IDs as text.

use quorumline_api::{Error, RequestId};
use quorumline_port::errors::invalid;

pub fn format_id(id: RequestId) -> String {
    format!("{:016x}-{}-{}", id.client, id.born, id.sequence)
}

pub fn parse_id(text: &str) -> Result<RequestId, Error> {
    let parse = || {
        let (client, rest) = text.split_once('-')?;
        let (born, sequence) = rest.split_once('-')?;
        let client = u64::from_str_radix(client, 16).ok()?;
        Some(RequestId { client, born: born.parse().ok()?, sequence: sequence.parse().ok()? })
    };
    parse().ok_or_else(|| invalid(format!("{text:?} is not a request ID: POST /v1/ids gives one")))
}
