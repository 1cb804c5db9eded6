//! The gRPC services: the log, large objects, health and reflection.

mod limits;
mod objects;

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::Body;
use axum::http::HeaderMap;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt};
use http_body_util::StreamBody;
use hyper::body::Frame;
use parking_lot::Mutex;
use prost::Message;
use quorumline_api::limits::MESSAGE_BYTES_MAX;
use quorumline_api::log_server::{Log, LogServer};
use quorumline_api::*;
use quorumline_port::limits::HOUSEKEEPING_INTERVAL;
use quorumline_port::{Caller, Fragmenter, Prepaid, Takeover, errors};
use quorumline_service::Service;
use quorumline_service::limits::PROOF_INTERVAL;
use quorumline_service::marks::check_marks;
use quorumline_service::role::Role;
use quorumline_service::subscriptions::{Delivery, Format};
use tonic::service::Routes;
use tonic::{Request, Response, Status, Streaming};
use tonic_health::ServingStatus;
use tonic_health::server::HealthReporter;

use crate::limits::DISCOVERY_REQUEST_BYTES_MAX;

type Reply<T> = Result<Response<T>, Status>;

pub fn router(service: &Arc<Service>) -> (axum::Router, HealthReporter) {
    let (reporter, health) = tonic_health::server::health_reporter();
    let reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let v1 = reflection().build_v1().expect("the descriptors are built in");
    let v1alpha = reflection().build_v1alpha().expect("the descriptors are built in");
    let routes = Routes::from(axum::Router::new())
        .add_service(LogServer::new(Handler(service.clone())).max_decoding_message_size(MESSAGE_BYTES_MAX))
        .add_service(objects::server(service))
        .add_service(health.max_decoding_message_size(DISCOVERY_REQUEST_BYTES_MAX))
        .add_service(v1.max_decoding_message_size(DISCOVERY_REQUEST_BYTES_MAX))
        .add_service(v1alpha.max_decoding_message_size(DISCOVERY_REQUEST_BYTES_MAX));
    (routes.into_axum_router().layer(axum::middleware::map_response(send_deliveries)), reporter)
}

/// Keeps the standard health service up to date. Never returns.
pub async fn report_health(role: Arc<dyn Role>, reporter: HealthReporter) {
    let mut reported = None;
    loop {
        let status = if role.is_serving() { ServingStatus::Serving } else { ServingStatus::NotServing };
        if reported.replace(status) != Some(status) {
            reporter.set_service_status("", status).await;
            reporter.set_service_status(log_server::SERVICE_NAME, status).await;
        }
        tokio::time::sleep(if role.forwards() { PROOF_INTERVAL } else { HOUSEKEEPING_INTERVAL }).await;
    }
}

fn split<T>(request: Request<T>) -> Result<(Caller, T), Error> {
    Ok((Caller::of(request.extensions())?, request.into_inner()))
}

fn takes_fragments<T>(request: &Request<T>) -> bool {
    request.metadata().contains_key(FRAGMENTS_HEADER)
}

/// Generated stubs subscribe too, but only our libraries ask for fragments.
fn note_library(caller: &Caller, takes_fragments: bool) {
    if takes_fragments {
        caller.expect_renewals();
    }
}

fn fragmented_if<T>(takes_fragments: bool, mut response: Response<T>) -> Response<T> {
    if takes_fragments {
        response.extensions_mut().insert(Fragmenter::default());
    }
    response
}

/// A subscription's body. Tonic would copy each response into a buffer of the stream's own, and keep that at its largest.
/// So it gets no messages to encode, and [`send_deliveries`] puts this in their place.
#[derive(Clone)]
struct Deliveries(Arc<Mutex<Body>>);

fn with_deliveries(
    deliveries: impl Stream<Item = Result<Delivery, Error>> + Send + 'static,
) -> Response<BoxStream<'static, Result<SubscribeResponse, Status>>> {
    let frames = deliveries.flat_map(|delivery| {
        let (pieces, error) =
            delivery.map_or_else(|error| (None, Some(error)), |it| (Some(it.into_grpc()), None));
        let trailers = error.map(|error| {
            let mut trailers = HeaderMap::new();
            Status::from(error).add_header(&mut trailers).expect("tonic escapes what a header cannot hold");
            Frame::trailers(trailers)
        });
        stream::iter(pieces.into_iter().flatten().map(Frame::data).chain(trailers).map(Ok::<_, Infallible>))
    });
    let mut response = Response::new(stream::empty().boxed());
    response.extensions_mut().insert(Deliveries(Arc::new(Body::new(StreamBody::new(frames)).into())));
    response
}

