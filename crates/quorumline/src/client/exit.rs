//! Turns a command's result into a message, a hint and an exit code.

use std::{
    fmt::Display,
    io::{self, Write},
    process::ExitCode,
};

use nix::sys::signal::Signal;
use quorumline_client::{Client, Error};

use crate::text;

pub const EXIT_CODES: &str = "\
Exit codes:
  0  done; all was written
  1  failed for another reason
  2  the command line or the request is invalid
  3  the key is absent
  4  a condition failed or a lease has ended; nothing was written
  5  the cluster is unavailable; nothing was written
  6  the outcome is unknown; the append may have been written, now or earlier under its --id
  7  denied
  8  the position or revision is no longer kept, or not yet reached
  9  a lock or kept lease was lost, and the command under it was stopped
 10  a quota is used up, or the disks are nearly full; nothing was written
 11  something was written, but the command could not finish; stderr says how far it came
 12  (txn) a comparison failed, so the else branch was carried out
 13  (wait) too few followers have the position in time
 65  (serve) the replica's log has forked; do not restart it on the same data";

#[derive(Debug, thiserror::Error)]
#[error("the key {key:?} is absent at position {position}")]
pub struct Absent {
    pub key: String,
    pub position: u64,
}

#[derive(Debug, thiserror::Error)]
#[error("the lock is lost: {}", if *.0 == Error::LeaseGone { "its lease has ended".into() } else { .0.to_string() })]
pub struct LockLost(pub Error);

/// A command has failed after it wrote something, so its exit code must not say that it wrote nothing.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unfinished(pub String);

/// Some of several appends, or a change of the cluster, may or may not have been written.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct InDoubt(pub String);

/// The exit code of a command that has said all there is to say, such as one that we ran.
#[derive(Debug, thiserror::Error)]
#[error("exit code {0}")]
pub struct Exited(pub u8);

/// A signal has ended the wait for a lock.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("interrupted by {0}")]
pub struct Interrupted(pub Signal);

impl Interrupted {
    /// A shell stops its script after Ctrl-C only if the command has died of the signal.
    pub fn die(self) -> ExitCode {
        let _ = signal_hook::low_level::emulate_default_handler(self.0 as i32);
        ExitCode::from(128 + self.0 as u8)
    }
}

/// Makes an error say as of which position it is true, so that a script can pass that to `--at-least`.
pub fn with_position<T>(client: &Client, result: Result<T, Error>) -> anyhow::Result<T> {
    result.map_err(|error| match client.session().position {
        0 => error.into(),
        position => anyhow::Error::new(error).context(format!("as of position {position}")),
    })
}

/// Treats a closed pipe as success for a command that only reads, since a reader such as `head` closes it on purpose.
pub fn of_read(result: anyhow::Result<()>) -> anyhow::Result<()> {
    let is_broken_pipe = |error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe;
    result.or_else(|error| if error.downcast_ref().is_some_and(is_broken_pipe) { Ok(()) } else { Err(error) })
}

/// For a step that follows a write, such as printing its position.
pub fn after_write(position: u64, step: Result<(), impl Display>) -> anyhow::Result<()> {
    step.map_err(|error| {
        Unfinished(format!("it was written, as of position {position}, but then: {error}")).into()
    })
}

pub fn conclude(result: anyhow::Result<()>) -> ExitCode {
    ExitCode::from(result.map_or_else(|error| report(&error, &mut io::stderr()), |()| 0))
}

/// Says what went wrong, and returns the exit code.
pub fn report(error: &anyhow::Error, out: &mut impl Write) -> u8 {
    if let Some(&Exited(code)) = error.downcast_ref() {
        return code;
    }
    let (code, hint) = match error.downcast_ref::<Error>() {
        Some(error) => explain(error),
        None if error.is::<InDoubt>() => (6, None),
        None if error.is::<Unfinished>() => (11, None),
        None if error.is::<LockLost>() => (9, None),
        None if error.is::<quorumline_setup::failure::Forked>() => (65, None),
        None if error.is::<quorumline_setup::failure::Succeeded>() => (65, None),
        None => (if error.is::<Absent>() { 3 } else { 1 }, None),
    };
    // The terminal may be gone, and the exit code must still be right.
    let _ = writeln!(out, "error: {}", text::lines(format!("{error:#}")));
    if let Some(hint) = hint {
        let _ = writeln!(out, "hint: {hint}");
    }
    code
}

fn explain(error: &Error) -> (u8, Option<String>) {
    let hint = |text: &str| Some(text.to_owned());
    match error {
        Error::Invalid(_) => (2, None),
        Error::WrongCluster(_) => (2, None),
        Error::IdReused => (2, hint("`quorumline request-id` gives a fresh one")),
        Error::ConditionFailed { current } => {
            let keys = current.iter().map(|key| match key.position {
                0 => format!("{:?} is absent", key.key),
                position => format!("{:?} is at position {position}", key.key),
            });
            (4, Some(keys.collect::<Vec<_>>().join(", ")))
        }
        Error::LeaseGone | Error::LeaseExists => (4, None),
        Error::KeyAbsent => (3, None),
        Error::TooManyKeys(_) => (2, hint("`quorumline delete --in-steps` deletes any number of keys")),
        Error::Compacted { .. } | Error::FutureRevision { .. } => (8, None),
        Error::Unavailable(why) if why.contains("alert: UnknownCA") => (
            5,
            hint(
                "the cluster does not know this certificate's issuer. Your own authority needs `quorumline identity trust`, and then `quorumline identity map`",
            ),
        ),
        Error::Unavailable(_) => {
            (5, hint("check --endpoints and --credentials, or start a local cluster with `quorumline dev`"))
        }
        Error::OutcomeUnknown { id, .. } => {
            (6, Some(format!("send the same entry again with `--id {id}`: it will be written once at most")))
        }
        Error::IdTooOld => (6, None),
        Error::LeaseInDoubt => (9, None),
        Error::Denied(_) => (7, hint("an administrator can change that with `quorumline rights add`")),
        Error::Trimmed { .. } => (
            8,
            hint(
                "`quorumline tail -f --snapshot` starts from the latest value of every key, and `quorumline read` gives the entries that are kept, by position",
            ),
        ),
        Error::FuturePosition(_) => (8, hint("`quorumline tail -n 1` shows where the log ends")),
        Error::QuotaExceeded(_) | Error::DiskFull(_) => (10, None),
        _ => (1, None),
    }
}
