//! One node's address, and the TLS and HTTP/2 that turn a socket to it into a channel.
//!
//! We run TLS ourselves, because tonic would not let us choose the key exchange.

use std::{io, sync::Arc};

use hyper_util::rt::TokioIo;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, pem::PemObject};
use rustls::{ClientConfig, RootCertStore, crypto::CryptoProvider};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsConnector;
use tonic::transport::Channel;

use crate::limits::{CONNECTION_WINDOW_BYTES, STREAM_WINDOW_BYTES};
use crate::{Config, Credentials, Error};

pub type AnyError = Box<dyn std::error::Error + Send + Sync>;

/// A reliable byte stream.
pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin + 'static {}
impl<S: AsyncRead + AsyncWrite + Send + Unpin + 'static> Socket for S {}

const HTTP2: &[u8] = b"h2";

#[derive(Clone)]
pub struct Endpoint {
    http: tonic::transport::Endpoint,
    tls: Option<(TlsConnector, ServerName<'static>)>,
    trusted: Arc<[CertificateDer<'static>]>,
}

impl Endpoint {
    /// `None` unless the address is of the form `host:port`.
    pub fn new(address: &str) -> Option<Self> {
        let http = tonic::transport::Endpoint::from_shared(format!("http://{address}"))
            .ok()
            .filter(|endpoint| endpoint.uri().port_u16().is_some_and(|port| port != 0))
            .filter(|_| {
                !address.starts_with(':') && address.trim_end_matches('/').chars().all(is_in_addresses)
            })?
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
        Some(Self { http, tls: None, trusted: Arc::default() })
    }

    pub fn with_tls(self, credentials: &Credentials) -> Result<Self, AnyError> {
        // A program that has installed a provider may be bound to it, as by FIPS.
        let provider =
            CryptoProvider::get_default().cloned().unwrap_or_else(quorumline_transport::crypto_provider);
        let mut authorities = RootCertStore::empty();
        let trusted: Arc<[_]> = quorumline_pem::trusted(&credentials.authority)?.into();
        authorities.add_parsable_certificates(trusted.iter().cloned());
        let mut config = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(authorities)
            .with_client_auth_cert(
                quorumline_pem::certificates(&credentials.certificate)?,
                PrivateKeyDer::from_pem_slice(credentials.key.as_bytes())?,
            )?;
        config.alpn_protocols.push(HTTP2.into());
        let host = self.http.uri().host().unwrap_or_default().trim_matches(['[', ']']);
        let tls = Some((Arc::new(config).into(), ServerName::try_from(host)?.to_owned()));
        let origin = format!("https://{}", self.address()).parse()?;
        Ok(Self { http: self.http.origin(origin), tls, trusted })
    }

    pub fn trusts_all_of(&self, earlier: &Self) -> bool {
        earlier.trusted.iter().all(|authority| self.trusted.contains(authority))
    }

    pub fn address(&self) -> &str {
        self.http.uri().authority().map_or("", |authority| authority.as_str())
    }

    /// Adds TLS, if there are credentials.
    pub async fn secure(&self, socket: impl Socket) -> Result<Box<dyn Socket>, AnyError> {
        Ok(match &self.tls {
            None => Box::new(socket),
            Some((tls, name)) => {
                let socket = tls.connect(name.clone(), socket).await?;
                if socket.get_ref().1.alpn_protocol() != Some(HTTP2) {
                    return Err("HTTP/2 was not negotiated".into());
                }
                Box::new(socket)
            }
        })
    }

    /// The channel gets this one socket, and cannot reconnect behind our back.
    pub async fn channel_over(&self, socket: impl Socket) -> Result<Channel, AnyError> {
        let mut socket = Some(TokioIo::new(socket));
        let connector = tower::service_fn(move |_| {
            std::future::ready(socket.take().ok_or(io::Error::from(io::ErrorKind::NotConnected)))
        });
        Ok(self.http.connect_with_connector(connector).await?)
    }
}

/// A URL's authority may also hold such characters as `,` and `@`, which no host name has.
fn is_in_addresses(character: char) -> bool {
    character.is_ascii_alphanumeric() || "-._:[]%".contains(character)
}

impl Config {
    pub(crate) fn endpoints(&self) -> Result<Vec<Endpoint>, Error> {
        if self.addresses.is_empty() {
            return Err(Error::Invalid("give the address of at least one replica".into()));
        }
        // People write lists as "a, b, c".
        let addresses = self.addresses.iter().map(|address| address.trim());
        addresses.map(|address| self.endpoint(address)).collect()
    }

    pub(crate) fn endpoint(&self, address: &str) -> Result<Endpoint, Error> {
        let endpoint = Endpoint::new(address)
            .ok_or_else(|| Error::Invalid(format!("the address {address:?} is not of the form host:port")))?;
        let Some(credentials) = &self.credentials else { return Ok(endpoint) };
        endpoint
            .with_tls(credentials)
            .map_err(|error| Error::Invalid(format!("unusable credentials: {error}")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_malformed_address_is_refused() {
        for address in ["", "a", "a:", ":1", "a:0", "a:65536", "a:x", "a b:1", "a,b:1", "u@a:1", "http://a:1"]
        {
            assert!(Config::new([address]).endpoints().is_err(), "{address:?}");
        }
        assert!(Config::new(["[::1]:7400", " log_1.example.:7400"]).endpoints().is_ok());
    }
}
