//! The gRPC services: the log, health and reflection.

use futures::StreamExt;
use futures::stream::BoxStream;
use quorumline_api::limits::MESSAGE_BYTES_MAX;
use quorumline_api::log_server::{Log, LogServer};
use quorumline_api::*;
use tonic::service::Routes;
use tonic::{Request, Response, Status, Streaming};
use tonic_health::ServingStatus;
use tonic_health::server::HealthReporter;

use super::{Caller, Service};
use crate::limits::{DISCOVERY_REQUEST_BYTES_MAX, HOUSEKEEPING_INTERVAL};

type Reply<T> = Result<Response<T>, Status>;

pub fn router(service: &Service) -> (axum::Router, HealthReporter) {
    let (reporter, health) = tonic_health::server::health_reporter();
    let reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let routes = Routes::from(axum::Router::new())
        .add_service(LogServer::new(service.clone()).max_decoding_message_size(MESSAGE_BYTES_MAX))
        .add_service(health.max_decoding_message_size(DISCOVERY_REQUEST_BYTES_MAX))
        .add_service(
            reflection()
                .build_v1()
                .expect("the descriptors are built in")
                .max_decoding_message_size(DISCOVERY_REQUEST_BYTES_MAX),
        )
        .add_service(
            reflection()
                .build_v1alpha()
                .expect("the descriptors are built in")
                .max_decoding_message_size(DISCOVERY_REQUEST_BYTES_MAX),
        );
    (routes.into_axum_router(), reporter)
}

impl Service {
    pub(super) async fn run_health(self, reporter: HealthReporter) {
        let mut reported = None;
        loop {
            let status =
                if self.role.is_serving() { ServingStatus::Serving } else { ServingStatus::NotServing };
            if reported.replace(status) != Some(status) {
                reporter.set_service_status("", status).await;
                reporter.set_service_status(log_server::SERVICE_NAME, status).await;
            }
            tokio::time::sleep(HOUSEKEEPING_INTERVAL).await;
        }
    }
}

fn split<T>(request: Request<T>) -> Result<(Caller, T), Error> {
    Ok((Caller::of(request.extensions())?, request.into_inner()))
}

#[tonic::async_trait]
impl Log for Service {
    type SubscribeStream = BoxStream<'static, Result<SubscribeResponse, Status>>;
    type PipelineStream = BoxStream<'static, Result<PipelineResponse, Status>>;

    async fn append(&self, request: Request<AppendRequest>) -> Reply<AppendResponse> {
        let (caller, append) = split(request)?;
        Ok(Service::append(self, &caller, append).await?.into())
    }

    async fn get(&self, request: Request<GetRequest>) -> Reply<GetResponse> {
        let (caller, get) = split(request)?;
        Ok(Service::get(self, &caller, get).await?.into())
    }

    async fn read(&self, request: Request<ReadRequest>) -> Reply<ReadResponse> {
        let (caller, read) = split(request)?;
        Ok(Service::read(self, &caller, read).await?.into())
    }

    async fn list(&self, request: Request<ListRequest>) -> Reply<ListResponse> {
        let (caller, list) = split(request)?;
        Ok(Service::list(self, &caller, list).await?.into())
    }

    async fn subscribe(&self, request: Request<SubscribeRequest>) -> Reply<Self::SubscribeStream> {
        let (caller, subscribe) = split(request)?;
        let responses = Service::subscribe(self, caller, subscribe).await?;
        Ok(responses.map(|response| Ok(response?)).boxed().into())
    }

    async fn pipeline(&self, request: Request<Streaming<PipelineRequest>>) -> Reply<Self::PipelineStream> {
        let (caller, calls) = split(request)?;
        self.role.check_filled()?;
        Ok(Service::pipeline(self, caller, calls).boxed().into())
    }
}
