//! Issues certificates, as a cluster's own authority or with one that an organisation has supplied.

use std::time::Duration;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyIdMethod, KeyPair, KeyUsagePurpose,
    PublicKeyData, SignatureAlgorithm, SubjectPublicKeyInfo,
};
use ring::rand::{SystemRandom, generate};
use rustls::SignatureScheme;
use rustls::pki_types::{CertificateDer, CertificateSigningRequestDer, pem::PemObject};
use x509_parser::prelude::{FromDer, ParsedExtension, X509CertificationRequest, parse_x509_certificate};

use super::CertificateError::{self, NotAnAuthority, Request};
use super::description::{Description, issuers, unix_time};
use super::holder::{Holder, check_cluster_name};
use super::{Credentials, RESERVED_DOMAIN};
use crate::PeerId;
use crate::limits::KEY_ALGORITHM;

const DAY: Duration = Duration::from_secs(86_400);
pub const LIFETIME_DEFAULT: Duration = DAY.saturating_mul(365);
const AUTHORITY_LIFETIME: Duration = DAY.saturating_mul(3650);
const SCHEMES: [(SignatureScheme, &SignatureAlgorithm); 4] = [
    (SignatureScheme::ECDSA_NISTP256_SHA256, &rcgen::PKCS_ECDSA_P256_SHA256),
    (SignatureScheme::ECDSA_NISTP384_SHA384, &rcgen::PKCS_ECDSA_P384_SHA384),
    (SignatureScheme::ED25519, &rcgen::PKCS_ED25519),
    (SignatureScheme::RSA_PKCS1_SHA256, &rcgen::PKCS_RSA_SHA256),
];

/// A cluster's certificate authority. Replicas never need its key.
pub struct Authority {
    cluster: String,
    /// The cluster that services' certificates name. It is an earlier one after a restore that has kept the authority.
    services_of: String,
    lifetime: Duration,
    /// Every authority that holders are to trust, this one among them. It has no root that only completes a chain, since
    /// most programs trust all of a file, and would then admit every other intermediate of that root.
    trusted: String,
    key: String,
    own: CertificateDer<'static>,
    /// The certificates above this one's, nearest first.
    issuers: Vec<CertificateDer<'static>>,
    subject: Vec<u8>,
    key_id: Option<Vec<u8>>,
    not_after: i64,
    signer: Signer,
}

impl Authority {
    /// Makes the authority of a new cluster. Clusters that share a name still refuse each other.
    pub fn generate(cluster: &str) -> Result<Authority, CertificateError> {
        check_cluster_name(cluster)?;
        let (mut params, key) = (
            CertificateParams::new([format!("{cluster}{RESERVED_DOMAIN}")])?,
            KeyPair::generate_for(KEY_ALGORITHM)?,
        );
        params.distinguished_name.push(DnType::OrganizationName, "Quorumline");
        params.distinguished_name.push(DnType::CommonName, cluster);
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        set_dates(&mut params, AUTHORITY_LIFETIME, i64::MAX);
        Self::new(&params.self_signed(&key)?.pem(), &key.serialize_pem(), cluster, cluster)
    }

    /// Reads back one that [`Self::generate`] made, whose certificate names its cluster.
    pub fn from_pem(trusted: &str, key: &str) -> Result<Authority, CertificateError> {
        let names = Description::of_first(trusted).map(|it| it.names).unwrap_or_default();
        let cluster = names.iter().find_map(|name| name.strip_suffix(RESERVED_DOMAIN));
        let cluster =
            cluster.ok_or(NotAnAuthority("it does not name a cluster, and has no cluster.toml beside it"))?;
        Self::new(trusted, key, cluster, cluster)
    }

