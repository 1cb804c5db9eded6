use std::sync::Arc;

use quinn::crypto::rustls::QuicClientConfig;
use quorumline_transport::{Authority, CertificateError, Credentials, StartError, Transport};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use tokio::time::timeout;

use crate::harness::{FOR_EVER, Peer, until};

const LIVE: &str = "quorumline-live/v4";

/// Dials member 1 with bare QUIC, sends a datagram, and returns why the connection ended.
async fn intrude(
    target: &Peer,
    credentials: &Credentials,
    protocol: &str,
    datagram: &'static [u8],
) -> String {
    let certificate = |pem: &str| CertificateDer::from_pem_slice(pem.as_bytes()).unwrap();
    let mut roots = rustls::RootCertStore::empty();
    roots.add(certificate(&credentials.authority)).unwrap();
    let key = PrivateKeyDer::from_pem_slice(credentials.key.as_bytes()).unwrap();
    #[allow(deprecated, reason = "the provider that the transport uses")]
    let tls = rustls::ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
    let tls = tls.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    let chain = CertificateDer::pem_slice_iter(credentials.certificate.as_bytes()).map(Result::unwrap);
    let mut tls = tls.with_client_auth_cert(chain.collect(), key).unwrap();
    tls.alpn_protocols = vec![protocol.into()];
    let config = quinn::ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).unwrap()));

    let endpoint = quinn::Endpoint::client(([127, 0, 0, 1], 0).into()).unwrap();
    let handshake =
        endpoint.connect_with(config, target.transport.local_address(), "1.peer.test.quorumline.internal");
    let ending = async {
        let connection = handshake.unwrap().await?;
        let _ = connection.send_datagram(datagram.into());
        Ok(connection.closed().await)
    };
    let (Ok(reason) | Err(reason)) = timeout(FOR_EVER, ending).await.expect("the intruder was let in");
    quinn::ConnectionError::to_string(&reason)
}

#[tokio::test]
async fn only_peers_of_this_cluster_and_version_get_in() {
    const MESSAGE: &[u8] = &[0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0x80, 1, b'x'];
    let authority = Authority::generate("test").unwrap();
    let one = Peer::start(&authority.issue_peer(1).unwrap());
    let namesake = Authority::generate("test").unwrap().issue_peer(2).unwrap();
    let foreign = Credentials { authority: authority.certificate_pem().into(), ..namesake };
    for (ours, other) in
        [(LIVE, "quorumline-live/9"), (LIVE, "quorumline-live/v9"), (LIVE, "quorumline-tunnel/v4")]
    {
        let cases = [
            (authority.issue_service("2.peer.test.quorumline.internal").unwrap(), ours, "is no peer"),
            (authority.issue_peer(1).unwrap(), ours, "is no peer"),
            (authority.issue_server(&["localhost".into()]).unwrap(), ours, "invalid peer certificate"),
            (foreign.clone(), ours, "invalid peer certificate"),
            (authority.issue_peer(2).unwrap(), other, "any known protocol"),
        ];
        for (credentials, protocol, expected) in cases {
            let reason = intrude(&one, &credentials, protocol, MESSAGE).await;
            assert!(reason.contains(expected), "{credentials:?} with {protocol}: {reason}");
        }
    }
    assert!(one.inbox.lock().is_empty() && one.transport.stats().is_empty());
}

#[tokio::test]
async fn garbage_costs_at_most_the_senders_connection() {
    let authority = Authority::generate("test").unwrap();
    let [one, two] = [1, 2].map(|member| Peer::start(&authority.issue_peer(member).unwrap()));
    let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    for length in 0..1400 {
        socket.send_to(&crate::harness::pattern(length), one.transport.local_address()).unwrap();
    }
    let reason = intrude(&one, &authority.issue_peer(3).unwrap(), LIVE, b"garbage in").await;
    assert!(reason.contains("malformed"), "{reason}");
    two.dial(&one);
    two.reach(&one, "still there").await;
}

