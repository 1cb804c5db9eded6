use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use quinn_proto::crypto::rustls::QuicServerConfig;
use rustls::server::{ClientHello, ResolvesServerCert};
use tokio::sync::mpsc;

use super::*;
use crate::Authority;
use crate::certificates::peer_name;
use crate::quic::{Purpose, Tls};

/// Two endpoints, of which the first dials the second.
struct Pair {
    tls: Tls,
    ends: [Endpoint; 2],
    accepted: mpsc::UnboundedReceiver<Result<Connection, ConnectionError>>,
    readers: tokio::task::JoinSet<()>,
}

impl Pair {
    /// The second has each caller prove its address.
    fn start(adjust: impl FnOnce(&mut ServerConfig)) -> Pair {
        let tls = Tls::new(&Authority::generate("test").unwrap().issue_peer(1).unwrap()).unwrap();
        let mut server = ServerConfig::clone(&tls.server(Purpose::Live));
        adjust(&mut server);
        let ends = [None, Some(server)].map(|server| {
            let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
            Endpoint::new(EndpointConfig::default(), server, socket).unwrap()
        });
        let (mut readers, (accept, accepted)) = (tokio::task::JoinSet::new(), mpsc::unbounded_channel());
        for (end, accept) in ends.clone().map(|end| (end, accept.clone())) {
            let answer = move |incoming: Incoming<'_>| match incoming.remote_address_validated() {
                true => drop(accept.send(incoming.accept(None))),
                false => incoming.retry(),
            };
            readers.spawn(async move { end.receive(answer).await });
        }
        Pair { tls, ends, accepted, readers }
    }

    fn dial(&self) -> Connection {
        let (config, name) = (self.tls.client(Purpose::Live), peer_name("test", 1));
        self.ends[0].connect(config, self.ends[1].local_addr(), &name).unwrap()
    }

    async fn connect(&mut self) -> [Connection; 2] {
        let (dialled, answered) = (self.dial(), self.accepted.recv().await.unwrap().unwrap());
        [dialled.established().await.unwrap(), answered.established().await.unwrap()]
    }
}

#[tokio::test]
async fn a_panic_in_a_state_machine_costs_only_its_connection() {
    let mut pair = Pair::start(|_| {});
    let ([_dialled, broken], [sender, receiver]) = (pair.connect().await, pair.connect().await);
    let outcome: Result<(), _> = broken.change(|_| panic!("contained: {}", is_panic_contained()));
    assert!(outcome.is_err() && !is_panic_contained());
    assert_eq!(broken.closed().await, fault(state::PANICKED));

    sender.send_datagram("still there".into());
    assert_eq!(receiver.read_datagram().await.unwrap(), "still there");
    while pair.ends[1].0.table.lock().router.open_connections() > 1 {
        tokio::task::yield_now().await;
    }
}

#[tokio::test]
async fn of_two_connections_whose_packets_have_one_name_the_later_gives_way() {
    let mut pair = Pair::start(|_| {});
    let table = pair.ends[1].clone();
    let names = || table.0.table.lock().by_name.clone();
    let until_named = async |count| {
        while names().len() != count {
            tokio::task::yield_now().await;
        }
    };
    let [sender, receiver] = pair.connect().await;
    until_named(1).await;
    let (name, earlier) = names().pop_first().unwrap();
    let [_dialled, later] = pair.connect().await;
    until_named(2).await;
    let (_, shared) = names().into_iter().find(|(other, _)| *other != name).unwrap();
    table.0.table.lock().add_name(name, &shared);
    later.closed().await;
    drop(later);
    until_named(1).await;
    assert!(Arc::ptr_eq(&names()[&name], &earlier));
    sender.send_datagram("still there".into());
    assert_eq!(receiver.read_datagram().await.unwrap(), "still there");
}

