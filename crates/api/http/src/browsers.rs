//! Keeps web pages away from the client port.
//!
//! A page that an operator happens to visit runs inside the operator's network, so it can reach an open
//! port on loopback, or use a certificate that the browser holds. It has two ways in:
//!
//! - **Cross-site requests.** A page may send a POST anywhere. The browser then adds an `Origin` header,
//!   so we refuse every request that has one. Our own status page only sends a GET to its own origin, which
//!   has none. Browsers cannot send the gRPC content type without our consent, so we also require that.
//! - **DNS rebinding.** The page's own name is made to resolve to our address, and it may then read our
//!   responses too. Its name is in the `Host` header. With TLS the browser rejects our certificate for that
//!   name; an open port has to check the header itself.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::Request;
use axum::http::uri::Authority;
use axum::http::{Version, header};
use quorumline_api::{Code, Error};
use quorumline_port::errors::invalid;
use quorumline_port::is_grpc;

use super::json::Refusal;

/// The names by which clients may address the port. IP addresses and `localhost` are always allowed,
/// because no stranger's DNS server decides where they lead.
#[derive(Clone)]
pub enum Hosts {
    Any,
    Only(Arc<[String]>),
}

impl Hosts {
    fn allow(&self, authority: &[u8]) -> bool {
        let Self::Only(names) = self else { return true };
        let Ok(authority) = Authority::try_from(authority) else { return false };
        let host = authority.host().trim_matches(['[', ']']).trim_end_matches('.');
        let mut names = names.iter().map(|name| name.trim_end_matches('.')).chain(["localhost"]);
        host.parse::<IpAddr>().is_ok() || names.any(|name| name.eq_ignore_ascii_case(host))
    }
}

/// Every request to the port passes this.
pub fn refuse_web_pages(hosts: &Hosts, request: &Request) -> Result<(), Refusal> {
    let (uri, headers) = (request.uri(), request.headers());
    if headers.contains_key(header::ORIGIN) {
        return Err(Error::new(Code::Denied, "web pages cannot call this API").into());
    }
    if is_grpc(uri) {
        let content_type = headers.get(header::CONTENT_TYPE).map(|value| value.as_bytes());
        if !content_type.is_some_and(|name| name.starts_with(b"application/grpc")) || uri.query().is_some() {
            let advice = "a gRPC call needs the content type application/grpc, and takes no query parameters";
            return Err(invalid(advice).into());
        }
        // No browser speaks HTTP/2 without TLS, so gRPC clients may use any name that leads here.
        if request.version() == Version::HTTP_2 {
            return Ok(());
        }
    }
    let in_uri = uri.authority().map(|authority| authority.as_str().as_bytes());
    let mut named = headers.get_all(header::HOST).iter().map(|value| value.as_bytes()).chain(in_uri);
    if let Some(foreign) = named.find(|authority| !hosts.allow(authority)) {
        let message = format!(
            "this port has no TLS and is not known as {:?}: use its IP address, or add the name to \
             `access.hosts` (for a follower, `--host`)",
            String::from_utf8_lossy(foreign)
        );
        return Err(Error::new(Code::Denied, message).into());
    }
    Ok(())
}
