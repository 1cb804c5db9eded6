//! Streams on real sockets, on loopback.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use quorumline_shortcut::{Control, Listener, Stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};

#[derive(Default)]
struct Server {
    /// Of the datagrams that the listener has taken.
    udp_bytes: AtomicUsize,
    is_blocked: AtomicBool,
    /// The datagrams seem to come from another host.
    is_spoofed: AtomicBool,
    refused: AtomicUsize,
}

/// The server sends back what it reads, and drops one datagram in fifty.
async fn connect(server: Arc<Server>) -> (Stream, Control) {
    let (tcp, udp) = loop {
        let tcp = TcpListener::bind("127.0.0.1:0").await.unwrap();
        if let Ok(udp) = UdpSocket::bind(tcp.local_addr().unwrap()).await {
            break (tcp, Arc::new(udp));
        }
    };
    let (client, control) =
        Stream::of_client(TcpStream::connect(tcp.local_addr().unwrap()).await.unwrap()).unwrap();
    let (listener, (socket, peer)) = (Listener::default(), tcp.accept().await.unwrap());
    let (stream, token) = listener.accept(socket, peer.ip(), |_| {});
    tokio::spawn(async move {
        let (mut reader, mut writer) = tokio::io::split(stream);
        tokio::io::copy(&mut reader, &mut writer).await.unwrap();
        writer.shutdown().await.unwrap();
    });
    tokio::spawn(async move {
        let mut datagram = [0; 2000];
        for count in 1.. {
            let (bytes, from) = udp.recv_from(&mut datagram).await.unwrap();
            let reply = || {
                let udp = udp.clone();
                move |datagram: &[u8]| drop(udp.try_send_to(datagram, from))
            };
            let seen =
                if server.is_spoofed.load(Relaxed) { SocketAddr::from(([127, 0, 0, 2], 9)) } else { from };
            if count % 50 != 0 && !server.is_blocked.load(Relaxed) {
                match listener.handle_datagram(seen, &datagram[..bytes], reply) {
                    true => server.udp_bytes.fetch_add(bytes, Relaxed),
                    false => server.refused.fetch_add(1, Relaxed),
                };
            }
        }
    });
    control.open(token).unwrap();
    (client, control)
}

async fn echo(stream: &mut Stream, control: &Control, bytes: usize) {
    let (sent, mut received) = (Vec::from_iter((0..bytes).map(|_| rand::random::<u8>())), vec![0; bytes]);
    let (mut reader, mut writer) = tokio::io::split(stream);
    control.hurry();
    let both = async { tokio::try_join!(writer.write_all(&sent), reader.read_exact(&mut received)) };
    tokio::time::timeout(Duration::from_secs(120), both).await.unwrap().unwrap();
    assert!(sent == received);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stream_moves_to_udp_and_back_and_ends_whole() {
    let server = Arc::<Server>::default();
    let (mut stream, control) = connect(server.clone()).await;
    for round in 0.. {
        echo(&mut stream, &control, 200_000).await;
        if server.udp_bytes.load(Relaxed) > 2_000_000 {
            break;
        }
        assert!(round < 10_000, "UDP carries nothing");
    }
    server.is_blocked.store(true, Relaxed);
    echo(&mut stream, &control, 5_000_000).await;
    server.is_blocked.store(false, Relaxed);
    let mut rest = Vec::new();
    stream.write_all(b"last words").await.and(stream.shutdown().await).unwrap();
    stream.read_to_end(&mut rest).await.unwrap();
    assert_eq!(rest, b"last words");
}

#[tokio::test]
async fn a_clients_tcp_connection_is_kept_alive() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let tcp = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let socket = socket2::SockRef::from(&tcp).try_clone().unwrap();
    let _client = Stream::of_client(tcp).unwrap();
    assert!(socket.keepalive().unwrap());
}

#[tokio::test]
async fn datagrams_from_another_host_are_ignored_though_they_have_the_token() {
    let server = Arc::new(Server { is_spoofed: true.into(), ..Server::default() });
    let (mut stream, control) = connect(server.clone()).await;
    while server.refused.load(Relaxed) + server.udp_bytes.load(Relaxed) == 0 {
        echo(&mut stream, &control, 100).await;
    }
    assert_eq!(server.udp_bytes.load(Relaxed), 0);
}