#[tokio::test]
async fn a_panic_over_a_first_packet_costs_only_that_packet() {
    #[derive(Debug)]
    struct Panics;

    impl ResolvesServerCert for Panics {
        fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<rustls::sign::CertifiedKey>> {
            panic!("over a hello")
        }
    }

    #[allow(deprecated, reason = "it is the provider that the transport uses")]
    let tls = rustls::ServerConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
    let tls = tls.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let tls = QuicServerConfig::try_from(tls.with_cert_resolver(Arc::new(Panics))).unwrap();
    let mut pair = Pair::start(|server| server.crypto = Arc::new(tls));
    let _dialled = pair.dial();
    assert_eq!(pair.accepted.recv().await.unwrap().err(), Some(fault(state::PANICKED)));
    assert_eq!(pair.ends[1].0.table.lock().router.open_connections(), 0);
}

#[tokio::test]
async fn the_meter_hears_of_packets_that_are_not_acknowledged() {
    let (mut pair, metered) = (Pair::start(|_| {}), Arc::new(AtomicUsize::new(0)));
    let ([sender, _deaf], meter) = (pair.connect().await, metered.clone());
    sender.set_meter(move |bytes| meter.store(bytes, Relaxed));
    pair.readers.shutdown().await;
    for _ in 0..2000 {
        sender.send_datagrams_now(vec![Bytes::from_static(&[0; 1000]).into()]);
    }
    assert!(metered.load(Relaxed) > 1000 * 192);
}

/// A caller can cause this, by opening its window a byte at a time and acknowledging all but the first.
#[tokio::test]
async fn the_meter_hears_of_each_small_write_until_it_is_acknowledged() {
    let mut pair = Pair::start(|server| server.transport = Arc::default());
    let ([sender, _receiver], (meter, mut metered)) = (pair.connect().await, tokio::sync::watch::channel(0));
    sender.set_meter(move |bytes| _ = meter.send(bytes));
    let (mut stream, _answer) = sender.open_bi().await.unwrap();
    let context = std::task::Context::from_waker(std::task::Waker::noop());
    for _ in 0..10_000 {
        assert!(stream.poll_write(&context, &mut Bytes::from_static(&[0])).is_ready());
    }
    sender.shared().settle(|_| None);
    assert!(*metered.borrow() > 10_000 * 64);
    metered.wait_for(|bytes| *bytes < 64 << 10).await.unwrap();
}

#[tokio::test]
async fn a_late_datagram_wakes_its_reader_though_no_other_follows() {
    let mut pair = Pair::start(|_| {});
    let [sender, receiver] = pair.connect().await;
    let pass = async |count| {
        for _ in 0..count {
            sender.send_datagram(Bytes::from_static(&[0; 800]));
            receiver.read_datagram().await.unwrap();
        }
    };
    // QUIC changes its keys once within the first thousand packets.
    pass(1100).await;
    let mut held = Vec::new();
    sender.send_datagram("late".into());
    let mut packet = Vec::new();
    while let Next::Send(transmit) = sender.shared().next(std::time::Instant::now(), 1, &mut packet) {
        held.push(packet[..transmit.size].to_vec());
    }
    pass(300).await;
    // From another address, and twice, as whoever has recorded it could send it.
    let stranger = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    for packet in held.iter().chain(&held) {
        stranger.send_to(packet, pair.ends[1].local_addr()).unwrap();
    }
    let reader = tokio::spawn(async move { (receiver.read_datagram().await.unwrap(), receiver) });
    let (late, receiver) = tokio::time::timeout(Duration::from_secs(10), reader).await.unwrap().unwrap();
    assert_eq!(late, "late");
    sender.send_datagram("next".into());
    assert_eq!(receiver.read_datagram().await.unwrap(), "next");
    assert_eq!(receiver.remote_address(), pair.ends[0].local_addr());
}

#[tokio::test]
async fn a_small_datagram_does_not_pin_its_packet() {
    let mut pair = Pair::start(|_| {});
    let [sender, receiver] = pair.connect().await;
    // The connection's task has yet to run, so these share a packet.
    sender.send_datagram("x".into());
    sender.send_datagram(Bytes::from_static(&[0; 800]));
    let (small, large) = (receiver.read_datagram().await.unwrap(), receiver.read_datagram().await.unwrap());
    assert!(small.is_unique() && large.len() == 800);
}

