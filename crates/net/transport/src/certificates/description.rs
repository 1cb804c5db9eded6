//! What operators need to know of a certificate: its names, its dates and its key.

use std::time::UNIX_EPOCH;

use ring::digest::{SHA256, digest};
use rustls::pki_types::CertificateDer;
use webpki::EndEntityCert;
use x509_parser::prelude::{GeneralName, X509Certificate, parse_x509_certificate};

use super::{Credentials, Identity};

/// A certificate is due for renewal in the last quarter of its life, but no sooner than this before its end. Tools that renew
/// by themselves do so with a third left. `deploy/alerts.yml` has the same rule.
const DUE_SECONDS_MAX: i64 = 60 * 86_400;

#[derive(Clone, Debug)]
pub struct Description {
    pub identity: Option<Identity>,
    pub subject: String,
    /// Its DNS names, IP addresses and URIs.
    pub names: Vec<String>,
    /// What rules can map to a service: `spiffe://…`, `dns:NAME` and `cn:NAME`.
    pub identities: Vec<String>,
    /// Whether a TLS server may use it.
    pub is_for_servers: bool,
    /// Whether it is no authority's, and a TLS client may use it.
    pub is_for_clients: bool,
    /// In seconds since 1970, like `not_after`.
    pub not_before: i64,
    pub not_after: i64,
    pub fingerprint: String,
}

/// The seconds since 1970.
pub fn unix_time() -> i64 {
    UNIX_EPOCH.elapsed().map_or(0, |time| time.as_secs() as i64)
}

/// The SHA-256 of a DER certificate's public key, in hexadecimal. A hash of the whole certificate would not do for revoking it:
/// anyone can turn an ECDSA signature into another valid one.
pub fn fingerprint(certificate: &[u8]) -> Option<String> {
    let key = EndEntityCert::try_from(&CertificateDer::from(certificate)).ok()?.subject_public_key_info();
    Some(hash(&key))
}

/// What stands for an identity in the list of revoked keys. No key's encoding begins with a letter.
pub fn identity_fingerprint(identity: &str) -> String {
    hash(format!("identity {identity}").as_bytes())
}

fn identities(certificate: &X509Certificate, names: &[GeneralName]) -> Vec<String> {
    // SPIFFE's standard says to reject a certificate with several URIs.
    let has_one_uri = names.iter().filter(|name| matches!(name, GeneralName::URI(_))).count() == 1;
    let alternative = names.iter().filter_map(|name| match *name {
        GeneralName::URI(uri) if has_one_uri && uri.starts_with("spiffe://") => Some(uri.into()),
        GeneralName::DNSName(name) => Some(format!("dns:{}", name.to_ascii_lowercase())),
        _ => None,
    });
    let common = certificate
        .subject()
        .iter_common_name()
        .filter_map(|name| Some(format!("cn:{}", name.as_str().ok()?)));
    Vec::from_iter(std::collections::BTreeSet::from_iter(alternative.chain(common)))
}

fn hash(bytes: &[u8]) -> String {
    digest(&SHA256, bytes).as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
}

impl Description {
    pub fn of(der: &[u8]) -> Option<Self> {
        let (_, certificate) = parse_x509_certificate(der).ok()?;
        let name = |name: &GeneralName| match *name {
            GeneralName::DNSName(name) | GeneralName::URI(name) => Some(name.into()),
            GeneralName::IPAddress(&[a, b, c, d]) => Some(format!("{a}.{b}.{c}.{d}")),
            GeneralName::IPAddress(bytes) => {
                Some(std::net::IpAddr::from(<[u8; 16]>::try_from(bytes).ok()?).to_string())
            }
            _ => None,
        };
        let names = certificate.subject_alternative_name().ok()?;
        Some(Self {
            identity: Identity::of(der),
            subject: certificate.subject().to_string(),
            names: names.iter().flat_map(|names| &names.value.general_names).filter_map(name).collect(),
            identities: identities(
                &certificate,
                names.as_ref().map_or(&[], |names| &names.value.general_names),
            ),
            is_for_servers: certificate.extended_key_usage().ok()?.is_none_or(|uses| uses.value.server_auth),
            is_for_clients: !certificate.is_ca()
                && certificate.extended_key_usage().ok()?.is_none_or(|uses| uses.value.client_auth),
            not_before: certificate.validity().not_before.timestamp(),
            not_after: certificate.validity().not_after.timestamp(),
            fingerprint: hash(certificate.public_key().raw),
        })
    }

    pub fn of_first(pem: &str) -> Option<Self> {
        Self::of(&quorumline_pem::certificates(pem).ok()?[0])
    }

    /// Of the authorities above these credentials' certificate, the one that expires first.
    pub fn of_issuer(credentials: &Credentials) -> Option<Self> {
        let all =
            quorumline_pem::certificates(&format!("{}\n{}", credentials.certificate, credentials.authority))
                .ok()?;
        issuers(&all[0], &all[1..]).into_iter().filter_map(|der| Self::of(der)).min_by_key(|it| it.not_after)
    }

    /// Its identities, but for the common name that we give every certificate of a service. That is the service's name, and
    /// revoking an organisation's certificates of that name must leave the service, and above all root, its own.
    pub fn added_identities(&self) -> impl Iterator<Item = &String> {
        let ours = match &self.identity {
            Some(Identity::Service { name, .. }) => Some(format!("cn:{name}")),
            _ => None,
        };
        self.identities.iter().filter(move |it| ours.as_ref() != Some(*it))
    }

    pub fn lifetime_seconds(&self) -> i64 {
        self.not_after - self.not_before
    }

    pub fn is_valid_at(&self, now: i64) -> bool {
        (self.not_before..=self.not_after).contains(&now)
    }

    /// Why an operator should act, if so.
    pub fn trouble(&self, now: i64) -> Option<&'static str> {
        match self.not_after - now {
            _ if now < self.not_before => Some("is not valid yet, so a clock is wrong"),
            ..0 => Some("has expired"),
            left => (left < DUE_SECONDS_MAX.min(self.lifetime_seconds() / 4)).then_some("expires soon"),
        }
    }

    /// Whose it is, for people.
    pub fn holder(&self) -> String {
        match &self.identity {
            Some(identity) => identity.to_string(),
            None if self.names.is_empty() => self.subject.clone(),
            None => self.names.join(", "),
        }
    }
}

/// The authorities above a certificate, from its issuer up, as far as `candidates` has them.
pub(super) fn issuers<'a>(
    certificate: &[u8],
    candidates: &'a [CertificateDer<'static>],
) -> Vec<&'a CertificateDer<'static>> {
    let parse = |der| parse_x509_certificate(der).ok().map(|(_, parsed)| parsed);
    let mut rest: Vec<(_, X509Certificate)> =
        candidates.iter().filter_map(|der| Some((der, parse(der)?))).collect();
    // A renewed authority can have the name and the key of the one that it replaces.
    rest.sort_by_key(|(_, parsed)| -parsed.validity().not_after.timestamp());
    let (mut found, mut last) = (Vec::new(), parse(certificate));
    while let Some(issued) = last.take().filter(|it| it.issuer() != it.subject()) {
        let has_signed = |it: &X509Certificate| {
            it.subject() == issued.issuer() && issued.verify_signature(Some(it.public_key())).is_ok()
        };
        if let Some((der, parsed)) =
            rest.iter().position(|(_, it)| has_signed(it)).map(|index| rest.remove(index))
        {
            found.push(der);
            last = Some(parsed);
        }
    }
    found
}