async fn send_deliveries(mut response: axum::response::Response) -> axum::response::Response {
    if let Some(Deliveries(body)) = response.extensions_mut().remove() {
        *response.body_mut() = std::mem::take(&mut *body.lock());
        response.extensions_mut().insert(Prepaid);
    }
    response
}

struct Handler(Arc<Service>);

#[tonic::async_trait]
impl Log for Handler {
    type SubscribeStream = BoxStream<'static, Result<SubscribeResponse, Status>>;
    type SubscribePacedStream = Self::SubscribeStream;
    type PipelineStream = BoxStream<'static, Result<PipelineResponse, Status>>;

    async fn append(&self, request: Request<AppendRequest>) -> Reply<AppendResponse> {
        let (caller, append) = split(request)?;
        Ok(self.0.appends.append(&caller, append).await?.into())
    }

    async fn await_turn(&self, request: Request<TurnRequest>) -> Reply<TurnResponse> {
        let (caller, turn) = split(request)?;
        Ok(self.0.waiters.await_turn(&caller, turn).await?.into())
    }

    async fn get(&self, request: Request<GetRequest>) -> Reply<GetResponse> {
        let (caller, get) = split(request)?;
        Ok(self.0.reads.get(&caller, get).await?.into())
    }

    async fn read(&self, request: Request<ReadRequest>) -> Reply<ReadResponse> {
        let (caller, read) = split(request)?;
        Ok(self.0.reads.read(&caller, read).await?.into())
    }

    async fn list(&self, request: Request<ListRequest>) -> Reply<ListResponse> {
        let (caller, list) = split(request)?;
        Ok(self.0.reads.list(&caller, list).await?.into())
    }

    async fn query(&self, request: Request<QueryRequest>) -> Reply<QueryResponse> {
        let (caller, query) = split(request)?;
        Ok(self.0.reads.query(&caller, query).await?.into())
    }

    async fn leases(&self, request: Request<LeasesRequest>) -> Reply<LeasesResponse> {
        let (caller, leases) = split(request)?;
        Ok(self.0.reads.leases(&caller, leases).await?.into())
    }

    async fn history(&self, request: Request<HistoryRequest>) -> Reply<HistoryResponse> {
        let (caller, history) = split(request)?;
        Ok(self.0.reads.history(&caller, history).await?.into())
    }

    async fn streams(&self, request: Request<StreamsRequest>) -> Reply<StreamsResponse> {
        let (caller, streams) = split(request)?;
        Ok(self.0.reads.streams(&caller, streams).await?.into())
    }

    async fn subscribe(&self, request: Request<SubscribeRequest>) -> Reply<Self::SubscribeStream> {
        let (takes_fragments, (caller, subscribe)) = (takes_fragments(&request), split(request)?);
        note_library(&caller, takes_fragments);
        let deliveries = self.0.subscriptions.subscribe(caller, subscribe, Format::Grpc).await?;
        Ok(fragmented_if(takes_fragments, with_deliveries(deliveries)))
    }

    async fn subscribe_paced(
        &self,
        request: Request<Streaming<SubscribePacedRequest>>,
    ) -> Reply<Self::SubscribeStream> {
        let (takes_fragments, (caller, requests)) = (takes_fragments(&request), split(request)?);
        note_library(&caller, takes_fragments);
        let deliveries = self.0.subscriptions.subscribe_paced(caller, requests).await?;
        Ok(fragmented_if(takes_fragments, with_deliveries(deliveries)))
    }

    async fn pipeline(&self, request: Request<Streaming<PipelineRequest>>) -> Reply<Self::PipelineStream> {
        let mark =
            request.metadata().get_bin(Mark::HEADER).map(|mark| Mark::decode(mark.to_bytes().ok()?).ok());
        let mark = mark.map(|mark| mark.ok_or_else(|| errors::invalid("the mark is garbled"))).transpose()?;
        let theirs = request.metadata().get_bin(SUCCESSION_HEADER).and_then(|it| it.to_bytes().ok());
        let (takes_fragments, (caller, _)) = (takes_fragments(&request), split(request)?);
        caller.expect_renewals();
        let ours = theirs.map(|theirs| self.0.role.exchange_succession(&theirs)).transpose()?;
        self.0.role.check_has_mirror()?;
        check_marks(self.0.role.store(), &mark)?;
        let (pipelines, mut response) = (self.0.pipelines.clone(), Response::new(stream::empty().boxed()));
        if let Some(ours) = ours {
            response
                .metadata_mut()
                .insert_bin(SUCCESSION_HEADER, tonic::metadata::MetadataValue::from_bytes(&ours));
        }
        let serve = move |duplex| pipelines.serve(caller, duplex, takes_fragments).boxed();
        response.extensions_mut().insert(Takeover::new(serve));
        Ok(response)
    }
}
