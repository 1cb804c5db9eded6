//! Reading the log by prefix and by time, which for a stream reaches beyond the log's trimming, and listing the streams.

use bytes::Bytes;
use quorumline_api::answer::Response;
use quorumline_api::call::Request;
use quorumline_api::{Code, Error, ReadRequest, ReadResponse, StreamInfo, StreamsRequest, StreamsResponse};
use quorumline_follower::Prefixes;
use quorumline_state::{Level, Machine, Stream};
use quorumline_storage::store::Store;

use super::lacking::{mismatch, read_stream};
use super::pages::{check_length, read_log};
use super::reads::{Reads, count_max};
use super::role::{Role, with_machine};
use super::store_reader::StoreReader;
use crate::errors;
use crate::limits::{FORWARDS_MAX, RESPONSE_BYTES_MAX, SHORT_READ_ENTRIES_MAX};
use crate::port::Caller;

/// One page of the log. The caller's rights are not judged here.
pub async fn read_page(
    role: &dyn Role,
    reader: &StoreReader,
    caller: &Caller,
    request: &ReadRequest,
) -> Result<ReadResponse, Error> {
    let ReadRequest { from, from_time_ms, limit, with_meta, forwards, ref prefix, .. } = *request;
    if from != 0 && from_time_ms != 0 {
        return Err(errors::invalid("give `from` or `from_time_ms`, not both"));
    }
    // The copy cannot tell whether a stream begins before it does.
    let is_from_oldest = (from, from_time_ms) == (0, 0) && role.forwards() && role.store().status().first > 1;
    let is_for_source = forwards > 0 || is_from_oldest;
    if is_for_source && let Some(page) = Box::pin(read_stream(role, caller, request)).await? {
        return Ok(page);
    }
    if forwards > 0 && role.store().stream_start(prefix.as_bytes()).map_err(errors::unreadable)?.is_none() {
        return Err(Error::new(Code::Trimmed, "no stream has this prefix"));
    }
    let prefixes = Prefixes::new([prefix]);
    let read = move |store: &Store| {
        let from = match from_time_ms.checked_sub(1) {
            Some(before_ms) => store.position_of_prefixes_at(prefixes.as_slice(), before_ms)? + 1,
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
        Err(error) if error.code() == Code::Trimmed && !is_for_source => {
            Box::pin(read_stream(role, caller, request)).await?.ok_or(error)
        }
        page => page,
    }
}

impl Reads {
    pub async fn streams(&self, caller: &Caller, request: StreamsRequest) -> Result<StreamsResponse, Error> {
        check_length(&request.prefix)?;
        let _place = self.prepare_all(caller, &[""; 0], None).await?;
        let mut response = match self.role.forwards() {
            false => with_machine(self.role.store(), |machine| describe_all(machine, &request.prefix))?,
            true if request.forwards as usize >= FORWARDS_MAX => {
                return Err(errors::invalid("the call has passed too many followers"));
            }
            true => {
                let request = Request::Streams(StreamsRequest { forwards: request.forwards + 1, ..request });
                let Response::Streams(response) = self.role.forward_read(request).await? else {
                    return Err(mismatch());
                };
                response
            }
        };
        let rights = with_machine(self.role.store(), |machine| machine.rights(&caller.service))?;
        response.streams.retain(|stream| rights.allow(Level::Read, stream.prefix.as_bytes()));
        caller.meter.handle_outbound(prost::Message::encoded_len(&response));
        Ok(response)
    }
}

fn describe_all(machine: &Machine, wanted: &str) -> StreamsResponse {
    let describe = |(prefix, stream): (&Bytes, &Stream)| StreamInfo {
        prefix: String::from_utf8_lossy(prefix).into_owned(),
        owner: stream.owner().to_string(),
        bytes: stream.retention().bytes,
        age_ms: stream.retention().age_ms.unwrap_or(0),
        first_position: stream.floor() + 1,
        kept_since_ms: stream.floor_time_ms(),
        entries: stream.entries(),
        used_bytes: stream.bytes(),
    };
    let overlaps =
        |prefix: &[u8]| prefix.starts_with(wanted.as_bytes()) || wanted.as_bytes().starts_with(prefix);
    let streams = machine.streams().iter().filter(|(prefix, _)| overlaps(prefix)).map(describe).collect();
    StreamsResponse { streams, position: machine.position() }
}
