//! Reads of keys and of the log. Linearizable ones come from the writers; stale ones from a few sessions
//! that often turn to another replica, which is when a session could go backward.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;

use super::Load;
use super::draws::Draws;
use crate::history::{Event, Micros, Read};
use crate::system::{Client, Consistency, Query};

const RANGE_PERCENT: f64 = 20.0;
const RANGE_ENTRIES: u32 = 10;
/// Ranges begin this close to the end of the log, where replicas differ most.
const RANGE_DEPTH_MAX: u64 = 30;
const MOVE_PERCENT: f64 = 10.0;
/// A session that has turned to a replica which does not answer comes home after this.
const MOVE_PATIENCE: Duration = Duration::from_secs(2);

pub fn next<C: Client>(
    load: Arc<Load<C>>,
    draws: &mut Draws,
    consistency: Consistency,
    due: Micros,
) -> Option<impl Future<Output = ()> + use<C>> {
    let (key, is_range) = (draws.key(), draws.percent(RANGE_PERCENT));
    let depth = draws.rng.random_range(0..RANGE_DEPTH_MAX);
    let (session, (site, client)) = match consistency {
        Consistency::Linearizable => (None, load.clients.writers[draws.writer()].clone()),
        Consistency::Stale => {
            let session = draws.rng.random_range(0..load.clients.stale_sessions.len());
            (Some(session as u64), load.clients.stale_sessions[session].clone())
        }
    };
    let moves = session.is_some() && draws.percent(MOVE_PERCENT);
    let via = moves.then(|| draws.rng.random_range(0..load.scenario.network.sites.len()));
    let client = client?;
    let elsewhere = via.map(|index| client.via(index));

    Some(async move {
        let query = if C::IS_LOG && (is_range || key.is_none()) {
            Query::Range { from: load.head().saturating_sub(depth).max(1), limit: RANGE_ENTRIES }
        } else {
            Query::Key(key.unwrap_or(0))
        };
        let request = async {
            if let Some(elsewhere) = elsewhere
                && let Ok(Some(answer)) =
                    tokio::time::timeout(MOVE_PATIENCE, elsewhere.read(query, consistency)).await
            {
                return Some(answer);
            }
            client.read(query, consistency).await
        };
        let (call, answer) = load.call(site, due, request).await;
        load.recorder.record(Event::Read(Read { call, session, answer: answer.flatten() }));
    })
}
