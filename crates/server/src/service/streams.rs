//! Listing the streams. Only replicas have them, so a follower passes the call on.

use bytes::Bytes;
use quorumline_api::answer::Response;
use quorumline_api::call::Request;
use quorumline_api::{Error, StreamInfo, StreamsRequest, StreamsResponse};
use quorumline_state::{Level, Machine, Stream};

use super::lacking::mismatch;
use super::pages::check_length;
use super::reads::Reads;
use super::role::{with_machine, with_summary};
use crate::errors;
use crate::limits::FORWARDS_MAX;
use crate::port::Caller;
use crate::traffic;

impl Reads {
    pub async fn streams(&self, caller: &Caller, request: StreamsRequest) -> Result<StreamsResponse, Error> {
        caller.counted(traffic::Kind::Read, || self.answer_streams(caller, request)).await
    }

    async fn answer_streams(
        &self,
        caller: &Caller,
        request: StreamsRequest,
    ) -> Result<StreamsResponse, Error> {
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
        caller.check_key()?;
        let rights = with_summary(self.role.store(), |summary| summary.rights(&caller.service))?;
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
