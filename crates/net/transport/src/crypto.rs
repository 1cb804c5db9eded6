//! The cryptography of clients' and followers' connections.

use std::sync::Arc;

use rustls::NamedGroup;
use rustls::crypto::CryptoProvider;

/// It exchanges keys by X25519 or P-256. A rustls server insists on P-384 whenever both ends have that, which doubles a handshake's
/// cost, and adds a round trip for a client that began with another. Certificates may still have P-384 keys.
pub fn crypto_provider() -> Arc<CryptoProvider> {
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds with no extra tools")]
    let mut provider = rustls::crypto::ring::default_provider();
    provider.kx_groups.retain(|group| group.name() != NamedGroup::secp384r1);
    Arc::new(provider)
}
