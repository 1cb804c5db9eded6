//! A peer that is not among the members has a valid certificate, but may cost us very little.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use quorumline_transport::{Authority, Event, Transport};

use crate::harness::{Pair, until};
use crate::relay::Weather;

#[tokio::test]
async fn a_peer_that_is_dropped_from_the_list_can_still_be_told_so() {
    let pair = Pair::connect(Weather::default()).await;
    pair.two.transport.set_peers([]);
    pair.two.reach(&pair.one, "you are removed").await;
}

#[tokio::test]
async fn a_flood_from_an_unlisted_peer_is_delivered_at_a_bounded_rate() {
    let (authority, delivered) = (Authority::generate("test").unwrap(), Arc::new(AtomicU32::new(0)));
    let start = |member, count: Arc<AtomicU32>| {
        let deliver = move |_, event| {
            if let Event::Datagrams { datagrams, .. } = event {
                count.fetch_add(datagrams.len() as u32, Relaxed);
            }
        };
        Transport::start(([127, 0, 0, 1], 0).into(), &authority.issue_peer(member).unwrap(), deliver).unwrap()
    };
    let (target, attacker) = (start(1, delivered.clone()), start(2, Arc::default()));
    attacker.set_peers([(1, target.local_address().to_string())]);
    let began = Instant::now();
    until("20,000 datagrams have arrived", || {
        attacker.send(1, vec![Bytes::from("flood"); 1000]);
        delivered.load(Relaxed) >= 20_000
    })
    .await;
    // 5,000 a second, less the last burst.
    assert!(began.elapsed() > Duration::from_millis(3_900), "{:?}", began.elapsed());
}
