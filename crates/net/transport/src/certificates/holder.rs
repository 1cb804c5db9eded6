//! What a certificate must say for each kind of holder.

use std::net::IpAddr;

use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{CertificateParams, DnType, KeyPair, KeyUsagePurpose, SanType};
use rustls::pki_types::DnsName;

use super::{CertificateError, RESERVED_DOMAIN, SERVICE_SCHEME, peer_name};
use crate::limits::KEY_ALGORITHM;
use crate::{Lineage, PeerId};

#[derive(Clone, Debug)]
pub enum Holder {
    Peer(PeerId),
    Service(String),
    /// A client port, with the DNS names and IP addresses by which clients reach it.
    Server(Vec<String>),
}

impl Holder {
    /// What its files are named after.
    pub fn role(&self) -> &'static str {
        match self {
            Holder::Peer(_) => "peer",
            Holder::Service(_) => "service",
            Holder::Server(_) => "server",
        }
    }

    /// A signing request for a new key, and that key, both as PEM.
    pub fn request(&self, cluster: &str) -> Result<(String, String), CertificateError> {
        check_cluster_name(cluster)?;
        let key = KeyPair::generate_for(KEY_ALGORITHM)?;
        Ok((self.params(cluster)?.serialize_request(&key)?.pem()?, key.serialize_pem()))
    }

    pub(super) fn params(&self, cluster: &str) -> Result<CertificateParams, CertificateError> {
        let (mut params, common_name, uses) = match self {
            Holder::Peer(member) => {
                let params = CertificateParams::new([peer_name(cluster, *member)])?;
                (params, format!("member {member}"), vec![ServerAuth, ClientAuth])
            }
            Holder::Server(hosts) => {
                hosts.iter().try_for_each(|host| check_host(host))?;
                (CertificateParams::new(&hosts[..])?, "client port".into(), vec![ServerAuth])
            }
            Holder::Service(name) => {
                let allowed = |c: char| c.is_ascii_alphanumeric() || "._-".contains(c);
                if !(1..=64).contains(&name.len()) || !name.chars().all(allowed) {
                    return Err(CertificateError::ServiceName(name.clone()));
                }
                let mut params = CertificateParams::default();
                let uri = format!("{SERVICE_SCHEME}{cluster}/service/{name}");
                params.subject_alt_names = vec![SanType::URI(uri.try_into()?)];
                (params, name.clone(), vec![ClientAuth])
            }
        };
        params.distinguished_name.push(DnType::CommonName, common_name);
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = uses;
        Ok(params)
    }
}

fn check_host(host: &str) -> Result<(), CertificateError> {
    if host.to_ascii_lowercase().contains(RESERVED_DOMAIN) {
        return Err(CertificateError::ReservedHost(host.into()));
    }
    let is_host =
        host.parse::<IpAddr>().is_ok() || DnsName::try_from(host.strip_prefix("*.").unwrap_or(host)).is_ok();
    is_host.then_some(()).ok_or_else(|| CertificateError::Host(host.into()))
}

pub(crate) fn check_cluster_name(cluster: &str) -> Result<(), CertificateError> {
    let allowed = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '-';
    let lineage @ Lineage { founder, .. } = Lineage::of(cluster);
    let is_label = (1..=63).contains(&founder.len()) && founder.trim_matches('-') == founder;
    (is_label && founder.chars().all(allowed) && lineage.name() == cluster)
        .then_some(())
        .ok_or_else(|| CertificateError::ClusterName(cluster.into()))
}
