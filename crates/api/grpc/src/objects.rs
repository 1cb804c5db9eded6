//! The gRPC service of large objects.

use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use quorumline_api::limits::VALUE_BYTES_MAX;
use quorumline_api::objects_server::{Objects, ObjectsServer};
use quorumline_api::{Error, GetObjectRequest, GetObjectResponse, ObjectInfo, PutObjectRequest};
use quorumline_port::Caller;
use quorumline_port::errors::invalid;
use quorumline_service::{Service, objects};
use tonic::{Request, Response, Status, Streaming};

pub struct Handler(Arc<Service>);

pub fn server(service: &Arc<Service>) -> ObjectsServer<Handler> {
    ObjectsServer::new(Handler(service.clone())).max_decoding_message_size(2 * VALUE_BYTES_MAX)
}

#[tonic::async_trait]
impl Objects for Handler {
    type GetStream = BoxStream<'static, Result<GetObjectResponse, Status>>;

    async fn put(
        &self,
        request: Request<Streaming<PutObjectRequest>>,
    ) -> Result<Response<ObjectInfo>, Status> {
        let (caller, mut messages) = (Caller::of(request.extensions())?, request.into_inner());
        let PutObjectRequest { upload, data, last } = messages.message().await?.unwrap_or_default();
        let upload = upload.ok_or_else(|| invalid("the first message must have `upload`"))?;
        // A cancelled stream also just ends, so only `last` shows that the upload is complete.
        let rest = stream::try_unfold((messages, last), |(mut messages, is_whole)| async move {
            if is_whole {
                return Ok(None);
            }
            match messages.message().await.map_err(Error::from)? {
                Some(PutObjectRequest { upload: None, data, last }) => Ok(Some((data, (messages, last)))),
                Some(_) => Err(invalid("not published: only the first message can have `upload`")),
                None => Err(invalid("not published: the stream ended before a message that is `last`")),
            }
        });
        Ok(objects::put(&self.0, &caller, upload, stream::iter([Ok(data)]).chain(rest)).await?.into())
    }

    async fn get(&self, request: Request<GetObjectRequest>) -> Result<Response<Self::GetStream>, Status> {
        let caller = Caller::of(request.extensions())?;
        Ok(objects::get(self.0.clone(), caller, request.into_inner())
            .await?
            .map_err(Status::from)
            .boxed()
            .into())
    }
}
