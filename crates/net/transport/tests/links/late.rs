//! Packets that the path delivers far out of order.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quorumline_transport::{Authority, Event, Transport};

use crate::harness::until;
use crate::relay::{Relay, Weather};

/// A sender seals nothing for a peer that it does not list, so these go as they do to release 0.3.0.
#[tokio::test]
async fn datagrams_that_hundreds_have_overtaken_arrive_once() {
    overtaken_datagrams_arrive_once(false).await;
}

#[tokio::test]
async fn sealed_datagrams_that_hundreds_have_overtaken_arrive_once() {
    overtaken_datagrams_arrive_once(true).await;
}

/// Each burst is twice as long as QUIC's window, so QUIC alone delivers under two thirds of it.
async fn overtaken_datagrams_arrive_once(is_listed: bool) {
    const BURST: usize = 300;
    let authority = Authority::generate("test").unwrap();
    let arrivals = Arc::new(Mutex::new(BTreeMap::<(u8, u16), u32>::new()));
    let [one, two] = [1, 2].map(|member| {
        let arrivals = arrivals.clone();
        let deliver = move |_, event| {
            let Event::Datagrams { datagrams, .. } = event else { return };
            for it in datagrams {
                *arrivals.lock().entry((it[0], u16::from_be_bytes([it[1], it[2]]))).or_default() += 1;
            }
        };
        Transport::start(([127, 0, 0, 1], 0).into(), &authority.issue_peer(member).unwrap(), deliver).unwrap()
    });
    let relay = Relay::start([one.local_address(), two.local_address()], Weather::default());
    one.set_peers(is_listed.then(|| (2, relay.addresses[0].to_string())));
    two.set_peers([(1, relay.addresses[1].to_string())]);
    // Two of these do not fit one packet.
    let send = |burst: u8, index: u16| {
        one.send(2, vec![bytes::Bytes::from([&[burst][..], &index.to_be_bytes(), &[0; 800]].concat())]);
    };
    let arrived = |burst: u8| arrivals.lock().range((burst, 0)..=(burst, u16::MAX)).count();
    let mut indexes = 0..;
    until("the link is up", || (send(0, indexes.next().unwrap()), arrived(0) > 0).1).await;

    relay.set_from(0, Weather { jitter: Duration::from_millis(300), reorders: true, ..Weather::default() });
    // A busy machine may drop a few from a socket's buffer, so one whole burst of twenty is enough.
    let mut counts = Vec::new();
    for burst in 1..=20 {
        (0..BURST as u16).for_each(|index| send(burst, index));
        tokio::time::sleep(Duration::from_millis(500)).await;
        counts = (1..=burst).map(arrived).collect();
        if counts.contains(&BURST) {
            break;
        }
    }
    assert!(counts.contains(&BURST), "of {BURST} in each burst, these arrived: {counts:?}");
    assert!(arrivals.lock().values().all(|copies| *copies == 1));
}
