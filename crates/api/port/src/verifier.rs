//! Checks a client's chain against some authorities.

use std::sync::Arc;

use anyhow::Result;
use quorumline_transport::ShortChains;
use rustls::RootCertStore;
use rustls::pki_types::CertificateDer;
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;

use crate::limits::AUTHORITY_HINTS_BYTES_MAX;

pub type Verifier = Arc<dyn ClientCertVerifier>;

pub fn verifier(roots: Vec<CertificateDer<'static>>) -> Result<Verifier> {
    let mut authorities = RootCertStore::empty();
    roots.into_iter().try_for_each(|root| authorities.add(root))?;
    let hints_bytes: usize = authorities.subjects().iter().map(|name| name.as_ref().len()).sum();
    let builder = WebPkiClientVerifier::builder_with_provider(
        authorities.into(),
        quorumline_transport::crypto_provider(),
    );
    let builder =
        if hints_bytes > AUTHORITY_HINTS_BYTES_MAX { builder.clear_root_hint_subjects() } else { builder };
    Ok(Arc::new(ShortChains(builder.allow_unauthenticated().build()?)))
}
