//! Just enough of one end of QUIC to send any frames in any order, validly encrypted. It never resends or acknowledges.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use quorumline_transport::Credentials;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject};
use rustls::quic::{ClientConnection, Connection, ServerConnection};
use rustls::quic::{KeyChange, Keys, PacketKeySet, Space, Version};
use rustls::{ClientConfig, DigitallySignedStruct, Error, ServerConfig, Side, SignatureScheme};

/// After this long without a packet we take it that none is coming. No test fails for being wrong about that.
const SILENCE: Duration = Duration::from_millis(300);
/// Our connection ID, which is one byte long.
const OUR_ID: u8 = 7;

pub const PING: &[u8] = &[0x01];
pub const CLOSE: &[u8] = &[0x1c, 0, 0, 0];
/// Bits of a short header. The first must be zero.
pub const RESERVED_BIT: u8 = 0x08;
pub const KEY_PHASE_BIT: u8 = 0x04;

/// Which keys protect a packet.
#[derive(Clone, Copy, PartialEq)]
pub enum Level {
    Initial,
    Handshake,
    Data,
}

pub struct Caller {
    socket: UdpSocket,
    tls: Connection,
    pub their_id: Vec<u8>,
    token: Vec<u8>,
    /// By level, as are the next two.
    keys: Vec<Keys>,
    written: [Vec<u8>; 3],
    read_bytes: [u64; 3],
    /// The port soon updates its keys. We never follow, so it does that only once.
    updated: Option<PacketKeySet>,
    pub number: u32,
    /// The frames of the last packet that was read.
    heard: Vec<u8>,
}

pub fn varint(value: u64) -> Vec<u8> {
    let length = [6, 14, 30, 62].iter().position(|bits| value >> bits == 0).unwrap();
    let mut bytes = value.to_be_bytes()[8 - (1 << length)..].to_vec();
    bytes[0] |= (length as u8) << 6;
    bytes
}

/// A frame's type and its numbers, followed by `data`.
pub fn frame(numbers: &[u64], data: &[u8]) -> Vec<u8> {
    numbers.iter().flat_map(|number| varint(*number)).chain(data.iter().copied()).collect()
}

fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let taken = bytes.split_off(..1 << (bytes.first()? >> 6))?;
    Some(taken[1..].iter().fold(u64::from(taken[0] & 63), |value, byte| value << 8 | u64::from(*byte)))
}

/// TLS that offers every wire version of a port and believes any server.
pub fn tls(protocol: &str, credentials: Option<&Credentials>) -> Arc<ClientConfig> {
    let builder =
        ClientConfig::builder_with_provider(provider().into()).with_safe_default_protocol_versions();
    let builder = builder.unwrap().dangerous().with_custom_certificate_verifier(Arc::new(AnyServer));
    let mut config = match credentials {
        None => builder.with_no_client_auth(),
        Some(Credentials { certificate, key, .. }) => {
            let chain = vec![CertificateDer::from_pem_slice(certificate.as_bytes()).unwrap()];
            builder
                .with_client_auth_cert(chain, PrivateKeyDer::from_pem_slice(key.as_bytes()).unwrap())
                .unwrap()
        }
    };
    config.alpn_protocols =
        (1..10).map(|version| format!("quorumline-{protocol}/v{version}").into()).collect();
    Arc::new(config)
}

fn provider() -> rustls::crypto::CryptoProvider {
    (*quorumline_transport::crypto_provider()).clone()
}

fn socket_to(address: SocketAddr) -> UdpSocket {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.connect(address).and(socket.set_read_timeout(Some(SILENCE))).unwrap();
    socket
}

impl Caller {
    /// `parameters` are QUIC's transport parameters, beside our connection ID.
    pub fn new(address: &str, tls: &Arc<ClientConfig>, parameters: &[u8]) -> Caller {
        static CALLERS: AtomicU64 = AtomicU64::new(0);
        let (name, parameters) = ("anyone".try_into().unwrap(), [&[0x0f, 1, OUR_ID], parameters].concat());
        let tls = ClientConnection::new(tls.clone(), Version::V1, name, parameters).unwrap();
        let mut caller = Caller::over(socket_to(address.parse().unwrap()), tls.into());
        caller.aim_at(&CALLERS.fetch_add(1, Relaxed).to_be_bytes());
        caller.run_tls();
        caller
    }

