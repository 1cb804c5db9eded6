//! `If-Match` and `If-None-Match` on a key, as in RFC 9110, section 13.
//!
//! A key's entity tag is the position of its latest entry, in double quotes. Here, as in a
//! [`Condition`](quorumline_api::Condition), position 0 stands for a key that is absent.

use axum::extract::FromRequestParts;
use axum::http::header::{ETAG, IF_MATCH, IF_NONE_MATCH};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName};
use quorumline_api::Error;
use quorumline_port::errors::invalid;

use super::json::Refusal;

/// No key is ever at this position, so a condition on it fails and reports where the key is.
const NOWHERE: u64 = u64::MAX;

pub fn etag_header(position: u64) -> [(HeaderName, String); 1] {
    [(ETAG, format!("\"{position}\""))]
}

/// The value of one of the two headers.
enum Tags {
    /// `*`, which matches any key that exists.
    Any,
    /// The tags that name a position. Others are well formed, but match nothing.
    Positions(Vec<u64>),
}

impl Tags {
    fn of(headers: &HeaderMap, name: HeaderName) -> Result<Option<Self>, Error> {
        let lines = Vec::from_iter(headers.get_all(&name).iter().map(|line| line.as_bytes()));
        if lines.is_empty() {
            return Ok(None);
        }
        // `If-Match` compares strongly, so a weak tag never matches there.
        let tags = Self::parse(&String::from_utf8_lossy(&lines.join(&b',')), name == IF_NONE_MATCH);
        tags.map(Some).ok_or_else(|| {
            invalid(format!(
                "the header {name} must be * or a list of ETags in double quotes, such as \"17\""
            ))
        })
    }

    /// An empty or malformed list is an error. Read as "no tags", it would turn `If-None-Match` into no guard at all.
    fn parse(text: &str, weak_tags_match: bool) -> Option<Self> {
        const SEPARATORS: [char; 3] = [',', ' ', '\t'];
        if text.trim() == "*" {
            return Some(Self::Any);
        }
        let (mut rest, mut positions) = (text.trim_matches(SEPARATORS), Vec::new());
        loop {
            let weak = rest.strip_prefix("W/");
            let (tag, after) = weak.unwrap_or(rest).strip_prefix('"')?.split_once('"')?;
            // Tags are compared as text, so "07" is not "7".
            let position = tag.parse().ok().filter(|_| !tag.starts_with(['0', '+']));
            positions.extend(position.filter(|_: &u64| weak.is_none() || weak_tags_match));
            if after.is_empty() {
                return Some(Self::Positions(positions));
            }
            rest = after.trim_start().strip_prefix(',')?.trim_start_matches(SEPARATORS);
        }
    }

    fn include(&self, position: u64) -> bool {
        match self {
            Self::Any => position != 0,
            Self::Positions(positions) => positions.contains(&position),
        }
    }
}

/// All that a request demands of its key's position.
pub struct Preconditions {
    if_match: Option<Tags>,
    if_none_match: Option<Tags>,
    if_at: Option<u64>,
}

/// How preconditions map to the log's conditions, each of which names a single position.
#[derive(Clone, Copy)]
pub enum Guard {
    None,
    /// The preconditions hold exactly when the key is at this position.
    At(u64),
    /// The preconditions hold at several positions. Try this one first, and then wherever the key turns out to be.
    Several {
        first_try: u64,
    },
}

impl<S: Sync> FromRequestParts<S> for Preconditions {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Refusal> {
        Ok(Self {
            if_match: Tags::of(&parts.headers, IF_MATCH)?,
            if_none_match: Tags::of(&parts.headers, IF_NONE_MATCH)?,
            if_at: None,
        })
    }
}

impl Preconditions {
    /// Adds the query parameter `if_at`, which must hold as well.
    pub fn and_at(self, if_at: Option<u64>) -> Self {
        Self { if_at, ..self }
    }

    pub fn passes_if_match(&self, position: u64) -> bool {
        self.if_match.as_ref().is_none_or(|tags| tags.include(position))
    }

    pub fn passes_if_none_match(&self, position: u64) -> bool {
        self.if_none_match.as_ref().is_none_or(|tags| !tags.include(position))
    }

    pub fn hold_at(&self, position: u64) -> bool {
        self.passes_if_match(position)
            && self.passes_if_none_match(position)
            && self.if_at.is_none_or(|at| at == position)
    }

    pub fn guard(&self) -> Guard {
        let candidates = match (&self.if_at, &self.if_match, &self.if_none_match) {
            (None, None, None) => return Guard::None,
            (Some(_), ..) => self.if_at.as_slice(),
            (_, Some(Tags::Positions(positions)), _) => positions,
            (.., Some(Tags::Any)) => &[0],
            _ => return Guard::Several { first_try: NOWHERE },
        };
        let mut passing = candidates.iter().copied().filter(|position| self.hold_at(*position));
        match passing.next() {
            Some(first_try) if passing.any(|other| other != first_try) => Guard::Several { first_try },
            only => Guard::At(only.unwrap_or(NOWHERE)),
        }
    }
}
