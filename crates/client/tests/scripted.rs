//! The client against replicas that the test itself plays, for cases that real ones seldom produce on cue.

use std::{pin::Pin, time::Duration};

use quorumline_api::{
    self as api, Code, PipelineRequest, PipelineResponse, Pulse, SubscribeRequest, SubscribeResponse,
    log_server::{Log, LogServer},
    subscribe_response::Part,
};
use quorumline_client::{Append, Client, Config, Consistency, Entry, Error, Event, Session, Start, Upstream};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::mpsc,
};
use tokio_stream::{Stream, StreamExt, wrappers::UnboundedReceiverStream};
use tonic::{Request, Response, Status, Streaming, transport::server::TcpIncoming};

const CLUSTER: u64 = 7;
const POSITION: u64 = 40;

type Responses<T> = Pin<Box<dyn Stream<Item = Result<T, Status>> + Send>>;
type Feed = mpsc::UnboundedSender<Result<SubscribeResponse, Status>>;

/// Answers each call at once with `answer`, and leaves subscriptions to the test.
struct Scripted {
    answer: fn(api::call::Request) -> api::answer::Response,
    subscriptions: mpsc::UnboundedSender<(SubscribeRequest, Feed)>,
}

#[tonic::async_trait]
impl Log for Scripted {
    type PipelineStream = Responses<PipelineResponse>;
    type SubscribeStream = Responses<SubscribeResponse>;
    type SubscribePacedStream = Responses<SubscribeResponse>;

    async fn pipeline(
        &self,
        request: Request<Streaming<PipelineRequest>>,
    ) -> Result<Response<Self::PipelineStream>, Status> {
        let (answer, mut received) = (self.answer, 0..);
        let messages = tokio_stream::once(Ok(PipelineRequest::default())).chain(request.into_inner());
        Ok(Response::new(Box::pin(messages.map(move |message| {
            let answers = message?.calls.into_iter();
            let answers =
                answers.map(|call| api::Answer { tag: call.tag, response: call.request.map(answer) });
            let received = received.next().expect("endless");
            let heartbeat = Pulse {
                cluster: CLUSTER,
                position: POSITION,
                serving: true,
                expected_wait_us: 1,
                received,
                overloaded: false,
                only_forwards: false,
                behind_at: None,
                credit_bytes: None,
            };
            Ok(PipelineResponse { answers: answers.collect(), pulse: Some(heartbeat), ..Default::default() })
        }))))
    }

    async fn query(&self, _: Request<api::QueryRequest>) -> Result<Response<api::QueryResponse>, Status> {
        Err(Status::unimplemented("the client uses the pipeline"))
    }

    async fn history(
        &self,
        _: Request<api::HistoryRequest>,
    ) -> Result<Response<api::HistoryResponse>, Status> {
        Err(Status::unimplemented("the client uses the pipeline"))
    }

    async fn streams(
        &self,
        _: Request<api::StreamsRequest>,
    ) -> Result<Response<api::StreamsResponse>, Status> {
        Err(Status::unimplemented("the client uses the pipeline"))
    }

    async fn leases(&self, _: Request<api::LeasesRequest>) -> Result<Response<api::LeasesResponse>, Status> {
        Err(Status::unimplemented("the client uses the pipeline"))
    }

    async fn await_turn(&self, _: Request<api::TurnRequest>) -> Result<Response<api::TurnResponse>, Status> {
        Err(Status::unimplemented("the client uses the pipeline"))
    }

    async fn subscribe(
        &self,
        _: Request<SubscribeRequest>,
    ) -> Result<Response<Self::SubscribeStream>, Status> {
        unreachable!("over TCP, subscriptions are paced")
    }

    async fn subscribe_paced(
        &self,
        requests: Request<Streaming<api::SubscribePacedRequest>>,
    ) -> Result<Response<Self::SubscribePacedStream>, Status> {
        let first = requests.into_inner().message().await?.and_then(|first| first.subscribe);
        let (feed, responses) = mpsc::unbounded_channel();
        let _ = self.subscriptions.send((first.ok_or_else(|| Status::cancelled(""))?, feed));
        Ok(Response::new(Box::pin(UnboundedReceiverStream::new(responses))))
    }

