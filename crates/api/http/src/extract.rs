//! Parts of a request, which fail with the API's own errors rather than axum's plain text.
//!
//! Nothing that a client sends is ignored: a misspelt or misplaced condition must not turn into an
//! unconditional write. So each route names exactly the parameters that it takes, and says whether it has a body.

use axum::extract::{FromRequest, FromRequestParts, Path, Query, Request};
use axum::http::request::Parts;
use bytes::Bytes;
use futures::StreamExt;
use percent_encoding::percent_decode_str;
use quorumline_api::limits::MESSAGE_BYTES_MAX;
use quorumline_port::Caller;
use quorumline_port::errors::invalid;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::json::{Refusal, without_byte_order_mark};

/// Refuses a request whose caller the port has not identified.
pub struct Identified(pub Caller);
pub struct InQuery<T>(pub T);
/// Like [`InQuery`], but `prefix` may be repeated. If it is, its values are here, and not in the query.
pub struct InQueryWithPrefixes<T>(pub T, pub Vec<String>);
pub struct InPath<T>(pub T);
pub struct RawBody(pub Bytes);
/// JSON whatever its content type says, so that `curl -d` needs no header.
pub struct JsonBody<T>(pub T);
pub struct NoBody;
/// For a route that takes neither query parameters nor a body.
pub struct NoInput;

impl<S: Sync> FromRequestParts<S> for Identified {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Refusal> {
        Ok(Self(Caller::of(&parts.extensions)?))
    }
}

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for InQuery<T> {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Refusal> {
        // The parser would replace the offending bytes, and so name other keys.
        if percent_decode_str(parts.uri.query().unwrap_or_default()).decode_utf8().is_err() {
            let message =
                "a query parameter is not UTF-8: give such bytes in the one whose name ends in `_base64`";
            return Err(invalid(message).into());
        }
        Ok(Self(Query::try_from_uri(&parts.uri).map_err(|error| invalid(error.body_text()))?.0))
    }
}

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for InQueryWithPrefixes<T> {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Refusal> {
        let InQuery::<Vec<(String, String)>>(pairs) = InQuery::from_request_parts(parts, state).await?;
        let prefixes = Vec::from_iter(pairs.into_iter().filter(|it| it.0 == "prefix").map(|it| it.1));
        if prefixes.len() < 2 {
            return Ok(Self(InQuery::from_request_parts(parts, state).await?.0, Vec::new()));
        }
        let others = parts.uri.query().unwrap_or_default().split('&').filter(|it| !it.starts_with("prefix="));
        let uri = format!("/?{}", Vec::from_iter(others).join("&")).parse().expect("it is part of a URI");
        Ok(Self(Query::try_from_uri(&uri).map_err(|error| invalid(error.body_text()))?.0, prefixes))
    }
}

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for InPath<T> {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Refusal> {
        Ok(Self(Path::from_request_parts(parts, state).await.map_err(|error| invalid(error.body_text()))?.0))
    }
}

impl<S: Sync> FromRequest<S> for RawBody {
    type Rejection = Refusal;

    async fn from_request(request: Request, _: &S) -> Result<Self, Refusal> {
        // Each piece is copied at once, since a list of tiny pieces would take far more memory than is charged.
        let (mut pieces, mut body) = (request.into_body().into_data_stream(), Vec::new());
        while let Some(piece) = pieces.next().await {
            body.extend_from_slice(
                &piece.map_err(|error| invalid(format!("cannot read the body: {error}")))?,
            );
            if body.len() > MESSAGE_BYTES_MAX {
                return Err(invalid(format!("a body may have up to {MESSAGE_BYTES_MAX} bytes")).into());
            }
        }
        Ok(Self(body.into()))
    }
}

impl<S: Sync, T: DeserializeOwned> FromRequest<S> for JsonBody<T> {
    type Rejection = Refusal;

    async fn from_request(request: Request, state: &S) -> Result<Self, Refusal> {
        let RawBody(body) = RawBody::from_request(request, state).await?;
        Ok(Self(
            serde_json::from_slice(without_byte_order_mark(&body))
                .map_err(|error| invalid(format!("in the JSON body: {error}")))?,
        ))
    }
}

impl<S: Sync> FromRequest<S> for NoBody {
    type Rejection = Refusal;

    async fn from_request(request: Request, _: &S) -> Result<Self, Refusal> {
        match axum::body::to_bytes(request.into_body(), 0).await {
            Ok(_) => Ok(Self),
            Err(_) => Err(invalid("this call takes no body: any options go in the URL's query").into()),
        }
    }
}

impl<S: Sync> FromRequest<S> for NoInput {
    type Rejection = Refusal;

    async fn from_request(request: Request, state: &S) -> Result<Self, Refusal> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct NoParameters {}

        let (mut parts, body) = request.into_parts();
        InQuery::<NoParameters>::from_request_parts(&mut parts, state).await?;
        NoBody::from_request(Request::from_parts(parts, body), state).await.map(|NoBody| Self)
    }
}
