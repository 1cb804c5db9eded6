//! Which member of which cluster a certificate or a data folder belongs to.

use std::fmt;

use quorumline_pem::Files;
use quorumline_replica::consensus::MemberId;
use quorumline_tls::TlsFolder;
use quorumline_transport::{Identity, Lineage};

/// The version of the data folder's layout.
pub const VERSION: u32 = quorumline_version::same_at_every_version!(data_folder);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Membership {
    /// Ends in random digits, so no two clusters share it.
    pub cluster: String,
    pub member: MemberId,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Unreadable {
    Damaged,
    UnknownVersion(u32),
}

impl Membership {
    /// Who the peer certificate in this folder says that the replica is.
    pub fn of(tls: &TlsFolder) -> anyhow::Result<Self> {
        let Some(Identity::Peer { cluster, member }) = tls.peer()?.identity() else {
            anyhow::bail!(
                "{} is not a replica's certificate, which has the DNS name ID.peer.CLUSTER.quorumline.internal",
                Files::of(&tls.0, "peer").certificate.display()
            );
        };
        Ok(Self { cluster, member: MemberId(member) })
    }

    /// What clients know the cluster by. Never 0.
    pub fn cluster_id(&self) -> u64 {
        Self::id_of_cluster(&self.cluster)
    }

    /// The same, for the cluster of this name. A successor has the ID of the cluster that it succeeds.
    pub fn id_of_cluster(name: &str) -> u64 {
        xxhash_rust::xxh3::xxh3_64(Lineage::of(name).founder.as_bytes()).max(1)
    }

    /// One line of text. Every version starts with its number and ends with the checksum.
    pub fn encode(&self) -> String {
        seal(&format!("quorumline-data {VERSION} {} {}", self.cluster, self.member.0))
    }

    pub fn decode(bytes: &[u8]) -> Result<Membership, Unreadable> {
        let line = str::from_utf8(bytes).unwrap_or_default();
        let body = line.rsplit_once(' ').map(|(body, _)| body).filter(|body| seal(body) == line);
        let number = |word: &str| word.parse().map_err(|_| Unreadable::Damaged);
        match body.unwrap_or_default().split(' ').collect::<Vec<_>>()[..] {
            [_, version, ..] if number(version)? != VERSION => {
                Err(Unreadable::UnknownVersion(number(version)?))
            }
            [_, _, cluster, member] => {
                Ok(Membership { cluster: cluster.into(), member: MemberId(number(member)?) })
            }
            _ => Err(Unreadable::Damaged),
        }
    }
}

fn seal(body: &str) -> String {
    format!("{body} {:08x}\n", crc32c::crc32c(body.as_bytes()))
}

impl fmt::Display for Membership {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "member {} of cluster {}", self.member.0, self.cluster)
    }
}

pub fn random_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the system has a source of randomness");
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flipped_bit_is_damage_and_never_another_version_or_owner() {
        let membership = Membership { cluster: "edge-01ab".into(), member: MemberId(3) };
        let line = membership.encode().into_bytes();
        assert_eq!(Membership::decode(&line), Ok(membership));
        for bit in 0..line.len() * 8 {
            let mut flipped = line.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Membership::decode(&flipped), Err(Unreadable::Damaged));
        }
        assert_eq!(
            Membership::decode(seal("quorumline-data 2").as_bytes()),
            Err(Unreadable::UnknownVersion(2))
        );
    }
}