    /// Any authority. `trusted` has the certificate of `key`, and any others that holders are to trust.
    pub fn new(
        trusted: &str,
        key: &str,
        cluster: &str,
        services_of: &str,
    ) -> Result<Authority, CertificateError> {
        check_cluster_name(cluster).and(check_cluster_name(services_of))?;
        let (all, signing_key) = (quorumline_pem::certificates(trusted)?, quorumline_pem::key(key)?);
        let own = all.iter().find(|certificate| quorumline_pem::is_key_of(&*signing_key, certificate));
        let own = own.ok_or(NotAnAuthority("the key belongs to none of its certificates"))?;
        let (_, parsed) =
            parse_x509_certificate(own).map_err(|_| NotAnAuthority("its certificate cannot be read"))?;
        if !parsed.is_ca()
            || parsed.key_usage().ok().flatten().is_some_and(|uses| !uses.value.key_cert_sign())
        {
            return Err(NotAnAuthority(
                "its certificate may not sign others. It needs CA:TRUE and keyCertSign",
            ));
        }
        let key_id = parsed.iter_extensions().find_map(|extension| match extension.parsed_extension() {
            ParsedExtension::SubjectKeyIdentifier(id) => Some(id.0.to_vec()),
            _ => None,
        });
        let signer = SCHEMES.into_iter().find_map(|(scheme, algorithm)| {
            let public_key = parsed.public_key().subject_public_key.data.to_vec();
            Some(Signer { key: signing_key.choose_scheme(&[scheme])?, algorithm, public_key })
        });
        let authority = Authority {
            cluster: cluster.into(),
            services_of: services_of.into(),
            lifetime: LIFETIME_DEFAULT,
            trusted: only_trusted(trusted)?,
            key: key.into(),
            own: own.clone(),
            issuers: Vec::new(),
            subject: parsed.subject().as_raw().into(),
            key_id,
            not_after: parsed.validity().not_after.timestamp(),
            signer: signer.ok_or(NotAnAuthority("its kind of key is not supported"))?,
        };
        authority.with_issuers(trusted)
    }

    /// Looks for the rest of this authority's chain among these certificates. Holders are not told to trust them.
    pub fn with_issuers(self, certificates: &str) -> Result<Self, CertificateError> {
        let all = [self.issuers.clone(), quorumline_pem::certificates(certificates)?].concat();
        Ok(Self { issuers: issuers(&self.own, &all).into_iter().cloned().collect(), ..self })
    }

    /// This authority's certificate and those above it, up to the root if that is known.
    pub fn chain_pem(&self) -> String {
        [&self.own].into_iter().chain(&self.issuers).map(|der| to_pem(der)).collect()
    }

    fn intermediates(&self) -> String {
        let is_root =
            |der: &[u8]| parse_x509_certificate(der).is_ok_and(|(_, it)| it.issuer() == it.subject());
        [&self.own]
            .into_iter()
            .chain(&self.issuers)
            .filter(|der| !is_root(der))
            .map(|der| to_pem(der))
            .collect()
    }

    /// Has holders trust this authority, and no other that came in one file with it.
    pub fn alone(self) -> Self {
        Self { trusted: to_pem(&self.own), ..self }
    }

    /// What it issues from now on is valid for this long, or until the authority itself expires.
    pub fn with_lifetime(self, lifetime: Duration) -> Self {
        Self { lifetime, ..self }
    }

    pub fn cluster(&self) -> &str {
        &self.cluster
    }

    pub fn services_of(&self) -> &str {
        &self.services_of
    }

    pub fn certificate_pem(&self) -> &str {
        &self.trusted
    }

    pub fn key_pem(&self) -> String {
        self.key.clone()
    }

    pub fn issue_peer(&self, member: PeerId) -> Result<Credentials, CertificateError> {
        self.issue(&Holder::Peer(member))
    }

    pub fn issue_server(&self, hosts: &[String]) -> Result<Credentials, CertificateError> {
        self.issue(&Holder::Server(hosts.into()))
    }

    pub fn issue_service(&self, name: &str) -> Result<Credentials, CertificateError> {
        self.issue(&Holder::Service(name.into()))
    }

    /// Credentials with a new key.
    pub fn issue(&self, holder: &Holder) -> Result<Credentials, CertificateError> {
        let key = KeyPair::generate_for(KEY_ALGORITHM)?;
        Ok(Credentials {
            authority: self.trusted.clone(),
            certificate: self.certify(holder, &key)?,
            key: key.serialize_pem(),
        })
    }

    /// A certificate for the key in a PEM signing request. Everything else in the request is ignored, since its author chose it.
    pub fn sign(&self, holder: &Holder, request: &str) -> Result<String, CertificateError> {
        // Microsoft's tools and Java's keytool use the older label.
        let request = request.replace("NEW CERTIFICATE REQUEST", "CERTIFICATE REQUEST");
        let der = CertificateSigningRequestDer::from_pem_slice(request.as_bytes())
            .map_err(|_| Request("it has no whole CERTIFICATE REQUEST block"))?;
        let (_, request) = X509CertificationRequest::from_der(&der).map_err(|_| Request("it is damaged"))?;
        const KIND: &str = "its signature is wrong, or its key is not ECDSA on P-256 or P-384, Ed25519, or RSA of 2,048 bits or more";
        request.verify_signature().map_err(|_| Request(KIND))?;
        let key = SubjectPublicKeyInfo::from_der(request.certification_request_info.subject_pki.raw);
        self.certify(holder, &key.map_err(|_| Request(KIND))?)
    }