    async fn append(&self, _: Request<api::AppendRequest>) -> Result<Response<api::AppendResponse>, Status> {
        unreachable!("calls travel on the pipeline")
    }

    async fn get(&self, _: Request<api::GetRequest>) -> Result<Response<api::GetResponse>, Status> {
        unreachable!("calls travel on the pipeline")
    }

    async fn read(&self, _: Request<api::ReadRequest>) -> Result<Response<api::ReadResponse>, Status> {
        unreachable!("calls travel on the pipeline")
    }

    async fn list(&self, _: Request<api::ListRequest>) -> Result<Response<api::ListResponse>, Status> {
        unreachable!("calls travel on the pipeline")
    }
}

async fn replica(
    answer: fn(api::call::Request) -> api::answer::Response,
) -> (Config, mpsc::UnboundedReceiver<(SubscribeRequest, Feed)>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let config = Config { patience: None, ..Config::new([listener.local_addr().unwrap().to_string()]) };
    let (subscriptions, received) = mpsc::unbounded_channel();
    let service = LogServer::new(Scripted { answer, subscriptions });
    tokio::spawn(
        tonic::transport::Server::builder().serve_with_incoming(service, TcpIncoming::from(listener)),
    );
    (config, received)
}

/// Writes at position 100, and reads at exactly the position demanded.
fn obliging(request: api::call::Request) -> api::answer::Response {
    match request {
        api::call::Request::Get(get) => {
            let position = get.consistency.unwrap().min_position;
            api::answer::Response::Get(api::GetResponse { position, ..Default::default() })
        }
        _ => api::answer::Response::Append(api::AppendResponse { position: 100, ..Default::default() }),
    }
}

fn entries(positions: &[u64]) -> Vec<Entry> {
    positions.iter().map(|&position| Entry { position, ..Entry::default() }).collect()
}

fn part(part: Part, positions: &[u64], position: u64) -> Result<SubscribeResponse, Status> {
    Ok(SubscribeResponse { part: part.into(), entries: entries(positions), position, ..Default::default() })
}

#[tokio::test]
async fn a_session_demands_its_own_writes_and_can_be_handed_on() {
    let (config, _) = replica(obliging).await;
    let client = Client::new(config.clone()).unwrap();
    client.append(Append::new().put("a", "1").put("b", "2")).await.unwrap();
    assert_eq!(client.get("b", Consistency::Stale).await.unwrap().position, 101);

    let heir = Client::new(Config { session: client.session(), ..config }).unwrap();
    assert_eq!(heir.get("b", Consistency::Stale).await.unwrap().position, 101);
}

#[tokio::test]
async fn a_session_refuses_another_cluster() {
    let (config, _) = replica(obliging).await;
    let client = Client::new(Config {
        session: Session { cluster: CLUSTER + 1, position: 5, ..Session::default() },
        ..config
    })
    .unwrap();
    let error = client.channel().await.unwrap_err().to_string();
    assert!(error.contains("belongs to cluster 0000000000000007"), "{error}");
}

#[tokio::test]
async fn an_identity_carries_a_reached_position_and_is_replaced_once_forgotten() {
    let (config, _) = replica(|_| api::answer::Response::Error(api::Error::new(Code::IdTooOld, ""))).await;
    let client = Client::new(config).unwrap();
    let old = client.request_id().await.unwrap();
    assert_eq!((old.born, old.to_string().parse()), (POSITION, Ok(old)));
    assert_eq!(client.append(Append::new().value("v")).await, Err(Error::IdTooOld));
    assert_ne!(client.request_id().await.unwrap().client, old.client);
}

#[tokio::test]
async fn an_append_that_never_left_is_reported_as_not_written() {
    let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let config = Config::new([silent.local_addr().unwrap().to_string()]);
    let client = Client::new(Config { patience: Some(Duration::from_millis(50)), ..config }).unwrap();
    let append = Append::new().value("v").with_unsent_id("1-0-1".parse().unwrap());
    assert!(matches!(client.append(append).await, Err(Error::Unavailable(_))));
}

