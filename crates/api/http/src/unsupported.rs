//! Refuses standard headers that would change what a request does, and that we do not implement.
//!
//! Unknown headers must pass, since proxies and libraries add their own. But a caller who sends one of these relies
//! on it, and ignoring it would write without a guard, write twice, or store the wrong bytes.

use axum::extract::Request;
use quorumline_port::errors::invalid;

use super::json::Refusal;

const ONLY_ON_KEYS: &str = "only /v1/keys/{key} has an ETag; in a batch, use `conditions`";

/// Middleware for the routes of the HTTP API.
pub async fn refuse_headers(request: Request) -> Result<Request, Refusal> {
    let (headers, is_write) = (request.headers(), !request.method().is_safe());
    let is_key = request.uri().path().starts_with("/v1/keys/");
    let mut encodings = headers.get_all("content-encoding").iter();
    let is_encoded = encodings.any(|name| !name.as_bytes().eq_ignore_ascii_case(b"identity"));
    let rules = [
        ("If-Match", !is_key, ONLY_ON_KEYS),
        ("If-None-Match", !is_key && is_write, ONLY_ON_KEYS),
        // RFC 9110 has `If-Match` take its place when both are sent.
        ("If-Unmodified-Since", !headers.contains_key("if-match"), "entries have no dates; use If-Match"),
        ("Idempotency-Key", is_write, "to make a retry safe, pass `?id=` with an ID from POST /v1/ids"),
        ("Content-Range", is_write, "a value is written whole"),
        ("Content-Encoding", is_write && is_encoded, "send the body uncompressed"),
    ];
    match rules.into_iter().find(|(name, is_refused, _)| *is_refused && headers.contains_key(*name)) {
        Some((name, _, advice)) => {
            Err(invalid(format!("the header {name} is not supported here: {advice}")).into())
        }
        None => Ok(request),
    }
}