    /// Plays the port for the first follower that dials this socket. QUIC takes any certificate there.
    pub fn answer(socket: UdpSocket, Credentials { certificate, key, .. }: &Credentials) -> Caller {
        let mut first = [0; 2000];
        let (_, address) = socket.peek_from(&mut first).unwrap();
        socket.connect(address).and(socket.set_read_timeout(Some(SILENCE))).unwrap();
        let id = &first[6..][..first[5].into()];
        let tls =
            ServerConfig::builder_with_provider(provider().into()).with_safe_default_protocol_versions();
        let chain = vec![CertificateDer::from_pem_slice(certificate.as_bytes()).unwrap()];
        let key = PrivateKeyDer::from_pem_slice(key.as_bytes()).unwrap();
        let mut tls = tls.unwrap().with_no_client_auth().with_single_cert(chain, key).unwrap();
        tls.alpn_protocols = vec![b"quorumline-stream/v2".into()];
        // The first ID, one stream, and our ID.
        let parameters = [&[0x00, id.len() as u8], id, &[0x08, 1, 1, 0x0f, 1, OUR_ID]].concat();
        let tls = ServerConnection::new(tls.into(), Version::V1, parameters).unwrap();
        let mut port = Caller::over(socket, tls.into());
        port.aim_at(id);
        port.receive();
        port.send_hello();
        port.finish_handshake();
        port
    }

    fn over(socket: UdpSocket, tls: Connection) -> Caller {
        let (their_id, token, keys, written, read_bytes, updated, number, heard) = Default::default();
        Caller { socket, tls, their_id, token, keys, written, read_bytes, updated, number, heard }
    }

    /// The first keys are public: they follow from the connection ID.
    pub fn aim_at(&mut self, id: &[u8]) {
        let suite = provider().cipher_suites.into_iter().find(|suite| u16::from(suite.suite()) == 0x1301);
        let suite = suite.unwrap().tls13().unwrap().quic_suite().unwrap();
        let side = if matches!(self.tls, Connection::Client(_)) { Side::Client } else { Side::Server };
        (self.their_id, self.keys) = (id.into(), vec![suite.keys(id, side, Version::V1)]);
    }

    fn run_tls(&mut self) {
        while let Some(change) = self.tls.write_hs(&mut self.written[self.keys.len() - 1]) {
            match change {
                KeyChange::Handshake { keys } => self.keys.push(keys),
                KeyChange::OneRtt { keys, mut next } => {
                    self.keys.push(keys);
                    self.updated = Some(next.next_packet_keys());
                }
            }
        }
    }

    /// Sends from another port from now on.
    pub fn change_address(&mut self) {
        self.socket = socket_to(self.socket.peer_addr().unwrap());
    }

    pub fn has_keys(&self, level: Level) -> bool {
        self.keys.len() > level as usize
    }

    /// `bits` are flipped in the first byte.
    pub fn packet(&mut self, level: Level, bits: u8, frames: &[u8]) -> Vec<u8> {
        self.number += 1;
        let long =
            |first| [&[first, 0, 0, 0, 1, self.their_id.len() as u8], &*self.their_id, &[1, OUR_ID]].concat();
        let length = varint(4 + frames.len() as u64 + 16);
        let mut header = match level {
            Level::Initial => [long(0xc3), frame(&[self.token.len() as u64], &self.token), length].concat(),
            Level::Handshake => [long(0xe3), length].concat(),
            Level::Data => [&[0x43], &*self.their_id].concat(),
        };
        header[0] ^= bits;
        header.extend(self.number.to_be_bytes());
        let (keys, mut body) = (&self.keys[level as usize].local, frames.to_vec());
        let tag = keys.packet.encrypt_in_place(self.number.into(), &header, &mut body).unwrap();
        body.extend(tag.as_ref());
        let (first, rest) = header.split_first_mut().unwrap();
        keys.header.encrypt_in_place(&body[..16], first, rest.last_chunk_mut::<4>().unwrap()).unwrap();
        [header, body].concat()
    }

    /// All of our TLS at one level, as a frame.
    pub fn tls_frame(&self, level: Level) -> Vec<u8> {
        let written = &self.written[level as usize];
        frame(&[0x06, 0, written.len() as u64], written)
    }

    pub fn send(&self, datagram: &[u8]) {
        let _ = self.socket.send(datagram);
    }

    /// In a datagram that is large enough to begin a handshake.
    pub fn send_initial(&mut self, frames: &[u8], datagram_bytes: usize) {
        let mut datagram = self.packet(Level::Initial, 0, frames);
        datagram.resize(datagram_bytes.max(datagram.len()), 0);
        self.send(&datagram);
    }

    pub fn send_frames(&mut self, level: Level, frames: &[u8]) {
        let packet = self.packet(level, 0, frames);
        self.send(&packet);
    }

    pub fn send_hello(&mut self) {
        self.send_initial(&self.tls_frame(Level::Initial), 1200);
    }