#[tokio::test]
async fn a_refusal_that_is_not_recorded_under_the_id_does_not_settle_a_retry() {
    fn refuse<const CODE: i32>(_: api::call::Request) -> api::answer::Response {
        api::answer::Response::Error(api::Error { code: CODE, ..Default::default() })
    }
    let answers: [(fn(_) -> _, bool); 5] = [
        (refuse::<{ Code::Denied as i32 }>, false),
        (refuse::<{ Code::DiskFull as i32 }>, false),
        (refuse::<{ Code::FuturePosition as i32 }>, false),
        (refuse::<{ Code::QuotaExceeded as i32 }>, true),
        (refuse::<{ Code::Invalid as i32 }>, true),
    ];
    for (answer, is_settled) in answers {
        let client = Client::new(replica(answer).await.0).unwrap();
        let error =
            client.append(Append::new().value("v").with_id("1-0-1".parse().unwrap())).await.unwrap_err();
        assert_eq!(matches!(error, Error::OutcomeUnknown { .. }), !is_settled, "{error:?}");
    }
}

#[tokio::test]
async fn a_subscription_resumes_its_tail_and_restarts_a_broken_snapshot() {
    let (config, mut subscriptions) = replica(obliging).await;
    let refusal = |code| Err(api::Error::new(code, "").into());
    // What the client must ask for, and what it gets before the stream ends.
    let script = [
        ((true, 1), vec![part(Part::Snapshot, &[3], 10)]),
        ((true, 11), vec![part(Part::Snapshot, &[4], 12), part(Part::Tail, &[13], 15)]),
        ((false, 16), vec![refusal(Code::FuturePosition)]),
        ((false, 16), vec![part(Part::Tail, &[], 20), refusal(Code::Trimmed)]),
        ((true, 21), vec![part(Part::Tail, &[], 90), refusal(Code::Denied)]),
    ];
    let replica = async {
        for (expected, responses) in script {
            let (request, feed) = subscriptions.recv().await.unwrap();
            assert_eq!(((request.snapshot, request.from), request.cluster), (expected, CLUSTER));
            responses.into_iter().for_each(|response| feed.send(response).unwrap());
        }
    };
    let subscriber = async {
        let mut subscription = Client::new(config).unwrap().subscribe(Start::Snapshot, "");
        for expected in [
            Event::SnapshotBegin,
            Event::Snapshot { entries: entries(&[3]), position: 10 },
            Event::SnapshotBegin,
            Event::Snapshot { entries: entries(&[4]), position: 12 },
            Event::SnapshotEnd { position: 12 },
            Event::Entries(entries(&[13])),
            Event::SnapshotBegin,
            Event::SnapshotEnd { position: 90 },
        ] {
            assert_eq!(subscription.next().await, Ok(expected));
        }
        assert!(matches!(subscription.next().await, Err(Error::Denied(_))));
    };
    tokio::join!(replica, subscriber);
}

#[tokio::test]
async fn a_handshake_slower_than_the_first_limit_still_succeeds() {
    let (config, _) = replica(obliging).await;
    let slow = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addresses = vec![slow.local_addr().unwrap().to_string()];
    let behind = config.addresses[0].clone();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = slow.accept().await {
            let mut far = TcpStream::connect(&behind).await.unwrap();
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_secs(5)).await;
                tokio::io::copy_bidirectional(&mut near, &mut far).await
            });
        }
    });
    let client =
        Client::new(Config { addresses, patience: Some(Duration::from_secs(90)), ..config }).unwrap();
    assert_eq!(client.append(Append::new().value("v")).await, Ok(100));
}

/// The outage ends during a long wait for a handshake: only a connection that is made beside an open one gets through.
#[tokio::test]
async fn a_handshake_that_gets_no_answer_does_not_keep_the_client_away_after_an_outage() {
    let (config, _) = replica(obliging).await;
    let hole = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addresses = vec![hole.local_addr().unwrap().to_string()];
    let behind = config.addresses[0].clone();
    tokio::spawn(async move {
        let mut swallowed = tokio::task::JoinSet::new();
        while let Ok((mut near, _)) = hole.accept().await {
            // By then we have seen the end of a connection that the client gave up first.
            tokio::time::sleep(Duration::from_millis(500)).await;
            while swallowed.try_join_next().is_some() {}
            if swallowed.is_empty() {
                swallowed.spawn(async move { tokio::io::copy(&mut near, &mut tokio::io::sink()).await });
            } else {
                let mut far = TcpStream::connect(&behind).await.unwrap();
                tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
            }
        }
    });
    let client =
        Client::new(Config { addresses, patience: Some(Duration::from_secs(60)), ..config }).unwrap();
    assert_eq!(client.append(Append::new().value("v")).await, Ok(100));
}

