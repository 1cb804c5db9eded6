//! A proxy's reads, which its source answers.

use quorumline_api::answer::Response;
use quorumline_api::call::Request;
use quorumline_api::{Consistency, Error};
use quorumline_port::{Caller, errors};
use tokio::time::timeout;

use crate::barrier::Barriers;
use crate::position::Position;
use crate::role::{Role, staleness_ms};

/// The source's answer, once the mirror has reached all that it shows. The caller's rights must be judged afterwards.
pub async fn pass_on(
    role: &dyn Role,
    mirror: &Position,
    barriers: &Barriers,
    caller: &Caller,
    mut request: Request,
) -> Result<Response, Error> {
    // No stale read goes back before the mirror, whichever source answers it. So the mirror's staleness holds for it too.
    let staleness_ms = staleness_ms(role);
    if let Some(Consistency { stale: true, min_position }) = consistency(&mut request) {
        *min_position = mirror.get().max(*min_position);
    }
    let answer = role.forward_read(caller, request).await;
    let shown = answer.as_ref().map_or_else(Error::position_shown, |response| response.position_shown(0));
    caller.meter.handle_outbound(answer.as_ref().map_or(0, Response::encoded_len));
    timeout(barriers.read_timeout(), mirror.reached(shown)).await.map_err(|_| behind())?;
    let mut response = answer?;
    match &mut response {
        Response::Get(it) => it.staleness_ms = staleness_ms(),
        Response::Read(it) => it.staleness_ms = staleness_ms(),
        Response::Query(it) => it.staleness_ms = staleness_ms(),
        Response::History(it) => it.staleness_ms = staleness_ms(),
        Response::List(it) => it.staleness_ms = staleness_ms(),
        _ => {}
    }
    Ok(response)
}

pub fn consistency(request: &mut Request) -> Option<&mut Consistency> {
    match request {
        Request::Get(it) => it.consistency.as_mut(),
        Request::Read(it) => it.consistency.as_mut(),
        Request::List(it) => it.consistency.as_mut(),
        Request::Query(it) => it.consistency.as_mut(),
        Request::History(it) => it.consistency.as_mut(),
        Request::Append(_) | Request::Leases(_) | Request::Streams(_) => None,
    }
}

pub fn behind() -> Error {
    errors::unavailable("a proxy whose copy of the rights is behind its source")
}
