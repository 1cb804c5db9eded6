//! Rivals for leases, which do all that they can to write at the same time.
//!
//! A rival never renews and never stops writing under its last token. So every lease runs out with a write
//! on its way, and the old holder is still writing when the new one begins.

use std::sync::Arc;

use bytes::Bytes;

use super::Load;
use super::script::request_number;
use crate::history::{Append, Digest, Entry, Event, LeaseUse, Micros, Outcome, Position, SECOND};
use crate::limits::{RIVAL_REST, RIVALS_A_LEASE};
use crate::scenario::Site;
use crate::system::{Client, Write, key_name, lease_name};

pub async fn contend<C: Client>(load: Arc<Load<C>>, rival: usize) {
    let (site, Some(client)) = &load.clients.rivals[rival] else { return };
    let (lease, sender) = (rival / RIVALS_A_LEASE, 1 + load.scenario.load.extras.len() + rival);
    let mut sent = 0;
    let mut send = |lease_use| {
        sent += 1;
        load.use_lease(*site, client, request_number(&load.scenario, sender, sent), lease_use)
    };
    let mut last_token = None;
    while load.clock.now() < (load.scenario.duration_s * SECOND as f64) as Micros {
        let holds = match last_token {
            Some(token) => send(LeaseUse::Holding { lease, token }).await.is_some(),
            None => false,
        };
        if !holds {
            last_token = send(LeaseUse::Acquire { lease }).await.or(last_token);
        }
        tokio::time::sleep(RIVAL_REST).await;
    }
}

impl<C: Client> Load<C> {
    /// Returns the entry's position, if it was acknowledged.
    async fn use_lease(&self, site: Site, client: &C, request: u64, lease_use: LeaseUse) -> Option<Position> {
        let name = match lease_use {
            LeaseUse::Acquire { lease } => lease_name(lease),
            LeaseUse::Holding { .. } => key_name(None),
        };
        let value = Bytes::from(format!("request {request}"));
        let entry =
            Entry { key: None, digest: Digest::of(name.as_bytes(), &value), bytes: value.len() as u32 };
        let write = Write { entries: [(None, value)].into(), condition: None, lease: Some(lease_use) };
        let sending = async {
            match client.request_id().await {
                Ok(id) => client.append(id, &write).await,
                Err(error) => Outcome::Unknown(error.to_string()),
            }
        };
        let (call, outcome) = self.call(site, self.clock.now(), sending).await;
        let outcome = outcome.unwrap_or_else(|| Outcome::Unknown("gave up".into()));
        let position = if let Outcome::Written(position) = outcome { Some(position) } else { None };
        self.knowledge.learn(&[entry], &outcome);
        self.recorder.record(Event::Append(Append {
            call,
            request,
            copy: false,
            hog: false,
            session: None,
            entries: vec![entry],
            condition: None,
            lease: write.lease,
            outcome,
        }));
        position
    }
}
