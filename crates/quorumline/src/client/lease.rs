//! `lease`.

use std::{
    io::{self, Write},
    time::{Duration, Instant},
};

use clap::Subcommand;
use nix::sys::signal::Signal;
use quorumline_client::{Error, Lease};
use quorumline_state::{HOLD_BACK_TOKEN, limits::LEASE_HOLD_BACK_MS_MIN};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use super::{
    Target,
    exit::{Interrupted, LockLost, after_write, with_position},
    granted::GrantedCommand,
    output::{Format, print_json},
    parse,
};

pub const HELD_BACK: &str = "the cluster was restored or moved, and grants no lease until the old cluster's holders \
    must have stopped; if they have, `quorumline lease resume` ends the wait";

#[derive(Subcommand)]
pub enum LeaseCommand {
    #[command(flatten)]
    Granted(GrantedCommand),
    /// Take an absent key as a lease, and print its token; its fence goes to stderr, or with the token under --json
    Acquire {
        #[arg(value_parser = parse::key)]
        key: String,
        /// What others see as the key's value, such as the holder's name
        #[arg(default_value = "", hide_default_value = true)]
        value: String,
        /// How long it lasts without a renewal
        #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
        ttl: Duration,
        /// Stay and renew it until interrupted, then release it; exit with code 9 before it can run out
        #[arg(long)]
        keep: bool,
        #[command(flatten)]
        format: Format,
        #[command(flatten)]
        target: Target,
    },
    /// Start an acquired lease's time again
    Renew {
        #[arg(value_name = "TOKEN", value_parser = parse::lease)]
        lease: Lease,
        #[command(flatten)]
        target: Target,
    },
    /// End an acquired lease, deleting its key and the keys tied to it, and print a position at which they are gone
    ///
    /// If the lease is a lock, or another service acquired it, its holder may still be acting. Nobody can then acquire the
    /// key until the holder releases it too, or the lease would have run out.
    Release {
        #[arg(value_name = "TOKEN", value_parser = parse::lease)]
        lease: Lease,
        /// You know that the holder has stopped: free the key at once, even if the lease was already revoked
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        format: Format,
        #[command(flatten)]
        target: Target,
    },
    /// After a restore or a move, grant leases from now on; you know that the old cluster's holders have all stopped
    Resume {
        #[command(flatten)]
        target: Target,
    },
}

impl LeaseCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Granted(command) => {
                command.run().await.map_err(|error| match error.downcast_ref::<Error>() {
                    Some(refusal) if refusal.is_lease_held_back() => error.context(HELD_BACK),
                    _ => error,
                })?
            }
            Self::Acquire { key, value, ttl, keep: false, format, target } => {
                let client = target.connect().await?;
                let attempt = async || client.try_acquire(&key, value.clone(), ttl).await;
                let (lease, fence) = outwait_hold_back(target.timeout, attempt).await?;
                print_lease(format, lease, &fence)?;
            }
            Self::Acquire { key, value, ttl, keep: true, format, target } => {
                let client = target.connect().await?;
                let attempt = async || client.try_lock(&key, value.clone(), ttl).await;
                let mut interrupted = signal(SignalKind::interrupt())?;
                let mut terminated = signal(SignalKind::terminate())?;
                let lock = tokio::select! {
                    lock = outwait_hold_back(target.timeout, attempt) => lock?,
                    _ = interrupted.recv() => return Err(Interrupted(Signal::SIGINT).into()),
                    _ = terminated.recv() => return Err(Interrupted(Signal::SIGTERM).into()),
                };
                let token = lock.lease().token;
                print_lease(format, lock.lease(), lock.fence())?;
                tokio::select! {
                    error = lock.lost() => return Err(LockLost(error).into()),
                    _ = interrupted.recv() => {}
                    _ = terminated.recv() => {}
                }
                let released = lock.unlock().await;
                after_write(token, released.map_err(|error| format!("its release failed: {error}")))?;
            }
            Self::Renew { lease, target } => {
                let client = target.connect().await?;
                with_position(&client, client.renew(lease).await)?
            }
            Self::Resume { target } => {
                target.connect().await?.force_release(Lease { token: HOLD_BACK_TOKEN }).await?
            }
            Self::Release { lease, force, format, target } => {
                let client = target.connect().await?;
                let released =
                    if force { client.force_release(lease).await } else { client.release(lease).await };
                with_position(&client, released)?;
                format.written("as_of", client.session().position)?;
            }
        }
        Ok(())
    }
}

/// Every restore holds leases back for a while, which should not fail a script. So that time comes on top of `timeout`.
async fn outwait_hold_back<T>(
    timeout: Duration,
    attempt: impl AsyncFn() -> Result<T, Error>,
) -> anyhow::Result<T> {
    let (began, limit) =
        (Instant::now(), timeout.saturating_add(Duration::from_millis(LEASE_HOLD_BACK_MS_MIN)));
    let mut has_said_so = false;
    loop {
        match attempt().await {
            Err(error) if error.is_lease_held_back() && began.elapsed() < limit => {
                if !std::mem::replace(&mut has_said_so, true) {
                    let _ = writeln!(io::stderr(), "waiting: {HELD_BACK}");
                }
                tokio::time::sleep(quorumline_client::limits::BACKOFF_MAX).await;
            }
            result => return result.map_err(explain_refusal),
        }
    }
}

/// Says why a key that is absent could not be acquired.
pub fn explain_refusal(error: Error) -> anyhow::Error {
    let cause = match &error {
        _ if error.is_lease_held_back() => HELD_BACK,
        Error::ConditionFailed { current } if current.iter().all(|key| key.position == 0) => {
            "it is a waiter's turn, or the key's last lease was revoked, and reserves it until it would have run out; if that \
             lease's holder has stopped, `quorumline lease release --force TOKEN` frees it"
        }
        _ => return error.into(),
    };
    anyhow::Error::new(error).context(cause)
}

fn print_lease(format: Format, Lease { token }: Lease, fence: &str) -> anyhow::Result<()> {
    if format.json {
        return after_write(token, print_json(&json!({ "token": token, "fence": fence })));
    }
    format.written("token", token)?;
    let _ = writeln!(io::stderr(), "fence {fence}");
    Ok(())
}
