//! Opening a piece: decrypting it, and checking that a member of the cluster has signed it.

use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use quorumline_archive::{Listed, PieceReader, Seal, Signed};
use quorumline_pem::Files;
use quorumline_setup::Membership;
use quorumline_transport::{Identity, Signers};

use crate::operate::backup_key::{Keys, open};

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
}

pub struct Trust {
    keys: Option<Keys>,
    /// `None` trusts anyone.
    authorities: Option<Vec<Signers>>,
}

/// What a piece's signature vouches for.
pub struct Vouched {
    pub seal: Seal,
    /// The name of the signer's cluster, unless signatures are not checked.
    pub cluster: Option<String>,
}

impl TrustArguments {
    /// `also` is the folder of a cluster whose authority is trusted too.
    pub fn load(&self, keys: Option<Keys>, also: Option<&Path>) -> Result<Trust> {
        if self.signed_by_anyone {
            return Ok(Trust { keys, authorities: None });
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
        Ok(Trust { keys, authorities: Some(authorities) })
    }
}

impl Trust {
    /// Gives the piece's body to `read`, and then checks it. Whatever `read` has made of a piece that fails must be discarded.
    pub fn read<T>(
        &self,
        piece: &Listed,
        file: impl Read,
        read: impl FnOnce(&mut dyn Read) -> Result<T>,
    ) -> Result<(T, Vouched)> {
        let checked = || {
            let mut body = PieceReader::new(open(file, self.keys.as_ref())?)?;
            let result = read(&mut body);
            // A forgery explains any error in its contents, so it comes first.
            let vouched = body.finish(&piece.name).map(|signed| self.check(piece, signed));
            match (result, vouched) {
                (Ok(value), Ok(Ok(vouched))) => Ok((value, vouched)),
                (_, Ok(Err(error))) | (Err(error), _) => Err(error),
                (_, Err(error)) => Err(error.into()),
            }
        };
        checked().with_context(|| format!("cannot use the piece {}", piece.path))
    }

    fn check(&self, piece: &Listed, Signed { seal, statement, signature }: Signed) -> Result<Vouched> {
        let Some(authorities) = &self.authorities else { return Ok(Vouched { seal, cluster: None }) };
        let certificate = authorities.iter().find_map(|it| it.certificate_of(&statement, &signature));
        match certificate.and_then(|it| Identity::of(&it)) {
            Some(Identity::Peer { cluster, .. })
                if Membership::id_of_cluster(&cluster) == piece.name.cluster =>
            {
                Ok(Vouched { seal, cluster: Some(cluster) })
            }
            Some(signer) => {
                bail!("it is forged: {signer} has signed it, and is no member of the archive's cluster")
            }
            None => bail!(
                "its signer has no certificate from the authority of --signed-by. It is forged, or from another cluster, or \
                 from the time of another authority"
            ),
        }
    }
}
