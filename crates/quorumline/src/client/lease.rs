//! `lease`.

use std::time::Duration;

use clap::Subcommand;
use quorumline_client::Lease;
use tokio::signal::unix::{SignalKind, signal};

use super::{
    Target,
    exit::{LockLost, after_write, with_position},
    output::Format,
    parse,
};

#[derive(Subcommand)]
pub enum LeaseCommand {
    /// Take an absent key as a lease, and print its token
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
    /// Start a lease's time again
    Renew {
        #[arg(value_name = "TOKEN", value_parser = parse::lease)]
        lease: Lease,
        #[command(flatten)]
        target: Target,
    },
    /// End a lease, deleting its key and the keys tied to it, and print a position at which they are gone
    Release {
        #[arg(value_name = "TOKEN", value_parser = parse::lease)]
        lease: Lease,
        #[command(flatten)]
        format: Format,
        #[command(flatten)]
        target: Target,
    },
}

impl LeaseCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Acquire { key, value, ttl, keep: false, format, target } => {
                format.written("token", target.connect().await?.acquire(key, value, ttl).await?.token)?;
            }
            Self::Acquire { key, value, ttl, keep: true, format, target } => {
                let lock = target.connect().await?.try_lock(key, value, ttl).await?;
                // Whoever reads the token may signal at once.
                let mut interrupted = signal(SignalKind::interrupt())?;
                let mut terminated = signal(SignalKind::terminate())?;
                let token = lock.lease().token;
                format.written("token", token)?;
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
            Self::Release { lease, format, target } => {
                let client = target.connect().await?;
                with_position(&client, client.release(lease).await)?;
                format.written("as_of", client.session().position)?;
            }
        }
        Ok(())
    }
}
