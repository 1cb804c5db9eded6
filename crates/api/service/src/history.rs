//! One key's history. The index has each version's position, so nothing else is read.

use quorumline_api::answer::Response;
use quorumline_api::call::Request;
use quorumline_api::{Code, Error, HistoryRequest, HistoryResponse};
use quorumline_port::errors::invalid;
use quorumline_port::{Caller, traffic};
use quorumline_store::{Keys, Point, Store};

use super::lacking::{ask_source, mismatch};
use super::pages::{count_max, to_api_with_meta};
use super::present::read_present;
use super::reads::Reads;
use super::role::staleness_ms;
use crate::limits::{HISTORY_ENTRIES_MAX, RESPONSE_BYTES_MAX};

impl Reads {
    pub async fn history(&self, caller: &Caller, request: HistoryRequest) -> Result<HistoryResponse, Error> {
        caller
            .counted(traffic::Kind::Read, traffic::KeyStart::of(&request.key), || {
                self.answer_history(caller, request)
            })
            .await
    }

    async fn answer_history(
        &self,
        caller: &Caller,
        request: HistoryRequest,
    ) -> Result<HistoryResponse, Error> {
        let keys = quorumline_state::Keys::One(request.key.clone());
        keys.validate().map_err(invalid)?;
        let prefix = [keys.text_prefix()];
        if self.passes_on(&prefix) {
            return match Box::pin(self.read_at_source(caller, &prefix, Request::History(request))).await? {
                Response::History(response) => Ok(response),
                _ => Err(mismatch()),
            };
        }
        let _place = self.prepare_all(caller, &prefix, request.consistency).await?;
        let staleness_ms = staleness_ms(&*self.role);
        self.authorize_early(caller, &prefix)?;

        let as_of = |head: Point, _| self.history_as_of(caller, request.clone(), head.position());
        let page = read_present(self.role.store(), as_of).await;
        self.authorize(caller, &prefix)?;
        Ok(HistoryResponse { staleness_ms: staleness_ms(), ..page? })
    }

    /// `position` is the head's.
    async fn history_as_of(
        &self,
        caller: &Caller,
        request: HistoryRequest,
        position: u64,
    ) -> Result<HistoryResponse, Error> {
        let request = HistoryRequest { at_position: request.at_position.or(Some(position)), ..request };
        let mut page = self.history_page(caller, request.clone()).await;
        let may_lack_some = match &page {
            Ok(page) => page.next_at.is_none() && page.kept_from > 0,
            Err(error) => error.code() == Code::Trimmed,
        };
        if may_lack_some {
            let passed = request.forwards;
            let ask =
                |forwards, consistency| Request::History(HistoryRequest { forwards, consistency, ..request });
            match ask_source(&*self.role, caller, passed, ask).await {
                Ok(Some(Response::History(theirs))) => {
                    if !page.as_ref().is_ok_and(|ours| ours.kept_from <= theirs.kept_from) {
                        page = Ok(theirs);
                    }
                }
                Ok(Some(_)) => return Err(mismatch()),
                Ok(None) => {}
                Err(error) => page = page.or(Err(error)),
            }
        }
        Ok(HistoryResponse { position, ..page? })
    }

    async fn history_page(&self, caller: &Caller, request: HistoryRequest) -> Result<HistoryResponse, Error> {
        let HistoryRequest { key, at_position, limit, .. } = request;
        at_position.map_or(Ok(()), |position| self.check_has_position(position))?;
        let wanted = key.clone();
        let read = move |store: &Store| {
            let first_floor = store.history_start(Keys::only(&key));
            let page = store.history(
                &key,
                at_position,
                count_max(limit).min(HISTORY_ENTRIES_MAX),
                RESPONSE_BYTES_MAX,
            )?;
            Ok(HistoryResponse {
                entries: page.entries.iter().map(to_api_with_meta).collect(),
                next_at: page.entries.last().filter(|_| page.more).map(|last| last.position - 1),
                kept_from: store.history_start(Keys::only(&key)).max(first_floor),
                ..HistoryResponse::default()
            })
        };
        self.reader.read_for(caller, read).await.map_err(|error| match error.code() {
            Code::PageExpired => {
                let first_position = self.role.store().history_start(Keys::only(&wanted));
                let message = format!("the key's history is kept only from position {first_position} on");
                Error { first_position, ..Error::new(Code::Trimmed, message) }
            }
            _ => error,
        })
    }
}
