//! Arguments that must not be empty. An unset shell variable would otherwise mean "no key", "every key" or
//! "no lease", and the command would succeed at something that nobody asked for.

use std::{ffi::OsString, os::unix::ffi::OsStringExt};

use clap::builder::{OsStringValueParser, TypedValueParser};
use quorumline_client::{Lease, LeaseId};

const EMPTY_KEY: &str = "a key cannot be empty; is a shell variable unset?";
const EMPTY_PREFIX: &str = "a prefix cannot be empty; to mean every key, leave it out";

/// An argument that may hold any bytes, as a key may.
pub type Bytes = Box<[u8]>;

pub fn key(text: &str) -> Result<String, &'static str> {
    not_empty(text, EMPTY_KEY)
}

pub fn prefix(text: &str) -> Result<String, &'static str> {
    not_empty(text, EMPTY_PREFIX)
}

pub fn granted_prefix(text: &str) -> Result<String, &'static str> {
    not_empty(text, "a prefix cannot be empty; to grant a right to the whole log, use --all")
}

pub fn mirrored_prefix(text: &str) -> Result<String, &'static str> {
    not_empty(text, "a prefix cannot be empty; is a shell variable unset?")
}

pub fn lease(text: &str) -> Result<Lease, &'static str> {
    let token = text.parse().ok().filter(|&token| token != 0);
    token.map(|token| Lease { token }).ok_or("a token is the positive number that `lease acquire` printed")
}

pub fn lease_id(text: &str) -> Result<LeaseId, &'static str> {
    text.parse()
        .ok()
        .filter(|&id| id != 0)
        .map(LeaseId)
        .ok_or("an ID is the number that `lease grant` printed")
}

pub fn key_bytes() -> impl TypedValueParser<Value = Bytes> {
    bytes(EMPTY_KEY)
}

pub fn prefix_bytes() -> impl TypedValueParser<Value = Bytes> {
    bytes(EMPTY_PREFIX)
}

pub fn bytes(problem_if_empty: &'static str) -> impl TypedValueParser<Value = Bytes> {
    OsStringValueParser::new().try_map(move |argument: OsString| match argument.is_empty() {
        true => Err(problem_if_empty),
        false => Ok(argument.into_vec().into()),
    })
}

fn not_empty(text: &str, problem: &'static str) -> Result<String, &'static str> {
    if text.is_empty() { Err(problem) } else { Ok(text.into()) }
}
