//! Reads files of certificates and keys, for the server and the client alike.
//!
//! TLS libraries skip what they do not recognise, and then report that nothing was there. Each error here names the file,
//! what it holds instead, and the cure.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustls::crypto::ring::sign::any_supported_type;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use rustls::server::ParsedCertificate;
use rustls::sign::SigningKey;
use x509_parser::parse_x509_certificate;

/// Each read can be spoilt by another renewal.
const READS_AGAIN: usize = 3;

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unusable(String);

impl Unusable {
    fn in_file(self, path: &Path) -> Self {
        Self(format!("cannot use {}: {self}", path.display()))
    }
}

/// The files of one role: `peer`, `server` or `service`.
pub struct Files {
    pub authority: PathBuf,
    pub certificate: PathBuf,
    pub key: PathBuf,
}

impl Files {
    /// `authority.pem`, `ROLE.pem` and `ROLE.key`. Without `ROLE.pem`, the files of a Kubernetes secret: in the subfolder `ROLE`
    /// or, for a service, in the folder itself. An `authority.pem` still counts before the secret's `ca.crt`.
    pub fn of(folder: &Path, role: &str) -> Self {
        let (authority, certificate) = (folder.join("authority.pem"), folder.join(format!("{role}.pem")));
        let mut secrets = [folder.join(role)].into_iter().chain((role == "service").then(|| folder.into()));
        match secrets.find(|secret| !certificate.exists() && secret.join("tls.crt").exists()) {
            Some(secret) => Self {
                authority: if authority.exists() { authority } else { secret.join("ca.crt") },
                certificate: secret.join("tls.crt"),
                key: secret.join("tls.key"),
            },
            None => Self { authority, certificate, key: folder.join(format!("{role}.key")) },
        }
    }

    /// The three texts in the order of the fields, if each is usable and the key is the certificate's.
    ///
    /// A renewal replaces the key and then the certificate, which is [`staged`] until then. It may have been killed in between,
    /// or go on while this reads.
    pub fn read(&self) -> Result<[String; 3], Unusable> {
        let mut texts = self.read_with(&self.certificate);
        for _ in 0..READS_AGAIN {
            texts = texts.or_else(|_| self.read_with(&staged(&self.certificate)));
            texts = texts.or_else(|_| self.read_with(&self.certificate));
        }
        texts
    }

    /// The same with another file for the certificate.
    pub fn read_with(&self, path: &Path) -> Result<[String; 3], Unusable> {
        let (authority, _) = read_certificates(&self.authority)?;
        let (certificate, chain) = read_certificates(path)?;
        let (key, signer) = read_key(&self.key)?;
        let problem = match chain.iter().position(|certificate| is_key_of(&*signer, certificate)) {
            Some(0) => return Ok([authority, certificate, key]),
            Some(_) => "its holder's certificate must come first, and each issuer after what it has issued".into(),
            None if ParsedCertificate::try_from(&chain[0]).is_err() => {
                "it is not an X.509 version 3 certificate that TLS can read. `openssl x509 -req` leaves out the \
                 extensions unless it is given `-copy_extensions copy`"
                    .into()
            }
            None => format!("it was issued for another key than {}", self.key.display()),
        };
        Err(Unusable(problem).in_file(path))
    }
}

/// Where a file's next content is written before it takes the file's place: beside the file that any link leads to.
pub fn staged(path: &Path) -> PathBuf {
    path.canonicalize().unwrap_or_else(|_| path.into()).with_added_extension("new")
}

pub fn is_key_of(key: &dyn SigningKey, certificate: &CertificateDer<'_>) -> bool {
    ParsedCertificate::try_from(certificate)
        .is_ok_and(|it| Some(it.subject_public_key_info()) == key.public_key())
}

/// Whether the text's first certificate is valid by this machine's clock.
pub fn is_in_date(text: &str) -> bool {
    let is_valid = |der: &[u8]| parse_x509_certificate(der).is_ok_and(|(_, it)| it.validity().is_valid());
    certificates(text).is_ok_and(|all| is_valid(&all[0]))
}

pub fn read_certificates(path: &Path) -> Result<(String, Vec<CertificateDer<'static>>), Unusable> {
    let text = read(path)?;
    let all = certificates(&text).map_err(|error| error.in_file(path))?;
    Ok((text, all))
}

pub fn read_key(path: &Path) -> Result<(String, Arc<dyn SigningKey>), Unusable> {
    let text = read(path)?;
    let key = key(&text).map_err(|error| error.in_file(path))?;
    Ok((text, key))
}

