//! A flood of QUIC handshakes without a certificate, at the peer port of every replica.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use quinn::crypto::rustls::QuicClientConfig;
use quorumline_transport::{HANDSHAKE_BURST, HANDSHAKE_SPACING};

use super::attacks::{Ongoing, connector};
use super::harness::eventually;
use super::*;

#[derive(Default)]
struct Counts {
    begun: AtomicU32,
    /// Each of these cost the replica a key exchange and a signature.
    answered: AtomicU32,
}

/// Begins 900 handshakes a second.
fn flood(site: &Site, index: usize) -> (Ongoing, Arc<Counts>) {
    let mut tls = rustls::ClientConfig::clone(connector(site.cluster.dir(), None).config());
    // The replica picks the wire version that it speaks.
    tls.alpn_protocols = (1..20).map(|version| format!("quorumline-live/v{version}").into()).collect();
    let config = quinn::ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).unwrap()));
    let (address, counts) = (site.cluster.address(index).parse().unwrap(), Arc::<Counts>::default());
    let flooding = (Ongoing::new(), counts.clone());
    flooding.0.spawn(async move {
        let endpoint = quinn::Endpoint::client(([127, 0, 0, 1], 0).into()).unwrap();
        let mut ticks = tokio::time::interval(Duration::from_secs(1) / 900);
        while let Ok(handshake) = endpoint.connect_with(config.clone(), address, "anyone") {
            counts.begun.fetch_add(1, Relaxed);
            let counts = counts.clone();
            tokio::spawn(tokio::time::timeout(Duration::from_millis(500), async move {
                // We refuse the replica's certificate, which is not for this name.
                if let Err(quinn::ConnectionError::TransportError(_)) = handshake.await {
                    counts.answered.fetch_add(1, Relaxed);
                }
            }));
            ticks.tick().await;
        }
    });
    flooding
}

#[tokio::test]
async fn a_flood_of_handshakes_is_answered_at_a_bounded_rate_and_keeps_no_member_out() {
    let mut site = Site::of(Cluster::found(2, &["init"])).await;
    let began = Instant::now();
    let floods = [0, 1].map(|index| flood(&site, index));
    let counts = &floods[0].1;
    let is_under_way = || counts.begun.load(Relaxed) > 2000 && counts.answered.load(Relaxed) > 0;
    eventually("the flood is under way", async || is_under_way().then_some(())).await;

    site.cluster.kill(&[1]);
    site.cluster.spawn(1);
    site.cluster.client_of(1).append(Append::new().put("k", "both vote again")).await.unwrap();
    let (answered, elapsed) = (counts.answered.load(Relaxed), began.elapsed());
    let allowed = HANDSHAKE_BURST + elapsed.div_duration_f64(HANDSHAKE_SPACING) as u32;
    assert!(answered <= allowed, "{answered} handshakes were answered in {elapsed:?}");
}
