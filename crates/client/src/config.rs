//! How to reach a cluster.

use std::{
    env,
    path::{Path, PathBuf},
    time::Duration,
};

use quorumline_api::Mark;

use crate::Error;

/// Where `quorumline dev` listens.
pub const DEV_ADDRESSES: &str = "127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403,127.0.0.1:7404,127.0.0.1:7405,127.0.0.1:7406,127.0.0.1:7407";

#[derive(Clone)]
pub struct Config {
    /// `host:port` of each replica or follower that the client may use. It finds the best by itself,
    /// and uses no other, except that a member that is added takes the place of one of these that is removed.
    pub addresses: Vec<String>,
    /// How long a call is tried before the client gives up; `None` for ever. 20 s by default.
    /// A call that an overloaded cluster keeps refusing fails a few seconds sooner, known not to have happened.
    pub patience: Option<Duration>,
    /// `None` for an open cluster, such as `quorumline dev` starts.
    pub credentials: Option<Credentials>,
    /// Continues an earlier session, so that stale reads do not go back before it.
    pub session: Session,
}

/// A service's identity, in PEM.
#[derive(Clone, PartialEq, Eq)]
pub struct Credentials {
    /// The certificate of the cluster's authority.
    pub authority: String,
    pub certificate: String,
    pub key: String,
    /// Where these came from. A client reads it again every second, and moves to what it finds there if that is usable.
    pub folder: Option<PathBuf>,
}

impl Credentials {
    /// Reads `authority.pem`, `service.pem` and `service.key` from a folder, or else `ca.crt`, `tls.crt` and `tls.key`.
    pub fn load(folder: impl AsRef<Path>) -> Result<Self, Error> {
        let files = quorumline_pem::Files::of(folder.as_ref(), "service").read();
        let [authority, certificate, key] = files.map_err(|error| Error::Invalid(error.to_string()))?;
        // The program may change its working folder later.
        Ok(Self { authority, certificate, key, folder: std::path::absolute(folder).ok() })
    }
}

/// How much of which log a client has seen. The default has seen nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Session {
    pub cluster: u64,
    pub position: u64,
    /// Tells the cluster from a clone that runs on copies of its folders, and so has the same ID.
    pub mark: Mark,
}

impl Config {
    pub fn new(addresses: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self {
            addresses: addresses.into_iter().map(Into::into).collect(),
            patience: Some(Duration::from_secs(20)),
            credentials: None,
            session: Session::default(),
        }
    }

    /// Takes addresses from `QUORUMLINE_ENDPOINTS` and a folder of credentials from
    /// `QUORUMLINE_CREDENTIALS`, as the CLI does. Without them it finds `quorumline dev`.
    pub fn from_env() -> Result<Self, Error> {
        let addresses = env::var("QUORUMLINE_ENDPOINTS").unwrap_or_else(|_| DEV_ADDRESSES.into());
        let folder = env::var_os("QUORUMLINE_CREDENTIALS");
        if folder.as_ref().is_some_and(|folder| folder.is_empty()) {
            return Err(Error::Invalid("QUORUMLINE_CREDENTIALS is empty; name a folder, or unset it".into()));
        }
        let credentials = folder.map(Credentials::load).transpose()?;
        Ok(Self { credentials, ..Self::new(addresses.split(',')) })
    }
}
