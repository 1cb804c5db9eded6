//! Serves each method over gRPC and over the JSON gateway. A method is a function of the node and its messages, and knows neither.

mod grpc;
mod json;
mod parse;
mod print;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::http::Method;
use axum::http::header::HOST;
use axum::http::request::Parts;
use axum::response::Response;
use axum::routing::any;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use prost::Name;

use crate::errors::{self, Failure, Result};
use crate::limits::CUT_OFF_POLL_INTERVAL;
use crate::node::{Connect, Node};

pub type Messages<T> = BoxStream<'static, Result<T>>;

/// The gateway has the second name for clients of etcd 3.3.
const JSON_ROOTS: [&str; 2] = ["/v3", "/v3beta"];

type Handler = Box<dyn Fn(Request) -> BoxFuture<'static, Response> + Send + Sync>;

/// The methods by their paths. A plain table saves about a twentieth of what a put costs its replica behind a [`Router`].
pub struct Methods {
    connect: Arc<dyn Connect>,
    handlers: HashMap<String, Handler>,
    /// Of the methods that are added next.
    pub(crate) needs: Needs,
}

/// What a method cannot do without. A caller that requires a leader is told that there is none while the node lacks this.
#[derive(Clone, Copy)]
pub enum Needs {
    /// A way to the majority.
    Quorum,
    /// The node's own store, up to date.
    Store,
}

impl Needs {
    fn is_lacking(self, node: &dyn Node) -> bool {
        match self {
            Self::Quorum => node.is_cut_off(),
            Self::Store => node.is_stale(),
        }
    }
}

/// A request that has been let in.
struct Call {
    node: Arc<dyn Node>,
    /// The client wants an error, and not silence, from a node that lacks this.
    required: Option<Needs>,
    head: Parts,
}

impl Call {
    fn begin(connect: &dyn Connect, head: Parts, needs: Needs) -> Result<Self> {
        let node = connect.connect(&head.extensions)?;
        let is_set = |name: &&str| head.headers.get(*name).is_some_and(|value| value == "true");
        let required = ["hasleader", "grpc-metadata-hasleader"].iter().any(is_set).then_some(needs);
        if required.is_some_and(|needs| needs.is_lacking(&*node)) {
            Err(errors::NO_LEADER)
        } else {
            Ok(Self { node, required, head })
        }
    }

    fn authority(&self) -> String {
        let host = || self.head.headers.get(HOST)?.to_str().ok();
        let authority = self.head.uri.authority().map(|it| it.as_str()).or_else(host).unwrap_or_default();
        authority.rsplit_once('@').map_or(authority, |(_, address)| address).into()
    }

    /// Ends the responses at their first error, or with one if the node stops or is cut off.
    fn supervise<R: Send + 'static>(self, responses: Messages<R>) -> Messages<R> {
        let Self { node, required, .. } = self;
        let ended = async move {
            let cut_off = async {
                while !required.is_some_and(|needs| needs.is_lacking(&*node)) {
                    tokio::time::sleep(CUT_OFF_POLL_INTERVAL).await;
                }
            };
            tokio::select! {
                () = node.stopping() => errors::STOPPED,
                () = cut_off, if required.is_some() => errors::NO_LEADER,
            }
        };
        // In a set of its own, it is polled only when it is woken, and not for every response.
        let mut open = Some((responses, stream::FuturesUnordered::from_iter([ended.map(Err)])));
        let supervised = stream::poll_fn(move |context| {
            let Some((responses, ended)) = &mut open else { return None.into() };
            let next = match ended.poll_next_unpin(context) {
                std::task::Poll::Ready(failure) => failure,
                std::task::Poll::Pending => std::task::ready!(responses.poll_next_unpin(context)),
            };
            open.take_if(|_| !matches!(next, Some(Ok(_))));
            next.into()
        });
        supervised.boxed()
    }
}

impl Methods {
    pub(crate) fn new(connect: Arc<dyn Connect>) -> Self {
        Self { connect, handlers: HashMap::new(), needs: Needs::Store }
    }

    /// What serves this request, if it calls one of the methods.
    pub fn handler(&self, request: &Request) -> Option<&Handler> {
        (request.method() == Method::POST).then(|| self.handlers.get(request.uri().path())).flatten()
    }

