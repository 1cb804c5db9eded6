//! The cluster's certificate authority, and who a certificate says its holder is.
//!
//! One authority signs three kinds of certificate, told apart by their names:
//!
//! | kind | name |
//! |---|---|
//! | peer | DNS `<member>.peer.<cluster>.quorumline.internal` |
//! | service | URI `quorumline://<cluster>/service/<name>` |
//! | client port | the operator's hosts, which may not lie under `quorumline.internal` |
//!
//! So neither a service nor a client port can ever pass for a peer.

use std::fmt;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, SanType,
};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use webpki::EndEntityCert;

use crate::PeerId;

const RESERVED_DOMAIN: &str = ".quorumline.internal";
const SERVICE_SCHEME: &str = "quorumline://";

/// Why a certificate could not be made or used.
#[derive(Debug, thiserror::Error)]
pub enum CertificateError {
    #[error("{0:?} cannot name a cluster: use 1 to 63 lower-case letters, digits and inner hyphens")]
    ClusterName(String),
    #[error("{0:?} cannot name a service: use 1 to 64 letters, digits, '.', '_' and '-'")]
    ServiceName(String),
    #[error("the host {0:?} lies in the domain that is reserved for peers: choose another")]
    ReservedHost(String),
    #[error("the {0} is not valid PEM: check that the file is the right one, and whole")]
    Pem(&'static str),
    #[error("this is not a cluster's authority, or the key belongs to another certificate")]
    NotAnAuthority,
    #[error("this is not a peer certificate: use the one that was issued for this replica")]
    NotAPeer,
    #[error("the new certificate is for {new}, but this replica is {current}")]
    OtherIdentity { current: Identity, new: Identity },
    #[error("the certificate, key and authority do not work together: {0}")]
    Tls(#[from] rustls::Error),
    #[error("cannot make the certificate: {0}")]
    Issue(#[from] rcgen::Error),
}

/// All that one party needs for mutual TLS, as PEM.
#[derive(Clone, PartialEq, Eq)]
pub struct Credentials {
    /// The authorities to trust: one, or two while the cluster moves to a new one.
    pub authority: String,
    pub certificate: String,
    pub key: String,
}

impl Credentials {
    /// Who these credentials say their holder is.
    pub fn identity(&self) -> Option<Identity> {
        Identity::of(&CertificateDer::from_pem_slice(self.certificate.as_bytes()).ok()?)
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Credentials").field("identity", &self.identity()).finish_non_exhaustive()
    }
}

/// The holder of a certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Identity {
    Peer { cluster: String, member: PeerId },
    Service { cluster: String, name: String },
}

impl Identity {
    /// Reads the name in a DER certificate. It proves nothing unless TLS has verified the certificate.
    pub fn of(certificate: &[u8]) -> Option<Identity> {
        let der = CertificateDer::from(certificate);
        let certificate = EndEntityCert::try_from(&der).ok()?;
        let service = certificate.valid_uri_names().find_map(|uri| {
            let (cluster, name) = uri.strip_prefix(SERVICE_SCHEME)?.split_once("/service/")?;
            Some(Identity::Service { cluster: cluster.into(), name: name.into() })
        });
        service.or_else(|| {
            certificate.valid_dns_names().find_map(|name| {
                let (member, cluster) = name.strip_suffix(RESERVED_DOMAIN)?.split_once(".peer.")?;
                Some(Identity::Peer { cluster: cluster.into(), member: member.parse().ok()? })
            })
        })
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Identity::Peer { cluster, member } => write!(f, "member {member} of cluster {cluster}"),
            Identity::Service { cluster, name } => write!(f, "service {name} of cluster {cluster}"),
        }
    }
}

/// The name that TLS checks when we dial this member.
pub(crate) fn peer_name(cluster: &str, member: PeerId) -> String {
    format!("{member}.peer.{cluster}{RESERVED_DOMAIN}")
}

/// A cluster's certificate authority. Replicas never need its key.
pub struct Authority {
    cluster: String,
    certificate: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// Makes the authority of a new cluster. Clusters that share a name still refuse each other.
    pub fn generate(cluster: &str) -> Result<Authority, CertificateError> {
        let allowed = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '-';
        let is_label = (1..=63).contains(&cluster.len()) && cluster.trim_matches('-') == cluster;
        if !is_label || !cluster.chars().all(allowed) {
            return Err(CertificateError::ClusterName(cluster.into()));
        }
        let (params, key) = (authority_params(cluster)?, KeyPair::generate()?);
        let certificate = params.self_signed(&key)?.pem();
        Ok(Authority { cluster: cluster.into(), certificate, issuer: Issuer::new(params, key) })
    }

