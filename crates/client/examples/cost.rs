//! Measures the library's processor time for one append, as the lab uses it: many clients on one thread, each with seven
//! connections and its own share of a Poisson load. The replicas are mocks on another thread, and answer after 200 ms.
//!
//! Arguments: the number of clients, and the appends a second of them all.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use prost::Message;
use quorumline_api::answer::Response;
use quorumline_api::{Answer, AppendResponse, PipelineRequest, PipelineResponse, Pulse};
use quorumline_client::{Append, Client, Config};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep, sleep_until};

type Result<T> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;

const MS: Duration = Duration::from_millis(1);
const SECONDS: u32 = 8;

async fn serve(socket: TcpStream, wait: Duration, began: Instant) -> Result<()> {
    socket.set_nodelay(true)?;
    let mut builder = h2::server::Builder::new();
    let mut connection = builder
        .initial_window_size(1 << 20)
        .initial_connection_window_size(1 << 20)
        .handshake(socket)
        .await?;
    let (request, mut respond) = connection.accept().await.ok_or("no request")??;
    tokio::spawn(async move { connection.accept().await.map(drop) });
    let head =
        tonic::codegen::http::Response::builder().header("content-type", "application/grpc").body(())?;
    let (mut calls, mut responses) = (request.into_body(), respond.send_response(head, false)?);
    let (mut input, mut open, mut received) = (BytesMut::new(), VecDeque::<(Instant, u64)>::new(), 0);
    loop {
        let due = std::iter::from_fn(|| open.pop_front_if(|(at, _)| *at <= Instant::now()));
        let appended = || Some(Response::Append(AppendResponse { position: 1, ..Default::default() }));
        let answers = due.map(|(_, tag)| Answer { tag, response: appended() }).collect();
        let expected_wait_us = wait.as_micros() as u32;
        let pulse =
            Some(Pulse { cluster: 1, serving: true, expected_wait_us, received, ..Default::default() });
        let (response, mut output) = (PipelineResponse { answers, pulse, ..Default::default() }, vec![0]);
        output.put_u32(response.encoded_len() as u32);
        response.encode(&mut output)?;
        responses.send_data(Bytes::from(output), false)?;

        let (heartbeat_at, mut is_probed) = (Instant::now() + 18 * MS, false);
        while !is_probed {
            let data = tokio::select! {
                data = calls.data() => data.ok_or("ended")??,
                () = sleep_until(open.front().map_or(heartbeat_at, |(at, _)| heartbeat_at.min(*at))), if !open.is_empty() => break,
            };
            calls.flow_control().release_capacity(data.len())?;
            input.extend_from_slice(&data);
            while let Some(length) =
                input.get(1..5).map(|mut it| it.get_u32() as usize).filter(|it| 5 + it <= input.len())
            {
                let request = PipelineRequest::decode(&input.split_to(5 + length)[5..])?;
                // Slots are 4 ms apart.
                let at = began + 4 * MS * ((began.elapsed() + wait).as_millis() as u32 / 4);
                open.extend(request.calls.iter().map(|call| (at, call.tag)));
                (received, is_probed) = (received + 1, is_probed || request.calls.is_empty());
            }
        }
    }
}

fn start_replicas() -> Result<Vec<String>> {
    let (runtime, began) =
        (tokio::runtime::Builder::new_current_thread().enable_all().build()?, Instant::now());
    let mut addresses = Vec::new();
    for replica in 0..7 {
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0"))?;
        addresses.push(listener.local_addr()?.to_string());
        runtime.spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(serve(socket, 200 * MS + 10 * MS * replica, began));
            }
        });
    }
    std::thread::Builder::new()
        .name("replicas".into())
        .spawn(move || runtime.block_on(std::future::pending::<()>()))?;
    Ok(addresses)
}

fn thread_time() -> Result<Duration> {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat")?;
    Ok(Duration::from_nanos(statistics.split(' ').next().ok_or("empty")?.parse()?))
}

async fn play(addresses: Vec<String>, clients: usize, per_s: f64) -> Result<()> {
    let clients = (0..clients).map(|_| Client::new(Config::new(&addresses)));
    let clients = clients.collect::<std::result::Result<Vec<_>, _>>()?;
    sleep(1000 * MS).await;
    let (value, mut due) = (Bytes::from(vec![7; 1024]), Instant::now());
    for seconds in [2, SECONDS] {
        let (before, appends) = (thread_time()?, per_s * f64::from(seconds));
        for number in 0..appends as u64 {
            due += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / per_s);
            if due > Instant::now() {
                sleep_until(due).await;
            }
            // About Zipf's law with an exponent of 0.8.
            let root = 1.0 + rand::random::<f64>() * ((clients.len() as f64 + 1.0).powf(0.2) - 1.0);
            let (client, value) = (clients[root.powi(5) as usize - 1].clone(), value.clone());
            tokio::spawn(async move {
                client.append(Append::new().put(format!("key/{number}"), value)).await.expect("answered")
            });
        }
        if seconds == SECONDS {
            println!("{:.1} µs an append", (thread_time()? - before).as_secs_f64() * 1e6 / appends);
        }
    }
    Ok(())
}

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<()> {
    let argument = |index, default: &str| std::env::args().nth(index).unwrap_or(default.into());
    let (clients, per_s) = (argument(1, "48").parse()?, argument(2, "6000").parse()?);
    let (addresses, runtime) =
        (start_replicas()?, tokio::runtime::Builder::new_current_thread().enable_all().build()?);
    runtime.block_on(play(addresses, clients, per_s))
}