    fn route<F>(
        &mut self,
        path: &str,
        refuse: fn(Failure) -> Response,
        serve: impl Fn(Call, Body) -> F + Copy + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<Response>> + Send + 'static,
    {
        let (connect, needs) = (self.connect.clone(), self.needs);
        let handler = move |request: Request| {
            let (head, body) = request.into_parts();
            let call = Call::begin(&*connect, head, needs);
            async move { serve(call?, body).await }.map(move |served| served.unwrap_or_else(refuse)).boxed()
        };
        self.handlers.insert(path.into(), Box::new(handler));
    }

    fn json_routes<F>(
        &mut self,
        paths: &[&str],
        serve: impl Fn(Call, Body) -> F + Copy + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<Response>> + Send + 'static,
    {
        for path in paths {
            JSON_ROOTS.iter().for_each(|root| self.route(&format!("{root}/{path}"), json::refuse, serve));
        }
    }

    pub(crate) fn unary<Q, R, F>(
        &mut self,
        grpc: &str,
        json: &[&str],
        method: impl Fn(Arc<dyn Node>, Q) -> F + Copy + Send + Sync + 'static,
    ) where
        Q: Name + Default + 'static,
        R: Name + 'static,
        F: Future<Output = Result<R>> + Send + 'static,
    {
        self.unary_of_call(grpc, json, move |call, request| method(call.node, request));
    }

    /// For a method whose response may give its encoding in pieces, which gRPC then sends one by one.
    pub(crate) fn unary_in_pieces<Q, R, F>(
        &mut self,
        grpc: &str,
        json: &[&str],
        method: fn(Arc<dyn Node>, Q) -> F,
        take_pieces: impl Fn(&mut R, Arc<dyn Node>) -> Option<Messages<bytes::Bytes>>
        + Copy
        + Send
        + Sync
        + 'static,
    ) where
        Q: Name + Default + 'static,
        R: Name + 'static,
        F: Future<Output = Result<R>> + Send + 'static,
    {
        self.unary(grpc, json, method);
        self.route(grpc, grpc::refuse, move |call, body| async move {
            let request = grpc::request(&call.node, &call.head.headers, body).await?;
            let mut response = method(call.node.clone(), request).await?;
            Ok(match (response.encoded_len(), take_pieces(&mut response, call.node)) {
                (length, Some(pieces)) => grpc::respond_in_pieces(length, pieces),
                (_, None) => grpc::respond(response),
            })
        });
    }

    /// For a method of several steps, which must take no more once its caller has given up. The caller's cancellation may not
    /// get through, so the method also ends at the call's deadline.
    pub(crate) fn unary_in_steps<Q, R, F>(
        &mut self,
        grpc: &str,
        json: &[&str],
        method: fn(Arc<dyn Node>, Q) -> F,
    ) where
        Q: Name + Default + 'static,
        R: Name + 'static,
        F: Future<Output = Result<R>> + Send + 'static,
    {
        self.unary_of_call(grpc, json, move |call, request| {
            let patience = grpc::patience(&call.head.headers).unwrap_or(Duration::MAX);
            tokio::time::timeout(patience, method(call.node, request))
                .map(|it| it.unwrap_or(Err(errors::DEADLINE)))
        });
    }

    /// For a method that also needs the host and port by which it was called.
    pub(crate) fn unary_with_authority<Q, R, F>(
        &mut self,
        grpc: &str,
        json: &[&str],
        method: fn(Arc<dyn Node>, Q, String) -> F,
    ) where
        Q: Name + Default + 'static,
        R: Name + 'static,
        F: Future<Output = Result<R>> + Send + 'static,
    {
        self.unary_of_call(grpc, json, move |call, request| {
            method(call.node.clone(), request, call.authority())
        });
    }

    fn unary_of_call<Q, R, F>(
        &mut self,
        grpc: &str,
        json: &[&str],
        method: impl Fn(Call, Q) -> F + Copy + Send + Sync + 'static,
    ) where
        Q: Name + Default + 'static,
        R: Name + 'static,
        F: Future<Output = Result<R>> + Send + 'static,
    {
        self.route(grpc, grpc::refuse, move |call, body| async move {
            let request = grpc::request(&call.node, &call.head.headers, body).await?;
            Ok(grpc::respond(method(call, request).await?))
        });
        self.json_routes(json, move |call, body| async move {
            let node = call.node.clone();
            Ok(json::respond(&*node, &method(call, json::request(body).await?).await?))
        });
    }

    /// One request, and many responses.
    pub(crate) fn server_stream<Q, R, F>(
        &mut self,
        grpc: &str,
        json: &[&str],
        method: fn(Arc<dyn Node>, Q) -> F,
    ) where
        Q: Name + Default + 'static,
        R: Name + 'static,
        F: Future<Output = Result<Messages<R>>> + Send + 'static,
    {
        self.route(grpc, grpc::refuse, move |call, body| async move {
            let responses =
                method(call.node.clone(), grpc::request(&call.node, &call.head.headers, body).await?).await?;
            Ok(grpc::respond_with_all(call.supervise(responses)))
        });
        self.json_routes(json, move |call, body| async move {
            let responses = method(call.node.clone(), json::request(body).await?).await?;
            Ok(json::respond_with_all(call.supervise(responses)))
        });
    }

    /// Many of each.
    pub(crate) fn stream<Q, R>(
        &mut self,
        grpc: &str,
        json: &[&str],
        method: fn(Arc<dyn Node>, Messages<Q>) -> Messages<R>,
    ) where
        Q: Name + Default + 'static,
        R: Name + 'static,
    {
        self.route(grpc, grpc::refuse, move |call, body| async move {
            let responses = method(call.node.clone(), grpc::requests(&call.node, &call.head.headers, body)?);
            Ok(grpc::respond_with_all(call.supervise(responses)))
        });
        self.json_routes(json, move |call, body| async move {
            let responses = method(call.node.clone(), json::requests(body));
            Ok(json::respond_with_all(call.supervise(responses)))
        });
    }
}

/// Answers the calls for which there is no handler. Those of these services, named for gRPC and for JSON, are UNIMPLEMENTED.
pub fn refusals(services: &[(&str, &str)]) -> Router {
    let mut router = Router::new();
    for root in JSON_ROOTS {
        let not_found = async || json::refuse(Failure::new(tonic::Code::NotFound, "Not Found"));
        router = router.route(&format!("{root}/{{*method}}"), any(not_found));
        for (_, service) in services {
            router = router.route(
                &format!("{root}/{service}/{{*method}}"),
                any(async || json::refuse(errors::LEFT_OUT)),
            );
        }
    }
    for (service, _) in services {
        router =
            router.route(&format!("{service}/{{*method}}"), any(async || grpc::refuse(errors::LEFT_OUT)));
    }
    router
}
