//! Arguments that must not be empty. An unset shell variable would otherwise mean "no key", "every key" or
//! "no lease", and the command would succeed at something that nobody asked for.

use quorumline_client::Lease;

pub fn key(text: &str) -> Result<String, &'static str> {
    not_empty(text, "a key cannot be empty; is a shell variable unset?")
}

pub fn prefix(text: &str) -> Result<String, &'static str> {
    not_empty(text, "a prefix cannot be empty; to mean every key, leave it out")
}

pub fn granted_prefix(text: &str) -> Result<String, &'static str> {
    not_empty(text, "a prefix cannot be empty; to grant a right to the whole log, use --all")
}

pub fn lease(text: &str) -> Result<Lease, &'static str> {
    let token = text.parse().ok().filter(|&token| token != 0);
    token.map(|token| Lease { token }).ok_or("a token is the positive number that `lease acquire` printed")
}

fn not_empty(text: &str, problem: &'static str) -> Result<String, &'static str> {
    if text.is_empty() { Err(problem) } else { Ok(text.into()) }
}
