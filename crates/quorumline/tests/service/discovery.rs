use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::health_client::HealthClient;
use tonic_reflection::pb::v1::ServerReflectionRequest;
use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
use tonic_reflection::pb::v1::server_reflection_request::MessageRequest;

use super::*;

#[tokio::test]
async fn health_follows_the_majority_and_reflection_names_the_log() {
    let mut cluster = Cluster::start(3).await;
    let channel = cluster.client_of(0).channel().await.unwrap();

    let message_request = Some(MessageRequest::ListServices(String::new()));
    let requests = futures::stream::iter([ServerReflectionRequest { host: String::new(), message_request }]);
    let listed = ServerReflectionClient::new(channel.clone()).server_reflection_info(requests).await;
    let services = listed.unwrap().into_inner().message().await.unwrap();
    assert!(format!("{services:?}").contains(log_server::SERVICE_NAME));

    let watching = HealthClient::new(channel).watch(HealthCheckRequest::default()).await;
    let mut changes = watching.unwrap().into_inner();
    while changes.message().await.unwrap().unwrap().status() != ServingStatus::Serving {}
    cluster.kill(&[1, 2]);
    while changes.message().await.unwrap().unwrap().status() != ServingStatus::NotServing {}
}
