//! Parts of a request, which fail with the API's own errors rather than axum's plain text.

use axum::extract::{FromRequest, FromRequestParts, Path, Query, Request};
use axum::http::header;
use axum::http::request::Parts;
use bytes::Bytes;
use quorumline_api::limits::MESSAGE_BYTES_MAX;
use quorumline_api::{Code, Error};
use serde::de::DeserializeOwned;

use super::json::Refusal;
use crate::service::errors::invalid;
use crate::service::{Caller, Service};

pub struct InQuery<T>(pub T);
pub struct InPath<T>(pub T);
pub struct RawBody(pub Bytes);
/// JSON whatever its content type says, so that `curl -d` needs no header.
pub struct JsonBody<T>(pub T);

impl FromRequestParts<Service> for Caller {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, _: &Service) -> Result<Self, Refusal> {
        // A browser marks what a page sends. No page of ours writes, and no other should be able to,
        // neither to an open port on loopback nor with a certificate that the browser holds.
        if parts.headers.contains_key(header::ORIGIN) {
            return Err(Error::new(Code::Denied, "web pages cannot call this API").into());
        }
        Ok(Caller::of(&parts.extensions)?)
    }
}

impl<T: DeserializeOwned> FromRequestParts<Service> for InQuery<T> {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, _: &Service) -> Result<Self, Refusal> {
        Ok(Self(Query::try_from_uri(&parts.uri).map_err(|error| invalid(error.body_text()))?.0))
    }
}

impl<T: DeserializeOwned + Send> FromRequestParts<Service> for InPath<T> {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, service: &Service) -> Result<Self, Refusal> {
        Ok(Self(
            Path::from_request_parts(parts, service).await.map_err(|error| invalid(error.body_text()))?.0,
        ))
    }
}

impl FromRequest<Service> for RawBody {
    type Rejection = Refusal;

    async fn from_request(request: Request, _: &Service) -> Result<Self, Refusal> {
        let body = axum::body::to_bytes(request.into_body(), MESSAGE_BYTES_MAX).await;
        let unread =
            |error| invalid(format!("cannot read a body of up to {MESSAGE_BYTES_MAX} bytes: {error}"));
        Ok(Self(body.map_err(unread)?))
    }
}

impl<T: DeserializeOwned> FromRequest<Service> for JsonBody<T> {
    type Rejection = Refusal;

    async fn from_request(request: Request, service: &Service) -> Result<Self, Refusal> {
        let RawBody(body) = RawBody::from_request(request, service).await?;
        Ok(Self(
            serde_json::from_slice(&body).map_err(|error| invalid(format!("in the JSON body: {error}")))?,
        ))
    }
}
