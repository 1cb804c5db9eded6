//! How QUIC and TLS are set up, and why the defaults will not do.
//!
//! A live connection has no congestion window, no pacing and few acknowledgements. Its timers do not affect delivery:
//! QUIC never resends a datagram, and the idle timeout only removes dead connections.

use std::any::Any;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::RandomConnectionIdGenerator;
use quinn_proto::congestion::{Controller, ControllerFactory};
use quinn_proto::crypto;
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{AckFrequencyConfig, EndpointConfig};
use quinn_proto::{MtuDiscoveryConfig, TransportConfig, VarInt};
use rustls::client::{WebPkiServerVerifier, danger::ServerCertVerifier};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime, pem::PemObject};
use rustls::sign::CertifiedKey;
use socket2::{Domain, Socket, Type};

use crate::certificates::{Undated, peer_name};
use crate::endpoint::{Connection, Endpoint, Incoming, Patient, Watched, forwarded, sealed};
use crate::limits::*;
use crate::succession::NotesSuccessor;
use crate::{CertificateError, Credentials, Identity, Signatures, Signers, versions};

/// Longer than the cuts that we expect, so that a link resumes without even a handshake.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(20 * 60);
const CONNECTION_ID_BYTES: usize = 4;

/// What a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    Live,
    /// Like a live one, but neighbours forward its packets.
    Tunnel,
}

impl Purpose {
    pub fn of(incoming: &Incoming<'_>) -> Purpose {
        if forwarded::peer_at(incoming.remote_address()).is_some() { Purpose::Tunnel } else { Purpose::Live }
    }

    /// The ALPN names to offer.
    fn protocols(self) -> Vec<Vec<u8>> {
        match self {
            Purpose::Live => [sealed::PROTOCOL, "live"].map(versions::protocols).concat(),
            Purpose::Tunnel => versions::protocols("tunnel"),
        }
    }

    fn settings(self) -> TransportConfig {
        let mut settings = common_settings(128, Duration::from_millis(100));
        settings
            .congestion_controller_factory(Arc::new(Watched(Arc::new(NoWindow::default()))))
            .max_concurrent_bidi_streams(VarInt::from_u32(0))
            .datagram_send_buffer_size(SEND_BUFFER_BYTES)
            .datagram_receive_buffer_size(Some(INBOX_BYTES_MAX));
        if self == Purpose::Tunnel {
            settings.mtu_discovery_config(None);
        }
        settings
    }
}

/// The other end acknowledges after `ack_packets`, or after `ack_delay` if that is sooner.
pub fn common_settings(ack_packets: u32, ack_delay: Duration) -> TransportConfig {
    let (mut settings, mut acks) = (TransportConfig::default(), AckFrequencyConfig::default());
    acks.ack_eliciting_threshold(ack_packets.into())
        .max_ack_delay(Some(ack_delay))
        .reordering_threshold(VarInt::from_u32(0));
    // An outage can pass for a path that drops large packets, so the verdict must not last.
    let mut mtu = MtuDiscoveryConfig::default();
    mtu.upper_bound(UDP_PAYLOAD_BYTES_MAX).black_hole_cooldown(Duration::from_secs(2));
    settings
        .ack_frequency_config(Some(acks))
        .mtu_discovery_config(Some(mtu))
        .max_idle_timeout(IDLE_TIMEOUT.try_into().ok())
        .max_concurrent_uni_streams(VarInt::from_u32(0));
    settings
}

pub fn open_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    // Linux grants what it may; other systems refuse, and we manage with their default.
    let _ = socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES);
    let _ = socket.set_send_buffer_size(SOCKET_BUFFER_BYTES);
    socket.bind(&address.into())?;
    Ok(socket.into())
}

/// Opens the peer port, which a [`Reader`](crate::Reader) must read.
pub fn bind(address: SocketAddr, credentials: &Credentials, tls: &Tls) -> io::Result<Endpoint> {
    // With a key that survives a restart, we can tell peers at once that their connections are gone.
    let reset_key = ring::hmac::Key::new(ring::hmac::HMAC_SHA256, credentials.key.as_bytes());
    let mut config = EndpointConfig::new(Arc::new(reset_key));
    config.cid_generator(|| Box::new(RandomConnectionIdGenerator::new(CONNECTION_ID_BYTES)));
    let server = quinn_proto::ServerConfig::clone(&tls.server(Purpose::Live));
    Endpoint::for_reader(config, server, open_socket(address)?)
}

/// One set of credentials, ready for handshakes.
pub struct Tls {
    pub signatures: Signatures,
    pub of_servers: Arc<NotesSuccessor>,
    /// By [`Purpose`].
    configs: [(quinn_proto::ClientConfig, Arc<quinn_proto::ServerConfig>); 2],
}

