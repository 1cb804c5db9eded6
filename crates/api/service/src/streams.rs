//! Listing the streams, and the purged keys. Only replicas have them all, so a follower passes the call on.

use bytes::Bytes;
use quorumline_api::answer::Response;
use quorumline_api::call::Request;
use quorumline_api::{Error, PurgedKey, StreamInfo, StreamsRequest, StreamsResponse};
use quorumline_port::{Caller, errors, traffic};
use quorumline_state::{Level, Machine, ObjectPart, RIGHTS_PREFIX, Stream};

use super::appends::Path;
use super::lacking::mismatch;
use super::pages::check_length;
use super::reads::Reads;
use super::role::with_machine;
use crate::limits::{FORWARDS_MAX, LISTED_PURGES_MAX};

impl Reads {
    pub async fn streams(&self, caller: &Caller, request: StreamsRequest) -> Result<StreamsResponse, Error> {
        caller
            .counted(traffic::Kind::Read, traffic::KeyStart::of(&request.prefix), || {
                self.answer_streams(caller, request)
            })
            .await
    }

    async fn answer_streams(
        &self,
        caller: &Caller,
        request: StreamsRequest,
    ) -> Result<StreamsResponse, Error> {
        check_length(&request.prefix)?;
        let path = Path::of(caller, &request.forwarded_for)?;
        let _place = self.prepare_all(caller, &[""; 0], None).await?;
        let response = match self.role.forwards() {
            false => with_machine(self.role.store(), |machine| describe_all(machine, &path, &request))??,
            true if request.forwards as usize >= FORWARDS_MAX => {
                return Err(errors::invalid("the call has passed too many followers"));
            }
            true => {
                let (forwards, forwarded_for) = (request.forwards + 1, path.encode());
                let request = Request::Streams(StreamsRequest { forwards, forwarded_for, ..request });
                let Response::Streams(response) = self.role.forward_read(caller, request).await? else {
                    return Err(mismatch());
                };
                response
            }
        };
        caller.check_key()?;
        caller.meter.handle_outbound(prost::Message::encoded_len(&response));
        Ok(response)
    }
}

fn describe_all(machine: &Machine, path: &Path, request: &StreamsRequest) -> Result<StreamsResponse, Error> {
    let (wanted, position) = (&request.prefix[..], machine.position());
    // The verdict tells of the author's rights.
    path.check_readers(machine, |follower| follower.allow(Level::Read, RIGHTS_PREFIX.as_bytes()))?;
    let rights = path.authors_rights(machine)?;
    if let Some(after) = request.purges_after {
        path.check_readers(machine, |follower| follower.read_as_much_as(&rights, wanted))?;
        let is_shown = |key: &[u8]| key.starts_with(wanted.as_bytes()) && rights.allow(Level::Read, key);
        // The object's own key may lie outside the prefix.
        let has_parts = |key: &[u8]| {
            ObjectPart::may_begin_with(key, wanted.as_bytes()) && rights.allow(Level::Read, wanted.as_bytes())
        };
        let objects = machine.purges().objects().filter(|(key, _)| !is_shown(key) && has_parts(key));
        let purges = machine.purges().iter().filter(|(key, _)| is_shown(key)).chain(objects);
        let purges = purges.filter(|(_, position)| *position > after);
        let mut purges =
            Vec::from_iter(purges.map(|(key, position)| PurgedKey { key: key.clone(), position }));
        purges.sort_unstable_by_key(|purge| purge.position);
        purges.truncate(LISTED_PURGES_MAX);
        return Ok(StreamsResponse { streams: Vec::new(), position, purges });
    }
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
    let is_shown = |prefix: &[u8]| overlaps(prefix) && rights.allow(Level::Read, prefix);
    let streams =
        Vec::from_iter(machine.streams().iter().filter(|(prefix, _)| is_shown(prefix)).map(describe));
    // Also where there is no stream, or a follower could find those that it may not read by trying prefixes.
    path.check_readers(machine, |follower| {
        follower.read_as_much_as(&rights, wanted)
            && streams.iter().all(|stream| follower.allow(Level::Read, stream.prefix.as_bytes()))
    })?;
    Ok(StreamsResponse { streams, position, purges: Vec::new() })
}