    /// Reads back what [`Self::certificate_pem`] and [`Self::key_pem`] gave.
    pub fn from_pem(certificate: &str, key: &str) -> Result<Authority, CertificateError> {
        let key = KeyPair::from_pem(key).map_err(|_| CertificateError::Pem("authority's key"))?;
        let der = CertificateDer::from_pem_slice(certificate.as_bytes())
            .map_err(|_| CertificateError::Pem("authority's certificate"))?;
        let parsed = EndEntityCert::try_from(&der).map_err(|_| CertificateError::NotAnAuthority)?;
        let cluster = parsed
            .valid_dns_names()
            .find_map(|name| name.strip_suffix(RESERVED_DOMAIN))
            .filter(|cluster| !cluster.contains('.'))
            .filter(|_| parsed.subject_public_key_info().ends_with(key.public_key_raw()))
            .ok_or(CertificateError::NotAnAuthority)?;
        let issuer = Issuer::new(authority_params(cluster)?, key);
        Ok(Authority { cluster: cluster.into(), certificate: certificate.into(), issuer })
    }

    pub fn cluster(&self) -> &str {
        &self.cluster
    }

    pub fn certificate_pem(&self) -> &str {
        &self.certificate
    }

    pub fn key_pem(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    /// Credentials for a replica's peer port.
    pub fn issue_peer(&self, member: PeerId) -> Result<Credentials, CertificateError> {
        let params = CertificateParams::new([peer_name(&self.cluster, member)])?;
        let uses = [ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        self.issue(params, &format!("member {member}"), &uses)
    }

    /// Credentials for a replica's client port, valid for these DNS names and IP addresses.
    pub fn issue_server(&self, hosts: &[String]) -> Result<Credentials, CertificateError> {
        let is_reserved = |host: &&String| host.to_ascii_lowercase().contains(RESERVED_DOMAIN);
        if let Some(host) = hosts.iter().find(is_reserved) {
            return Err(CertificateError::ReservedHost(host.clone()));
        }
        self.issue(CertificateParams::new(hosts)?, "client port", &[ExtendedKeyUsagePurpose::ServerAuth])
    }

    /// Credentials for a service that uses the log.
    pub fn issue_service(&self, name: &str) -> Result<Credentials, CertificateError> {
        let allowed = |c: char| c.is_ascii_alphanumeric() || "._-".contains(c);
        if !(1..=64).contains(&name.len()) || !name.chars().all(allowed) {
            return Err(CertificateError::ServiceName(name.into()));
        }
        let mut params = CertificateParams::default();
        let uri = format!("{SERVICE_SCHEME}{}/service/{name}", self.cluster);
        params.subject_alt_names = vec![SanType::URI(uri.try_into()?)];
        self.issue(params, name, &[ExtendedKeyUsagePurpose::ClientAuth])
    }

    fn issue(
        &self,
        mut params: CertificateParams,
        common_name: &str,
        uses: &[ExtendedKeyUsagePurpose],
    ) -> Result<Credentials, CertificateError> {
        params.distinguished_name.push(DnType::CommonName, common_name);
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = uses.to_vec();
        params.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate()?;
        let certificate = params.signed_by(&key, &self.issuer)?.pem();
        Ok(Credentials { authority: self.certificate.clone(), certificate, key: key.serialize_pem() })
    }
}

/// Depends on the cluster's name alone, so that an authority can be rebuilt from its two files.
fn authority_params(cluster: &str) -> Result<CertificateParams, rcgen::Error> {
    let mut params = CertificateParams::new([format!("{cluster}{RESERVED_DOMAIN}")])?;
    params.distinguished_name.push(DnType::OrganizationName, "Quorumline");
    params.distinguished_name.push(DnType::CommonName, cluster);
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    Ok(params)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_of_certificate_names_its_holder() {
        let first = Authority::generate("edge-1").unwrap();
        let authority = Authority::from_pem(first.certificate_pem(), &first.key_pem()).unwrap();
        let cluster = String::from("edge-1");
        let peer = Identity::Peer { cluster: cluster.clone(), member: 7 };
        assert_eq!(authority.issue_peer(7).unwrap().identity(), Some(peer));
        let name = peer_name(&cluster, 7);
        let service = Identity::Service { cluster, name: name.clone() };
        assert_eq!(authority.issue_service(&name).unwrap().identity(), Some(service));
        let hosts = ["localhost".into(), "127.0.0.1".into()];
        assert_eq!(authority.issue_server(&hosts).unwrap().identity(), None);
    }

    #[test]
    fn a_client_port_cannot_take_a_peers_name() {
        let authority = Authority::generate("edge").unwrap();
        for host in ["7.peer.edge.quorumline.internal", "*.peer.edge.Quorumline.Internal"] {
            assert!(matches!(authority.issue_server(&[host.into()]), Err(CertificateError::ReservedHost(_))));
        }
    }

    #[test]
    fn bad_names_and_mismatched_files_are_refused() {
        for cluster in ["", "Edge", "a.b", "-a", "a b"] {
            assert!(matches!(Authority::generate(cluster), Err(CertificateError::ClusterName(_))));
        }
        let (one, other) = (Authority::generate("a").unwrap(), Authority::generate("a").unwrap());
        assert!(one.issue_service("a/b").is_err());
        assert!(Authority::from_pem(one.certificate_pem(), &other.key_pem()).is_err());
        let peer = one.issue_peer(1).unwrap();
        assert!(Authority::from_pem(&peer.certificate, &peer.key).is_err());
        assert!(Authority::from_pem("garbage", "garbage").is_err());
    }
}