    /// Sends our hello until the port has answered it, and so has given us all keys.
    pub fn greet(&mut self, tries: usize) -> bool {
        for _ in 0..tries {
            let token = self.token.clone();
            self.send_hello();
            while self.token == token && self.receive().is_some() {
                if self.has_keys(Level::Data) {
                    return true;
                }
            }
        }
        false
    }

    pub fn finish_handshake(&mut self) {
        self.send_frames(Level::Handshake, &self.tls_frame(Level::Handshake));
    }

    /// Waits until the other end has handled all that we sent, and says whether it still answers.
    pub fn catch_up(&mut self) -> bool {
        (0..5).any(|_| {
            // This frame asks for an acknowledgement at once.
            self.send_frames(Level::Data, &[0x1f]);
            let ack = frame(&[0x02, self.number.into()], &[]);
            while self.receive().is_some() {
                if self.heard.windows(ack.len()).any(|bytes| bytes == ack) {
                    return true;
                }
            }
            false
        })
    }

    /// Reads one datagram, and says whether it was a packet of our connection, and not a Retry or a reset.
    pub fn receive(&mut self) -> Option<bool> {
        let mut datagram = [0; 2000];
        let length = self.socket.recv(&mut datagram).ok()?;
        let (mut rest, mut is_ours) = (&datagram[..length], false);
        while self.open(&mut rest).is_some() {
            is_ours = true;
        }
        Some(is_ours)
    }

    fn open(&mut self, rest: &mut &[u8]) -> Option<()> {
        let (packet, mut id) = (*rest, self.their_id.clone());
        let level = [Level::Data, Level::Initial, Level::Handshake]
            [usize::from(rest.first()? >> 7 << (rest[0] >> 5 & 1))];
        let length = if level == Level::Data {
            rest.split_off(..2)?;
            rest.len()
        } else {
            let our_id_bytes = usize::from(rest.split_off(..6)?[5]);
            let id_bytes = rest.split_off(..our_id_bytes + 1)?[our_id_bytes];
            id = rest.split_off(..id_bytes.into())?.to_vec();
            if packet[0] & 0x30 == 0x30 {
                if self.token.is_empty() {
                    self.token = rest[..rest.len() - 16].to_vec();
                    self.aim_at(&id);
                }
                return None;
            }
            rest.split_off(..usize::from(level == Level::Initial))?;
            take_varint(rest)? as usize
        };
        let mut header = packet[..packet.len() - rest.len()].to_vec();
        let (mut body, keys) = (rest.split_off(..length)?.to_vec(), &self.keys.get(level as usize)?.remote);
        let (number, sample) = body.split_at_mut_checked(4)?;
        keys.header.decrypt_in_place(sample.get(..16)?, &mut header[0], number).ok()?;
        let (number, payload) = body.split_at_mut(usize::from(header[0] & 3) + 1);
        header.extend(&*number);
        let number = number.iter().fold(0, |number, byte| number << 8 | u64::from(*byte));
        let is_updated = level == Level::Data && header[0] & KEY_PHASE_BIT != 0;
        let key = if is_updated { &self.updated.as_ref()?.remote } else { &keys.packet };
        let frames = key.decrypt_in_place(number, &header, payload).ok()?;
        (self.their_id, self.heard) = (id, frames.into());
        if level != Level::Data {
            self.read_tls(level, frames);
        }
        Some(())
    }

    fn read_tls(&mut self, level: Level, mut frames: &[u8]) -> Option<()> {
        loop {
            match take_varint(&mut frames)? {
                0x00 | 0x01 => {}
                kind @ (0x02 | 0x03) => {
                    let ranges = [(); 3].map(|()| take_varint(&mut frames))[2]?;
                    (0..1 + 2 * ranges + 3 * (kind & 1))
                        .try_for_each(|_| take_varint(&mut frames).map(drop))?;
                }
                0x06 => {
                    let (offset, length) = (take_varint(&mut frames)?, take_varint(&mut frames)?);
                    let data = frames.split_off(..length as usize)?;
                    if offset == self.read_bytes[level as usize] {
                        self.read_bytes[level as usize] += length;
                        let space = if level == Level::Initial { Space::Initial } else { Space::Handshake };
                        self.tls.read_hs_in_space(data, space).ok()?;
                        self.run_tls();
                    }
                }
                _ => return None,
            }
        }
    }
}

#[derive(Debug)]
struct AnyServer;

impl ServerCertVerifier for AnyServer {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        unreachable!("QUIC needs TLS 1.3")
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        provider().signature_verification_algorithms.supported_schemes()
    }
}
