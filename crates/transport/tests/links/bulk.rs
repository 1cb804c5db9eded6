use futures::future::join_all;
use quorumline_transport::{BULK_BYTES_MAX, RequestError};
use tokio::time::timeout;

use crate::harness::{FOR_EVER, Pair, pattern};
use crate::relay::Weather;

#[tokio::test]
async fn many_requests_at_once_each_get_their_own_response() {
    let pair = Pair::connect(Weather { loss: 0.01, ..Weather::round_trip_ms(4) }).await;
    let bodies: Vec<_> =
        (0..200).map(|index| pattern(if index % 100 == 1 { 2 << 20 } else { index })).collect();
    let requests = bodies.iter().map(|body| pair.one.transport.request(2, body.clone()));
    let responses = timeout(FOR_EVER, join_all(requests)).await.unwrap();
    assert!(responses.into_iter().eq(bodies.into_iter().map(Ok)));
}

#[tokio::test]
async fn each_failure_has_its_own_error() {
    let pair = Pair::connect(Weather::default()).await;
    let one = &pair.one.transport;
    assert_eq!(one.request(2, "refuse".into()).await, Err(RequestError::Refused));
    assert_eq!(one.request(2, vec![0; BULK_BYTES_MAX + 1].into()).await, Err(RequestError::TooLarge));
    assert_eq!(one.request(3, "anyone?".into()).await, Err(RequestError::Unreachable));
    one.close();
    assert_eq!(one.request(2, "late".into()).await, Err(RequestError::Closed));
}

#[tokio::test]
async fn a_request_fails_when_the_peer_falls_silent_and_the_next_starts_afresh() {
    let pair = Pair::connect(Weather::round_trip_ms(20)).await;
    let ask = |body: &'static str| timeout(FOR_EVER, pair.one.transport.request(2, body.into()));
    assert_eq!(ask("first").await, Ok(Ok("first".into())));
    let (held, _) =
        tokio::join!(ask("hold"), async { (ask("second").await, pair.relay.set(Weather::cut())) });
    assert_eq!(held, Ok(Err(RequestError::Unreachable)));
    assert_eq!(ask("while cut").await, Ok(Err(RequestError::Unreachable)));
    pair.relay.set(Weather::round_trip_ms(20));
    assert_eq!(ask("again").await, Ok(Ok("again".into())));
}

/// The window falls to 16 kB, which takes 60 round trips for this response. A busy host only makes it slower.
#[tokio::test]
async fn a_response_gives_way_to_a_queue_while_batches_wait() {
    let pair = Pair::connect(Weather::round_trip_ms(10)).await;
    let ask = |bytes| timeout(FOR_EVER, pair.one.transport.request(2, pattern(bytes)));
    for _ in 0..20 {
        ask(100).await.unwrap().unwrap();
    }
    pair.relay.set(Weather::round_trip_ms(110));
    pair.two.transport.set_batches_waiting(1, true);
    let began = std::time::Instant::now();
    assert_eq!(ask(1 << 20).await, Ok(Ok(pattern(1 << 20))));
    assert!(began.elapsed().as_secs() >= 5, "it took only {:?}", began.elapsed());
}

/// The abandoned response would take the link 80 s.
#[tokio::test]
async fn an_abandoned_response_does_not_hold_up_the_next() {
    let pair = Pair::connect(Weather::round_trip_ms(10)).await;
    pair.relay.set_from(1, Weather { mbit_s: Some(0.2), ..Weather::round_trip_ms(10) });
    let ask = |seconds, bytes| {
        timeout(std::time::Duration::from_secs(seconds), pair.one.transport.request(2, pattern(bytes)))
    };
    assert!(ask(5, 2 << 20).await.is_err());
    assert_eq!(ask(30, 100).await, Ok(Ok(pattern(100))));
}
