//! Opening a piece: decrypting it, and checking that a member of the cluster has signed it.

use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use quorumline_archive::{Name, Signed, Signer};
use quorumline_pem::Files;
use quorumline_setup::Membership;
use quorumline_transport::{Description, Identity, Signers};

use crate::operate::backup_key::{Keys, open};
use crate::operate::certificate_files::parse_key;

#[derive(Args)]
#[command(next_help_heading = "Archive")]
pub struct TrustArguments {
    /// The old cluster's authority.pem, or a folder of credentials with it. Only an archive's pieces that its members have
    /// signed are used. Repeat it if the authority has changed.
    #[arg(long, value_name = "PATH", env = "QUORUMLINE_CREDENTIALS")]
    signed_by: Vec<PathBuf>,
    /// Check no signature, if every copy of authority.pem is lost. Whoever can write to the archive can then forge it.
    #[arg(long)]
    signed_by_anyone: bool,
    /// A stolen peer key. No piece that it has signed is used, even from before the archive shows its revocation. Repeat it for each.
    #[arg(long, value_name = "FILE|FINGERPRINT", conflicts_with = "signed_by_anyone")]
    revoked: Vec<String>,
}

pub struct Trust {
    keys: Option<Keys>,
    /// `None` trusts anyone.
    authorities: Option<Vec<Signers>>,
    /// Fingerprints.
    revoked: Vec<String>,
}

impl TrustArguments {
    /// `also` is the folder of a cluster whose authority is trusted too.
    pub fn load(&self, keys: Option<Keys>, also: Option<&Path>) -> Result<Trust> {
        if self.signed_by_anyone {
            return Ok(Trust { keys, authorities: None, revoked: Vec::new() });
        }
        let load = |path: &Path| {
            let file = match path.join("authority") {
                _ if !path.is_dir() => path.into(),
                inner if inner.is_dir() => inner.join("authority.pem"),
                _ => Files::of(path, "service").authority,
            };
            let (text, _) = quorumline_pem::read_certificates(&file)?;
            Signers::new(&text).with_context(|| format!("cannot use {}", file.display()))
        };
        let authorities: Vec<_> =
            self.signed_by.iter().map(PathBuf::as_path).chain(also).map(load).collect::<Result<_>>()?;
        ensure!(
            !authorities.is_empty(),
            "an archive's pieces are signed: give the cluster's authority.pem as --signed-by FILE. Every replica and service has a copy"
        );
        let revoked = self.revoked.iter().map(|it| Ok(parse_key(it)?.fingerprint)).collect::<Result<_>>()?;
        Ok(Trust { keys, authorities: Some(authorities), revoked })
    }
}

impl Trust {
    pub fn decrypt<'a>(&self, file: impl Read + 'a) -> Result<Box<dyn Read + 'a>> {
        open(file, self.keys.as_ref())
    }

    pub fn signer(
        &self,
        name: &Name,
        Signed { statement, signature, .. }: &Signed,
    ) -> Result<Option<Signer>> {
        let Some(authorities) = &self.authorities else { return Ok(None) };
        let certificate = authorities.iter().find_map(|it| it.certificate_of(statement, signature));
        match certificate
            .and_then(|it| Description::of(&it))
            .and_then(|it| Some((it.identity?, it.fingerprint)))
        {
            Some((_, key)) if self.revoked.contains(&key) => {
                bail!("it may be forged: --revoked names its signer's key")
            }
            Some((Identity::Peer { cluster, .. }, key))
                if Membership::id_of_cluster(&cluster) == name.cluster =>
            {
                Ok(Some(Signer { cluster, key }))
            }
            Some((signer, _)) => {
                bail!("it is forged: {signer} has signed it, and is no member of the archive's cluster")
            }
            None => bail!(
                "its signer has no certificate from the authority of --signed-by. It is forged, or from another cluster, or \
                 from the time of another authority"
            ),
        }
    }
}
