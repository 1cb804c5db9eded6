//! Keep-alives with a request ID, and those that are joined.

use std::time::Duration;

use quorumline_client::{Client, Config, Credentials, LeaseId};

use super::*;

fn keep_alive(id: i64) -> AppendRequest {
    let operation = Some(append_request::Operation::KeepAlive(KeepAlive { ids: vec![id] }));
    AppendRequest { operation, ..AppendRequest::default() }
}

async fn ttls_ms(mut log: Log, append: AppendRequest) -> Result<Vec<u64>, Code> {
    answer(log.append(append).await).map(|response| response.ttls_ms)
}

#[tokio::test]
async fn a_keep_alive_with_an_id_is_a_request_like_any_other() {
    let cluster = Cluster::start(1).await;
    let (client, log) = (cluster.client(), connect(&cluster, 0).await);
    client.grant_as(LeaseId(7), Duration::from_secs(3600)).await.unwrap();
    assert_eq!(ttls_ms(log.clone(), numbered(1, keep_alive(7))).await, Ok(vec![3_600_000]));
    assert_eq!(append(&log, AppendRequest { after: 1, ..numbered(2, put("next", "")) }).await, Ok(1));
    client.revoke(LeaseId(7)).await.unwrap();
    assert_eq!(ttls_ms(log.clone(), numbered(1, keep_alive(7))).await, Ok(vec![3_600_000]));
    assert_eq!(append(&log, numbered(1, put("other", ""))).await, Err(Code::IdReused));
}

#[tokio::test]
async fn keep_alives_without_ids_share_commands_and_each_gets_its_own_answer() {
    let cluster = Cluster::start(1).await;
    let (client, log) = (cluster.client(), connect(&cluster, 0).await);
    let ttl_ms = |id: i64| if id % 2 == 1 { 3_600_000 + id as u64 } else { 0 };
    let grants =
        (1..200).step_by(2).map(|id| client.grant_as(LeaseId(id), Duration::from_millis(ttl_ms(id))));
    futures::future::try_join_all(grants).await.unwrap();
    let renewed = futures::future::join_all((1..200).map(|id| ttls_ms(log.clone(), keep_alive(id)))).await;
    assert!(renewed.into_iter().eq((1..200).map(|id| Ok(vec![ttl_ms(id)]))));
}

/// The service has no rights, so its keep-alives wait for a barrier, which takes the paused replicas.
#[tokio::test(flavor = "multi_thread")]
async fn a_joined_keep_alive_is_answered_though_its_first_caller_has_left() {
    let cluster = Cluster::start_secure(3).await;
    let (folder, mut logs) = (access::certify(&cluster, "web"), Vec::new());
    for _ in 0..16 {
        let (credentials, addresses) =
            (Some(Credentials::load(&folder).unwrap()), vec![cluster.address(0).into()]);
        let client = Client::new(Config { credentials, addresses, ..cluster.client_config() }).unwrap();
        logs.push(LogClient::new(client.channel().await.unwrap()));
        assert!(get(logs.last().unwrap(), "k").await.is_err());
    }
    (1..3).for_each(|index| cluster.pause(index));
    let mut calls = Vec::new();
    for (number, log) in logs.into_iter().enumerate() {
        let patience = Duration::from_millis(if number % 2 == 0 { 600_000 } else { 200 });
        calls.push(tokio::spawn(tokio::time::timeout(patience, ttls_ms(log, keep_alive(7)))));
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    let (staying, leaving): (Vec<_>, Vec<_>) =
        calls.into_iter().enumerate().partition(|(number, _)| number % 2 == 0);
    futures::future::join_all(leaving.into_iter().map(|(_, call)| call)).await;
    (1..3).for_each(|index| cluster.resume(index));
    for (_, call) in staying {
        let answer = call.await.unwrap().unwrap();
        assert!(matches!(answer, Err(Code::Denied | Code::Unavailable | Code::Busy)), "{answer:?}");
    }
}
