//! The options that say which cluster to use, and as whom.

use std::{path::PathBuf, time::Duration};

use clap::Args;
use quorumline_client::{Bookmark, Client, Config, Credentials, DEV_ADDRESSES, Error, Session};

#[derive(Args, Clone)]
#[command(next_help_heading = "Cluster")]
pub struct Target {
    /// Replicas to use; the quickest is chosen [default: those of `quorumline dev`]
    #[arg(short, long, env = "QUORUMLINE_ENDPOINTS", value_name = "HOST:PORT,...", value_delimiter = ',')]
    #[arg(global = true, default_value = DEV_ADDRESSES, hide_default_value = true)]
    pub endpoints: Vec<String>,
    /// A folder with a service's authority.pem, service.pem and service.key
    #[arg(long, env = "QUORUMLINE_CREDENTIALS", value_name = "DIR", global = true)]
    credentials: Option<PathBuf>,
    /// How long to try each request, such as 500ms or 2m
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration, global = true)]
    pub timeout: Duration,
}

impl Target {
    /// Fails at once if no endpoint can be reached. One that is still starting is waited for.
    pub async fn connect(&self) -> Result<Client, Error> {
        self.connect_after(Bookmark::default()).await
    }

    /// Connects as a session that has already come as far as `seen`.
    pub async fn connect_after(&self, seen: Bookmark) -> Result<Client, Error> {
        let client = self.client(&self.endpoints, seen)?;
        client.connected().await?;
        Ok(client)
    }

    /// A client for each endpoint alone. None has connected yet.
    pub fn each(&self) -> Result<Vec<Client>, Error> {
        self.endpoints.chunks(1).map(|endpoint| self.client(endpoint, Bookmark::default())).collect()
    }

    pub fn credentials_folder(&self) -> Option<&std::path::Path> {
        self.credentials.as_deref()
    }

    pub fn credentials(&self) -> Result<Option<Credentials>, Error> {
        self.credentials.as_ref().map(Credentials::load).transpose()
    }

    fn client(&self, endpoints: &[String], seen: Bookmark) -> Result<Client, Error> {
        let session = Session { position: seen.seen(), mark: seen.mark.unwrap_or_default(), cluster: 0 };
        Client::new(Config { addresses: endpoints.into(), session, ..self.config()? })
    }

    pub fn config(&self) -> Result<Config, Error> {
        let (patience, credentials) = (Some(self.timeout), self.credentials()?);
        Ok(Config { patience, credentials, ..Config::new(&self.endpoints) })
    }
}
