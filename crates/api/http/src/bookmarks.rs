//! [`Bookmark`]s, by which a caller that keeps no session is still refused by a clone of the cluster.
//!
//! Every answer that shows a position has one in a header. A request may carry one in the same header, or wherever it names a position.

use std::sync::Arc;

use axum::extract::{FromRequestParts, Request, State};
use axum::http::request::Parts;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use quorumline_api::{Bookmark, Consistency, Error, Mark};
use quorumline_port::{Caller, errors};
use quorumline_service::Service;
use quorumline_service::marks::{check_marks, mark_at, settle_marks};
use serde::{Deserialize, Deserializer};

use super::extract::Identified;
use super::json::Refusal;

const HEADER: &str = "quorumline-bookmark";

/// What a request shows its caller to have seen.
#[derive(Default)]
pub struct Seen {
    pub position: u64,
    pub marks: Vec<Mark>,
}

impl<S: Sync> FromRequestParts<S> for Seen {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Refusal> {
        let invalid = |why| errors::invalid(format!("in the header Quorumline-Bookmark: {why}"));
        match Vec::from_iter(parts.headers.get_all(HEADER))[..] {
            [] => Ok(Self::default()),
            [text] => Ok(Self::default().and(text.to_str().unwrap_or_default().parse().map_err(invalid)?)),
            _ => Err(invalid("give only the latest").into()),
        }
    }
}

impl Seen {
    pub fn and(mut self, bookmark: Bookmark) -> Self {
        self.marks.extend(bookmark.mark);
        Self { position: self.position.max(bookmark.seen()), ..self }
    }

    /// For a position that is wanted, and so may not have been seen yet.
    pub fn and_history_of(self, bookmark: Bookmark) -> Self {
        self.and(Bookmark { position: 0, ..bookmark })
    }

    /// Runs a read that waits for all that was seen. The store may reach a mark only meanwhile, so they are checked again afterwards.
    pub async fn read<T, F: Future<Output = Result<T, Error>>>(
        &self,
        service: &Service,
        stale: bool,
        read: impl FnOnce(Option<Consistency>) -> F,
    ) -> Result<T, Error> {
        check_marks(service.role.store(), &self.marks)?;
        let result = read(Some(Consistency { stale, min_position: self.position })).await;
        check_marks(service.role.store(), &self.marks).and(result)
    }

    /// The same for a read that is always linearizable, and so names no position itself.
    pub async fn read_latest<T>(
        &self,
        service: &Service,
        caller: &Caller,
        read: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let after_wait = async |consistency| {
            if self.position > 0 {
                service.reads.prepare_all(caller, &[""; 0], consistency).await?;
            }
            read.await
        };
        self.read(service, service.position.get() >= self.position, after_wait).await
    }
}

/// For a query parameter that is a position or a bookmark.
pub fn in_query<'de, D: Deserializer<'de>>(text: D) -> Result<Bookmark, D::Error> {
    String::deserialize(text)?.parse().map_err(serde::de::Error::custom)
}

/// The position as of which a read's answer is true, as an extension of the response.
#[derive(Clone, Copy)]
pub struct Shown(pub u64);

/// Middleware that checks a write's bookmark before anything is written, and gives each answer its own.
pub async fn exchange(
    State(service): State<Arc<Service>>,
    _: Identified,
    seen: Seen,
    request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    // The refusal of a lost position needs its bookmark too, with which the session goes on.
    let mut checked = Ok(());
    if !request.method().is_safe() {
        settle_marks(&*service.role, &service.position, &service.barriers, &seen.marks).await?;
        checked = service.reads.check_not_dropped(seen.position);
    }
    let response = match checked {
        Ok(()) => next.run(request).await,
        Err(error) => Refusal::from(error).into_response(),
    };
    let as_of =
        response.headers().get("quorumline-as-of").and_then(|as_of| as_of.to_str().ok()?.parse().ok());
    let Some(position) = response.extensions().get().map(|Shown(position)| *position).or(as_of) else {
        return Ok(response);
    };
    // A write may be acknowledged before the store has it. It has succeeded, so a missing mark must not fail the
    // response.
    let ours = mark_at(service.role.store(), position).ok().flatten();
    let mark = seen.marks.into_iter().chain(ours).max_by_key(|mark| mark.position);
    let bookmark = Bookmark::new(position.max(seen.position), mark);
    Ok(([(HEADER, bookmark.to_string())], response).into_response())
}