    fn certify(&self, holder: &Holder, key: &impl PublicKeyData) -> Result<String, CertificateError> {
        if self.not_after <= unix_time() {
            return Err(NotAnAuthority(
                "it has expired, by this machine's clock. `quorumline new-authority` makes another",
            ));
        }
        let mut params =
            holder.params(if let Holder::Service(_) = holder { &self.services_of } else { &self.cluster })?;
        set_dates(&mut params, self.lifetime, self.not_after);
        // The default is a hash of the key, which would repeat when one request is signed twice.
        let serial: [u8; 16] =
            generate(&SystemRandom::new()).expect("the system has a source of randomness").expose();
        params.serial_number = Some(serial.to_vec().into());
        params.use_authority_key_identifier_extension = self.key_id.is_some();
        let mut issuer = CertificateParams::default();
        issuer.key_identifier_method = KeyIdMethod::PreSpecified(self.key_id.clone().unwrap_or_default());
        let draft = params.signed_by(key, &Issuer::new(issuer, &self.signer))?;
        // Browsers and Prometheus may trust only the organisation's root. Everyone else has the whole of `trusted`.
        let chain = if let Holder::Server(_) = holder { self.intermediates() } else { String::new() };
        Ok(to_pem(&self.with_our_name(draft.der())?) + &chain)
    }

    /// Puts our subject in as the issuer, byte for byte, and signs again. `rcgen` keeps one value for each kind of attribute, so
    /// it cannot write a name such as `DC=example, DC=corp`.
    fn with_our_name(&self, draft: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        const ISSUER_FIELD: usize = 3;
        let fields = |der: &[u8]| {
            yasna::parse_der(der, |reader| reader.collect_sequence_of(|field| field.read_der()))
                .expect("rcgen writes DER")
        };
        let sequence = |fields: Vec<Vec<u8>>| {
            yasna::construct_der(|out| {
                out.write_sequence(|out| fields.iter().for_each(|it| out.next().write_der(it)))
            })
        };
        let mut certificate = fields(draft);
        let mut signed = fields(&certificate[0]);
        signed[ISSUER_FIELD] = self.subject.clone();
        certificate[0] = sequence(signed);
        let signature = rcgen::SigningKey::sign(&self.signer, &certificate[0])?;
        certificate[2] = yasna::construct_der(|out| out.write_bitvec_bytes(&signature, 8 * signature.len()));
        Ok(sequence(certificate))
    }
}

/// The certificate begins a tenth of its lifetime early, and at most a day, for the sake of clocks that are behind.
fn set_dates(params: &mut CertificateParams, lifetime: Duration, latest: i64) {
    let (now, epoch) = (unix_time(), rcgen::date_time_ymd(1970, 1, 1));
    let lifetime = lifetime.min(Duration::from_secs(latest.abs_diff(now)));
    let now = epoch + Duration::from_secs(now as u64);
    (params.not_before, params.not_after) = (now - DAY.min(lifetime / 10), now + lifetime);
}

/// The text without the certificates that [`quorumline_pem::trusted`] leaves out.
fn only_trusted(text: &str) -> Result<String, CertificateError> {
    let mut pems = quorumline_pem::trusted(text)?.into_iter().map(|der| to_pem(&der));
    let first = pems.next().unwrap_or_default();
    Ok(pems.try_fold(first, |all, next| quorumline_pem::trusting_both(&all, &next))?)
}

fn to_pem(certificate: &[u8]) -> String {
    let lines = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    pem::encode_config(&pem::Pem::new("CERTIFICATE", certificate), lines)
}

/// Signs with a key that `rustls` has read. `rcgen` itself reads only PKCS #8.
struct Signer {
    key: Box<dyn rustls::sign::Signer>,
    algorithm: &'static SignatureAlgorithm,
    public_key: Vec<u8>,
}

impl PublicKeyData for Signer {
    fn der_bytes(&self) -> &[u8] {
        &self.public_key
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        self.algorithm
    }
}

impl rcgen::SigningKey for Signer {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        self.key.sign(message).map_err(|_| rcgen::Error::RemoteKeyError)
    }
}