pub fn read(path: &Path) -> Result<String, Unusable> {
    let bytes = fs::read(path)
        .map_err(|error| Unusable(format!("cannot read {} as PEM text: {error}", path.display())))?;
    // Some editors begin a file with a byte order mark, and a PEM parser then skips its first block in silence.
    let text = String::from_utf8_lossy(&bytes).replace('\u{feff}', "");
    let problem = match bytes[..] {
        _ if text.contains("-----BEGIN") => return Ok(text),
        [] => "it is empty",
        [0xff, 0xfe, ..] | [0xfe, 0xff, ..] | [b'-', 0, ..] | [0, b'-', ..] => {
            "it is UTF-16 text: save it as UTF-8"
        }
        [0x30, ..] => {
            "it is binary (DER or PKCS #12): convert it to PEM with `openssl x509 -inform der`, `openssl pkey -inform der` \
             or `openssl pkcs12 -nodes`"
        }
        _ if text.starts_with("LS0tLS1CRUdJTi") => {
            "it is PEM inside base64, as in a Kubernetes manifest: run `base64 -d`"
        }
        _ => "it is not PEM: no line begins with -----BEGIN",
    };
    Err(Unusable(problem.into()).in_file(path))
}

/// Every certificate in the text. There is at least one.
pub fn certificates(text: &str) -> Result<Vec<CertificateDer<'static>>, Unusable> {
    let begun = text.matches("BEGIN CERTIFICATE-").count();
    let problem = match CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<Vec<_>, _>>() {
        _ if text.contains("BEGIN TRUSTED CERTIFICATE") => {
            "it has OpenSSL's trust settings: strip them with `openssl x509`"
        }
        Ok(all) if all.len() == begun && begun > 0 => return Ok(all),
        _ if begun > 0 => {
            "a certificate in it is cut short or damaged. Each -----BEGIN and -----END needs a line of its own, not indented"
        }
        _ if text.contains("CERTIFICATE REQUEST") => {
            "it holds a signing request, and no certificate: have it signed first"
        }
        _ if text.contains("BEGIN PKCS7") => "it is PKCS #7: convert it with `openssl pkcs7 -print_certs`",
        _ if text.contains("PRIVATE KEY") => "it holds a key, and no certificate",
        _ => "it holds no certificate",
    };
    Err(Unusable(problem.into()))
}

/// The authorities that the text says to trust. One that directly follows a certificate that it has issued only completes
/// that one's chain, for programs that need a root. Trusting it would admit every other intermediate, such as a withdrawn one.
pub fn trusted(text: &str) -> Result<Vec<CertificateDer<'static>>, Unusable> {
    let (mut all, mut last_issuer) = (certificates(text)?, None);
    all.retain(|der| {
        let Ok((_, it)) = parse_x509_certificate(der) else { return true };
        let (subject, issuer) = (it.subject().as_raw(), it.issuer().as_raw());
        let is_trusted = last_issuer.as_deref() != Some(subject);
        last_issuer = (issuer != subject).then(|| issuer.to_vec());
        is_trusted
    });
    Ok(all)
}

/// One text that trusts all that either does. If `second` would pass for the rest of `first`'s chain, its first certificate is
/// given twice: once to complete that chain, and once to be trusted.
pub fn trusting_both(first: &str, second: &str) -> Result<String, Unusable> {
    let both = [first, second].concat();
    if trusted(&both)? == [trusted(first)?, trusted(second)?].concat() {
        return Ok(both);
    }
    let issuer = second.split_inclusive("-----END CERTIFICATE-----").next().unwrap_or_default();
    Ok(format!("{first}{issuer}\n{second}"))
}

/// A key in PKCS #8, PKCS #1 or SEC 1.
pub fn key(text: &str) -> Result<Arc<dyn SigningKey>, Unusable> {
    let problem = match PrivateKeyDer::from_pem_slice(text.as_bytes()).map(|key| any_supported_type(&key)) {
        Ok(Ok(key)) => return Ok(key),
        _ if text.contains("ENCRYPTED") => {
            "the key is encrypted with a passphrase: remove that with `openssl pkey`"
        }
        _ if text.contains("OPENSSH") => "it is an OpenSSH key: convert it with `ssh-keygen -p -m pkcs8`",
        Ok(Err(_)) => {
            "the key is damaged, or of a kind that is not supported. Use ECDSA on P-256 or P-384, Ed25519, or RSA of 2,048 \
             to 4,096 bits"
        }
        Err(_) if text.contains("PRIVATE KEY") => {
            "the key is cut short or damaged. Each -----BEGIN and -----END needs a line of its own, not indented"
        }
        Err(_) => "it holds no private key",
    };
    Err(Unusable(problem.into()))
}