impl Tls {
    pub fn new(credentials: &Credentials) -> Result<Tls, CertificateError> {
        let chain = quorumline_pem::certificates(&credentials.certificate)?;
        let key = PrivateKeyDer::from_pem_slice(credentials.key.as_bytes())
            .map_err(|_| CertificateError::Pem("key"))?;
        let signers = Signers::new(&credentials.authority)?;
        let (roots, provider, verifier) =
            (signers.roots.clone(), signers.provider.clone(), signers.verifier.clone());
        verifier.verify_client_cert(&chain[0], &chain[1..], UnixTime::now())?;
        let of_servers = WebPkiServerVerifier::builder_with_provider(roots, provider.clone())
            .build()
            .map_err(|_| CertificateError::Pem("authority"))?;
        let of_servers = Arc::new(Undated::<dyn ServerCertVerifier>(of_servers));
        let mut of_servers =
            NotesSuccessor { verifier: of_servers, cluster: String::new(), successor: Default::default() };
        if let Some(Identity::Peer { cluster, member }) = Identity::of(&chain[0]) {
            let name = peer_name(&cluster, member).try_into().map_err(|_| CertificateError::NotAPeer)?;
            of_servers.verify_server_cert(&chain[0], &chain[1..], &name, &[], UnixTime::now())?;
            of_servers.cluster = cluster;
        }
        let of_servers = Arc::new(of_servers);
        let signatures = Signatures {
            key: CertifiedKey::from_der(chain.clone(), key.clone_key(), &provider)?,
            signers,
            revoked: Arc::default(),
        };

        let client = rustls::ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(of_servers.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        let mut server = rustls::ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier.clone())
            .with_single_cert(chain, key)?;
        // A resumed session would skip the check of a certificate that we may no longer trust.
        server.send_tls13_tickets = 0;
        let configs =
            [Purpose::Live, Purpose::Tunnel].map(|purpose| configs(purpose, client.clone(), server.clone()));
        Ok(Tls { signatures, of_servers, configs })
    }

    pub fn client(&self, purpose: Purpose) -> quinn_proto::ClientConfig {
        self.configs[purpose as usize].0.clone()
    }

    pub fn server(&self, purpose: Purpose) -> Arc<quinn_proto::ServerConfig> {
        self.configs[purpose as usize].1.clone()
    }

    /// Who is at the other end, if these credentials trust it.
    pub fn identify(&self, connection: &Connection) -> Option<Identity> {
        let chain = connection.peer_identity()?.downcast::<Vec<CertificateDer>>().ok()?;
        let (certificate, intermediates) = chain.split_first()?;
        self.signatures
            .signers
            .verifier
            .verify_client_cert(certificate, intermediates, UnixTime::now())
            .ok()?;
        self.signatures.unless_revoked(certificate)
    }
}

fn configs(
    purpose: Purpose,
    mut client: rustls::ClientConfig,
    mut server: rustls::ServerConfig,
) -> (quinn_proto::ClientConfig, Arc<quinn_proto::ServerConfig>) {
    const HAS_AES: &str = "ring has the cipher that QUIC starts with";
    client.alpn_protocols = purpose.protocols();
    server.alpn_protocols = client.alpn_protocols.clone();
    let settings = Arc::new(purpose.settings());
    let client: Arc<dyn crypto::ClientConfig> = Arc::new(QuicClientConfig::try_from(client).expect(HAS_AES));
    let server: Arc<dyn crypto::ServerConfig> = Arc::new(QuicServerConfig::try_from(server).expect(HAS_AES));
    let mut client = quinn_proto::ClientConfig::new(Arc::new(Patient(client)));
    client.transport_config(settings.clone());
    let mut server = quinn_proto::ServerConfig::with_crypto(Arc::new(Patient(server)));
    // A Retry's token comes back after a round trip, however long that is.
    server.transport_config(settings).retry_token_lifetime(IDLE_TIMEOUT);
    (client, Arc::new(server))
}

/// The congestion controller of live connections, which leaves that to `quorumline_flow::Links`.
#[derive(Clone, Default)]
struct NoWindow {
    unacknowledged_bytes: u64,
}

impl Controller for NoWindow {
    fn on_sent(&mut self, _: Instant, bytes: u64, _: u64) {
        self.unacknowledged_bytes += bytes;
    }

    fn on_end_acks(&mut self, _: Instant, in_flight: u64, _: bool, _: Option<u64>) {
        self.unacknowledged_bytes = in_flight;
    }

    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: u64) {}

    fn on_mtu_update(&mut self, _: u16) {}

    /// A window beyond 32 bits also turns quinn's pacing off.
    fn window(&self) -> u64 {
        if self.unacknowledged_bytes < UNACKNOWLEDGED_BYTES_MAX {
            1 << 40
        } else {
            UNACKNOWLEDGED_BYTES_MAX / 2
        }
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for NoWindow {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}

impl Signatures {
    pub fn new(credentials: &Credentials) -> Result<Self, CertificateError> {
        Ok(Tls::new(credentials)?.signatures)
    }
}