#[tokio::test]
async fn a_member_can_prove_its_address_over_a_round_trip_of_minutes() {
    /// Moves on whenever it is read.
    struct Clock(AtomicUsize);

    impl quinn_proto::TimeSource for Clock {
        fn now(&self) -> SystemTime {
            SystemTime::UNIX_EPOCH + Duration::from_secs(self.0.fetch_add(120, Relaxed) as u64)
        }
    }

    let pair = Pair::start(|server| _ = server.time_source(Arc::new(Clock(0.into()))));
    assert_eq!(pair.dial().established().await.err(), None);
}

/// Bug 521.
#[tokio::test]
async fn packets_do_not_claim_to_respond_to_ecn() {
    let pair = Pair::start(|_| {});
    let callee = socket::Socket::new(std::net::UdpSocket::bind("127.0.0.1:0").unwrap()).unwrap();
    let _dialled = pair.ends[0].connect(pair.tls.client(Purpose::Live), callee.address, "test").unwrap();
    let mut batch = socket::Batch::new(&callee);
    callee.receive(&mut batch).await;
    assert_eq!(batch.datagrams().next().unwrap().0.ecn, None);
}

/// The test's runtime has one thread, so no task runs between two of its `await`s.
#[tokio::test]
async fn the_reader_leaves_handshakes_to_the_runtime_and_drives_a_direct_connection_without_it() {
    let (pair, bell) = (Pair::start(|_| {}), Bell::new().unwrap());
    let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let server = ServerConfig::clone(&pair.tls.server(Purpose::Live));
    let end = Endpoint::for_reader(EndpointConfig::default(), server, socket).unwrap();
    let (mut reader, deferred) = Reader::new(end.clone());
    let (config, name) = (pair.tls.client(Purpose::Live), peer_name("test", 1));
    let sender = pair.ends[0].connect(config, end.local_addr(), &name).unwrap();
    let mut read_until = async |is_done: &mut dyn FnMut() -> bool| {
        while !is_done() {
            tokio::time::sleep(Duration::from_millis(1)).await;
            reader.read();
        }
    };
    read_until(&mut || !deferred.is_empty()).await;
    assert_eq!(end.0.table.lock().router.open_connections(), 0);

    let (accept, mut accepted) = mpsc::unbounded_channel();
    tokio::spawn(async move { end.handle_deferred(deferred, |it| _ = accept.send(it.accept(None))).await });
    read_until(&mut || !accepted.is_empty()).await;
    let receiver = accepted.recv().await.unwrap().unwrap();
    read_until(&mut || receiver.shared().state.lock().is_established).await;
    let (sink, delivered) = std::sync::mpsc::channel();
    receiver.set_sink(Box::new(move |datagrams, arrived_at| sink.send((datagrams, arrived_at)).unwrap()));
    receiver.set_direct(true);
    // Until then the search for the MTU would ask for acknowledgements at once.
    read_until(&mut || {
        [&sender, &receiver].iter().all(|it| it.stats().path.current_mtu == UDP_PAYLOAD_BYTES_MAX)
    })
    .await;

    let (began, acks) = (Instant::now(), receiver.stats().frame_tx.acks);
    sender.send_datagrams_now(vec![Bytes::from("direct").into()]);
    reader.wait(&bell, began + Duration::from_secs(60));
    std::thread::sleep(Duration::from_millis(100));
    let read_at = Instant::now();
    reader.read();
    let (datagrams, arrived_at) = delivered.try_recv().unwrap();
    assert_eq!(datagrams, ["direct"]);
    assert!(arrived_at + Duration::from_millis(50) < read_at, "the reader's lateness counts as the link's");
    while receiver.stats().frame_tx.acks == acks {
        assert!(began.elapsed() < Duration::from_secs(60), "nobody keeps the timer of its acknowledgement");
        reader.wait(&bell, began + Duration::from_secs(60));
        reader.read();
    }
}
