//! Puts a [`Late`] between QUIC and the keys that TLS gives it. Everything else is passed through.

use std::any::Any;
use std::sync::Arc;

use bytes::BytesMut;
use quinn_proto::crypto::{ClientConfig, CryptoError, ExportKeyingMaterialError, HeaderKey, KeyPair, Keys};
use quinn_proto::crypto::{PacketKey, ServerConfig, Session, UnsupportedVersion};
use quinn_proto::transport_parameters::TransportParameters;
use quinn_proto::{ConnectError, ConnectionId, Side, TransportError};

use super::Late;

/// The TLS settings of connections that take late packets.
pub struct Patient<Config: ?Sized>(pub Arc<Config>);

impl ClientConfig for Patient<dyn ClientConfig> {
    fn start_session(
        self: Arc<Self>,
        version: u32,
        name: &str,
        parameters: &TransportParameters,
    ) -> Result<Box<dyn Session>, ConnectError> {
        let inner = self.0.clone().start_session(version, name, parameters)?;
        Ok(Box::new(PatientSession { inner, late: Late::default() }))
    }
}

impl ServerConfig for Patient<dyn ServerConfig> {
    fn initial_keys(&self, version: u32, id: &ConnectionId) -> Result<Keys, UnsupportedVersion> {
        self.0.initial_keys(version, id)
    }

    fn retry_tag(&self, version: u32, id: &ConnectionId, packet: &[u8]) -> [u8; 16] {
        self.0.retry_tag(version, id, packet)
    }

    fn start_session(self: Arc<Self>, version: u32, parameters: &TransportParameters) -> Box<dyn Session> {
        let inner = self.0.clone().start_session(version, parameters);
        Box::new(PatientSession { inner, late: Late::default() })
    }
}

/// The handshake data of a [`Patient`] connection.
struct PatientData {
    late: Late,
    inner: Option<Box<dyn Any>>,
}

/// The ALPN name that a handshake has settled on, whether or not the connection is [`Patient`].
pub fn protocol_of(session: &dyn Session) -> Option<Vec<u8>> {
    let data = session.handshake_data()?.downcast::<PatientData>().map_or_else(Some, |data| data.inner)?;
    data.downcast::<quinn_proto::crypto::rustls::HandshakeData>().ok()?.protocol
}

impl Late {
    /// That of a connection which was made with [`Patient`] settings.
    pub fn of(session: &dyn Session) -> Option<Late> {
        session.handshake_data()?.downcast::<PatientData>().ok().map(|data| data.late)
    }

    pub(super) fn watch(&self, keys: KeyPair<Box<dyn PacketKey>>) -> KeyPair<Box<dyn PacketKey>> {
        let watch = |inner| -> Box<dyn PacketKey> { Box::new(PatientKey { inner, late: self.clone() }) };
        KeyPair { local: watch(keys.local), remote: watch(keys.remote) }
    }
}

struct PatientSession {
    inner: Box<dyn Session>,
    late: Late,
}

impl Session for PatientSession {
    fn handshake_data(&self) -> Option<Box<dyn Any>> {
        Some(Box::new(PatientData { late: self.late.clone(), inner: self.inner.handshake_data() }))
    }

    fn write_handshake(&mut self, buffer: &mut Vec<u8>) -> Option<Keys> {
        let Keys { header, packet } = self.inner.write_handshake(buffer)?;
        Some(Keys { header, packet: self.late.watch(packet) })
    }

    fn next_1rtt_keys(&mut self) -> Option<KeyPair<Box<dyn PacketKey>>> {
        self.inner.next_1rtt_keys().map(|keys| self.late.watch(keys))
    }

    fn initial_keys(&self, id: &ConnectionId, side: Side) -> Keys {
        self.inner.initial_keys(id, side)
    }

    fn peer_identity(&self) -> Option<Box<dyn Any>> {
        self.inner.peer_identity()
    }

    fn early_crypto(&self) -> Option<(Box<dyn HeaderKey>, Box<dyn PacketKey>)> {
        self.inner.early_crypto()
    }

    fn early_data_accepted(&self) -> Option<bool> {
        self.inner.early_data_accepted()
    }

    fn is_handshaking(&self) -> bool {
        self.inner.is_handshaking()
    }

    fn read_handshake(&mut self, buffer: &[u8]) -> Result<bool, TransportError> {
        self.inner.read_handshake(buffer)
    }

    fn transport_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        self.inner.transport_parameters()
    }

    fn is_valid_retry(&self, id: &ConnectionId, header: &[u8], payload: &[u8]) -> bool {
        self.inner.is_valid_retry(id, header, payload)
    }

    fn export_keying_material(
        &self,
        output: &mut [u8],
        label: &[u8],
        context: &[u8],
    ) -> Result<(), ExportKeyingMaterialError> {
        self.inner.export_keying_material(output, label, context)
    }
}

struct PatientKey {
    inner: Box<dyn PacketKey>,
    late: Late,
}

impl PacketKey for PatientKey {
    fn decrypt(&self, number: u64, header: &[u8], payload: &mut BytesMut) -> Result<(), CryptoError> {
        self.late.decrypt(&*self.inner, number, header, payload)
    }

    fn encrypt(&self, number: u64, packet: &mut [u8], header_bytes: usize) {
        self.inner.encrypt(number, packet, header_bytes);
    }

    fn tag_len(&self) -> usize {
        self.inner.tag_len()
    }

    fn confidentiality_limit(&self) -> u64 {
        self.inner.confidentiality_limit()
    }

    /// QUIC counts one failure for all the guesses at a packet's number. It asks the key with which it sends.
    fn integrity_limit(&self) -> u64 {
        self.inner.integrity_limit() / (1 + crate::limits::LATE_GUESSES_MAX as u64)
    }
}
