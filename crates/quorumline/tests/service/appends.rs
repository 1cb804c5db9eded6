use futures::future::join_all;
use futures::{StreamExt, stream};

use super::*;

#[tokio::test]
async fn copies_of_a_request_get_one_outcome_at_every_replica() {
    let cluster = Cluster::start(3).await;
    let logs = join_all((0..3).map(|index| connect(&cluster, index))).await;
    for sequence in 1..=20 {
        let copies = logs.iter().chain(&logs).map(|log| append(log, numbered(sequence, put("k", "v"))));
        assert_eq!(join_all(copies).await, [Ok(sequence); 6]);
    }
    assert_eq!(append(&logs[1], numbered(1, put("k", "other"))).await, Err(Code::IdReused));
    assert_eq!(append(&logs[2], put("k", "without an ID")).await, Ok(21));
}

#[tokio::test]
async fn a_retry_is_answered_even_without_a_majority() {
    let mut cluster = Cluster::start(3).await;
    let log = connect(&cluster, 0).await;
    assert_eq!(append(&log, numbered(1, put("k", "v"))).await, Ok(1));
    // A peer may have sent that outcome ahead. The read waits for the replica's own store, which is what answers a retry.
    assert!(get(&log, "k").await.unwrap().is_some());
    cluster.kill(&[1, 2]);
    assert_eq!(append(&log, numbered(1, put("k", "v"))).await, Ok(1));
}

#[tokio::test]
async fn a_refused_append_writes_nothing_and_keeps_its_id() {
    let cluster = Cluster::start(1).await;
    let log = connect(&cluster, 0).await;
    let unborn = RequestId { client: 2, born: 99, sequence: 1 };
    let refusals = [
        (numbered(1, put("k", vec![0; MIB + 1])), Code::Invalid),
        (numbered(1, AppendRequest::default()), Code::Invalid),
        (numbered(2, AppendRequest { after: 1, ..put("k", "second") }), Code::OutOfOrder),
        (AppendRequest { id: Some(unborn), ..put("k", "v") }, Code::FuturePosition),
    ];
    for (request, code) in refusals {
        assert_eq!(append(&log, request).await, Err(code));
    }
    assert_eq!(append(&log, numbered(1, put("k", vec![0; MIB]))).await, Ok(1));
    assert_eq!(append(&log, numbered(2, AppendRequest { after: 1, ..put("k", "second") })).await, Ok(2));
}

/// With the other replicas paused nothing leaves the lane, so the flood is sure to exceed its share.
#[tokio::test]
async fn a_flood_is_refused_with_a_time_to_retry_and_nothing_refused_is_written() {
    const FLOOD: u64 = 100;
    let cluster = Cluster::start(3).await;
    let (mut flooder, light) = (connect(&cluster, 0).await, connect(&cluster, 0).await);
    [1, 2].into_iter().for_each(|index| cluster.pause(index));

    let call = |tag| Call {
        tag,
        request: Some(call::Request::Append(put("flood", vec![0; MIB]))),
        ..Call::default()
    };
    let calls = stream::iter(0..FLOOD)
        .map(move |tag| PipelineRequest { calls: vec![call(tag)], ..Default::default() });
    let mut responses = flooder.pipeline(calls).await.unwrap().into_inner();
    let mut answers = Vec::new();
    loop {
        let response = responses.message().await.unwrap().unwrap();
        answers.extend(response.answers);
        if response.pulse.unwrap().received == FLOOD {
            break;
        }
    }
    let small = tokio::spawn(async move { append(&light, put("light", "v")).await });
    [1, 2].into_iter().for_each(|index| cluster.resume(index));
    while let Some(response) = responses.message().await.unwrap() {
        answers.extend(response.answers);
    }
    small.await.unwrap().unwrap();

    let is_refusal = |answer: &&Answer| match answer.response.as_ref().unwrap() {
        answer::Response::Error(error) if error.code() == Code::Busy && error.retry_after_ms > 0 => true,
        answer::Response::Append(_) => false,
        other => panic!("{other:?}"),
    };
    let refused = answers.iter().filter(is_refusal).count() as u64;
    assert!(answers.len() as u64 == FLOOD && refused > FLOOD / 2);
    let last = append(&flooder, put("end", "")).await.unwrap();
    assert_eq!(last, FLOOD - refused + 2, "no refused append was written");
}

/// A plain append goes straight to the lane. One without an ID, and any large message, goes through a task.
#[tokio::test]
async fn a_pipelines_appends_are_written_in_order_whichever_way_each_takes() {
    const MESSAGES: u64 = 200;
    let cluster = Cluster::start(1).await;
    let mut log = connect(&cluster, 0).await;
    assert_eq!(append(&log, put("k", "first")).await, Ok(1));
    let call = |tag: u64| {
        let append = put("k", vec![0; if tag == 301 { 100_000 } else { 10 }]);
        let append = if tag.is_multiple_of(7) { append } else { numbered(tag + 1, append) };
        Call { tag, request: Some(call::Request::Append(append)), ..Call::default() }
    };
    let message =
        move |at| PipelineRequest { calls: (3 * at..3 * at + 3).map(call).collect(), ..Default::default() };
    let mut responses = log.pipeline(stream::iter(0..MESSAGES).map(message)).await.unwrap().into_inner();
    let mut answered = 0;
    while let Some(response) = responses.message().await.unwrap() {
        for Answer { tag, response } in response.answers {
            let Some(answer::Response::Append(written)) = response else { panic!("{response:?}") };
            assert_eq!(written.position, tag + 2);
            answered += 1;
        }
    }
    assert_eq!(answered, 3 * MESSAGES);
}
