//! `lease`.

use std::time::Duration;

use clap::Subcommand;
use quorumline_client::Lease;
use tokio::signal::unix::{SignalKind, signal};

use super::{Target, output::Format};

#[derive(Subcommand)]
pub enum LeaseCommand {
    /// Take an absent key as a lease, and print its token
    Acquire {
        key: String,
        /// What others see as the key's value, such as the holder's name
        #[arg(default_value = "", hide_default_value = true)]
        value: String,
        /// How long it lasts without a renewal
        #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
        ttl: Duration,
        /// Stay and renew it until interrupted, then release it
        #[arg(long)]
        keep: bool,
        #[command(flatten)]
        format: Format,
        #[command(flatten)]
        target: Target,
    },
    /// Start a lease's time again
    Renew {
        token: u64,
        #[command(flatten)]
        target: Target,
    },
    /// End a lease, deleting its key and the keys tied to it
    Release {
        token: u64,
        #[command(flatten)]
        target: Target,
    },
}

impl LeaseCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Acquire { key, value, ttl, keep, format, target } => {
                let client = target.connect().await?;
                let lease = client.acquire(key, value, ttl).await?;
                // Whoever reads the token may signal at once.
                let mut interrupted = signal(SignalKind::interrupt())?;
                let mut terminated = signal(SignalKind::terminate())?;
                format.number("token", lease.token)?;
                if keep {
                    tokio::select! {
                        error = client.keep(lease, ttl) => return Err(error.into()),
                        _ = interrupted.recv() => {}
                        _ = terminated.recv() => {}
                    }
                    client.release(lease).await?;
                }
            }
            Self::Renew { token, target } => target.connect().await?.renew(Lease { token }).await?,
            Self::Release { token, target } => target.connect().await?.release(Lease { token }).await?,
        }
        Ok(())
    }
}
