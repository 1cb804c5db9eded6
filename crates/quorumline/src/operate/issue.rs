//! The commands that issue certificates from a cluster's folder. `docs/security.md` says when to use which.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use quorumline_setup::config::Config;
use quorumline_setup::{ClusterFolder, parse_lifetime};
use quorumline_tls::date;

#[derive(Args)]
pub struct Issuer {
    /// The folder that `quorumline init` wrote.
    #[arg(long, value_name = "DIR")]
    cluster: PathBuf,
    /// How long new certificates are valid, such as 90d or 12h [default: as authority/cluster.toml says, or else 365d]
    #[arg(long, value_name = "DURATION", value_parser = parse_lifetime)]
    lifetime: Option<Duration>,
}

impl Issuer {
    pub fn open(&self) -> Result<ClusterFolder> {
        Ok(ClusterFolder::open(&self.cluster)?.with_lifetime(self.lifetime))
    }
}

#[derive(Args)]
pub struct Certify {
    /// The service's name, to which rights are granted.
    service: String,
    #[command(flatten)]
    issuer: Issuer,
    /// Where to write the service's credentials. Running clients take up new files there by themselves.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// For a follower: a name or address at which its clients reach it. Repeat it for each.
    #[arg(long = "host", value_name = "HOST")]
    hosts: Vec<String>,
}

impl Certify {
    pub fn run(&self) -> Result<()> {
        let (cluster, out) = (self.issuer.open()?, self.out.display());
        if !self.hosts.is_empty() {
            cluster.write_server(&self.hosts, &self.out)?;
        } else if self.out.join("server.pem").exists() {
            eprintln!("Warning: {out}/server.pem is not renewed. For a follower, give each --host again.");
        }
        let until = date(cluster.write_service(&self.service, &self.out)?.not_after);
        eprintln!("Wrote {out}, valid until {until}. Use it with --credentials.");
        Ok(())
    }
}

#[derive(Args)]
pub struct Recertify {
    /// The replica's configuration. Its `hosts` under `[access]` go into the client port's certificate.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[command(flatten)]
    issuer: Issuer,
}

impl Recertify {
    pub fn run(&self) -> Result<()> {
        let config = Config::load(&self.config)?;
        let until = date(self.issuer.open()?.write_certificates(&config)?.not_after);
        eprintln!("Wrote {}, valid until {until}.", config.tls_dir.display());
        Ok(())
    }
}

#[derive(Args)]
pub struct NewAuthority {
    #[command(flatten)]
    issuer: Issuer,
    /// A new or empty folder, to use as `--cluster` from now on.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Move to your organisation's authority: a folder with authority.pem and authority.key, or tls.crt and tls.key.
    #[arg(long, value_name = "DIR")]
    authority: Option<PathBuf>,
}

impl NewAuthority {
    pub fn run(&self) -> Result<()> {
        self.issuer.open()?.write_successor(&self.out, self.authority.as_deref())?;
        eprintln!("Wrote {}. Nobody trusts it yet: docs/security.md has the next steps.", self.out.display());
        Ok(())
    }
}
