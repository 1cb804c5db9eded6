//! Reading the log by prefix and by time, which for a stream reaches beyond the log's trimming.

use quorumline_api::{Code, Error, ReadRequest, ReadResponse};
use quorumline_follower::Prefixes;
use quorumline_port::{Caller, errors};
use quorumline_store::{Moment, ReadError, Store};

use super::barrier::Barriers;
use super::lacking::{Asked, read_at_source, read_before_store};
use super::pages::{count_max, read_log};
use super::role::Role;
use super::settling::settle;
use super::store_reader::StoreReader;
use crate::limits::{RESPONSE_BYTES_MAX, SHORT_READ_ENTRIES_MAX};

/// One page of the log. The caller's rights are not judged here.
pub async fn read_page(
    role: &dyn Role,
    barriers: &Barriers,
    reader: &StoreReader,
    caller: &Caller,
    request: &ReadRequest,
) -> Result<ReadResponse, Error> {
    let ReadRequest { from, from_time_ms, limit, with_meta, forwards, ref prefix, .. } = *request;
    if from != 0 && from_time_ms != 0 {
        return Err(errors::invalid("give `from` or `from_time_ms`, not both"));
    }
    if let Some(before_ms) = from_time_ms.checked_sub(1) {
        Box::pin(settle(role, barriers, caller, before_ms, forwards)).await?;
    }
    if let Some(page) = Box::pin(read_before_store(role, caller, request)).await? {
        return Ok(page);
    }
    let prefixes = Prefixes::new([prefix]);
    let read = move |store: &Store| {
        let from = match from_time_ms.checked_sub(1) {
            Some(before_ms) => match store.find_time_of_prefixes(prefixes.as_slice(), before_ms)? {
                Moment::After(position) | Moment::Trimmed(position) => position + 1,
                Moment::InHole(_) => return Err(ReadError::NotBackfilled),
            },
            None => from,
        };
        read_log(store, from, &prefixes, count_max(limit), RESPONSE_BYTES_MAX, with_meta)
    };
    // Under a prefix, a page may look at many more entries than it returns.
    let page = match count_max(limit) <= SHORT_READ_ENTRIES_MAX && prefix.is_empty() && from_time_ms == 0 {
        true => reader.read_short(caller, read).await,
        false => reader.read_for(caller, read).await,
    };
    match page {
        Err(error) if error.code() == Code::Trimmed && forwards == 0 => {
            match Box::pin(read_at_source(role, caller, request)).await? {
                Asked::Answer(page) => Ok(page),
                Asked::NoMore | Asked::Silence => Err(error),
            }
        }
        page => page,
    }
}