/// The first attempt's outcome is unknown, so it may still be written. The second gets the code in `holding`.
#[tokio::test]
async fn a_refusal_that_is_no_outcome_does_not_speak_for_an_attempt_that_is_in_doubt() {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    static IS_SECOND: AtomicBool = AtomicBool::new(false);
    let (config, _) = replica(|request| {
        let api::call::Request::Append(append) = request else { return obliging(request) };
        let code = if IS_SECOND.fetch_xor(true, Relaxed) { append.holding as i32 } else { 0 };
        api::answer::Response::Error(api::Error { code, ..Default::default() })
    })
    .await;
    let upstream = Upstream::new(config).unwrap();
    upstream.trust(upstream.connection_after(0, None).await.unwrap()).await;
    let outcomes = [
        Code::ConditionFailed,
        Code::IdReused,
        Code::LeaseGone,
        Code::TableFull,
        Code::QuotaExceeded,
        Code::Compacted,
        Code::FutureRevision,
        Code::KeyAbsent,
        Code::LeaseExists,
        Code::TooManyKeys,
    ];
    let is_retried = |code: &Code| [Code::OutcomeUnknown, Code::Busy, Code::Unavailable].contains(code);
    for code in (0..100).filter_map(|code| Code::try_from(code).ok()).filter(|code| !is_retried(code)) {
        let append = api::AppendRequest { holding: code as u64, ..Default::default() };
        let passed_on =
            upstream.forward(append, false, Vec::new(), std::future::pending()).await.0.unwrap_err().code();
        assert_eq!(passed_on, if outcomes.contains(&code) { code } else { Code::OutcomeUnknown });
    }
}

#[tokio::test]
async fn a_follower_forwards_only_over_the_very_connection_that_it_has_checked() {
    let (config, _) = replica(obliging).await;
    let upstream = Upstream::new(config).unwrap();
    let forward =
        || upstream.forward(api::AppendRequest::default(), false, Vec::new(), std::future::pending());
    let (waiting, first) = (forward(), upstream.connection_after(0, None).await);
    upstream.trust(first.unwrap()).await;
    assert_eq!(waiting.await.0.unwrap().position, 100);

    upstream.shun(0, Duration::ZERO).await;
    assert_ne!(upstream.connection_after(0, None).await, first);
    upstream.trust(first.unwrap()).await;
    assert_eq!(forward().await.0.unwrap_err().code(), Code::Unavailable);
}

#[test]
fn looking_up_a_name_takes_none_of_the_runtimes_blocking_threads() {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(1).build().unwrap();
    runtime.block_on(async {
        let (_release, held) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || held.recv());
        let address = replica(obliging).await.0.addresses[0].replace("127.0.0.1", "localhost");
        let config = Config { patience: Some(Duration::from_secs(15)), ..Config::new([address]) };
        Client::new(config).unwrap().get("k", Consistency::Stale).await.unwrap();
    });
}

/// Each source takes so long that the read is hedged, so one attempt is still open when another ends the call.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_follower_learns_that_its_sources_lack_a_read_though_a_hedge_is_open() {
    fn slowly_trimmed(_: api::call::Request) -> api::answer::Response {
        tokio::task::block_in_place(|| std::thread::sleep(Duration::from_secs(1)));
        api::answer::Response::Error(api::Error::new(Code::Trimmed, "no stream has this prefix"))
    }
    let addresses = [replica(slowly_trimmed).await.0.addresses, replica(slowly_trimmed).await.0.addresses];
    let upstream = Upstream::new(Config::new(addresses.concat())).unwrap();
    for source in 0..2 {
        upstream.trust(upstream.connection_after(source, None).await.unwrap()).await;
    }
    let (answer, _) = upstream.read(api::call::Request::Read(api::ReadRequest::default()), Vec::new()).await;
    assert_eq!(answer.unwrap_err().code(), Code::Trimmed);
}
