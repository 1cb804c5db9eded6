//! A peer that is not among the members has a valid certificate, but may cost us very little.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use quorumline_transport::{Authority, Event, RequestError, Transport};
use tokio::time::timeout;

use crate::harness::{FOR_EVER, Pair, until};
use crate::relay::Weather;

#[tokio::test]
async fn a_peer_that_is_dropped_from_the_list_gets_no_bulk_answer_on_an_old_connection_or_a_new_one() {
    let pair = Pair::connect(Weather::default()).await;
    let ask = || timeout(FOR_EVER, pair.one.transport.request(2, "state".into()));
    assert_eq!(ask().await, Ok(Ok("state".into())));
    pair.two.transport.set_peers([]);
    for _ in 0..3 {
        assert_eq!(ask().await, Ok(Err(RequestError::Unreachable)));
    }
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
        Transport::start(([127, 0, 0, 1], 0).into(), &authority.issue_peer(member).unwrap(), deliver)
            .unwrap()
            .0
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