#[tokio::test]
async fn a_cluster_moves_to_a_new_authority_without_a_restart() {
    let (old, new) = (Authority::generate("test").unwrap(), Authority::generate("test").unwrap());
    let both = format!("{}{}", old.certificate_pem(), new.certificate_pem());
    let trusting_both = |credentials| Credentials { authority: both.clone(), ..credentials };
    let [one, two] = [1, 2].map(|member| Peer::start(&trusting_both(old.issue_peer(member).unwrap())));
    two.dial(&one);
    two.reach(&one, "old").await;

    let other = one.transport.reload(&new.issue_peer(2).unwrap());
    assert!(matches!(other, Err(CertificateError::OtherIdentity { .. })));
    one.transport.reload(&new.issue_peer(1).unwrap()).unwrap();
    until("the distrusted peer is dropped", || one.transport.stats().is_empty()).await;
    two.transport.reload(&new.issue_peer(2).unwrap()).unwrap();
    two.reach(&one, "new").await;
}

#[test]
fn a_replica_does_not_start_with_the_wrong_files() {
    let authority = Authority::generate("test").unwrap();
    let (good, foreign) =
        (authority.issue_peer(1).unwrap(), Authority::generate("other").unwrap().issue_peer(1).unwrap());
    for credentials in [
        authority.issue_service("web").unwrap(),
        Credentials { key: foreign.key, ..good.clone() },
        Credentials { authority: foreign.authority, ..good.clone() },
        Credentials { certificate: "garbage".into(), ..good },
    ] {
        let result = Transport::start(([127, 0, 0, 1], 0).into(), &credentials, |_, _| {});
        assert!(matches!(result, Err(StartError::Certificate(_))), "{credentials:?}");
    }
}

/// Certificates that all name each other as their issuer make the verifier try every order of them.
#[tokio::test]
async fn a_long_chain_of_certificates_is_refused_without_a_search_for_a_path() {
    let authority = Authority::generate("test").unwrap();
    let one = Peer::start(&authority.issue_peer(1).unwrap());
    let self_signed = |is_ca| {
        let (mut params, key) = (rcgen::CertificateParams::default(), rcgen::KeyPair::generate().unwrap());
        params.is_ca = is_ca;
        (params.self_signed(&key).unwrap().pem(), key.serialize_pem())
    };
    let (mut certificate, key) = self_signed(rcgen::IsCa::NoCa);
    certificate
        .extend((0..100).map(|_| self_signed(rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained)).0));
    let stranger = Credentials { certificate, key, authority: authority.certificate_pem().into() };
    let reason = intrude(&one, &stranger, LIVE, b"").await;
    assert!(reason.contains("intermediate certificates"), "{reason}");
}

#[tokio::test]
async fn no_datagram_goes_to_a_key_that_the_caller_has_yet_to_accept() {
    use quorumline_transport::Event;
    let authority = Authority::generate("test").unwrap();
    let (keys, inbox) = (
        Arc::new(parking_lot::Mutex::new(Vec::new())),
        Arc::new(parking_lot::Mutex::new(Vec::<bytes::Bytes>::new())),
    );
    let [one, two] = [1, 2].map(|member| {
        let (keys, inbox) = (keys.clone(), inbox.clone());
        let deliver = move |peer, event| match event {
            Event::Keys(shown) if peer == 2 => keys.lock().extend(shown),
            Event::Datagrams { datagrams, .. } => inbox.lock().extend(datagrams),
            _ => {}
        };
        Transport::start(([127, 0, 0, 1], 0).into(), &authority.issue_peer(member).unwrap(), deliver).unwrap()
    });
    let reach = async |text: &'static str| {
        until(text, || {
            one.send(2, vec![bytes::Bytes::from(text)]);
            inbox.lock().contains(&bytes::Bytes::from(text))
        })
        .await
    };
    one.set_peers([(2, two.local_address().to_string())]);
    reach("at first any key will do").await;
    let key = keys.lock()[0];
    one.accept_keys(2, &[!key]);
    one.send(2, vec![bytes::Bytes::from("meant for the other key")]);
    one.accept_keys(2, &[key]);
    reach("accepted").await;
    assert!(!inbox.lock().contains(&bytes::Bytes::from("meant for the other key")));
}
