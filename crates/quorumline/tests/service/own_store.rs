//! Reads that depend on what one replica has by itself.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_cut_off_replica_serves_stale_reads_however_many_others_wait_and_lets_those_go() {
    let mut cluster = Cluster::start(3).await;
    let log = connect(&cluster, 0).await;
    append(&log, put("k", "v")).await.unwrap();
    cluster.until_applied().await;
    cluster.kill(&[1, 2]);

    // More than a pipeline may have open, and in all more than the replica may. The last of each is stale.
    const WAITING: u64 = 5000;
    let read = |tag| {
        let consistency = Some(Consistency { stale: tag == WAITING, min_position: 1 });
        Call {
            tag,
            request: Some(call::Request::Get(GetRequest {
                key: "k".into(),
                consistency,
                with_epochs: false,
                ..Default::default()
            })),
            ..Call::default()
        }
    };
    let pipelines = (0..20).map(async |_| {
        let calls = futures::stream::iter([PipelineRequest {
            calls: (0..=WAITING).map(read).collect(),
            ..Default::default()
        }]);
        let mut responses = log.clone().pipeline(calls).await.unwrap().into_inner();
        let mut answered = 0;
        while let Some(response) = responses.message().await.unwrap() {
            for Answer { tag, response } in response.answers {
                answered += 1;
                match response.unwrap() {
                    answer::Response::Get(found) if tag == WAITING => assert!(found.entry.is_some()),
                    answer::Response::Error(error) if tag < WAITING => {
                        assert!(matches!(error.code(), Code::Busy | Code::Unavailable), "{error:?}")
                    }
                    other => panic!("call {tag} got {other:?}"),
                }
            }
        }
        assert_eq!(answered, WAITING + 1);
    });
    let all = tokio::time::timeout(harness::PATIENCE, futures::future::join_all(pipelines));
    all.await.expect("the replica lets go of reads that it cannot answer");
}

#[tokio::test]
async fn positions_beyond_either_end_of_the_log_are_errors() {
    let cluster = Cluster::found(1, &["init", "--open"]).forgetful().started().await;
    let mut log = connect(&cluster, 0).await;
    let from = |from| ReadRequest { from, limit: 1, ..ReadRequest::default() };
    assert_eq!(answer(log.read(from(2)).await), Err(Code::FuturePosition));
    let ahead = Some(Consistency { stale: true, min_position: 1 });
    assert_eq!(answer(log.read(ReadRequest { consistency: ahead, ..from(0) }).await), Err(Code::Unavailable));
    let subscribe = |from, cluster| SubscribeRequest { from, cluster, ..SubscribeRequest::default() };
    assert_eq!(answer(log.subscribe(subscribe(2, 0)).await).err(), Some(Code::FuturePosition));
    assert_eq!(answer(log.subscribe(subscribe(1, 1)).await).err(), Some(Code::WrongCluster));

    let trimmed = eventually("the log is trimmed", async || {
        append(&log, put("", vec![0; MIB / 4])).await.unwrap();
        log.read(from(1)).await.err().map(Error::from)
    })
    .await;
    assert!(trimmed.code() == Code::Trimmed && trimmed.first_position > 1);
    assert!(log.read(from(0)).await.unwrap().into_inner().entries[0].position >= trimmed.first_position);
    assert_eq!(answer(log.subscribe(subscribe(1, 0)).await).err(), Some(Code::Trimmed));
}
